package dev.tern.consensus.disk;

import dev.tern.node.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * An empty file which says that the folder has lost something, and has not made up for it. It is
 * written before any repair, which would leave the folder looking whole after a crash.
 */
final class DataLossMarker {
  private static final String FILE = "forgetful";

  private DataLossMarker() {}

  static boolean marked(Path folder) {
    return Files.exists(folder.resolve(FILE));
  }

  static void mark(Path folder) throws IOException {
    Durable.replace(folder.resolve(FILE), new byte[0]);
  }

  static void unmark(Path folder) throws IOException {
    Files.delete(folder.resolve(FILE));
    Disk.syncParent(folder.resolve(FILE));
  }
}
