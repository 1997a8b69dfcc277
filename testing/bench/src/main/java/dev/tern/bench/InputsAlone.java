package dev.tern.bench;

import dev.tern.client.TernClient;
import dev.tern.launcher.Cleanup;
import dev.tern.launcher.ClusterSpec;
import dev.tern.launcher.LocalCluster;
import dev.tern.launcher.Node;
import dev.tern.launcher.Ports;
import dev.tern.launcher.Role;
import dev.tern.launcher.UsageMeter;
import dev.tern.launcher.UsageMeter.Usage;
import dev.tern.load.ClosedLoop;
import dev.tern.load.Latency;
import dev.tern.load.LoadOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Times the input controllers with no layer below them. The switches are registered, and none runs.
 *
 * @param main what runs each of them
 * @param release the folder of another release whose controllers to run, or null
 */
public record InputsAlone(
    ClusterSpec spec,
    LoadOptions load,
    Class<?> main,
    @Nullable Path release,
    Consumer<String> progress) {
  /** What was measured. */
  public record Figures(ClosedLoop.Result load, Usage inputs) {
    public boolean passed() {
      return load.wrong().isEmpty();
    }

    public String text() {
      return String.format(
          Locale.ROOT,
          "%s%n%s%n%s%.0f changes/s saved, %d turned away; %.2f cores, %.1f us a change, %d MB: %s%n",
          Latency.HEADING,
          load.saved().row("saved"),
          load.wrong().stream().map(line -> line + "\n").collect(Collectors.joining()),
          load.savedPerSecond(),
          load.turnedAway(),
          inputs.cores(),
          1e6 * inputs.cores() / load.savedPerSecond(),
          inputs.memoryMb(),
          passed() ? "PASSED" : "FAILED");
    }
  }

  public Figures run(Scratch scratch) {
    try (Ports ports = Ports.reserve(spec.basePort() == 0 ? spec.ports() : 0)) {
      ClusterSpec placed = spec.basePort() == 0 ? spec.at(ports.base()) : spec;
      var cluster = LocalCluster.create(scratch.dir(), placed.loggingTo(scratch.switchLogs()));
      try (var _ = new Cleanup(cluster::down);
          var client = new TernClient(cluster.access())) {
        cluster.runInputsBy(main, release);
        cluster.start(cluster.nodes(Role.INPUT));
        cluster.awaitReady(cluster.nodes(Role.INPUT));
        cluster.registerSwitches(client);
        return play(cluster);
      }
    }
  }

  private Figures play(LocalCluster cluster) {
    List<String> switches = cluster.nodes(Role.SWITCH).stream().map(Node::name).toList();
    try (var generator = new ClosedLoop(cluster.access(), load, switches)) {
      progress.accept("Loading tenants");
      generator.populate();
      progress.accept("Sending changes");
      var meter = new CompletableFuture<UsageMeter>();
      var usage = new CompletableFuture<Map<Role, Usage>>();
      ClosedLoop.Result result =
          generator.run(
              () -> {
                progress.accept("Measuring");
                meter.complete(new UsageMeter(cluster));
              },
              () -> usage.complete(meter.join().stop()));
      cluster.saveMetrics();
      return new Figures(result, Objects.requireNonNull(usage.join().get(Role.INPUT)));
    }
  }
}
