package dev.tern.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tern.node.Loop;
import dev.tern.node.Member;
import dev.tern.node.map.MapDesk;
import dev.tern.node.map.Planner;
import dev.tern.node.map.ShardMap;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Runs the real planner and desk at one input controller. Unlike a real one, it asks no peer before
 * it calls a node silent, so a cut link moves more shards here.
 */
final class SimulatedPlacer {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(100);

  final MapDesk desk;
  private final String name;
  private final CommittedLog log;
  private final BooleanSupplier inTouch;
  private ShardMap known;
  private long ageNanos;

  SimulatedPlacer(Loop loop, Member self, CommittedLog log, BooleanSupplier inTouch) {
    desk = new MapDesk(self);
    name = self.name();
    this.log = log;
    this.inTouch = inTouch;
    loop.execute(() -> loop.every(TICK_NANOS, this::tick));
  }

  private void tick() {
    boolean leads = inTouch.getAsBoolean() && name.equals(log.leader);
    if (leads && log.map.equals(known)) {
      log.map = Planner.next(known, ageNanos, desk::attendance);
    }
    ShardMap map = inTouch.getAsBoolean() ? log.map : known;
    ageNanos = map != null && map.equals(known) ? ageNanos + TICK_NANOS : 0;
    known = map;
    desk.offer(map, leads, List.of());
  }
}
