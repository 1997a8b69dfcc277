package dev.tern.chassis.drive;

import dev.tern.chassis.session.Session;
import org.jspecify.annotations.Nullable;

/**
 * This replica's flow monitor on one connection. Only a driver has one, since a switch tells any
 * other connection each rule of each bundle. A replica that gives up a switch keeps it until the
 * twin's is in place, and if it stayed quiet, spares the twin a reading of the table. A large
 * bundle of the twin's overflows it. But the twin was watching by then, so that leaves no gap.
 *
 * <pre>
 * OFF -> STARTING -> ON        the switch has answered a request that came after
 * STARTING, ON -> OFF          it had nothing to hand over
 * ON -> ENDING -> OFF          the same, with a checked table to hand over
 * </pre>
 */
final class FlowMonitor {
  /** Of the echo that follows the end of a monitor. Pings have odd stamps. */
  static final int END_STAMP = 2;

  private enum State {
    OFF,
    STARTING,
    ON,
    ENDING
  }

  private State state = State.OFF;
  private int run;
  private long since = TwinSwitchState.UNKNOWN;

  /** The table was right when another replica moved it past this group, or -1. */
  private long rightPast = -1;

  /** The twin's run to which an ending monitor leads, unless it has heard something. */
  private @Nullable TwinSwitchState heir;

  /** Whether it has been asked for, and not asked to end. */
  boolean wanted() {
    return state == State.STARTING || state == State.ON;
  }

  boolean inPlace() {
    return state == State.ON;
  }

  /** Changes whenever an edit may have gone unseen. */
  int run() {
    return run;
  }

  TwinSwitchState vouching() {
    return new TwinSwitchState(TwinSwitchState.Kind.VOUCHES, run, since);
  }

  /** Whether the table was right at a moment within the twin's run, whatever was missed later. */
  boolean overlapped(TwinSwitchState twin) {
    return rightPast >= twin.since();
  }

  void start(Session session, long now) {
    if (!wanted()) {
      session.watch(true);
      state = State.STARTING;
      heir = null;
      run = Long.hashCode(now);
      since = TwinSwitchState.UNKNOWN;
      rightPast = -1;
    }
  }

  /** A job that began after the start has been answered. */
  void answered() {
    state = state == State.STARTING ? State.ON : state;
  }

  void missedEdits() {
    run++;
    since = TwinSwitchState.UNKNOWN;
    heir = heir != null && overlapped(heir) ? heir : null;
  }

  /** The switch has just listed a version of this group, or swapped one out. */
  void listed(long group) {
    since = since == TwinSwitchState.UNKNOWN ? group : since;
  }

  /**
   * Another replica has moved the switch on.
   *
   * @param from the last group that the switch was seen to hold, or {@link TwinSwitchState#UNKNOWN}
   */
  void heardAdvance(long from, boolean checked) {
    if (from != TwinSwitchState.UNKNOWN && (inPlace() ? checked : heir != null)) {
      rightPast = from;
    }
  }

  void heardEdit() {
    heir = null;
    rightPast = -1;
  }

  /** Stops it. With the cover of a twin that vouches, it first hears what is still on its way. */
  void stop(Session session, @Nullable TwinSwitchState twin) {
    session.watch(false);
    heir = twin;
    state = twin == null ? State.OFF : State.ENDING;
    if (twin != null) {
      session.echo(END_STAMP);
    }
  }

  /** The echo after the end is back. Returns what to tell the twin, if anything. */
  @Nullable TwinSwitchState ended() {
    if (state != State.ENDING) {
      return null;
    }
    state = State.OFF;
    return heir == null
        ? null
        : new TwinSwitchState(TwinSwitchState.Kind.HANDED_OVER, heir.monitor(), heir.since());
  }

  void disconnected() {
    state = State.OFF;
  }
}
