package dev.tern.system.stacks;

import dev.tern.system.packets.Datagram;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/** Fragments to send, and questions about frames that were overheard. */
final class Frames {
  static final int SYN = 0x02;
  static final int RST = 0x04;
  static final int ACK = 0x10;

  private static final int IP_AT = 14;
  private static final int UDP_AT = IP_AT + 20;
  private static final int TCP = 6;
  private static final int SCTP = 132;
  private static final int UDP_LITE = 136;
  private static final int SCTP_TAG = 7;
  private static final AtomicInteger IDS = new AtomicInteger();

  private Frames() {}

  /** A UDP datagram with no checksum, in so many fragments with so many bytes each. */
  static byte[][] fragments(Datagram udp, int count, int payload) {
    return IntStream.range(0, count)
        .mapToObj(index -> fragment(udp, index * payload, payload, count * payload))
        .toArray(byte[][]::new);
  }

  /** The same in two fragments of different sizes. */
  static byte[][] unevenly(Datagram udp, int first, int last) {
    return new byte[][] {
      fragment(udp, 0, first, first + last), fragment(udp, first, last, first + last)
    };
  }

  private static byte[] fragment(Datagram udp, int offset, int payload, int whole) {
    var frame = ByteBuffer.wrap(Arrays.copyOf(udp.bytes(), UDP_AT + payload));
    frame.putShort(IP_AT + 2, (short) (UDP_AT - IP_AT + payload));
    frame.putShort(IP_AT + 6, (short) ((offset + payload < whole ? 0x2000 : 0) | offset / 8));
    frame.putShort(IP_AT + 10, (short) 0).putInt(UDP_AT + 4, whole << 16);
    return sealed(frame.array());
  }

  /** A whole one, which may not be cut up. */
  static byte[] unsplittable(Datagram udp, int payload) {
    var frame = ByteBuffer.wrap(fragment(udp, 0, payload, payload));
    frame.putShort(IP_AT + 6, (short) 0x4000).putShort(IP_AT + 10, (short) 0);
    return sealed(frame.array());
  }

  /** A packet of any protocol that begins with a UDP datagram's ports, whole or in fragments. */
  static byte[][] as(int protocol, Datagram udp, int payload, int fragments) {
    byte[][] frames = fragments(udp, fragments, payload);
    if (protocol == SCTP) {
      ByteBuffer.wrap(frames[0])
          .position(UDP_AT + 4)
          .putInt(SCTP_TAG)
          .putInt(0)
          .putInt(payload * fragments - 12);
      sealSctp(frames);
    }
    if (protocol == TCP) {
      makeSegment(ACK, 1, 1, frames);
    }
    if (protocol == UDP_LITE) {
      ByteBuffer.wrap(frames[0]).putInt(UDP_AT + 4, 0);
      sealBody(UDP_LITE, 6, frames);
    }
    return numbered(protocol, frames);
  }

  /** A TCP segment between a UDP datagram's ends. Its header counts among the bytes. */
  static byte[][] segment(
      Datagram udp, int flags, int sequence, int acknowledged, int bytes, int fragments) {
    byte[][] frames = fragments(udp, fragments, bytes / fragments);
    makeSegment(flags, sequence, acknowledged, frames);
    return numbered(TCP, frames);
  }

  private static byte[][] numbered(int protocol, byte[][] frames) {
    // The later fragments of a refused datagram wait in the tracker for any first with their id.
    short id = (short) IDS.incrementAndGet();
    for (byte[] frame : frames) {
      sealed(
          ByteBuffer.wrap(frame)
              .putShort(IP_AT + 4, id)
              .put(IP_AT + 9, (byte) protocol)
              .putShort(IP_AT + 10, (short) 0)
              .array());
    }
    return frames;
  }

  private static void makeSegment(int flags, int sequence, int acknowledged, byte[]... fragments) {
    ByteBuffer.wrap(fragments[0])
        .position(UDP_AT + 4)
        .putInt(sequence)
        .putInt(acknowledged)
        .putInt(0x5000_ffff | flags << 16)
        .putInt(0);
    sealBody(TCP, 16, fragments);
  }

  private static void sealBody(int protocol, int checksumAt, byte[]... fragments) {
    int sum = protocol + words(fragments[0], IP_AT + 12, UDP_AT);
    for (byte[] each : fragments) {
      sum += each.length - UDP_AT + words(each, UDP_AT, each.length);
    }
    ByteBuffer.wrap(fragments[0]).putShort(UDP_AT + checksumAt, (short) ~(sum % 0xffff));
  }

  private static int words(byte[] bytes, int from, int to) {
    var frame = ByteBuffer.wrap(bytes);
    return IntStream.range(from / 2, to / 2).map(word -> frame.getChar(2 * word)).sum();
  }

  static boolean hasProtocol(String frame, int protocol) {
    return isIp(frame) && frame.startsWith("%02x".formatted(protocol), 46);
  }

  /** The first packet of an SCTP association between a UDP datagram's ends. */
  static byte[] sctpInit(Datagram udp) {
    return sctp(udp, 1, 0);
  }

  /** The answer to that packet. */
  static byte[] sctpInitAck(Datagram init) {
    return sctp(init.reply(), 2, SCTP_TAG);
  }

  private static byte[] sctp(Datagram udp, int chunk, int peersTag) {
    byte[] bytes = Arrays.copyOf(udp.bytes(), UDP_AT + 32);
    var frame = ByteBuffer.wrap(bytes);
    frame
        .putShort(IP_AT + 2, (short) 52)
        .put(IP_AT + 9, (byte) SCTP)
        .putShort(IP_AT + 10, (short) 0);
    frame.position(UDP_AT + 4).putInt(peersTag).putInt(0).putInt(chunk << 24 | 20);
    frame.putInt(SCTP_TAG).putInt(0xffff).putInt(0x0001_0001).putInt(1);
    sealSctp(bytes);
    return sealed(bytes);
  }

  /** Writes the checksum, which a tracker that reads SCTP's ports demands. */
  private static void sealSctp(byte[]... fragments) {
    var sum = new CRC32C();
    for (byte[] each : fragments) {
      sum.update(each, UDP_AT, each.length - UDP_AT);
    }
    ByteBuffer.wrap(fragments[0]).putInt(UDP_AT + 8, Integer.reverseBytes((int) sum.getValue()));
  }

  static byte[] sealed(byte[] bytes) {
    var frame = ByteBuffer.wrap(bytes);
    int sum = words(bytes, IP_AT, UDP_AT);
    return frame.putShort(IP_AT + 10, (short) ~(sum % 0xffff)).array();
  }

  /** Of an IP frame: whether it is UDP, and no later fragment. */
  static boolean hasUdpHeader(String frame) {
    return frame.startsWith("000", 41) && frame.startsWith("11", 46);
  }

  static boolean isIp(String frame) {
    return frame.startsWith("0800", 24);
  }
}
