package dev.tern.input.trail;

import dev.tern.model.Resource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a folder of {@link AuditFile}s within its time and its bytes. The {@link ApartFile}s beside
 * them go with those, or sooner. Thread-safe.
 */
final class TrailRoom {
  private static final Logger LOG = LoggerFactory.getLogger(TrailRoom.class);
  private static final int FILE_BYTES = 16 << 20;

  private static final int LEAST_FILE_BYTES = 64 << 10;

  private final Path folder;
  private final long mostBytes;
  private final long keptMillis;
  private final WaryClock clock;
  private final LongSupplier spareBytes;
  private final IntConsumer onCutShort;

  /** In all files when the oldest were last deleted, and what it was told of since. */
  private long bytesKept;

  /**
   * @param spareBytes what is free on the disk beside the log's reserve
   * @param onCutShort is told whose files go for lack of room. The system tenant stands for all
   */
  TrailRoom(
      Path folder,
      long mostBytes,
      long keptMillis,
      WaryClock clock,
      LongSupplier spareBytes,
      IntConsumer onCutShort) {
    this.folder = folder;
    this.mostBytes = mostBytes;
    this.keptMillis = keptMillis;
    this.clock = clock;
    this.spareBytes = spareBytes;
    this.onCutShort = onCutShort;
  }

  /** A file that has so many takes no more. The last is never deleted, so it must fit too. */
  long fileBytes() {
    return Math.min(mostBytes / 4, Math.clamp(bytes() / 4, LEAST_FILE_BYTES, FILE_BYTES));
  }

  synchronized void add(long bytes) {
    bytesKept += bytes;
  }

  synchronized boolean isExceeded() {
    return bytesKept > bytes();
  }

  /** The log needs the same disk, so a trail also takes at most a quarter of what that leaves. */
  synchronized long bytes() {
    return Math.min(mostBytes, (bytesKept + spareBytes.getAsLong()) / 4);
  }

  /** Deletes the oldest files, but never the last. */
  synchronized void expire() {
    try {
      List<AuditFile> files = AuditFile.in(folder);
      var apart = new ApartRoom(ApartFile.in(folder));
      long shared = files.stream().mapToLong(file -> file.path().toFile().length()).sum();
      bytesKept = shared + apart.bytes();
      long room = bytes();
      long now = clock.millis();
      for (int i = 0; i < files.size(); i++) {
        apart.deleteBefore(files.get(i).firstGroup());
        boolean last = i == files.size() - 1;
        boolean old = beganLongAgo(files.subList(i + 1, files.size()), now);
        while (!old && apart.bytes() > Math.max(0, room - shared) && (last || apart.crowds(room))) {
          onCutShort.accept(apart.deleteOneOfLargest());
        }
        bytesKept = shared + apart.bytes();
        if (last || !(old || bytesKept > room)) {
          break;
        } else if (!old) {
          onCutShort.accept(Resource.SYSTEM_TENANT);
        }
        shared -= Files.size(files.get(i).path());
        Files.delete(files.get(i).path());
      }
    } catch (IOException e) {
      LOG.warn("cannot delete the oldest part of {}: {}", folder, e.toString());
    }
  }

  /** The files that are apart, by tenant and oldest first, as one call of expire finds them. */
  private static final class ApartRoom {
    private final Map<Integer, ArrayDeque<ApartFile>> files = new HashMap<>();
    private final Map<Integer, Long> bytesOf = new HashMap<>();
    private final Map<ApartFile, Long> sizes = new HashMap<>();
    private long bytes;

    ApartRoom(List<ApartFile> all) {
      for (ApartFile file : all) {
        long size = file.path().toFile().length();
        files.computeIfAbsent(file.owner(), _ -> new ArrayDeque<>()).add(file);
        sizes.put(file, size);
        bytesOf.merge(file.owner(), size, Long::sum);
        bytes += size;
      }
    }

    long bytes() {
      return bytes;
    }

    void deleteBefore(long shared) throws IOException {
      for (ArrayDeque<ApartFile> some : files.values()) {
        while (!some.isEmpty() && some.getFirst().shared() < shared) {
          delete(some.removeFirst());
        }
      }
    }

    /**
     * Whether these must go before an older shared file does: all take over half of the room, or
     * one tenant over a quarter with more than its newest file.
     */
    boolean crowds(long room) {
      return bytes > room / 2
          || (largest().getValue() > room / 4
              && Objects.requireNonNull(files.get(largest().getKey())).size() > 1);
    }

    private Map.Entry<Integer, Long> largest() {
      return Collections.max(bytesOf.entrySet(), Map.Entry.comparingByValue());
    }

    /** Returns whose it was. */
    int deleteOneOfLargest() throws IOException {
      int owner = largest().getKey();
      delete(Objects.requireNonNull(files.get(owner)).removeFirst());
      return owner;
    }

    private void delete(ApartFile file) throws IOException {
      Files.deleteIfExists(file.path());
      long size = Objects.requireNonNull(sizes.get(file));
      bytesOf.merge(file.owner(), -size, Long::sum);
      bytes -= size;
    }
  }

  /** A name that lies in the future is of a leader whose clock was ahead, and tells nothing. */
  private boolean beganLongAgo(List<AuditFile> later, long now) {
    return later.stream()
        .filter(file -> file.firstMillis() <= now)
        .limit(1)
        .anyMatch(file -> now - file.firstMillis() > keptMillis);
  }
}
