package dev.tern.openflow;

import static dev.tern.openflow.OpenFlowException.unless;

import io.netty.buffer.ByteBuf;

/**
 * One entry of a flow monitor's notice.
 *
 * @param table the rule's table, or -1 if the event is not about one rule
 */
public record FlowEvent(Kind kind, int table) {
  private static final Kind[] KINDS = Kind.values();

  /** In the order of their codes. */
  public enum Kind {
    INITIAL,
    ADDED,
    REMOVED,
    MODIFIED,
    /** Stands for everything that a request of this very connection changed. */
    OWN,
    /** The connection is not being read fast enough, so events may now be left out. */
    PAUSED,
    RESUMED
  }

  static FlowEvent read(ByteBuf notice) {
    ByteBuf in = notice.readSlice(notice.getUnsignedShort(notice.readerIndex()));
    int code = in.skipBytes(2).readUnsignedShort();
    unless(code < KINDS.length, "a flow monitor reports an unknown event");
    Kind kind = KINDS[code];
    return new FlowEvent(kind, kind.compareTo(Kind.OWN) < 0 ? in.readUnsignedByte() : -1);
  }
}
