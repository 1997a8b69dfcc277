package dev.tern.input;

import dev.tern.confirm.InstallStatus.Reporter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How far the lower layers have come, for judging overload. It goes by the oldest update that waits
 * for a chassis controller, so dead switches and a few slow ones hold nothing up. Nor does a shard
 * with no loaded replica, which will load a snapshot and needs no backlog.
 */
record ChassisProgress(List<Reporter> reporters) {
  /** What is {@link #written} while no replica is loaded: there is nothing to wait for. */
  static final long NOBODY = Long.MAX_VALUE;

  /** The slowest shard of the fastest tier, each shard judged by its faster replica. */
  long written() {
    return tiers().values().stream()
        .mapToLong(shards -> shards.values().stream().mapToLong(group -> group).min().orElseThrow())
        .max()
        .orElse(NOBODY);
  }

  /** Whether {@link #written} is held back only by replicas that have fallen silent. */
  boolean outOfDate() {
    var heard = new ChassisProgress(reporters.stream().filter(each -> !each.silent()).toList());
    return heard.written() > written();
  }

  /** How long the oldest group that is not written has waited, as far as the history tells. */
  long ageNanos(GroupHistory history, long nowNanos) {
    long written = Math.min(written(), history.newest());
    GroupHistory.Entry waiting = history.find(Math.max(written + 1, history.oldest()));
    return waiting == null ? 0 : Math.max(0, nowNanos - waiting.appliedNanos());
  }

  /** The fewest shards that any tier lacks, given the shard count to expect if none is heard. */
  int unservedShards(int expected) {
    return tiers().entrySet().stream()
        .mapToInt(tier -> tier.getKey() - tier.getValue().size())
        .min()
        .orElse(expected);
  }

  /** From shard count to shard to the newest group that a loaded replica has written. */
  private Map<Integer, Map<Integer, Long>> tiers() {
    Map<Integer, Map<Integer, Long>> tiers = new HashMap<>();
    for (Reporter reporter : reporters) {
      if (reporter.loaded()) {
        tiers
            .computeIfAbsent(reporter.shards(), _ -> new HashMap<>())
            .merge(reporter.shard(), reporter.written(), Math::max);
      }
    }
    return tiers;
  }
}
