package dev.tern.input.admission;

import dev.tern.confirm.tier.InstallStatus.Reporter;
import dev.tern.input.history.GroupHistory;
import dev.tern.node.Shard;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * How far the lower layers have come, for judging overload. It goes by the oldest update that waits
 * for a chassis controller, so dead switches and a few slow ones hold nothing up. Nor does a shard
 * with no loaded replica, which will load a snapshot and needs no backlog.
 */
public record ChassisProgress(List<Reporter> reporters) {
  /** What is {@link #written} while no replica is loaded: there is nothing to wait for. */
  static final long NOBODY = Long.MAX_VALUE;

  /** The slowest shard of the fastest tier, each shard judged by its faster replica. */
  long written() {
    return slowest(Reporter::written);
  }

  private long slowest(ToLongFunction<Reporter> measure) {
    return tiers(measure).values().stream()
        .mapToLong(shards -> shards.values().stream().mapToLong(each -> each).min().orElseThrow())
        .max()
        .orElse(NOBODY);
  }

  /**
   * What admission goes by: {@link #written}, but no more than a newer release has computed. What
   * that has written stands still while the switches are taken over, and trails while it is cold.
   * So it counts only after that, and only once it is late.
   *
   * @param due the last group that should have been written by now
   */
  public long drained(long due) {
    return Math.min(
        written(),
        newerRelease()
            .slowest(
                each -> each.starting() || each.written() >= due ? each.head() : each.written()));
  }

  /** Whether {@link #drained} is held back only by replicas that have fallen silent. */
  public boolean outOfDate(long due) {
    return heard().drained(due) > drained(due);
  }

  private ChassisProgress heard() {
    return only(each -> !each.silent());
  }

  /**
   * Without the replicas that are cut off from the logical layer, since no refusal helps them. If
   * all are, the logical layer is what stands still, and they go on counting.
   */
  public ChassisProgress atWork() {
    ChassisProgress fed = only(each -> !each.cutOff());
    return fed.heard().written() == NOBODY ? this : fed;
  }

  /**
   * The newest release while an older one is heard too, and else nobody. The older keeps up with
   * the log, but writes to no switch that the newer has taken.
   */
  public ChassisProgress newerRelease() {
    var versions = reporters.stream().mapToInt(Reporter::rulesVersion).summaryStatistics();
    return only(
        each -> each.rulesVersion() == versions.getMax() && versions.getMin() < versions.getMax());
  }

  /** Whether some shard has loaded replicas, and all are cut off from the logical layer. */
  public boolean anyShardCutOff() {
    return slowest(each -> each.cutOff() ? 0 : 1) == 0;
  }

  private ChassisProgress only(Predicate<Reporter> counts) {
    return new ChassisProgress(reporters.stream().filter(counts).toList());
  }

  /** How long the oldest group that is not written has waited, as far as the history tells. */
  public long ageNanos(GroupHistory history, long nowNanos) {
    return Math.max(waited(written(), history, nowNanos), heldNanos(history, nowNanos));
  }

  /** By how long large parts trail the groups that announced them. {@link #written} omits them. */
  public long heldNanos(GroupHistory history, long nowNanos) {
    long ahead =
        heard()
            .slowest(
                each ->
                    each.whole() == each.head()
                        ? 0
                        : waited(each.head(), history, nowNanos)
                            - waited(each.whole(), history, nowNanos));
    return Math.max(0, -ahead);
  }

  /** The group through which the large parts have been computed too, or {@link #NOBODY}. */
  public long whole() {
    return heard().slowest(Reporter::whole);
  }

  private static long waited(long done, GroupHistory history, long nowNanos) {
    long next = Math.min(done, history.newest()) + 1;
    GroupHistory.Entry waiting = history.find(Math.max(next, history.oldest()));
    return waiting == null ? 0 : Math.max(0, nowNanos - waiting.appliedNanos());
  }

  /** The fewest shards that any tier lacks, given the shard count to expect if none is heard. */
  public int unservedShards(int expected) {
    return tiers(Reporter::written).entrySet().stream()
        .mapToInt(tier -> tier.getKey() - tier.getValue().size())
        .min()
        .orElse(expected);
  }

  /** Whether no tier has a loaded replica for the switch. */
  public IntPredicate unserved() {
    Map<Integer, Map<Integer, Long>> tiers = tiers(Reporter::written);
    return key ->
        tiers.entrySet().stream()
            .noneMatch(tier -> tier.getValue().containsKey(Shard.of(key, tier.getKey())));
  }

  /** From shard count to shard to the most that a loaded replica has by the measure. */
  private Map<Integer, Map<Integer, Long>> tiers(ToLongFunction<Reporter> measure) {
    Map<Integer, Map<Integer, Long>> tiers = new HashMap<>();
    for (Reporter reporter : reporters) {
      if (reporter.loaded()) {
        tiers
            .computeIfAbsent(reporter.shards(), _ -> new HashMap<>())
            .merge(reporter.shard(), measure.applyAsLong(reporter), Math::max);
      }
    }
    return tiers;
  }
}
