package dev.tern.consensus.disk;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.node.DiskTrouble;
import dev.tern.node.Fatal;
import java.io.File;
import java.io.IOException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a data folder's {@link Reserve}, and tells whether its disk is filling up or slow. It has a
 * thread of its own, since the disk may hang. Any thread may ask.
 */
public final class DiskWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DiskWatch.class);
  private static final long MEGABYTE = 1 << 20;

  /** The one in use, the spare, and the copy that a start makes. */
  private static final int SEGMENTS = 3;

  /** It warns with so many reserves' worth free, or a tenth of the disk up to the bytes below. */
  private static final int WARNING_RESERVES = 4;

  private static final long MOST_WARNING_BYTES = 1 << 30;

  /** An append is two syncs. */
  private static final long SLOW_APPEND_NANOS = MILLISECONDS.toNanos(250);

  private final DataFolder folder;
  private final long segmentBytes;
  private final LongSupplier snapshotBytes;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("disk-watch").daemon().factory());
  private volatile long reserveBytes;
  private volatile boolean full;
  private volatile @Nullable DiskTrouble trouble;

  /**
   * @param snapshotBytes what the last snapshot did not share with the one before
   */
  public DiskWatch(DataFolder folder, long segmentBytes, LongSupplier snapshotBytes) {
    this.folder = folder;
    this.segmentBytes = segmentBytes;
    this.snapshotBytes = snapshotBytes;
  }

  public void start() {
    var _ = thread.scheduleWithFixedDelay(() -> Fatal.guard(this::look), 0, 1, SECONDS);
  }

  /** Whether the log lives on its reserve, or is about to. */
  public boolean full() {
    return full;
  }

  public @Nullable DiskTrouble trouble() {
    return trouble;
  }

  /** What is free just now, less what the reserve lacks. Only that is for other files. */
  public long spareBytes() {
    long held = folder.path().resolve(Reserve.FILE).toFile().length();
    return folder.path().toFile().getUsableSpace() - Math.max(0, reserveBytes - held);
  }

  private void look() {
    reserveBytes =
        Math.max(
            reserveBytes,
            MEGABYTE
                * (2
                    + Math.ceilDiv(
                        SEGMENTS * segmentBytes + 2 * snapshotBytes.getAsLong(), MEGABYTE)));
    long missing = reserveBytes;
    try {
      missing -= Reserve.resize(folder.path(), reserveBytes);
    } catch (IOException e) {
      LOG.debug("cannot keep the reserve", e);
    }
    File disk = folder.path().toFile();
    long free = Math.max(0, disk.getUsableSpace() - missing);
    // Its own snapshots come and go, so it takes more to resume than to stop.
    full = free < (full ? reserveBytes : reserveBytes / 2);
    long warning =
        Math.max(
            WARNING_RESERVES * reserveBytes,
            Math.min(disk.getTotalSpace() / 10, MOST_WARNING_BYTES));
    report(judge(free, free < warning));
  }

  private @Nullable DiskTrouble judge(long free, boolean low) {
    long appendNanos = folder.appendTimes.latelyAtLeast();
    if (full) {
      return new DiskTrouble(
          "its disk is full; free %d MB".formatted(Math.ceilDiv(reserveBytes - free, MEGABYTE)),
          true);
    } else if (appendNanos > SLOW_APPEND_NANOS) {
      return new DiskTrouble(
          "its disk takes %d ms to save an entry".formatted(appendNanos / 1_000_000), true);
    }
    return low
        ? new DiskTrouble("its disk has only %d MB free".formatted(free / MEGABYTE), false)
        : null;
  }

  private void report(@Nullable DiskTrouble now) {
    DiskTrouble before = trouble;
    if (now != null && (before == null || before.unfit() != now.unfit())) {
      LOG.warn("{}: {}", folder.path(), now.detail());
    } else if (now == null && before != null) {
      LOG.info("{}: its disk is well again", folder.path());
    }
    trouble = now;
    DiskTrouble.setGauge(now);
  }

  @Override
  public void close() {
    thread.close();
  }
}
