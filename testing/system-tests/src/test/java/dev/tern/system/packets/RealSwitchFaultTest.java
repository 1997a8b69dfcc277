package dev.tern.system.packets;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.Fault;
import dev.tern.launcher.Node;
import dev.tern.launcher.OpenVSwitch;
import dev.tern.launcher.Waiting;
import dev.tern.system.Fabric;
import dev.tern.system.Fabric.Frame;
import dev.tern.system.Fabric.Plug;
import dev.tern.system.TestCluster;
import dev.tern.system.packets.Datagram.End;
import dev.tern.system.packets.Datagram.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Controllers and switches fail under two instances of Open vSwitch, hv-1 and hv-2, which are
 * reached over TLS and share their tenant with a simulated switch, hv-0.
 */
class RealSwitchFaultTest {
  private static final String TENANT =
      """
      tenant: shop
      resources:
        - {kind: tenant, name: shop}
        - {kind: network, name: lan}
        - {kind: subnet, name: lan, network: lan, cidr: 10.0.0.0/24}
        - kind: security_group
          name: dns
          rules:
            - {direction: egress}
            - {direction: ingress, protocol: udp, port_min: 53, port_max: 53, remote_group: dns}
        - {kind: port, name: client, subnet: lan, security_groups: [dns], switch: hv-1, iface_id: client,
           ip: 10.0.0.2, mac: "52:54:00:00:00:02"}
        - {kind: port, name: server, subnet: lan, security_groups: [dns], switch: hv-2, iface_id: server,
           ip: 10.0.0.3, mac: "52:54:00:00:00:03"}
        - {kind: port, name: rover, subnet: lan, security_groups: [dns], switch: hv-0}
      """;
  private static final Plug CLIENT = new Plug("hv-1", "vm-client");
  private static final Plug SERVER = new Plug("hv-2", "vm-server");
  private static final String BRIDGE = OpenVSwitch.BRIDGE;
  private static final Duration EVENTUALLY = Duration.ofMinutes(2);
  private static final String REPAIRS = "tern_chassis_bundles_total{result=\"repaired\"}";
  private static final String REFUSALS = "tern_chassis_bundles_total{result=\"refused\"}";

  private static final AtomicInteger exchanges = new AtomicInteger();
  private static final AtomicInteger moves = new AtomicInteger();

  @TempDir static Path dir;
  private static TestCluster cluster;
  private static Fabric fabric;
  private static OpenVSwitch server;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(dir, 1, "--ovs=2", "--tls", "--set=chassis_audit_period_ms=300");
    fabric = new Fabric(cluster.local());
    fabric.plug(
        Map.of(
            CLIENT,
            List.of(Fabric.labelled("client")),
            SERVER,
            List.of(Fabric.labelled("server"))));
    server = new OpenVSwitch(cluster.local().node(SERVER.switchName()));
    cluster.cli("apply", "-f", Files.writeString(dir.resolve("shop.yaml"), TENANT).toString()).ok();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @BeforeEach
  void settle() {
    cluster.chaos().mend(cluster.select("all"));
    assertThat(moveRover("hv-0", "60s").path("installed").asBoolean()).isTrue();
    for (String port : List.of("client", "server")) {
      await(() -> cluster.client().get("/v1/tenants/shop/ports/" + port).path("up").asBoolean());
    }
  }

  @Test
  void noAllowedPacketIsLostAndNoForbiddenOnePassesWhileControllersFail() {
    var stop = new AtomicBoolean();
    List<CompletableFuture<Void>> work =
        List.of(
            repeat(stop, RealSwitchFaultTest::exchange),
            repeat(stop, () -> moveRover("hv-" + moves.incrementAndGet() % 3, "1s")));
    try {
      for (Fault fault : List.of(Fault.KILL, Fault.PAUSE)) {
        int replica = fault == Fault.KILL ? 0 : 1;
        List<Node> victims = cluster.select("leader", "logical-" + replica, "chassis-" + replica);
        cluster.chaos().inflict(fault, victims);
        awaitMore(moves, work);
        awaitMore(exchanges, work);
        cluster.chaos().mend(victims);
        cluster.local().awaitReady(victims);
        awaitMore(moves, work);
      }
    } finally {
      stop.set(true);
      work.forEach(CompletableFuture::join);
    }
  }

  @Test
  void aRestartOfEveryControllerRewritesNoRule() {
    List<String> before = rules(server);
    long stoppedAt = System.nanoTime();
    cluster.chaos().inflict(Fault.KILL, cluster.select("controllers"));
    exchange();
    cluster.chaos().mend(cluster.select("controllers"));
    cluster.local().awaitReady(cluster.select("controllers"));
    await(() -> chassisMetric("tern_chassis_clean_audits_total") >= 6);
    exchange();

    double seconds = (System.nanoTime() - stoppedAt) / 1e9;
    assertThat(agesInSeconds(server)).hasSameSizeAs(before).allMatch(age -> age >= seconds);
    assertThat(rules(server)).isEqualTo(before);
    assertThat(chassisMetric("tern_chassis_rule_writes_total")).isZero();
    assertThat(chassisMetric("tern_chassis_wrong_sums_total")).isZero();
  }

  @Test
  void aRestartedSwitchIsRefilled() {
    List<String> before = rules(server);
    cluster.chaos().restart(List.of(server.node()));
    cluster.cli("up").ok(); // Waits for the wires between the switches.
    awaitRefilled(before);
    exchange();
  }

  @Test
  void aLargeTenantLeavesByMaskAndTakesOnlyItsOwnRules() throws IOException {
    List<String> before = rules(server);
    long repairs = chassisMetric(REPAIRS);
    var tenant =
        new StringBuilder(
            """
            tenant: large
            resources:
              - {kind: tenant, name: large}
              - {kind: network, name: lan}
              - {kind: subnet, name: lan, network: lan, cidr: 10.0.0.0/16, dns_domain: large.example}
              - {kind: port, name: visitor, subnet: lan, switch: hv-2, hostname: visitor}
              - {kind: port, name: named, subnet: lan, switch: hv-0, hostname: named}
            """);
    for (int i = 0; i < 1100; i++) {
      tenant.append("  - {kind: port, name: p%d, subnet: lan, switch: hv-0}\n".formatted(i));
    }
    cluster
        .cli("apply", "-f", Files.writeString(dir.resolve("large.yaml"), tenant).toString())
        .ok();
    assertThat(moveRover("hv-1", "60s").path("installed").asBoolean()).isTrue();
    assertThat(moveRover("hv-0", "60s").path("installed").asBoolean()).isTrue();
    assertThat(rules(server)).hasSizeGreaterThan(before.size() + 2200);

    String wait = "?wait=installed&timeout=60s";
    cluster
        .client()
        .call("PATCH", "/v1/tenants/large/ports/visitor" + wait, Map.of("switch", "hv-0"));
    assertThat(rules(server)).isEqualTo(before);
    assertThat(chassisMetric(REPAIRS)).isEqualTo(repairs);
    exchange();
    cluster.client().call("DELETE", "/v1/tenants/large" + wait + "&cascade=true", null);
  }

  @Test
  void aSwitchThatHangsUpTakesTheNextHandshake() throws IOException {
    server.appctl("bridge/reconnect");
    assertThat(moveRover("hv-2", "60s").path("installed").asBoolean()).isTrue();
    assertThat(Files.readString(Path.of(server.node().output())))
        .contains("br-int<->ssl:")
        .doesNotContain("session id context");
  }

  @Test
  void statusReachesEveryControllerOverTls() {
    await(() -> !cluster.cli("status").ok().out().contains("unreachable"));
  }

  @Test
  void theAuditUndoesEditsByHand() {
    List<String> before = rules(server);
    for (List<String> edit :
        List.of(
            List.of("del-flows", "table=1,dl_src=" + serverAt(0).mac()),
            List.of(
                "add-flow",
                "table=0,priority=65535,actions=output:" + fabric.numbers().get(SERVER)),
            List.of("add-flow", "table=99,ipv6,ipv6_dst=2001:db8::/32,actions=normal"),
            List.of("mod-flows", "table=0,actions=drop"),
            List.of("del-flows", "table=0"))) {
      long repairs = chassisMetric(REPAIRS);
      server.ofctl(edit.getFirst(), BRIDGE, edit.getLast());
      await(() -> chassisMetric(REPAIRS) > repairs);
      assertThat(rules(server)).as(edit.toString()).isEqualTo(before);
    }
    server.ofctl("del-flows", BRIDGE);
    awaitRefilled(before);
    exchange();
  }

  @Test
  void aSwitchThatRefusesABundleKeepsItsTableAndIsRetriedWithBackoff() {
    List<String> before = rules(server);
    long refusals = chassisMetric(REFUSALS);
    String fullTable =
        "-- --id=@full create Flow_Table flow_limit=1 overflow_policy=refuse"
            + " -- set bridge br-int flow_tables:1=@full";
    server.vsctl(List.of(fullTable.split(" ")));
    try {
      long sentAt = System.nanoTime();
      assertThat(moveRover("hv-2", "100ms").path("installed").asBoolean()).isFalse();
      await(() -> chassisMetric(REFUSALS) >= refusals + 7);
      // One of the two replicas has tried four times, and so has waited 50, 100 and 200 ms.
      assertThat(Duration.ofNanos(System.nanoTime() - sentAt))
          .isGreaterThan(Duration.ofMillis(350));
      await(() -> cluster.cli("status").out().matches("(?s).*hv-2[^\n]*a table is full.*"));
      assertThat(rules(server)).isEqualTo(before);
      exchange();
    } finally {
      server.vsctl(List.of("clear", "bridge", BRIDGE, "flow_tables"));
    }
    await(() -> rules(server).size() > before.size());
    await(() -> cluster.client().get("/v1/status").path("lagging_switches").isEmpty());
  }

  /** The agent maps the interfaces just after the rules have come. */
  private static void awaitRefilled(List<String> before) {
    await(() -> rules(server).equals(before));
    await(() -> server.ofctl("dump-flows", BRIDGE, "table=241").contains("actions=output:"));
  }

  /** Opens an allowed and a forbidden connection, each looked up in the tables and not a cache. */
  private static void exchange() {
    fabric.forgetCachedVerdicts();
    var client = new End("52:54:00:00:00:02", "10.0.0.2", 1024 + exchanges.get() % 60_000);
    var allowed = new Datagram(Kind.UDP, client, serverAt(53), Datagram.TTL);
    var forbidden = new Datagram(Kind.UDP, client, serverAt(54), Datagram.TTL);
    assertPasses(CLIENT, allowed, forbidden, SERVER);
    var unasked = new Datagram(Kind.UDP, serverAt(55), client, Datagram.TTL);
    assertPasses(SERVER, allowed.reply(), unasked, CLIENT);
    exchanges.incrementAndGet();
  }

  private static End serverAt(int port) {
    return new End("52:54:00:00:00:03", "10.0.0.3", port);
  }

  private static void assertPasses(Plug from, Datagram allowed, Datagram forbidden, Plug to) {
    var frames = List.of(new Frame(from, allowed.bytes()), new Frame(from, forbidden.bytes()));
    assertThat(fabric.send(frames))
        .map(Frame::toString)
        .containsExactly(new Frame(to, allowed.bytes()).toString());
  }

  /** Changes rules on every switch: the port is in the group that the others' rule names. */
  private static JsonNode moveRover(String switchName, String timeout) {
    String path = "/v1/tenants/shop/ports/rover?wait=installed&timeout=" + timeout;
    return cluster.client().call("PATCH", path, Map.of("switch", switchName));
  }

  /** The forwarding rules, without the version rule. */
  private static List<String> rules(OpenVSwitch ovs) {
    return dump(ovs, "--no-stats");
  }

  private static List<Double> agesInSeconds(OpenVSwitch ovs) {
    return Pattern.compile("duration=([0-9.]+)s")
        .matcher(String.join("\n", dump(ovs, "--stats")))
        .results()
        .map(age -> Double.parseDouble(age.group(1)))
        .toList();
  }

  private static List<String> dump(OpenVSwitch ovs, String option) {
    return ovs.ofctl(option, "dump-flows", BRIDGE)
        .lines()
        .filter(line -> line.contains("actions=") && !line.matches(".*table=2[45]\\d,.*"))
        .sorted()
        .toList();
  }

  private static long chassisMetric(String name) {
    return cluster.metric(cluster.select("chassis:all"), name);
  }

  private static CompletableFuture<Void> repeat(AtomicBoolean stop, Runnable step) {
    return CompletableFuture.runAsync(
        () -> {
          while (!stop.get()) {
            step.run();
          }
        },
        Thread.ofPlatform()::start);
  }

  /** Work ends early only by failing, which the caller reports. */
  private static void awaitMore(AtomicInteger count, List<CompletableFuture<Void>> work) {
    int goal = count.get() + 20;
    await(() -> count.get() >= goal || work.stream().anyMatch(CompletableFuture::isDone));
  }

  private static void await(BooleanSupplier condition) {
    assertThat(Waiting.until(EVENTUALLY, condition)).isTrue();
  }
}
