package dev.tern.consensus.disk;

import dev.tern.consensus.net.Enlargement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Where a data folder keeps a {@link Enlargement} whose outcome its log does not show yet. */
final class GrowthFile {
  static final String FILE = "growth";

  private GrowthFile() {}

  static Enlargement read(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    return Files.exists(file)
        ? Enlargement.read(Seal.GROWTH.unwrap(file, Files.readAllBytes(file)))
        : Enlargement.NONE;
  }

  static void write(Path folder, Enlargement growth) throws IOException {
    Durable.replace(folder.resolve(FILE), Seal.GROWTH.wrap(growth::write));
  }
}
