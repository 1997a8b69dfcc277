package dev.tern.consensus;

import dev.tern.node.FeatureLevel;
import dev.tern.node.Member;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;

/**
 * The state that the log replicates. Calls are made one at a time, on every member, in log order,
 * and must be deterministic. An exception from any of them stops the process.
 *
 * @param <R> what a command's proposer gets back; it never leaves the process
 */
public interface StateMachine<R> {
  /** The state as it stood when it was captured. Later commands must not change it. */
  interface Image {
    /** Called once, on a background thread. */
    void writeTo(OutputStream out) throws IOException;

    /** The rest of the image, in order: bytes that later images are likely to have too. */
    default List<Part> parts() {
      return List.of();
    }
  }

  /**
   * A piece of an image that is written to disk, and sent to a member, only once. In one cluster,
   * on all members, parts with the same id have the same content.
   */
  record Part(long id, Image content) {}

  /**
   * What a leader's first entry holds.
   *
   * @param level for {@link #begin}, if the entry is the cluster's first
   * @param takesCommands false if the term must have no others, since a new history is still owed
   */
  record Opening(long timeMillis, int level, List<byte[]> commands, boolean takesCommands) {
    /** For a term that starts no history. */
    public static Opening plain() {
      return new Opening(System.currentTimeMillis(), FeatureLevel.TOP, List.of(), true);
    }
  }

  /**
   * Asked of the leader alone, whose first entry will start a new history. All earlier entries are
   * applied. The answer need not be deterministic.
   *
   * @param inReceipts the highest group in the receipts that this member was shown, also those of
   *     an earlier cluster
   */
  default Opening openHistory(boolean restored, long inReceipts) {
    return Opening.plain();
  }

  /**
   * The cluster gets its id, which is never 0. This comes before the first command of a new
   * cluster, and again, with another id, after the state of a backup has been restored. Images must
   * keep the id.
   */
  void found(long clusterId);

  /**
   * Follows {@link #found}, before any command, with the level in the cluster's first entry. It is
   * left out if the release that wrote that had no levels.
   */
  default void begin(int level) {}

  /**
   * Entries that once followed the last one may have been saved and lost: the state was restored,
   * or a recovery was forced. It comes before any further command, and after {@link #begin}.
   *
   * @param timeMillis as in the {@link Opening}
   * @param begun whether {@link #begin} came just before
   * @return false if it cannot start yet. If the opening has commands, they mend that, and another
   *     history follows before any read or other command
   */
  default boolean startHistory(long timeMillis, boolean begun) {
    return true;
  }

  /**
   * Whether the next entry may have an earlier time than the last, as when a clock is set right.
   */
  default boolean takesEarlierTimes() {
    return false;
  }

  /**
   * A leader's term begins, and the times that follow are by its clock. How far they are from
   * earlier ones says nothing of the time that has passed.
   */
  default void leaderBegins(long timeMillis) {}

  /**
   * The entry with this index is about to be applied, or a snapshot through it taken or restored.
   */
  default void enters(long index) {}

  /**
   * Applies one log entry.
   *
   * @param timeMillis the leader's wall clock; see {@link #takesEarlierTimes}
   * @param commands at least one, each applied for the first and only time
   * @return one result for each command, in order
   */
  List<R> apply(long timeMillis, List<byte[]> commands);

  /**
   * The number of the last change that a client could miss. An entry that moves it gets a receipt.
   */
  long group();

  /** It moves with each change of the lower layers' map, which forms no group. */
  default long mapNumber() {
    return 0;
  }

  /** The logical and chassis controllers that the log names, if any. Any thread may call this. */
  default List<Member> lowerNodes() {
    return List.of();
  }

  /**
   * The logical and chassis controllers that call this member, whether or not the log names them.
   * Any thread may call this.
   */
  default List<Member> callers() {
    return List.of();
  }

  /** Whether a controller that runs may not have had the time to call. Any thread may ask. */
  default boolean awaitsCallers() {
    return false;
  }

  /** Captures the state quickly: commits wait meanwhile. */
  Image capture();

  /**
   * Replaces the state with an image, whose parts follow it in the stream: at start, and whenever
   * this member has fallen far behind.
   */
  void restore(InputStream image) throws IOException;
}
