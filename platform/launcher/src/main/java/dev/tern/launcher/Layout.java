package dev.tern.launcher;

import dev.tern.node.ClusterFile;
import dev.tern.node.Member;
import dev.tern.node.Sha256;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where each node of a local cluster has its files and ports. Controllers take the first ports, in
 * slots of {@link Member#PORTS}, with room for a second tier during a resize. Switches follow.
 */
record Layout(Path dir, ClusterSpec spec) {
  static final int CONTROLLER_PORTS = 400;

  /**
   * For a tier that the usual cluster file no longer lists, and for the input controllers
   * meanwhile.
   */
  static final String OLD_TIER_FILE = "deployment-old-tier.json";

  private static final String LOOPBACK = "127.0.0.1";

  Path clusterFile() {
    return dir.resolve(Deployment.FILE);
  }

  Namespaces namespaces() {
    return new Namespaces(spec.basePort(), Math.max(1, spec.zones()));
  }

  SwitchRange switches() {
    String logs = spec.switchLogs();
    return new SwitchRange(
        0,
        spec.switches(),
        sites(),
        spec.basePort() + CONTROLLER_PORTS,
        logs == null ? dir.resolve("switches") : Path.of(logs),
        spec.sharedRules());
  }

  /** Each zone's switches have an address of their own, if they may have to be cut off. */
  Sites sites() {
    return new Sites(
        IntStream.range(0, Math.max(1, spec.zones()))
            .mapToObj(
                zone ->
                    new Sites.Site(
                        spec.partitionable() ? namespaces().switchAddress(zone) : LOOPBACK,
                        spec.zoneOf(zone)))
            .toList());
  }

  OvsRange ovs() {
    SwitchRange simulated = switches();
    return new OvsRange(
        simulated.count(),
        spec.ovs(),
        simulated.sites(),
        simulated.firstPort() + simulated.count(),
        dir.resolve("ovs"),
        spec.tls() ? dir.resolve(Deployment.TLS_FOLDER) : null);
  }

  /** Gives a switch this installation's program, and leaves any other node alone. */
  UnaryOperator<Node> renewal() {
    var current = new HashMap<String, List<String>>();
    switches().nodes().forEach(node -> current.put(node.name(), node.command()));
    ovs().nodes().forEach(node -> current.put(node.name(), node.command()));
    return node -> node.withCommand(current.getOrDefault(node.name(), node.command()));
  }

  /** New controllers for these layers, whose names and ports none of {@code present} has. */
  List<Node> controllers(List<Role> layers, List<Node> present) {
    var taken = new ArrayList<>(present);
    for (Role role : layers) {
      int first = nextNumber(role, present);
      // Under the names of removed nodes, a second tier would be taken for those.
      while (first > 0 && Files.exists(output(role + "-" + first))) {
        first++;
      }
      for (int i = 0; i < spec.count(role); i++) {
        taken.add(controller(role, first + i, spec.zoneOf(first + i), freeSlot(taken)));
      }
    }
    return List.copyOf(taken.subList(present.size(), taken.size()));
  }

  private static int nextNumber(Role role, List<Node> present) {
    return present.stream()
        .filter(node -> node.role() == role)
        .mapToInt(node -> number(role, node.name()) + 1)
        .max()
        .orElse(0);
  }

  private static int number(Role role, String name) {
    if (!name.matches(role + "-(0|[1-9][0-9]{0,5})")) {
      throw new IllegalArgumentException(
          "on this machine a %s controller is named %s-NUMBER".formatted(role, role));
    }
    return Integer.parseInt(name.substring((role + "-").length()));
  }

  /** One more controller, by default with the next number and that number's zone. */
  Node newController(Role role, @Nullable String name, @Nullable String zone, List<Node> present) {
    int number = name == null ? nextNumber(role, present) : number(role, name);
    return controller(role, number, zone == null ? spec.zoneOf(number) : zone, freeSlot(present));
  }

  private int freeSlot(List<Node> taken) {
    int slots = CONTROLLER_PORTS / Member.PORTS;
    return IntStream.range(0, slots)
        .filter(slot -> taken.stream().noneMatch(node -> node.port() == port(slot)))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "one machine takes " + slots + " controllers at most"));
  }

  private Path output(String name) {
    return dir.resolve("logs").resolve(name + ".log");
  }

  private int port(int slot) {
    return spec.basePort() + slot * Member.PORTS;
  }

  private Node controller(Role role, int number, @Nullable String zone, int slot) {
    String name = role + "-" + number;
    String host =
        spec.partitionable() ? namespaces().address(Namespaces.FIRST_CONTROLLER + slot) : LOOPBACK;
    String data = dir.resolve(name).toString();
    String output = output(name).toString();
    return withCurrentCommand(
        new Node(name, role, zone, 0, host, port(slot), data, output, null, List.of()));
  }

  /** The controller as this installation, JDK and spec would run it. */
  Node withCurrentCommand(Node node) {
    var arguments = new ArrayList<String>();
    arguments.add(node.role().toString());
    arguments.addAll(List.of("--cluster", clusterFile().toString(), "--name", node.name()));
    arguments.addAll(List.of("--data", node.data()));
    var command = new ArrayList<String>();
    if (spec.partitionable()) {
      command.addAll(namespaces().enter(node.name()));
    }
    List<String> jvmOptions =
        spec.jvmOptions().getOrDefault(node.role(), List.of()).stream()
            .map(option -> option.replace("{name}", node.name()))
            .toList();
    command.addAll(Installation.tern(JvmProfiles.of(spec), jvmOptions, arguments));
    return node.withCommand(command);
  }

  /** Writes the cluster file for these controllers, and the certificates that they lack. */
  ClusterFile writeClusterFile(String token, List<Node> nodes) {
    return writeClusterFile(clusterFile(), token, nodes);
  }

  /** The controller as it runs with a cluster file of its own, for these controllers. */
  Node withOldTier(Node node, String token, List<Node> nodes) {
    Path file = dir.resolve(OLD_TIER_FILE);
    writeClusterFile(file, token, nodes);
    var command = new ArrayList<>(node.command());
    command.set(command.indexOf("--cluster") + 1, file.toString());
    return node.withCommand(command);
  }

  private ClusterFile writeClusterFile(Path file, String token, List<Node> nodes) {
    var cluster =
        new ClusterFile(
            ClusterFile.FORMAT,
            Sha256.hex(token),
            spec.tls() ? dir.resolve(Deployment.TLS_FOLDER).toString() : null,
            false,
            members(nodes, Role.INPUT),
            members(nodes, Role.LOGICAL),
            members(nodes, Role.CHASSIS),
            spec.tuning());
    Deployment.write(file, cluster);
    return cluster;
  }

  private static List<Member> members(List<Node> nodes, Role role) {
    return nodes.stream()
        .filter(node -> node.role() == role)
        .map(node -> new Member(node.name(), node.host(), node.port(), node.zone()))
        .toList();
  }
}
