package dev.tern.bench;

import dev.tern.launcher.Cleanup;
import dev.tern.launcher.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A run's two new folders: one for the cluster, and one for the switches' logs, whose gigabytes
 * must not share a disk's queue with the input controllers' syncs. Both are deleted on closing, and
 * at Ctrl-C, unless kept.
 */
public final class Scratch implements AutoCloseable {
  public static final Path MEMORY = Path.of("/dev/shm");

  private final Path dir;
  private final Path switchLogs;
  private final Cleanup delete;

  public Scratch(Path parent, Path logsParent) throws IOException {
    dir = Files.createTempDirectory(Folders.create(parent), "run-");
    switchLogs = Files.createTempDirectory(Folders.create(logsParent), "tern-switches-");
    delete =
        new Cleanup(
            () -> {
              Folders.delete(switchLogs);
              Folders.delete(dir);
            });
  }

  public Path dir() {
    return dir;
  }

  public Path switchLogs() {
    return switchLogs;
  }

  /** Where the folders are, and on what kind of file system. */
  public String describe() throws IOException {
    return "Controllers' data: %s (%s). Switch logs: %s (%s)."
        .formatted(dir, kind(dir), switchLogs, kind(switchLogs));
  }

  private static String kind(Path folder) throws IOException {
    String type = Files.getFileStore(folder).type();
    return type.equals("tmpfs") ? "in memory" : type;
  }

  /** Keeps the folders, and returns a sentence that says so. */
  public String keep() {
    delete.cancel();
    return "Kept " + dir + " and " + switchLogs + "; delete them when you are done.";
  }

  @Override
  public void close() {
    delete.close();
  }
}
