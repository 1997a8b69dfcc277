package dev.tern.node.map;

import java.util.function.Function;
import java.util.function.IntToDoubleFunction;

/**
 * Makes the next map. In order, it wants a replica for each shard, two, in different zones, on
 * different hosts, an even load, and few moves. It is a pure function, so any input controller can
 * go on where another left off.
 */
public final class Planner {
  private Planner() {}

  /** The same for shards that all cost alike. */
  public static ShardMap next(
      ShardMap map, long ageNanos, Function<String, Attendance> attendances) {
    return next(map, ageNanos, attendances, _ -> 1);
  }

  /**
   * Gives the map itself if there is nothing to do now, or else the one to follow it.
   *
   * @param ageNanos how long the map has been in force
   * @param logicalCosts what each logical shard costs a node. Chassis shards cost alike, since they
   *     get their switches in turn
   */
  public static ShardMap next(
      ShardMap map,
      long ageNanos,
      Function<String, Attendance> attendances,
      IntToDoubleFunction logicalCosts) {
    ShardMap next = map;
    for (Layer layer : Layer.values()) {
      var board =
          new Board(map, layer, attendances, layer == Layer.LOGICAL ? logicalCosts : _ -> 1);
      new Healing(board).run();
      new Shifts(board).advance(ageNanos);
      if (board.shards().equals(map.shards(layer)) && !map.moving(layer)) {
        new Shifts(board).start();
      }
      next = next.with(layer, board.shards());
    }
    return next.equals(map) ? map : next.numbered(map.number() + 1);
  }
}
