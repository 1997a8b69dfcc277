package dev.tern.cli.common;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --dir} option. */
public final class DirOption {
  @Option(
      names = "--dir",
      paramLabel = "D",
      defaultValue = "${env:TERN_DIR:-.tern}",
      description = "The cluster's folder (default: $TERN_DIR, or .tern).")
  public Path dir = Path.of(".tern");

  public Path path() {
    return dir.toAbsolutePath().normalize();
  }
}
