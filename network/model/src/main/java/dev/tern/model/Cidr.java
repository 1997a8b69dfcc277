package dev.tern.model;

import dev.tern.model.IpAddress.Family;
import io.netty.buffer.ByteBuf;
import java.util.Comparator;
import java.util.List;

/**
 * A range of either family. The bits of {@code first} past the prefix are zero. An address that is
 * given or returned as an {@code int} is IPv4.
 */
public record Cidr(IpAddress first, int prefix) {
  /** The order in which ranges are stored. It takes an IPv4 address as a signed number. */
  public static final Comparator<Cidr> ORDER =
      Comparator.comparing(Cidr::family)
          .thenComparingLong(range -> range.first.high())
          .thenComparingLong(
              range -> range.family() == Family.IPV4 ? range.base() : range.first.low())
          .thenComparingInt(Cidr::prefix);

  public static final Cidr LINK_LOCAL = new Cidr(IpAddress.v6(0xfe80L << 48, 0), 10);

  public static final Cidr MULTICAST6 = new Cidr(IpAddress.v6(0xffL << 56, 0), 8);

  /** No IPv6 packet from or to these passes. The first has the loopback and the mapped IPv4. */
  public static final List<Cidr> UNROUTED =
      List.of(new Cidr(IpAddress.v6(0, 0), 64), LINK_LOCAL, MULTICAST6);

  /** IPv6's global unicast addresses. */
  public static final Cidr GLOBAL6 = new Cidr(IpAddress.v6(1L << 61, 0), 3);

  /** Stored where an IPv4 range has its prefix. */
  private static final int V6_FOLLOWS = -1;

  public Cidr {
    if (prefix < 0 || prefix > first.family().bits() || !first.truncated(prefix).equals(first)) {
      throw new IllegalArgumentException("not a range: " + first + "/" + prefix);
    }
  }

  public Cidr(int base, int prefix) {
    this(IpAddress.v4(base), prefix);
  }

  /** The range of one address. */
  public static Cidr of(IpAddress ip) {
    return new Cidr(ip, ip.family().bits());
  }

  /** The range with this prefix length that holds the address. */
  public static Cidr around(IpAddress ip, int prefix) {
    return new Cidr(ip.truncated(prefix), prefix);
  }

  public static Cidr around(int ip, int prefix) {
    return around(IpAddress.v4(ip), prefix);
  }

  public Family family() {
    return first.family();
  }

  /** Whether it holds only one address. */
  public boolean single() {
    return prefix == family().bits();
  }

  /** The address of an IPv6 /64 that has this low half. */
  public IpAddress host(long id) {
    return IpAddress.v6(first.high(), id);
  }

  /** The first address of an IPv4 range. */
  public int base() {
    return first.toInt();
  }

  /** The mask of an IPv4 range. */
  public int mask() {
    return (int) -size();
  }

  /** The number of addresses of an IPv4 range, the first and last included. */
  public long size() {
    if (family() != Family.IPV4) {
      throw new IllegalStateException(this + " is not IPv4");
    }
    return 1L << (Integer.SIZE - prefix);
  }

  public boolean contains(IpAddress ip) {
    return ip.family() == family() && ip.truncated(prefix).equals(first);
  }

  public boolean contains(int ip) {
    return contains(IpAddress.v4(ip));
  }

  /** Whether the address is in the range, and is neither its first nor its last. */
  public boolean hasHost(int ip) {
    return contains(ip) && ip != base() && ip != (base() | ~mask());
  }

  public boolean covers(Cidr other) {
    return prefix <= other.prefix && contains(other.first);
  }

  public boolean overlaps(Cidr other) {
    return contains(other.first) || other.contains(first);
  }

  @Override
  public String toString() {
    return first + "/" + prefix;
  }

  public ByteBuf writeTo(ByteBuf out) {
    return first.isV6()
        ? first.writeTo(out.writeInt(prefix).writeByte(V6_FOLLOWS))
        : out.writeInt(base()).writeByte(prefix);
  }

  public static Cidr read(ByteBuf in) {
    int number = in.readInt();
    int prefix = in.readByte();
    return prefix == V6_FOLLOWS
        ? new Cidr(IpAddress.read(Family.IPV6, in), number)
        : new Cidr(number, prefix);
  }
}
