package dev.tern.chassis.drive;

import dev.tern.universal.Portion;
import org.jspecify.annotations.Nullable;

/**
 * Whether a switch's table is what its version says. That is known from the moment when the whole
 * table is read, and for as long as one flow monitor or another has been on it, and quiet.
 *
 * <pre>
 * any               -> WRONG      an edit, a difference, or no version of ours
 * all but WRONG     -> BLIND      the connection closed, or nobody watched for a second
 * BLIND             -> UNREAD     this replica has just started, and knows nothing against it
 * INHERITED         -> UNREAD     this replica stood still, and found the other gone
 * those, or standby -> INHERITED  another replica vouches for it
 * CHECKED           -> INHERITED  the monitor may have left something out
 * INHERITED         -> CHECKED    the twin watched it until this replica did
 * any               -> CHECKED    it was read and made right, with no news meanwhile
 * </pre>
 */
final class TableVerification {
  private enum Level {
    /** It was edited, emptied, or found to differ. */
    WRONG,
    /** Perhaps no replica was watching, for any length of time. It is read before it is written. */
    BLIND,
    /** As that, but it is written first. It confirms nothing until it has been read. */
    UNREAD,
    /** It comes from another replica. It is written first, and read soon. */
    INHERITED,
    CHECKED
  }

  private Level level = Level.BLIND;
  private boolean checking;

  /** The next portion of a check that has begun, with no news since. */
  private @Nullable Portion unread;

  private boolean edited;
  private boolean doubted;
  private boolean firstSight = true;

  boolean wrong() {
    return level == Level.WRONG;
  }

  /** Whether the version may be the base of a bundle of differences. */
  boolean writable() {
    return vouches() || level == Level.UNREAD;
  }

  /** Whether the version may also confirm groups. */
  boolean vouches() {
    return level == Level.INHERITED || level == Level.CHECKED;
  }

  boolean checked() {
    return level == Level.CHECKED;
  }

  /** Whether it is wrong because something else was heard writing to it. */
  boolean edited() {
    return edited && wrong();
  }

  /** Whether a driver has listed it as not known to be right, and none has cleared it since. */
  boolean doubted() {
    return doubted;
  }

  void doubted(boolean listed) {
    doubted = listed;
  }

  void foundEdited() {
    foundWrong();
    edited = true;
  }

  void foundWrong() {
    firstSight = false;
    edited = edited();
    set(Level.WRONG);
  }

  void lostSight() {
    set(wrong() ? Level.WRONG : Level.BLIND);
  }

  void nobodyWatched() {
    set(vouches() ? Level.UNREAD : level);
  }

  void missedEdits() {
    set(checked() ? Level.INHERITED : level);
  }

  /** Another replica answers for the table, and may vouch for it. */
  void leftToOthers(boolean vouched) {
    firstSight &= !vouched;
    set(vouched ? Level.INHERITED : Level.BLIND);
  }

  void handedOver() {
    level = level == Level.INHERITED ? Level.CHECKED : level;
  }

  private void set(Level next) {
    level = next;
    checking = false;
    unread = null;
  }

  /**
   * Takes the first version that this replica can follow at its word, and returns whether it did.
   * Reading every table first would hold all changes up after a restart.
   */
  boolean takeAtFirstSight() {
    boolean taken = firstSight && level == Level.BLIND;
    firstSight = false;
    if (taken) {
      set(Level.UNREAD);
    }
    return taken;
  }

  /** Somebody that this replica cannot vouch for has been writing. */
  void foundStranger() {
    firstSight = false;
  }

  void beginCheck() {
    firstSight = false;
    checking = true;
    unread = null;
  }

  /**
   * What to check next of a table of so many rules. Portions cost the switch more in all, but let
   * bundles pass. That helps only if those count without the check.
   */
  Portion toCheck(int rules) {
    return unread != null ? unread : vouches() ? Portion.first(rules) : Portion.WHOLE;
  }

  boolean partlyChecked() {
    return unread != null;
  }

  void foundRight(Portion portion) {
    unread = checking && !portion.last() ? portion.next() : null;
  }

  /** The table has been made right, which counts unless there was news since the check began. */
  void endCheck() {
    level = checking ? Level.CHECKED : level;
  }
}
