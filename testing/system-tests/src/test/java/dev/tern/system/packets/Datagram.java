package dev.tern.system.packets;

import dev.tern.model.Addresses;
import java.net.Inet4Address;
import java.nio.ByteBuffer;
import java.util.HexFormat;

/** A packet that a virtual machine sends or receives. For ICMP, both ports are the echo's id. */
@SuppressWarnings("ByteBufferBackingArray") // Every buffer here comes from ByteBuffer.allocate.
public record Datagram(Kind kind, End from, End to, int ttl) {
  public static final String BROADCAST = "ff:ff:ff:ff:ff:ff";
  public static final int TTL = 64;

  private static final int ETHERNET = 14;
  private static final int IP = 20;
  private static final int TCP = 20;
  private static final int UDP_OR_ICMP = 8;

  public enum Kind {
    ARP_REQUEST("arp"),
    ARP_REPLY("arp"),
    PING("icmp"),
    PONG("icmp"),
    UDP("udp"),
    SYN("tcp"),
    SYN_ACK("tcp"),
    ACK("tcp");

    final String protocol;

    Kind(String protocol) {
      this.protocol = protocol;
    }
  }

  public record End(String mac, String ip, int port) {
    public End withMac(String other) {
      return new End(other, ip, port);
    }
  }

  /** Reads a frame of one of the kinds above. */
  public static Datagram parse(byte[] bytes) {
    var frame = ByteBuffer.wrap(bytes);
    String to = HexFormat.ofDelimiter(":").formatHex(bytes, 0, 6);
    String from = HexFormat.ofDelimiter(":").formatHex(bytes, 6, 12);
    if (frame.getChar(12) == 0x0806) {
      return new Datagram(
          frame.getChar(ETHERNET + 6) == 1 ? Kind.ARP_REQUEST : Kind.ARP_REPLY,
          new End(from, ipAt(frame, ETHERNET + 14), 0),
          new End(to, ipAt(frame, ETHERNET + 24), 0),
          0);
    }
    int start = ETHERNET + IP;
    Kind kind =
        switch (frame.get(ETHERNET + 9)) {
          case 1 -> frame.get(start) == 8 ? Kind.PING : Kind.PONG;
          case 17 -> Kind.UDP;
          default ->
              switch (frame.get(start + 13)) {
                case 0x02 -> Kind.SYN;
                case 0x12 -> Kind.SYN_ACK;
                default -> Kind.ACK;
              };
        };
    boolean echo = kind.protocol.equals("icmp");
    return new Datagram(
        kind,
        new End(from, ipAt(frame, ETHERNET + 12), frame.getChar(start + (echo ? 4 : 0))),
        new End(to, ipAt(frame, ETHERNET + 16), frame.getChar(start + (echo ? 4 : 2))),
        frame.get(ETHERNET + 8));
  }

  private static String ipAt(ByteBuffer frame, int offset) {
    return Addresses.ip(frame.getInt(offset));
  }

  Datagram between(String source, String destination) {
    return new Datagram(
        kind, new End(from.mac, source, from.port), new End(to.mac, destination, to.port), ttl);
  }

  /** All but what changes from hop to hop. */
  String headers() {
    return "%s %s:%d > %s:%d".formatted(kind, from.ip, from.port, to.ip, to.port);
  }

  /** What the receiver sends back. */
  public Datagram reply() {
    Kind answer =
        switch (kind) {
          case PING -> Kind.PONG;
          case SYN -> Kind.SYN_ACK;
          default -> kind;
        };
    return new Datagram(answer, to, from, TTL);
  }

  /** A later packet of the same connection, in the same direction. */
  public Datagram again() {
    return kind.protocol.equals("tcp") ? new Datagram(Kind.ACK, from, to, ttl) : this;
  }

  public byte[] bytes() {
    if (kind.protocol.equals("arp")) {
      boolean request = kind == Kind.ARP_REQUEST;
      return ethernet(0x0806, 28)
          .putLong(0x0001_0800_0604_0000L | (request ? 1 : 2))
          .put(mac(from.mac))
          .putInt(address(from.ip))
          .put(request ? new byte[6] : mac(to.mac))
          .putInt(address(to.ip))
          .array();
    }
    return switch (kind) {
      case PING, PONG -> icmp(kind == Kind.PING ? 8 : 0, from.port << 16, new byte[0]);
      case UDP -> withChecksum(ports(ip(17, UDP_OR_ICMP)).putInt(UDP_OR_ICMP << 16), 6);
      default -> tcp();
    };
  }

  /** The "port unreachable" error with which the receiver of this UDP packet refuses it. */
  public byte[] refusal() {
    return refusalBy(to);
  }

  /** The same from somebody on the way. */
  public byte[] refusalBy(End sender) {
    byte[] quoted = new byte[IP + UDP_OR_ICMP];
    ByteBuffer.wrap(bytes()).get(ETHERNET, quoted);
    return new Datagram(kind, sender, from, TTL).icmp(3 | 3 << 8, 0, quoted);
  }

  private byte[] icmp(int codeAndType, int rest, byte[] data) {
    ByteBuffer frame = ip(1, UDP_OR_ICMP + data.length);
    frame.put((byte) codeAndType).put((byte) (codeAndType >> 8)).putShort((short) 0);
    frame.putInt(rest).put(data);
    int start = ETHERNET + IP;
    return frame.putShort(start + 2, checksum(frame, start, frame.limit(), 0)).array();
  }

  /** Each side's first sequence number is its port's, so no state is needed. */
  private byte[] tcp() {
    int flags = kind == Kind.SYN ? 0x02 : kind == Kind.SYN_ACK ? 0x12 : 0x10;
    ByteBuffer frame = ports(ip(6, TCP));
    frame.putInt(from.port + (kind == Kind.ACK ? 1 : 0)).putInt(kind == Kind.SYN ? 0 : to.port + 1);
    return withChecksum(frame.putInt(0x5000_ffff | flags << 16), 16);
  }

  private ByteBuffer ethernet(int type, int length) {
    var frame = ByteBuffer.allocate(ETHERNET + length);
    return frame.put(mac(to.mac)).put(mac(from.mac)).putShort((short) type);
  }

  private ByteBuffer ip(int protocol, int length) {
    ByteBuffer frame = ethernet(0x0800, IP + length).putInt(0x4500_0000 | (IP + length)).putInt(0);
    frame.putInt(ttl << 24 | protocol << 16).putInt(address(from.ip)).putInt(address(to.ip));
    return frame.putShort(ETHERNET + 10, checksum(frame, ETHERNET, ETHERNET + IP, 0));
  }

  private ByteBuffer ports(ByteBuffer frame) {
    return frame.putShort((short) from.port).putShort((short) to.port);
  }

  private static byte[] withChecksum(ByteBuffer frame, int offset) {
    int start = ETHERNET + IP;
    int protocolAndLength = frame.get(ETHERNET + 9) + frame.limit() - start;
    short sum = checksum(frame, start - 8, frame.limit(), protocolAndLength);
    return frame.putShort(start + offset, sum == 0 ? (short) 0xffff : sum).array();
  }

  private static short checksum(ByteBuffer frame, int from, int to, int sum) {
    for (int at = from; at < to; at += 2) {
      sum += frame.getChar(at);
      sum = (sum & 0xffff) + (sum >>> 16);
    }
    return (short) ~sum;
  }

  static int address(String ip) {
    return ByteBuffer.wrap(Inet4Address.ofLiteral(ip).getAddress()).getInt();
  }

  private static byte[] mac(String text) {
    return HexFormat.ofDelimiter(":").parseHex(text);
  }
}
