package dev.tern.config.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.config.table.CacheLines;
import dev.tern.config.table.TaggedIndex;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.model.ResourceCodec;
import dev.tern.node.ArrayBuf;
import dev.tern.node.Wire;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Some of a tenant's {@link Records}, in one array. Each has a row, which stays the same until it
 * is removed. A free row keeps its room, so a resource that is rewritten mostly lands where it was.
 */
final class RecordPage {
  private static final int NONE = -1;

  /** Shorter lists are sorted each time. */
  private static final int LONG_LIST = 64;

  private record Sorted(Kind kind, IntList rows) {}

  private static final int ALIGNMENT = 4;
  private static final int ALWAYS_ALLOWED = 8 << 10;
  private static final int WIDTH = 3;
  private static final int ROOM = 1;
  private static final int LENGTH = 2;
  private static final byte[] NO_BYTES = {};
  private static final int[] NO_ROWS = {};

  private byte[] bytes = NO_BYTES;
  private int used;

  /** The lengths of the records, summed. */
  private int held;

  /** For each row its start, room and length. A free row's length is {@code -2 - nextFreeRow}. */
  private int[] rows = NO_ROWS;

  private int rowCount;
  private int free = NONE;
  private int size;

  /** That of the records which may write to it. */
  final long edition;

  /** The last long list. Readers may race to set it. */
  private @Nullable Sorted sorted;

  RecordPage(long edition) {
    this.edition = edition;
  }

  RecordPage copy(long writer) {
    var copy = new RecordPage(writer);
    copy.sorted = sorted;
    copy.bytes = bytes.clone();
    copy.rows = rows.clone();
    copy.used = used;
    copy.held = held;
    copy.rowCount = rowCount;
    copy.free = free;
    copy.size = size;
    return copy;
  }

  int size() {
    return size;
  }

  int add(byte[] record, int start, int length) {
    int row = free;
    if (row == NONE) {
      if (WIDTH * rowCount == rows.length) {
        rows = Arrays.copyOf(rows, WIDTH * (rowCount + rowCount / 4 + 6));
      }
      row = rowCount++;
    } else {
      free = -2 - rows[WIDTH * row + LENGTH];
    }
    size++;
    sorted = null;
    set(row, record, start, length);
    return row;
  }

  void set(int row, byte[] record, int start, int length) {
    int at = WIDTH * row;
    held += length - Math.max(0, rows[at + LENGTH]);
    if (length > rows[at + ROOM] || 2 * length < rows[at + ROOM]) {
      rows[at + LENGTH] = 0;
      int room = room(length);
      if (used + room > bytes.length) {
        repack(room, 6);
      }
      rows[at] = used;
      rows[at + ROOM] = room;
      used += room;
    }
    rows[at + LENGTH] = length;
    System.arraycopy(record, start, bytes, rows[at], length);
  }

  void remove(int row) {
    held -= rows[WIDTH * row + LENGTH];
    rows[WIDTH * row + LENGTH] = -2 - free;
    free = row;
    size--;
    sorted = null;
    if (bytes.length > 4L * held + ALWAYS_ALLOWED) {
      shrink();
    }
  }

  /** Gives back the memory of a tenant that was much larger. Low rows are then used first. */
  private void shrink() {
    while (rowCount > 0 && rows[WIDTH * (rowCount - 1) + LENGTH] < 0) {
      rowCount--;
    }
    rows = Arrays.copyOf(rows, WIDTH * rowCount);
    free = NONE;
    for (int row = rowCount - 1; row >= 0; row--) {
      if (rows[WIDTH * row + LENGTH] < 0) {
        rows[WIDTH * row + LENGTH] = -2 - free;
        free = row;
      }
    }
    repack(0, 2);
  }

  /** The bytes that its arrays take. */
  int footprint() {
    return bytes.length + Integer.BYTES * rows.length;
  }

  /** For a {@code LookAhead}. */
  long touch(boolean content) {
    return content
        ? CacheLines.touch(bytes, used) + CacheLines.touch(rows)
        : bytes.length + rows.length;
  }

  /** Makes room for so many more records, of so many bytes in all. */
  void reserve(int count, int length) {
    int room = length + count * (2 * ALIGNMENT - 1);
    if (used + room > bytes.length) {
      repack(room, used == 0 ? Integer.MAX_VALUE : 2);
    }
    if (WIDTH * (rowCount + count) > rows.length) {
      rows = Arrays.copyOf(rows, WIDTH * (rowCount + rowCount / 4 + count + 2));
    }
  }

  /** Drops the holes, and leaves room for some bytes and for a part of the rest again. */
  private void repack(int more, int part) {
    int live = more;
    for (int at = 0; at < WIDTH * rowCount; at += WIDTH) {
      live += rows[at + LENGTH] > 0 ? room(rows[at + LENGTH]) : 0;
    }
    byte[] packed = new byte[live + Math.max(live / part, 192)];
    used = 0;
    for (int at = 0; at < WIDTH * rowCount; at += WIDTH) {
      int length = rows[at + LENGTH];
      rows[at + ROOM] = length > 0 ? room(length) : 0;
      if (length > 0) {
        System.arraycopy(bytes, rows[at], packed, used, length);
        rows[at] = used;
        used += rows[at + ROOM];
      }
    }
    bytes = packed;
  }

  /** With a little to spare, since the names and numbers of ports differ in length. */
  private static int room(int length) {
    return (length + 2 * ALIGNMENT - 1) & -ALIGNMENT;
  }

  void forEach(IntConsumer action) {
    for (int row = 0; row < rowCount; row++) {
      if (rows[WIDTH * row + LENGTH] > 0) {
        action.accept(row);
      }
    }
  }

  void pass(int row, Records.Sink sink) {
    sink.accept(bytes, rows[WIDTH * row], rows[WIDTH * row + LENGTH]);
  }

  Resource resource(int row) {
    int start = rows[WIDTH * row];
    return ResourceCodec.read(
        ArrayBuf.of(bytes).setIndex(start, start + rows[WIDTH * row + LENGTH]));
  }

  boolean isOf(int row, Kind kind) {
    return bytes[rows[WIDTH * row]] == kind.id();
  }

  Kind kind(int row) {
    return Kind.withId(bytes[rows[WIDTH * row]]);
  }

  int key(int row) {
    return numberAt(bytes, after(rows[WIDTH * row] + 1));
  }

  String name(int row) {
    int at = nameAt(row);
    return new String(bytes, after(at), numberAt(bytes, at), UTF_8);
  }

  long revision(int row) {
    int at = nameAt(row);
    return Wire.readVarLong(ArrayBuf.of(bytes).readerIndex(after(at) + numberAt(bytes, at)));
  }

  /** The rows of one kind, in the order of their names. */
  IntList inOrder(Kind kind) {
    Sorted last = sorted;
    if (last != null && last.kind == kind) {
      return last.rows;
    }
    var found = new IntArrayList();
    var names = new String[rowCount];
    forEach(
        row -> {
          if (isOf(row, kind)) {
            found.add(row);
            names[row] = name(row);
          }
        });
    found.unstableSort((int one, int other) -> names[one].compareTo(names[other]));
    if (found.size() > LONG_LIST) {
      sorted = new Sorted(kind, found);
    }
    return found;
  }

  long hashOfName(int row) {
    int at = nameAt(row);
    return TaggedIndex.HASHER.hashBytesToLong(bytes, after(at), numberAt(bytes, at));
  }

  boolean isCalled(int row, byte[] name) {
    int at = nameAt(row);
    int from = after(at);
    return Arrays.equals(bytes, from, from + numberAt(bytes, at), name, 0, name.length);
  }

  private int nameAt(int row) {
    return after(after(rows[WIDTH * row] + 1));
  }

  /** The place after the number that begins here. */
  private int after(int number) {
    int at = number;
    while (bytes[at] < 0) {
      at++;
    }
    return at + 1;
  }

  /** The tenant of the record that begins here. */
  static int tenantAt(byte[] bytes, int start) {
    return numberAt(bytes, start + 1);
  }

  private static int numberAt(byte[] bytes, int start) {
    int value = 0;
    for (int at = start, shift = 0; ; at++, shift += 7) {
      value |= (bytes[at] & 0x7f) << shift;
      if (bytes[at] >= 0) {
        return value;
      }
    }
  }
}
