package dev.tern.openflow;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;

/**
 * An interface as OpenFlow describes it, and the messages about interfaces.
 *
 * @param shortName the first 15 bytes of its name
 * @param muted whether the switch takes no packets from it, or sends it none. That lasts until it
 *     gets another number, or the switch restarts
 * @param down whether its device is set down
 * @param linked whether it has a link. A tap has one while a program has it open
 */
public record SwitchPort(
    int number, String shortName, long mac, boolean muted, boolean down, boolean linked) {
  static final int COUNTERS = 1 << 2;
  static final int STATUS = 12;
  static final int DESCRIPTIONS = 13;

  static final int SET_ASYNC = 28;
  static final int PACKET_IN_REASONS = 1;
  private static final int PORT_STATUS_REASONS = 3;
  private static final int ADDED_DELETED_OR_MODIFIED = 7;
  private static final int DELETED = 1;
  private static final int DOWN = 1;
  private static final int NO_RECEIVE_AND_NO_FORWARD = 1 << 2 | 1 << 5;
  private static final int NAME_BYTES = 16;
  private static final int FIXED_BYTES = 40;

  /** One that has a link unless it is set down. */
  public SwitchPort(int number, String shortName, long mac, boolean muted, boolean down) {
    this(number, shortName, mac, muted, down, !down);
  }

  /** Asks for a {@link Reply.PortStatus} at each change from now on, and for every port. */
  public static ByteBuf watchAll(ByteBuf out, int xid) {
    Messages.header(out, SET_ASYNC, 24, xid);
    out.writeShort(PACKET_IN_REASONS).writeShort(8).writeInt(0);
    out.writeShort(PORT_STATUS_REASONS).writeShort(8).writeInt(ADDED_DELETED_OR_MODIFIED);
    Messages.header(out, Messages.MULTIPART_REQUEST, 24, xid).writeShort(DESCRIPTIONS);
    return out.writeZero(6).writeInt(-1).writeZero(4);
  }

  public boolean isNamed(String name) {
    byte[] bytes = name.getBytes(UTF_8);
    return shortName.equals(
        new String(bytes, 0, Math.min(bytes.length, NAME_BYTES - 1), ISO_8859_1));
  }

  static Reply.PortStatus readStatus(int xid, ByteBuf in) {
    boolean gone = in.readUnsignedByte() == DELETED;
    return new Reply.PortStatus(xid, read(in.skipBytes(7)), gone);
  }

  static SwitchPort read(ByteBuf in) {
    int number = in.readInt();
    int length = in.readUnsignedShort();
    OpenFlowException.unless(length >= FIXED_BYTES, "a port's description is too short");
    long mac = in.skipBytes(2).readLong() >>> 16;
    String name = in.readCharSequence(NAME_BYTES, ISO_8859_1).toString().split("\0", 2)[0];
    int config = in.readInt();
    boolean muted = (config & NO_RECEIVE_AND_NO_FORWARD) != 0;
    boolean linked = (in.readInt() & DOWN) == 0;
    in.skipBytes(length - FIXED_BYTES);
    return new SwitchPort(number, name, mac, muted, (config & DOWN) != 0, linked);
  }
}
