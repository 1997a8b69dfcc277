package dev.tern.confirm.tier;

import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.report.ReplicaView;
import dev.tern.confirm.tier.Tier.Replicas;
import dev.tern.confirm.tier.Tier.Voice;
import dev.tern.node.Shards;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.function.ToLongFunction;

/** How far all switches together have confirmed. */
public record Frontiers(Tiers tiers) {
  /** A group through which every switch has confirmed everything, or 0. */
  long installedThrough() {
    return heirsConfirmed()
        ? Math.max(frontier(ReplicaView::frontier), tiers.releases.frontier(true))
        : 0;
  }

  /** The same, leaving out what deleted switches lack. */
  public long installedOnLive() {
    return heirsConfirmed()
        ? Math.max(frontier(ReplicaView::liveFrontier), tiers.releases.frontier(false))
        : 0;
  }

  /** The same, leaving out all lagging switches. */
  public long promptThrough() {
    return frontier(ReplicaView::promptFrontier);
  }

  /** Until then, nobody knows from which group on an heir's datapath lacks rules. */
  private boolean heirsConfirmed() {
    return tiers.openSuccessions().isEmpty();
  }

  public Shortfalls shortfalls(long installedOnLive) {
    return new Shortfalls(
        installedOnLive,
        tiers.departures(),
        tiers.openSuccessions(),
        tiers.recollectionWith(view -> !view.fresh()));
  }

  /** Whether every switch has confirmed the group, but for those that cannot be reached. */
  public boolean onlyAbsentLack(long group) {
    return frontier(ReplicaView::promptFrontier) >= group
        && tiers
            .all()
            .flatMap(Tiers::heard)
            .flatMap(voice -> voice.view().lagging().stream())
            .noneMatch(each -> each.driven() && each.busy() && each.firstLacking() <= group);
  }

  private long frontier(ToLongFunction<ReplicaView> measure) {
    return tiers.agreed(tier -> tier.frontier(measure));
  }

  /** The newer of two releases lists each switch that it leaves to the older. */
  public Settled settled() {
    return settled(
        tiers.parties().getLast().tiers().stream()
            .max(Comparator.comparingLong(tier -> tier.frontier(ReplicaView::promptFrontier)))
            .orElse(tiers.unheard()));
  }

  /** A shard that is away must not keep the others' numbers from being used again. */
  private Settled settled(Tier tier) {
    Shards away = tier.away();
    long group =
        tier.shards.stream()
            .filter(replicas -> !away.indexes().get(replicas.shard.index()))
            .mapToLong(replicas -> replicas.best(ReplicaView::promptFrontier, 0))
            .reduce(away.isEmpty() ? Long.MAX_VALUE : tiers.log().group(), Math::min);
    var lagging = new IntOpenHashSet(tiers.spoiledKeys());
    // An heir's datapath may lack groups from before the heir, which no report lists.
    tier.unconfirmed(tiers.log(), _ -> true).forEach(each -> lagging.add(each.heir()));
    var confirmed = new HashMap<Integer, Long>();
    for (Replicas replicas : tier.shards) {
      for (Voice voice : replicas.valid) {
        for (LaggingSwitch entry : voice.view().lagging()) {
          int key = entry.key();
          long through = tiers.releases.confirmedThrough(key);
          if (through < group && lagging.add(key) && through > 0 && !away.own(key)) {
            confirmed.put(key, through);
          }
        }
      }
    }
    return new Settled(
        group, IntArrayList.wrap(lagging.intStream().sorted().toArray()), confirmed, away);
  }
}
