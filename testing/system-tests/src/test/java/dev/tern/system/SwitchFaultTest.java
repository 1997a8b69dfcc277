package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tern.check.CheckReport;
import dev.tern.client.TernClient;
import dev.tern.launcher.Fault;
import dev.tern.launcher.Namespaces;
import dev.tern.launcher.Node;
import dev.tern.launcher.Waiting;
import dev.tern.node.Pause;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Switches fail under load. No delay is promised for a change that a failed switch needs. */
class SwitchFaultTest {
  @TempDir Path dir;

  @Test
  void stalledAndDeadSwitchesDelayOnlyTheirOwnTenantsAndCatchUp() throws IOException {
    try (var run = new LoadedCluster(dir)) {
      run.check.maxDelay = LoadedCluster.EVENTUALLY;
      CheckReport report =
          run.survive(
              () -> {
                run.cluster.chaos().inflict(Fault.PAUSE, run.cluster.select("hv-0"));
                run.cluster.chaos().inflict(Fault.KILL, run.cluster.select("hv-1"));
                JsonNode stuck = create(run, tenant("stuck", "hv-0", "hv-1"), "1s");
                assertThat(stuck.path("installed").asBoolean()).isFalse();
                assertThat(stuck.path("pending_switches").valueStream().map(JsonNode::asString))
                    .containsExactlyInAnyOrder("hv-0", "hv-1");
                JsonNode unrelated = create(run, tenant("unrelated", "hv-2", "hv-3"), "10s");
                assertThat(unrelated.path("installed").asBoolean()).isTrue();
                run.mend(run.cluster.select("hv-0", "hv-1"));
              });
      assertThat(report.switches().restarts()).isEqualTo(1);
    }
  }

  @Test
  void aStalledSwitchThatIsRegisteredAgainStillHoldsUpWhatItLacks() {
    try (var cluster = TestCluster.start(dir, 3)) {
      TernClient client = cluster.client();
      client.changeAndWait(tenant("stuck", "hv-0", "hv-1"));
      JsonNode stalled = client.get("/v1/switches/hv-0");
      cluster.chaos().inflict(Fault.PAUSE, cluster.select("hv-0"));
      long owed = client.change(deletePort("stuck", "hv-1")).path("group").asLong();
      long unrelated = client.change(tenant("unrelated", "hv-1", "hv-2")).path("group").asLong();

      client.change(
          List.of(Map.of("op", "delete", "kind", "switch", "name", "hv-0", "cascade", true)));
      var again = new HashMap<>(Map.of("op", "put", "kind", "switch", "name", "hv-0"));
      for (String field : List.of("address", "datapath_id", "tunnel_ip")) {
        again.put(field, stalled.path(field).asString());
      }
      client.change(List.of(again));

      assertThat(awaitGroup(client, unrelated, "10s").path("installed").asBoolean()).isTrue();
      assertThat(awaitGroup(client, owed, "1s").path("installed").asBoolean()).isFalse();
      cluster.chaos().mend(cluster.select("hv-0"));
      assertThat(awaitGroup(client, owed, "10s").path("installed").asBoolean()).isTrue();
    }
  }

  private static JsonNode awaitGroup(TernClient client, long group, String timeout) {
    return client.get("/v1/groups/" + group + "?wait=installed&timeout=" + timeout);
  }

  /** Controllers that start cold cannot know what a dead switch holds, or which tenants it had. */
  @OnRequest
  @Test
  void aDeadSwitchDelaysNoOtherTenantAfterAllControllersRestart() throws IOException {
    try (var run = new LoadedCluster(dir)) {
      run.check.maxDelay = LoadedCluster.EVENTUALLY;
      run.survive(
          () -> {
            create(run, tenant("leaves", "hv-0", "hv-2"), "10s");
            create(run, tenant("unrelated", "hv-2", "hv-3"), "10s");
            run.cluster.chaos().inflict(Fault.KILL, run.cluster.select("hv-0"));
            long left = create(run, deletePort("leaves", "hv-0"), "100ms").path("group").asLong();
            run.cluster.chaos().restart(run.cluster.select("logical:all", "chassis:all"));

            assertThat(
                    create(run, deletePort("unrelated", "hv-3"), "10s")
                        .path("installed")
                        .asBoolean())
                .isTrue();
            JsonNode owed =
                run.cluster.client().get("/v1/groups/" + left + "?wait=installed&timeout=1s");
            assertThat(owed.path("installed").asBoolean()).isFalse();
            run.mend(run.cluster.select("hv-0"));
          });
    }
  }

  /** It outlasts the chassis controllers' history and their patience with a silent connection. */
  @OnRequest
  @Test
  void switchesThatStopReadingForLongAreResynced() throws IOException {
    try (var run = new LoadedCluster(dir)) {
      run.check.maxDelay = LoadedCluster.EVENTUALLY;
      run.survive(
          () -> {
            List<Node> stalled = run.cluster.select("switch:" + run.load.switches() / 4);
            run.cluster.chaos().inflict(Fault.PAUSE, stalled, Duration.ofSeconds(40));
          });
    }
  }

  @OnRequest
  @Test
  void allSwitchesRestartEmptyAtOnce() throws IOException {
    try (var run = new LoadedCluster(dir)) {
      run.check.maxDelay = LoadedCluster.EVENTUALLY;
      var report = run.survive(() -> run.cluster.chaos().restart(run.cluster.select("switch:all")));
      assertThat(report.switches().restarts()).isEqualTo(run.load.switches());
    }
  }

  /**
   * The sleeper wakes believing in old groups, and meets switches that have forgotten newer ones.
   */
  @OnRequest
  @Test
  void aStaleControllerDoesNotFillARestartedSwitch() throws IOException {
    try (var run = new LoadedCluster(dir)) {
      run.check.maxDelay = LoadedCluster.EVENTUALLY;
      run.survive(
          () -> {
            List<Node> sleeper = run.cluster.select("chassis-0");
            List<Node> others = run.cluster.select("chassis-1", "logical:all");
            run.cluster.chaos().inflict(Fault.PAUSE, sleeper);
            Pause.sleep(Duration.ofSeconds(4));
            run.cluster.chaos().inflict(Fault.PAUSE, others);
            run.cluster.chaos().restart(run.cluster.select("switch:all"));
            run.cluster.chaos().mend(sleeper);
            Pause.sleep(Duration.ofSeconds(5));
            run.mend(others);
          });
    }
  }

  @OnRequest
  @Test
  void allSwitchesReconnectFullAtOnce() throws IOException {
    assumeTrue(Namespaces.permitted(), "cuts need root");
    try (var run = new LoadedCluster(dir, "--partitionable")) {
      run.check.maxDelay = LoadedCluster.EVENTUALLY;
      run.survive(
          () ->
              run.cluster
                  .chaos()
                  .inflict(
                      Fault.CUT_SWITCHES,
                      run.cluster.select("chassis:all"),
                      Duration.ofSeconds(12)));
    }
  }

  /** A wiped cluster is founded again under a new id, so a second cluster stands in for it. */
  @OnRequest
  @Test
  void aWipedClusterLeavesSwitchesThatHoldRulesAlone(@TempDir Path secondDir) throws IOException {
    try (var run = new LoadedCluster(dir);
        var second = TestCluster.start(secondDir, 0)) {
      run.survive(() -> {});
      var switches = new ArrayList<Map<String, String>>();
      for (Node node : run.cluster.select("switch:all")) {
        JsonNode saved = run.cluster.client().get("/v1/switches/" + node.name());
        switches.add(
            Map.of(
                "op", "put",
                "kind", "switch",
                "name", node.name(),
                "address", saved.path("address").asString(),
                "datapath_id", saved.path("datapath_id").asString(),
                "tunnel_ip", saved.path("tunnel_ip").asString()));
      }
      run.cluster.chaos().inflict(Fault.WIPE, run.cluster.select("controllers"));
      Map<String, Long> logs = run.logSizes();

      second.client().change(switches);
      second.client().change(tenant("new", "hv-0", "hv-1"));
      assertThat(Waiting.until(LoadedCluster.EVENTUALLY, () -> foreign(second) == switches.size()))
          .isTrue();
      Pause.sleep(Duration.ofSeconds(3));
      assertThat(run.logSizes()).isEqualTo(logs);
    }
  }

  private static List<Map<String, String>> deletePort(String tenant, String name) {
    return List.of(Map.of("op", "delete", "kind", "port", "tenant", tenant, "name", name));
  }

  private static long foreign(TestCluster cluster) {
    JsonNode lagging = cluster.client().get("/v1/status").path("lagging_switches");
    return lagging.valueStream().filter(each -> each.has("foreign_cluster")).count();
  }

  private static JsonNode create(LoadedCluster run, List<Map<String, String>> ops, String timeout) {
    return run.cluster
        .client()
        .call("POST", "/v1/changes?wait=installed&timeout=" + timeout, Map.of("ops", ops));
  }

  private static List<Map<String, String>> tenant(String name, String... switches) {
    var ops = new ArrayList<Map<String, String>>();
    ops.add(Map.of("op", "put", "kind", "tenant", "name", name));
    ops.add(Map.of("op", "put", "kind", "network", "tenant", name, "name", "n"));
    ops.add(
        Map.of(
            "op",
            "put",
            "kind",
            "subnet",
            "tenant",
            name,
            "name",
            "s",
            "network",
            "n",
            "cidr",
            "10.0.0.0/24"));
    for (String on : switches) {
      ops.add(
          Map.of(
              "op", "put", "kind", "port", "tenant", name, "name", on, "subnet", "s", "switch",
              on));
    }
    return ops;
  }
}
