package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.client.TernClient;
import dev.tern.launcher.Fault;
import dev.tern.launcher.Waiting;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An input controller with a small heap outlasts what is asked of its past. */
class PastMemoryTest {
  @TempDir Path dir;
  private TestCluster cluster;
  private TernClient api;
  private long start;

  @BeforeEach
  void start() {
    cluster =
        TestCluster.start(
            dir, 1, "--inputs=1", "--logical=1", "--chassis=1", "--jvm=input:-Xmx160m");
    api = new TernClient(cluster.client().access(), Duration.ofSeconds(60));
    start =
        api.changeAndWait(
                List.of(
                    Map.of("op", "put", "kind", "tenant", "name", "t"),
                    op("put", "network", "net", Map.of()),
                    op("put", "subnet", "sub", Map.of("network", "net", "cidr", "10.0.0.0/14")),
                    op("put", "port", "vm", Map.of("subnet", "sub", "switch", "hv-0"))))
            .get("group")
            .asLong();
  }

  @AfterEach
  void stop() {
    api.close();
    cluster.close();
  }

  private static Map<String, Object> op(
      String verb, String kind, String name, Map<String, ?> more) {
    var op = new HashMap<String, Object>(more);
    op.putAll(Map.of("op", verb, "kind", kind, "tenant", "t", "name", name));
    return op;
  }

  /** Each such port takes some 5 KB once it is read. */
  private static Map<String, Object> labelled(String name) {
    var labels = new HashMap<String, String>();
    IntStream.range(0, 32).forEach(i -> labels.put("key-" + i, "the-value-of-label-" + i));
    return op("put", "port", name, Map.of("subnet", "sub", "labels", labels));
  }

  private long change(int count, IntFunction<Map<String, Object>> op) {
    return api.change(IntStream.range(0, count).mapToObj(op).toList()).get("group").asLong();
  }

  @Test
  void portsThatCameAndWentTakeNone() {
    for (int round = 0; round < 100; round++) {
      String prefix = "job-" + round + "-";
      change(500, i -> labelled(prefix + i));
      change(500, i -> op("delete", "port", prefix + i, Map.of()));
    }
    change(1, _ -> op("delete", "port", "vm", Map.of()));

    assertThat(api.get("/v1/tenants/t/ports?at=" + start).get("items")).hasSize(1);
    api.call("POST", "/v1/tenants/t/revert?to=" + start, null);
    assertThat(api.get("/v1/tenants/t/ports/vm").get("switch").asString()).isEqualTo("hv-0");
  }

  @Test
  void aStateThatDoesNotFitIsRefused() {
    long full = 0;
    for (int round = 0; round < 16; round++) {
      String prefix = "job-" + round + "-";
      full = change(500, i -> labelled(prefix + i));
    }
    for (int round = 0; round < 16; round++) {
      String prefix = "job-" + round + "-";
      change(500, i -> op("delete", "port", prefix + i, Map.of()));
    }

    var answer = api.once("/v1/tenants/t/ports?at=" + full);

    assertThat(answer.status()).isEqualTo(413);
    assertThat(answer.text()).contains("larger heap");
  }

  @Test
  void revertsThatWaitHoldNoCopyOfTheirTenant() {
    for (int round = 0; round < 10; round++) {
      String prefix = "p-" + round + "-";
      change(2000, i -> op("put", "port", prefix + i, Map.of("subnet", "sub")));
    }
    cluster.chaos().inflict(Fault.KILL, cluster.select("hv-0"));
    var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    try {
      for (int round = 0; round < 60; round++) {
        long before = change(1, _ -> op("patch", "port", "vm", Map.of("enabled", false))) - 1;
        String path = "/v1/tenants/t/revert?wait=installed&timeout=10m&to=" + before;
        var waiting =
            http.sendAsync(
                HttpRequest.newBuilder(api.access().api().getFirst().resolve(path))
                    .header("Authorization", "Bearer " + api.access().token())
                    .POST(HttpRequest.BodyPublishers.noBody())
                    .build(),
                HttpResponse.BodyHandlers.ofString());

        assertThat(Waiting.until(Duration.ofSeconds(60), () -> waiting.isDone() || isEnabled()))
            .isTrue();
        assertThat(waiting).isNotDone();
      }
    } finally {
      http.shutdownNow();
    }
  }

  private boolean isEnabled() {
    return api.get("/v1/tenants/t/ports/vm").get("enabled").asBoolean();
  }
}
