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
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds what holds a change up. It is installed when, in some tier of each {@link Party}, some
 * replica of each shard has finished with it; when for each switch that lags there, a replica that
 * speaks for it vouches; and when no {@link Succession} or spoiled table holds it up.
 */
public record InstallBlockers(Tiers tiers, LostHistory lost, AbsenceJudge absences) {
  /** Whether some tier of the party has finished with it. It adds what holds the others up. */
  boolean finished(Party party, AwaitedChange change, int fromShard, List<FirstBlocker> obstacles) {
    for (Tier tier : party.tiers()) {
      FirstBlocker obstacle = obstacle(tier, change, fromShard);
      if (obstacle == null) {
        return true;
      }
      obstacles.add(obstacle);
    }
    return false;
  }

  /**
   * What holds the wait up in the tier, or null if nothing does.
   *
   * @param fromShard where to start looking, as those before it had finished last time
   */
  private @Nullable FirstBlocker obstacle(Tier tier, AwaitedChange change, int fromShard) {
    if (change.group() > tier.head()) {
      return new FirstBlocker(GROUP, tier.id(), change.group());
    }
    BitSet left = tier.concerned(change);
    for (int i = fromShard; !left.isEmpty(); left.clear(i)) {
      i = left.nextSetBit(i);
      i = i < 0 ? left.nextSetBit(0) : i;
      FirstBlocker found = obstacle(tier, tier.shards.get(i), change);
      if (found != null) {
        return found;
      }
    }
    List<Succession> heirs =
        tier.unconfirmed(tiers.log(), each -> each.covers(change) && awaits(change, each.heir()));
    if (!heirs.isEmpty()) {
      return new FirstBlocker(SHARD, tier.id(), tier.owner(heirs.getFirst().heir()).shard.index());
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

  private @Nullable FirstBlocker obstacle(Tier tier, Replicas replicas, AwaitedChange change) {
    ReplicaView decided = firstDecided(replicas, change);
    if (decided != null) {
      int key = firstAwaited(decided, change);
      if (key == ReplicaView.NO_SWITCH) {
        return null;
      }
      if (!replicas.any(view -> view.fresh() && !view.holdsUp(key, change, tiers.departures()))) {
        return nextNewsOf(key, change);
      }
    }
    return new FirstBlocker(SHARD, tier.id(), replicas.shard.index());
  }

  /** Another tier, to which the switch does not lag, may yet vouch for it. */
  private FirstBlocker nextNewsOf(int switchKey, AwaitedChange change) {
    for (Tier tier : tiers.each()) {
      Replicas owner = tier.owner(switchKey);
      if (!owner.decided(change) && owner.any(view -> view.fresh() && view.attends(switchKey))) {
        return new FirstBlocker(SHARD, tier.id(), owner.shard.index());
      }
    }
    return FirstBlocker.ofSwitch(switchKey);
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
      for (Voice voice : tier.owner(switchKey).valid) {
        if (voice.view().vouchesFor(switchKey, change, tiers.departures())
            && tiers.releases.speaksFor(voice, switchKey)) {
          return true;
        }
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

  /** Who holds the change up, according to the tier of each party that knows most. */
  Pending pending(AwaitedChange change) {
    List<Party> parties = tiers.parties();
    return together(parties, parties.stream().map(party -> pending(party, change)).toList());
  }

  private Pending pending(Party party, AwaitedChange change) {
    return heardOrNot(party).stream()
        .map(tier -> pending(tier, change))
        .min(
            Comparator.<Pending>comparingInt(each -> each.undecided().indexes().cardinality())
                .thenComparingInt(each -> each.switches().size()))
        .orElseThrow();
  }

  private List<Tier> heardOrNot(Party party) {
    return party.tiers().isEmpty() ? List.of(tiers.unheard()) : party.tiers();
  }

  /** Takes one for each party, of which there are two at most. */
  private Pending together(List<Party> parties, List<Pending> parts) {
    Pending old = parts.getFirst();
    Pending fresh = parts.getLast();
    if (parts.size() == 1) {
      return old;
    }
    var union = new TreeSet<>(Comparator.comparingInt(LaggingSwitch::key));
    parts.forEach(part -> union.addAll(part.switches()));
    List<LaggingSwitch> switches = List.copyOf(union);
    boolean allAway = old.allAway() && fresh.allAway();
    if (!old.undecided().isEmpty() && !fresh.undecided().isEmpty()) {
      return new Pending(switches, Shards.where(1, _ -> true), allAway);
    }
    int open = old.undecided().isEmpty() ? 1 : 0;
    return new Pending(
        switches,
        parts.get(open).undecided(),
        allAway,
        tiers.releases.switchesOf(parties.get(open).rules()));
  }

  private Pending pending(Tier tier, AwaitedChange change) {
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
    List<Party> parties = tiers.parties();
    List<Pending> parts = new ArrayList<>();
    for (Party party : parties) {
      Pending left = leftToAbsent(party, change);
      if (left == null && (parties.size() == 1 || !finished(party, change, 0, new ArrayList<>()))) {
        return null;
      }
      parts.add(left == null ? pending(party, change) : left);
    }
    return together(parties, parts);
  }

  private @Nullable Pending leftToAbsent(Party party, AwaitedChange change) {
    for (Tier tier : heardOrNot(party)) {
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
        && tiers.parties().size() == 1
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
    Tier tier =
        tiers.parties().getFirst().tiers().stream()
            .filter(it -> it.count() == shard.count())
            .findAny()
            .orElse(null);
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
