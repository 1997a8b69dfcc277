package dev.tern.system.switches;

import dev.tern.launcher.Cleanup;
import dev.tern.launcher.ClusterSpec;
import dev.tern.launcher.LocalCluster;
import dev.tern.launcher.Node;
import dev.tern.launcher.Ports;
import dev.tern.launcher.Processes;
import dev.tern.launcher.Role;
import dev.tern.launcher.Sites;
import dev.tern.launcher.SwitchRange;
import dev.tern.node.Tuning;
import dev.tern.system.Cli;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Two simulated switches and one Open vSwitch, with no controllers and no agent. */
final class BareSwitches implements AutoCloseable {
  private final Ports ports = Ports.reserve(403);
  private final LocalCluster cluster;
  private final Cleanup down;
  private final List<Node> sharing = new ArrayList<>();

  BareSwitches(Path dir) {
    Cli.run("--help").ok(); // Tells the launcher where the programs are.
    var spec =
        new ClusterSpec(
            1,
            1,
            1,
            1,
            1,
            0,
            ports.base(),
            false,
            false,
            null,
            false,
            true,
            Map.of(),
            Tuning.DEFAULTS);
    cluster = LocalCluster.create(dir, spec);
    down =
        new Cleanup(
            () -> {
              Processes.kill(sharing);
              cluster.down();
            });
    cluster.start(cluster.nodes(Role.SWITCH));
    Sites here = Sites.one(simulated().host(), null);
    sharing.addAll(
        new SwitchRange(2, 1, here, ports.base() + 402, dir.resolve("sharing"), true).start());
    endAgent(real());
  }

  /** It would add rules of its own, to this switch alone, when a test writes to its tables. */
  private static void endAgent(Node node) {
    try {
      new RawController(node).close(); // The switch listens only once its agent runs.
      Path pidFile = Path.of(node.data(), "tern-agent-br-int.pid");
      long pid = Long.parseLong(Files.readString(pidFile).strip());
      ProcessHandle.of(pid).orElseThrow().destroyForcibly();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Node simulated() {
    return cluster.node("hv-0");
  }

  /** The simulated switch that keeps its rules in a pool. */
  Node sharing() {
    return sharing.getFirst();
  }

  /** The real one first. */
  List<Node> all() {
    return List.of(real(), simulated(), sharing());
  }

  Node real() {
    return cluster.node("hv-1");
  }

  List<String> simulatedLog() throws IOException {
    return Files.readAllLines(Path.of(simulated().log()));
  }

  /** Starts the simulated switch afresh, with more options, for the caller to kill. */
  Node restartSimulated(String... options) {
    Node old = simulated();
    Processes.kill(List.of(old));
    var command = new ArrayList<>(old.command());
    command.addAll(List.of(options));
    return Processes.start(List.of(old.withCommand(command))).getFirst();
  }

  /** Runs {@code ovs-ofctl}, which must succeed, and returns its output. */
  static String ofctl(String... arguments) throws IOException, InterruptedException {
    var command = new ArrayList<>(List.of("ovs-ofctl", "-O", "OpenFlow15"));
    command.addAll(List.of(arguments));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = process.inputReader().readAllAsString();
    if (process.waitFor() != 0) {
      throw new AssertionError(command + ": " + output);
    }
    return output;
  }

  static String address(Node node) {
    return "tcp:" + node.host() + ":" + node.port();
  }

  @Override
  public void close() {
    down.close();
    ports.close();
  }
}
