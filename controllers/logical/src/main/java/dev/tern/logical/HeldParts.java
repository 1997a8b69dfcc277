package dev.tern.logical;

import dev.tern.node.Shards;
import dev.tern.stream.Feed;
import dev.tern.universal.ChassisRecord.HeldPart;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The parts of one group that are announced, and left to be built for the bulk lane. */
final class HeldParts {
  private final List<TenantPart> parts;
  private final List<RoutedRecords> holds;
  private final CompiledGroups groups;

  /** Takes the parts, and writes the holds that announce them. */
  HeldParts(List<TenantPart> parts, CompiledGroups groups, RoutedRecords prompt) {
    this.groups = groups;
    this.parts = parts;
    holds = parts.stream().map(HeldParts::announcementOf).toList();
    holds.forEach(prompt::addAll);
  }

  private static RoutedRecords announcementOf(TenantPart part) {
    var records = new RoutedRecords();
    records.add(part.audience(), part.holds());
    return records;
  }

  /**
   * The indexes of those that were announced to the feed, in order. Built records go by index, so
   * that whoever keeps them does not keep the parts.
   */
  List<Integer> reaching(Shards feed) {
    return IntStream.range(0, parts.size())
        .filter(index -> !holds.get(index).recordsFor(feed).isEmpty())
        .boxed()
        .toList();
  }

  /** About how much memory it keeps alive, which is far less than its records would take. */
  long bytes() {
    return parts.stream().mapToLong(TenantPart::bytes).sum()
        + holds.stream().mapToLong(RoutedRecords::bytes).sum();
  }

  /**
   * Builds the records of some parts, the same each time, in pieces that the builders share.
   *
   * @param done run by the builder that finishes last
   */
  void build(
      List<Integer> some,
      List<? extends Executor> builders,
      Consumer<Map<Integer, RoutedRecords>> done) {
    var tasks = new ArrayList<Runnable>();
    var joiners = new HashMap<Integer, Supplier<RoutedRecords>>();
    some.forEach(index -> joiners.put(index, parts.get(index).divide(groups, tasks::add)));
    var unfinished = new AtomicInteger(tasks.size());
    for (int i = 0; i < tasks.size(); i++) {
      Runnable task = tasks.get(i);
      builders
          .get(i % builders.size())
          .execute(
              () -> {
                task.run();
                if (unfinished.decrementAndGet() == 0) {
                  var built = new HashMap<Integer, RoutedRecords>();
                  joiners.forEach((index, joiner) -> built.put(index, joiner.get()));
                  done.accept(built);
                }
              });
    }
  }

  /** The feed's bulk records, given those of all parts that reach it. */
  List<byte[]> recordsFor(Feed feed, Map<Integer, RoutedRecords> built) {
    var all = new ArrayList<byte[]>();
    for (int index : reaching(feed.switches())) {
      List<byte[]> own = Objects.requireNonNull(built.get(index)).recordsFor(feed);
      all.add(new HeldPart(parts.get(index).tenant(), own.size()).encode());
      all.addAll(own);
    }
    return all;
  }
}
