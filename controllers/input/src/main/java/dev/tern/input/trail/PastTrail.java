package dev.tern.input.trail;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import dev.tern.config.command.Group;
import dev.tern.config.store.Catalog;
import dev.tern.config.store.Former;
import dev.tern.config.store.Rewind;
import dev.tern.input.trail.PastBlock.Step;
import dev.tern.node.Disk;
import dev.tern.node.Fatal;
import dev.tern.node.Tunable;
import dev.tern.node.Tuning;
import dev.tern.stream.Position;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What each group replaced, so that a {@link PastSearch} can undo groups from the present back. The
 * apply thread only queues references. A thread that no change waits for writes them out, to files
 * that are synced before each snapshot.
 *
 * <p>Files are only appended to, and each process begins another. A replay of the log writes its
 * groups again, and the later block counts. What is lost ends the past there. Thread-safe.
 */
public final class PastTrail implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PastTrail.class);
  private static final long HOUR_MILLIS = TimeUnit.HOURS.toMillis(1);
  private static final int BLOCK_WEIGHT = 16_384;

  /** So much is written at once. What waited for a second would lengthen the collector's pauses. */
  private static final int PROMPT_WEIGHT = 4096;

  /** While the disk hangs, groups beyond this weight are dropped. */
  private static final int MOST_WEIGHT = 500_000;

  /**
   * One step, which is worked out only when it is written.
   *
   * @param weight about how many resources it keeps in memory
   */
  private record Queued(
      Position to, long from, long earliest, boolean leap, int weight, Supplier<Step> step) {}

  private final Path folder;
  private final TrailRoom room;
  private final LongSupplier clock;
  private final Queue<Queued> queue = new ConcurrentLinkedQueue<>();
  private final AtomicLong weight = new AtomicLong();
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("past").daemon().factory());

  private final AtomicBoolean flushDue = new AtomicBoolean();
  private volatile boolean started;
  private boolean failing;
  private @Nullable AuditFile open;
  private long openBytes;

  public PastTrail(Path folder, Tuning tuning, LongSupplier clock, LongSupplier nanoTime) {
    this.folder = folder;
    this.clock = clock;
    room =
        new TrailRoom(
            folder,
            tuning.get(Tunable.PAST_BYTES),
            tuning.get(Tunable.PAST_HOURS) * HOUR_MILLIS,
            new WaryClock(clock, nanoTime));
  }

  public void start() {
    started = true;
    var _ = thread.scheduleWithFixedDelay(() -> Fatal.guard(this::flush), 1, 1, TimeUnit.SECONDS);
    var _ = thread.scheduleWithFixedDelay(() -> Fatal.guard(this::expire), 1, 10, TimeUnit.MINUTES);
  }

  /** Takes the next group. It never waits, nor do the two below. */
  public void add(Group group, long millis) {
    var step = new Step(millis, group.formers());
    Position to = group.position();
    offer(new Queued(to, to.group() - 1, millis, false, 1 + step.formers().size(), () -> step));
  }

  /** Says that the state has been loaded or founded, and stands here. */
  public void standsAt(Position position, long lastMillis) {
    var step = new Step(Math.max(lastMillis, clock.getAsLong()), List.of());
    offer(new Queued(position, position.group(), step.millis(), true, 1, () -> step));
  }

  /**
   * Bridges the groups that a snapshot has skipped, so that the past before them stays in reach.
   *
   * @param earliest no skipped group has an earlier time
   * @param latest the time of the last
   */
  public void leap(Catalog from, Catalog to, long earliest, long latest) {
    Supplier<Step> step =
        () -> {
          List<Former> formers = new ArrayList<>();
          Rewind.between(from, to, formers::add);
          return new Step(latest, formers);
        };
    offer(
        new Queued(to.position(), from.position().group(), earliest, true, MOST_WEIGHT / 2, step));
  }

  private void offer(Queued next) {
    if (weight.get() < MOST_WEIGHT) {
      weight.addAndGet(next.weight);
      queue.add(next);
      if (started && weight.get() >= PROMPT_WEIGHT && flushDue.compareAndSet(false, true)) {
        flushSoon();
      }
    }
  }

  private void flushSoon() {
    try {
      thread.execute(() -> Fatal.guard(this::flush));
    } catch (RejectedExecutionException _) {
      // It is closed.
    }
  }

  /** Puts all that is queued on the disk, if the disk takes it. */
  public synchronized void sync() {
    flush();
    try {
      if (open != null) {
        Disk.sync(open.path());
        Disk.sync(folder);
      }
    } catch (IOException e) {
      fail(e);
    }
  }

  /** It has all that was queued before the call, and holds up no writing while it reads. */
  public synchronized PastSearch search(PastSearch.Pace pace) throws IOException {
    flush();
    return new PastSearch(AuditFile.in(folder), pace);
  }

  private synchronized void flush() {
    flushDue.set(false);
    try {
      for (int left = queue.size(); left > 0; ) {
        List<Queued> run = nextRun();
        left -= run.size();
        write(run);
      }
      if (room.isExceeded()) {
        room.expire();
      }
    } catch (IOException e) {
      fail(e);
      room.expire();
    }
  }

  /** A leap, or some groups that follow each other. */
  private List<Queued> nextRun() {
    List<Queued> run = new ArrayList<>(List.of(queue.remove()));
    long taken = run.getFirst().weight;
    while (taken < BLOCK_WEIGHT && !run.getFirst().leap) {
      Queued next = queue.peek();
      if (next == null || next.leap || next.from != run.getLast().to.group()) {
        break;
      }
      run.add(queue.remove());
      taken += next.weight;
    }
    weight.addAndGet(-taken);
    return run;
  }

  private void write(List<Queued> run) throws IOException {
    Queued first = run.getFirst();
    List<Step> steps = run.stream().map(each -> each.step.get()).toList();
    long earliest = run.stream().mapToLong(Queued::earliest).min().orElseThrow();
    ByteBuf bytes =
        PastBlock.encode(
            first.to.cluster(), first.from, run.getLast().to.group(), earliest, first.leap, steps);
    long millis = steps.getLast().millis();
    AuditFile file = open;
    boolean full =
        file == null
            || openBytes >= room.fileBytes()
            || millis - file.firstMillis() > HOUR_MILLIS
            || room.isExceeded();
    Path path = Objects.requireNonNull(full ? begin(millis) : file).path();
    try (var out = Files.newOutputStream(path, CREATE, APPEND)) {
      out.write(bytes.array(), 0, bytes.writerIndex());
    }
    openBytes += bytes.writerIndex();
    room.add(bytes.writerIndex());
    if (full || room.isExceeded()) {
      room.expire();
    }
    failing = false;
  }

  /** Files are numbered in the order of writing, since a replay goes back in groups. */
  private AuditFile begin(long millis) throws IOException {
    if (open != null) {
      Disk.sync(open.path());
    }
    Files.createDirectories(folder);
    List<AuditFile> files = AuditFile.in(folder);
    open = AuditFile.named(folder, files.isEmpty() ? 1 : files.getLast().firstGroup() + 1, millis);
    openBytes = 0;
    return open;
  }

  private void fail(IOException cause) {
    if (!failing && !thread.isShutdown()) {
      LOG.warn("cannot write the past states, so those until now are lost: {}", cause.toString());
    }
    failing = true;
    open = null;
  }

  private synchronized void expire() {
    room.expire();
  }

  @Override
  public void close() {
    thread.close();
  }
}
