package dev.tern.confirm.tier;

import static dev.tern.confirm.tier.FirstBlocker.Kind.GROUP;
import static dev.tern.confirm.tier.FirstBlocker.Kind.SHARD;
import static java.util.Objects.requireNonNull;

import dev.tern.confirm.log.AwaitedChange;
import dev.tern.confirm.log.Succession;
import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.report.ReplicaView;
import dev.tern.confirm.tier.Tier.Replicas;
import dev.tern.confirm.tier.Tier.Voice;
import dev.tern.node.Shard;
import dev.tern.node.Shards;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds what holds a change up. It is installed when, in some tier, some replica of each shard has
 * finished with it; when for each switch that lags there, a replica of any tier vouches; and when
 * no {@link Succession} or spoiled table holds it up.
 */
public record InstallBlockers(Tiers tiers, LostHistory lost, AbsenceJudge absences) {
  /**
   * What holds the wait up in the tier, or null if nothing does.
   *
   * @param fromShard where to start looking, as those before it had finished last time
   */
  @Nullable FirstBlocker obstacle(Tier tier, AwaitedChange change, int fromShard) {
    if (change.group() > tier.head()) {
      return new FirstBlocker(GROUP, tier.count(), change.group());
    }
    BitSet left = tier.concerned(change);
    for (int i = fromShard; !left.isEmpty(); left.clear(i)) {
      i = left.nextSetBit(i);
      i = i < 0 ? left.nextSetBit(0) : i;
      FirstBlocker found = obstacle(tier.shards.get(i), change);
      if (found != null) {
        return found;
      }
    }
    List<Succession> heirs =
        tier.unconfirmed(tiers.log(), each -> each.covers(change) && awaits(change, each.heir()));
    if (!heirs.isEmpty()) {
      return new FirstBlocker(
          SHARD, tier.count(), tier.owner(heirs.getFirst().heir()).shard.index());
    }
    List<LaggingSwitch> spoiling = tiers.spoiling(change);
    if (spoiling.isEmpty() && !lost.inDoubt()) {
      return null;
    }
    return Stream.concat(spoiling.stream(), lost.strays(tier, change))
        .filter(it -> awaits(change, it.key()))
        .findFirst()
        .map(it -> FirstBlocker.ofSwitch(it.key()))
        .orElse(null);
  }

  private @Nullable FirstBlocker obstacle(Replicas replicas, AwaitedChange change) {
    ReplicaView decided = firstDecided(replicas, change);
    if (decided != null) {
      int key = firstAwaited(decided, change);
      if (key == ReplicaView.NO_SWITCH) {
        return null;
      }
      if (!replicas.any(view -> view.fresh() && !view.holdsUp(key, change, tiers.departures()))) {
        return FirstBlocker.ofSwitch(key);
      }
    }
    return new FirstBlocker(SHARD, replicas.shard.count(), replicas.shard.index());
  }

  private int firstAwaited(ReplicaView decided, AwaitedChange change) {
    return decided.firstHoldingUp(
        change, tiers.departures(), key -> awaits(change, key) && !vouched(key, change));
  }

  private boolean awaits(AwaitedChange change, int switchKey) {
    return !change.onlyReachable() || !absences.away(switchKey);
  }

  /** While one release takes over from another, each tier knows of some switches only. */
  private boolean vouched(int switchKey, AwaitedChange change) {
    for (Tier tier : tiers.each()) {
      if (tier.owner(switchKey)
          .any(view -> view.vouchesFor(switchKey, change, tiers.departures()))) {
        return true;
      }
    }
    return tiers.recollection().vouchesFor(switchKey, change, tiers.departures());
  }

  /** Any such replica will do, since one that knows more vouches for the switches that it lists. */
  private static @Nullable ReplicaView firstDecided(Replicas replicas, AwaitedChange change) {
    for (Voice voice : replicas.valid) {
      if (voice.view().promptSwitchesHave(change)) {
        return voice.view();
      }
    }
    return null;
  }

  /** Who holds the change up, according to the tier that knows most. */
  Pending pending(AwaitedChange change) {
    return tiers.each().stream()
        .map(tier -> pending(tier, change))
        .min(
            Comparator.<Pending>comparingInt(each -> each.undecided().indexes().cardinality())
                .thenComparingInt(each -> each.switches().size()))
        .orElseGet(() -> pending(new Tier(1), change));
  }

  Pending pending(Tier tier, AwaitedChange change) {
    var switches = new TreeSet<>(Comparator.comparingInt(LaggingSwitch::key));
    switches.addAll(tiers.spoiling(change));
    lost.strays(tier, change).forEach(switches::add);
    BitSet undecided = tier.behind(change.group());
    BitSet concerned = tier.concerned(change);
    for (int i = -1; (i = concerned.nextSetBit(i + 1)) >= 0; ) {
      ReplicaView decided = firstDecided(tier.shards.get(i), change);
      if (decided == null) {
        undecided.set(i);
      } else {
        var _ =
            decided.firstHoldingUp(
                change,
                tiers.departures(),
                key -> {
                  if (!vouched(key, change)) {
                    switches.add(requireNonNull(decided.lagging(key)));
                  }
                  return false;
                });
      }
    }
    for (Succession each : tier.unconfirmed(tiers.log(), succession -> succession.covers(change))) {
      Replicas owner = tier.owner(each.heir());
      owner.valid.stream()
          .flatMap(voice -> Stream.ofNullable(voice.view().lagging(each.heir())))
          .findFirst()
          .ifPresentOrElse(switches::add, () -> undecided.set(owner.shard.index()));
    }
    return new Pending(
        List.copyOf(switches),
        new Shards(tier.count(), undecided),
        switches.stream().allMatch(each -> absences.away(each.key())));
  }

  /** If only shards that are {@linkplain Tier#away away} have yet to finish with it; else null. */
  public @Nullable Pending leftToAbsent(AwaitedChange change) {
    if (tiers.each().isEmpty()) {
      return leftToAbsent(tiers.unheard(), change);
    }
    for (Tier tier : tiers.each()) {
      Pending left = leftToAbsent(tier, change);
      if (left != null) {
        return left;
      }
    }
    return null;
  }

  private @Nullable Pending leftToAbsent(Tier tier, AwaitedChange change) {
    Shards away = tier.away();
    if (away.isEmpty() || heldUpBeside(away, tier, change)) {
      return null;
    }
    Pending left = pending(tier, change);
    return (change.onlyReachable() ? left.allAway() : left.switches().isEmpty())
            && left.undecided().indexes().stream().allMatch(away.indexes()::get)
        ? left
        : null;
  }

  /**
   * Every open wait is asked this again and again, and after a restart all its switches lag. So it
   * stops at the first, where {@link #pending} names them all.
   */
  private boolean heldUpBeside(Shards away, Tier tier, AwaitedChange change) {
    BitSet concerned = tier.concerned(change);
    for (int i = -1; (i = concerned.nextSetBit(i + 1)) >= 0; ) {
      ReplicaView decided = firstDecided(tier.shards.get(i), change);
      if (decided == null
          ? !away.indexes().get(i)
          : firstAwaited(decided, change) != ReplicaView.NO_SWITCH) {
        return true;
      }
    }
    return false;
  }

  /** Whether the change was installed, by the word of present and earlier replicas together. */
  boolean recalledInstalled(AwaitedChange change) {
    return change.group() <= tiers.recollection().latest()
        && !lost.meetsLostRules(change)
        && tiers.spoiling(change).isEmpty()
        && tiers.openSuccessions().stream().noneMatch(each -> each.covers(change))
        && tiers.recollection().shardCounts().stream()
            .anyMatch(
                count ->
                    IntStream.range(0, count)
                        .allMatch(index -> finished(new Shard(index, count), change)));
  }

  private boolean finished(Shard shard, AwaitedChange change) {
    Tier tier = tiers.of(shard);
    ReplicaView decided =
        tier == null ? null : firstDecided(tier.shards.get(shard.index()), change);
    if (decided != null) {
      return decided.firstHoldingUp(change, tiers.departures(), key -> !vouched(key, change))
          == ReplicaView.NO_SWITCH;
    }
    return tiers.recollection().of(shard).stream()
        .anyMatch(
            said ->
                said.decides(change)
                    && said.lagging().values().stream()
                        .allMatch(
                            it ->
                                !it.holdsUp(change, tiers.departures())
                                    || vouched(it.key(), change)));
  }
}
