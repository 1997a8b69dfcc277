package dev.tern.system.model.features;

import dev.tern.system.model.Family;
import dev.tern.system.model.Packet;
import dev.tern.system.model.Packet.Body;
import dev.tern.system.model.Packet.Cutting;
import dev.tern.system.model.Service;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** IPv4 and its ICMP. A packet's serial is its id. */
@SuppressWarnings("ByteBufferBackingArray") // Every buffer here comes from ByteBuffer.allocate.
final class Ipv4 implements Family {
  private static final int TYPE = 0x0800;
  private static final int IP = 14;
  private static final int HEADER = 20;
  private static final int BODY = IP + HEADER;
  private static final int ID = IP + 4;
  private static final int FLAGS = IP + 6;
  private static final int TTL = IP + 8;
  private static final int DONT_FRAGMENT = 0x4000;
  private static final int MORE_FRAGMENTS = 0x2000;
  private static final int OFFSET = 0x1fff;
  private static final int UNIT = 8;
  private static final int ICMP = 1;
  private static final int ICMP_HEADER = 8;
  private static final int ECHO_REQUEST = 8;
  private static final int UNREACHABLE = 3;
  private static final int PORT_UNREACHABLE = 3;
  private static final int FRAGMENTATION_NEEDED = 4;

  private record Echo(boolean reply, int id, int size) implements Body {
    @Override
    public int protocol() {
      return ICMP;
    }

    @Override
    public byte[] bytes(Packet carrier) {
      return icmp(reply ? 0 : ECHO_REQUEST, 0, id << 16, Data.filler(size));
    }

    @Override
    public boolean opens() {
      return !reply;
    }
  }

  private record Unreachable(int code, int mtu, Packet quoted, int most) implements Body {
    @Override
    public int protocol() {
      return ICMP;
    }

    @Override
    public byte[] bytes(Packet carrier) {
      byte[] frame = whole(quoted);
      return icmp(
          UNREACHABLE, code, mtu, Arrays.copyOfRange(frame, IP, Math.min(frame.length, IP + most)));
    }

    @Override
    public boolean opens() {
      return false;
    }

    @Override
    public boolean isError() {
      return true;
    }

    @Override
    public String peer(Packet carrier) {
      return quoted.to().address();
    }

    /** The quoted packet went the other way. The error may come from somebody between its ends. */
    @Override
    public Body translated(Packet before, String source, String destination) {
      String to = quoted.to().address();
      Packet inner = quoted.between(destination, to.equals(before.from().address()) ? source : to);
      return new Unreachable(code, mtu, inner, most);
    }

    @Override
    public String toString() {
      return "error about (" + quoted + ")";
    }
  }

  @Override
  public String name() {
    return "IPv4";
  }

  @Override
  public String field(String name) {
    return name;
  }

  @Override
  public boolean covers(JsonNode rule) {
    return true;
  }

  @Override
  public int headerLength() {
    return HEADER;
  }

  @Override
  public List<byte[]> frames(Packet packet) {
    byte[] body = packet.body().bytes(packet);
    int each = packet.cutting().at() > 0 ? packet.cutting().at() - HEADER : body.length;
    return IntStream.iterate(0, from -> from < body.length, from -> from + each)
        .mapToObj(from -> frame(packet, body, from, Math.min(body.length, from + each)))
        .toList();
  }

  private static byte[] whole(Packet packet) {
    byte[] body = packet.body().bytes(packet);
    return frame(packet, body, 0, body.length);
  }

  private static byte[] frame(Packet packet, byte[] body, int from, int to) {
    int flags =
        (packet.cutting().allowed() ? 0 : DONT_FRAGMENT) | (to < body.length ? MORE_FRAGMENTS : 0);
    var frame = ByteBuffer.allocate(BODY + to - from);
    frame.put(macBytes(packet.to().mac())).put(macBytes(packet.from().mac())).putChar((char) TYPE);
    frame.putInt(0x4500_0000 | (HEADER + to - from));
    frame.putInt(packet.serial() << 16 | flags | from / UNIT);
    frame.putInt(packet.ttl() << 24 | packet.body().protocol() << 16);
    frame.put(bytes(packet.from().address())).put(bytes(packet.to().address()));
    frame.putChar(IP + 10, checksum(frame.array(), IP, BODY, 0));
    return frame.put(body, from, to - from).array();
  }

  @Override
  public Optional<Piece> piece(Packet packet, byte[] frame, int longest) {
    if (frame.length <= BODY || frame.length - IP > longest) {
      return Optional.empty();
    }
    byte[] body = packet.body().bytes(packet);
    int from = (word(frame, FLAGS) & OFFSET) * UNIT;
    int to = from + frame.length - BODY;
    boolean needlesslyCut = HEADER + body.length <= longest && to - from < body.length;
    return Optional.of(new Piece(from, to, body.length))
        .filter(_ -> to <= body.length && !needlesslyCut)
        .filter(_ -> Arrays.equals(frame, frame(packet, body, from, to)));
  }

  @Override
  public byte[] payload(byte[] frame) {
    return Arrays.copyOfRange(frame, BODY, frame.length);
  }

  @Override
  public OptionalInt serial(byte[] frame) {
    if (frame.length < BODY || word(frame, IP - 2) != TYPE) {
      return OptionalInt.empty();
    }
    boolean quotes =
        word(frame, ID) == 0
            && frame[TTL + 1] == ICMP
            && frame.length >= BODY + ICMP_HEADER + HEADER;
    return OptionalInt.of(word(frame, ID + (quotes ? HEADER + ICMP_HEADER : 0)));
  }

  @Override
  public byte[] sealed(Packet carrier, byte[] body, int checksumAt) {
    byte[] addresses =
        ByteBuffer.allocate(8)
            .put(bytes(carrier.from().address()))
            .put(bytes(carrier.to().address()))
            .array();
    int pseudo =
        (char) ~checksum(addresses, 0, addresses.length, carrier.body().protocol() + body.length);
    return ByteBuffer.wrap(body)
        .putChar(checksumAt, checksum(body, 0, body.length, pseudo))
        .array();
  }

  @Override
  public Body echo(boolean reply, int id, int bytes) {
    return new Echo(reply, id, bytes);
  }

  @Override
  public Optional<Body> echoed(Body request) {
    return request instanceof Echo echo && !echo.reply
        ? Optional.of(new Echo(true, echo.id, echo.size))
        : Optional.empty();
  }

  @Override
  public Service echoService() {
    return new Service("icmp", -1, ECHO_REQUEST, 0);
  }

  @Override
  public Body refusal(Packet quoted) {
    return new Unreachable(PORT_UNREACHABLE, 0, quoted, quoted.length());
  }

  /**
   * It comes from the packet's destination. Only the two TTLs, and how much it quotes, are free.
   */
  @Override
  public boolean tellsOfMtu(Packet sent, int mtu, byte[] frame) {
    int quoted = frame.length - BODY - ICMP_HEADER;
    if (quoted < HEADER + UNIT) {
      return false;
    }
    Packet inner = sent.withTtl(frame[TTL + HEADER + ICMP_HEADER]);
    Packet error = sent.answer(new Unreachable(FRAGMENTATION_NEEDED, mtu, inner, quoted));
    return Arrays.equals(frame, whole(error.withTtl(frame[TTL]).with(Cutting.ALLOWED)));
  }

  @Override
  public String farHost(int n) {
    return "198.51.100." + (1 + n % 250);
  }

  @Override
  public String mac(String prefix, String address) {
    return prefix + ":" + HexFormat.ofDelimiter(":").formatHex(bytes(address));
  }

  private static byte[] icmp(int type, int code, int rest, byte[] data) {
    var body = ByteBuffer.allocate(ICMP_HEADER + data.length);
    body.putInt(type << 24 | code << 16).putInt(rest).put(data);
    return body.putChar(2, checksum(body.array(), 0, body.limit(), 0)).array();
  }

  private static char checksum(byte[] bytes, int from, int to, int start) {
    int sum = start;
    for (int at = from; at < to; at += 2) {
      sum += (bytes[at] & 0xff) << 8 | (at + 1 < to ? bytes[at + 1] & 0xff : 0);
      sum = (sum & 0xffff) + (sum >>> 16);
    }
    return (char) ~sum;
  }

  private static int word(byte[] frame, int at) {
    return ByteBuffer.wrap(frame).getChar(at);
  }

  private static byte[] bytes(String address) {
    return InetAddress.ofLiteral(address).getAddress();
  }

  private static byte[] macBytes(String mac) {
    return HexFormat.ofDelimiter(":").parseHex(mac);
  }
}
