package dev.tern.consensus.disk;

import dev.tern.node.Libc;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A file that holds disk space for its data folder, so that whoever fills the disk does not stop
 * the log. A write that finds no room takes a piece of it. When none is left the write waits, as on
 * a disk that hangs. See journal/full-disks.md.
 */
final class Reserve {
  static final String FILE = "reserve";

  private static final int PIECE_BYTES = 512 << 10;
  private static final int WAIT_MILLIS = 100;

  /** As for {@code snapshot/snapshot_N/state}. */
  private static final int DEEPEST = 3;

  private static final int O_WRONLY = 1;

  /** What may be done again if it has failed. A sync may not, since its second try would lie. */
  interface Repeatable<T> {
    T run() throws IOException;
  }

  private Reserve() {}

  /** Writes at a path. Outside a data folder with a reserve, a full disk is an error. */
  static <T> T using(Path path, Repeatable<T> write) throws IOException {
    while (true) {
      try {
        return write.run();
      } catch (IOException e) {
        release(above(path).filter(reserve -> isFull(reserve, e)).orElseThrow(() -> e));
      }
    }
  }

  /** Comes before a short write that cannot be done again. */
  static void makeRoom(Path folder) throws IOException {
    Path probe = folder.resolve("room");
    Files.deleteIfExists(using(probe, () -> Files.write(probe, new byte[PIECE_BYTES / 8])));
  }

  private static Optional<Path> above(Path path) {
    return Stream.iterate(path.toAbsolutePath().getParent(), Objects::nonNull, Path::getParent)
        .limit(DEEPEST)
        .map(folder -> folder.resolve(FILE))
        .filter(file -> Files.isRegularFile(file) && Files.exists(file.resolveSibling("lock")))
        .findFirst();
  }

  private static boolean isFull(Path reserve, IOException failure) {
    return String.valueOf(failure.getMessage()).matches(".*(No space left|quota exceeded).*")
        || reserve.toFile().getUsableSpace() < PIECE_BYTES;
  }

  private static void release(Path reserve) throws IOException {
    try (var file = FileChannel.open(reserve, StandardOpenOption.WRITE)) {
      long bytes = file.size();
      if (bytes > 0) {
        file.truncate(Math.max(0, bytes - PIECE_BYTES));
      } else {
        Thread.sleep(WAIT_MILLIS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the disk is full");
    }
  }

  /** Brings a folder's reserve as near to this size as the disk allows, and gives its size. */
  static long resize(Path folder, long wanted) throws IOException {
    Path reserve = folder.resolve(FILE);
    try (var file =
        FileChannel.open(reserve, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      long bytes = file.truncate(wanted).size();
      long more = Math.min(wanted - bytes, reserve.toFile().getUsableSpace() - PIECE_BYTES);
      if (more > 0) {
        allocate(reserve, bytes + more);
      }
      return file.size();
    }
  }

  /** Java cannot allocate without writing. If this fails, the file's size shows it. */
  private static void allocate(Path file, long bytes) {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = Libc.call("open", arena.allocateFrom(file.toString()), O_WRONLY);
      Libc.call("posix_fallocate", descriptor, 0L, bytes);
      Libc.call("close", descriptor);
    }
  }
}
