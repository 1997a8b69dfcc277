package dev.tern.openflow;

/** A run of a field's bits. Offset 0 is the least significant bit. */
public record Slice(MatchField field, int offset, int bits) {
  public Slice {
    if (offset < 0 || bits < 1 || offset + bits > field.bits()) {
      throw new IllegalArgumentException(field.text + " has no " + bits + " bits from " + offset);
    }
  }

  /** The slice's bits, in their place in the field. */
  public long mask() {
    return place(bits >= Long.SIZE ? -1L : (1L << bits) - 1);
  }

  /** Shifts a value to the slice's place in the field. */
  public long place(long value) {
    if (offset + bits > Long.SIZE || (bits < Long.SIZE && value >>> bits != 0)) {
      throw new IllegalArgumentException(value + " does not fit " + this);
    }
    return value << offset;
  }
}
