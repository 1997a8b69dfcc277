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

  static void write(ByteBuf out, MatchField field, long value, long mask) {
    int bytes = field.bytes();
    if (field.isExact(mask)) {
      writeNumber(out.writeInt(header(field)), bytes, value);
    } else {
      writeNumber(out.writeInt(field.id << 9 | 0x100 | 2 * bytes), bytes, value);
      writeNumber(out, bytes, mask);
    }
  }

  /** Reads a header, a value and perhaps a mask. */
  static Match.Term read(ByteBuf in) {
    int header = in.readInt();
    MatchField field = field(header);
    long value = readNumber(in, field.bytes());
    if ((header & 0x100) != 0) {
      long mask = readNumber(in, field.bytes()) & field.fullMask();
      return new Match.Term(field, value & mask, mask);
    }
    OpenFlowException.unless(field.isExact(field.fullMask()), "all 128 bits of a label are used");
    return new Match.Term(field, value, field.fullMask());
  }

  static MatchField field(int header) {
    MatchField field = ById.FIELDS.get(header >>> 9);
    if (field == null || (header & 0xff) != field.bytes() << (header >>> 8 & 1)) {
      throw new OpenFlowException("unknown field 0x" + Integer.toHexString(header));
    }
    return field;
  }

  private static void writeNumber(ByteBuf out, int bytes, long value) {
    switch (bytes) {
      case 1 -> out.writeByte((int) value);
      case 2 -> out.writeShort((int) value);
      case 4 -> out.writeInt((int) value);
      case 6 -> out.writeShort((int) (value >>> 32)).writeInt((int) value);
      case 8 -> out.writeLong(value);
      default -> out.writeLong(0).writeLong(value);
    }
  }

  private static long readNumber(ByteBuf in, int bytes) {
    return switch (bytes) {
      case 1 -> in.readUnsignedByte();
      case 2 -> in.readUnsignedShort();
      case 4 -> in.readUnsignedInt();
      case 6 -> (long) in.readUnsignedShort() << 32 | in.readUnsignedInt();
      case 8 -> in.readLong();
      default -> {
        OpenFlowException.unless(in.readLong() == 0, "the high half of a label is used");
        yield in.readLong();
      }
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
