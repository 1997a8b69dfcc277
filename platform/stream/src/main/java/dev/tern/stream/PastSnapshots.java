package dev.tern.stream;

import dev.tern.stream.SnapshotSource.Snapshot;
import java.util.function.Consumer;

/** Snapshots of groups that a sender has passed, and from which its history can continue. */
sealed interface PastSnapshots permits CheckpointSnapshots, UndoneSnapshots {
  /** Call when the history has grown. */
  default void keepUp() {}

  /** The oldest group of which there is a snapshot, or {@link Message#ANY_GROUP} if of none. */
  long oldest();

  /** Makes the newest snapshot that is not after the group, which is not before {@link #oldest}. */
  void capture(Feed feed, long notAfter, Consumer<Snapshot> done);
}
