package dev.tern.node.map;

import static java.util.stream.Collectors.toCollection;

import dev.tern.node.map.Board.Hand;
import dev.tern.node.map.Copies.Move;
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
final class Shifts {
  /** Each heir costs the layer above a snapshot. */
  static final int MOST_HEIRS = 2;

  /** A leaver that has not yielded by then is dropped, and its twin takes over as after a crash. */
  private static final long YIELDING_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** As a share of the shard's cost. So a load that wavers moves nothing back and forth. */
  private static final double LEAST_GAIN = 0.5;

  private record Option(int shard, boolean first, Hand heir, double gain) {}

  private final Board board;
  private final Map<Integer, Move> chosen = new LinkedHashMap<>();

  Shifts(Board board) {
    this.board = board;
  }

  /** Takes each move that is under way one step on, if it is ready for that. */
  void advance(long ageNanos) {
    for (int shard = 0; shard < board.shards().size(); shard++) {
      Copies copies = board.shards().get(shard);
      Move move = copies.move();
      if (move != null) {
        board.set(shard, advanced(shard, copies, move, ageNanos));
      }
    }
  }

  private Copies advanced(int shard, Copies copies, Move move, long ageNanos) {
    Hand heir = board.hand(move.heir());
    Hand leaver = board.at(shard, move.first());
    boolean drains = leaver != null && leaver.node.draining();
    Copies done = copies.with(move.first(), move.heir());
    if (heir.seen.gone() || heir.node.draining()) {
      return copies.with(null);
    } else if (!board.loaded(heir, shard) || (heir.stalled() && !drains)) {
      return heir.stalledNanos >= Healing.RETURNING_NANOS ? copies.with(null) : copies;
    } else if (leaver == null || leaver.seen.gone()) {
      return done;
    }
    Hand twin = board.at(shard, !move.first());
    if (twin == null || twin.seen.gone()) {
      return copies.with(null);
    } else if (twin.stalledNanos >= Healing.RETURNING_NANOS) {
      // There is nobody to yield to.
      return heir.stalled() ? copies.with(null) : done;
    } else if (!board.runs(twin, shard)) {
      return copies;
    } else if (board.layer == Layer.LOGICAL) {
      return done;
    } else if (!move.yielding()) {
      return copies.with(new Move(move.heir(), move.first(), true));
    }
    boolean yielded = board.readiness(leaver).yielded().contains(shard);
    return (yielded || ageNanos >= YIELDING_NANOS) ? done : copies;
  }

  /**
   * Finds all moves that are worth making, and starts those of the first few heirs. An heir loads
   * anew for each plan, so a plan waits a moment for nodes that would be left out of it.
   */
  void start(long ageNanos) {
    if (!board.knownToAll() && ageNanos < Attendance.GONE_NANOS) {
      return;
    }
    List<Copies> before = List.copyOf(board.shards());
    int[] sound =
        IntStream.range(0, before.size())
            .filter(it -> board.runs(board.at(it, true), it) && board.runs(board.at(it, false), it))
            .toArray();
    for (int shard = 0; shard < before.size(); shard++) {
      drain(shard, true);
      drain(shard, false);
    }
    Set<String> ripe = chosen.values().stream().map(Move::heir).collect(toCollection(HashSet::new));
    board.hands().stream().filter(hand -> hand.seen.proven()).map(Hand::name).forEach(ripe::add);
    IntStream.of(sound).forEach(this::part);
    for (Option best = evener(sound); best != null; best = evener(sound)) {
      choose(best.shard, best.first, best.heir);
    }
    if (board.layer == Layer.CHASSIS && board.shards().equals(before)) {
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
            board.set(shard, before.get(shard).with(heirs.contains(move.heir()) ? move : null)));
  }

  /** Of nodes that came back together, the first to be proven must not take the others' shares. */
  private static boolean expected(Hand hand) {
    return !hand.stalled() && hand.seen.provenIn(Healing.RETURNING_NANOS);
  }

  /** The board shows the move as made, until all are chosen. */
  private void choose(int shard, boolean first, Hand heir) {
    chosen.put(shard, new Move(heir.name(), first, false));
    board.give(shard, first, heir);
  }

  private void drain(int shard, boolean first) {
    Hand leaver = board.at(shard, first);
    Hand twin = board.at(shard, !first);
    if (leaver == null
        || twin == null
        || !leaver.leaves()
        || !(board.runs(twin, shard) || twin.stalledNanos >= Healing.RETURNING_NANOS)
        || chosen.containsKey(shard)) {
      return;
    }
    if (!leaver.node.draining()) {
      relieve(shard, first, leaver, twin);
    } else if (board.outsiders(shard).findAny().isPresent()) {
      board
          .heir(shard, first, hand -> mayInherit(hand, twin))
          .ifPresent(heir -> choose(shard, first, heir));
    } else if (!twin.node.draining() && (!twin.stalled() || leaver.stalled())) {
      board.give(shard, first, null);
    }
  }

  /**
   * A node that reaches none of its switches is better than none beside a sound twin, so a drain
   * falls back on it.
   */
  private static boolean mayInherit(Hand hand, Hand twin) {
    return !hand.stalled() || (!twin.stalled() && hand.seen.readiness().work() == Work.BLOCKED);
  }

  /** A node with no shard may be stalled too, so one that is seen to work comes first. */
  private void relieve(int shard, boolean first, Hand stalled, Hand twin) {
    board
        .outsiders(shard)
        .filter(hand -> expected(hand) && board.hasRoom(hand))
        .min(
            Comparator.<Hand, Boolean>comparing(hand -> stalled.outdoneNanos(hand) == 0)
                .thenComparingInt(hand -> -hand.distanceTo(twin))
                .thenComparing(Board.byLoad(first)))
        .ifPresent(heir -> choose(shard, first, heir));
  }

  /** Twins end up close together while the other zones are away. */
  private void part(int shard) {
    Hand one = board.at(shard, true);
    Hand other = board.at(shard, false);
    if (one == null || other == null || chosen.containsKey(shard)) {
      return;
    }
    boolean first = one.burden(true) > other.burden(false);
    Hand stays = first ? other : one;
    board
        .heir(
            shard,
            first,
            hand ->
                expected(hand)
                    && hand.distanceTo(stays) > one.distanceTo(other)
                    && board.hasRoom(hand))
        .ifPresent(heir -> choose(shard, first, heir));
  }

  /**
   * The best move off the busiest node that has any. Each lowers the sum of the squares of the
   * nodes' loads in all, in first places and in second places, so moves come to an end.
   */
  private @Nullable Option evener(int[] sound) {
    for (Hand giver :
        board.hands().stream().sorted(Comparator.comparingDouble(hand -> -hand.load)).toList()) {
      Option best =
          IntStream.of(sound)
              .filter(it -> giver.equals(board.at(it, true)) || giver.equals(board.at(it, false)))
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
    boolean first = giver.equals(board.at(shard, true));
    Hand twin = board.at(shard, !first);
    double cost = board.cost(shard);
    return board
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
    Hand first = board.at(shard, true);
    Hand second = board.at(shard, false);
    if (first != null
        && second != null
        && second.seen.proven()
        && board.hands().stream().filter(hand -> hand.places > 0).count() == 2
        && first.firsts - second.firsts >= (1 + LEAST_GAIN) * board.cost(shard)) {
      board.set(shard, new Copies(second.name(), first.name(), null));
    }
  }
}
