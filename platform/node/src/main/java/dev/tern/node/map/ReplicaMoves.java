package dev.tern.node.map;

import static java.util.stream.Collectors.toCollection;

import dev.tern.node.map.PlacementDraft.Hand;
import dev.tern.node.map.ShardNodes.Move;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Moves replicas between nodes that run: to drain one, to relieve a stalled one, to part twins, or
 * to even the load. The heir loads first, so a shard never has fewer loaded copies than before.
 */
final class ReplicaMoves {
  /** Each heir costs the layer above a snapshot. */
  static final int MOST_HEIRS = 2;

  /** A leaver that has not yielded by then is dropped, and its twin takes over as after a crash. */
  private static final long YIELDING_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** By then a twin that has just come reaches a switch, says that it cannot, or has none. */
  private static final long DIALING_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** As a share of the shard's cost. So a load that wavers moves nothing back and forth. */
  private static final double LEAST_GAIN = 0.5;

  private record Option(int shard, boolean first, Hand heir, double gain) {}

  private final PlacementDraft draft;
  private final Map<Integer, Move> chosen = new LinkedHashMap<>();

  ReplicaMoves(PlacementDraft draft) {
    this.draft = draft;
  }

  /** Takes each move that is under way one step on, if it is ready for that. */
  void advance(long ageNanos) {
    for (int shard = 0; shard < draft.shards().size(); shard++) {
      ShardNodes copies = draft.shards().get(shard);
      Move move = copies.move();
      if (move != null) {
        draft.set(shard, advanced(shard, copies, move, ageNanos));
      }
    }
  }

  private ShardNodes advanced(int shard, ShardNodes copies, Move move, long ageNanos) {
    Hand heir = draft.hand(move.heir());
    Hand leaver = draft.at(shard, move.first());
    boolean drains = leaver != null && leaver.node.draining();
    ShardNodes done = copies.with(move.first(), move.heir());
    if (heir.seen.gone() || heir.node.draining()) {
      return copies.with(null);
    } else if (!draft.loaded(heir, shard) || (heir.stalled() && !drains)) {
      return heir.stalledNanos >= Healing.RETURNING_NANOS ? copies.with(null) : copies;
    } else if (leaver == null || leaver.seen.gone()) {
      return done;
    }
    Hand twin = draft.at(shard, !move.first());
    if (twin == null || twin.seen.gone()) {
      return copies.with(null);
    } else if (twin.stalledNanos >= Healing.RETURNING_NANOS) {
      // There is nobody to yield to, and an heir has yet to show that it reaches anything.
      return heir.stalled() || (delivers(leaver) && !drains) ? copies.with(null) : done;
    } else if (!draft.runs(twin, shard)) {
      return copies;
    } else if (draft.layer == Layer.LOGICAL) {
      return done;
    } else if (!move.yielding()) {
      boolean untried = delivers(leaver) && !delivers(twin) && ageNanos < DIALING_NANOS;
      return untried ? copies : copies.with(new Move(move.heir(), move.first(), true));
    }
    boolean yielded = draft.readiness(leaver).yielded().contains(shard);
    return (yielded || ageNanos >= YIELDING_NANOS) ? done : copies;
  }

  private static boolean delivers(Hand hand) {
    return hand.seen.readiness().work() == WorkState.DELIVERING;
  }

  /**
   * Finds all moves that are worth making, and starts those of the first few heirs. An heir loads
   * anew for each plan, so a plan waits a moment for nodes that would be left out of it.
   */
  void start(long ageNanos) {
    if (!draft.knownToAll() && ageNanos < Attendance.GONE_NANOS) {
      return;
    }
    List<ShardNodes> before = List.copyOf(draft.shards());
    int[] sound =
        IntStream.range(0, before.size())
            .filter(it -> draft.runs(draft.at(it, true), it) && draft.runs(draft.at(it, false), it))
            .toArray();
    for (int shard = 0; shard < before.size(); shard++) {
      drain(shard, true);
      drain(shard, false);
    }
    Set<String> ripe = chosen.values().stream().map(Move::heir).collect(toCollection(HashSet::new));
    draft.hands().stream().filter(hand -> hand.seen.proven()).map(Hand::name).forEach(ripe::add);
    IntStream.of(sound).forEach(this::part);
    for (Option best = evener(sound); best != null; best = evener(sound)) {
      choose(best.shard, best.first, best.heir);
    }
    if (draft.layer == Layer.CHASSIS && draft.shards().equals(before)) {
      IntStream.of(sound).forEach(this::swapRoles);
    }
    List<String> heirs =
        chosen.values().stream()
            .map(Move::heir)
            .distinct()
            .filter(ripe::contains)
            .limit(MOST_HEIRS)
            .toList();
    chosen.forEach(
        (shard, move) ->
            draft.set(shard, before.get(shard).with(heirs.contains(move.heir()) ? move : null)));
  }

  /** Of nodes that came back together, the first to be proven must not take the others' shares. */
  private static boolean expected(Hand hand) {
    return !hand.stalled() && hand.seen.provenIn(Healing.RETURNING_NANOS);
  }

  /** The board shows the move as made, until all are chosen. */
  private void choose(int shard, boolean first, Hand heir) {
    chosen.put(shard, new Move(heir.name(), first, false));
    draft.give(shard, first, heir);
  }

  private void drain(int shard, boolean first) {
    Hand leaver = draft.at(shard, first);
    Hand twin = draft.at(shard, !first);
    if (leaver == null
        || twin == null
        || !leaver.leaves()
        || !(draft.runs(twin, shard) || twin.stalledNanos >= Healing.RETURNING_NANOS)
        || chosen.containsKey(shard)) {
      return;
    }
    if (!leaver.node.draining()) {
      relieve(shard, first, leaver, twin);
    } else if (draft.outsiders(shard).findAny().isPresent()) {
      draft
          .heir(shard, first, hand -> mayInherit(hand, twin))
          .ifPresent(heir -> choose(shard, first, heir));
    } else if (!twin.node.draining() && (!twin.stalled() || leaver.stalled())) {
      draft.give(shard, first, null);
    }
  }

  /**
   * A node that reaches none of its switches is better than none beside a sound twin, so a drain
   * falls back on it.
   */
  private static boolean mayInherit(Hand hand, Hand twin) {
    return !hand.stalled()
        || (!twin.stalled() && hand.seen.readiness().work() == WorkState.BLOCKED);
  }

  /** A node with no shard may be stalled too, so one that is seen to work comes first. */
  private void relieve(int shard, boolean first, Hand stalled, Hand twin) {
    draft
        .outsiders(shard)
        .filter(hand -> expected(hand) && draft.hasRoom(hand))
        .min(
            Comparator.<Hand, Boolean>comparing(hand -> stalled.outdoneNanos(hand) == 0)
                .thenComparingInt(hand -> -hand.distanceTo(twin))
                .thenComparing(PlacementDraft.byLoad(first)))
        .ifPresent(heir -> choose(shard, first, heir));
  }

  /** Twins end up close together while the other zones are away. */
  private void part(int shard) {
    Hand one = draft.at(shard, true);
    Hand other = draft.at(shard, false);
    if (one == null || other == null || chosen.containsKey(shard)) {
      return;
    }
    boolean first = one.burden(true) > other.burden(false);
    Hand stays = first ? other : one;
    draft
        .heir(
            shard,
            first,
            hand ->
                expected(hand)
                    && hand.distanceTo(stays) > one.distanceTo(other)
                    && draft.hasRoom(hand))
        .ifPresent(heir -> choose(shard, first, heir));
  }

  /**
   * The best move off the busiest node that has any. Each lowers the sum of the squares of the
   * nodes' loads in all, in first places and in second places, so moves come to an end.
   */
  private @Nullable Option evener(int[] sound) {
    for (Hand giver :
        draft.hands().stream().sorted(Comparator.comparingDouble(hand -> -hand.load)).toList()) {
      Option best =
          IntStream.of(sound)
              .filter(it -> giver.equals(draft.at(it, true)) || giver.equals(draft.at(it, false)))
              .filter(shard -> !chosen.containsKey(shard))
              .boxed()
              .flatMap(shard -> options(shard, giver).stream())
              .max(Comparator.comparingDouble(Option::gain))
              .orElse(null);
      if (best != null) {
        return best;
      }
    }
    return null;
  }

  private List<Option> options(int shard, Hand giver) {
    boolean first = giver.equals(draft.at(shard, true));
    Hand twin = draft.at(shard, !first);
    double cost = draft.cost(shard);
    return draft
        .outsiders(shard)
        .filter(heir -> expected(heir) && heir.distanceTo(twin) >= giver.distanceTo(twin))
        .map(
            heir ->
                new Option(shard, first, heir, giver.burden(first) - heir.burden(first) - 2 * cost))
        .filter(option -> option.gain >= LEAST_GAIN * cost)
        .toList();
  }

  /** Two nodes that share all their shards can only even out who leads. */
  private void swapRoles(int shard) {
    Hand first = draft.at(shard, true);
    Hand second = draft.at(shard, false);
    if (first != null
        && second != null
        && second.seen.proven()
        && draft.hands().stream().filter(hand -> hand.places > 0).count() == 2
        && first.firsts - second.firsts >= (1 + LEAST_GAIN) * draft.cost(shard)) {
      draft.set(shard, new ShardNodes(second.name(), first.name(), null));
    }
  }
}
