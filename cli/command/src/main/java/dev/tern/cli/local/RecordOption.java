package dev.tern.cli.local;

import dev.tern.cli.common.DirOption;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --record} option of {@code tern load} and {@code tern check}. */
final class RecordOption {
  @Option(
      names = "--record",
      paramLabel = "FOLDER",
      description = "Where the client record and the committed order are (default: D/record).")
  @Nullable Path record;

  Path path(DirOption dir) {
    return record != null ? record : dir.path().resolve("record");
  }
}
