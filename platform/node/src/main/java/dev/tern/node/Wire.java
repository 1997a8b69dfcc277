package dev.tern.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The pieces of Tern's binary formats. A frame is a 32-bit length that counts itself, a type byte
 * and a body. Readers never allocate more than the buffer holds.
 */
public final class Wire {
  private Wire() {}

  /** Appends one frame. */
  public static ByteBuf frame(ByteBuf out, int type, Consumer<ByteBuf> body) {
    int start = out.writerIndex();
    body.accept(out.writeInt(0).writeByte(type));
    return out.setInt(start, out.writerIndex() - start);
  }

  /** Sends one frame. */
  public static void send(Link link, int type, Consumer<ByteBuf> body) {
    link.send(frame(link.buffer(128), type, body));
  }

  /** Returns what the writer wrote. */
  public static byte[] toBytes(Consumer<ByteBuf> writer) {
    ArrayBuf out = ArrayBuf.empty(128);
    writer.accept(out);
    return out.toBytes();
  }

  /** Writes seven bits to a byte, low bits first. */
  public static void writeVarLong(ByteBuf out, long value) {
    if (out instanceof ArrayBuf array) {
      array.writeVarLong(value);
      return;
    }
    while ((value & ~0x7fL) != 0) {
      out.writeByte((int) (value & 0x7f) | 0x80);
      value >>>= 7;
    }
    out.writeByte((int) value);
  }

  public static long readVarLong(ByteBuf in) {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = in instanceof ArrayBuf array ? array.readByte() : in.readByte();
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new ProtocolException("a number does not end");
  }

  /** Reads a number from 0 to {@link Integer#MAX_VALUE}. */
  public static int readVarInt(ByteBuf in) {
    long value = readVarLong(in);
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new ProtocolException("a number is out of range: " + value);
    }
    return (int) value;
  }

  /** Reads a count of things that each take at least a byte. */
  public static int readCount(ByteBuf in) {
    int count = readVarInt(in);
    if (count > in.readableBytes()) {
      throw new ProtocolException("a count of " + count + " runs past the end");
    }
    return count;
  }

  public static void writeBytes(ByteBuf out, byte[] bytes) {
    writeVarLong(out, bytes.length);
    out.writeBytes(bytes, 0, bytes.length);
  }

  public static byte[] readBytes(ByteBuf in) {
    byte[] bytes = new byte[readCount(in)];
    in.readBytes(bytes);
    return bytes;
  }

  public static void writeString(ByteBuf out, String text) {
    if (!(out instanceof ArrayBuf array && array.writeIfShortAscii(text))) {
      writeBytes(out, text.getBytes(UTF_8));
    }
  }

  public static String readString(ByteBuf in) {
    return in.readString(readCount(in), UTF_8);
  }

  public static <T> void writeList(ByteBuf out, Collection<T> items, BiConsumer<ByteBuf, T> item) {
    writeVarLong(out, items.size());
    for (T each : items) {
      item.accept(out, each);
    }
  }

  /** What {@link #writeList} would with {@link #writeVarLong}, with no call for each. */
  public static void writeNumbers(ByteBuf out, List<Integer> numbers) {
    int count = numbers.size();
    writeVarLong(out, count);
    for (int i = 0; i < count; i++) {
      writeVarLong(out, numbers.get(i));
    }
  }

  public static <T> List<T> readList(ByteBuf in, Function<ByteBuf, T> item) {
    int count = readCount(in);
    List<T> items = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      items.add(item.apply(in));
    }
    return items;
  }

  public static void writeNumbersByName(ByteBuf out, Map<String, Long> numbers) {
    Wire.writeList(
        out,
        new TreeMap<>(numbers).entrySet(),
        (to, each) -> Wire.writeString(to.writeLong(each.getValue()), each.getKey()));
  }

  public static Map<String, Long> readNumbersByName(ByteBuf in) {
    Map<String, Long> numbers = new TreeMap<>();
    for (int left = Wire.readCount(in); left > 0; left--) {
      long number = in.readLong();
      numbers.put(Wire.readString(in), number);
    }
    return numbers;
  }
}
