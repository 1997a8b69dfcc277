package dev.tern.openflow;

import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.Map;

/**
 * Fields on the wire. A header is 16 bits of class, 7 of field (together, the id), a bit that says
 * a mask follows the value, and 8 bits of payload length.
 */
final class Oxm {
  private Oxm() {}

  static int legacy(int number) {
    return number;
  }

  static int nicira(int number) {
    return 0x0001 << 7 | number;
  }

  static int basic(int number) {
    return 0x8000 << 7 | number;
  }

  static int packetRegister(int number) {
    return 0x8001 << 7 | number;
  }

  /** The header that names a field without a mask. */
  static int header(MatchField field) {
    return field.id << 9 | field.bytes();
  }

  static void write(ByteBuf out, Match.Term term) {
    MatchField field = term.field();
    int bytes = field.bytes();
    boolean exact = term.isExact();
    out.writeInt(exact ? header(field) : field.id << 9 | 0x100 | 2 * bytes);
    writeNumber(out, bytes, term.highValue(), term.value());
    if (!exact) {
      writeNumber(out, bytes, term.highMask(), term.mask());
    }
  }

  /** Reads a header, a value and perhaps a mask. */
  static Match.Term read(ByteBuf in) {
    int header = in.readInt();
    MatchField field = field(header);
    boolean masked = (header & 0x100) != 0;
    if (field.wide()) {
      return new Match.Term(field, readBits(in), masked ? readBits(in) : Bits.ALL);
    }
    long value = readNumber(in, field.bytes());
    long mask = masked ? readNumber(in, field.bytes()) & field.fullMask() : field.fullMask();
    return new Match.Term(field, masked ? value & mask : value, mask);
  }

  private static Bits readBits(ByteBuf in) {
    return new Bits(in.readLong(), in.readLong());
  }

  static MatchField field(int header) {
    MatchField field = ById.FIELDS.get(header >>> 9);
    if (field == null || (header & 0xff) != field.bytes() << (header >>> 8 & 1)) {
      throw new OpenFlowException("unknown field 0x" + Integer.toHexString(header));
    }
    return field;
  }

  private static void writeNumber(ByteBuf out, int bytes, long high, long value) {
    switch (bytes) {
      case 1 -> out.writeByte((int) value);
      case 2 -> out.writeShort((int) value);
      case 4 -> out.writeInt((int) value);
      case 6 -> out.writeShort((int) (value >>> 32)).writeInt((int) value);
      case 8 -> out.writeLong(value);
      default -> out.writeLong(high).writeLong(value);
    }
  }

  private static long readNumber(ByteBuf in, int bytes) {
    return switch (bytes) {
      case 1 -> in.readUnsignedByte();
      case 2 -> in.readUnsignedShort();
      case 4 -> in.readUnsignedInt();
      case 6 -> (long) in.readUnsignedShort() << 32 | in.readUnsignedInt();
      default -> in.readLong();
    };
  }

  /**
   * A class of its own, because {@link MatchField} calls {@link Oxm} while it is being initialised.
   */
  private static final class ById {
    static final Map<Integer, MatchField> FIELDS = new HashMap<>();

    static {
      for (MatchField field : MatchField.values()) {
        FIELDS.put(field.id, field);
        FIELDS.put(field.olderId, field);
      }
    }
  }
}
