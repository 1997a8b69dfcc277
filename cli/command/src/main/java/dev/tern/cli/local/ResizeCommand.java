package dev.tern.cli.local;

import dev.tern.cli.common.DirOption;
import dev.tern.cli.common.OutputOptions;
import dev.tern.launcher.Chaos;
import dev.tern.launcher.LocalCluster;
import dev.tern.launcher.Node;
import dev.tern.launcher.Resize;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tern resize}. */
@Command(
    name = "resize",
    description = "Change the logical and chassis layers of the running cluster on this machine.")
public final class ResizeCommand implements Runnable {
  @Option(names = "--logical", required = true, paramLabel = "N", description = "The new count.")
  int logical;

  @Option(names = "--chassis", required = true, paramLabel = "N", description = "The new count.")
  int chassis;

  @Mixin DirOption dir = new DirOption();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public void run() {
    var cluster = LocalCluster.open(dir.path()).requireUp();
    Resize.run(
        cluster,
        new Chaos(cluster, output.err()::println),
        logical,
        chassis,
        output.err()::println);
    List<String> names = cluster.controllers().stream().map(Node::name).toList();
    output.print(
        Map.of("controllers", names), out -> out.println("Running: " + String.join(", ", names)));
  }
}
