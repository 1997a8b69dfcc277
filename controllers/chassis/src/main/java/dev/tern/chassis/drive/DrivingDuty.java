package dev.tern.chassis.drive;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.confirm.report.LaggingSwitch;
import org.jspecify.annotations.Nullable;

/**
 * Whether this replica drives one switch. Two drivers at once cost refused bundles and nothing
 * else. By what the twin says of the switch:
 *
 * <pre>
 * it does not drive it      drive it; if the twin leads, give it a head start
 * it is stalled             probe the switch, and drive it if only this replica gets answers
 * it serves it, and leads   stand by
 * it serves it, and follows drive it if able; from a fit twin, only after a while, and at leisure
 * </pre>
 *
 * So a switch that is slow for both stays with its driver, however large the bundle.
 */
final class DrivingDuty {
  /** Of the echoes that probe a switch on which the twin is stalled. Pings have odd stamps. */
  static final int PROBE_STAMP = 4;

  /** The leading replica has this long to connect and cover a switch. */
  private static final long HEAD_START_NANOS = MILLISECONDS.toNanos(40);

  /** It must be able for this long before it takes a switch back from a good twin. */
  private static final long HAND_BACK_NANOS = SECONDS.toNanos(1);

  /** A stalled twin that gets its answer needs this long to say so. */
  private static final int LEAST_PROBING_TICKS = 3;

  private static final int MOST_PROBING_TICKS = 40;

  /** A switch with an older backlog is in the middle of something, and stays where it is. */
  private static final long LEISURE_NANOS = MILLISECONDS.toNanos(50);

  private boolean driving;
  private boolean wasAble;
  private long ableSince;
  private TwinSwitchState cover = TwinSwitchState.NONE;
  private TwinSwitchState twinsCover = TwinSwitchState.NONE;
  private @Nullable LaggingSwitch twinsEntry;

  // Since the twin said that it was stalled.
  private int stalledTicks;
  private int ticksToAnswer;
  private int answers;

  boolean driving() {
    return driving;
  }

  /** What this replica last told its twin. */
  TwinSwitchState cover() {
    return cover;
  }

  /** Returns whether it is news. */
  boolean tell(TwinSwitchState next) {
    boolean differs = !next.equals(cover);
    cover = next;
    return differs;
  }

  void twinSays(TwinSwitchState next, @Nullable LaggingSwitch entry) {
    if (next.kind() != twinsCover.kind()) {
      stalledTicks = 0;
      answers = 0;
    }
    twinsCover = next;
    twinsEntry = entry;
  }

  TwinSwitchState twinsCover(TwinWord twin) {
    return twin.absent() ? TwinSwitchState.NONE : twinsCover;
  }

  /** The twin's entry for the switch, if it lists it as lagging. */
  @Nullable LaggingSwitch twinsEntry() {
    return twinsEntry;
  }

  long confirmedByTwin(TwinWord twin) {
    return twin.confirmedThrough(twinsCover, twinsEntry);
  }

  /** Whether nothing here will change until the twin does. */
  boolean standsBy(TwinWord twin) {
    return !driving && !twin.follows() && twinsCover(twin).drives() && !probes(twin);
  }

  /** Whether the switch should be asked for an echo whenever it owes none. */
  boolean probes(TwinWord twin) {
    return !driving && twinsCover(twin).kind() == TwinSwitchState.Kind.STALLED;
  }

  void tick() {
    stalledTicks++;
  }

  void probeAnswered() {
    ticksToAnswer = answers++ == 0 ? stalledTicks : ticksToAnswer;
  }

  /**
   * Decides again.
   *
   * @param able whether this replica has all that it needs to move the switch forward
   */
  void review(boolean able, TwinWord twin, SwitchBacklog backlog, Driver driver) {
    long now = driver.now;
    ableSince = able && wasAble ? ableSince : now;
    wasAble = able;
    TwinSwitchState twins = twinsCover(twin);
    if (!twins.drives()) {
      driving |= twin.follows() || now - ableSince >= HEAD_START_NANOS;
    } else if (twins.kind() == TwinSwitchState.Kind.STALLED) {
      driving |= able && outlastedTwin(twin);
    } else if (!twin.follows() || !able) {
      driving = false;
    } else if (!driving) {
      driving =
          !twin.fit()
              || (now - ableSince >= HAND_BACK_NANOS
                  && backlog.complete()
                  && backlog.age(now) < LEISURE_NANOS + 4 * driver.allowance.usualNanos()
                  && driver.allowance.takeHandBack());
    }
  }

  /**
   * A switch that wakes answers both replicas at once. So the twin gets, from the first answer
   * here, as long again as that took, or as its answers often take.
   */
  private boolean outlastedTwin(TwinWord twin) {
    int grace =
        Math.max(
            twin.patienceTicks(),
            Math.clamp(ticksToAnswer, LEAST_PROBING_TICKS, MOST_PROBING_TICKS));
    return answers >= 2 && stalledTicks >= ticksToAnswer + grace;
  }
}
