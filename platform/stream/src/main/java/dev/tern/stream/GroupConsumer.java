package dev.tern.stream;

import dev.tern.node.Endpoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A controller's computation, fed whole groups in order on the receiver's loop. The calls go: any
 * number of {@code load}, one {@code loaded}, any number of {@code group}. A {@code reset} may come
 * at any point and starts over. An exception from any of them stops the process.
 */
public interface GroupConsumer {
  /** Forget everything: this controller is cold again, and must release nothing. */
  void reset();

  /**
   * Records of a verified snapshot, or of a group that brings one stream level with the others.
   * Each stream's records keep their order; streams interleave in any way.
   */
  void load(List<byte[]> records);

  /**
   * Some records of a snapshot that is on its way. They are not verified, and may never be loaded,
   * so they are good only for getting ready.
   */
  default void glimpse(List<byte[]> records) {}

  /** Every stream stands at this position. */
  void loaded(Position position);

  /**
   * The next group with records, from all streams in stream order; or, with no records, word that
   * every group up to the position was empty.
   */
  void group(Position position, List<byte[]> records);

  /** No further group is ready just now: the moment to send what the last ones produced. */
  default void idle() {}

  /**
   * Senders whose records are not {@link SnapshotSource#readableAt} this version refuse this
   * receiver, so it never misreads them, or applies one version's changes to another's snapshot.
   */
  default int consumedVersion() {
    return 0;
  }

  /** The address that the cluster file gives for this sender, if any. */
  default @Nullable Endpoint listedAddress(String name) {
    return null;
  }

  /**
   * The newest group that it would load, since something below it stands there.
   *
   * @param from the oldest that the senders may have, as far as is known
   */
  default long oldestAwaited(long from) {
    return Message.ANY_GROUP;
  }

  /** Whether changes wait for it to load. If not, it spares the sender that they come from. */
  default boolean urgent() {
    return true;
  }
}
