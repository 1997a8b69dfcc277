package dev.tern.system.model.features;

import static dev.tern.system.model.Intent.text;

import dev.tern.system.model.Packet;
import dev.tern.system.model.Packet.Cutting;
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
final class Ipv4 extends Ip {
  private static final int TYPE = 0x0800;

  private static final int HEADER = 20;
  private static final int BODY = IP + HEADER;
  private static final int ID = IP + 4;
  private static final int FLAGS = IP + 6;
  private static final int TTL = IP + 8;
  private static final int DONT_FRAGMENT = 0x4000;
  private static final int MORE_FRAGMENTS = 0x2000;
  private static final int OFFSET = 0x1fff;

  private static final int ICMP = 1;

  private static final int ECHO_REQUEST = 8;
  private static final int UNREACHABLE = 3;
  private static final int PORT_UNREACHABLE = 3;
  private static final int FRAGMENTATION_NEEDED = 4;

  Ipv4() {
    super(new Icmp(ICMP, ECHO_REQUEST, 0, UNREACHABLE, PORT_UNREACHABLE, false));
  }

  @Override
  public String name() {
    return "IPv4";
  }

  @Override
  public int weight() {
    return 3;
  }

  @Override
  public String like(String ipv4) {
    return ipv4;
  }

  @Override
  public boolean has(String address) {
    return !address.contains(":");
  }

  @Override
  public String gateway(JsonNode subnet) {
    return text(subnet, "gateway_ip");
  }

  @Override
  public boolean isCutOnTheWay() {
    return true;
  }

  @Override
  public List<String> unrouted() {
    return List.of();
  }

  @Override
  public String field(String name) {
    return name;
  }

  @Override
  public boolean covers(JsonNode rule) {
    return !text(rule, "family").equals("ipv6");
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

  @Override
  byte[] whole(Packet packet) {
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
    Packet error =
        sent.answer(new Complaint(this, UNREACHABLE, FRAGMENTATION_NEEDED, mtu, inner, quoted));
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
}
