package dev.tern.cli.local;

import dev.tern.cli.common.DirOption;
import dev.tern.cli.common.OutputOptions;
import dev.tern.launcher.ClusterSpec;
import dev.tern.launcher.LocalCluster;
import dev.tern.launcher.Ports;
import dev.tern.launcher.Startup;
import dev.tern.launcher.Words;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code tern up}. */
@Command(
    name = "up",
    sortOptions = false,
    description = {
      "Start a cluster on this machine, each node as its own process.",
      "On an existing folder, start whichever nodes are not running."
    })
public final class UpCommand implements Runnable {
  @Mixin DirOption dir = new DirOption();
  @Mixin ShapeOptions shape = new ShapeOptions();
  @Mixin OutputOptions output = new OutputOptions();

  private List<String> foreign = List.of();

  @Override
  public void run() {
    LocalCluster cluster = LocalCluster.exists(dir.path()) ? resume() : create();
    output.print(
        Map.of("dir", dir.path().toString(), "api", cluster.access().api(), "to_adopt", foreign),
        out -> {
          out.println("Ready: " + Words.nodes(cluster.nodes()) + ".");
          if (!foreign.isEmpty()) {
            out.printf(
                "Another cluster's rules, as after a restore, are on %d of the switches, which get no changes."
                    + " See what they would lose with 'tern adopt --all --dry-run', and then run 'tern adopt --all --wait'.%n",
                foreign.size());
          }
          out.println("The API is at " + cluster.access().api().getFirst() + ".");
          out.println("The operator token is in " + dir.dir.resolve("cluster.json") + ".");
        });
  }

  private LocalCluster create() {
    ClusterSpec spec = shape.over(ShapeOptions.defaults(shape.ovs == null ? 8 : 0, 8400, false));
    if (spec.basePort() != 0) {
      return start(LocalCluster.create(dir.path(), spec));
    }
    try (Ports ports = Ports.reserve(spec.ports())) {
      return start(LocalCluster.create(dir.path(), spec.at(ports.base())));
    }
  }

  private LocalCluster resume() {
    var cluster = LocalCluster.open(dir.path());
    ClusterSpec wanted = shape.over(cluster.spec());
    Startup.reconfigure(
        cluster, wanted.basePort() == 0 ? wanted.at(cluster.spec().basePort()) : wanted);
    return start(cluster);
  }

  private LocalCluster start(LocalCluster cluster) {
    foreign = Startup.run(cluster, output.err()::println);
    return cluster;
  }
}
