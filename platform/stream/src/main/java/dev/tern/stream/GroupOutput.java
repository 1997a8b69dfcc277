package dev.tern.stream;

import java.util.List;

/** What one group means for the next layer. It never changes once published. */
public interface GroupOutput {
  /** The records for one feed: the same bytes in the same order on every replica. */
  List<byte[]> recordsFor(Feed feed);

  /**
   * Whether {@link #recordsFor} can be called now. An output in the bulk lane may say no, build the
   * records, and then call {@link StreamSender#flushBulk}.
   */
  default boolean prepare(Feed feed) {
    return true;
  }

  /** The keys by which its records are divided, for a {@link SnapshotSource#sparse} source. */
  default int[] keys() {
    return new int[0];
  }

  /** About how much memory this holds, which bounds the history. */
  long bytes();
}
