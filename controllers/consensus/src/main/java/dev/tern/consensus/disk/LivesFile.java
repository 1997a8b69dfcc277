package dev.tern.consensus.disk;

import dev.tern.consensus.gate.Lives;
import dev.tern.consensus.net.Roster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** Where a data folder keeps the {@link Lives} that its member knows. */
final class LivesFile {
  static final String FILE = "lives";

  private LivesFile() {}

  static Map<String, Long> read(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    return Files.exists(file)
        ? Roster.readLives(Seal.LIVES.unwrap(file, Files.readAllBytes(file)))
        : Map.of();
  }

  static void write(Path folder, Map<String, Long> lives) throws IOException {
    Durable.replace(folder.resolve(FILE), Seal.LIVES.wrap(out -> Roster.writeLives(out, lives)));
  }
}
