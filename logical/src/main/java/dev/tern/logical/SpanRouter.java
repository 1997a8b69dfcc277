package dev.tern.logical;

import dev.tern.model.ConfigRecord;
import dev.tern.node.Shard;
import dev.tern.universal.ChassisRecord;
import dev.tern.universal.UniversalRule;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Tells each chassis shard its part of a change to one tenant. A shard that the span stays in gets
 * the difference, one that it first reaches gets everything, and one that it leaves gets only the
 * leaves. Which of these it is follows from the log alone, never from what a receiver holds.
 */
final class SpanRouter {
  private final TenantState state;
  private final ShardedOutput out;
  private final boolean[] reachedBefore;

  private SpanRouter(TenantState state, ShardedOutput out) {
    this.state = state;
    this.out = out;
    this.reachedBefore = new boolean[out.shards()];
    for (int shard = 0; shard < out.shards(); shard++) {
      reachedBefore[shard] = state.reaches(shard);
    }
  }

  /** Applies the records to the tenant, and adds what follows from them to the output. */
  static void update(TenantState state, List<ConfigRecord> records, ShardedOutput out) {
    var router = new SpanRouter(state, out);
    router.route(TenantUpdate.apply(state, records));
  }

  private void route(TenantDelta delta) {
    int[] staying = IntStream.range(0, out.shards()).filter(this::stays).toArray();
    delta.removed().forEach(rule -> send(rule, /* remove= */ true, staying));
    for (int switchKey : delta.joined()) {
      if (stays(Shard.of(switchKey, out.shards()))) {
        out.toSwitch(switchKey, new ChassisRecord.SpanJoin(state.key(), switchKey).encode());
      }
    }
    delta.added().forEach(rule -> send(rule, /* remove= */ false, staying));
    for (int shard = 0; shard < out.shards(); shard++) {
      if (!reachedBefore[shard] && state.reaches(shard)) {
        catchUp(new Shard(shard, out.shards()));
      }
    }
    for (int switchKey : delta.left()) {
      out.toSwitch(switchKey, new ChassisRecord.SpanLeave(state.key(), switchKey).encode());
    }
  }

  private boolean stays(int shard) {
    return reachedBefore[shard] && state.reaches(shard);
  }

  private void send(UniversalRule rule, boolean remove, int[] staying) {
    if (rule instanceof UniversalRule.Local local) {
      // A switch that leaves the span loses its local rules with the leave.
      int home = local.switchKey();
      if (state.spans(home) && stays(Shard.of(home, out.shards()))) {
        out.toSwitch(home, record(rule, remove));
      }
    } else if (staying.length > 0) {
      out.toShards(staying, record(rule, remove));
    }
  }

  private static byte[] record(UniversalRule rule, boolean remove) {
    byte[] add = new ChassisRecord.RuleAdd(rule).encode();
    return remove ? ChassisRecord.removalOf(add) : add;
  }

  private void catchUp(Shard shard) {
    LogicalMetrics.CATCH_UPS.inc();
    state.image().recordsFor(shard).forEachRemaining(record -> out.toShard(shard.index(), record));
  }
}
