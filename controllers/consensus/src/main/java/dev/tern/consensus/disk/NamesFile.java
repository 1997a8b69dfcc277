package dev.tern.consensus.disk;

import dev.tern.consensus.gate.MemberLives;
import dev.tern.node.Wire;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** The files of a data folder that hold a number for each member's name. */
enum NamesFile {
  /** The {@link MemberLives} that this member knows. */
  LIVES("lives", FileEnvelope.LIVES),

  /** When the latest certificate that it has seen of each voter expires, in seconds. */
  CERTIFICATES("certificates", FileEnvelope.CERTIFICATES);

  final String fileName;
  private final FileEnvelope seal;

  NamesFile(String fileName, FileEnvelope seal) {
    this.fileName = fileName;
    this.seal = seal;
  }

  Map<String, Long> read(Path folder) throws IOException {
    Path file = folder.resolve(fileName);
    return Files.exists(file)
        ? Wire.readNumbersByName(seal.unwrap(file, Files.readAllBytes(file)))
        : Map.of();
  }

  void write(Path folder, Map<String, Long> numbers) throws IOException {
    Durable.replace(
        folder.resolve(fileName), seal.wrap(out -> Wire.writeNumbersByName(out, numbers)));
  }
}
