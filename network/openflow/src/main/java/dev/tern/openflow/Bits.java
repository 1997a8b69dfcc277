package dev.tern.openflow;

import java.util.Objects;

/** The value or mask of a field of 128 bits, such as an IPv6 address. */
public record Bits(long high, long low) {
  public static final int SIZE = 128;
  public static final Bits ALL = new Bits(-1, -1);

  /** The mask of the highest so many bits. */
  public static Bits prefix(int length) {
    Objects.checkIndex(length, SIZE + 1);
    return new Bits(highest(length), highest(length - Long.SIZE));
  }

  private static long highest(int count) {
    return count <= 0 ? 0 : -1L << Math.max(0, Long.SIZE - count);
  }

  public int count() {
    return Long.bitCount(high) + Long.bitCount(low);
  }

  boolean isPrefix() {
    return equals(prefix(count()));
  }
}
