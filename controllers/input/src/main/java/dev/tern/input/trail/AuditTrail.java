package dev.tern.input.trail;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tern.config.state.GroupTimes;
import dev.tern.input.history.GroupHistory;
import dev.tern.input.history.SavedChange;
import dev.tern.node.Disk;
import dev.tern.node.Fatal;
import dev.tern.node.Tunable;
import dev.tern.node.Tuning;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Who changed what, and when. Each input controller copies its {@link GroupHistory} to files of its
 * own, on a thread that no change waits for. They are synced before each snapshot, and the log
 * brings the rest back after a crash. Groups that this controller never applied leave a gap, which
 * is recorded. Thread-safe.
 */
public final class AuditTrail implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AuditTrail.class);
  private static final long DAY_MILLIS = TimeUnit.DAYS.toMillis(1);

  private static final int BLOCK_BYTES = 1 << 20;

  private final Path folder;
  private final GroupHistory history;
  private final Supplier<GroupTimes> times;
  private final TrailRoom room;
  private final LongSupplier clock;

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("audit").daemon().factory());

  private boolean loaded;
  private boolean failing;
  private @Nullable AuditFile open;

  private long openBytes;
  private long openEarliest;
  private long openLatest;
  private long lastGroup;
  private long lastMillis;

  public AuditTrail(
      Path folder,
      GroupHistory history,
      Supplier<GroupTimes> times,
      Tuning tuning,
      LongSupplier clock,
      LongSupplier spareBytes) {
    this.folder = folder;
    this.history = history;
    this.times = times;

    this.clock = clock;
    this.room =
        new TrailRoom(
            folder,
            tuning.get(Tunable.AUDIT_BYTES),
            tuning.get(Tunable.AUDIT_DAYS) * DAY_MILLIS,
            new WaryClock(clock, history::nanoTime),
            spareBytes,
            _ -> {});
  }

  public void start() {
    var _ =
        thread.scheduleWithFixedDelay(
            () -> Fatal.guard(() -> attempt(false)), 1, 1, TimeUnit.SECONDS);
    var _ = thread.scheduleWithFixedDelay(() -> Fatal.guard(this::expire), 1, 10, TimeUnit.MINUTES);
  }

  /** Puts all that is applied on the disk, if the disk takes it. */
  public void sync() {
    attempt(true);
  }

  /** The files, with all that is applied. */
  public synchronized List<AuditFile> files() throws IOException {
    append();
    return AuditFile.in(folder);
  }

  /** Reads on the caller's thread, and holds up no writing meanwhile. */
  public AuditSearch search(AuditSearch.Query query) throws IOException {
    List<AuditFile> files;
    AuditSearch.Point end;
    synchronized (this) {
      files = files();
      end = new AuditSearch.Point(lastGroup, lastMillis);
    }
    return new AuditSearch(query, files, end, times.get());
  }

  private synchronized void attempt(boolean sync) {
    try {
      if (room.isExceeded()) {
        expire();
      }
      append();
      if (sync && open != null) {
        Disk.sync(open.path());
        Disk.sync(folder);
      }
      failing = false;
    } catch (IOException e) {
      if (!failing && !thread.isShutdown()) {
        LOG.warn("cannot write the audit trail: {}", e.toString());
      }
      failing = true;
      loaded = false;
    }
  }

  private void append() throws IOException {
    if (!loaded) {
      if (history.newest() == 0) {
        return; // It is not known yet which groups the log will bring back.
      }
      load();
    }
    for (long newest = history.newest(); lastGroup < Math.min(newest, history.newest()); ) {
      GroupHistory.Run run = history.run(lastGroup + 1, BLOCK_BYTES);
      List<SavedChange> changes =
          run.entries().stream().flatMap(entry -> entry.withTokenActs().stream()).toList();
      write(
          AuditBlock.encode(
              run.first(),
              run.first() + run.entries().size() - 1,
              run.first() > lastGroup + 1,
              changes,
              lastMillis,
              Math.max(clock.getAsLong(), times.get().lastMillis())));
    }
  }

  private void write(ByteBuf bytes) throws IOException {
    AuditBlock block =
        Objects.requireNonNull(
            AuditBlock.of(ByteBufUtil.getBytes(bytes, 0, AuditBlock.HEAD_BYTES)));
    if (open == null
        || openBytes >= room.fileBytes()
        || block.latest() - openEarliest > DAY_MILLIS) {
      if (open != null) {
        Disk.sync(open.path());
      }
      Files.createDirectories(folder);
      expire();
      open = AuditFile.startingWith(block, openLatest, folder);
      openEarliest = Long.MAX_VALUE;
      openLatest = 0;
      openBytes = 0;
    }
    try (var channel = FileChannel.open(open.path(), CREATE, WRITE)) {
      Channels.newOutputStream(channel.position(openBytes))
          .write(bytes.array(), 0, bytes.writerIndex());
    }
    openBytes += block.bytes();
    room.add(block.bytes());
    openEarliest = Math.min(openEarliest, block.earliest());
    openLatest = Math.max(openLatest, block.latest());
    lastGroup = block.last();
    lastMillis = block.latest();
  }

  /**
   * Cuts off what follows the last whole block, and all from any damage that the log makes good.
   */
  private void load() throws IOException {
    open = null;
    lastGroup = 0;
    lastMillis = 0;
    List<AuditFile> files = AuditFile.in(folder);
    for (int i = files.size() - 1; i >= 0 && open == null; i--) {
      AuditFile file = files.get(i);
      openBytes = 0;
      openEarliest = Long.MAX_VALUE;
      openLatest = 0;
      try (var reader = new AuditFile.Reader(file)) {
        long due = file.firstGroup();
        for (AuditBlock block = reader.next(); block != null; block = reader.next()) {
          boolean followsDamage = reader.end() - block.bytes() > openBytes;
          if (followsDamage && history.oldest() <= due) {
            break;
          }
          openEarliest = Math.min(openEarliest, block.earliest());
          openLatest = Math.max(openLatest, block.latest());
          if (reader.changes(block) != null) {
            due = block.last() + 1;
            open = file;
            openBytes = reader.end();
            lastGroup = block.last();
            lastMillis = block.latest();
          }
        }
      }
      if (open == null) {
        Files.delete(file.path());
      }
    }
    if (open != null) {
      try (var channel = FileChannel.open(open.path(), WRITE)) {
        channel.truncate(openBytes);
      }
    }
    loaded = true;
  }

  private synchronized void expire() {
    room.expire();
  }

  @Override
  public void close() {
    thread.close();
  }
}
