package dev.tern.input;

import dev.tern.confirm.InstallStatus.Reporter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Refuses changes while the lower layers are far behind the log: by more than they wrote in the
 * last second, and by more than a floor that rides out a failover. Slow lower layers would take
 * many seconds over that floor, so it is cut once work has waited longer than a failover takes, and
 * stays cut until refusals have ended.
 *
 * <p>It goes by how far each chassis shard has written its median switch, so dead switches and a
 * few slow ones refuse nothing. Nor does a shard with no loaded replica, which will load a snapshot
 * and needs no backlog. One thread calls {@link #update}, and any calls {@link #holds}.
 */
final class Backlog {
  private record Allowance(long done, long ahead) {}

  private static final long LONG_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);
  private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int FLOOR_CUT = 8;

  private final GroupHistory history;
  private final long floor;
  private final LastSecond lastSecond = new LastSecond();
  private volatile Allowance allowed = new Allowance(0, Long.MAX_VALUE);
  private boolean slow;
  private long strainedNanos;

  Backlog(GroupHistory history, long floor) {
    this.history = history;
    this.floor = floor;
  }

  /** Whether the backlog is past this many times its limit. */
  boolean holds(int times) {
    Allowance now = allowed;
    return (history.work() - now.done) / times > now.ahead;
  }

  /** Takes the latest reports, and returns the work that is saved but not written. */
  long update(List<Reporter> reporters, long nowNanos) {
    long done = history.workThrough(written(reporters));
    if (ageNanos(reporters, nowNanos) > LONG_WAIT_NANOS || (slow && holds(1))) {
      slow = true;
      strainedNanos = nowNanos;
    }
    slow &= nowNanos - strainedNanos < QUIET_NANOS;
    long least = slow ? Math.ceilDiv(floor, FLOOR_CUT) : floor;
    allowed = new Allowance(done, Math.max(least, lastSecond.growth(done, nowNanos)));
    return history.work() - done;
  }

  /** How long the oldest group that is not written has waited, as far as the history tells. */
  long ageNanos(List<Reporter> reporters, long nowNanos) {
    long written = Math.min(written(reporters), history.newest());
    GroupHistory.Entry waiting = history.find(Math.max(written + 1, history.oldest()));
    return waiting == null ? 0 : Math.max(0, nowNanos - waiting.appliedNanos());
  }

  /** The fewest shards that any tier lacks, given the shard count to expect if none is heard. */
  static int unservedShards(List<Reporter> reporters, int expected) {
    return tiers(reporters).entrySet().stream()
        .mapToInt(tier -> tier.getKey() - tier.getValue().size())
        .min()
        .orElse(expected);
  }

  /** The slowest shard of the fastest tier, each shard judged by its faster replica. */
  private static long written(List<Reporter> reporters) {
    return tiers(reporters).values().stream()
        .mapToLong(shards -> shards.values().stream().mapToLong(group -> group).min().orElseThrow())
        .max()
        .orElse(Long.MAX_VALUE);
  }

  /** From shard count to shard to the newest group that a loaded replica has written. */
  private static Map<Integer, Map<Integer, Long>> tiers(List<Reporter> reporters) {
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
