package dev.tern.consensus.disk;

import com.alipay.sofa.jraft.entity.LogEntry;
import dev.tern.consensus.gate.LogEnd;
import dev.tern.node.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * The Raft log, as a run of {@link Segment}s. One thread writes; any may read. After an exception
 * from a write, the log must not be used again.
 *
 * <p>The next segment is filled with zeros in the background, so that an append changes no file
 * metadata and its sync does not wait for the file system's journal.
 */
final class SegmentLog implements Closeable {
  private static final int CACHED_ENTRIES = 256;
  private static final int CACHED_ENTRY_BYTES = 32 << 10;

  /** At most, with an entry's lists of members. */
  private static final int RECORD_OVERHEAD_BYTES = 1024;

  private final Path folder;
  private final int segmentBytes;
  private final ConcurrentNavigableMap<Long, Segment> segments = new ConcurrentSkipListMap<>();

  /**
   * Deleted by the last {@link #dropBefore}, and still open. JRaft checks an index under its lock
   * and reads it outside, and stops if the entry has gone meanwhile.
   */
  private final ConcurrentNavigableMap<Long, Segment> dropped = new ConcurrentSkipListMap<>();

  private final ExecutorService background =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("log-files").daemon().factory());

  /** JRaft reads an entry back whenever it wants its term, which is at every message. */
  private final AtomicReferenceArray<LogEntry> recent = new AtomicReferenceArray<>(CACHED_ENTRIES);

  private volatile @Nullable LogEntry newest;
  private volatile LogEnd end = LogEnd.EMPTY;
  private CompletableFuture<Path> spare;

  /** Takes over scanned, adjoining segments. */
  SegmentLog(Path folder, List<Segment> found, int segmentBytes) throws IOException {
    this.folder = folder;
    this.segmentBytes = segmentBytes;
    found.forEach(segment -> segments.put(segment.firstIndex, segment));
    spare = CompletableFuture.supplyAsync(this::fillSpare, background);
    if (!found.isEmpty()) {
      end = endAt(found.getLast().nextIndex() - 1);
    }
  }

  long firstIndex() {
    var first = segments.firstEntry();
    return first == null ? 1 : first.getKey();
  }

  /** The last entry on disk; {@link LogEnd#EMPTY} if there is none. */
  LogEnd end() {
    return end;
  }

  LogEnd endAt(long index) throws IOException {
    LogEntry entry = read(index);
    return entry == null ? LogEnd.EMPTY : new LogEnd(entry.getId().getTerm(), index);
  }

  @Nullable LogEntry read(long index) throws IOException {
    LogEntry cached = newest;
    if (cached == null || cached.getId().getIndex() != index) {
      cached = recent.get(Math.floorMod(index, CACHED_ENTRIES));
    }
    if (cached != null && cached.getId().getIndex() == index) {
      return cached;
    }
    var holder = segments.floorEntry(index);
    if (holder == null) {
      holder = dropped.floorEntry(index);
    }
    return holder == null ? null : holder.getValue().read(index);
  }

  void append(List<LogEntry> entries) throws IOException {
    segmentFor(entries).append(entries);
    for (LogEntry entry : entries) {
      if (entry.getData() == null || entry.getData().remaining() <= CACHED_ENTRY_BYTES) {
        recent.set(Math.floorMod(entry.getId().getIndex(), CACHED_ENTRIES), entry);
      }
    }
    LogEntry last = entries.getLast();
    newest = last;
    end = new LogEnd(last.getId().getTerm(), last.getId().getIndex());
  }

  private Segment segmentFor(List<LogEntry> entries) throws IOException {
    long index = entries.getFirst().getId().getIndex();
    if (!segments.isEmpty()) {
      Segment last = segments.lastEntry().getValue();
      if (last.nextIndex() != index) {
        throw new IllegalStateException("entry " + index + " does not follow " + end);
      }
      if (last.bytes() < segmentBytes && !wouldWaitToGrow(last, entries)) {
        return last;
      }
    }
    // The disk may have failed when the spare was due, and be well again.
    Segment next = Segment.create(spare.exceptionally(_ -> fillSpare()).join(), index);
    segments.put(index, next);
    spare = CompletableFuture.supplyAsync(this::fillSpare, background);
    return next;
  }

  /** On a full disk, the spare's blocks may be all that there is. */
  private boolean wouldWaitToGrow(Segment last, List<LogEntry> entries) {
    long bytes = 0;
    for (LogEntry entry : entries) {
      bytes += RECORD_OVERHEAD_BYTES + (entry.getData() == null ? 0 : entry.getData().remaining());
    }
    return last.bytes() + bytes > last.allocated
        && last.nextIndex() > last.firstIndex
        && spare.state() == Future.State.SUCCESS
        && Reserve.isTight(folder, bytes);
  }

  private Path fillSpare() {
    Path path = folder.resolve("spare");
    byte[] zeros = new byte[Math.min(segmentBytes, Durable.PIECE_BYTES)];
    try (OutputStream out = Durable.create(path)) {
      for (int written = 0; written < segmentBytes; written += zeros.length) {
        out.write(zeros);
      }
    } catch (IOException e) {
      var _ = path.toFile().delete();
      throw new UncheckedIOException(e);
    }
    return path;
  }

  /** Frees the segments that hold only entries before this one. */
  void dropBefore(long index) throws IOException {
    closeDropped();
    while (!segments.isEmpty() && segments.firstEntry().getValue().nextIndex() <= index) {
      Segment old = segments.firstEntry().getValue();
      dropped.put(old.firstIndex, old);
      segments.remove(old.firstIndex);
      // A file that outlives this is found again at the next start, and does no harm.
      background.execute(old.path.toFile()::delete);
    }
    if (segments.isEmpty()) {
      dropAfter(0);
    }
  }

  /** Closing a deleted file frees its blocks, which can be slow. */
  private void closeDropped() {
    while (!dropped.isEmpty()) {
      Segment old = dropped.pollFirstEntry().getValue();
      background.execute(() -> IOUtils.closeQuietly(old));
    }
  }

  /** Durably drops the entries after this one. Newest first, so that a crash leaves no gap. */
  void dropAfter(long index) throws IOException {
    newest = null;
    for (int slot = 0; slot < CACHED_ENTRIES; slot++) {
      recent.set(slot, null);
    }
    end = endAt(Math.min(index, end.index()));
    for (Segment segment : new ArrayList<>(segments.descendingMap().values())) {
      if (segment.firstIndex > index) {
        segments.remove(segment.firstIndex);
        segment.delete();
        Disk.syncParent(segment.path);
      } else if (segment.nextIndex() > index + 1) {
        segment.cutAt(index + 1);
      }
    }
  }

  @Override
  public void close() throws IOException {
    closeDropped();
    background.close();
    for (Segment segment : segments.values()) {
      segment.close();
    }
  }
}
