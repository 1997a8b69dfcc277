package dev.tern.input.trail;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tern.config.command.Group;
import dev.tern.config.store.Catalog;
import dev.tern.config.store.Former;
import dev.tern.config.store.Rewind;
import dev.tern.input.trail.PastBlock.Span;
import dev.tern.input.trail.PastBlock.Step;
import dev.tern.model.Resource;
import dev.tern.node.ArrayBuf;
import dev.tern.node.Disk;
import dev.tern.node.Fatal;
import dev.tern.node.Tunable;
import dev.tern.node.Tuning;
import dev.tern.stream.Position;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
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
 * <p>No tenant takes more than a share of a file. The rest of its formers go to {@link ApartParts}.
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

  /** A tenant may fill one in so many bytes of a file, counted before they are deflated. */
  private static final int TENANTS_SHARE = 8;

  /** A tenant's own notes that have stood for so long are kept even past its share. */
  private static final long LASTING_MILLIS = 2000;

  /** While the disk hangs or fails, groups beyond this weight are skipped, as by a snapshot. */
  private static final int MOST_WEIGHT = 500_000;

  /**
   * One step, which is worked out only when it is written.
   *
   * @param weight about how many resources it keeps in memory
   */
  private record Queued(
      Position to, long from, long earliest, boolean leap, int weight, Supplier<Step> step) {}

  /** Groups that are taken from the queue, and wait for the disk to take them. */
  private record Run(Span span, List<Step> steps, long weight) {}

  private final Path folder;
  private final Supplier<Catalog> present;
  private final DroppedParts dropped;
  private final ApartParts apart;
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

  /** A tenant's descriptions of itself count apart, under its key with the bits turned. */
  private final Int2LongMap openBytesByOwner = new Int2LongOpenHashMap();

  private final Int2LongMap describedAt = new Int2LongOpenHashMap();
  private @Nullable Run unwritten;
  private long written;

  // Only for the apply thread: the state at which the queue became full, and the earliest time of
  // the groups that were skipped since, if any were.
  private @Nullable Catalog beforeGap;
  private OptionalLong gapEarliest = OptionalLong.empty();

  /**
   * @param spareBytes what is free on the disk beside the log's reserve
   * @param present the state after the last group that was added
   */
  public PastTrail(
      Path folder,
      Tuning tuning,
      LongSupplier clock,
      LongSupplier nanoTime,
      LongSupplier spareBytes,
      Supplier<Catalog> present) {
    this.folder = folder;
    this.clock = clock;
    this.present = present;
    dropped = new DroppedParts(present);
    room =
        new TrailRoom(
            folder,
            tuning.get(Tunable.PAST_BYTES),
            tuning.get(Tunable.PAST_HOURS) * HOUR_MILLIS,
            new WaryClock(clock, nanoTime),
            spareBytes,
            owner -> dropped.tell(owner, "there is no more room for it"));
    apart = new ApartParts(folder, room, dropped, MOST_WEIGHT);
  }

  public void start() {
    started = true;
    apart.start();
    var _ = thread.scheduleWithFixedDelay(() -> Fatal.guard(this::flush), 1, 1, TimeUnit.SECONDS);
    var _ = thread.scheduleWithFixedDelay(() -> Fatal.guard(room::expire), 1, 10, TimeUnit.MINUTES);
  }

  /** Takes the next group. It never waits, nor do the two below. */
  public void add(Group group, long millis) {
    Catalog before = beforeGap;
    if (before != null && weight.get() >= MOST_WEIGHT) {
      if (gapEarliest.isEmpty()) {
        LOG.warn(
            "the disk does not take the past, which skips from group {}", group.position().group());
      }
      gapEarliest = OptionalLong.of(Math.min(millis, gapEarliest.orElse(millis)));
      return;
    } else if (before != null && gapEarliest.isPresent()) {
      LOG.warn("the past goes on with group {}", group.position().group());
      leap(before, present.get(), millis, millis);
    } else {
      var step = new Step(millis, group.formers());
      Position to = group.position();
      offer(new Queued(to, to.group() - 1, millis, false, 1 + step.formers().size(), () -> step));
    }
    awaitRoomIfFull();
  }

  private void awaitRoomIfFull() {
    beforeGap = weight.get() < MOST_WEIGHT ? null : present.get();
    gapEarliest = OptionalLong.empty();
  }

  /** Says that the state has been loaded or founded, and stands here. */
  public void standsAt(Position position, long lastMillis) {
    var step = new Step(Math.max(lastMillis, clock.getAsLong()), List.of());
    offer(new Queued(position, position.group(), step.millis(), true, 1, () -> step));
    awaitRoomIfFull();
  }

  /**
   * Bridges the groups that a snapshot has skipped, so that the past before them stays in reach.
   *
   * @param earliest no skipped group has an earlier time
   * @param latest the time of the last
   */
  public void leap(Catalog from, Catalog to, long earliest, long latest) {
    if (weight.get() >= MOST_WEIGHT) {
      dropped.tell(Resource.SYSTEM_TENANT, "the disk has not taken it");
      return;
    }
    Catalog start = Objects.requireNonNullElse(beforeGap, from);
    Supplier<Step> step =
        () -> {
          List<Former> formers = new ArrayList<>();
          Rewind.between(start, to, formers::add);
          return new Step(latest, formers);
        };
    offer(
        new Queued(
            to.position(),
            start.position().group(),
            Math.min(earliest, gapEarliest.orElse(earliest)),
            true,
            MOST_WEIGHT / 2,
            step));
    // The snapshot is on the disk already, and no replay would bring this back.
    if (started) {
      soon(this::sync);
    }
  }

  private void offer(Queued next) {
    weight.addAndGet(next.weight);
    queue.add(next);
    if (started && weight.get() >= PROMPT_WEIGHT && flushDue.compareAndSet(false, true)) {
      soon(this::flush);
    }
  }

  private void soon(Runnable task) {
    try {
      thread.execute(() -> Fatal.guard(task));
    } catch (RejectedExecutionException _) {
      // It is closed.
    }
  }

  /** Puts all that is queued on the disk, if the disk takes it. */
  public void sync() {
    long through;
    synchronized (this) {
      flush();
      through = written;
    }
    try {
      apart.sync(through);
    } catch (IOException e) {
      LOG.warn("cannot save a tenant's past states, so a crash may lose them: {}", e.toString());
    }
    syncOpen();
  }

  private synchronized void syncOpen() {
    try {
      if (open != null) {
        Disk.sync(open.path());
        Disk.sync(folder);
      }
    } catch (IOException e) {
      LOG.warn("cannot save the past states, so a crash may lose them: {}", e.toString());
      open = null;
    }
  }

  /** It has all that was queued before the call, and holds up no writing while it reads. */
  public synchronized PastSearch search(PastSearch.Pace pace) throws IOException {
    flush();
    return new PastSearch(AuditFile.in(folder), apart.new Reader(), pace);
  }

  private synchronized void flush() {
    flushDue.set(false);
    try {
      for (int left = queue.size(); unwritten != null || left > 0; ) {
        if (unwritten == null) {
          unwritten = nextRun();
          left -= unwritten.steps.size();
        }
        Run run = unwritten;
        write(run);
        unwritten = null;
        weight.addAndGet(-run.weight);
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
  private Run nextRun() {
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
    Queued first = run.getFirst();
    List<Step> steps = run.stream().map(each -> each.step.get()).toList();
    var span =
        new Span(
            first.to.cluster(),
            first.from,
            run.getLast().to.group(),
            run.stream().mapToLong(Queued::earliest).min().orElseThrow(),
            steps.getLast().millis(),
            first.leap);
    return new Run(span, steps, taken);
  }

  /** What fails is written again, at the same place. */
  private void write(Run run) throws IOException {
    AuditFile last = open;
    boolean full =
        last == null
            || last.path().toFile().length() < openBytes
            || (openBytes > 0
                && (openBytes >= room.fileBytes()
                    || run.span.latest() - last.firstMillis() > HOUR_MILLIS
                    || room.bytes() < openBytes));
    AuditFile file = Objects.requireNonNull(full ? begin(run.span.latest()) : last);
    IntSet past = pastTheirShares(run.steps);
    long bytes;
    try (var channel = FileChannel.open(file.path(), CREATE, WRITE)) {
      channel.truncate(openBytes).position(openBytes);
      var _ = PastBlock.write(channel, run.span, withinShares(run.steps), past, Long.MAX_VALUE);
      bytes = channel.position() - openBytes;
    }
    openBytes += bytes;
    room.add(bytes);
    written = run.span.to();
    partsOf(past, run.steps)
        .forEach((owner, steps) -> apart.add(file.firstGroup(), owner, run.span, steps));
    if (full || room.isExceeded()) {
      room.expire();
    }
    if (failing) {
      LOG.info("the past states are written again");
    }
    failing = false;
  }

  /** Counts the steps against the open file. It encodes no more of a tenant than its share. */
  private IntSet pastTheirShares(List<Step> steps) {
    long share = room.fileBytes() / TENANTS_SHARE;
    IntSet past = new IntOpenHashSet();
    ArrayBuf one = ArrayBuf.empty(1 << 8);
    for (Step step : steps) {
      for (Former former : step.formers()) {
        int owner = former.owner();
        if (owner != Resource.SYSTEM_TENANT && !past.contains(owner)) {
          former.write(one.clear());
          if (openBytesByOwner.mergeLong(owner, one.writerIndex(), Long::sum) > share) {
            past.add(owner);
          }
        }
      }
    }
    return past;
  }

  /**
   * Every search needs every tenant's own formers, so they cannot go apart, and lose their notes.
   */
  private List<Step> withinShares(List<Step> steps) {
    long share = room.fileBytes() / TENANTS_SHARE;
    ArrayBuf one = ArrayBuf.empty(1 << 8);
    BiFunction<Former, Long, Former> cut =
        (former, millis) -> {
          if (!former.isSelfDescription()) {
            return former;
          }
          boolean lasted = millis - describedAt.put(former.key(), (long) millis) >= LASTING_MILLIS;
          former.write(one.clear());
          if (openBytesByOwner.mergeLong(~former.key(), one.writerIndex(), Long::sum) <= share
              || lasted) {
            return former;
          }
          dropped.tell(former.key(), "it rewrites its own labels too often");
          return former.withNotesUnkept();
        };
    return steps.stream()
        .map(
            step ->
                new Step(
                    step.millis(),
                    step.formers().stream().map(it -> cut.apply(it, step.millis())).toList()))
        .toList();
  }

  private static Map<Integer, List<Step>> partsOf(IntSet owners, List<Step> steps) {
    Int2ObjectMap<List<Step>> parts = new Int2ObjectOpenHashMap<>();
    for (int owner : owners.toIntArray()) {
      parts.put(owner, steps.stream().map(it -> new Step(it.millis(), new ArrayList<>())).toList());
    }
    for (int i = 0; i < steps.size() && !parts.isEmpty(); i++) {
      for (Former former : steps.get(i).formers()) {
        List<Step> part = parts.get(former.owner());
        if (part != null) {
          part.get(i).formers().add(former);
        }
      }
    }
    return parts;
  }

  /** Files are numbered in the order of writing, since a replay goes back in groups. */
  private AuditFile begin(long millis) throws IOException {
    syncOpen();
    Files.createDirectories(folder);
    List<AuditFile> files = AuditFile.in(folder);
    open = AuditFile.named(folder, files.isEmpty() ? 1 : files.getLast().firstGroup() + 1, millis);
    openBytes = 0;
    openBytesByOwner.clear();
    describedAt.clear();
    return open;
  }

  private void fail(IOException cause) {
    if (!failing && !thread.isShutdown()) {
      LOG.warn("cannot write the past states, and will try again: {}", cause.toString());
    }
    failing = true;
  }

  @Override
  public void close() {
    thread.close();
    apart.close();
  }
}
