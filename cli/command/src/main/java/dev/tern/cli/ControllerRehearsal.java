package dev.tern.cli;

import dev.tern.chassis.ChassisController;
import dev.tern.client.ApiAccess;
import dev.tern.client.TernClient;
import dev.tern.daemon.ControllerCommand;
import dev.tern.daemon.Daemon;
import dev.tern.daemon.ExitCode;
import dev.tern.daemon.HeapTarget;
import dev.tern.input.InputController;
import dev.tern.launcher.Cleanup;
import dev.tern.launcher.Deployment;
import dev.tern.launcher.Folders;
import dev.tern.launcher.Node;
import dev.tern.launcher.Ports;
import dev.tern.launcher.Processes;
import dev.tern.launcher.Sites;
import dev.tern.launcher.SwitchRange;
import dev.tern.launcher.Waiting;
import dev.tern.load.Load;
import dev.tern.load.LoadOptions;
import dev.tern.logical.LogicalController;
import dev.tern.node.ClusterFile;
import dev.tern.node.Member;
import dev.tern.node.NettyHost;
import dev.tern.node.Sha256;
import dev.tern.node.Tunable;
import dev.tern.node.Tuning;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Plays a small cluster's life in one JVM, on loopback, so that the JVM can record the classes that
 * controllers load. The cluster is founded and loaded in plain text, and then restarts with TLS,
 * which takes it through snapshots, the log's replay and the reading of switches' tables.
 */
public final class ControllerRehearsal {
  private static final String HOST = "127.0.0.1";
  private static final int SWITCHES = 8;
  private static final int CONTROLLER_PORTS = 7 * Member.PORTS;
  private static final Duration LIMIT = Duration.ofSeconds(60);

  private final Path dir;
  private final int basePort;
  private final String token = Deployment.newToken();

  private ControllerRehearsal(Path dir, int basePort) {
    this.dir = dir;
    this.basePort = basePort;
  }

  public static void main(String[] args) {
    int exitCode = ExitCode.FAILED;
    try (Ports ports = Ports.reserve(CONTROLLER_PORTS + SWITCHES)) {
      Path dir = Files.createTempDirectory("tern-rehearsal");
      try (var _ = new Cleanup(() -> Folders.delete(dir))) {
        new ControllerRehearsal(dir, ports.base()).play();
      }
      exitCode = 0;
    } catch (IOException | InterruptedException | RuntimeException e) {
      LoggerFactory.getLogger(ControllerRehearsal.class).error("the rehearsal failed", e);
    }
    System.exit(exitCode);
  }

  private void play() throws IOException, InterruptedException {
    System.setProperty("tern.notes", dir.resolve("notes").toString());
    Daemon.commandLine().parseArgs("input", "--help");
    HeapTarget.start();
    ControllerCommand.describeProcess();
    var range =
        new SwitchRange(
            0,
            SWITCHES,
            Sites.one(HOST, null),
            basePort + CONTROLLER_PORTS,
            dir.resolve("switches"),
            false);
    List<Node> switches = range.start();
    try (var _ = new Cleanup(() -> Processes.kill(switches))) {
      try (var plain = new Controllers(describe(null));
          var client = new TernClient(plain.access)) {
        range.register(client);
        load(plain.access);
      }
      ClusterFile withTls = describe(dir.resolve(Deployment.TLS_FOLDER).toString());
      Deployment.write(dir.resolve(Deployment.FILE), withTls);
      try (var secure = new Controllers(withTls);
          var client = new TernClient(secure.access)) {
        client.changeAndWait(List.of(Map.of("op", "put", "kind", "tenant", "name", "acme")));
        client.get("/v1/status");
        client.once("/metrics");
      }
    }
  }

  private ClusterFile describe(@Nullable String tls) {
    Path file = dir.resolve(Deployment.FILE);
    Folders.writeJson(
        file,
        new ClusterFile(
            ClusterFile.FORMAT,
            Sha256.hex(token),
            tls,
            false,
            members("input", 0, 3),
            members("logical", 3, 5),
            members("chassis", 5, 7),
            new Tuning(Map.of(Tunable.SNAPSHOT_AFTER_BYTES.toString(), 4096L))));
    return ClusterFile.read(file);
  }

  private List<Member> members(String layer, int fromSlot, int toSlot) {
    return IntStream.range(fromSlot, toSlot)
        .mapToObj(slot -> new Member(layer + "-" + slot, HOST, basePort + slot * Member.PORTS))
        .toList();
  }

  private void load(ApiAccess access) throws IOException {
    var options = new LoadOptions();
    options.scale = SWITCHES / 4000.0;
    options.rate = 500;
    options.sample = 0.1;
    options.warmUp = Duration.ZERO;
    options.duration = Duration.ofMillis(500);
    try (var load = new Load(access, options, dir.resolve("record"), _ -> {})) {
      load.populate();
      load.run(() -> {});
      load.settle(LIMIT);
    }
  }

  /** Every controller of a cluster file, running and ready. */
  private final class Controllers implements AutoCloseable {
    private final ApiAccess access;
    private final List<Runnable> closers = new ArrayList<>();

    Controllers(ClusterFile cluster) {
      access = Deployment.access(cluster, token);
      var ready = new ArrayList<BooleanSupplier>();
      for (Member node : cluster.inputs()) {
        var input = InputController.start(cluster, node.name(), dir.resolve(node.name()), true);
        closers.add(input::close);
        ready.add(input::ready);
      }
      for (Member node : cluster.logical()) {
        ready.add(LogicalController.start(host(cluster, node), cluster, node.name())::ready);
      }
      for (Member node : cluster.chassis()) {
        ready.add(ChassisController.start(host(cluster, node), cluster, node.name())::ready);
      }
      if (!Waiting.until(LIMIT, () -> ready.stream().allMatch(BooleanSupplier::getAsBoolean))) {
        throw new IllegalStateException("the controllers did not become ready");
      }
    }

    private NettyHost host(ClusterFile cluster, Member node) {
      var host = new NettyHost(cluster, node.name());
      closers.add(host::close);
      return host;
    }

    @Override
    public void close() {
      closers.reversed().forEach(Runnable::run);
    }
  }
}
