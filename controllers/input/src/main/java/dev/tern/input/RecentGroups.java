package dev.tern.input;

import dev.tern.input.GroupHistory.Entry;
import dev.tern.node.Digests;
import dev.tern.node.Wire;
import dev.tern.stream.Position;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the groups that a snapshot takes out of the log, for as long as an event cursor may still
 * wait for them. Each snapshot adds a file with the groups since the last. The files are only a
 * cache: one that is missing, damaged or of another format shortens the {@link GroupHistory}.
 */
final class RecentGroups {
  private static final Logger LOG = LoggerFactory.getLogger(RecentGroups.class);
  private static final int FORMAT = 5;
  private static final long KEPT_NANOS = TimeUnit.SECONDS.toNanos(70);

  private record Saved(Path file, long last, long appliedNanos) {}

  private final Path folder;
  private final GroupHistory history;
  private final ArrayDeque<Saved> files = new ArrayDeque<>();
  private volatile long savedThrough;

  RecentGroups(Path folder, GroupHistory history) {
    this.folder = folder;
    this.history = history;
  }

  /** Starts the history over at the position, with the saved groups that lead up to it. */
  synchronized void restart(Position position) {
    Map<Long, byte[]> found = new HashMap<>();
    files.clear();
    if (Files.isDirectory(folder)) {
      try (var listing = Files.list(folder)) {
        for (Path file : listing.sorted().toList()) {
          read(file, position.cluster(), found);
        }
      } catch (IOException e) {
        LOG.warn("cannot read the recent groups: {}", e.toString());
      }
    }
    long before = position.group();
    while (found.containsKey(before)) {
      before--;
    }
    history.restart(before);
    for (long group = before + 1; group <= position.group(); group++) {
      history.add(group, Objects.requireNonNull(found.get(group)));
    }
    savedThrough = position.group();
  }

  private void read(Path file, long cluster, Map<Long, byte[]> found) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int end = bytes.length - Long.BYTES;
    ByteBuf in = Unpooled.wrappedBuffer(bytes);
    if (end <= 0
        || in.getLong(end) != Digests.HASH.hashBytesToLong(bytes, 0, end)
        || in.readInt() != FORMAT
        || in.readLong() != cluster) {
      Files.delete(file);
      return;
    }
    long group = in.readLong();
    for (byte[] encoded : Wire.readList(in, Wire::readBytes)) {
      found.put(group++, encoded);
    }
    files.add(new Saved(file, group - 1, history.nanoTime()));
  }

  /** Call on the apply thread. Gives the task that saves the groups so far, on any thread. */
  Runnable capture(long cluster) {
    List<Entry> entries = history.after(savedThrough);
    return () -> save(cluster, entries);
  }

  private synchronized void save(long cluster, List<Entry> entries) {
    if (entries.isEmpty()) {
      return;
    }
    Entry last = entries.getLast();
    ByteBuf out = Unpooled.buffer().writeInt(FORMAT).writeLong(cluster);
    out.writeLong(entries.getFirst().group());
    Wire.writeList(out, entries, (to, entry) -> Wire.writeBytes(to, entry.encoded()));
    out.writeLong(Digests.HASH.hashBytesToLong(out.array(), 0, out.writerIndex()));
    Path file = folder.resolve("%020d-%d".formatted(last.group(), entries.size()));
    try {
      while (!files.isEmpty() && expired(files.getFirst())) {
        Files.deleteIfExists(files.removeFirst().file);
      }
      Files.createDirectories(folder);
      files.add(new Saved(file, last.group(), last.appliedNanos()));
      try (var stream =
          Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.SYNC)) {
        stream.write(out.array(), 0, out.writerIndex());
      }
      savedThrough = last.group();
    } catch (IOException e) {
      LOG.warn("cannot save the recent groups: {}", e.toString());
    }
  }

  private boolean expired(Saved saved) {
    return saved.last < history.oldest() || history.nanoTime() - saved.appliedNanos > KEPT_NANOS;
  }
}
