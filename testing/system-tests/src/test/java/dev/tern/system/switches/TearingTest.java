package dev.tern.system.switches;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.chassis.session.Version;
import dev.tern.launcher.Fault;
import dev.tern.launcher.Node;
import dev.tern.launcher.OpenVSwitch;
import dev.tern.launcher.Waiting;
import dev.tern.node.Json;
import dev.tern.openflow.EncodedRule;
import dev.tern.system.TestCluster;
import dev.tern.universal.InterfaceMap;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Tries to leave half a change on hv-1, an Open vSwitch that a cluster drives through a {@link
 * Relay}. After every commit, its table must be the one that the API gave for the group it names.
 */
class TearingTest {
  private static final Duration LIMIT = Duration.ofSeconds(60);
  private static final int REMOTE_PORTS = 3;

  /** Has a rule for each of the tenant's ports. */
  private static final int DESTINATIONS = 20;

  private static final String TENANT =
      """
      {'op':'put','kind':'tenant','name':'t'},
      {'op':'put','kind':'network','tenant':'t','name':'n'},
      {'op':'put','kind':'subnet','tenant':'t','name':'s','network':'n','cidr':'10.0.0.0/16'},
      {'op':'put','kind':'port','tenant':'t','name':'anchor','subnet':'s','switch':'hv-1'}""";

  private static final TreeMap<Long, Set<String>> wanted = new TreeMap<>();
  private static final Queue<List<EncodedRule>> seen = new ConcurrentLinkedQueue<>();
  private static TestCluster cluster;
  private static OpenVSwitch ovs;
  private static Relay relay;
  private static int ports;

  @BeforeAll
  static void start(@TempDir Path dir) throws IOException {
    cluster = TestCluster.start(dir, 1, "--ovs=1", "--inputs=1", "--logical=1");
    ovs = new OpenVSwitch(cluster.local().node("hv-1"));
    vsctl("set Open_vSwitch . other_config:bundle-idle-timeout=1");
    relay = new Relay(ovs.node(), TearingTest::look);
    awaitInstalled(save(TENANT));
    awaitInstalled(
        save(
            "{'op':'patch','kind':'switch','name':'hv-1','address':'%s'}"
                .formatted(relay.address())));
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
    relay.close();
  }

  @BeforeEach
  void warmUp() {
    haltNext(_ -> 0, () -> {});
  }

  @AfterEach
  void everyTableWasWhole() throws IOException {
    awaitInstalled(replacePorts());
    look();
    assertThat(seen).hasSizeGreaterThan(2);
    for (List<EncodedRule> table = seen.poll(); table != null; table = seen.poll()) {
      Version version = Version.in(table);
      assertThat(
              withoutVersion(
                  table.stream()
                      .filter(rule -> !InterfaceMap.hasTable(rule.table()))
                      .map(rule -> rule.decode().orElseThrow() + "")))
          .as("the table of %s", version)
          .containsExactlyInAnyOrderElementsOf(
              version == null ? Set.of() : wanted.floorEntry(version.group()).getValue());
    }
  }

  /** A negative place counts from the end. On an empty table, the version rule fences nothing. */
  @ParameterizedTest
  @CsvSource({"1,false", "8,false", "-2,false", "0,false", "4,true", "8,true", "-4,true"})
  void aBundleExpiresHalfWay(int place, boolean flushed) {
    int expiries = relay.expiries.get();
    haltNext(
        adds -> place > 0 ? place : adds + place,
        () -> {
          Waiting.until(LIMIT, () -> relay.expiries.get() > expiries);
          if (flushed) {
            ovs.ofctl("del-flows", "br-int");
          }
        });
    assertThat(relay.expiries).hasValueGreaterThan(expiries);
  }

  @Test
  void theTableIsFlushedUnderAnOpenBundle() {
    haltNext(adds -> adds / 2, () -> ovs.ofctl("del-flows", "br-int"));
  }

  @Test
  void theConnectionEndsHalfWay() {
    haltNext(adds -> adds / 2, relay::reconnect);
  }

  @Test
  void aSwitchComesBackAsOneThatRejectsWhatItTookBefore() throws IOException {
    relay.reconnectRejecting(DESTINATIONS);
    for (int i = 1; i <= 3; i++) {
      awaitInstalled(save(allow(i)));
    }
    long group = replacePorts();
    awaitRefusal();
    relay.reconnect();
    awaitInstalled(group);
  }

  /** Changes need no connection tracker, but the rules that every switch has do. */
  @ParameterizedTest
  @ValueSource(strings = {"ct_state", "ct_zone"})
  void aFeatureIsTurnedOffUnderAnOpenConnection(String feature) {
    awaitInstalled(save(localPort("hv-1") + "," + nextPorts()));
    ovs.appctl("dpif/set-dp-features", "br-int", feature, "false");
    try {
      awaitInstalled(save(localPort("hv-0") + "," + nextPorts()));
      awaitInstalled(save(localPort("hv-1") + "," + nextPorts()));
      ovs.ofctl("del-flows", "br-int");
      replacePorts();
      awaitRefusal();
    } finally {
      ovs.appctl("dpif/set-dp-features", "br-int", feature, "true");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"refuse", "evict"})
  void aTableReachesItsLimitHalfWay(String policy) {
    String table = "table=" + DESTINATIONS + ",";
    long held = wanted.lastEntry().getValue().stream().filter(it -> it.startsWith(table)).count();
    vsctl(
        "-- --id=@t create Flow_Table flow_limit=%d overflow_policy=%s -- set bridge br-int flow_tables:%d=@t"
            .formatted(held + 1, policy, DESTINATIONS));
    long group = save(port(policy + "-a", "hv-0") + "," + port(policy + "-b", "hv-0"));
    try {
      awaitRefusal();
    } finally {
      vsctl("clear bridge br-int flow_tables");
    }
    awaitInstalled(group);
  }

  /** Each wakes to the answer to a commit, and with bundles that its twin has overtaken. */
  @Test
  void pausedReplicasRace() {
    var random = new Random(1);
    for (int round = 0; round < 6; round++) {
      List<Node> sleeper = cluster.select("chassis-" + round % 2);
      haltNext(random::nextInt, () -> cluster.chaos().inflict(Fault.PAUSE, sleeper));
      awaitInstalled(replacePorts());
      cluster.chaos().mend(sleeper);
      for (int i = 0; i < 5; i++) {
        replacePorts();
      }
      cluster.local().awaitReady(sleeper);
    }
  }

  /** Makes changes until one has gone in a single trip, and was stopped. */
  private static void haltNext(IntUnaryOperator place, Relay.Step meanwhile) {
    var halted = relay.halt(place, meanwhile);
    for (int i = 0; i < 20 && !halted.isDone(); i++) {
      awaitInstalled(replacePorts());
    }
    assertThat(halted).as("a bundle that came with its commit").isDone();
  }

  private static void look() throws IOException {
    try (var observer = new RawController(ovs.node())) {
      seen.add(List.copyOf(observer.table()));
    }
  }

  private static long replacePorts() {
    return save(nextPorts());
  }

  /** Replaces some ports of another switch. */
  private static String nextPorts() {
    var ops = new ArrayList<String>();
    for (int i = 0; i < REMOTE_PORTS; i++) {
      if (ports >= REMOTE_PORTS) {
        ops.add(
            "{'op':'delete','kind':'port','tenant':'t','name':'p%d'}"
                .formatted(ports - REMOTE_PORTS));
      }
      ops.add(port("p" + ports++, "hv-0"));
    }
    return String.join(",", ops);
  }

  /** Changes rules on the switch, but no destination. */
  private static String allow(int tcpPort) {
    return """
        {'op':'put','kind':'security_group','tenant':'t','name':'web','rules':[{'direction':'ingress','protocol':'tcp','port_min':%d}]},
        {'op':'patch','kind':'port','tenant':'t','name':'anchor','security_groups':['web']}"""
        .formatted(tcpPort);
  }

  private static String localPort(String home) {
    return """
        {'op':'put','kind':'security_group','tenant':'t','name':'g','rules':[{'direction':'ingress'}]},
        {'op':'put','kind':'port','tenant':'t','name':'guarded','subnet':'s','switch':'%s','security_groups':['g']}"""
        .formatted(home);
  }

  private static String port(String name, String home) {
    return "{'op':'put','kind':'port','tenant':'t','name':'%s','subnet':'s','switch':'%s'}"
        .formatted(name, home);
  }

  /** Saves a change, notes what the switch should then hold, and returns the group. */
  private static long save(String ops) {
    JsonNode list = Json.MAPPER.readTree("[" + ops.replace('\'', '"') + "]");
    long group = cluster.client().change(List.copyOf(list.values())).path("group").asLong();
    JsonNode rules = cluster.client().get("/v1/switches/hv-1/rules").path("rules");
    wanted.put(group, withoutVersion(rules.valueStream().map(JsonNode::asString)));
    return group;
  }

  private static Set<String> withoutVersion(Stream<String> rules) {
    return rules.filter(rule -> !rule.startsWith("table=" + Version.TABLE)).collect(toSet());
  }

  private static boolean installed(long group, String wait) {
    String path = "/v1/groups/%d?wait=installed&timeout=%s".formatted(group, wait);
    return cluster.client().get(path).path("installed").asBoolean();
  }

  private static void awaitInstalled(long group) {
    assertThat(installed(group, "50s")).as(TearingTest::trouble).isTrue();
  }

  private static void awaitRefusal() {
    assertThat(Waiting.until(LIMIT, () -> trouble().contains("refused")))
        .as(TearingTest::trouble)
        .isTrue();
  }

  private static String trouble() {
    return cluster.client().get("/v1/status").path("lagging_switches").toString();
  }

  private static void vsctl(String words) {
    ovs.vsctl(List.of(words.split(" ")));
  }
}
