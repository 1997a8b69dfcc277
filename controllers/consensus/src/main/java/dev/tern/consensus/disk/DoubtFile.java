package dev.tern.consensus.disk;

import dev.tern.consensus.net.LogDoubt;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Where a data folder keeps the latest {@link LogDoubt}, so that no restart ends it. */
final class DoubtFile {
  static final String FILE = "doubt";

  private DoubtFile() {}

  static LogDoubt read(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    if (!Files.exists(file)) {
      return LogDoubt.NONE;
    }
    ByteBuf in = FileEnvelope.DOUBT.unwrap(file, Files.readAllBytes(file));
    return new LogDoubt(in.readLong(), Wire.readString(in));
  }

  static void write(Path folder, LogDoubt doubt) throws IOException {
    Durable.replace(
        folder.resolve(FILE),
        FileEnvelope.DOUBT.wrap(
            out -> Wire.writeString(out.writeLong(doubt.era()), doubt.evidence())));
  }
}
