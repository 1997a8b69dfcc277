package dev.tern.consensus.disk;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.tern.node.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;

/** How many files a file system can have, and how many more it takes. Java does not tell. */
record Inodes(long total, long free) {
  private static final Inodes UNLIMITED = new Inodes(Integer.MAX_VALUE, Integer.MAX_VALUE);

  // The words of a struct statvfs, on 64-bit Linux.
  private static final int WORDS = 32;
  private static final int F_FILES = 5;
  private static final int F_FAVAIL = 7;

  /** One that makes inodes as it needs them says that it has none. */
  static Inodes of(Path path) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment counts = arena.allocate(JAVA_LONG, WORDS);
      return Libc.call("statvfs", arena.allocateFrom(path.toString()), counts) == 0
              && counts.getAtIndex(JAVA_LONG, F_FILES) > 0
          ? new Inodes(
              counts.getAtIndex(JAVA_LONG, F_FILES), counts.getAtIndex(JAVA_LONG, F_FAVAIL))
          : UNLIMITED;
    }
  }
}
