package dev.tern.cli.operate;

import dev.tern.cli.common.DirOption;
import dev.tern.cli.common.OutputOptions;
import dev.tern.cli.common.TextTable;
import dev.tern.client.ApiAccess;
import dev.tern.daemon.Converters;
import dev.tern.launcher.Deployment;
import dev.tern.launcher.Folders;
import dev.tern.launcher.Role;
import dev.tern.node.ClusterFile;
import dev.tern.node.Member;
import dev.tern.node.Sha256;
import dev.tern.node.Tuning;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tern init}. */
@Command(
    name = "init",
    sortOptions = false,
    description = {
      "Write the cluster file, operator token and certificates for a deployment.",
      "Nodes are named input-0, logical-0 and so on, in the order given. A host may repeat."
    })
public final class InitCommand implements Runnable {

  @Option(
      names = "--inputs",
      required = true,
      split = Converters.COMMA,
      splitSynopsisLabel = ",",
      paramLabel = "HOST[:PORT]",
      description = "3 or 5.")
  List<String> inputs = new ArrayList<>();

  @Option(
      names = "--logical",
      required = true,
      split = Converters.COMMA,
      splitSynopsisLabel = ",",
      paramLabel = "HOST[:PORT]",
      description = "2 or more.")
  List<String> logical = new ArrayList<>();

  @Option(
      names = "--chassis",
      required = true,
      split = Converters.COMMA,
      splitSynopsisLabel = ",",
      paramLabel = "HOST[:PORT]",
      description = "2 or more.")
  List<String> chassis = new ArrayList<>();

  @Option(
      names = "--zone",
      paramLabel = "NAME=HOST,...",
      description =
          "Hosts that can fail together; repeat it for each zone (default: each host alone).")
  List<String> zones = new ArrayList<>();

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "Each host's first port; a node takes " + Member.PORTS + " (default: 8400).")
  int basePort = 8400;

  @Option(names = "--plaintext", description = "Use no TLS. Only for a network that you trust.")
  boolean plaintext;

  @Option(names = "--set", paramLabel = "NAME=NUMBER", description = "Tuning for the cluster file.")
  Map<String, Long> tuning = new LinkedHashMap<>();

  @Mixin DirOption dir = new DirOption();
  @Mixin OutputOptions output = new OutputOptions();

  private final Map<String, Integer> nextPort = new HashMap<>();

  @Override
  public void run() {
    Path file = dir.path().resolve(Deployment.FILE);
    Path access = dir.path().resolve("cluster.json");
    if (Files.exists(file) || Files.exists(access)) {
      throw new IllegalArgumentException(
          dir.path() + " already holds a cluster; choose another --dir");
    }
    Deployment.requireOdd(inputs.size());
    var zoneOf = new HostZones(zones);
    String token = Deployment.newToken();
    var cluster =
        new ClusterFile(
            ClusterFile.FORMAT,
            Sha256.hex(token),
            plaintext ? null : Deployment.TLS_FOLDER,
            plaintext,
            members(Role.INPUT, inputs, zoneOf),
            members(Role.LOGICAL, logical, zoneOf),
            members(Role.CHASSIS, chassis, zoneOf),
            new Tuning(tuning));
    cluster.requireDistinctPorts();
    zoneOf.requireUsedBy(cluster);
    ApiAccess api = Deployment.access(cluster, token);
    Folders.create(dir.path());
    Deployment.write(file, cluster);
    Folders.writeJson(access, api);
    output.print(
        cluster,
        out -> {
          var table = new TextTable("NODE", "HOST", "PORT", "ZONE");
          cluster
              .members()
              .forEach(node -> table.row(node.name(), node.host(), node.port(), node.zoneOrHost()));
          table.print(out);
          out.println("\nEvery node needs " + file + ".");
          if (!plaintext) {
            out.println(
                "From tls/ beside it, each needs ca.pem and its own two files. Keep ca.key here.");
          }
          out.println("The operator token is in " + access + ".");
        });
  }

  private List<Member> members(Role role, List<String> hosts, HostZones zoneOf) {
    var members = new ArrayList<Member>();
    for (String entry : hosts) {
      var at = HostAndPort.parse(entry, host -> nextPort.getOrDefault(host, basePort));
      nextPort.put(at.host(), at.port() + Member.PORTS);
      members.add(
          new Member(role + "-" + members.size(), at.host(), at.port(), zoneOf.host(at.host())));
    }
    return members;
  }
}
