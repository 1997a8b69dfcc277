package dev.tern.consensus.disk;

import dev.tern.consensus.net.Growth;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Where a data folder keeps a {@link Growth} whose outcome its log does not show yet. */
final class GrowthFile {
  static final String FILE = "growth";

  private GrowthFile() {}

  static Growth read(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    return Files.exists(file)
        ? Growth.read(Seal.GROWTH.unwrap(file, Files.readAllBytes(file)))
        : Growth.NONE;
  }

  static void write(Path folder, Growth growth) throws IOException {
    Durable.replace(folder.resolve(FILE), Seal.GROWTH.wrap(growth::write));
  }
}
