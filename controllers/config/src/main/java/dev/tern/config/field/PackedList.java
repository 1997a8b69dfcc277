package dev.tern.config.field;

import dev.tern.node.ArrayBuf;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * A long list, kept as the log spells it and decoded on each use. Rules take a tenth of the memory
 * so, which matters because a short change can have a quarter of a million in its answer.
 */
final class PackedList<T> extends AbstractList<T> implements RandomAccess {
  /** A list up to this long stays as it is. */
  private static final int SHORT = 16;

  private final ValueType<T> type;
  private final byte[] bytes;
  private final int[] starts;

  private PackedList(ValueType<T> type, byte[] bytes, int[] starts) {
    this.type = type;
    this.bytes = bytes;
    this.starts = starts;
  }

  static <T> List<T> of(List<T> items, ValueType<T> type) {
    if (items.size() <= SHORT || items instanceof PackedList) {
      return items;
    }
    int[] starts = new int[items.size()];
    byte[] bytes =
        Wire.toBytes(
            out -> {
              for (int i = 0; i < starts.length; i++) {
                starts[i] = out.writerIndex();
                type.encode().accept(out, items.get(i));
              }
            });
    return new PackedList<>(type, bytes, starts);
  }

  /** Reads what {@link Wire#writeList} wrote. */
  static <T> List<T> read(ByteBuf in, ValueType<T> type) {
    int from = in.readerIndex();
    int count = Wire.readCount(in);
    if (count <= SHORT) {
      return Wire.readList(in.readerIndex(from), type.decode());
    }
    int first = in.readerIndex();
    int[] starts = new int[count];
    for (int i = 0; i < count; i++) {
      starts[i] = in.readerIndex() - first;
      var _ = type.decode().apply(in);
    }
    return new PackedList<>(
        type, ByteBufUtil.getBytes(in, first, in.readerIndex() - first), starts);
  }

  /** Writes what {@link Wire#writeList} would. */
  static <T> void write(ByteBuf out, List<T> items, ValueType<T> type) {
    if (items instanceof PackedList<T> packed) {
      Wire.writeVarLong(out, packed.size());
      out.writeBytes(packed.bytes);
    } else {
      Wire.writeList(out, items, type.encode());
    }
  }

  @Override
  public T get(int index) {
    return type.decode().apply(ArrayBuf.of(bytes).readerIndex(starts[index]));
  }

  @Override
  public int size() {
    return starts.length;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PackedList<?> that
        ? Arrays.equals(bytes, that.bytes)
        : super.equals(other);
  }

  @Override
  public int hashCode() {
    return super.hashCode();
  }
}
