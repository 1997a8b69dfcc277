package dev.tern.chassis.drive;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** All switches of one driver, for the work that goes round them a few at a time. */
final class SwitchRotation {
  /** Each switch is swept twice a second. */
  private static final int TICKS_PER_SWEEP = 50;

  /** So many switches that fall silent within one sweep may be of a zone that is cut off. */
  private static final int ALARMING = 3;

  private static final int ALARM_TICKS = 10;
  private static final int TICKS_BETWEEN_ALARMS = 500;

  private final List<SwitchControl> switches = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(0);
  private int sweepPhase;
  private int nextAudit;
  private int silences;
  private int ticksSinceAlarm = TICKS_BETWEEN_ALARMS;

  void add(SwitchControl control) {
    control.place = switches.size();
    switches.add(control);
  }

  void remove(SwitchControl control) {
    SwitchControl last = switches.removeLast();
    if (control.place < switches.size()) {
      switches.set(control.place, last);
      last.place = control.place;
    }
  }

  /** Sweeps this tick's share, so that probes never come in a burst. */
  void sweep() {
    sweepPhase = (sweepPhase + 1) % TICKS_PER_SWEEP;
    for (int i = sweepPhase; i < switches.size(); i += TICKS_PER_SWEEP) {
      switches.get(i).sweep();
    }
    silences = sweepPhase == 0 ? 0 : silences;
    if (ticksSinceAlarm < ALARM_TICKS) {
      for (int i = ticksSinceAlarm; i < switches.size(); i += ALARM_TICKS) {
        switches.get(i).probe();
      }
    }
    ticksSinceAlarm = Math.min(ticksSinceAlarm + 1, TICKS_BETWEEN_ALARMS);
  }

  /**
   * A switch's silence counts only from when it is asked. So once a few are silent, all are asked.
   */
  void fellSilent() {
    if (++silences >= ALARMING && ticksSinceAlarm == TICKS_BETWEEN_ALARMS) {
      ticksSinceAlarm = 0;
    }
  }

  /** Offers an audit to the switch whose turn it is. */
  void offerAudit() {
    if (!switches.isEmpty()) {
      nextAudit %= switches.size();
      nextAudit += switches.get(nextAudit).jobs.offerAudit() ? 1 : 0;
    }
  }

  /** One at random, as if there were at least so many. */
  @Nullable SwitchControl pick(int atLeast) {
    int pick = random.nextInt(Math.max(atLeast, switches.size()));
    return pick < switches.size() ? switches.get(pick) : null;
  }
}
