package dev.tern.stream;

import java.util.List;

/**
 * A consumer whose groups may announce parts that come later, in the {@link Lane#BULK} lane. While
 * it is loading, a group's bulk records come through {@link #load}, right after the group.
 */
public interface BulkConsumer extends GroupConsumer {
  /**
   * One stream's bulk records for a group that {@link #group} has had. A stream's come in order.
   *
   * @return false if that group did not announce them, which makes the consumer load again
   */
  boolean bulk(Position position, List<byte[]> records);

  /**
   * False while it has bulk enough to work on. It calls {@link StreamReceiver#queueDrain} later.
   */
  boolean takesBulk();

  /** Likewise false while too much waits for bulk that has yet to come. */
  boolean takesGroups();
}
