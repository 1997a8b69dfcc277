package dev.tern.cli.operate;

import dev.tern.cli.common.OutputOptions;
import dev.tern.consensus.disk.Backups;
import dev.tern.daemon.ClusterOption;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description = {
      "Make a new cluster, with a new id, from a backup.",
      "Run it once, for one input controller, with all controllers stopped. The other input controllers start with empty data folders. Switches keep their rules until 'tern adopt'."
    },
    footerHeading = "%nExample:%n",
    footer =
        "  tern restore monday.tern --cluster deployment.json --name input-0 --data /var/lib/tern/input-0")
public final class RestoreCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "A file from 'tern backup'.")
  Path backup = Path.of("");

  @Mixin ClusterOption clusterFile = new ClusterOption();

  @Option(names = "--name", required = true, description = "The input controller to restore to.")
  String name = "";

  @Option(
      names = "--data",
      required = true,
      paramLabel = "FOLDER",
      description = "Its data folder, which must be empty.")
  Path data = Path.of("");

  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException {
    long cluster = Backups.restore(backup, clusterFile.read(), name, data);
    String id = HexFormat.of().toHexDigits(cluster);
    output.print(
        Map.of("cluster", id),
        out -> {
          out.println("Restored to " + data + " as cluster " + id + ".");
          out.println("Start every controller, the other inputs with empty data folders.");
          out.println("Switches keep their present rules until 'tern adopt'.");
          out.println("Every issued token is revoked; the cluster file's own still works.");
        });
    return 0;
  }
}
