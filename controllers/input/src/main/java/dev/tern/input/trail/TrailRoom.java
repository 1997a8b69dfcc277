package dev.tern.input.trail;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a folder of {@link AuditFile}s within its time and its bytes. It is not thread-safe. */
final class TrailRoom {
  private static final Logger LOG = LoggerFactory.getLogger(TrailRoom.class);
  private static final int FILE_BYTES = 16 << 20;

  private final Path folder;
  private final long mostBytes;
  private final long keptMillis;
  private final WaryClock clock;

  /** In all files when the oldest were last deleted, and what it was told of since. */
  private long bytesKept;

  TrailRoom(Path folder, long mostBytes, long keptMillis, WaryClock clock) {
    this.folder = folder;
    this.mostBytes = mostBytes;
    this.keptMillis = keptMillis;
    this.clock = clock;
  }

  /** A file that has so many takes no more. */
  long fileBytes() {
    return Math.min(FILE_BYTES, mostBytes / 4);
  }

  void add(long bytes) {
    bytesKept += bytes;
  }

  boolean isExceeded() {
    return bytesKept > room();
  }

  /** The log needs the same disk, so a trail also takes at most a quarter of what that leaves. */
  private long room() {
    return Math.min(mostBytes, (bytesKept + folder.toFile().getUsableSpace()) / 4);
  }

  /** Deletes the oldest files, but never the last. */
  void expire() {
    try {
      List<AuditFile> files = AuditFile.in(folder);
      bytesKept = 0;
      for (AuditFile file : files) {
        bytesKept += Files.size(file.path());
      }
      long room = room();
      long now = clock.millis();
      for (int i = 0;
          i < files.size() - 1
              && (bytesKept > room || beganLongAgo(files.subList(i + 1, files.size()), now));
          i++) {
        bytesKept -= Files.size(files.get(i).path());
        Files.delete(files.get(i).path());
      }
    } catch (IOException e) {
      LOG.warn("cannot delete the oldest part of {}: {}", folder, e.toString());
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
