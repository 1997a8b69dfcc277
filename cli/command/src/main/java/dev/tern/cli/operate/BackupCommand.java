package dev.tern.cli.operate;

import dev.tern.cli.common.ClientOptions;
import dev.tern.cli.common.OutputOptions;
import dev.tern.client.TernClient;
import dev.tern.consensus.disk.Backups;
import dev.tern.consensus.disk.SnapshotFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    description = {
      "Save the whole configuration to a file, while the cluster runs.",
      "It holds every change acknowledged before the command began."
    })
public final class BackupCommand implements Callable<Integer> {
  record Saved(String file, String cluster, long bytes) {}

  @Parameters(paramLabel = "FILE", description = "Where to write it.")
  Path file = Path.of("");

  @Option(names = "--force", description = "Replace the file if it exists.")
  boolean force;

  @Mixin ClientOptions client = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException {
    if (Files.exists(file) && !Files.isRegularFile(file)) {
      throw new IllegalArgumentException(file + " is not a file; give the backup's own name");
    }
    if (Files.exists(file) && !force) {
      throw new IllegalArgumentException(file + " exists; choose another name, or add --force");
    }
    if (!Files.isDirectory(file.resolveSibling("."))) {
      throw new NoSuchFileException(String.valueOf(file.getParent()));
    }
    try (TernClient api = client.connectForLongWork(Duration.ofSeconds(45))) {
      byte[] download = api.download("/v1/backup");
      SnapshotFile.Header header = Backups.save(download, file).header();
      var saved =
          new Saved(file.toString(), HexFormat.of().toHexDigits(header.cluster()), download.length);
      output.print(
          saved,
          out ->
              out.printf(
                  "Saved cluster %s to %s (%,d bytes).%n", saved.cluster, file, saved.bytes));
    }
    return 0;
  }
}
