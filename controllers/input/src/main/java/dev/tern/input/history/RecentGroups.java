package dev.tern.input.history;

import dev.tern.config.command.UpPorts;
import dev.tern.config.field.ResourceName;
import dev.tern.input.history.GroupHistory.Entry;
import dev.tern.model.Kind;
import dev.tern.node.Digests;
import dev.tern.node.Wire;
import dev.tern.stream.Position;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the groups, port events and dates that a snapshot takes out of the log, for as long as an
 * event cursor may still wait for them. Each snapshot adds a file with those since the last. The
 * files are only a cache: one that is missing, damaged or of another format shortens the {@link
 * GroupHistory}.
 */
public final class RecentGroups {
  private static final Logger LOG = LoggerFactory.getLogger(RecentGroups.class);
  private static final int FORMAT = 7;

  /** That of release 0.5.0, which this one only adds to. */
  private static final int FORMER_FORMAT = 5;

  private static final int UP = 1;
  private static final int HAND_OVER = 2;

  private static final long KEPT_NANOS = TimeUnit.SECONDS.toNanos(70);

  /** Stands for that of a file which cannot be read. */
  private static final long NO_CLUSTER = -1;

  private record Saved(Path file, long last, long nanos) {}

  /** Port events up to a number, and the newest group just then. */
  private record PortEvents(long group, long next, List<UpPorts.Event> events) {}

  private record Content(
      Path file,
      long cluster,
      long first,
      List<byte[]> groups,
      @Nullable PortEvents portEvents,
      InstallDates.@Nullable Extract dates) {}

  private final Path folder;
  private final GroupHistory history;
  private final Supplier<UpPorts> ports;
  private final LongSupplier spareBytes;
  private final ArrayDeque<Saved> files = new ArrayDeque<>();

  /** For the first restart, the files are read while the snapshot loads. */
  private @Nullable CompletableFuture<List<Content>> ahead;

  private volatile long savedThrough;
  private volatile long savedPortEvents;
  private volatile long savedDate;

  public RecentGroups(
      Path folder, GroupHistory history, Supplier<UpPorts> ports, LongSupplier spareBytes) {
    this.spareBytes = spareBytes;
    this.ports = ports;
    this.folder = folder;
    this.history = history;
    ahead = CompletableFuture.supplyAsync(() -> readAll(folder), Thread::startVirtualThread);
  }

  /**
   * Starts the history over at the position, with the saved groups that lead up to it.
   *
   * @param index that of the last log entry before the position
   */
  public synchronized void restart(Position position, long index) {
    Long2ObjectMap<byte[]> found = new Long2ObjectOpenHashMap<>();
    List<PortEvents> portEvents = new ArrayList<>();
    List<Content> dated = new ArrayList<>();
    files.clear();
    for (Content each : ahead == null ? readAll(folder) : ahead.join()) {
      if (each.cluster != position.cluster()) {
        var _ = each.file.toFile().delete();
        continue;
      }
      long group = each.first;
      for (byte[] encoded : each.groups) {
        found.put(group++, encoded);
      }
      if (each.portEvents != null) {
        portEvents.add(each.portEvents);
      }
      if (each.dates != null) {
        dated.add(each);
      }
      files.add(new Saved(each.file, group - 1, history.nanoTime()));
    }
    ahead = null;
    long before = position.group();
    while (found.containsKey(before)) {
      before--;
    }
    long fromGroup = before;
    savedThrough = position.group();
    savedDate = index;
    history.restart(
        before,
        () -> {
          for (long group = fromGroup + 1; group <= position.group(); group++) {
            history.add(group, Objects.requireNonNull(found.get(group)));
          }
          recallDates(dated, fromGroup);
        });
    recall(portEvents, before);
  }

  /** Only files that follow each other up to the snapshot count, since a gap may hide any date. */
  private void recallDates(List<Content> saved, long fromGroup) {
    InstallDates dates = history.dates();
    long reach = savedDate;
    long firstGroup = savedThrough + 1;
    var oldestFirst = new ArrayDeque<Runnable>();
    saved.sort(Comparator.comparingLong(each -> Objects.requireNonNull(each.dates).after()));
    for (Content each : saved.reversed()) {
      InstallDates.Extract some = Objects.requireNonNull(each.dates);
      if (each.first + each.groups.size() > fromGroup
          && some.after() < reach
          && some.through() >= reach) {
        long through = reach;
        oldestFirst.addFirst(() -> dates.recall(some, through));
        reach = some.after();
        firstGroup = Math.min(firstGroup, each.first);
      }
    }
    dates.restart(firstGroup);
    oldestFirst.forEach(Runnable::run);
    dates.reached(savedDate);
  }

  /** Older files may be of a lost history, which gave the same numbers to other events. */
  private void recall(List<PortEvents> saved, long fromGroup) {
    Map<Long, UpPorts.Event> byNumber = new HashMap<>();
    for (PortEvents some : saved) {
      for (int i = 0; some.group >= fromGroup && i < some.events.size(); i++) {
        byNumber.put(some.next - some.events.size() + i, some.events.get(i));
      }
    }
    ports.get().recall(byNumber);
    savedPortEvents = ports.get().next();
  }

  private static List<Content> readAll(Path folder) {
    List<Content> all = new ArrayList<>();
    if (Files.isDirectory(folder)) {
      try (var listing = Files.list(folder)) {
        for (Path file : listing.sorted().toList()) {
          read(file, all);
        }
      } catch (IOException e) {
        LOG.warn("cannot read the recent groups: {}", e.toString());
      }
    }
    return all;
  }

  private static void read(Path file, List<Content> into) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int end = bytes.length - Long.BYTES;
    ByteBuf in = Unpooled.wrappedBuffer(bytes);
    if (end <= 0
        || in.getLong(end) != Digests.HASH.hashBytesToLong(bytes, 0, end)
        || !List.of(FORMAT, FORMER_FORMAT).contains(in.readInt())) {
      into.add(new Content(file, NO_CLUSTER, 0, List.of(), null, null));
      return;
    }
    long cluster = in.readLong();
    long first = in.readLong();
    List<byte[]> groups = Wire.readList(in, Wire::readBytes);
    PortEvents events =
        in.readerIndex() < end
            ? new PortEvents(
                first + groups.size() - 1,
                in.readLong(),
                Wire.readList(in, RecentGroups::readEvent))
            : null;
    var dates = in.readerIndex() < end ? InstallDates.Extract.read(in) : null;
    into.add(new Content(file, cluster, first, groups, events, dates));
  }

  /** Call on the apply thread. Gives the task that saves what there is so far, on any thread. */
  public Runnable capture(long cluster) {
    List<Entry> entries = history.after(savedThrough);
    var portEvents =
        new PortEvents(history.newest(), ports.get().next(), ports.get().since(savedPortEvents));
    long nowNanos = history.nanoTime();
    InstallDates.Extract dates = history.dates().extractAfter(savedDate);
    return () -> save(cluster, entries, portEvents, dates, nowNanos);
  }

  private synchronized void save(
      long cluster,
      List<Entry> entries,
      PortEvents portEvents,
      InstallDates.Extract dates,
      long capturedNanos) {
    if (entries.isEmpty() && portEvents.events.isEmpty() && dates.through() == dates.after()) {
      return;
    }
    long last = portEvents.group;
    ByteBuf out =
        Unpooled.buffer(entries.stream().mapToInt(it -> it.encoded().length + Long.BYTES).sum())
            .writeInt(FORMAT)
            .writeLong(cluster);
    out.writeLong(last + 1 - entries.size());
    Wire.writeList(out, entries, (to, entry) -> Wire.writeBytes(to, entry.encoded()));
    Wire.writeList(out.writeLong(portEvents.next), portEvents.events, RecentGroups::writeEvent);
    dates.write(out);
    out.writeLong(Digests.HASH.hashBytesToLong(out.array(), 0, out.writerIndex()));
    String name =
        "%020d-%d".formatted(last, entries.size())
            + (portEvents.events.isEmpty() ? "" : "-" + portEvents.next)
            + (dates.through() == dates.after() ? "" : "-" + dates.after() + "-" + dates.through());
    Path file = folder.resolve(name);
    try {
      while (!files.isEmpty() && (expired(files.getFirst()) || !fits(out))) {
        Files.deleteIfExists(files.removeFirst().file);
      }
      if (!fits(out)) {
        return;
      }
      Files.createDirectories(folder);
      files.add(new Saved(file, last, capturedNanos));
      try (var stream =
          Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.SYNC)) {
        stream.write(out.array(), 0, out.writerIndex());
      }
      savedThrough = last;
      savedPortEvents = portEvents.next;
      savedDate = dates.through();
    } catch (IOException e) {
      LOG.warn("cannot save the recent groups: {}", e.toString());
    }
  }

  /** The log needs the same disk. */
  private boolean fits(ByteBuf content) {
    return content.writerIndex() <= spareBytes.getAsLong() / 4;
  }

  private static void writeEvent(ByteBuf out, UpPorts.Event event) {
    Wire.writeString(
        out.writeInt(event.switchKey()).writeInt(event.tenantKey()), event.port().tenant());
    Wire.writeString(out, event.port().name());
    out.writeByte((event.up() ? UP : 0) | (event.handOver() ? HAND_OVER : 0));
  }

  private static UpPorts.Event readEvent(ByteBuf in) {
    int switchKey = in.readInt();
    int tenantKey = in.readInt();
    var port = new ResourceName(Kind.PORT, Wire.readString(in), Wire.readString(in));
    int flags = in.readByte();
    return new UpPorts.Event(
        switchKey, tenantKey, port, (flags & UP) != 0, (flags & HAND_OVER) != 0);
  }

  private boolean expired(Saved saved) {
    return saved.last + 1 < history.oldest() || history.nanoTime() - saved.nanos > KEPT_NANOS;
  }
}
