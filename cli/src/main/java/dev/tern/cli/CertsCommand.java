package dev.tern.cli;

import dev.tern.launcher.Authority;
import dev.tern.node.ClusterFile;
import dev.tern.node.Member;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tern certs}. */
@Command(
    name = "certs",
    description = {
      "Make the certificates that a cluster file's nodes lack, in its tls folder.",
      "No file is replaced: to renew a node's certificate, delete its NAME.pem first."
    })
final class CertsCommand implements Runnable {
  @Mixin ClusterOption clusterFile = new ClusterOption();

  @Option(
      names = "--switch",
      paramLabel = "NAME",
      split = Converters.COMMA,
      splitSynopsisLabel = ",",
      description = "Also for these switches.")
  List<String> switches = new ArrayList<>();

  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public void run() {
    ClusterFile cluster = clusterFile.read();
    String folder = cluster.tls();
    if (folder == null) {
      throw new IllegalArgumentException(
          clusterFile.file + " names no folder; add \"tls\": \"tls\"");
    }
    var authority = Authority.open(Path.of(folder));
    var made = new ArrayList<String>();
    for (Member member : cluster.members()) {
      if (authority.issueIfMissing(member, cluster.inputs().contains(member))) {
        made.add(member.name());
      }
    }
    for (String name : switches) {
      if (cluster.members().stream().anyMatch(member -> member.name().equals(name))) {
        throw new IllegalArgumentException(name + " is a controller's name");
      }
      if (authority.issueToSwitchIfMissing(name)) {
        made.add(name);
      }
    }
    output.print(
        Map.of("folder", folder, "made", made),
        out ->
            out.println(
                made.isEmpty()
                    ? folder + " already has every certificate."
                    : "Made in " + folder + ": " + String.join(", ", made)));
  }
}
