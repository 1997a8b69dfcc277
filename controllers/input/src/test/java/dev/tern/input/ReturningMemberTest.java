package dev.tern.input;

import static dev.tern.input.api.CheckedApi.body;
import static dev.tern.input.api.CheckedApi.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.input.api.CheckedApi;
import dev.tern.input.http.Routes;
import dev.tern.launcher.Waiting;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Members that cannot catch up, since the others have stopped. */
@Timeout(120)
class ReturningMemberTest {
  private static final String SWITCH =
      "'address': 'tcp:127.0.0.1:1', 'datapath_id': '00000000000000a1', 'tunnel_ip': '192.0.2.1'";

  /** {@code ApiTest} shows that the routes are those of the OpenAPI document. */
  @Test
  void withoutItsStateItAnswersNoCallButForItsOwnView(@TempDir Path dir) throws IOException {
    try (var inputs = new Inputs(dir, 3, Map.of("election_timeout_ms", 1000L))) {
      inputs.api(0).change("", put("switch", "1", SWITCH), put("tenant", "1", "")).ok();
      List.of(0, 1, 2).forEach(inputs::stop);
      inputs.startAgain(0, dir.resolve("empty"));
      Map<String, Integer> answers = new TreeMap<>();
      for (Routes.Route route : inputs.controller(0).routes().all()) {
        String path =
            route.path().replaceAll("\\{\\w+}", "1") + (route.isChange() ? "?wait=up" : "");
        String sent = path.startsWith("/v1/changes") ? body(put("tenant", "1", "")) : "";
        if (route.check() != Routes.Check.CLUSTER_TOKEN) {
          answers.put(
              route.method() + " " + route.path(),
              inputs.api(0).send(route.method(), path, sent).status());
        }
      }
      assertThat(answers).hasSizeGreaterThan(60);
      answers.values().removeIf(status -> status == 503);
      assertThat(answers)
          .isEqualTo(
              Map.of(
                  "GET /v1/members", 200,
                  "GET /v1/status", 200,
                  "GET /v1/status/switches", 200,
                  "GET /v1/status/timing", 200));
    }
  }

  @Test
  void withNoMajorityAnIssuedTokenStillReadsTheStatus(@TempDir Path dir) throws IOException {
    try (var inputs = new Inputs(dir, 3, Map.of("election_timeout_ms", 1000L))) {
      CheckedApi api = inputs.api(0);
      api.change("", put("switch", "hv", SWITCH)).ok();
      CheckedApi alice =
          api.as(
              api.send("POST", "/v1/tokens?role=operator&name=alice", "")
                  .ok()
                  .get("token")
                  .asString());
      alice.get("/v1/status/switches/other").expect(404);
      List.of(1, 2).forEach(inputs::stop);
      alice.get("/v1/status").ok();
      assertThat(Waiting.until(Duration.ofSeconds(30), () -> !inputs.controller(0).ready()))
          .isTrue();
      for (String path : List.of("/v1/status", "/v1/members", "/v1/status/switches/hv")) {
        alice.get(path).ok();
      }
      alice.get("/v1/status/switches/other").expect(503);
    }
  }
}
