package dev.tern.logical;

import dev.tern.model.ConfigRecord;
import dev.tern.node.Shard;
import dev.tern.node.Shards;
import dev.tern.stream.Feed;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.Executor;

/** One group's output in both lanes. */
record Lanes(IncrementalCompiler.Compiled compiled) {
  /** The feed of a chassis layer that has one shard. */
  static final Shards ALL = Shards.where(1, _ -> true);

  static Lanes of(IncrementalCompiler compiler, List<ConfigRecord> records) {
    return new Lanes(compiler.apply(records));
  }

  private static Feed feed(Shards switches) {
    return new Feed(0, new Shard(0, 1), switches);
  }

  List<byte[]> prompt(Shards switches) {
    return compiled.prompt().recordsFor(feed(switches));
  }

  List<byte[]> bulk(Shards switches) {
    HeldParts held = compiled.held();
    if (held == null) {
      return List.of();
    }
    // In reverse, since the order in which the builders get to their tasks must not matter.
    var tasks = new ArrayList<Runnable>();
    var built = new HashMap<Integer, RoutedRecords>();
    held.build(held.reaching(switches), List.<Executor>of(tasks::add), built::putAll);
    tasks.reversed().forEach(Runnable::run);
    return held.recordsFor(feed(switches), built);
  }

  List<byte[]> both(Shards switches) {
    var all = new ArrayList<>(prompt(switches));
    all.addAll(bulk(switches));
    return all;
  }
}
