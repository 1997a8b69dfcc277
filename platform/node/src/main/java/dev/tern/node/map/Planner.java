package dev.tern.node.map;

import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Makes the next map. In order, it wants a replica for each shard, two, in different zones, on
 * different hosts, an even load, and few moves. It is a pure function, so any input controller can
 * go on where another left off.
 */
public final class Planner {
  /** In cores. What a logical replica costs beside its compiling, so that idle ones weigh alike. */
  public static final double IDLE_COST = 0.1;

  private Planner() {}

  /** The same for shards that all cost alike. */
  public static ShardMap next(
      ShardMap map, long ageNanos, Function<String, Attendance> attendances) {
    return next(map, ageNanos, attendances, _ -> IDLE_COST);
  }

  /**
   * Gives the map itself if there is nothing to do now, or else the one to follow it.
   *
   * @param ageNanos how long the map has been in force
   * @param logicalCosts the cores that each logical shard costs a node. Chassis shards cost alike,
   *     since they get their switches in turn
   */
  public static ShardMap next(
      ShardMap map,
      long ageNanos,
      Function<String, Attendance> attendances,
      IntToDoubleFunction logicalCosts) {
    ShardMap next = map;
    for (Layer layer : Layer.values()) {
      var draft =
          new PlacementDraft(
              map, layer, attendances, layer == Layer.LOGICAL ? logicalCosts : _ -> 1);
      new Healing(draft).run();
      new ReplicaMoves(draft).advance(ageNanos);
      if (draft.shards().equals(map.shards(layer)) && !map.moving(layer)) {
        new ReplicaMoves(draft).start(ageNanos);
      }
      next = next.with(layer, draft.shards());
    }
    if (next.equals(map) && Stream.of(Layer.values()).noneMatch(map::moving)) {
      next = doubledIfDue(map, attendances, logicalCosts);
    }
    return next.equals(map) ? map : next.numbered(map.number() + 1);
  }

  /** Every chassis node must then load a feed, so none may be loading one already. */
  private static ShardMap doubledIfDue(
      ShardMap map, Function<String, Attendance> attendances, IntToDoubleFunction costs) {
    var chassis = new PlacementDraft(map, Layer.CHASSIS, attendances, _ -> 1);
    if (!new Doubling(new PlacementDraft(map, Layer.LOGICAL, attendances, costs)).due()
        || !IntStream.range(0, map.chassis().size()).allMatch(chassis::runsOnAllHolders)) {
      return map;
    }
    ShardMap doubled = map.with(Layer.LOGICAL, Doubling.halves(map.logical()));
    var draft = new PlacementDraft(doubled, Layer.LOGICAL, attendances, _ -> 1);
    new Doubling(draft).spread();
    return map.with(Layer.LOGICAL, draft.shards());
  }
}
