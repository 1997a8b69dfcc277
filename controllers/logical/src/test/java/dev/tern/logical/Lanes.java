package dev.tern.logical;

import dev.tern.model.ConfigRecord;
import dev.tern.node.Placement;
import dev.tern.node.Shard;
import dev.tern.stream.GroupOutput;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/** One group's output in both lanes, with its held parts built. */
record Lanes(GroupOutput prompt, GroupOutput bulk) {
  static Lanes of(IncrementalCompiler compiler, List<ConfigRecord> records, Placement chassis) {
    IncrementalCompiler.Compiled compiled = compiler.apply(records);
    var bulk = new ShardedOutput(chassis);
    if (compiled.held() != null) {
      // In reverse, since the order in which the builders get to their tasks must not matter.
      var tasks = new ArrayList<Runnable>();
      compiled.held().build(List.<Executor>of(tasks::add), bulk::addAll);
      tasks.reversed().forEach(Runnable::run);
    }
    return new Lanes(compiled.prompt(), bulk);
  }

  List<byte[]> both(Shard destination) {
    var all = new ArrayList<>(prompt.recordsFor(destination));
    all.addAll(bulk.recordsFor(destination));
    return all;
  }
}
