package dev.tern.logical;

import dev.tern.model.ConfigRecord;
import dev.tern.node.Shard;
import dev.tern.universal.ChassisRecord;
import dev.tern.universal.UniversalRule;
import java.util.List;
import java.util.function.IntPredicate;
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
    router.route(new TenantUpdate(state, records));
  }

  private void route(TenantUpdate update) {
    int[] staying = shards(this::stays);
    if (staying.length > 0) {
      TenantUpdate.Difference difference = update.difference();
      difference.removed().forEach(rule -> sendChange(rule, /* remove= */ true, staying));
      for (int switchKey : update.joined()) {
        if (stays(shardOf(switchKey))) {
          out.toSwitch(switchKey, new ChassisRecord.SpanJoin(state.key(), switchKey).encode());
        }
      }
      difference.added().forEach(rule -> sendChange(rule, /* remove= */ false, staying));
    }
    int[] fresh = shards(shard -> !reachedBefore[shard] && state.reaches(shard));
    if (fresh.length > 0) {
      LogicalMetrics.CATCH_UPS.inc(fresh.length);
      state
          .image()
          .records(switchKey -> !reachedBefore[shardOf(switchKey)])
          .forEachRemaining(record -> sendCatchUp(record, fresh));
    }
    for (int switchKey : update.left()) {
      out.toSwitch(switchKey, new ChassisRecord.SpanLeave(state.key(), switchKey).encode());
    }
  }

  private void sendChange(UniversalRule rule, boolean remove, int[] staying) {
    if (rule instanceof UniversalRule.Local local) {
      // A switch that leaves the span loses its local rules with the leave.
      int home = local.switchKey();
      if (state.spans(home) && stays(shardOf(home))) {
        out.toSwitch(home, encode(rule, remove));
      }
    } else {
      out.toShards(staying, encode(rule, remove));
    }
  }

  private void sendCatchUp(ChassisRecord record, int[] fresh) {
    switch (record) {
      case ChassisRecord.SpanJoin join -> out.toSwitch(join.switchKey(), record.encode());
      case ChassisRecord.RuleAdd(UniversalRule.Local local) ->
          out.toSwitch(local.switchKey(), record.encode());
      default -> out.toShards(fresh, record.encode());
    }
  }

  private static byte[] encode(UniversalRule rule, boolean remove) {
    byte[] add = new ChassisRecord.RuleAdd(rule).encode();
    return remove ? ChassisRecord.removalOf(add) : add;
  }

  private boolean stays(int shard) {
    return reachedBefore[shard] && state.reaches(shard);
  }

  private int shardOf(int switchKey) {
    return Shard.of(switchKey, out.shards());
  }

  private int[] shards(IntPredicate which) {
    return IntStream.range(0, out.shards()).filter(which).toArray();
  }
}
