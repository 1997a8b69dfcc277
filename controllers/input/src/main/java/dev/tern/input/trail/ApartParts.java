package dev.tern.input.trail;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tern.input.trail.PastBlock.Span;
import dev.tern.input.trail.PastBlock.Step;
import dev.tern.node.Disk;
import dev.tern.node.Fatal;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The parts of a {@link PastTrail}'s blocks that belong to tenants which write much. They have a
 * thread and files of their own. So nobody else waits for them or reads them, and where time or
 * room is short they can be dropped, which ends only that tenant's past. Thread-safe.
 */
final class ApartParts implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ApartParts.class);
  private static final long RETRY_MILLIS = 1000;

  /** A snapshot waits no longer for what is queued. */
  private static final long SYNC_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record Part(long shared, int owner, Span span, List<Step> steps, long weight) {}

  /** One tenant's parts that are not written yet, oldest first. */
  private static final class Line {
    final ArrayDeque<Part> parts = new ArrayDeque<>();
    long weight;
  }

  private final Path folder;
  private final TrailRoom room;
  private final DroppedParts dropped;
  private final long mostWeight;
  private final Map<Integer, Line> lines = new HashMap<>();
  private final Set<Path> unsynced = ConcurrentHashMap.newKeySet();
  private final Thread thread =
      Thread.ofPlatform().name("past-apart").daemon().unstarted(() -> Fatal.guard(this::run));
  private long weight;
  private boolean closed;

  // Only for the thread.
  private final Map<Integer, ApartFile> open = new HashMap<>();
  private boolean failing;

  /** It keeps about so many formers in memory. */
  ApartParts(Path folder, TrailRoom room, DroppedParts dropped, long mostWeight) {
    this.folder = folder;
    this.room = room;
    this.dropped = dropped;
    this.mostWeight = mostWeight;
  }

  void start() {
    thread.start();
  }

  /**
   * It never waits. Past the limit, the tenant with the most loses its oldest.
   *
   * @param steps with only that owner's formers
   */
  synchronized void add(long shared, int owner, Span span, List<Step> steps) {
    long more = steps.stream().mapToLong(step -> 1 + step.formers().size()).sum();
    Line line = lines.computeIfAbsent(owner, _ -> new Line());
    line.parts.add(new Part(shared, owner, span, steps, more));
    line.weight += more;
    weight += more;
    while (weight > Math.max(mostWeight, more)) {
      Part oldest = lines.values().stream().max(byWeight()).orElseThrow().parts.getFirst();
      remove(oldest);
      dropped.tell(oldest.owner, "it changes more than can be written in the time");
    }
    notifyAll();
  }

  private static Comparator<Line> byWeight() {
    return Comparator.comparingLong(line -> line.weight);
  }

  @SuppressWarnings("ReferenceEquality") // Comparing two would read all their formers.
  private synchronized void remove(Part part) {
    Line line = lines.get(part.owner);
    if (line != null && line.parts.getFirst() == part) {
      line.parts.removeFirst();
      line.weight -= part.weight;
      weight -= part.weight;
      if (line.parts.isEmpty()) {
        lines.remove(part.owner);
      }
      notifyAll();
    }
  }

  private synchronized @Nullable Part next() throws InterruptedException {
    while (!closed && lines.isEmpty()) {
      wait();
    }
    return closed ? null : lines.values().stream().min(byWeight()).orElseThrow().parts.getFirst();
  }

  private void run() {
    try {
      for (Part part = next(); part != null; part = next()) {
        try {
          write(part);
          remove(part);
          failing = false;
        } catch (IOException e) {
          if (!failing) {
            LOG.warn("cannot write a tenant's past states, and will try again: {}", e.toString());
          }
          failing = true;
          open.remove(part.owner);
          Thread.sleep(RETRY_MILLIS);
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void write(Part part) throws IOException {
    open.values().removeIf(file -> file.shared() < part.shared - 1);
    ApartFile file = open.get(part.owner);
    long start = file == null ? 0 : file.path().toFile().length();
    if (file == null || file.shared() != part.shared || start == 0 || start >= room.fileBytes()) {
      file = ApartFile.named(folder, part.shared, part.owner, part.span.from());
      open.put(part.owner, file);
      start = 0;
    }
    try (var channel = FileChannel.open(file.path(), CREATE, WRITE)) {
      channel.truncate(start).position(start);
      if (!PastBlock.write(channel, part.span, part.steps, IntSet.of(), room.bytes())) {
        channel.truncate(start);
        dropped.tell(part.owner, "one change of it is larger than all the room");
      }
      room.add(channel.size() - start);
    }
    unsynced.add(file.path());
    if (room.isExceeded()) {
      room.expire();
    }
  }

  /** Puts on the disk what is written, and what can be in a short time. */
  void sync(long group) throws IOException {
    awaitWritten(group);
    for (Path path : List.copyOf(unsynced)) {
      unsynced.remove(path);
      try {
        Disk.sync(path);
      } catch (NoSuchFileException _) {
        // It has just expired.
      }
    }
  }

  private synchronized void awaitWritten(long group) {
    long end = System.nanoTime() + SYNC_NANOS;
    try {
      while (thread.isAlive()
          && end - System.nanoTime() > 0
          && lines.values().stream().anyMatch(it -> it.parts.getFirst().span.to() <= group)) {
        TimeUnit.NANOSECONDS.timedWait(this, end - System.nanoTime());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized @Nullable List<Step> queued(Span span, int owner) {
    Line line = lines.get(owner);
    return line == null
        ? null
        : line.parts.stream()
            .filter(part -> part.span.equals(span))
            .map(Part::steps)
            .findAny()
            .orElse(null);
  }

  /** Finds parts for one search, which goes back in time. */
  final class Reader {
    private final Set<Integer> lost = new HashSet<>();
    private List<ApartFile> files = List.of();
    private @Nullable ApartFile last;
    private Map<Span, PastBlock> blocks = Map.of();

    /** A block's steps with that owner's chosen formers, or null if they have been dropped. */
    @Nullable List<Step> steps(Span span, int owner, PastBody.Sieve sieve) throws IOException {
      List<Step> steps = queued(span, owner);
      if (steps != null) {
        return steps.stream()
            .map(
                step ->
                    new Step(
                        step.millis(),
                        step.formers().stream()
                            .filter(it -> sieve.wants(owner) && sieve.keeps(it))
                            .toList()))
            .toList();
      }
      steps = written(span, owner, sieve);
      if (steps == null && !lost.contains(owner)) {
        files = ApartFile.in(folder);
        last = null;
        steps = written(span, owner, sieve);
      }
      if (steps == null) {
        lost.add(owner);
      }
      return steps;
    }

    private @Nullable List<Step> written(Span span, int owner, PastBody.Sieve sieve)
        throws IOException {
      for (ApartFile each : files.reversed()) {
        if (each.owner() != owner || each.from() > span.from()) {
          continue;
        }
        try (var file = FileChannel.open(each.path())) {
          if (!each.equals(last)) {
            last = each;
            blocks = new HashMap<>();
            PastBlock.in(file).forEach(block -> blocks.put(block.span(), block));
          }
          PastBlock block = blocks.get(span);
          if (block != null) {
            return block.steps(file, IntStream.of(owner), sieve);
          }
        } catch (NoSuchFileException _) {
          // It has just expired.
        }
      }
      return null;
    }
  }

  @Override
  public void close() {
    awaitWritten(Long.MAX_VALUE);
    synchronized (this) {
      closed = true;
      notifyAll();
    }
    try {
      thread.join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
