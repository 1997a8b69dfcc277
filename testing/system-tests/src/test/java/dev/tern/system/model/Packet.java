package dev.tern.system.model;

/**
 * A datagram of any family, with the MACs of its frames.
 *
 * @param serial tells it from all others. No switch changes it
 */
public record Packet(
    Family family, End from, End to, int ttl, int serial, Cutting cutting, Body body) {
  public static final int TTL = 64;

  public record End(String mac, String address) {
    public End withMac(String other) {
      return new End(other, address);
    }
  }

  /**
   * How it is cut into fragments.
   *
   * @param allowed whether a router may cut it into fragments
   * @param at the size of the fragments that its sender makes, or 0
   * @param reordered whether those are sent out of order
   */
  public record Cutting(boolean allowed, int at, boolean reordered) {
    public static final Cutting FORBIDDEN = new Cutting(false, 0, false);
    public static final Cutting ALLOWED = new Cutting(true, 0, false);
  }

  /** What follows the network header. */
  public interface Body {
    int protocol();

    byte[] bytes(Packet carrier);

    /** Whether a switch that knows nothing of its connection can take it for a first packet. */
    default boolean opens() {
      return true;
    }

    /** Whether it starts a connection, and so shows who the opener is. */
    default boolean starts() {
      return false;
    }

    /** Whether only a tracker that has seen all of its connection must believe it. */
    default boolean fragile() {
      return false;
    }

    /** Whether it tells of another packet, and is no part of the exchange. */
    default boolean isError() {
      return false;
    }

    /** Whether an outside address may give it another source port, as its own is taken. */
    default boolean mayBeRenumbered() {
      return false;
    }

    /** Itself, with the source port that these bytes have. */
    default Body renumberedAs(byte[] heard) {
      return this;
    }

    /** The protocol and port of its connection, at its sender or else at its receiver. */
    default Service end(boolean sender) {
      return new Service("", -1);
    }

    /** Itself, with another port at that end. */
    default Body withPort(boolean sender, int port) {
      return this;
    }

    /** The address of its connection's other end, for its receiver. */
    default String peer(Packet carrier) {
      return carrier.from.address;
    }

    /** What becomes of it when its carrier's addresses are translated to these. */
    default Body translated(Packet before, String source, String destination) {
      return this;
    }
  }

  public Packet(Family family, End from, End to, Body body) {
    this(family, from, to, TTL, 0, Cutting.FORBIDDEN, body);
  }

  public Packet framed(String source, String destination) {
    return new Packet(
        family, from.withMac(source), to.withMac(destination), ttl, serial, cutting, body);
  }

  public Packet between(String source, String destination) {
    return new Packet(
        family,
        new End(from.mac, source),
        new End(to.mac, destination),
        ttl,
        serial,
        cutting,
        body.translated(this, source, destination));
  }

  public Packet withTtl(int other) {
    return new Packet(family, from, to, other, serial, cutting, body);
  }

  public Packet numbered(int other) {
    return new Packet(family, from, to, ttl, other, cutting, body);
  }

  public Packet with(Cutting other) {
    return new Packet(family, from, to, ttl, serial, other, body);
  }

  public Packet with(Body other) {
    return new Packet(family, from, to, ttl, serial, cutting, other);
  }

  /** What its receiver sends back. */
  public Packet answer(Body answer) {
    return new Packet(family, to, from, answer);
  }

  public int length() {
    return family.headerLength() + body.bytes(this).length;
  }

  /** The length of the longest piece that its sender sends. */
  public int longestPiece() {
    return cutting.at > 0 ? cutting.at : length();
  }

  @Override
  public String toString() {
    return "%s > %s %s, %d bytes%s%s"
        .formatted(
            from.address,
            to.address,
            body,
            length(),
            cutting.at > 0 ? " in pieces of " + cutting.at : "",
            ttl < TTL / 2 ? ", TTL " + ttl : "");
  }
}
