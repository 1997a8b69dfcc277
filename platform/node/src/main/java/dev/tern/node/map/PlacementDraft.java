package dev.tern.node.map;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.tern.node.Member;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One layer of a map while it is being planned, with the load that it puts on each node. */
final class PlacementDraft {
  /** A node, and the places that it has on the board. */
  static final class Hand {
    final ShardMap.Node node;
    final Attendance seen;
    int places;
    double load;

    /** The part of the load that is of first replicas, which do more of the work. */
    double firsts;

    /** How long it has been unable to do what another node of its layer does, or 0. */
    long stalledNanos;

    /** It fell silent within a second of a node that has just been lost. */
    private boolean lostWithAnother;

    private Hand(ShardMap.Node node, Attendance seen) {
      this.node = node;
      this.seen = seen;
    }

    String name() {
      return node.name();
    }

    /** Its load, with the part in one kind of place counted twice. */
    double burden(boolean first) {
      return load + (first ? firsts : load - firsts);
    }

    /** Nobody waits for the return of a node that is being drained. */
    boolean lost() {
      return seen.lost() || lostWithAnother || (node.draining() && seen.gone());
    }

    boolean stalled() {
      return stalledNanos > 0;
    }

    /**
     * Whether it is to give up its places, though it is heard. One that has lately failed gets less
     * time.
     */
    boolean leaves() {
      return node.draining()
          || stalledNanos
              >= (seen.absences() == 0 ? Attendance.LOST_NANOS : Healing.RETURNING_NANOS);
    }

    long outdoneNanos(Hand by) {
      return seen.heard()
              && by.seen.heard()
              && by.seen.readiness().work().outdoes(seen.readiness().work())
          ? Math.max(1, Math.min(seen.workNanos(), by.seen.workNanos()))
          : 0;
    }

    /** More is better: another zone counts for more than another host. */
    int distanceTo(@Nullable Hand twin) {
      if (twin == null) {
        return 0;
      }
      Member one = node.member();
      Member other = twin.node.member();
      return (one.zoneOrHost().equals(other.zoneOrHost()) ? 0 : 2)
          + (one.host().equals(other.host()) ? 0 : 1);
    }
  }

  final Layer layer;
  private final long number;
  private final IntToDoubleFunction costs;
  private final List<ShardNodes> shards;
  private final Map<String, Hand> hands = new LinkedHashMap<>();
  private final int fairShare;
  private final int rules;

  PlacementDraft(
      ShardMap map,
      Layer layer,
      Function<String, Attendance> attendances,
      IntToDoubleFunction costs) {
    this.layer = layer;
    this.costs = costs;
    number = map.number();
    shards = new ArrayList<>(map.shards(layer));
    map.nodes(layer)
        .forEach(it -> hands.put(it.name(), new Hand(it, attendances.apply(it.name()))));
    for (int shard = 0; shard < shards.size(); shard++) {
      count(shard, 1);
    }
    if (hands().stream().anyMatch(hand -> hand.seen.lost() && hand.seen.nearLoss())) {
      hands().forEach(hand -> hand.lostWithAnother = hand.seen.nearLoss());
    }
    for (Hand hand : hands()) {
      hand.stalledNanos = hands().stream().mapToLong(hand::outdoneNanos).max().orElse(0);
    }
    long staying = hands().stream().filter(hand -> !hand.node.draining()).count();
    fairShare = Math.ceilDiv(2 * shards.size(), (int) Math.max(1, staying));
    rules = prevailingRules(map, attendances);
  }

  /** The rules version of most places, in both layers, whose nodes are heard; or 0. */
  private static int prevailingRules(ShardMap map, Function<String, Attendance> attendances) {
    return Stream.concat(map.logical().stream(), map.chassis().stream())
        .flatMap(copies -> copies.holders().stream())
        .map(attendances)
        .filter(seen -> seen.heard() && seen.readiness().rules() != 0)
        .collect(groupingBy(seen -> seen.readiness().rules(), TreeMap::new, counting()))
        .entrySet()
        .stream()
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .orElse(0);
  }

  private void count(int shard, int sign) {
    ShardNodes copies = shards.get(shard);
    for (String name : copies.holders()) {
      Hand hand = hand(name);
      hand.places += sign;
      hand.load += sign * cost(shard);
      hand.firsts += name.equals(copies.first()) ? sign * cost(shard) : 0;
    }
  }

  List<ShardNodes> shards() {
    return shards;
  }

  Collection<Hand> hands() {
    return hands.values();
  }

  Hand hand(String name) {
    return Objects.requireNonNull(hands.get(name));
  }

  @Nullable Hand at(int shard, boolean first) {
    String name = shards.get(shard).at(first);
    return name == null ? null : hand(name);
  }

  double cost(int shard) {
    return costs.applyAsDouble(shard);
  }

  /** The places that a node has when all are well. */
  int fairShare() {
    return fairShare;
  }

  /** Whether the node may take a place whose twin serves. */
  boolean hasRoom(Hand hand) {
    return hand.places < Healing.MOST_FOR_TWINS * fairShare;
  }

  void set(int shard, ShardNodes copies) {
    count(shard, -1);
    shards.set(shard, copies);
    count(shard, 1);
  }

  void give(int shard, boolean first, @Nullable Hand heir) {
    set(shard, shards.get(shard).with(first, heir == null ? null : heir.name()));
  }

  /** What the node has said of this very map. */
  Readiness readiness(Hand hand) {
    Readiness said = hand.seen.readiness();
    return (hand.seen.heard() && said.map() == number) ? said : Readiness.COLD;
  }

  boolean loaded(Hand hand, int shard) {
    return readiness(hand).loaded().contains(shard);
  }

  boolean runs(@Nullable Hand hand, int shard) {
    return hand != null && !hand.stalled() && loaded(hand, shard);
  }

  /** Whether every node that is heard has said that it has this map. */
  boolean knownToAll() {
    return hands().stream()
        .allMatch(hand -> !hand.seen.heard() || hand.seen.readiness().map() == number);
  }

  boolean runsOnAllHolders(int shard) {
    return shards.get(shard).holders().stream().allMatch(name -> runs(hand(name), shard));
  }

  /** A node of other rules could load nothing from this tier, or serve nothing to it. */
  boolean eligible(Hand hand) {
    int own = hand.seen.readiness().rules();
    return !hand.node.draining() && !hand.lost() && (own == 0 || rules == 0 || own == rules);
  }

  /** The nodes that could take a place in the shard, now or when they are back. */
  Stream<Hand> outsiders(int shard) {
    List<String> holders = shards.get(shard).holders();
    return hands().stream().filter(hand -> eligible(hand) && !holders.contains(hand.name()));
  }

  /**
   * The least loaded of the nodes that are furthest from the place's twin. If none of those can
   * take it just now, the place waits for them, unless they are stalled or full.
   */
  Optional<Hand> heir(int shard, boolean first, Predicate<Hand> able) {
    Hand twin = at(shard, !first);
    int furthest =
        outsiders(shard)
            .filter(
                hand ->
                    !hand.seen.flaps()
                        && hand.stalledNanos < Healing.RETURNING_NANOS
                        && hasRoom(hand))
            .mapToInt(hand -> hand.distanceTo(twin))
            .max()
            .orElse(0);
    return outsiders(shard)
        .filter(hand -> hand.seen.heard() && hand.distanceTo(twin) >= furthest && able.test(hand))
        .min(
            Comparator.comparing(Hand::stalled)
                .thenComparing(hand -> hand.seen.flaps())
                .thenComparingInt(hand -> -hand.distanceTo(twin))
                .thenComparing(byLoad(first)));
  }

  static Comparator<Hand> byLoad(boolean first) {
    return Comparator.comparingDouble(hand -> hand.burden(first));
  }
}
