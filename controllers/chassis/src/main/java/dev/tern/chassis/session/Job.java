package dev.tern.chassis.session;

import dev.tern.chassis.table.Delta;
import dev.tern.chassis.table.RuleEdit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One thing to do with a switch. Each ends in an {@link Outcome}, or with the connection. */
public sealed interface Job {
  /** Reads the version. */
  record Read() implements Job {}

  /**
   * Applies the edits, of so many rules, as one bundle if the switch still holds {@code from}.
   *
   * @param slackNanos for how long later advances may pass it in line
   */
  record Advance(Version from, Version to, List<RuleEdit> edits, int rules, long slackNanos)
      implements Job {
    private static final long SLACK_NANOS_PER_SWITCH = 40_000;
    private static final long MOST_SLACK_NANOS = 12_000_000;
    private static final int RULES_PER_SLACK = 100;

    /**
     * The slack of a change of so many rules on each of so many switches. It grows with the work,
     * so a narrow change passes a wide one, which is only done with its last switch anyway.
     */
    public static long slackNanos(int switches, int rules) {
      return Math.min(switches * SLACK_NANOS_PER_SWITCH, MOST_SLACK_NANOS)
          * (1 + rules / RULES_PER_SLACK);
    }

    /** Whether it is sent in slices, with small bundles in between. */
    boolean bulky() {
      return rules > BundleWriter.RULES_PER_CHUNK;
    }

    /** This and the advance that starts where it ends, as one. */
    Advance then(Advance next) {
      var both = new ArrayList<RuleEdit>(edits.size() + next.edits.size());
      both.addAll(edits);
      both.addAll(next.edits);
      return new Advance(from, next.to, both, rules + next.rules, slackNanos);
    }
  }

  /**
   * Reads the whole table and, if the switch holds {@code from} or a version on the way to {@code
   * to}, makes it equal to the fill in one bundle.
   *
   * @param from null for a switch with no version
   * @param audit whether a table with no difference keeps its version too
   */
  record Resync(@Nullable Version from, Version to, List<RuleEdit> fill, boolean audit)
      implements Job {}

  /**
   * Reads the whole table and writes nothing. The outcome's difference has all that the fill would
   * add and remove, with a replaced rule on both sides.
   */
  record Preview(List<RuleEdit> fill) implements Job {}

  /**
   * How a job ended.
   *
   * @param held the switch's version after it, or null if it has none
   * @param refusal why the switch refused a bundle, unless just because another writer came first
   * @param difference what an audit found to differ, whether or not it could write that
   * @param checked whether the whole table has been read, and is right now
   */
  record Outcome(
      @Nullable Version held,
      @Nullable String refusal,
      @Nullable Delta difference,
      boolean checked) {
    static Outcome holding(@Nullable Version held) {
      return new Outcome(held, null, null, false);
    }
  }
}
