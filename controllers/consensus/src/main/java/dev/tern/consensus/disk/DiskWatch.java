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
  private static final long MOST_WARNING_INODES = 10_000;

  /** An append is two syncs. */
  private static final long SLOW_APPEND_NANOS = MILLISECONDS.toNanos(250);

  private final DataFolder folder;
  private final long segmentBytes;
  private final LongSupplier snapshotBytes;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("disk-watch").daemon().factory());
  private volatile long reserveBytes;

  /** What the disk keeps for root, as last seen. It shows only while others have room too. */
  private long rootsBytes;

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
    boolean refused = refillIsRefused();
    File disk = folder.path().toFile();
    long usable = disk.getUsableSpace();
    rootsBytes = usable > 0 ? disk.getFreeSpace() - usable : rootsBytes;
    long free = Math.max(0, spareBytes());
    Inodes inodes = Inodes.of(folder.path());
    long freeInodes = inodes.free() - Blanks.missingInodes(folder.path());
    // Its own snapshots come and go, so it takes more to resume than to stop.
    int halves = full ? 2 : 1;
    String lack = null;
    if (free < reserveBytes * halves / 2) {
      long owedToRoot = Math.max(0, rootsBytes - disk.getFreeSpace());
      lack =
          "free %d MB".formatted(Math.ceilDiv(reserveBytes - spareBytes() + owedToRoot, MEGABYTE));
    } else if (freeInodes < Blanks.INODES * halves / 2) {
      lack = "it lacks inodes, so delete %d files".formatted(Blanks.INODES - freeInodes);
    } else if (refused) {
      lack = "it has space that this user does not get, so look at the quota";
    }
    full = lack != null;
    report(
        lack != null
            ? new DiskTrouble("its disk is full; " + lack, true)
            : judge(free, disk.getTotalSpace(), freeInodes, inodes.total()));
  }

  /** A quota shows in no count of what is free. */
  private boolean refillIsRefused() {
    try {
      Reserve.resize(folder.path(), reserveBytes);
      Blanks.refill(folder.path(), segmentBytes);
      return false;
    } catch (IOException e) {
      LOG.debug("cannot keep the reserve", e);
      return Reserve.isLackOfRoom(e);
    }
  }

  private @Nullable DiskTrouble judge(long free, long total, long freeInodes, long inodes) {
    long appendNanos = folder.appendTimes.latelyAtLeast();
    if (appendNanos > SLOW_APPEND_NANOS) {
      return new DiskTrouble(
          "its disk takes %d ms to save an entry".formatted(appendNanos / 1_000_000), true);
    } else if (free
        < Math.max(WARNING_RESERVES * reserveBytes, Math.min(total / 10, MOST_WARNING_BYTES))) {
      return new DiskTrouble("its disk has only %d MB free".formatted(free / MEGABYTE), false);
    }
    return freeInodes < Math.min(inodes / 10, MOST_WARNING_INODES)
        ? new DiskTrouble("its disk has only %d inodes free".formatted(freeInodes), false)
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
