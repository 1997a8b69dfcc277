package dev.tern.model;

import io.netty.buffer.ByteBuf;

/** An IPv4 range. The bits of {@code base} past the prefix are zero. */
public record Cidr(int base, int prefix) {
  public Cidr {
    if (prefix < 0 || prefix > Integer.SIZE || (base & ~mask(prefix)) != 0) {
      throw new IllegalArgumentException("not a range: " + Addresses.ip(base) + "/" + prefix);
    }
  }

  /** The range with this prefix length that holds the address. */
  public static Cidr around(int ip, int prefix) {
    return new Cidr(ip & mask(prefix), prefix);
  }

  private static int mask(int prefix) {
    return (int) (-1L << (Integer.SIZE - prefix));
  }

  public int mask() {
    return mask(prefix);
  }

  /** The number of addresses, the first and last included. */
  public long size() {
    return 1L << (Integer.SIZE - prefix);
  }

  public boolean contains(int ip) {
    return (ip & mask()) == base;
  }

  /** Whether the address is in the range, and is neither its first nor its last. */
  public boolean hasHost(int ip) {
    return contains(ip) && ip != base && ip != (base | ~mask());
  }

  public boolean overlaps(Cidr other) {
    return contains(other.base) || other.contains(base);
  }

  @Override
  public String toString() {
    return Addresses.ip(base) + "/" + prefix;
  }

  public ByteBuf writeTo(ByteBuf out) {
    return out.writeInt(base).writeByte(prefix);
  }

  public static Cidr read(ByteBuf in) {
    return new Cidr(in.readInt(), in.readByte());
  }
}
