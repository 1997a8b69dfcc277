package dev.tern.node;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Makes files and their names survive a loss of power. */
public final class Disk {
  private Disk() {}

  /** Saves a file's content, or the names in a folder. */
  public static void sync(Path path) throws IOException {
    try (var channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Saves that the path was made, renamed or deleted. */
  public static void syncParent(Path path) throws IOException {
    sync(path.toAbsolutePath().resolveSibling(""));
  }

  public static void rename(Path from, Path to) throws IOException {
    syncParent(Files.move(from, to, ATOMIC_MOVE));
  }
}
