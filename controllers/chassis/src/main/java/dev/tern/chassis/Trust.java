package dev.tern.chassis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Whether a switch's table is what its version says. That is known from the moment when the whole
 * table is read, and for as long as a flow monitor that was started before stays quiet.
 */
final class Trust {
  private static final long GRACE_NANOS = MILLISECONDS.toNanos(300);

  /** From worst to best. */
  private enum Level {
    /** It was edited, emptied, or found to differ. */
    WRONG,
    /** Perhaps no replica was watching, for any length of time. */
    BLIND,
    /** Another replica watched it until a moment ago. */
    INHERITED,
    CHECKED
  }

  private final long graceNanos;
  private Level level = Level.BLIND;
  private boolean checking;
  private long watchedSince;
  private boolean served = true;
  private long servedAt;

  /** The key spreads the reports of switches that were inherited together. */
  Trust(int switchKey) {
    graceNanos = GRACE_NANOS + MILLISECONDS.toNanos(10L * (switchKey % 61));
  }

  boolean wrong() {
    return level == Level.WRONG;
  }

  /** Whether the version may confirm groups, and be the base of a bundle of differences. */
  boolean vouches() {
    return level == Level.INHERITED || level == Level.CHECKED;
  }

  boolean checked() {
    return level == Level.CHECKED;
  }

  /** Whether operators should hear that the table has not been read. */
  boolean overdue(long now) {
    return level == Level.BLIND || (level == Level.INHERITED && now - watchedSince > graceNanos);
  }

  void foundWrong() {
    lower(Level.WRONG);
  }

  void lostSight() {
    lower(Level.BLIND);
  }

  /** Edits may have gone unseen for a moment. */
  void blinked(long now) {
    watchedSince = now;
    lower(Level.INHERITED);
  }

  /** Called on each tick. What was inherited lapses once neither replica has served for a while. */
  void served(boolean byEither, long now) {
    if (byEither || served) {
      servedAt = now;
    } else if (level == Level.INHERITED && now - servedAt > GRACE_NANOS) {
      lostSight();
    }
    served = byEither;
  }

  /** Another replica answers for the table, which it checks before it vouches for it. */
  void leftToOthers(boolean connected) {
    if (!connected || !vouches()) {
      level = connected ? Level.INHERITED : Level.BLIND;
      checking = false;
    }
  }

  /** Another replica is writing, and so has checked the table and watches it. */
  void overtaken(long now) {
    if (!vouches()) {
      level = Level.INHERITED;
      watchedSince = now;
    }
  }

  private void lower(Level most) {
    level = level.compareTo(most) < 0 ? level : most;
    checking = false;
  }

  void beginCheck() {
    checking = true;
  }

  /** The table has been made right, which counts unless there was news since the check began. */
  void endCheck() {
    level = checking ? Level.CHECKED : level;
  }
}
