package dev.tern.logical;

import dev.tern.node.Shards;
import dev.tern.stream.Feed;
import dev.tern.universal.ChassisRecord.HeldPart;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The parts of one group that are announced, and left to be built for the bulk lane. */
final class HeldParts {
  private final Map<Part, Routed> holds = new LinkedHashMap<>();
  private final CompiledGroups groups;

  /** Takes the parts, and writes the holds that announce them. */
  HeldParts(List<Part> parts, CompiledGroups groups, Routed prompt) {
    this.groups = groups;
    parts.forEach(part -> holds.put(part, part.holds()));
    holds.forEach((part, own) -> prompt.add(part::concerns, own));
  }

  /** Those that were announced to the feed, in order. */
  Stream<Part> reaching(Shards feed) {
    return holds.entrySet().stream()
        .filter(each -> each.getKey().concerns(feed) && !each.getValue().recordsFor(feed).isEmpty())
        .map(Map.Entry::getKey);
  }

  /** About how much memory it keeps alive, which is far less than its records would take. */
  long bytes() {
    return holds.keySet().stream().mapToLong(Part::bytes).sum();
  }

  /**
   * Builds the records of some parts, the same each time, in pieces that the builders share.
   *
   * @param done run by the builder that finishes last
   */
  void build(List<Part> some, List<? extends Executor> builders, Consumer<Map<Part, Routed>> done) {
    var tasks = new ArrayList<Runnable>();
    var joiners = new HashMap<Part, Supplier<Routed>>();
    some.forEach(part -> joiners.put(part, part.divide(groups, tasks::add)));
    var unfinished = new AtomicInteger(tasks.size());
    for (int i = 0; i < tasks.size(); i++) {
      Runnable task = tasks.get(i);
      builders
          .get(i % builders.size())
          .execute(
              () -> {
                task.run();
                if (unfinished.decrementAndGet() == 0) {
                  var built = new HashMap<Part, Routed>();
                  joiners.forEach((part, joiner) -> built.put(part, joiner.get()));
                  done.accept(built);
                }
              });
    }
  }

  /** The feed's bulk records, given those of all parts that reach it. */
  List<byte[]> recordsFor(Feed feed, Map<Part, Routed> built) {
    var all = new ArrayList<byte[]>();
    for (Part part : reaching(feed.switches()).toList()) {
      List<byte[]> own = Objects.requireNonNull(built.get(part)).recordsFor(feed);
      all.add(new HeldPart(part.tenant(), own.size()).encode());
      all.addAll(own);
    }
    return all;
  }
}
