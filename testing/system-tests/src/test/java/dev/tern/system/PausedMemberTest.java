package dev.tern.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.client.TernClient;
import dev.tern.launcher.Fault;
import dev.tern.launcher.Node;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Requests that reach an input controller while it is paused, and that it reads when it wakes. */
@Timeout(120)
class PausedMemberTest {
  @TempDir static Path dir;
  private static TestCluster cluster;

  @BeforeAll
  static void start() {
    cluster = TestCluster.start(dir, 1);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  private static Socket send(Node node, String token, String call, String body) throws IOException {
    return send(new Socket(node.host(), node.port()), token, call, body);
  }

  private static Socket send(Socket socket, String token, String call, String body)
      throws IOException {
    String request =
        "%s HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(call, token, body.length(), body);
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return socket;
  }

  private static int status(Socket socket) throws IOException {
    try (var in = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))) {
      return Integer.parseInt(in.readLine().split(" ", -1)[1]);
    }
  }

  private static JsonNode issue(String name) {
    String path = "/v1/tokens?role=operator&name=" + name;
    return cluster.client().send("POST", path, null, name).orThrow().json();
  }

  private static long termAt(Node node) {
    int input = cluster.select("input:all").indexOf(node);
    try (var client =
        new TernClient(cluster.local().access().only(input), Duration.ofSeconds(30))) {
      return client.get("/v1/members").get("term").asLong();
    }
  }

  private static int tokenAt(Node node, String token) throws IOException {
    return statusOnceReady(node, token, "GET /v1/tenants");
  }

  private static int statusOnceReady(Node node, String token, String call) throws IOException {
    int status;
    do {
      status = status(send(node, token, call, ""));
    } while (status == 503);
    return status;
  }

  @Test
  void aRevokedTokenDoesNothing() throws Exception {
    String operator = cluster.local().access().token();
    String members = "{\"members\": " + cluster.client().get("/v1/members").get("members") + "}";
    for (int turn = 0; turn < 5; turn++) {
      JsonNode issued = issue("alice-" + turn);
      String token = issued.get("token").asString();
      long term = termAt(cluster.select("leader").getFirst());
      Node leader = cluster.select("leader").getFirst();
      Node follower =
          cluster.select("input:all").stream()
              .filter(node -> !node.equals(leader))
              .toList()
              .get(turn % 2);
      List<String> calls =
          List.of(
              "POST /v1/tokens?role=operator&name=again",
              "POST /v1/switches/gone/forget",
              "POST /v1/members/" + follower.name() + "/trust-disk",
              "GET /v1/backup",
              "GET /v1/audit",
              "GET /v1/groups/1",
              "GET /v1/groups",
              "PUT /v1/members");
      // Connections that are open already are read before the member has caught up.
      List<Socket> late = new ArrayList<>();
      while (late.size() < calls.size()) {
        late.add(new Socket(follower.host(), follower.port()));
      }
      assertThat(tokenAt(follower, token)).isEqualTo(200);

      cluster.chaos().inflict(Fault.PAUSE, List.of(follower));
      String revoke = "DELETE /v1/tokens/" + issued.get("id").asString();
      int revoked = status(send(leader, operator, revoke, ""));
      if (revoked == 503) {
        revoked = statusOnceReady(leader, operator, revoke);
        assertThat(termAt(leader)).as("only an election excuses a 503").isGreaterThan(term);
      }
      assertThat(revoked).isEqualTo(200);
      Thread.sleep(1000);
      for (int i = 0; i < calls.size(); i++) {
        send(late.get(i), token, calls.get(i), calls.get(i).startsWith("PUT") ? members : "");
      }
      cluster.chaos().mend(List.of(follower));
      for (Socket socket : late) {
        assertThat(status(socket)).isIn(401, 403, 503);
      }
    }
  }

  /** It is refused for its age, and not only because the member has yet to find the leader. */
  @ParameterizedTest
  @ValueSource(strings = {"leader", "follower"})
  void aChangeThatLayThereIsSentElsewhereAndNotToldOfAnOverload(String role) throws Exception {
    String token = cluster.local().access().token();
    Node paused = cluster.select(role).getFirst();
    List<Socket> late = new ArrayList<>();
    while (late.size() < 50) {
      late.add(new Socket(paused.host(), paused.port()));
    }
    assertThat(tokenAt(paused, token)).isEqualTo(200);

    cluster.chaos().inflict(Fault.PAUSE, List.of(paused));
    for (Socket socket : late) {
      send(socket, token, "PUT /v1/tenants/late", "{}");
    }
    Thread.sleep(2500);
    cluster.chaos().mend(List.of(paused));
    for (Socket socket : late) {
      try (var answer = new Scanner(socket.getInputStream(), UTF_8)) {
        assertThat(answer.useDelimiter("}").next())
            .startsWith("HTTP/1.1 503")
            .contains("waited too long");
      }
    }
    cluster.local().awaitReady(List.of(paused));
    assertThat(cluster.client().get("/v1/tenants").toString()).doesNotContain("late");
  }

  @Test
  void aWriteWhoseSenderHasLeftIsNotCarriedOut() throws Exception {
    JsonNode issued = issue("bob");
    String token = issued.get("token").asString();
    Node follower = cluster.select("follower").getFirst();
    assertThat(tokenAt(follower, token)).isEqualTo(200);

    cluster.chaos().inflict(Fault.PAUSE, List.of(follower));
    String revoke = "DELETE /v1/tokens/" + issued.get("id").asString();
    send(follower, cluster.local().access().token(), revoke, "").close();
    cluster.chaos().mend(List.of(follower));
    for (int look = 0; look < 20; look++) {
      assertThat(tokenAt(follower, token)).isEqualTo(200);
      Thread.sleep(50);
    }
  }
}
