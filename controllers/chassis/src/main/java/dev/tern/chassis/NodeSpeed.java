package dev.tern.chassis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tern.chassis.drive.ChassisTimings;
import java.util.Arrays;

/**
 * How quick this node is. Its <em>delay</em> is its best recent round trip to a switch, plus how
 * late its ticks often come. So neither a slow switch nor a queue of bundles adds to it. Its
 * <em>usual</em> time is that of a small bundle, queue and all.
 */
final class NodeSpeed {
  private static final int PINGS = 16;
  private static final int TICKS = 32;

  /** After so many pings in a row without an answer, the path is taken to be down. */
  private static final int UNANSWERED = 10;

  private static final int UNSTEADY = 4;
  private static final int IDLE_TICKS = 100;

  /** If the twin is often this late too, slow pings are the network's doing and not a switch's. */
  private static final int JITTERY_TICKS = 2;

  private static final long ON_TIME_NANOS = MILLISECONDS.toNanos(2);
  static final int MOST_PATIENCE_TICKS = 100;

  /** Between these two, whoever leads goes on leading. */
  private static final long WORTH_A_TAKEOVER_NANOS = MILLISECONDS.toNanos(8);

  private static final long AS_QUICK_NANOS = MILLISECONDS.toNanos(3);

  private final int takeoverTicks;
  private final PeakQuartile slowTrips = new PeakQuartile();
  private final long[] roundTrips = new long[PINGS];
  private final long[] lateness = new long[TICKS];
  private long answers;

  /** The pings that were answered since several in a row last went unanswered. */
  private int steadyAnswers;

  private long ticks;
  private int unanswered;
  private long tickedAt;
  private long tickOfLastGroup;

  private boolean swamped;
  private long pathNanos;
  private long oftenLateNanos;
  private long seldomLateNanos;

  /** The drivers' usual time for a small bundle or a ping. */
  private long usualNanos;

  /** Its average over the last few seconds, so that a node without work recalls how it coped. */
  private long latelyNanos;

  NodeSpeed(int takeoverTicks) {
    this.takeoverTicks = takeoverTicks;
  }

  void tick(long now) {
    long late = ticks == 0 ? 0 : now - tickedAt - ChassisTimings.TICK_NANOS;
    tickedAt = now;
    // Each tick that was missed counts, by how late it would have been. One stall is no habit.
    for (int missed = 0; late >= ChassisTimings.TICK_NANOS && missed < TICKS / 8; missed++) {
      lateness[(int) (ticks++ % TICKS)] = late;
      late -= ChassisTimings.TICK_NANOS;
    }
    lateness[(int) (ticks++ % TICKS)] = Math.max(0, late);
    long[] sorted = lateness.clone();
    Arrays.sort(sorted);
    oftenLateNanos = sorted[TICKS - TICKS / 4];
    seldomLateNanos = sorted[TICKS - TICKS / 8];
    swamped = sorted[TICKS / 4] > ON_TIME_NANOS;
    long best = Arrays.stream(roundTrips).min().orElseThrow();
    pathNanos =
        unanswered < UNANSWERED ? best : Math.max(best, unanswered * ChassisTimings.TICK_NANOS);
    latelyNanos += (usualNanos - latelyNanos) / 256;
    slowTrips.tick();
  }

  void tookGroup() {
    tickOfLastGroup = ticks;
  }

  /** Whether no group has come for a second. */
  boolean idle() {
    return ticks - tickOfLastGroup > IDLE_TICKS;
  }

  void pinged() {
    unanswered++;
  }

  void answered(long tookNanos) {
    roundTrips[(int) (answers++ % PINGS)] = tookNanos;
    slowTrips.add(tookNanos);
    steadyAnswers = unanswered > UNSTEADY ? 0 : Math.min(steadyAnswers + 1, PINGS);
    unanswered = 0;
  }

  void driverTakes(long nanos) {
    usualNanos += (nanos - usualNanos) / 4;
  }

  /** Whether hardly a tick is on time. Its delay then comes from its work, and would follow it. */
  boolean swamped() {
    return swamped;
  }

  long pathNanos() {
    return pathNanos;
  }

  long delayNanos() {
    return pathNanos + oftenLateNanos;
  }

  /**
   * Whether this node would do much better than one with that delay. A queue counts only against
   * the node that would take on more, so that work never goes to and fro by its own weight.
   */
  boolean beats(long delayNanos) {
    long own = pathNanos + seldomLateNanos;
    return steadyAnswers == PINGS
        && unanswered <= UNSTEADY
        && delayNanos > slowTrips.often() * 3 / 2
        && delayNanos > Math.max(2 * own + WORTH_A_TAKEOVER_NANOS, 2 * (busyNanos() - pathNanos));
  }

  private long busyNanos() {
    return Math.max(usualNanos, latelyNanos);
  }

  boolean matches(long delayNanos) {
    return delayNanos() < delayNanos * 3 / 2 + AS_QUICK_NANOS;
  }

  /**
   * How long the twin may be silent or behind. A node that is itself slow, or that its own switches
   * do not answer, has no cure to offer.
   *
   * @param lateTicks how late the twin has been, and then caught up
   */
  int twinTicks(PeakQuartile lateTicks) {
    long slow = 5 * Math.max(pathNanos + seldomLateNanos, busyNanos()) / ChassisTimings.TICK_NANOS;
    long jitter = Math.max(4 * lateTicks.often(), 3 * lateTicks.repeatedly()) - 2;
    if (lateTicks.often() >= JITTERY_TICKS) {
      jitter = Math.max(jitter, 3 * slowTrips.often() / 2 / ChassisTimings.TICK_NANOS);
    }
    long ticks = unanswered > UNSTEADY ? MOST_PATIENCE_TICKS : Math.max(slow, jitter);
    return (int) Math.max(takeoverTicks, Math.min(ticks, MOST_PATIENCE_TICKS));
  }

  /** How much longer a switch may be silent for a twin that has said that it is stalled. */
  int switchTicks(long oftenLateTicks) {
    long often = Math.max(oftenLateTicks, slowTrips.often() / ChassisTimings.TICK_NANOS);
    return (int) Math.min(4 * often, MOST_PATIENCE_TICKS / 2);
  }
}
