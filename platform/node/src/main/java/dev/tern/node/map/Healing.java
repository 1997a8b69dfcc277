package dev.tern.node.map;

import dev.tern.node.map.PlacementDraft.Hand;
import java.util.Comparator;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Gives the places of silent nodes to others, and one of a shard that has stopped. There is nothing
 * to hand over, so it takes one map.
 */
record Healing(PlacementDraft draft) {
  /** Of nodes that come back together, the first must not get the shards of all. */
  static final long RETURNING_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** In fair shares. More could exhaust a node that still serves its own shards. */
  private static final int MOST_FOR_ORPHANS = 8;

  static final int MOST_FOR_TWINS = 3;

  void run() {
    for (int shard = 0; shard < draft.shards().size(); shard++) {
      adopt(shard);
    }
    for (int shard = 0; shard < draft.shards().size(); shard++) {
      refill(shard, true);
      refill(shard, false);
    }
  }

  private static long silence(@Nullable Hand hand) {
    return hand == null ? Long.MAX_VALUE : hand.seen.silentNanos();
  }

  /** A node that has only just stalled may be dialing. */
  private static long uselessNanos(@Nullable Hand hand) {
    return hand != null && hand.stalled() ? hand.stalledNanos - RETURNING_NANOS : silence(hand);
  }

  /** Replaces only one of two useless replicas, since the other may yet come back loaded. */
  private void adopt(int shard) {
    long ofFirst = silence(draft.at(shard, true));
    long ofSecond = silence(draft.at(shard, false));
    long orphaned =
        Math.min(uselessNanos(draft.at(shard, true)), uselessNanos(draft.at(shard, false)));
    if (orphaned < Attendance.GONE_NANOS) {
      return;
    }
    boolean first = ofFirst >= Attendance.GONE_NANOS && ofFirst >= ofSecond - Attendance.GONE_NANOS;
    Hand twin = draft.at(shard, !first);
    draft
        .outsiders(shard)
        .filter(hand -> hand.seen.steadyNanos() >= Math.min(orphaned, RETURNING_NANOS))
        .filter(hand -> outdoesStalledHolders(hand, shard))
        .filter(hand -> hand.places < MOST_FOR_ORPHANS * draft.fairShare())
        .min(
            Comparator.comparing(Hand::stalled)
                .thenComparing(hand -> !draft.runs(hand, shard))
                .thenComparing(
                    hand -> hand.seen.flaps() || (hand.places == 0 && !hand.seen.proven()))
                .thenComparingInt(
                    hand -> (twin == null || twin.lost()) ? 0 : -hand.distanceTo(twin))
                .thenComparing(PlacementDraft.byLoad(first)))
        .ifPresent(heir -> draft.give(shard, first, heir));
  }

  private boolean outdoesStalledHolders(Hand heir, int shard) {
    return draft.shards().get(shard).holders().stream()
        .map(draft::hand)
        .allMatch(holder -> !holder.stalled() || holder.outdoneNanos(heir) > 0);
  }

  private void refill(int shard, boolean first) {
    Hand holder = draft.at(shard, first);
    Hand twin = draft.at(shard, !first);
    if (twin == null || (holder != null && !holder.lost())) {
      return;
    }
    if (holder != null
        && holder.node.draining()
        && (twin.seen.heard() || silence(twin) <= silence(holder))) {
      draft.give(shard, first, null);
    }
    if (twin.seen.heard()) {
      draft
          .heir(
              shard,
              first,
              hand ->
                  (hand.seen.absences() == 0 || hand.seen.steadyNanos() >= RETURNING_NANOS)
                      && (!hand.seen.flaps() || hand.seen.steadyNanos() >= Attendance.LOST_NANOS)
                      && !hand.stalled()
                      && draft.hasRoom(hand))
          .ifPresent(heir -> draft.give(shard, first, heir));
    }
  }
}
