package dev.tern.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.client.Answer;
import dev.tern.client.TernClient;
import dev.tern.client.UnavailableException;
import dev.tern.consensus.disk.NoteFile;
import dev.tern.launcher.Fault;
import dev.tern.launcher.Folders;
import dev.tern.launcher.Node;
import dev.tern.launcher.Role;
import dev.tern.launcher.Waiting;
import dev.tern.node.Json;
import dev.tern.node.Member;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Input controllers, as real processes with mutual TLS, lose their disks in every way. After each
 * test all three must hold exactly the acknowledged changes.
 */
class InputFaultsTest {
  private static final Duration LIMIT = Duration.ofSeconds(90);

  @TempDir static Path dir;
  private static TestCluster cluster;
  private static Ledger ledger;

  @TempDir Path scratch;
  private Node leader;
  private Node follower;
  private Node third;

  @BeforeAll
  static void start() {
    cluster =
        TestCluster.start(
            dir,
            1,
            "--tls",
            "--logical=1",
            "--chassis=1",
            "--set=log_segment_bytes=32768",
            "--set=snapshot_after_bytes=131072");
    ledger = new Ledger(cluster.client());
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @BeforeEach
  void chooseRoles() {
    ledger.write(1);
    leader = cluster.select("leader").getFirst();
    List<Node> others = inputs().stream().filter(n -> !n.name().equals(leader.name())).toList();
    follower = others.getFirst();
    third = others.getLast();
  }

  @AfterEach
  void nothingIsLost() {
    cluster.chaos().mend(inputs());
    for (Node input : inputs()) {
      try (TernClient one = only(input, LIMIT)) {
        ledger.check(one);
      }
    }
  }

  private static List<Node> inputs() {
    return cluster.local().nodes(Role.INPUT);
  }

  private static TernClient only(Node input, Duration patience) {
    int index = inputs().stream().map(Node::name).toList().indexOf(input.name());
    return new TernClient(cluster.local().access().only(index), patience);
  }

  private static void kill(Node... nodes) {
    cluster.chaos().inflict(Fault.KILL, List.of(nodes));
  }

  private static void start(Node... nodes) {
    cluster.chaos().mend(List.of(nodes));
  }

  private static void reboot(Node node) throws IOException {
    Files.delete(NoteFile.pathOf(new Member(node.name(), node.host(), node.port())));
  }

  private static void awaitWaiting(Node node, String reason) {
    try (TernClient one = only(node, LIMIT)) {
      assertThat(
              Waiting.until(
                  LIMIT,
                  () -> one.get("/v1/members").path("waiting_for").asString("").contains(reason)))
          .as("%s waits for: %s", node, reason)
          .isTrue();
    }
  }

  /** Asks the running controllers for several election timeouts. The tenant must never appear. */
  private static void assertRefused() {
    assertNotSaved("ledger-refused");
  }

  private static void assertNotSaved(String tenant) {
    try (var client = new TernClient(cluster.local().access(), Duration.ofMillis(1500))) {
      assertThatThrownBy(() -> client.change(List.of(Ledger.create(tenant))))
          .isInstanceOf(UnavailableException.class);
    }
  }

  private static Path newestSegment(Node node) throws IOException {
    try (var files = Files.list(Path.of(node.data(), "log"))) {
      return files.filter(file -> file.toString().endsWith(".log")).sorted().toList().getLast();
    }
  }

  @Test
  void theLeaderReturnsWithAnEmptyDiskUnderLoad() {
    ledger.writeDuring(
        () -> {
          cluster.chaos().inflict(Fault.WIPE, List.of(leader), Duration.ZERO);
          cluster.local().awaitReady(List.of(leader));
        });
  }

  @Test
  void anOldDiskDoesNotVoteWhileTheOnlyOtherHolderIsAway() throws IOException {
    Path data = Path.of(follower.data());
    cluster.chaos().inflict(Fault.PAUSE, List.of(follower));
    PathUtils.copyDirectory(data, scratch);
    kill(third);
    start(follower);
    ledger.write(1);

    kill(leader, follower);
    Folders.delete(data);
    PathUtils.copyDirectory(scratch, data);
    reboot(follower);
    start(follower, third);
    awaitWaiting(follower, "until it hears from " + leader.name());
    awaitWaiting(third, "no leader");
    assertRefused();
  }

  @Test
  void twoLogsAreDamagedAtOnceAndTheThirdRepairsThemOnAnOperatorsWord() throws IOException {
    cluster.local().awaitReady(inputs());
    ledger.write(1);
    nothingIsLost();
    kill(follower, third);

    byte[] torn = Files.readAllBytes(newestSegment(follower));
    int end = torn.length;
    while (torn[end - 1] == 0) {
      end--;
    }
    Arrays.fill(torn, end - 10, end, (byte) 0);
    Files.write(newestSegment(follower), torn);

    byte[] corrupt = Files.readAllBytes(newestSegment(third));
    corrupt[10] ^= 1;
    Files.write(newestSegment(third), corrupt);

    start(follower, third);
    awaitWaiting(follower, "have lost their data");
    cluster.cli("members", "trust-disk", follower.name(), "--force").ok();
    cluster.local().awaitReady(inputs());
    assertThat(Path.of(third.output())).content().contains("is damaged");
  }

  @Test
  void twoOfThreeAreKilledAndOneRestartIsEnough() throws IOException {
    Path switchLog = cluster.local().switchLogs().get("hv-0");
    cluster.client().changeAndWait(List.of(Ledger.create("settled")));
    long applied = Files.size(switchLog);
    kill(leader, follower);
    awaitWaiting(third, "cannot reach a majority");
    assertRefused();
    assertThat(switchLog).hasSize(applied);
    start(follower);
    ledger.write(1);
  }

  @Test
  void afterARebootWithAnotherAwayOnlyTheOperatorCanVouch() throws IOException {
    kill(follower, third);
    reboot(follower);
    start(follower);
    awaitWaiting(follower, "until it hears from " + third.name());
    // The leader may not have stepped down yet. It can then take a change, but never save it.
    assertNotSaved("outcome-unknown");
    awaitWaiting(leader, "no leader");
    assertThat(cluster.cli("members", "list").ok().out()).contains("unreachable", "cannot tell");
    assertThat(cluster.cli("members", "trust-disk", follower.name()).exitCode()).isEqualTo(2);
    assertRefused();
    cluster.cli("members", "trust-disk", follower.name(), "--force").ok();
    ledger.write(1);
  }

  @Test
  void aChangeWhoseReplyWasLostIsAnsweredAlikeElsewhere() throws IOException {
    String body = Json.MAPPER.writeValueAsString(Map.of("ops", List.of(Ledger.create("once"))));
    var access = cluster.local().access();
    URI api = access.api().stream().filter(uri -> uri.getPort() == leader.port()).findAny().get();
    try (Socket neverRead =
        access.sslContext().getSocketFactory().createSocket(api.getHost(), api.getPort())) {
      String request =
          """
          POST /v1/changes HTTP/1.1\r
          Host: %s\r
          Authorization: Bearer %s\r
          Content-Type: application/json\r
          Idempotency-Key: lost\r
          Content-Length: %d\r
          \r
          %s"""
              .formatted(api.getAuthority(), access.token(), body.length(), body);
      neverRead.getOutputStream().write(request.getBytes(UTF_8));
      assertThat(Waiting.until(LIMIT, () -> tenant("once").ok())).isTrue();
      kill(leader);
    }
    JsonNode saved = tenant("once").json();
    List<JsonNode> answers = new ArrayList<>();
    for (Node other : List.of(follower, third)) {
      try (TernClient one = only(other, LIMIT)) {
        answers.add(one.send("POST", "/v1/changes", body, "lost").orThrow().json());
      }
    }
    assertThat(answers).allMatch(answer -> answer.path("resources").get(0).equals(saved));
    assertThat(answers.getFirst().get("group")).isEqualTo(answers.getLast().get("group"));
    assertThat(tenant("once").json()).isEqualTo(saved);
  }

  private static Answer tenant(String name) {
    return cluster.client().send("GET", "/v1/tenants/" + name, null, "");
  }

  @Test
  void theRaftPortTurnsAwayAClientWithoutACertificate() throws IOException {
    var factory = cluster.local().access().sslContext().getSocketFactory();
    try (Socket socket = factory.createSocket(leader.host(), leader.port() + 3)) {
      // A member greets every link that it accepts.
      assertThatThrownBy(() -> socket.getInputStream().read()).isInstanceOf(IOException.class);
    }
  }
}
