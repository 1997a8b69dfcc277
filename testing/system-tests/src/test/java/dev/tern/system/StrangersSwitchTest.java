package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.Fault;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Waits for old changes, once the chassis controllers cannot tell what the dead hv-0 lacks. */
@Timeout(120)
class StrangersSwitchTest {
  /** More than a chassis controller remembers for one switch. */
  private static final int PASSERS = 600;

  @Test
  void itHoldsUpOnlyTheTenantsThatItCarried(@TempDir Path dir) {
    try (var cluster = TestCluster.start(dir, 2, "--logical=1")) {
      cluster.client().changeAndWait(arrive("leaver", "hv-0"));
      cluster.chaos().inflict(Fault.KILL, cluster.select("hv-0"));
      long left = save(cluster, List.of(leave("leaver")));
      long strangers = save(cluster, arrive("stranger", "hv-1"));
      List<Map<String, Object>> arrivals = new ArrayList<>();
      List<Map<String, Object>> departures = new ArrayList<>();
      for (int i = 0; i < PASSERS; i++) {
        arrivals.addAll(arrive("passer-" + i, "hv-0"));
        departures.add(leave("passer-" + i));
      }
      save(cluster, arrivals);
      save(cluster, departures);
      cluster.client().changeAndWait(arrive("latest", "hv-1"));
      expectOnlyTheLeaverToWait(cluster, left, strangers);

      cluster.chaos().restart(cluster.select("chassis:all"));
      expectOnlyTheLeaverToWait(cluster, left, strangers);
    }
  }

  private static void expectOnlyTheLeaverToWait(TestCluster cluster, long left, long strangers) {
    assertThat(await(cluster, strangers, "10s").path("installed").asBoolean()).isTrue();
    assertThat(await(cluster, left, "500ms").path("pending_switches").toString())
        .isEqualTo("[\"hv-0\"]");
  }

  private static JsonNode await(TestCluster cluster, long group, String timeout) {
    return cluster.client().get("/v1/groups/" + group + "?wait=installed&timeout=" + timeout);
  }

  private static long save(TestCluster cluster, List<?> ops) {
    return cluster.client().call("POST", "/v1/changes", Map.of("ops", ops)).path("group").asLong();
  }

  private static List<Map<String, Object>> arrive(String tenant, String host) {
    String cidr = "10.0.0.0/24";
    return List.of(
        Map.of("op", "put", "kind", "tenant", "name", tenant),
        Map.of("op", "put", "kind", "network", "tenant", tenant, "name", "n"),
        Map.of(
            "op", "put", "kind", "subnet", "tenant", tenant, "name", "s", "network", "n", "cidr",
            cidr),
        Map.of(
            "op", "put", "kind", "port", "tenant", tenant, "name", "p", "subnet", "s", "switch",
            host));
  }

  private static Map<String, Object> leave(String tenant) {
    return Map.of("op", "delete", "kind", "port", "tenant", tenant, "name", "p");
  }
}
