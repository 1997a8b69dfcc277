package dev.tern.stream;

import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gives a cold receiver the records that take it from nothing to a recent group. */
public interface SnapshotSource {
  /**
   * The state at one position.
   *
   * @param records read bit by bit on the sender's loop, so later groups must not change them
   */
  record Snapshot(Position position, Iterator<byte[]> records) {}

  /** Records that are built elsewhere. As they come, call {@link StreamSender#flushSnapshots}. */
  interface GradualRecords extends Iterator<byte[]> {
    /** Whether the next record, or the end, is at hand. It is asked before each. */
    boolean ready();
  }

  /**
   * Called on the sender's loop. {@code done} may be called from any thread, with the state at a
   * position that was already passed to the sender.
   */
  void capture(Feed feed, Consumer<Snapshot> done);

  /**
   * Called on the sender's loop, now and then. A source that gives its present state, from any
   * thread, also has snapshots of the past.
   */
  default void checkpoint(Consumer<Checkpoint> done) {}

  /** A source that remembers what its latest groups replaced. It is used on the sender's loop. */
  interface Undoing {
    /** The oldest group whose state it can work out. */
    long oldest();

    /** The records of a snapshot of a group that was published, or at which the sender started. */
    Iterator<byte[]> recordsAt(Feed feed, long group);
  }

  /** Asked whenever the sender starts. A source that has one needs no {@link #checkpoint}. */
  default @Nullable Undoing undoing() {
    return null;
  }

  /**
   * A group that every receiver had better start from, if there is a snapshot of it; or {@link
   * Message#ANY_GROUP}.
   */
  default long preferredGroup() {
    return Message.ANY_GROUP;
  }

  /**
   * What makes this replica stop its sender and load again, from the {@link
   * StreamSender#oldestAwaited} group. Null if it cannot.
   */
  default @Nullable Runnable rewinder() {
    return null;
  }

  /**
   * False while a cold receiver had better ask another replica, or later: this one is busy, or
   * replays old groups.
   */
  default boolean offersSnapshots() {
    return true;
  }

  /** False if this replica has other tenants, or knows another number of chassis shards. */
  default boolean serves(Feed feed) {
    return true;
  }

  /**
   * Whether a receiver is told the {@link Message.Activity} of its layer. It then gets groups at
   * once only if they have records for it, and it has not asked to be relaxed.
   */
  default boolean sparse() {
    return false;
  }

  /** All senders of the stream, if they can change. */
  default List<Message.Sender> senders() {
    return List.of();
  }

  /** Is told whether every receiver has another sender that serves it well. */
  default void relaxed(boolean relaxed) {}

  /** Senders of one version send the same records for the same groups. */
  default int producedVersion() {
    return 0;
  }

  /** Whether a receiver of this version reads the records aright. It is asked before each write. */
  default boolean readableAt(int consumedVersion) {
    return consumedVersion == producedVersion();
  }
}
