package dev.tern.chassis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * How quick this node is. Its <em>delay</em> is its best recent round trip to a switch, plus how
 * late its ticks often come. So neither a slow switch nor a queue of bundles adds to it. Its
 * <em>usual</em> time is that of a small bundle, queue and all.
 */
final class Pulse {
  private static final int PINGS = 16;
  private static final int TICKS = 32;

  /** With fewer switches than this, not every tick has a ping. */
  private static final int FEW_SWITCHES = 10;

  /** After so many pings in a row without an answer, the path is taken to be down. */
  private static final int UNANSWERED = 10;

  private static final int UNSTEADY = 4;

  private static final long SLOWEST_COUNTED_NANOS = MILLISECONDS.toNanos(200);
  private static final long ON_TIME_NANOS = MILLISECONDS.toNanos(2);
  private static final long MOST_PATIENCE_NANOS = SECONDS.toNanos(1);

  /** Between these two, whoever leads goes on leading. */
  private static final long WORTH_A_TAKEOVER_NANOS = MILLISECONDS.toNanos(8);

  private static final long AS_QUICK_NANOS = MILLISECONDS.toNanos(3);

  private final int takeoverTicks;
  private final List<SwitchControl> switches = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(0);
  private final long[] roundTrips = new long[PINGS];
  private final long[] lateness = new long[TICKS];
  private long answers;

  /** The pings that were answered since several in a row last went unanswered. */
  private int steadyAnswers;

  private long ticks;
  private int unanswered;
  private long tickedAt;

  private boolean swamped;
  private long pathNanos;
  private long oftenLateNanos;
  private long seldomLateNanos;

  /** A moving average over the last few hundred small bundles and pings. */
  private long usualNanos;

  /** Its average over the last few seconds, so that a node without work recalls how it coped. */
  private long latelyNanos;

  Pulse(int takeoverTicks) {
    this.takeoverTicks = takeoverTicks;
  }

  void add(SwitchControl control) {
    switches.add(control);
  }

  void forgetDropped() {
    switches.removeIf(SwitchControl::dropped);
  }

  void tick(long now) {
    long late = ticks == 0 ? 0 : now - tickedAt - Pace.TICK_NANOS;
    tickedAt = now;
    // Each tick that was missed counts, by how late it would have been. One stall is no habit.
    for (int missed = 0; late >= Pace.TICK_NANOS && missed < TICKS / 8; missed++) {
      lateness[(int) (ticks++ % TICKS)] = late;
      late -= Pace.TICK_NANOS;
    }
    lateness[(int) (ticks++ % TICKS)] = Math.max(0, late);
    long[] sorted = lateness.clone();
    Arrays.sort(sorted);
    oftenLateNanos = sorted[TICKS - TICKS / 4];
    seldomLateNanos = sorted[TICKS - TICKS / 8];
    swamped = sorted[TICKS / 4] > ON_TIME_NANOS;
    long best = Arrays.stream(roundTrips).min().orElseThrow();
    pathNanos = unanswered < UNANSWERED ? best : Math.max(best, unanswered * Pace.TICK_NANOS);
    latelyNanos += (usualNanos - latelyNanos) / 256;
    int pick = random.nextInt(Math.max(FEW_SWITCHES, switches.size()));
    if (pick < switches.size()) {
      ping(pick, now);
    }
  }

  private void ping(int index, long now) {
    if (switches.get(index).dropped()) {
      switches.set(index, switches.getLast());
      switches.removeLast();
    } else if (switches.get(index).ping(stamp(now))) {
      unanswered++;
    }
  }

  private static int stamp(long now) {
    return (int) (now / 1000) | 1;
  }

  void answered(int stamp, long now) {
    long took = 1000L * Math.max(0, stamp(now) - stamp);
    roundTrips[(int) (answers++ % PINGS)] = took;
    steadyAnswers = unanswered > UNSTEADY ? 0 : Math.min(steadyAnswers + 1, PINGS);
    unanswered = 0;
    took(took);
  }

  void took(long nanos) {
    usualNanos += (Math.min(nanos, SLOWEST_COUNTED_NANOS) - usualNanos) / 256;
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
        && delayNanos > Math.max(2 * own + WORTH_A_TAKEOVER_NANOS, 2 * (busyNanos() - pathNanos));
  }

  private long busyNanos() {
    return Math.max(usualNanos, latelyNanos);
  }

  boolean matches(long delayNanos) {
    return delayNanos() < delayNanos * 3 / 2 + AS_QUICK_NANOS;
  }

  /** How long the twin may be silent or behind. A node that is itself slow has no cure to offer. */
  int twinTicks() {
    long slow =
        Math.min(5 * Math.max(pathNanos + seldomLateNanos, busyNanos()), MOST_PATIENCE_NANOS);
    return Math.max(takeoverTicks, (int) (slow / Pace.TICK_NANOS));
  }

  /** How long a switch may take over a small job before the twin is asked to try. */
  int switchTicks() {
    return takeoverTicks + 1 + (int) (8 * usualNanos / Pace.TICK_NANOS);
  }

  /**
   * How old an update makes its switch stand out. Listing every switch would only add to a load.
   */
  long laggingNanos() {
    return Math.max(Pace.LAGGING_NANOS, 16 * usualNanos);
  }
}
