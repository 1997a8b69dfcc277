package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.client.ApiAccess;
import dev.tern.launcher.Fault;
import dev.tern.launcher.Node;
import dev.tern.node.Json;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Ports keep moving while a chassis shard has no controller. A full heap ends a controller. */
@Timeout(180)
class AbsentShardTest {
  private static final int PORTS = 2000;

  /** Each holds 4,000 numbers, so these would take twice what may be held. */
  private static final int MOVES = 150;

  @TempDir Path dir;

  @Test
  void releasedNumbersDoNotFillTheHeap() throws Exception {
    try (var cluster = TestCluster.start(dir, 2, "--jvm=-Xmx192m", "--logical=1", "--chassis=1")) {
      cluster
          .client()
          .changeAndWait(
              List.of(
                  Map.of("op", "put", "kind", "tenant", "name", "t"),
                  op("put", "network", "n"),
                  op("put", "subnet", "s", "network", "n", "cidr", "10.0.0.0/16")));
      cluster.client().changeAndWait(allOn(0));
      List<Node> chassis = cluster.select("chassis:all");
      cluster.chaos().inflict(Fault.KILL, chassis);

      int moves = 0;
      String answer = "";
      while (!answer.contains("unsettled") && moves < MOVES) {
        answer = send(cluster, allOn((moves + 1) % 2));
        moves += answer.contains("\"revision\"") ? 1 : 0;
      }
      assertThat(answer).contains("too many released port numbers");
      assertThat(moves).isGreaterThan(MOVES / 3);
      assertThat(send(cluster, List.of(op("patch", "port", "p0", "enabled", false))))
          .contains("\"revision\"");

      cluster.chaos().mend(chassis);
      assertThat(cluster.client().changeAndWait(allOn(1 - moves % 2)).path("installed").asBoolean())
          .isTrue();
    }
  }

  private static Map<String, Object> op(String verb, String kind, String name, Object... fields) {
    var op =
        new HashMap<String, Object>(Map.of("op", verb, "kind", kind, "tenant", "t", "name", name));
    for (int i = 0; i < fields.length; i += 2) {
      op.put((String) fields[i], fields[i + 1]);
    }
    return op;
  }

  private static List<?> allOn(int host) {
    return IntStream.range(0, PORTS)
        .mapToObj(i -> op("put", "port", "p" + i, "subnet", "s", "switch", "hv-" + host))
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
