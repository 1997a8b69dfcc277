package dev.tern.input.event;

import java.util.Base64;
import java.util.BitSet;

/** Numbers from 1 up in Elias's gamma code, in which small ones are short, as text for a URL. */
final class GammaCode {
  private final BitSet bits;
  private int at;

  /** For writing. */
  GammaCode() {
    bits = new BitSet();
  }

  /** For reading. It and its reads throw an {@link IllegalArgumentException} for a damaged text. */
  GammaCode(String text) {
    bits = BitSet.valueOf(Base64.getUrlDecoder().decode(text));
  }

  static int bitsOf(long number) {
    return 2 * (Long.SIZE - Long.numberOfLeadingZeros(number)) - 1;
  }

  int written() {
    return at;
  }

  boolean hasMore() {
    return at < bits.length();
  }

  /** A number must follow, since zeros at the end are not kept. */
  void writeFlag(boolean flag) {
    bits.set(at++, flag);
  }

  boolean readFlag() {
    return bits.get(at++);
  }

  void write(long number) {
    int highest = bitsOf(number) / 2;
    at += highest;
    for (int bit = highest; bit >= 0; bit--) {
      writeFlag((number >>> bit & 1) != 0);
    }
  }

  long read() {
    int highest = bits.nextSetBit(at) - at;
    if (highest < 0 || highest >= Long.SIZE - 1) {
      throw new IllegalArgumentException("not a number");
    }
    at += highest;
    long number = 0;
    for (int bit = highest; bit >= 0; bit--) {
      number = number << 1 | (readFlag() ? 1 : 0);
    }
    return number;
  }

  @Override
  public String toString() {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bits.toByteArray());
  }
}
