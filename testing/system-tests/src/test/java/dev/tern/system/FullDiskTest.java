package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tern.client.TernClient;
import dev.tern.launcher.Fault;
import dev.tern.launcher.Node;
import dev.tern.launcher.Role;
import dev.tern.launcher.Waiting;
import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Each controller has a small disk of its own, which something else fills. After each test the
 * space is freed, and with no restart all three members must hold exactly the acknowledged changes.
 */
class FullDiskTest {
  private static final Duration LIMIT = Duration.ofSeconds(60);

  @TempDir static Path dir;
  private static TestCluster cluster;
  private static Ledger ledger;

  @BeforeAll
  static void start() throws Exception {
    assumeTrue(succeeds("mount -t tmpfs tmpfs $0 && umount $0", dir), "needs root");
    cluster =
        TestCluster.start(
            dir,
            1,
            "--logical=1",
            "--chassis=1",
            "--set=log_segment_bytes=32768",
            "--set=snapshot_after_bytes=131072",
            "--set=audit_bytes=65536",
            "--set=past_bytes=65536");
    ledger = new Ledger(cluster.client());
    List<Node> controllers = cluster.local().controllers();
    cluster.chaos().inflict(Fault.KILL, controllers);
    for (Node node : controllers) {
      String move =
          "mv $0 $0.old && mkdir $0 && mount -t tmpfs -o size=64m tmpfs $0 && cp -a $0.old/. $0";
      assertThat(succeeds(move, Path.of(node.data()))).isTrue();
    }
    cluster.chaos().mend(controllers);
  }

  @AfterAll
  static void stop() throws Exception {
    if (cluster != null) {
      cluster.close();
      for (Node node : cluster.local().controllers()) {
        var _ = succeeds("umount -l $0", Path.of(node.data()));
      }
    }
  }

  @AfterEach
  void allResumeByThemselves() throws IOException {
    for (Node node : cluster.local().controllers()) {
      Files.deleteIfExists(filler(node));
    }
    ledger.write(1);
    await(() -> status().path("advice").isEmpty());
    for (int i = 0; i < inputs().size(); i++) {
      try (var one = new TernClient(cluster.local().access().only(i), LIMIT)) {
        ledger.check(one);
      }
    }
  }

  private static boolean succeeds(String script, Path folder) throws Exception {
    return new ProcessBuilder("sh", "-c", script, folder.toString()).start().waitFor() == 0;
  }

  private static List<Node> inputs() {
    return cluster.local().nodes(Role.INPUT);
  }

  private static Path filler(Node node) {
    return Path.of(node.data(), "filler");
  }

  private static void fill(Node node) {
    assertThatThrownBy(() -> add(node, 65 << 20)).hasMessageContaining("space");
  }

  private static void add(Node node, long bytes) throws IOException {
    try (OutputStream out =
        Files.newOutputStream(filler(node), StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      out.write(new byte[(int) bytes]);
    }
  }

  private static JsonNode status() {
    return cluster.client().get("/v1/status");
  }

  private static void await(BooleanSupplier condition) {
    assertThat(Waiting.until(LIMIT, condition)).as(() -> status().toString()).isTrue();
  }

  private static void awaitAdvice(Node node, String words) {
    await(() -> status().path("advice").toString().contains(node.name() + ": " + words));
  }

  /** Enough for many segments and some snapshots. */
  private static void writeMuch() {
    for (int i = 0; i < 50; i++) {
      ledger.write(100);
    }
  }

  @Test
  void itWarnsWhileThereIsRoomAndGivesUpTheAuditTrailAndThePastFirst() throws IOException {
    Node node = inputs().getFirst();
    List<File> trails = List.of(new File(node.data(), "audit"), new File(node.data(), "past"));
    await(
        () -> {
          ledger.write(100);
          return trails.stream().allMatch(trail -> trail.exists() && trail.list().length > 2);
        });
    add(node, trails.getFirst().getUsableSpace() - (8 << 20));
    awaitAdvice(node, "its disk has only");
    assertThat(fatalLosses()).doesNotContain("input-1", "input-2");
    BooleanSupplier givenUp =
        () -> {
          fill(node);
          return trails.stream().allMatch(trail -> trail.list().length == 1);
        };
    assertThat(Waiting.until(Duration.ofSeconds(10), givenUp)).isTrue();
  }

  private static List<String> fatalLosses() {
    JsonNode fatal = status().path("survives").path("fatal");
    return fatal.valueStream().map(loss -> loss.path("name").asString()).toList();
  }

  @Test
  void oneFullDiskStopsNothingAndTheStatusCountsOnItNoLonger() {
    Node full = cluster.select("leader").getFirst();
    fill(full);
    awaitAdvice(full, "its disk is full");
    List<String> others =
        inputs().stream().map(Node::name).filter(name -> !name.equals(full.name())).toList();
    assertThat(fatalLosses()).containsAll(others).doesNotContain(full.name());
    assertThat(cluster.metric(List.of(full), "tern_disk_trouble")).isOne();
    writeMuch();
  }

  @Test
  void aMemberWithNoReserveLeftWaitsForRoom() throws IOException {
    Node full = cluster.select("leader").getFirst();
    cluster.chaos().inflict(Fault.PAUSE, List.of(full));
    Files.write(Path.of(full.data(), "reserve"), new byte[0]);
    fill(full);
    cluster.chaos().mend(List.of(full));
    await(
        () -> {
          // Far behind, it would need a snapshot as soon as its trails gave it a little room.
          if (status().at("/nodes/" + inputs().indexOf(full) + "/lag").asLong(1) == 0) {
            ledger.write(100);
          }
          return status().toString().contains("has not finished a write");
        });
    writeMuch();
  }

  /** That it then catches up by itself, with every change, is checked after each test. */
  @Test
  void soDoesOneThatNeedsASnapshot() throws IOException {
    Node full = cluster.select("leader").getFirst();
    cluster.chaos().inflict(Fault.PAUSE, List.of(full));
    Files.write(Path.of(full.data(), "reserve"), new byte[0]);
    fill(full);
    writeMuch();
    cluster.chaos().mend(List.of(full));
    awaitAdvice(full, "its disk is full");
    writeMuch();
    assertThat(ProcessHandle.of(full.pid())).as("its process").isPresent();
  }

  @Test
  void withAllDisksFullOnlyReadsRevocationsAndInstallsGoOnAlsoAfterARestart() {
    TernClient client = cluster.client();
    client.change(
        List.of(
            Map.of("op", "put", "kind", "tenant", "name", "acme"),
            Map.of("op", "put", "kind", "network", "tenant", "acme", "name", "n"),
            Map.of(
                "op",
                "put",
                "kind",
                "subnet",
                "tenant",
                "acme",
                "name",
                "s",
                "network",
                "n",
                "cidr",
                "10.0.0.0/24"),
            Map.of(
                "op", "put", "kind", "port", "tenant", "acme", "name", "p", "subnet", "s", "switch",
                "hv-0")));
    ledger.write(1);
    inputs().forEach(FullDiskTest::fill);
    inputs().forEach(node -> awaitAdvice(node, "its disk is full"));
    assertRefused();
    assertThat(cluster.metric(inputs(), "tern_input_disks_full")).isPositive();

    cluster.chaos().inflict(Fault.KILL, inputs());
    inputs().forEach(FullDiskTest::fill);
    cluster.chaos().mend(inputs());
    inputs().forEach(node -> awaitAdvice(node, "its disk is full"));
    ledger.check(client);
    assertRefused();
    var revocation =
        Map.of("op", "patch", "kind", "port", "tenant", "acme", "name", "p", "enabled", false);
    assertThat(client.changeAndWait(List.of(revocation)).path("installed").asBoolean()).isTrue();

    String port = "/v1/tenants/acme/ports/p";
    try (var brief = new TernClient(cluster.local().access(), Duration.ofSeconds(2))) {
      assertThatThrownBy(
              () -> brief.call("PATCH", port, Map.of("enabled", false, "description", "x")))
          .hasMessageContaining("it changes the description of port acme/p");
      assertThatThrownBy(() -> brief.call("POST", "/v1/tenants/acme/tokens", null))
          .hasMessageContaining("only revocations");
    }
    client.call("PATCH", port, "{\"switch\": null}");
    long deleted = client.send("DELETE", port, null, "once").json().path("group").asLong();
    assertThat(client.send("DELETE", port, null, "once").json().path("group").asLong())
        .isEqualTo(deleted);
    assertThat(client.send("DELETE", port, null, "twice").status()).isEqualTo(404);
  }

  @Test
  void aTenantThatRepeatsItselfIsStoppedButMayStillRevoke() {
    TernClient client = cluster.client();
    client.call("PUT", "/v1/tenants/loud", Map.of());
    String token = client.call("POST", "/v1/tenants/loud/tokens", null).path("token").asString();
    List<Map<String, String>> same =
        IntStream.range(0, 200)
            .mapToObj(
                n ->
                    Map.of(
                        "op",
                        "put",
                        "kind",
                        "network",
                        "tenant",
                        "loud",
                        "name",
                        "n" + n,
                        "description",
                        "x".repeat(250)))
            .toList();
    client.change(same);
    client.change(IntStream.range(0, 500).mapToObj(n -> groupUpTo(n, 60_000)).toList());
    inputs().forEach(FullDiskTest::fill);
    inputs().forEach(node -> awaitAdvice(node, "its disk is full"));
    assertRefused();
    try (var loud = new TernClient(cluster.local().access().only(0), Duration.ofSeconds(5))) {
      loud.useToken(token);
      loud.change(same);
      assertThatThrownBy(() -> IntStream.range(0, 20).forEach(_ -> loud.change(same)))
          .hasMessageContaining("has used its share of the last room");
      loud.call("DELETE", "/v1/tenants/loud/networks/n0", null);

      // Each of these takes a little away.
      IntConsumer narrow =
          step ->
              loud.change(
                  IntStream.range(0, 500).mapToObj(n -> groupUpTo(n, 60_000 - step)).toList());
      narrow.accept(1);
      assertThatThrownBy(() -> IntStream.range(2, 100).forEach(narrow))
          .hasMessageContaining("has used its share of the last room");
    }
  }

  @Test
  @KnownBug(value = "racing-revocations-give-back", sometimes = true)
  void ofTwoRacingRevocationsOneIsRefused() {
    TernClient client = cluster.client();
    List<Map<String, String>> rules =
        List.of(Map.of("direction", "ingress"), Map.of("direction", "egress"));
    List<String> groups =
        IntStream.range(0, 5).mapToObj(n -> "/v1/tenants/racing/security-groups/g" + n).toList();
    client.call("PUT", "/v1/tenants/racing", Map.of());
    groups.forEach(group -> client.call("PUT", group, Map.of("rules", rules)));
    inputs().forEach(FullDiskTest::fill);
    inputs().forEach(node -> awaitAdvice(node, "its disk is full"));
    assertRefused();
    try (var brief = new TernClient(cluster.local().access(), Duration.ofSeconds(1))) {
      for (String group : groups) {
        List<CompletableFuture<Boolean>> saved =
            rules.stream()
                .map(rule -> Map.of("rules", List.of(rule)))
                .map(
                    body ->
                        CompletableFuture.runAsync(
                            () -> brief.call("PUT", group, body), Thread::startVirtualThread))
                .map(call -> call.handle((_, failure) -> failure == null))
                .toList();
        KnownBugs.demand(
            () -> assertThat(saved.stream().filter(CompletableFuture::join).count()).isLessThan(2));
      }
    }
  }

  private static Map<String, Object> groupUpTo(int number, int port) {
    var rule = Map.of("direction", "ingress", "protocol", "tcp", "port_min", 1, "port_max", port);
    return Map.of(
        "op",
        "put",
        "kind",
        "security_group",
        "tenant",
        "loud",
        "name",
        "g" + number,
        "rules",
        List.of(rule));
  }

  private static void assertRefused() {
    try (var client = new TernClient(cluster.local().access(), Duration.ofSeconds(2))) {
      assertThatThrownBy(() -> client.change(List.of(Ledger.create("ledger-refused"))))
          .hasMessageContaining("the disk of input-0 and of input-1 and of input-2 is full");
    }
  }

  @Test
  void receiptsThatCannotBeSavedAreTold() throws IOException {
    Node witness = cluster.local().nodes(Role.LOGICAL).getFirst();
    cluster.chaos().inflict(Fault.KILL, List.of(witness));
    Files.delete(Path.of(witness.data(), "receipts"));
    fill(witness);
    cluster.chaos().mend(List.of(witness));
    awaitAdvice(witness, "it cannot save its receipts");
  }
}
