package dev.tern.consensus.disk;

import dev.tern.consensus.net.PendingVoters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Where a data folder keeps a {@link PendingVoters} whose outcome its log does not show yet. */
final class GrowthFile {
  static final String FILE = "growth";

  private GrowthFile() {}

  static PendingVoters read(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    return Files.exists(file)
        ? PendingVoters.read(FileEnvelope.GROWTH.unwrap(file, Files.readAllBytes(file)))
        : PendingVoters.NONE;
  }

  static void write(Path folder, PendingVoters growth) throws IOException {
    Durable.replace(folder.resolve(FILE), FileEnvelope.GROWTH.wrap(growth::write));
  }
}
