package dev.tern.logical;

import dev.tern.node.Shard;
import dev.tern.universal.ChassisRecord;
import java.util.ArrayList;
import java.util.List;

/** The parts of one group that are announced, and left to be built for the bulk lane. */
final class HeldParts {
  private record Held(Part part, int[] shards) {}

  private final List<Held> parts = new ArrayList<>();
  private final boolean[] reached;
  private final GroupRules groups;

  HeldParts(int shards, GroupRules groups) {
    this.reached = new boolean[shards];
    this.groups = groups;
  }

  /** Takes a part, and writes the holds that announce it. */
  void add(Part part, ShardedOutput prompt) {
    var held = new Held(part, part.announce(prompt));
    parts.add(held);
    for (int shard : held.shards) {
      reached[shard] = true;
    }
  }

  boolean reaches(Shard destination) {
    return reached[destination.index()];
  }

  /** About how much memory it keeps alive, which is far less than its records would take. */
  long bytes() {
    return parts.stream().mapToLong(held -> held.part.bytes()).sum();
  }

  /** Gives the same records each time, on any thread. */
  ShardedOutput build() {
    var all = new ShardedOutput(reached.length);
    for (Held held : parts) {
      var own = new ShardedOutput(reached.length);
      held.part.write(own, groups);
      for (int shard : held.shards) {
        int count = own.recordsFor(new Shard(shard, reached.length)).size();
        all.toShards(
            new int[] {shard}, new ChassisRecord.HeldPart(held.part.tenant, count).encode());
      }
      all.addAll(own);
    }
    LogicalMetrics.RECORDS_OUT.inc(all.records());
    return all;
  }
}
