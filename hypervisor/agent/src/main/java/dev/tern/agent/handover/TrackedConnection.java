package dev.tern.agent.handover;

import dev.tern.node.Digests;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** An entry of the kernel's tracker, as netlink's attributes describe it. */
final class TrackedConnection {
  private static final int ORIGINAL = 1;
  private static final int REPLY = 2;
  private static final int STATUS = 3;
  private static final int PROTOCOL_STATE = 4;
  private static final int TIMEOUT = 7;
  private static final int MARK = 8;
  private static final int ZONE = 18;
  private static final int LABEL = 22;
  private static final int NESTED = 0x8000;
  private static final int HEADER_BYTES = 4;

  private static final int SEEN_REPLY = 2;
  private static final int ASSURED = 4;
  private static final int CONFIRMED = 8;

  private static final int TCP = 1;
  private static final int TCP_STATE = 1;
  private static final List<Integer> TCP_FLAGS = List.of(4, 5);
  private static final int ESTABLISHED = 3;
  private static final int CLOSED = 8;
  private static final int BEGAN_TO_CLOSE = 4;
  private static final int ANY_WINDOW = 8;

  private final int family;
  private final Map<Integer, byte[]> attributes;

  /** Reads what follows the header of a netlink message. */
  TrackedConnection(ByteBuf body) {
    family = body.readUnsignedByte();
    attributes = attributesIn(body.skipBytes(HEADER_BYTES - 1));
  }

  private static Map<Integer, byte[]> attributesIn(ByteBuf in) {
    Map<Integer, byte[]> found = new HashMap<>();
    while (in.isReadable()) {
      int length = in.readUnsignedShortLE();
      int type = in.readUnsignedShortLE() & ~NESTED;
      found.put(type, ByteBufUtil.getBytes(in.readSlice(length - HEADER_BYTES)));
      in.skipBytes(-length & 3);
    }
    return found;
  }

  private static ByteBuf put(ByteBuf out, int type, byte[] value) {
    out.writeShortLE(HEADER_BYTES + value.length).writeShortLE(type);
    return out.writeBytes(value).writeZero(-value.length & 3);
  }

  private static byte[] bytes(ByteBuf buffer) {
    return ByteBufUtil.getBytes(buffer);
  }

  private byte[] get(int type) {
    return attributes.getOrDefault(type, new byte[0]);
  }

  private long number(int type) {
    long number = 0;
    for (byte each : get(type)) {
      number = number << Byte.SIZE | Byte.toUnsignedInt(each);
    }
    return number;
  }

  int zone() {
    return (int) number(ZONE);
  }

  long secondsLeft() {
    return number(TIMEOUT);
  }

  /** The rules take an entry with no mark for none. */
  boolean marked() {
    return number(MARK) != 0;
  }

  /** Whether packets have gone both ways, and so the guest has spoken where it was tracked. */
  boolean answered() {
    return (number(STATUS) & SEEN_REPLY) != 0;
  }

  /** Stands for its addresses and ports. */
  long key() {
    return Digests.of(get(ORIGINAL));
  }

  /** Changes with anything that is handed over, except the time that is left. */
  int version() {
    return (int) Digests.of(bytes(lasting()));
  }

  /** All that another hypervisor needs, and nothing that is of this one. */
  ByteBuf portable() {
    return put(lasting(), TIMEOUT, get(TIMEOUT));
  }

  /** The body of a request that makes it in a zone. */
  ByteBuf whole(int zone) {
    return inZone(portable(), zone);
  }

  /** The body of a request about it. */
  ByteBuf name(int zone) {
    return inZone(beginning(), zone);
  }

  /** The body of a request about a whole zone. */
  static ByteBuf all(int zone) {
    return inZone(Unpooled.buffer().writeZero(HEADER_BYTES), zone);
  }

  private static ByteBuf inZone(ByteBuf body, int zone) {
    return put(body, ZONE, bytes(Unpooled.copyShort(zone)));
  }

  private ByteBuf beginning() {
    return put(Unpooled.buffer().writeIntLE(family), ORIGINAL | NESTED, get(ORIGINAL));
  }

  private ByteBuf lasting() {
    ByteBuf body = put(beginning(), REPLY | NESTED, get(REPLY));
    int status = CONFIRMED | ((int) number(STATUS) & (SEEN_REPLY | ASSURED));
    put(body, STATUS, bytes(Unpooled.copyInt(status)));
    put(body, MARK, get(MARK));
    if (attributes.containsKey(LABEL)) {
      put(body, LABEL, get(LABEL));
    }
    return attributes.containsKey(PROTOCOL_STATE)
        ? put(body, PROTOCOL_STATE | NESTED, protocolState())
        : body;
  }

  /**
   * The new tracker sees only one half of TCP until the guest has come, and may miss any step of a
   * handshake. So it checks no windows, as for any connection that it picks up, and takes one that
   * is opening for open.
   */
  private byte[] protocolState() {
    byte[] tcp = attributesIn(Unpooled.wrappedBuffer(get(PROTOCOL_STATE))).get(TCP);
    if (tcp == null) {
      return get(PROTOCOL_STATE);
    }
    byte state = attributesIn(Unpooled.wrappedBuffer(tcp)).getOrDefault(TCP_STATE, new byte[1])[0];
    boolean closing = state > ESTABLISHED && state <= CLOSED;
    ByteBuf out = put(Unpooled.buffer(), TCP_STATE, new byte[] {closing ? state : ESTABLISHED});
    byte flags = (byte) (ANY_WINDOW | (closing ? BEGAN_TO_CLOSE : 0));
    TCP_FLAGS.forEach(direction -> put(out, direction, new byte[] {flags, flags}));
    return bytes(put(Unpooled.buffer(), TCP | NESTED, bytes(out)));
  }
}
