package dev.tern.model;

import dev.tern.model.IpAddress.Family;
import io.netty.buffer.ByteBuf;
import java.util.Comparator;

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

  public Cidr {
    if (prefix < 0 || prefix > first.family().bits() || !first.truncated(prefix).equals(first)) {
      throw new IllegalArgumentException("not a range: " + first + "/" + prefix);
    }
  }

  public Cidr(int base, int prefix) {
    this(IpAddress.v4(base), prefix);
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

  public boolean overlaps(Cidr other) {
    return contains(other.first) || other.contains(first);
  }

  @Override
  public String toString() {
    return first + "/" + prefix;
  }

  /** Only IPv4 ranges are stored. */
  public ByteBuf writeTo(ByteBuf out) {
    return out.writeInt(base()).writeByte(prefix);
  }

  public static Cidr read(ByteBuf in) {
    return new Cidr(in.readInt(), in.readByte());
  }
}
