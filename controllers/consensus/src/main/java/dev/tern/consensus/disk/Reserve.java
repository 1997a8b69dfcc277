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
 * the log. A write that finds no room takes a piece of it, and an inode of the {@link Blanks}. When
 * none is left the write waits, as on a disk that hangs. See journal/full-disks.md.
 */
final class Reserve {
  static final String FILE = "reserve";

  private static final int PIECE_BYTES = 512 << 10;
  private static final int WAIT_MILLIS = 100;

  /** As for {@code snapshot/snapshot_N/state}. */
  private static final int DEEPEST = 3;

  /** Where a file system cannot allocate, the C library reads the file and writes it. */
  private static final int O_RDWR = 2;

  private static final int ENOSPC = 28;
  private static final int EDQUOT = 122;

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

  /** Whether a write of so many bytes might find no room. */
  static boolean isTight(Path folder, long bytes) {
    return folder.toFile().getUsableSpace() < bytes + PIECE_BYTES;
  }

  /** The reserve of the data folder that the path is in. */
  static Optional<Path> above(Path path) {
    return Stream.iterate(path.toAbsolutePath().getParent(), Objects::nonNull, Path::getParent)
        .limit(DEEPEST)
        .map(folder -> folder.resolve(FILE))
        .filter(file -> Files.isRegularFile(file) && Files.exists(file.resolveSibling("lock")))
        .findFirst();
  }

  private static boolean isFull(Path reserve, IOException failure) {
    return isLackOfRoom(failure) || isTight(reserve, 0);
  }

  static boolean isLackOfRoom(IOException failure) {
    return String.valueOf(failure.getMessage()).matches(".*(No space left|quota exceeded).*");
  }

  private static void release(Path reserve) throws IOException {
    try (var file = FileChannel.open(reserve, StandardOpenOption.WRITE)) {
      long bytes = file.size();
      // The error does not tell whether blocks or inodes are lacking.
      boolean inode = Blanks.releaseInode(reserve.resolveSibling(""));
      if (bytes > 0) {
        file.truncate(Math.max(0, bytes - PIECE_BYTES));
      } else if (!inode) {
        Thread.sleep(WAIT_MILLIS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the disk is full");
    }
  }

  /** Brings a folder's reserve as near to this size as the free space allows. */
  static void resize(Path folder, long wanted) throws IOException {
    Path reserve = folder.resolve(FILE);
    try (var file =
        FileChannel.open(reserve, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      long bytes = file.truncate(wanted).size();
      long more = Math.min(wanted - bytes, reserve.toFile().getUsableSpace() - PIECE_BYTES);
      if (more > 0) {
        allocate(reserve, bytes + more);
      }
    }
  }

  /** Java cannot allocate without writing. It throws only for a lack of room. */
  static void allocate(Path file, long bytes) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = Libc.call("open", arena.allocateFrom(file.toString()), O_RDWR);
      int error = Libc.call("posix_fallocate", descriptor, 0L, bytes);
      Libc.call("close", descriptor);
      if (error == ENOSPC || error == EDQUOT) {
        throw new IOException(error == ENOSPC ? "No space left on device" : "Disk quota exceeded");
      }
    }
  }
}
