package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.client.ApiAccess;
import dev.tern.launcher.Fault;
import dev.tern.launcher.Node;
import dev.tern.launcher.Waiting;
import dev.tern.node.Json;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Ports keep moving while a chassis shard has no controller. A full heap ends a controller. */
@Timeout(180)
class AbsentShardTest {
  private static final int PORTS = 2000;

  /** Each releases 2,000 seats, and each switch's seats go round three times. */
  private static final int MOVES = 100;

  // Of six shards, the first and the fifth run on the first two chassis controllers.
  private static final List<String> AWAY = List.of("hv-3", "hv-5");
  private static final String SERVED = "hv-0";
  private static final String ACCEPTED = "\"resources\"";

  @TempDir Path dir;

  @Test
  void noChangeIsRefusedAndOnlyThatShardsNumbersWait() throws Exception {
    try (var cluster = TestCluster.start(dir, 6, "--jvm=-Xmx192m", "--logical=1", "--chassis=3")) {
      addTenants(cluster);
      cluster.client().changeAndWait(allOn(AWAY.getFirst()));
      addOutside(cluster, SERVED);
      addOutside(cluster, AWAY.getLast());
      cluster.client().changeAndWait(take("t", AWAY.getLast()));
      List<Node> chassis = cluster.select("chassis-0", "chassis-1");
      // The third would take their shards, unless it is being drained. It keeps its own, since
      // they can load none while the logical controller stands still.
      List<Node> logical = cluster.select("logical:all");
      cluster.chaos().inflict(Fault.PAUSE, logical);
      cluster.client().call("POST", "/v1/nodes/chassis-2/drain", null);
      cluster.chaos().inflict(Fault.KILL, chassis);
      cluster.chaos().mend(logical);
      cluster.local().awaitReady(cluster.select("logical:all", "chassis-2"));

      for (int move = 1; move <= MOVES; move++) {
        assertThat(send(cluster, allOn(AWAY.get(move % 2)))).contains(ACCEPTED);
      }
      assertThat(send(cluster, take("t", SERVED))).contains(ACCEPTED);
      assertThat(send(cluster, giveUp(SERVED))).contains(ACCEPTED);
      assertThat(send(cluster, giveUp(AWAY.getLast()))).contains(ACCEPTED);
      String patient = "/v1/changes?wait=installed&timeout=10m";
      JsonNode served = cluster.client().call("POST", patient, Map.of("ops", take("u", SERVED)));
      assertThat(served.path("installed").asBoolean()).isTrue();
      assertThat(lastEventIsInstalled(cluster, served)).isTrue();
      var concerned = Map.of("ops", List.of(op("patch", "t", "port", "p0", "enabled", false)));
      JsonNode held =
          cluster.client().call("POST", "/v1/changes?wait=installed&timeout=1s", concerned);
      assertThat(held.path("pending_switches").toString()).contains(AWAY.getFirst());
      assertThat(lastEventIsInstalled(cluster, held)).isFalse();
      assertThat(send(cluster, take("u", AWAY.getLast())))
          .contains("another tenant had 198.51.5.9");

      cluster.chaos().mend(chassis);
      JsonNode answer = cluster.client().changeAndWait(take("u", AWAY.getLast()));
      assertThat(answer.path("installed").asBoolean()).isTrue();
    }
  }

  /**
   * A backup holds each number that rests in 28 bytes, as long as it does. One that is unsettled
   * takes as many again, or 4 once it is folded, and then no more in the heap either.
   */
  @Test
  void withNoChassisControllerAtAllEachNumberTakesAFewBytes() throws Exception {
    int hosts = 40;
    try (var cluster = TestCluster.start(dir, hosts + 1, "--logical=1", "--chassis=1")) {
      addTenants(cluster);
      cluster.client().changeAndWait(allOn("hv-0"));
      addOutside(cluster, "hv-0");
      cluster.client().changeAndWait(take("t", "hv-0"));
      cluster.chaos().inflict(Fault.KILL, cluster.select("chassis:all"));
      assertThat(send(cluster, giveUp("hv-0"))).contains(ACCEPTED);
      long before = backupBytes(cluster);
      for (int host = 1; host <= hosts; host++) {
        assertThat(send(cluster, allOn("hv-" + host))).contains(ACCEPTED);
      }
      long most = before + 40L * PORTS * hosts;
      assertThat(Waiting.until(Duration.ofSeconds(30), () -> backupBytes(cluster) < most)).isTrue();
      assertThat(send(cluster, take("u", "hv-0"))).contains("another tenant had 198.51.0.9");
    }
  }

  private static long backupBytes(TestCluster cluster) {
    return cluster.client().download("/v1/backup").length;
  }

  private static void addTenants(TestCluster cluster) {
    for (String tenant : List.of("t", "u")) {
      cluster
          .client()
          .changeAndWait(
              List.of(
                  Map.of("op", "put", "kind", "tenant", "name", tenant),
                  op("put", tenant, "network", "n"),
                  op("put", tenant, "subnet", "s", "network", "n", "cidr", "10.0.0.0/16")));
    }
  }

  private static boolean lastEventIsInstalled(TestCluster cluster, JsonNode change) {
    JsonNode page = cluster.client().get("/v1/events?wait=10s&from=" + change.get("group"));
    return page.get("events").get(0).get("installed").asBoolean();
  }

  /** An external network whose only gateway is the host. */
  private static void addOutside(TestCluster cluster, String host) {
    cluster
        .client()
        .changeAndWait(
            List.of(
                Map.of(
                    "op",
                    "put",
                    "kind",
                    "external_network",
                    "name",
                    host,
                    "cidr",
                    range(host) + "0/24",
                    "switches",
                    List.of(host))));
  }

  private static String range(String host) {
    return "198.51." + host.substring("hv-".length()) + ".";
  }

  private static List<?> take(String tenant, String host) {
    return List.of(
        op(
            "put",
            tenant,
            "router",
            "at-" + host,
            "external_network",
            host,
            "external_ip",
            range(host) + 9));
  }

  private static List<?> giveUp(String host) {
    return List.of(op("delete", "t", "router", "at-" + host));
  }

  private static Map<String, Object> op(
      String verb, String tenant, String kind, String name, Object... fields) {
    var op =
        new HashMap<String, Object>(
            Map.of("op", verb, "kind", kind, "tenant", tenant, "name", name));
    for (int i = 0; i < fields.length; i += 2) {
      op.put((String) fields[i], fields[i + 1]);
    }
    return op;
  }

  private static List<?> allOn(String host) {
    return IntStream.range(0, PORTS)
        .mapToObj(i -> op("put", "t", "port", "p" + i, "subnet", "s", "switch", host))
        .toList();
  }

  /** Tern's own client would wait out the refusal. */
  private static String send(TestCluster cluster, List<?> ops) throws Exception {
    ApiAccess access = cluster.local().access();
    var request =
        HttpRequest.newBuilder(access.api().getFirst().resolve("/v1/changes"))
            .header("Authorization", "Bearer " + access.token())
            .POST(BodyPublishers.ofByteArray(Json.MAPPER.writeValueAsBytes(Map.of("ops", ops))));
    try (var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return http.send(request.build(), BodyHandlers.ofString()).body();
    }
  }
}
