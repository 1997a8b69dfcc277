package dev.tern.input.history;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tern.confirm.log.Chains;
import dev.tern.node.Digests;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.LongToIntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps on disk the {@linkplain Chains#mark marks} of the groups that some switch has yet to
 * confirm. If the log has gone back, such a switch may hold a lost group of the same number, and
 * only the mark tells the two apart. While all switches keep up, nothing is written. A mark that is
 * missing or damaged says nothing.
 */
public final class PendingMarks {
  private static final Logger LOG = LoggerFactory.getLogger(PendingMarks.class);
  private static final int GROUPS_PER_FILE = 1 << 16;
  private static final int MOST_FILES = 256;

  private final Path folder;
  private final LongToIntFunction recent;
  private final Executor writer;
  private final Semaphore writing = new Semaphore(1);
  private long lastHead;
  private long written;
  private long firstFile = -1;

  /**
   * @param recent gives the marks of the latest groups
   */
  public PendingMarks(Path folder, LongToIntFunction recent, Executor writer) {
    this.folder = folder;
    this.recent = recent;
    this.writer = writer;
  }

  /** Gives {@link Chains#NO_MARK} if it is not known. Any thread may ask. */
  public int mark(long cluster, long group) {
    try (var file = FileChannel.open(fileOf(group / GROUPS_PER_FILE))) {
      var in = ByteBuffer.allocate(Long.BYTES);
      file.read(in, placeOf(group));
      int mark = in.getInt(0);
      return in.getLong(0) == entry(cluster, group, mark) ? mark : Chains.NO_MARK;
    } catch (IOException _) {
      return Chains.NO_MARK;
    }
  }

  /** One thread calls this a few times a second. It does not wait for the disk. */
  public void keep(long cluster, long installedOnAll, long head) {
    boolean behind = installedOnAll < lastHead && written < head;
    lastHead = head;
    long needed = installedOnAll / GROUPS_PER_FILE;
    if ((!behind && needed == firstFile) || !writing.tryAcquire()) {
      return;
    }
    long from = Math.max(Math.max(written, installedOnAll), head - GROUPS_PER_FILE) + 1;
    written = head;
    firstFile = needed;
    writer.execute(
        () -> {
          try {
            Files.createDirectories(folder);
            write(cluster, from, head);
            dropBefore(needed);
          } catch (IOException e) {
            LOG.debug("cannot keep the marks of pending groups", e);
          } finally {
            writing.release();
          }
        });
  }

  /** Waits for a write that is under way. None follows. */
  public void close() {
    writing.acquireUninterruptibly();
  }

  /** A group whose mark is not known, as one from before a restart, keeps what the file has. */
  private void write(long cluster, long from, long through) throws IOException {
    var run = ByteBuffer.allocate(Long.BYTES * (int) Math.max(0, through - from + 1));
    for (long group = from; group <= through; group++) {
      int mark = recent.applyAsInt(group);
      if (mark != Chains.NO_MARK) {
        run.putLong(entry(cluster, group, mark));
      }
      if (mark == Chains.NO_MARK) {
        flush(run, group - 1);
      } else if (group == through || (group + 1) % GROUPS_PER_FILE == 0) {
        flush(run, group);
      }
    }
  }

  private void flush(ByteBuffer run, long last) throws IOException {
    if (run.position() > 0) {
      try (var file = FileChannel.open(fileOf(last / GROUPS_PER_FILE), CREATE, WRITE)) {
        file.position(placeOf(last) + Long.BYTES - run.position()).write(run.flip());
        file.force(false);
      }
      run.clear();
    }
  }

  private void dropBefore(long needed) throws IOException {
    List<Long> newestFirst;
    try (var files = Files.list(folder)) {
      newestFirst =
          files
              .map(file -> file.getFileName().toString())
              .filter(name -> name.matches("\\d{1,18}"))
              .map(Long::valueOf)
              .sorted(Comparator.reverseOrder())
              .toList();
    }
    for (int i = 0; i < newestFirst.size(); i++) {
      if (i >= MOST_FILES || newestFirst.get(i) < needed) {
        Files.deleteIfExists(fileOf(newestFirst.get(i)));
      }
    }
  }

  private Path fileOf(long number) {
    return folder.resolve(Long.toString(number));
  }

  private static long placeOf(long group) {
    return (long) Math.floorMod(group, GROUPS_PER_FILE) * Long.BYTES;
  }

  private static long entry(long cluster, long group, int mark) {
    return (long) mark << 32 | Digests.HASH.hashLongLongLongToLong(cluster, group, mark) >>> 32;
  }
}
