package dev.tern.consensus.disk;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.tern.node.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Files that a data folder keeps for where the {@link Reserve} does not help. Empty ones hold
 * inodes. The others have blocks, and are used again and again: on ext4, blocks that are freed go
 * to root's share once root has drawn on that, and never come back.
 */
final class Blanks {
  /** Enough for some snapshots. */
  static final int INODES = 128;

  private static final String FOLDER = "blanks";
  private static final int SMALL_ONES = 8;
  private static final int SMALL_BYTES = 4096;

  /** Writes a file's content over what it has, and syncs it. */
  interface Content {
    void writeTo(Path file) throws IOException;
  }

  private Blanks() {}

  private static Stream<Path> numbered(Path data, String kind, int count) {
    return IntStream.range(0, count).mapToObj(n -> data.resolve(FOLDER).resolve(kind + "-" + n));
  }

  /** Makes those that are missing, as far as there is room. */
  static void refill(Path data, long segmentBytes) throws IOException {
    Files.createDirectories(data.resolve(FOLDER));
    for (Path blank : numbered(data, "small", SMALL_ONES).toList()) {
      keep(blank, 1);
    }
    keep(segment(data), segmentBytes);
    for (Path blank : numbered(data, "inode", INODES).toList()) {
      keep(blank, 0);
    }
  }

  private static Path segment(Path data) {
    return data.resolve(FOLDER).resolve("segment");
  }

  private static void keep(Path blank, long bytes) throws IOException {
    if (Files.exists(blank) && blank.toFile().length() >= bytes) {
      return;
    }
    // It gets its name only when it is ready, since one that has it may be in use.
    Path draft = blank.resolveSibling("new");
    if (!Reserve.isTight(blank.resolveSibling(""), bytes) || bytes == 0) {
      Files.write(draft, new byte[0]);
      if (bytes > 0) {
        Reserve.allocate(draft, bytes);
      }
      adopt(draft, blank);
    }
  }

  private static synchronized void adopt(Path draft, Path blank) throws IOException {
    Files.move(draft, blank, ATOMIC_MOVE);
  }

  static long missingInodes(Path data) {
    return numbered(data, "inode", INODES).filter(Files::notExists).count();
  }

  /** Returns whether there was one. */
  static boolean releaseInode(Path data) {
    return numbered(data, "inode", INODES).anyMatch(blank -> blank.toFile().delete());
  }

  /**
   * Replaces a file durably with no new block, and keeps the old one as a blank.
   *
   * @return false if there is no blank for it
   */
  static synchronized boolean replace(Path file, long bytes, Content content) throws IOException {
    Optional<Path> found =
        Reserve.above(file).flatMap(reserve -> find(reserve.resolveSibling(""), file, bytes));
    if (found.isEmpty()) {
      return false;
    }
    Path blank = found.get();
    content.writeTo(blank);
    // While it may still be the file itself, it has a name that nothing is written to.
    Path old = blank.resolveSibling("old");
    Files.deleteIfExists(old);
    boolean kept = link(old, file);
    Disk.rename(blank, file);
    Disk.syncParent(blank);
    if (kept) {
      Files.move(old, blank, ATOMIC_MOVE);
    }
    return true;
  }

  private static Optional<Path> find(Path data, Path file, long bytes) {
    return (file.toString().endsWith(Segment.SUFFIX)
            ? Stream.of(segment(data)).filter(blank -> blank.toFile().length() >= bytes)
            : numbered(data, "small", bytes <= SMALL_BYTES ? SMALL_ONES : 0)
                .filter(blank -> blank.toFile().length() > 0))
        .filter(Blanks::hasOneName)
        .findFirst();
  }

  private static boolean hasOneName(Path blank) {
    try {
      return Files.getAttribute(blank, "unix:nlink").equals(1);
    } catch (IOException _) {
      return false;
    }
  }

  private static boolean link(Path name, Path file) {
    try {
      Files.createLink(name, file);
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
