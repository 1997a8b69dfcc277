package dev.tern.chassis.session;

import dev.tern.chassis.table.Delta;
import dev.tern.chassis.table.Deltas;
import dev.tern.chassis.table.RuleEdit;
import dev.tern.chassis.table.Update;
import dev.tern.openflow.EncodedRule;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Portion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One thing to do with a switch. Each ends in an {@link Outcome}, or with the connection. */
public sealed interface Job {
  /** The guarantees ask a switch for 25,000 rules a second. */
  int RULES_PER_TICK = 250;

  /** The memory for each rule of a fill. The rule itself is shared with other switches. */
  int WANTED_BYTES = 16;

  /** The memory for each unwanted rule that a switch lists, besides its bytes. */
  int LISTED_BYTES = 96;

  int USUAL_LISTED_BYTES = LISTED_BYTES + 128;

  /** Reads the version. */
  record Read() implements Job {}

  /** Puts a {@link Reservation} on a switch that has no version, and then reads the version. */
  record Reserve(Reservation reservation) implements Job {}

  /**
   * Applies the updates, of so many rules, as one bundle if the switch still holds {@code from}.
   */
  record Advance(Version from, Version to, List<Update> updates, int rules) implements Job {
    /** More rules than this are sent in slices, with small bundles in between. */
    public static final int BULKY_RULES = 256;

    Delta delta(int switchKey) {
      return updates.size() == 1
          ? updates.getFirst().delta(switchKey)
          : Deltas.ofUpdates(updates, switchKey);
    }
  }

  /**
   * Reads one portion of a table that is too large to read between two bundles, and writes nothing.
   * The outcome of the last portion says that the table is checked.
   *
   * @param fill the table that {@code held} stands for
   */
  record Check(Version held, List<RuleEdit> fill, Portion portion) implements Job {
    /** Whether the switch still held the version, and the portion was right. */
    public boolean passed(Outcome outcome) {
      return held.equals(outcome.held()) && outcome.difference() == null;
    }
  }

  /**
   * Reads the whole table, keeps none of it, and writes nothing. The table is checked if it still
   * has the version, and its rules' digests add up to the one that the version names. So it needs
   * neither the wanted rules nor memory, but cannot say what differs.
   *
   * @param rules about how many the table has
   */
  record Sum(Version held, int rules) implements Job {}

  /**
   * Reads the whole table and, if the switch holds {@code from} or a version on the way to {@code
   * to}, makes it equal to the fill in one bundle.
   *
   * @param from null for a switch with no version, which must hold the reservation
   * @param audit whether a table with no difference keeps its version too
   * @param edited whether something else was heard writing to the table
   * @param unseals whether it may remove the {@link InterfaceMap#SEAL}. If not, that ends the job
   */
  record Resync(
      @Nullable Version from,
      @Nullable Reservation reservation,
      Version to,
      List<RuleEdit> fill,
      boolean audit,
      boolean edited,
      boolean unseals)
      implements Job {
    /** Whether a difference is something else's doing, as far as is known. */
    boolean repairs() {
      return audit || edited;
    }
  }

  /**
   * Reads the whole table and writes nothing. The outcome's difference has all that the fill would
   * add and remove, with a replaced rule on both sides.
   */
  record Preview(List<RuleEdit> fill) implements Job {}

  /**
   * How a job ended.
   *
   * @param versionTable the rules of the version's table after it
   * @param refusal why the switch refused a bundle, unless just because another writer came first
   * @param difference what a repair found to differ, whether or not it could write that
   * @param checked whether the whole table has been read, and is right now
   * @param sealed whether it ended at the agent's seal
   * @param tunnelIps for a preview, those to which the rules that it would remove send
   */
  record Outcome(
      List<EncodedRule> versionTable,
      @Nullable String refusal,
      @Nullable Delta difference,
      boolean checked,
      boolean sealed,
      List<Integer> tunnelIps) {
    Outcome(
        List<EncodedRule> versionTable,
        @Nullable String refusal,
        @Nullable Delta difference,
        boolean checked) {
      this(versionTable, refusal, difference, checked, false, List.of());
    }

    static Outcome holding(List<EncodedRule> versionTable) {
      return new Outcome(versionTable, null, null, false);
    }

    /** The switch's version, or null if it has none. */
    public @Nullable Version held() {
      return Version.in(versionTable);
    }
  }
}
