package dev.tern.config.state;

import dev.tern.config.command.Command;
import dev.tern.config.command.Grant;
import dev.tern.node.Feature;
import dev.tern.node.FeatureLevel;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * What a leader puts in the entry that starts a new history, so that {@code
 * ConfigMachine.startHistory} does its whole job at any level and with any clock. Release 0.5.0
 * applies such an entry alike.
 *
 * @param timeMillis what the numbers jump by: the clock, or a later time if that would not clear
 *     what is lost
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

  /** Makes room for the numbers that were lost unseen: 17 minutes' worth. */
  private static final long STRIDE_MILLIS = 1 << 20;

  public static HistoryOpening of(
      State state, boolean restored, long nowMillis, long witnessed, RandomGenerator random) {
    int level =
        restored ? Math.max(state.levels.current(), FeatureLevel.MENDED) : state.levels.current();
    List<Command> commands = new ArrayList<>();
    if (!Feature.HELD_OUTSIDE_ADDRESSES.at(level)) {
      // No older release upgrades live, so every member knows the top. Only that holds outside
      // addresses back afterwards.
      commands.add(new Command.RaiseLevel(FeatureLevel.TOP));
    }
    if (!Feature.TOKENS_END_WITH_HISTORY.at(level)) {
      for (Grant grant : state.tokens.all()) {
        commands.add(new Command.RevokeToken(grant.access().tenant(), grant.token().id()));
      }
    }
    long highest = Math.max(state.position.group(), state.revision);
    if (witnessed / numbersPerMilli(level) < LAST_BELIEVED_MILLIS) {
      highest = Math.max(highest, witnessed);
    }
    long reached = highest / numbersPerMilli(level);
    // The stride has a random part, since a lost history may have begun from the same state.
    long timeMillis =
        nowMillis > reached - BEHIND_MILLIS
            ? Math.max(nowMillis, reached + MARGIN_MILLIS)
            : reached + STRIDE_MILLIS + random.nextLong(STRIDE_MILLIS);
    return new HistoryOpening(timeMillis, level, commands, Feature.SKIPPED_NUMBERS.at(level));
  }

  /**
   * Whether a client's group or revision is of a lost history with more digits than this one, whose
   * newest is given. A restore of an older backup cannot know of such a history.
   */
  public static boolean isOfWiderHistory(long number, long newest) {
    return newest >= LEAST_AFTER_A_JUMP && number / 2 > newest && number < 1L << 53;
  }

  public static int numbersPerMilli(int level) {
    return Feature.WIDE_SKIPS.at(level) ? 1_000 : 10;
  }
}
