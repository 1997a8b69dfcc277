package dev.tern.cli;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --dir} option. */
final class DirOption {
  @Option(
      names = "--dir",
      paramLabel = "D",
      defaultValue = "${env:TERN_DIR:-.tern}",
      description = "The cluster's folder (default: $TERN_DIR, or .tern).")
  Path dir = Path.of(".tern");

  Path path() {
    return dir.toAbsolutePath().normalize();
  }
}
