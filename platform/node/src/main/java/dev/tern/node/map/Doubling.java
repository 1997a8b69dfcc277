package dev.tern.node.map;

import dev.tern.node.map.PlacementDraft.Hand;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Doubles the logical shards once their layer has outgrown them. It takes one map: the former
 * replicas go on serving by themselves, until each chassis node has changed over to the new ones.
 */
record Doubling(PlacementDraft draft) {
  /** In cores. A shard has one thread, which for a moment must also compile a new shard. */
  private static final double BUSY_COST = 0.4;

  /** Whether a node would otherwise have nothing to do, or cannot relieve a busy shard. */
  boolean due() {
    int shards = draft.shards().size();
    long nodes = draft.hands().stream().filter(this::takesPart).count();
    boolean busy = IntStream.range(0, shards).anyMatch(shard -> draft.cost(shard) >= BUSY_COST);
    return nodes > (busy ? Math.max(2, shards) : 2L * shards)
        && IntStream.range(0, shards).allMatch(draft::runsOnAllHolders);
  }

  private boolean takesPart(Hand hand) {
    return draft.eligible(hand) && !hand.stalled() && hand.seen.proven();
  }

  /** Both halves of a shard begin on its nodes. */
  static List<ShardNodes> halves(List<ShardNodes> shards) {
    return Collections.nCopies(2, shards).stream().flatMap(List::stream).toList();
  }

  /** No half is loaded anywhere yet, so the upper ones go straight to the nodes with least. */
  void spread() {
    int shards = draft.shards().size();
    for (int shard = shards / 2; shard < shards; shard++) {
      spread(shard, true);
      spread(shard, false);
    }
  }

  private void spread(int shard, boolean first) {
    Hand holder = draft.at(shard, first);
    draft
        .heir(
            shard,
            first,
            hand -> takesPart(hand) && holder != null && hand.places + 1 < holder.places)
        .ifPresent(heir -> draft.give(shard, first, heir));
  }
}
