package dev.tern.agent.answer;

import dev.tern.openflow.PacketIn;
import dev.tern.universal.Question;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/**
 * Gives a ping another id, where two guests of one router use the same. The bits that are flipped
 * follow from the guest's address, so flipping them in the answer needs no memory.
 */
final class PingIds {
  private static final int ECHO_REPLY = 0;
  private static final int ECHO_REQUEST = 8;
  private static final int CHECKSUM = 2;
  private static final int ID = 4;
  private static final int ICMP_BYTES = 8;

  /** Spreads neighbouring addresses, whose guests may well use neighbouring ids. */
  private static final int GOLDEN = 0x9e37_79b1;

  private PingIds() {}

  static void answer(PacketIn packet, Outbox out) {
    ByteBuf frame = Unpooled.wrappedBuffer(packet.frame());
    if ((frame.getShort(Headers.IP_FRAGMENT) & 0x1fff) == 0) {
      int icmp = Headers.payload(frame);
      int type = frame.getByte(icmp);
      int guest = frame.getInt(type == ECHO_REQUEST ? Headers.IP_SOURCE : Headers.IP_DESTINATION);
      if (type != ECHO_REQUEST && type != ECHO_REPLY) {
        // An error quotes the ping. That keeps its sum, and so the error's checksum stays right.
        icmp += ICMP_BYTES + 4 * (frame.getByte(icmp + ICMP_BYTES) & 15);
      }
      flip(frame, icmp, ((guest * GOLDEN) >>> Short.SIZE) | 1);
    }
    out.resume(packet, Question.PING_ID, frame.array());
  }

  private static void flip(ByteBuf frame, int icmp, int bits) {
    int id = frame.getUnsignedShort(icmp + ID);
    int sum = frame.getUnsignedShort(icmp + CHECKSUM) + id - (id ^ bits);
    frame.setShort(icmp + ID, id ^ bits);
    frame.setShort(icmp + CHECKSUM, Math.floorMod(sum - 1, 0xffff) + 1);
  }
}
