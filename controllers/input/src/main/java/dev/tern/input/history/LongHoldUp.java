package dev.tern.input.history;

import java.util.ArrayDeque;

/**
 * Notices when thousands of changes have been held up for nearly as long as it takes to call them
 * late. No event cursor is full before that, so a member that keeps {@link InstallDates} from then
 * on can go on with a sweep that another has begun. It is for the apply thread.
 */
public final class LongHoldUp {
  private static final int CHANGES_PER_MARK = 1024;
  private static final int LEAST_MARKS = 4;
  private static final int MOST_MARKS = 256;
  private static final long MILLIS = 1500;

  private record Mark(long group, long timeMillis) {}

  private final ArrayDeque<Mark> marks = new ArrayDeque<>();
  private int unmarked;

  /** The last group of the hold-up that was noticed. */
  private long noticed;

  public void saved(long group, int changes, long timeMillis) {
    for (unmarked += changes; unmarked >= CHANGES_PER_MARK; unmarked -= CHANGES_PER_MARK) {
      marks.add(new Mark(group, timeMillis));
      if (marks.size() > MOST_MARKS) {
        marks.remove();
      }
    }
  }

  /** It is true once for each hold-up, however long that lasts. */
  public boolean begins(long installedThrough, long timeMillis) {
    while (!marks.isEmpty() && marks.getFirst().group <= installedThrough) {
      marks.remove();
    }
    if (installedThrough < noticed
        || marks.size() < LEAST_MARKS
        || timeMillis - marks.getFirst().timeMillis < MILLIS) {
      return false;
    }
    noticed = marks.getLast().group;
    return true;
  }
}
