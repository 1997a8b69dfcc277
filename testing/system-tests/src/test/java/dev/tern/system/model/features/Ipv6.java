package dev.tern.system.model.features;

import static dev.tern.system.model.Intent.text;

import dev.tern.pipeline.RandomTenants;
import dev.tern.system.Fabric.Frame;
import dev.tern.system.model.Packet;
import dev.tern.system.model.Packet.Body;
import dev.tern.system.model.Packet.End;
import dev.tern.system.model.World;
import io.netty.util.NetUtil;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** IPv6 and its ICMP. A packet's serial is its flow label. */
@SuppressWarnings("ByteBufferBackingArray") // Every buffer here comes from ByteBuffer.allocate.
final class Ipv6 extends Ip {
  static final int ICMP = 58;
  static final int FRAGMENT = 44;
  private static final int TYPE = 0x86dd;
  private static final int HEADER = 40;
  private static final int BODY = IP + HEADER;
  private static final int LABEL = IP + 2;
  private static final int LENGTH = 4;
  private static final int NEXT = IP + 6;
  private static final int HOPS = IP + 7;
  private static final int SOURCE = IP + 8;
  private static final int ADDRESS = 16;
  private static final int FRAGMENT_HEADER = 8;
  private static final int PACKET_TOO_BIG = 2;

  Ipv6() {
    super(new Icmp(ICMP, 128, 129, 1, 4, true));
  }

  @Override
  public String name() {
    return "IPv6";
  }

  @Override
  public int weight() {
    return 2;
  }

  @Override
  public String field(String name) {
    return name + "6";
  }

  @Override
  public String like(String ipv4) {
    return RandomTenants.ipv6Like(ipv4);
  }

  @Override
  public boolean has(String address) {
    return address.contains(":");
  }

  @Override
  public String gateway(JsonNode subnet) {
    return text(subnet, "cidr6").replace("/64", "1");
  }

  @Override
  public boolean errorsNeedAnAgent() {
    return true;
  }

  @Override
  public boolean isCutOnTheWay() {
    return false;
  }

  @Override
  public List<String> unrouted() {
    return List.of("::/64", "fe80::/10", "ff00::/8");
  }

  @Override
  public boolean covers(JsonNode rule) {
    return text(rule, "family").equals("ipv6");
  }

  @Override
  public int headerLength() {
    return HEADER;
  }

  @Override
  public List<byte[]> frames(Packet packet) {
    byte[] body = packet.body().bytes(packet);
    int each =
        packet.cutting().at() > 0 ? packet.cutting().at() - HEADER - FRAGMENT_HEADER : body.length;
    return IntStream.iterate(0, from -> from < body.length, from -> from + each)
        .mapToObj(
            from -> frame(packet, body, from, Math.min(body.length, from + each), packet.serial()))
        .toList();
  }

  @Override
  byte[] whole(Packet packet) {
    byte[] body = packet.body().bytes(packet);
    return frame(packet, body, 0, body.length, 0);
  }

  private static byte[] frame(Packet packet, byte[] body, int from, int to, int id) {
    boolean cut = to - from < body.length;
    int length = to - from + (cut ? FRAGMENT_HEADER : 0);
    int protocol = packet.body().protocol();
    var frame = ByteBuffer.allocate(BODY + length);
    frame.put(macBytes(packet.to().mac())).put(macBytes(packet.from().mac())).putChar((char) TYPE);
    frame.putInt(6 << 28 | packet.serial());
    frame.putInt(length << 16 | (cut ? FRAGMENT : protocol) << 8 | (packet.ttl() & 0xff));
    frame.put(bytes(packet.from().address())).put(bytes(packet.to().address()));
    if (cut) {
      frame.putInt(protocol << 24 | from | (to < body.length ? 1 : 0)).putInt(id);
    }
    return frame.put(body, from, to - from).array();
  }

  /**
   * The kernel gives a datagram that it has joined another id, and cuts it no smaller than the
   * least MTU.
   */
  @Override
  public Optional<Piece> piece(Packet packet, byte[] frame, int longest) {
    boolean cut = carries(frame, FRAGMENT);
    if (frame.length <= BODY
        || frame.length - IP > Math.max(longest, World.LEAST_MTU)
        || cut != (packet.cutting().at() > 0)) {
      return Optional.empty();
    }
    byte[] body = packet.body().bytes(packet);
    int from = cut ? word(frame, BODY + 2) & -UNIT : 0;
    int to = from + frame.length - BODY - (cut ? FRAGMENT_HEADER : 0);
    int id = cut ? ByteBuffer.wrap(frame).getInt(BODY + 4) : 0;
    return Optional.of(new Piece(from, to, body.length))
        .filter(_ -> to <= body.length && Arrays.equals(frame, frame(packet, body, from, to, id)));
  }

  /** Whether a frame is IPv6, with at least eight bytes of this protocol. */
  static boolean carries(byte[] frame, int protocol) {
    return frame.length >= BODY + UNIT && word(frame, IP - 2) == TYPE && frame[NEXT] == protocol;
  }

  static End sender(byte[] frame) {
    return new End(HexFormat.ofDelimiter(":").formatHex(frame, 6, 12), address(frame, SOURCE));
  }

  static String address(byte[] bytes, int at) {
    return NetUtil.bytesToIpAddress(bytes, at, ADDRESS);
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
        word(frame, LABEL) == 0 && carries(frame, ICMP) && frame[BODY] == PACKET_TOO_BIG;
    return OptionalInt.of(word(frame, LABEL + (quotes ? HEADER + ICMP_HEADER : 0)));
  }

  /** What a router on the way sends, which may have any address. */
  Body tooBig(Packet quoted) {
    return new Complaint(this, PACKET_TOO_BIG, 0, World.LEAST_MTU, quoted, quoted.length());
  }

  /**
   * It comes from the packet's destination. Only the two hop limits, how much it quotes, and the
   * quoted length of a datagram that was cut are free.
   */
  @Override
  public boolean tellsOfMtu(Packet sent, int mtu, byte[] frame) {
    int quoted = frame.length - BODY - ICMP_HEADER;
    if (quoted < HEADER + UNIT || frame.length - IP > World.LEAST_MTU) {
      return false;
    }
    Packet inner = sent.withTtl(frame[HOPS + HEADER + ICMP_HEADER]);
    byte[] quote = Arrays.copyOfRange(whole(inner), IP, IP + quoted);
    if (sent.cutting().at() > 0) {
      ByteBuffer.wrap(quote).put(LENGTH, frame, BODY + ICMP_HEADER + LENGTH, Short.BYTES);
    }
    // The outside does not keep up with the routers' MACs.
    String mac =
        sent.to().mac().startsWith(ExternalNetwork.OUTSIDE_MACS)
            ? sender(frame).mac()
            : sent.to().mac();
    Packet error = sent.framed(sent.from().mac(), mac).answer(tooBig(inner)).withTtl(frame[HOPS]);
    byte[] body = message(error, PACKET_TOO_BIG, 0, mtu, quote);
    return Arrays.equals(frame, frame(error, body, 0, body.length, 0));
  }

  /** Later fragments do not show their protocol, so a router sends them back like a ping's. */
  @Override
  public Optional<List<Frame>> overhear(World world, Frame frame) {
    byte[] bytes = frame.bytes();
    boolean echoed =
        carries(bytes, FRAGMENT)
            && word(bytes, BODY + 2) >= UNIT
            && world.ledger().wasSentAt(word(bytes, LABEL), frame.plug())
            && world
                .view(frame.plug().switchName())
                .all("subnet")
                .map(this::gateway)
                .anyMatch(sender(bytes).address()::equals);
    return echoed ? Optional.of(List.of()) : Optional.empty();
  }

  @Override
  public String farHost(int n) {
    return like("198.51.100." + (1 + n % 250));
  }

  @Override
  public String mac(String prefix, String address) {
    return prefix
        + ":"
        + HexFormat.ofDelimiter(":").formatHex(bytes(address), ADDRESS - 4, ADDRESS);
  }
}
