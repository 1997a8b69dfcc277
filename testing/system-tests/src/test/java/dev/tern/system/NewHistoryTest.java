package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.client.Answer;
import dev.tern.client.ApiAccess;
import dev.tern.client.TernClient;
import dev.tern.consensus.disk.NoteFile;
import dev.tern.launcher.Deployment;
import dev.tern.launcher.Fault;
import dev.tern.launcher.Folders;
import dev.tern.launcher.Node;
import dev.tern.launcher.Processes;
import dev.tern.launcher.Role;
import dev.tern.launcher.Waiting;
import dev.tern.node.Json;
import dev.tern.node.Member;
import dev.tern.node.Pause;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Once saved changes are lost, nothing that a client was told of them may fit a later change. */
class NewHistoryTest {
  private static final Duration LIMIT = Duration.ofSeconds(90);
  private static final String PORT = "/v1/tenants/shop/ports/late";
  private static final String TOKENS = "/v1/tenants/shop/tokens";

  /** What a client holds of a change. */
  private record Told(long group, JsonNode port, String cursor) {}

  @TempDir Path dir;
  private TestCluster cluster;
  private TernClient client;
  private JsonNode keptRules;
  private JsonNode token;

  @BeforeEach
  void start() {
    cluster = TestCluster.start(dir, 1);
    client = cluster.client();
    installed(
        """
        {'op':'put','kind':'tenant','name':'shop'},
        {'op':'put','kind':'network','tenant':'shop','name':'net'},
        {'op':'put','kind':'subnet','tenant':'shop','name':'web','network':'net',
         'cidr':'10.0.0.0/24'},
        """
            + port("kept", ""),
        "kept");
    keptRules = rules();
    token = client.call("POST", TOKENS, null);
    assertThat(statusWithToken()).isEqualTo(200);
    for (int i = 0; i < 3; i++) {
      try (var one = new TernClient(cluster.local().access().only(i), LIMIT)) {
        one.get("/v1/tenants/shop");
      }
    }
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  private static String port(String name, String more) {
    return "{'op':'put','kind':'port','tenant':'shop','subnet':'web','switch':'hv-0','name':'%s'%s}"
        .formatted(name, more);
  }

  private Answer send(String ops, String key) {
    String body = ("{'ops':[" + ops + "]}").replace('\'', '"');
    return client.send("POST", "/v1/changes?wait=installed&timeout=40s", body, key);
  }

  private JsonNode installed(String ops, String key) {
    JsonNode answer = send(ops, key).orThrow().json();
    assertThat(answer.path("installed").asBoolean()).as("%s", answer).isTrue();
    return answer;
  }

  private JsonNode rules() {
    return client.get("/v1/switches/hv-0/rules").path("rules");
  }

  /** The matches of the switch's rules, by its own log, and without its version. */
  private Set<String> table() throws IOException {
    Set<String> matches = new TreeSet<>();
    for (String line : Files.readAllLines(cluster.local().switchLogs().get("hv-0"))) {
      JsonNode bundle = Json.MAPPER.readTree(line);
      bundle.path("del").forEach(match -> matches.remove(match.asString()));
      bundle.path("add").forEach(rule -> matches.add(rule.asString().split(" actions=", 2)[0]));
    }
    matches.removeIf(match -> match.startsWith("table=250"));
    return matches;
  }

  private int statusWithToken() {
    ApiAccess all = cluster.local().access();
    var access = new ApiAccess(all.api(), token.path("token").asString(), all.ca());
    try (var tenant = new TernClient(access, LIMIT)) {
      return tenant.send("GET", "/v1/tenants/shop", null, "").status();
    }
  }

  /** Also revokes the token, so that the revocation is lost with the port. */
  private Told saveLatePort() {
    client.send("DELETE", TOKENS + "/" + token.path("id").asString(), null, "revoke");
    assertThat(statusWithToken()).isEqualTo(401);
    JsonNode answer = installed(port("late", ""), "late");
    return new Told(
        answer.path("group").asLong(),
        answer.path("resources").get(0),
        client.get("/v1/events").path("cursor").asString());
  }

  /** Saves the lost change again, under its idempotency key. */
  private Told assertNothingCarriesOver(Told lost) {
    assertThat(client.send("GET", PORT, null, "").status()).isEqualTo(404);
    assertThat(statusWithToken()).isEqualTo(401);
    Told again = saveLatePort();
    assertThat(again.group).isGreaterThan(lost.group);
    for (String field : List.of("revision", "mac", "iface_id")) {
      assertThat(again.port.get(field)).isNotNull().isNotEqualTo(lost.port.get(field));
    }
    String stale = port("late", ",'if_revision':" + lost.port.get("revision"));
    assertThat(send(stale, "stale-" + lost.group).status()).isEqualTo(412);
    for (String path :
        List.of(
            "/v1/groups/" + lost.group,
            "/v1/groups?from=" + (lost.group + 1),
            "/v1/events?from=" + (lost.group + 1),
            "/v1/events?cursor=" + lost.cursor,
            // As a history with more digits would have given out.
            "/v1/groups/" + 3 * again.group,
            "/v1/groups?from=" + 3 * again.group,
            "/v1/events?from=" + 3 * again.group)) {
      assertThat(client.send("GET", path, null, "").status()).as(path).isEqualTo(410);
    }
    return again;
  }

  private static void reboot(Node node) {
    TestCluster.forgetNote(new Member(node.name(), node.host(), node.port()));
  }

  private void awaitProblem(String problem) {
    assertThat(Waiting.until(LIMIT, () -> cluster.cli("members", "list").out().contains(problem)))
        .isTrue();
  }

  /** The disk that is left is a former leader's, so its term is behind too. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mostDisksAreLost(boolean machinesToo) throws IOException {
    Set<String> keptTable = table();
    List<Node> survivor = cluster.select("leader");
    List<Node> others =
        cluster.local().nodes(Role.INPUT).stream()
            .filter(node -> !node.name().equals(survivor.getFirst().name()))
            .toList();
    cluster.chaos().inflict(Fault.KILL, survivor);
    Told lost = saveLatePort();
    assertThat(table()).isNotEqualTo(keptTable);
    cluster.chaos().inflict(Fault.WIPE, others);
    if (machinesToo) {
      others.forEach(NewHistoryTest::reboot);
    }
    cluster.chaos().mend(cluster.local().nodes(Role.INPUT));
    awaitProblem("most input controllers have lost their data");
    assertThat(table()).isNotEqualTo(keptTable);
    others.forEach(node -> cluster.cli("members", "trust-disk", node.name(), "--force").ok());

    installed(port("kept", ""), "same");
    assertThat(rules()).containsExactlyInAnyOrderElementsOf(keptRules);
    assertThat(table()).isEqualTo(keptTable);
    Told again = assertNothingCarriesOver(lost);

    cluster.chaos().restart(cluster.local().nodes(Role.INPUT));
    assertThat(client.get(PORT).get("revision")).isEqualTo(again.port.get("revision"));
  }

  /** The external network's deletion reaches no tenant, but a lost router may have used it. */
  @Test
  void whileASwitchIsAwayNoLagCountsTheSkippedNumbersAndRevocationsWait() {
    installed(
        "{'op':'put','kind':'external_network','name':'x','cidr':'198.18.0.0/24',"
            + "'switches':['hv-0']}",
        "x");
    try (var one = new TernClient(cluster.local().access().only(0), LIMIT)) {
      one.get("/v1/external-networks/x");
    }
    List<Node> wiped = cluster.select("input-1", "input-2");
    cluster.chaos().inflict(Fault.KILL, cluster.select("hv-0", "input-0"));
    cluster.chaos().inflict(Fault.WIPE, wiped);
    wiped.forEach(NewHistoryTest::reboot);
    cluster.chaos().mend(cluster.local().nodes(Role.INPUT));
    awaitProblem("tern members trust-disk input-1 --force");
    cluster.cli("members", "trust-disk", "input-1", "--force").ok();
    client.get("/v1/tenants/shop");
    Waiting.until(LIMIT, () -> client.get("/v1/status").path("committed").asLong(0) > 1L << 40);

    JsonNode status = client.get("/v1/status");
    assertThat(status.path("committed").asLong()).isGreaterThan(1L << 40);
    assertThat(status.path("lagging_switches").findValuesAsString("name")).containsExactly("hv-0");
    assertThat(status.findValues("lag")).allMatch(lag -> lag.asLong() < 10);

    String delete = "/v1/external-networks/x?wait=installed&timeout=1s";
    JsonNode answer = client.send("DELETE", delete, null, "delete").orThrow().json();
    assertThat(answer.path("pending_switches")).hasToString("[\"hv-0\"]");
  }

  @Test
  void anOldDiskIsTrustedAndTheMemberWithTheLostChangesComesBack() throws IOException {
    Node behind = cluster.local().node("input-0");
    Node old = cluster.local().node("input-1");
    Node absent = cluster.local().node("input-2");
    cluster.chaos().inflict(Fault.KILL, List.of(behind, old));
    Path copy = dir.resolve("copy");
    PathUtils.copyDirectory(Path.of(old.data()), copy);
    cluster.chaos().mend(List.of(old));
    Told lost = saveLatePort();
    cluster.chaos().inflict(Fault.PAUSE, List.of(absent));
    cluster.chaos().inflict(Fault.KILL, cluster.select(old.name()));
    Folders.delete(Path.of(old.data()));
    Files.move(copy, Path.of(old.data()));
    reboot(old);
    cluster.chaos().mend(cluster.select(behind.name(), old.name()));
    awaitProblem("cannot tell");
    awaitProblem("no leader");
    cluster.cli("members", "trust-disk", old.name(), "--force").ok();
    Told again = assertNothingCarriesOver(lost);

    cluster.chaos().mend(List.of(absent));
    assertThat(Waiting.until(LIMIT, () -> Processes.running(List.of(absent)).isEmpty())).isTrue();
    assertThat(Path.of(absent.output())).content().contains("that a forced recovery gave up");
    assertThat(client.get(PORT).get("revision")).isEqualTo(again.port.get("revision"));
  }

  /** Saves the late port, stops these nodes, and puts disks from before it in place. */
  private Told goBackBeforeLatePort(List<Node> stopped) throws IOException {
    return goBackBefore(this::saveLatePort, stopped);
  }

  private <T> T goBackBefore(Supplier<T> change, List<Node> stopped) throws IOException {
    List<Node> inputs = cluster.local().nodes(Role.INPUT);
    cluster.chaos().inflict(Fault.KILL, inputs);
    for (Node node : inputs) {
      PathUtils.copyDirectory(Path.of(node.data()), Path.of(node.data() + ".copy"));
    }
    cluster.chaos().mend(inputs);
    T lost = change.get();
    cluster.chaos().inflict(Fault.KILL, current(stopped));
    for (Node node : inputs) {
      Folders.delete(Path.of(node.data()));
      Files.move(Path.of(node.data() + ".copy"), Path.of(node.data()));
      reboot(node);
    }
    return lost;
  }

  private List<Node> current(List<Node> nodes) {
    return nodes.stream().map(node -> cluster.local().node(node.name())).toList();
  }

  private List<Node> lowerLayers() {
    return cluster.local().controllers().stream()
        .filter(node -> node.role() != Role.INPUT)
        .toList();
  }

  /** With the lower layers wiped too, only the switch knows. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldCopiesOfAllDisksAreNoticed(boolean lowerLayersToo) throws IOException {
    List<Node> stopped =
        lowerLayersToo ? cluster.local().controllers() : cluster.local().nodes(Role.INPUT);
    Told lost = goBackBeforeLatePort(stopped);
    if (lowerLayersToo) {
      cluster.chaos().inflict(Fault.WIPE, lowerLayers());
    }
    cluster.chaos().mend(current(stopped));
    awaitProblem("the log has lost saved changes");
    awaitProblem("see trust-disk");
    cluster.cli("members", "trust-disk", "input-0", "--force").ok();
    assertNothingCarriesOver(lost);
  }

  /**
   * No number is ahead of the log any more. The input controllers have also restarted since their
   * reboot, so they take no lone witness's word.
   *
   * @param forgotten whether they then start again, from snapshots of later groups
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSwitchKeepsLostChangesThoughTheLogHasTheirNumbersAgain(boolean forgotten)
      throws IOException {
    Told lost = goBackBeforeLatePort(cluster.local().controllers());
    cluster.chaos().inflict(Fault.WIPE, lowerLayers());
    Set<String> lostTable = table();
    cluster.chaos().mend(cluster.local().nodes(Role.INPUT));
    awaitProblem("until a logical or chassis controller has answered");
    cluster.chaos().mend(cluster.select("logical-0"));
    client.get("/v1/tenants/shop");
    cluster.chaos().restart(cluster.local().nodes(Role.INPUT));
    long group = 0;
    for (int i = 0; group <= lost.group; i++) {
      String body = ("{'ops':[" + port("other-" + i, "") + "]}").replace('\'', '"');
      Answer saved = client.send("POST", "/v1/changes", body, "other-" + i);
      group = saved.orThrow().json().path("group").asLong();
    }
    if (forgotten) {
      saveUntilAllHaveSnapshots();
      cluster.chaos().restart(cluster.local().nodes(Role.INPUT));
    }
    cluster.chaos().mend(cluster.local().controllers());

    awaitProblem("holds another group");
    assertThat(table()).isEqualTo(lostTable);
    cluster.cli("members", "trust-disk", "input-0", "--force").ok();
    assertNothingCarriesOver(lost);
  }

  private void saveUntilAllHaveSnapshots() {
    List<String> before = snapshots();
    for (int round = 0; snapshots().stream().anyMatch(before::contains); round++) {
      String text = "x".repeat(200) + round;
      var ops =
          IntStream.range(0, 1000)
              .mapToObj(
                  i ->
                      "{'op':'put','kind':'network','tenant':'shop','name':'n%d','description':'%s'}"
                          .formatted(i, text))
              .toList();
      String body = ("{'ops':" + ops + "}").replace('\'', '"');
      client.send("POST", "/v1/changes", body, "filler-" + round).orThrow();
      Pause.sleep(Duration.ofMillis(250));
    }
  }

  private List<String> snapshots() {
    return cluster.local().nodes(Role.INPUT).stream()
        .map(
            node ->
                node.name()
                    + List.of(
                        new File(node.data(), "snapshot")
                            .list((_, name) -> name.startsWith("snapshot_"))))
        .toList();
  }

  /** The lost change touched no switch, so only the lower layers' disks remember it. */
  @Test
  void oldCopiesOfAllDisksReviveNoToken() throws IOException {
    String path = TOKENS + "/" + token.path("id").asString();
    goBackBefore(
        () -> client.send("DELETE", path, null, "revoke").orThrow(), cluster.local().controllers());
    cluster.chaos().mend(cluster.local().controllers());
    awaitProblem("the log has lost saved changes");
    awaitProblem("see trust-disk");
    cluster.cli("members", "trust-disk", "input-0", "--force").ok();
    installed(port("next", ""), "next");
    assertThat(statusWithToken()).isEqualTo(401);
  }

  /** Its note goes back with its disk, and the only member that knows better is down. */
  private Told rollBackWithMemory() throws IOException {
    Node rolledBack = cluster.local().node("input-1");
    Path data = Path.of(rolledBack.data());
    Path note =
        NoteFile.pathOf(new Member(rolledBack.name(), rolledBack.host(), rolledBack.port()));
    cluster.chaos().inflict(Fault.KILL, cluster.select("input-1", "input-2"));
    PathUtils.copyDirectory(data, dir.resolve("copy"));
    byte[] memory = Files.readAllBytes(note);
    cluster.chaos().mend(List.of(rolledBack));
    Told lost = saveLatePort();
    cluster.chaos().inflict(Fault.KILL, cluster.select("input-0", "input-1"));
    Folders.delete(data);
    Files.move(dir.resolve("copy"), data);
    Files.write(note, memory);
    return lost;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMachineThatIsRolledBackWithItsMemoryLosesNothing(boolean lowerLayersRestart)
      throws IOException {
    Told lost = rollBackWithMemory();
    if (lowerLayersRestart) {
      cluster.chaos().inflict(Fault.KILL, lowerLayers());
      cluster.chaos().mend(lowerLayers());
    }
    cluster.chaos().mend(cluster.select("input-1", "input-2"));

    awaitProblem("the log has lost saved changes");
    cluster.chaos().mend(cluster.select("input-0"));
    assertThat(client.get(PORT).get("revision")).isEqualTo(lost.port.get("revision"));
    assertThat(statusWithToken()).isEqualTo(401);
    assertThat(installed(port("next", ""), "next").path("group").asLong())
        .isGreaterThan(lost.group);
  }

  /** Only the switch is left to tell, and it is heard once a leader serves. */
  @Test
  void whatARolledBackMachineLosesWithEveryReceiptStaysOnTheSwitchAndIsReported()
      throws IOException {
    Told lost = rollBackWithMemory();
    Set<String> lostTable = table();
    List<Node> lower = lowerLayers();
    cluster.chaos().inflict(Fault.WIPE, lower);
    cluster
        .chaos()
        .mend(
            Stream.concat(cluster.select("input-1", "input-2").stream(), lower.stream()).toList());

    awaitProblem("the log has lost saved changes");
    assertThat(table()).isEqualTo(lostTable);
    cluster.cli("members", "trust-disk", "input-1", "--force").ok();
    assertNothingCarriesOver(lost);
  }

  /** The only sign of it is the table of hv-0, which is replaced with no look by the command. */
  @ParameterizedTest
  @ValueSource(strings = {"a plain patch", "a switch that is down", "a recovery"})
  void aSwitchThatOnlyTheLostHistoryHadHoldsOutsideAddresses(String way) {
    installed(
        "{'op':'put','kind':'external_network','name':'out','cidr':'203.0.113.0/24','switches':['hv-0']}",
        "out");
    String backup = dir.resolve("backup").toString();
    cluster.cli("backup", backup).ok();
    String former = client.get("/v1/status").path("cluster").asString();
    List<Node> survivor = cluster.select("leader");
    List<Node> others =
        cluster.local().nodes(Role.INPUT).stream()
            .filter(node -> !node.name().equals(survivor.getFirst().name()))
            .toList();
    cluster.chaos().inflict(Fault.KILL, survivor);
    client.call(
        "PUT",
        "/v1/switches/later",
        Map.of(
            "address",
            "tcp:127.0.0.1:1",
            "datapath_id",
            "00000000000000f1",
            "tunnel_ip",
            "192.0.2.77"));
    client.call("PUT", "/v1/tenants/shop/ports/far", Map.of("subnet", "web", "switch", "later"));
    client.call(
        "PUT",
        "/v1/tenants/shop/ports/near?wait=reachable&timeout=40s",
        Map.of("subnet", "web", "switch", "hv-0"));

    if (way.equals("a recovery")) {
      cluster.chaos().inflict(Fault.WIPE, others);
      cluster.chaos().mend(cluster.local().nodes(Role.INPUT));
      awaitProblem("most input controllers have lost their data");
      others.forEach(node -> cluster.cli("members", "trust-disk", node.name(), "--force").ok());
    } else {
      restore(backup);
      if (way.equals("a plain patch")) {
        client.call("PATCH", "/v1/switches/hv-0", Map.of("adopt_from", former));
      } else {
        cluster.chaos().inflict(Fault.PAUSE, cluster.select("hv-0"));
        cluster.cli("adopt", "hv-0", "--from", former).ok();
        cluster.chaos().mend(cluster.select("hv-0"));
      }
    }
    installed(port("kept", ""), "same");

    String router =
        "{'op':'put','kind':'router','tenant':'shop','name':'r','external_network':'out'}";
    assertThat(
            Waiting.until(
                LIMIT,
                () -> client.get("/v1/status").path("advice").toString().contains("192.0.2.77")))
        .isTrue();
    assertThat(cluster.cli("addresses", "out").ok().out()).contains(" 0 free");
    cluster.cli("forget", "192.0.2.77").ok();
    installed(router, "router");
  }

  private void restore(String backup) {
    cluster.chaos().inflict(Fault.WIPE, cluster.local().controllers());
    Cli.run(
            "restore",
            backup,
            "--cluster=" + dir.resolve(Deployment.FILE),
            "--name=input-0",
            "--data=" + cluster.local().node("input-0").data())
        .ok();
    cluster.cli("up").ok();
  }

  @Test
  void oneBackupIsRestoredTwice() {
    String backup = dir.resolve("backup").toString();
    cluster.cli("backup", backup).ok();
    Told lost = saveLatePort();
    for (int round = 0; round < 2; round++) {
      restore(backup);
      cluster.cli("adopt", "--all", "--wait").ok();
      lost = assertNothingCarriesOver(lost);
    }
  }
}
