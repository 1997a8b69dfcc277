package dev.tern.chassis.session;

import dev.tern.chassis.table.Delta;
import dev.tern.chassis.table.Edit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One thing to do with a switch. Each ends in an {@link Outcome}, or with the connection. */
public sealed interface Job {
  /** Whether the job is done in slices, with small jobs in between. */
  default boolean bulky() {
    return this instanceof Advance advance && advance.rules() > BundleWriter.RULES_PER_CHUNK;
  }

  /** Reads the version. */
  record Read() implements Job {}

  /** Applies the edits, of so many rules, as one bundle if the switch still holds {@code from}. */
  record Advance(Version from, Version to, List<Edit> edits, int rules) implements Job {}

  /**
   * Reads the whole table and, if the switch still holds {@code from}, makes it equal to the fill
   * in one bundle.
   *
   * @param from null for a switch with no version
   * @param audit whether a table with no difference keeps its version too
   */
  record Resync(@Nullable Version from, Version to, List<Edit> fill, boolean audit)
      implements Job {}

  /**
   * How a job ended.
   *
   * @param held the switch's version after it, or null if it has none
   * @param refusal why the switch refused a bundle, unless just because another writer came first
   * @param repair what an audit had to write
   */
  record Outcome(@Nullable Version held, @Nullable String refusal, @Nullable Delta repair) {
    static Outcome holding(@Nullable Version held) {
      return new Outcome(held, null, null);
    }
  }
}
