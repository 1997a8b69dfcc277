package dev.tern.config.state;

import dev.tern.config.command.Command;
import dev.tern.config.command.Grant;
import dev.tern.node.FeatureLevel;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * What a leader puts in the entry that starts a new history, so that {@code
 * ConfigMachine.startHistory} does its whole job at any level and with any clock. Every release
 * since 0.3.0 applies such an entry alike.
 *
 * @param timeMillis what the numbers jump by: the clock, or a later time if that would not clear
 *     what is lost. At level 5 it may be a tenth of that
 * @param level the one for a restored cluster to begin at
 * @param skips false if the level is too low for numbers to skip. The commands then raise it, and
 *     another history must follow
 */
public record HistoryOpening(long timeMillis, int level, List<Command> commands, boolean skips) {
  /** Numbers keep close to a clock that may be right, since a restore has only that to go by. */
  private static final long MARGIN_MILLIS = 1000;

  /** A clock that trails the numbers by more than this is wrong, or has been. */
  private static final long BEHIND_MILLIS = 10_000;

  /** In the year 2109. Numbers from then still fit a double, and at level 4 a version rule. */
  private static final long LAST_BELIEVED_MILLIS = 1L << 42;

  private static final long LEAST_AFTER_A_JUMP = 10_000_000_000_000L;

  /** A chassis controller of 0.4.0 disowns a switch that was registered in a later group. */
  private static final long NARROW_LIMIT = 1L << 48;

  /** Level 5 may have such controllers. A tenth of the clock keeps under their limit until 2059. */
  private static final int NARROW_SLOWDOWN = 10;

  public static HistoryOpening of(
      State state, boolean restored, long nowMillis, long witnessed, RandomGenerator random) {
    int level = Math.max(state.levels.current(), FeatureLevel.HISTORY);
    boolean skips = restored || state.levels.current() == level;
    List<Command> commands = new ArrayList<>();
    if (!skips) {
      commands.add(new Command.RaiseLevel(level));
    }
    if (level < FeatureLevel.GUESTS) {
      for (Grant grant : state.tokens.all()) {
        commands.add(new Command.RevokeToken(grant.access().tenant(), grant.token().id()));
      }
    }
    long highest = Math.max(state.position.group(), state.revision);
    if (witnessed / numbersPerMilli(level) < LAST_BELIEVED_MILLIS) {
      highest = Math.max(highest, witnessed);
    }
    // A forced recovery that has heard no lower layer has only the clock to clear 16 lost digits.
    boolean narrow =
        level == FeatureLevel.GUESTS && highest < NARROW_LIMIT && (restored || witnessed != 0);
    int slowdown = narrow ? NARROW_SLOWDOWN : 1;
    long reached = highest / (numbersPerMilli(level) / slowdown);
    // The stride has a random part, since a lost history may have begun from the same state.
    long timeMillis =
        nowMillis > reached - BEHIND_MILLIS
            ? Math.max(nowMillis, reached + MARGIN_MILLIS)
            : reached + strideMillis(level) + random.nextLong(strideMillis(level));
    return new HistoryOpening(timeMillis / slowdown, level, commands, skips);
  }

  /**
   * Makes room for the numbers that were lost unseen: 17 minutes' worth. Level 4 gets only a
   * minute's worth, since its log cannot take an earlier time afterwards.
   */
  private static long strideMillis(int level) {
    return level < FeatureLevel.GUESTS ? 1 << 16 : 1 << 20;
  }

  /**
   * Whether a client's group or revision is of a lost history with more digits than this one, whose
   * newest is given. A restore of an older backup cannot know of such a history.
   */
  public static boolean isOfWiderHistory(long number, long newest) {
    return newest >= LEAST_AFTER_A_JUMP && number / 2 > newest && number < 1L << 53;
  }

  public static int numbersPerMilli(int level) {
    return level < FeatureLevel.GUESTS ? 10 : 1_000;
  }
}
