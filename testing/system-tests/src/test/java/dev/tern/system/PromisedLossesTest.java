package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tern.launcher.Fault;
import dev.tern.launcher.Namespaces;
import dev.tern.launcher.Node;
import dev.tern.launcher.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Causes each loss that the status says the cluster would survive. */
class PromisedLossesTest {
  private static final List<String> UNCUT = List.of("input-2", "logical-1", "chassis-1");

  @TempDir Path dir;

  @Test
  void withAHalfCutInEachLayerChangesAreStillInstalledAfterEach() throws IOException {
    assumeTrue(Namespaces.permitted(), "cuts need root");
    try (var cluster = TestCluster.start(dir.resolve("cluster"), 2, "--partitionable")) {
      cluster.chaos().cutBetween(cluster.select("input-0"), cluster.select("input-1"));
      cluster.chaos().cutBetween(cluster.select("logical-0"), cluster.select("chassis:all"));
      cluster.chaos().inflict(Fault.CUT_SWITCHES, cluster.select("chassis-0"));
      var alive = new TreeSet<>(cluster.local().controllers().stream().map(Node::name).toList());
      for (int layers = 0; layers < 3; layers++) {
        String spare = awaitSpares(cluster, alive, true).getFirst();
        alive.remove(spare);
        cluster.chaos().inflict(Fault.KILL, cluster.select(spare));
        installOnBothSwitches(cluster, "without-" + spare);
      }
      awaitSpares(cluster, alive, false);
    }
  }

  /** Waits until the status has noticed the cuts, and names some spare controller or none. */
  private static List<String> awaitSpares(TestCluster cluster, Set<String> alive, boolean some) {
    List<String> spares = new ArrayList<>();
    boolean told =
        Waiting.until(
            Duration.ofMinutes(2),
            () -> {
              Set<String> fatal = fatal(cluster);
              spares.clear();
              alive.stream().filter(name -> !fatal.contains(name)).forEach(spares::add);
              return fatal.containsAll(UNCUT) && spares.isEmpty() != some;
            });
    assertThat(told).as("the spares are %s", spares).isTrue();
    return spares;
  }

  private static Set<String> fatal(TestCluster cluster) {
    return cluster.local().page(cluster.local().node("input-2"), "/v1/status").stream()
        .flatMap(page -> page.json().at("/survives/fatal").valueStream())
        .filter(loss -> loss.path("kind").asString().equals("controller"))
        .map(loss -> loss.path("name").asString())
        .collect(Collectors.toSet());
  }

  private void installOnBothSwitches(TestCluster cluster, String tenant) throws IOException {
    String text =
        """
        tenant: %s
        resources:
          - {kind: tenant, name: %1$s}
          - {kind: network, name: web}
          - {kind: subnet, name: web, network: web, cidr: 10.0.1.0/24}
          - {kind: port, name: a, subnet: web, switch: hv-0}
          - {kind: port, name: b, subnet: web, switch: hv-1}
        """
            .formatted(tenant);
    Path file = Files.writeString(dir.resolve(tenant + ".yaml"), text);
    cluster.cli("apply", "-f", file.toString(), "--wait", "--timeout=60s").ok();
  }
}
