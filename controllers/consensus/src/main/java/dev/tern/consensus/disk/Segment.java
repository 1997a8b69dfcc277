package dev.tern.consensus.disk;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.codec.v2.V2Decoder;
import com.alipay.sofa.jraft.entity.codec.v2.V2Encoder;
import dev.tern.node.Disk;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One log file: a sealed header with the first index, then records, then zeros.
 *
 * <pre>
 * record: length of the entry (32 bits) | CRC-32C of the entry | the entry, in JRaft's V2 encoding
 * </pre>
 *
 * <p>One thread writes; any may read. Reads avoid {@link FileChannel}, which an interrupt closes.
 */
final class Segment implements Closeable {
  /** What follows the last good record of a file that was just opened. */
  enum Tail {
    CLEAN,
    /** Part of one record, as an interrupted write leaves it. */
    TORN,
    /** A bad record that was written whole, or has good ones after it. */
    CORRUPT
  }

  static final String SUFFIX = ".log";
  private static final int HEADER_BYTES = FileEnvelope.OVERHEAD_BYTES + Long.BYTES;
  static final int RECORD_HEADER_BYTES = 8;

  final Path path;
  final long firstIndex;

  /** An append up to here needs no new block. */
  long allocated;

  private final FileChannel writer;
  private final RandomAccessFile reader;

  /** Where each record starts, and then where the last one ends. */
  private final IntList offsets = new IntArrayList(new int[] {HEADER_BYTES});

  private Segment(Path path, long firstIndex) throws IOException {
    this.path = path;
    this.firstIndex = firstIndex;
    this.writer = FileChannel.open(path, StandardOpenOption.WRITE);
    this.reader = new RandomAccessFile(path.toFile(), "r");
    allocated = reader.length();
  }

  /** Turns a file that is empty or full of zeros into a segment. */
  static Segment create(Path blank, long firstIndex) throws IOException {
    try (var file = new RandomAccessFile(blank.toFile(), "rw")) {
      file.write(FileEnvelope.SEGMENT.wrap(out -> out.writeLong(firstIndex)));
      file.getFD().sync();
    }
    Path path = pathOf(blank, firstIndex);
    Disk.rename(blank, path);
    return new Segment(path, firstIndex);
  }

  static Path pathOf(Path sibling, long firstIndex) {
    return sibling.resolveSibling("%020d%s".formatted(firstIndex, SUFFIX));
  }

  /** Opens a file whose header is good; {@link #scan} comes next. */
  static Segment open(Path path) throws IOException {
    try (var in = Files.newInputStream(path)) {
      return new Segment(
          path, FileEnvelope.SEGMENT.unwrap(path, in.readNBytes(HEADER_BYTES)).readLong());
    }
  }

  /** Finds the good records, changing nothing on disk. */
  synchronized Tail scan(Consumer<LogEntry> each) throws IOException {
    ByteBuf file = Unpooled.wrappedBuffer(Files.readAllBytes(path));
    LogEntry entry;
    while ((entry = decode(file, bytes())) != null && entry.getId().getIndex() == nextIndex()) {
      offsets.add(bytes() + RECORD_HEADER_BYTES + file.getInt(bytes()));
      each.accept(entry);
    }
    if (BadRecord.zeros(file, bytes(), file.capacity())) {
      return Tail.CLEAN;
    }
    for (int at = bytes(); at < file.capacity(); at++) {
      if (decode(file, at) != null) {
        return Tail.CORRUPT;
      }
    }
    return new BadRecord(file, bytes()).unfinished() ? Tail.TORN : Tail.CORRUPT;
  }

  private static @Nullable LogEntry decode(ByteBuf file, int at) {
    int start = at + RECORD_HEADER_BYTES;
    if (start >= file.capacity() || file.getByte(start) != (byte) 0xbb) { // V2's first magic byte
      return null;
    }
    int length = file.getInt(at);
    if (length <= 0
        || length > file.capacity() - start
        || FileEnvelope.checksum(file.array(), start, length) != file.getInt(at + Integer.BYTES)) {
      return null;
    }
    return V2Decoder.INSTANCE.decode(Arrays.copyOfRange(file.array(), start, start + length));
  }

  synchronized long nextIndex() {
    return firstIndex + offsets.size() - 1;
  }

  synchronized int bytes() {
    return offsets.getInt(offsets.size() - 1);
  }

  /** Returns once the entries are on disk. */
  void append(List<LogEntry> entries) throws IOException {
    List<byte[]> encoded = new ArrayList<>(entries.size());
    int size = 0;
    for (LogEntry entry : entries) {
      encoded.add(V2Encoder.INSTANCE.encode(entry));
      size += RECORD_HEADER_BYTES + encoded.getLast().length;
    }
    ByteBuffer records = ByteBuffer.allocate(size);
    for (byte[] entry : encoded) {
      records.putInt(entry.length).putInt(FileEnvelope.checksum(entry, 0, entry.length)).put(entry);
    }
    records.flip();
    for (long start = bytes(); records.hasRemaining(); ) {
      long at = start + records.position();
      Reserve.using(path, () -> writer.write(records, at));
    }
    writer.force(false);
    synchronized (this) {
      encoded.forEach(entry -> offsets.add(bytes() + RECORD_HEADER_BYTES + entry.length));
    }
  }

  /** Returns null for an index that is not here. */
  synchronized @Nullable LogEntry read(long index) throws IOException {
    if (index < firstIndex || index >= nextIndex()) {
      return null;
    }
    int position = (int) (index - firstIndex);
    byte[] record = new byte[offsets.getInt(position + 1) - offsets.getInt(position)];
    reader.seek(offsets.getInt(position));
    reader.readFully(record);
    LogEntry entry = decode(Unpooled.wrappedBuffer(record), 0);
    if (entry == null) {
      throw new DamagedException(path, "entry " + index + " has changed since it was written");
    }
    return entry;
  }

  /** Durably drops this entry and all that follows it in the file. */
  void cutAt(long index) throws IOException {
    synchronized (this) {
      offsets.size((int) (index - firstIndex) + 1);
    }
    if (Reserve.isTight(path, allocated)) {
      zeroFrom(bytes());
    } else {
      allocated = bytes();
      writer.truncate(bytes());
    }
    writer.force(true);
  }

  /**
   * Blocks that are freed on a full disk may never come back. A crash in this leaves any tail, as
   * one in an append does, and the mark is no later than its start by then.
   */
  private void zeroFrom(long start) throws IOException {
    for (long at = start, end = writer.size(); at < end; ) {
      long from = at;
      int length = (int) Math.min(end - at, Durable.PIECE_BYTES);
      at += Reserve.using(path, () -> writer.write(ByteBuffer.allocate(length), from));
    }
  }

  @Override
  public synchronized void close() throws IOException {
    offsets.size(1);
    try (reader) {
      writer.close();
    }
  }

  void delete() throws IOException {
    close();
    Files.delete(path);
  }
}
