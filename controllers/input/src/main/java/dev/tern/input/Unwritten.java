package dev.tern.input;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;

/**
 * Bounds the units of work that are saved but not yet written to the switches, by how fast they
 * drain. So the wait is short at any speed, whichever layer is the slowest.
 *
 * <p>A burst, a cold start or a failover makes a long queue too, but one that soon drains. So there
 * is a floor, which is cut only once work has waited longer than a failover takes.
 */
final class Unwritten {
  private static final long LATE_NANOS = MILLISECONDS.toNanos(1500);
  private static final int FLOOR_CUT = 8;

  /** The log takes twice this many at once. More would wait in its own queue, which is unfair. */
  private static final int LEAST_WINDOW = 500;

  private record Saved(long group, long units, long sinceNanos) {}

  private final ArrayDeque<Saved> saved = new ArrayDeque<>();
  private final LastSecond speed = new LastSecond();
  private final long floor;
  private long units;
  private long drained;
  private long written;
  private long limit;
  private long window = LEAST_WINDOW;
  private long cutUntilNanos;

  Unwritten(long floor, long nowNanos) {
    this.floor = floor;
    limit = floor;
    cutUntilNanos = nowNanos;
  }

  /** One change counts for little of the floor. {@link SwitchLoads} bounds the large ones. */
  long counted(double cost) {
    return Math.clamp(Math.round(cost), 1, Math.ceilDiv(floor, FLOOR_CUT * FLOOR_CUT));
  }

  void add(long group, long counted, long nowNanos) {
    saved.add(new Saved(group, counted, nowNanos));
    units += counted;
  }

  /** Another controller knows the switches to be written through this group. */
  void heard(long group) {
    written = Math.max(written, group);
  }

  /**
   * Takes the switches' progress, and sets the limit.
   *
   * @param excused whether a long wait is no sign of a flood just now
   * @param crowded whether changes wait for room, which keeps a cut floor down
   */
  void update(long through, boolean excused, boolean crowded, long nowNanos) {
    heard(through);
    while (!saved.isEmpty() && saved.element().group <= written) {
      units -= saved.element().units;
      drained += saved.remove().units;
    }
    boolean late = !saved.isEmpty() && nowNanos - saved.element().sinceNanos > LATE_NANOS;
    if ((late && !excused) || (crowded && nowNanos - cutUntilNanos < 0)) {
      cutUntilNanos = nowNanos + LATE_NANOS;
    }
    long lately = speed.growth(drained, nowNanos);
    window = Math.max(LEAST_WINDOW, lately / FLOOR_CUT);
    // Layers that keep up, but with a delay, hold seconds of work. Refusing it would not help them.
    long cut = Math.clamp(3 * lately, Math.ceilDiv(floor, FLOOR_CUT), floor);
    limit = Math.max(lately, nowNanos - cutUntilNanos < 0 ? cut : floor);
  }

  /** Under 1 while there is room, with so many more changes on their way to the log. */
  double fullness(int unsaved) {
    return Math.max((double) (units + unsaved) / limit, (double) unsaved / window);
  }

  /** Whether so many changes, unsaved or waiting, are more than there will soon be room for. */
  boolean overflows(int changes) {
    return units + changes > limit + limit / FLOOR_CUT;
  }

  long units() {
    return units;
  }

  long written() {
    return written;
  }
}
