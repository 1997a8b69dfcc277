package dev.tern.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.client.Answer;
import dev.tern.launcher.Fault;
import dev.tern.launcher.Node;
import dev.tern.launcher.Waiting;
import dev.tern.node.Pause;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What clients get when the input controllers lose a reply, or their majority. */
@OnRequest
class MajorityAndRetryTest {
  private static final Duration PROMISED = Duration.ofSeconds(10);

  @TempDir Path dir;

  @Test
  void withoutAMajorityChangesAreRefusedAndNoTableMovesUntilOneNodeReturns() throws IOException {
    try (var run = new LoadedCluster(dir)) {
      // Changes caught by the crash have an unknown outcome for as long as there is no majority.
      run.check.maxDelay = LoadedCluster.EVENTUALLY;
      run.survive(
          () -> {
            Node survivor = run.cluster.select("leader").getFirst();
            List<Node> dead = run.cluster.select("follower:all");
            run.cluster.chaos().inflict(Fault.KILL, dead);
            assertThat(
                    Waiting.until(PROMISED, () -> post(run, survivor, "maybe").statusCode() == 503))
                .isTrue();
            assertThat(
                    Waiting.until(
                        PROMISED, () -> run.status("installed") == run.status("committed")))
                .isTrue();
            Map<String, Long> logs = run.logSizes();
            for (int i = 0; i < 20; i++) {
              HttpResponse<String> refusal = post(run, survivor, "refused");
              assertThat(refusal.statusCode()).isEqualTo(503);
              assertThat(refusal.headers().firstValue("Retry-After")).isPresent();
              Pause.sleep(Duration.ofMillis(50));
            }
            assertThat(run.logSizes()).isEqualTo(logs);

            run.cluster.chaos().mend(dead.subList(0, 1));
            run.awaitProgress();
            assertThat(run.cluster.client().send("GET", "/v1/tenants/refused", null, "").status())
                .isEqualTo(404);
            run.mend(dead);
          });
    }
  }

  @Test
  void aChangeWhoseReplyWasLostIsAppliedOnceWhenRetriedAtAnotherNode() throws IOException {
    String body =
        "{\"ops\":[{\"op\":\"put\",\"kind\":\"tenant\",\"name\":\"once\",\"if_revision\":0}]}";
    try (var run = new LoadedCluster(dir)) {
      Node first = run.cluster.select("leader").getFirst();
      try (var unread = new Socket(first.host(), first.port())) {
        run.survive(
            () -> {
              send(unread, run.cluster.local().access().token(), body);
              var client = run.cluster.client();
              assertThat(
                      Waiting.until(
                          PROMISED, () -> client.send("GET", "/v1/tenants/once", null, "").ok()))
                  .isTrue();
              JsonNode saved = client.get("/v1/tenants/once");
              run.cluster.chaos().inflict(Fault.KILL, List.of(first));

              Answer retry = client.send("POST", "/v1/changes", body, "lost").orThrow();
              assertThat(retry.json().path("resources")).containsExactly(saved);
              assertThat(client.get("/v1/tenants/once")).isEqualTo(saved);
              assertThat(client.send("POST", "/v1/changes", body, "another").status())
                  .isEqualTo(412);
              run.mend(List.of(first));
            });
      }
    }
  }

  private static void send(Socket socket, String token, String body) {
    String request =
        "POST /v1/changes HTTP/1.1\r\nHost: tern\r\nIdempotency-Key: lost\r\n"
            + "Authorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(token, body.length(), body);
    try {
      socket.getOutputStream().write(request.getBytes(UTF_8));
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  /** One try at one node, with no retry. It fails unless answered within the promised time. */
  private static HttpResponse<String> post(LoadedCluster run, Node node, String tenant) {
    var request =
        HttpRequest.newBuilder(
                URI.create("http://" + node.host() + ":" + node.port() + "/v1/tenants/" + tenant))
            .header("Authorization", "Bearer " + run.cluster.local().access().token())
            .PUT(BodyPublishers.ofString("{}"))
            .timeout(PROMISED);
    try (var http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build()) {
      return http.sendAsync(request.build(), BodyHandlers.ofString()).join();
    }
  }
}
