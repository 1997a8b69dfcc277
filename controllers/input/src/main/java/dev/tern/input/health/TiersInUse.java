package dev.tern.input.health;

import dev.tern.confirm.tier.InstallStatus.Reporter;
import dev.tern.input.admission.ChassisProgress;
import dev.tern.input.history.GroupHistory;
import dev.tern.input.http.Deadlines;
import java.util.List;

/**
 * How the releases stand that are to have switches, while a rollout has two. One tier cannot stand
 * in for the other then, so the worse counts. The status, its advice and the gauges all go by this.
 *
 * @param anyUnserved some shard of theirs has no replica that hears the logical layer
 * @param ageNanos how long the oldest group has waited for one of them
 */
public record TiersInUse(boolean anyUnserved, long ageNanos) {
  /**
   * With one release there is nothing to add to what its own measures say.
   *
   * @param inUse the rules versions that some switch is to have
   */
  public static TiersInUse of(
      List<Integer> inUse, List<Reporter> reporters, GroupHistory history, long nowNanos) {
    if (inUse.size() < 2 && reporters.stream().allMatch(it -> inUse.contains(it.rulesVersion()))) {
      return new TiersInUse(false, 0);
    }
    boolean anyUnserved = false;
    long ageNanos = 0;
    for (int rules : inUse) {
      var own =
          new ChassisProgress(reporters.stream().filter(it -> it.rulesVersion() == rules).toList());
      anyUnserved |= own.unservedShards(1) > 0 || own.anyShardCutOff();
      ageNanos = Math.max(ageNanos, own.ageNanos(history, nowNanos));
    }
    return new TiersInUse(anyUnserved, ageNanos);
  }

  /** Whether some switches get no changes. */
  public boolean stalled() {
    return anyUnserved || ageNanos > Deadlines.PROMISE;
  }
}
