package dev.tern.input;

import static dev.tern.input.api.CheckedApi.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.tern.input.api.CheckedApi;
import dev.tern.input.api.CheckedApi.Reply;
import dev.tern.input.http.Routes;
import dev.tern.launcher.Waiting;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** One member's apply thread is held, while the others go on. */
@Timeout(120)
class LaggingMemberTest {
  private static final List<String> OWN_VIEWS = List.of("/v1/status", "/v1/members", "/v1/audit");
  private static final Map<String, String> QUERIES =
      Map.of("/v1/resources", "?kind=port", "/v1/tenants/{tenant}/ports/{name}/trace", "?to=p");

  private static Inputs inputs;
  private static CheckedApi ahead;
  private static int laggard;
  private CompletableFuture<Void> release = new CompletableFuture<>();

  @BeforeAll
  static void start(@TempDir Path dir) {
    inputs = new Inputs(dir, 3, Map.of("election_timeout_ms", 1000L));
    ahead = inputs.api(2);
    ahead.addTenant("acme");
    ahead.change("", put("port", "acme/idle", "'subnet': 'web'")).ok();
    String leader = ahead.get("/v1/status").ok().get("leader").asString();
    laggard = inputs.cluster().inputs().getFirst().name().equals(leader) ? 1 : 0;
  }

  @AfterAll
  static void stop() throws IOException {
    inputs.close();
  }

  @AfterEach
  void letGo() {
    release.complete(null);
  }

  private void hold() {
    var held = new CompletableFuture<Void>();
    var released = new CompletableFuture<Void>();
    release = released;
    var _ =
        inputs
            .controller(laggard)
            .configuration()
            .peek(_ -> held.complete(null) && released.join() == null);
    held.join();
  }

  /** The members share their metrics, since they are in one process. */
  private static String parsedChanges() {
    return ahead
        .get("/metrics")
        .text()
        .lines()
        .filter(line -> line.contains("_count{stage=\"parse\"}"))
        .findFirst()
        .orElseThrow();
  }

  /** A member that is held for too long refuses the retry, so that turn shows nothing. */
  @Test
  void aRetryDoesNotTakeInstalledBack() {
    Reply answer;
    int turn = 0;
    do {
      answer = retryAtTheHeldMember("new-" + turn++);
    } while (answer.status() == 503 && answer.text().contains("catching up"));
    assertThat(answer.ok().get("installed").asBoolean()).isTrue();
  }

  private Reply retryAtTheHeldMember(String name) {
    String path = "/v1/tenants/acme/networks/" + name;
    hold();
    assertThat(
            ahead
                .send("PUT", path + "?wait=installed", "", "Idempotency-Key", name)
                .ok()
                .get("installed")
                .asBoolean())
        .isTrue();
    String before = parsedChanges();
    var retry = inputs.api(laggard).start("PUT", path, "", "Idempotency-Key", name);
    assertThat(
            Waiting.until(
                Duration.ofSeconds(20), () -> retry.isDone() || !parsedChanges().equals(before)))
        .isTrue();
    letGo();
    Reply answer = retry.join();
    assertThat(
            Waiting.until(
                Duration.ofSeconds(20), () -> inputs.api(laggard).get(path).status() == 200))
        .isTrue();
    return answer;
  }

  @Test
  void aWaitThatRunsOutAnswersNoTokenThatTheOthersHaveRevoked() {
    JsonNode issued = ahead.send("POST", "/v1/tenants/acme/tokens", "").ok();
    CheckedApi tenant = inputs.api(laggard).as(issued.get("token").asString());
    assertThat(
            Waiting.until(Duration.ofSeconds(20), () -> tenant.get("/v1/events").status() == 200))
        .isTrue();
    long began = System.nanoTime();
    var read = tenant.start("GET", "/v1/tenants/acme/ports/idle?wait=up&timeout=1s", "");
    var _ = tenant.get("/v1/events?wait=300ms");
    hold();
    ahead.send("DELETE", "/v1/tenants/acme/tokens/" + issued.get("id").asString(), "").ok();
    assumeThat(Duration.ofNanos(System.nanoTime() - began)).isLessThan(Duration.ofSeconds(1));
    var _ = Waiting.until(Duration.ofSeconds(1), read::isDone);
    letGo();
    assertThat(read.join().status()).isIn(401, 503, 504);
  }

  @Test
  void theStatusIsRefusedToATokenThatTheOthersHaveRevoked() {
    JsonNode issued = ahead.send("POST", "/v1/tokens?role=operator&name=gone", "").ok();
    CheckedApi gone = inputs.api(laggard).as(issued.get("token").asString());
    assertThat(Waiting.until(Duration.ofSeconds(20), () -> gone.get("/v1/events").status() == 200))
        .isTrue();
    hold();
    ahead.send("DELETE", "/v1/tokens/" + issued.get("id").asString(), "").ok();
    List<String> paths = List.of("/v1/members", "/v1/status", "/v1/status/timing");
    var reads = paths.stream().map(path -> gone.start("GET", path, "")).toList();
    reads.getFirst().join();
    letGo();
    assertThat(reads).map(read -> read.join().status()).isSubsetOf(401, 503);
    assertThat(
            Waiting.until(
                Duration.ofSeconds(20),
                () -> inputs.api(laggard).get("/v1/tokens").status() == 200))
        .isTrue();
    gone.get("/v1/status").expect(401);
  }

  /** A read that is answered while the member is held cannot have seen the change. */
  @Test
  void everyReadButTheDocumentedOnesAwaitsWhatWasAcknowledged() {
    hold();
    ahead.change("", put("port", "acme/p", "'subnet': 'web'")).ok();
    Map<String, CompletableFuture<Reply>> reads = new TreeMap<>();
    for (Routes.Route route : inputs.controller(laggard).routes().all()) {
      if (route.method().equals("GET") && route.path().startsWith("/v1/")) {
        String path =
            route.path().replace("{tenant}", "acme").replaceAll("\\{\\w+}", "1")
                + QUERIES.getOrDefault(route.path(), "");
        reads.put(route.path(), inputs.api(laggard).start("GET", path, ""));
      }
    }
    reads.keySet().removeIf(path -> OWN_VIEWS.stream().anyMatch(path::startsWith));
    var _ =
        Waiting.until(
            Duration.ofSeconds(1),
            () -> reads.values().stream().allMatch(CompletableFuture::isDone));
    assertThat(reads).hasSizeGreaterThan(20);
    reads
        .values()
        .removeIf(
            read -> !read.isDone() || read.join().status() == 503 || read.join().status() == 504);
    assertThat(reads).isEmpty();
  }
}
