package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tern.launcher.Fault;
import dev.tern.launcher.Namespaces;
import dev.tern.launcher.Node;
import dev.tern.launcher.Processes;
import dev.tern.node.Json;
import dev.tern.node.Pause;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Waits that run out at an input controller which has missed the switches' confirmations. */
@Timeout(120)
class OutOfTouchTest {
  private static final int WAIT_SECONDS = 3;
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @TempDir static Path dir;
  private static TestCluster cluster;
  private static int ports;

  private Node follower;
  private Node leader;

  @BeforeAll
  static void start() {
    assumeTrue(Namespaces.permitted(), "needs root");
    cluster = TestCluster.start(dir, 1, "--partitionable", "--logical=1", "--chassis=1");
    for (String made : List.of("", "/networks/n")) {
      cluster.client().send("PUT", "/v1/tenants/t" + made, "{}", "make" + made).orThrow();
    }
    String subnet = "{\"network\": \"n\", \"cidr\": \"10.0.0.0/24\"}";
    cluster.client().send("PUT", "/v1/tenants/t/subnets/s", subnet, "subnet").orThrow();
  }

  @AfterAll
  static void stop() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @BeforeEach
  void choose() {
    cluster.local().awaitReady(cluster.local().nodes());
    follower = cluster.select("follower").getFirst();
    leader = cluster.select("leader").getFirst();
    String port = "p" + ++ports;
    HttpResponse<String> answer = put(follower, port, true, 60).join();
    while (answer.statusCode() == 503) { // It may have woken from a pause just now.
      System.out.println(answer.body());
      Pause.sleep(Duration.ofMillis(100));
      answer = put(follower, port, true, 60).join();
    }
    assertInstalled(answer);
  }

  @AfterEach
  void mend() {
    cluster.chaos().mend(cluster.local().nodes());
  }

  private static CompletableFuture<HttpResponse<String>> send(
      Node node, String path, HttpRequest.Builder request) {
    request.uri(URI.create("http://" + node.host() + ":" + node.port() + path));
    request.header("Authorization", "Bearer " + cluster.local().access().token());
    return HTTP.sendAsync(request.build(), BodyHandlers.ofString());
  }

  private static CompletableFuture<HttpResponse<String>> put(
      Node node, String port, boolean keyed, int seconds) {
    var request =
        HttpRequest.newBuilder()
            .PUT(BodyPublishers.ofString("{\"subnet\": \"s\", \"switch\": \"hv-0\"}"));
    return send(
        node,
        "/v1/tenants/t/ports/" + port + "?wait=installed&timeout=" + seconds + "s",
        keyed ? request.header("Idempotency-Key", port) : request);
  }

  private static void assertInstalled(HttpResponse<String> answer) {
    assertThat(Json.MAPPER.readTree(answer.body()).path("installed").asBoolean(false))
        .as(answer.body())
        .isTrue();
  }

  /** Returns once the follower has saved a change, which the paused switch holds up. */
  private CompletableFuture<HttpResponse<String>> heldUp(boolean keyed, int seconds)
      throws InterruptedException {
    cluster.chaos().inflict(Fault.PAUSE, cluster.select("hv-0"));
    var answer = put(follower, "p" + ++ports, keyed, seconds);
    String port = "/v1/tenants/t/ports/p" + ports;
    while (send(follower, port, HttpRequest.newBuilder()).join().statusCode() != 200) {
      if (answer.isDone()) {
        assertThat(answer.join().statusCode()).as(answer.join().body()).isIn(200, 504);
      }
      Thread.sleep(10);
    }
    return answer;
  }

  /** Lets the switch take that change, and returns its group. */
  private long install(boolean keyed) {
    cluster.chaos().mend(cluster.select("hv-0"));
    HttpResponse<String> answer = put(leader, "p" + ports, keyed, 60).join();
    assertInstalled(answer);
    return Json.MAPPER.readTree(answer.body()).path("group").asLong();
  }

  private void cutFollowerFrom(String... targets) {
    var others = new ArrayList<>(cluster.select(targets));
    others.remove(follower);
    cluster.chaos().cutBetween(List.of(follower), others);
  }

  @Test
  void oneThatComesBackListensBeforeItAnswers() throws Exception {
    var answer = heldUp(false, WAIT_SECONDS);
    cluster.chaos().inflict(Fault.PAUSE, List.of(follower));
    install(false);
    Thread.sleep(1000L * WAIT_SECONDS);
    cluster.chaos().mend(List.of(follower));
    assertInstalled(answer.join());

    // There the reports lay ready when it woke. If none does, it must give them a second to come.
    choose();
    var unconfirmed = heldUp(false, WAIT_SECONDS);
    cluster.chaos().inflict(Fault.PAUSE, List.of(follower));
    Thread.sleep(1000L * WAIT_SECONDS);
    long woken = System.nanoTime();
    Processes.signal("CONT", List.of(follower));
    String body = unconfirmed.join().body();
    assertThat(Duration.ofNanos(System.nanoTime() - woken))
        .as(body)
        .isGreaterThan(Duration.ofMillis(900));
    assertThat(unconfirmed.join().statusCode()).as(body).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(ints = {WAIT_SECONDS, 60})
  void oneThatIsStillCutOffSendsItsClientElsewhere(int seconds) throws Exception {
    var answer = heldUp(true, seconds).orTimeout(45, TimeUnit.SECONDS);
    cutFollowerFrom("input:all", "chassis:all");
    install(true);
    assertThat(answer.join().statusCode()).as(answer.join().body()).isEqualTo(504);
  }

  @Test
  void soDoesOneThatAloneHearsNoChassisControllerUntilTheLogTellsIt() {
    cluster.chaos().inflict(Fault.PAUSE, cluster.select("hv-0"));
    cutFollowerFrom("chassis:all");
    HttpResponse<String> answer = put(follower, "p" + ++ports, true, 7).join();
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(504);
    String saved = put(leader, "p" + ports, true, 0).join().body();
    String path = "/v1/groups/" + Json.MAPPER.readTree(saved).get("group");
    HttpResponse<String> read =
        send(follower, path + "?wait=installed&timeout=1s", HttpRequest.newBuilder()).join();
    assertThat(read.statusCode()).as(read.body()).isEqualTo(503);
    install(true);
    assertInstalled(send(follower, path, HttpRequest.newBuilder()).join());
  }

  @Test
  void oneThatHearsStillNamesTheSwitchThatIsLate() throws Exception {
    var answer = heldUp(true, WAIT_SECONDS);
    cutFollowerFrom("input:all");
    assertThat(Json.MAPPER.readTree(answer.join().body()).path("pending_switches").toString())
        .as(answer.join().body())
        .isEqualTo("[\"hv-0\"]");
  }
}
