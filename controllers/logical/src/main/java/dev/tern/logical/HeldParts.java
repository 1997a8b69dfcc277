package dev.tern.logical;

import dev.tern.node.Placement;
import dev.tern.node.Shard;
import dev.tern.universal.ChassisRecord.HeldPart;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The parts of one group that are announced, and left to be built for the bulk lane. */
final class HeldParts {
  private record Held(Part part, int[] nodes) {}

  private static final int REWRITES_PER_TASK = 256;

  private final List<Held> parts = new ArrayList<>();
  private final Placement chassis;
  private final boolean[] reached;
  private final CompiledGroups groups;

  HeldParts(Placement chassis, CompiledGroups groups) {
    this.chassis = chassis;
    this.reached = new boolean[chassis.nodes()];
    this.groups = groups;
  }

  /** Takes a part, and writes the holds that announce it. */
  void add(Part part, ShardedOutput prompt) {
    var held = new Held(part, part.announce(prompt));
    parts.add(held);
    for (int node : held.nodes) {
      reached[node] = true;
    }
  }

  boolean reaches(Shard destination) {
    return reached[destination.index()];
  }

  /** About how much memory it keeps alive, which is far less than its records would take. */
  long bytes() {
    return parts.stream().mapToLong(held -> held.part.bytes()).sum();
  }

  /**
   * Builds the records, the same each time, in pieces that the builders share.
   *
   * @param done run by the builder that finishes last
   */
  void build(List<? extends Executor> builders, Consumer<ShardedOutput> done) {
    var tasks = new ArrayList<Runnable>();
    var piecesByPart = parts.stream().map(held -> divide(held.part, tasks)).toList();
    var unfinished = new AtomicInteger(tasks.size());
    for (int i = 0; i < tasks.size(); i++) {
      Runnable task = tasks.get(i);
      builders
          .get(i % builders.size())
          .execute(
              () -> {
                task.run();
                if (unfinished.decrementAndGet() == 0) {
                  done.accept(join(piecesByPart));
                }
              });
    }
  }

  /** Adds the tasks that build a part, and returns the outputs that they fill, in order. */
  private List<ShardedOutput> divide(Part part, List<Runnable> tasks) {
    var removals = new ArrayList<ShardedOutput>();
    var others = new ArrayList<ShardedOutput>();
    var rest = new ShardedOutput(chassis);
    tasks.add(() -> part.writeRest(rest, groups));
    for (int first = 0; first < part.rewrites(); first += REWRITES_PER_TASK) {
      int from = first;
      int to = Math.min(part.rewrites(), first + REWRITES_PER_TASK);
      var removed = new ShardedOutput(chassis);
      var added = new ShardedOutput(chassis);
      removals.add(removed);
      others.add(added);
      tasks.add(() -> part.writeRewrites(from, to, removed, added));
    }
    return Stream.of(removals, others, List.of(rest)).flatMap(List::stream).toList();
  }

  private ShardedOutput join(List<List<ShardedOutput>> piecesByPart) {
    var all = new ShardedOutput(chassis);
    for (int i = 0; i < parts.size(); i++) {
      Held held = parts.get(i);
      List<ShardedOutput> pieces = piecesByPart.get(i);
      for (int index : held.nodes) {
        var node = new Shard(index, reached.length);
        int count = pieces.stream().mapToInt(piece -> piece.recordsFor(node).size()).sum();
        all.toNodes(new int[] {index}, new HeldPart(held.part.tenant, count).encode());
      }
      pieces.forEach(all::addAll);
    }
    LogicalMetrics.RECORDS_OUT.inc(all.records());
    return all;
  }
}
