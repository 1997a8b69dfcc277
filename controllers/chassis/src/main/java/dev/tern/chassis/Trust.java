package dev.tern.chassis;

/**
 * Whether a switch's table is what its version says. That is known from the moment when the whole
 * table is read, and for as long as the flow monitor of whichever replica drives it stays quiet. An
 * edit that falls between two monitors, and spares the version, is left to the routine audit.
 */
final class Trust {
  private enum Level {
    /** It was edited, emptied, or found to differ. */
    WRONG,
    /** Perhaps no replica was watching, for any length of time. */
    BLIND,
    SOUND
  }

  private Level level = Level.BLIND;
  private boolean checking;
  private boolean overtakenOnce;

  boolean wrong() {
    return level == Level.WRONG;
  }

  /** Whether the version may confirm groups, and be the base of a bundle of differences. */
  boolean vouches() {
    return level == Level.SOUND;
  }

  void foundWrong() {
    level = Level.WRONG;
    checking = false;
    overtakenOnce = false;
  }

  void lostSight() {
    level = wrong() ? Level.WRONG : Level.BLIND;
    checking = false;
    overtakenOnce = false;
  }

  /** Another replica answers for the table, and may have checked it. */
  void leftToOthers(boolean checked) {
    level = checked ? Level.SOUND : Level.BLIND;
    checking = false;
    overtakenOnce = false;
  }

  /**
   * Another replica has written. One bundle may have been on its way for any length of time, but
   * whoever goes on writing has checked the table, and watches it.
   */
  void overtaken() {
    level = overtakenOnce ? Level.SOUND : level;
    overtakenOnce = true;
  }

  void beginCheck() {
    checking = true;
  }

  /** The table has been made right, which counts unless there was news since the check began. */
  void endCheck() {
    level = checking ? Level.SOUND : level;
  }
}
