package dev.tern.system.switches;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.launcher.Authority;
import dev.tern.launcher.Deployment;
import dev.tern.launcher.Fault;
import dev.tern.launcher.OpenVSwitch;
import dev.tern.launcher.Role;
import dev.tern.launcher.Waiting;
import dev.tern.node.Json;
import dev.tern.node.Tls;
import dev.tern.system.TestCluster;
import dev.tern.universal.Seat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * What the agent and the chassis controllers do with the interfaces of hv-0, an Open vSwitch
 * reached over TLS. Each port's {@code iface_id} is its name.
 */
class BindingTest {
  private static final String TENANT =
      """
      {'op':'put','kind':'tenant','name':'t'},
      {'op':'put','kind':'network','tenant':'t','name':'n'},
      {'op':'put','kind':'subnet','tenant':'t','name':'s','network':'n','cidr':'10.0.0.0/24'},
      {'op':'put','kind':'port','tenant':'t','name':'anchor','subnet':'s','switch':'hv-1'}""";

  private static final Duration LIMIT = Duration.ofSeconds(30);
  private static final String AGENT = "tern-agent-br-int";

  @TempDir static Path dir;
  private static TestCluster cluster;
  private static OpenVSwitch ovs;

  @BeforeAll
  static void start() {
    cluster = TestCluster.start(dir, 0, "--ovs=2", "--tls", "--inputs=1", "--logical=1");
    ovs = new OpenVSwitch(cluster.local().node("hv-0"));
    install(TENANT);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @AfterEach
  void mend() {
    signal("CONT", AGENT);
    cluster.chaos().mend(cluster.select("all"));
    cluster.local().awaitReady(cluster.local().controllers());
    await("nothing is wrong", () -> trouble().isEmpty());
  }

  @Test
  void aNumberGivesAnInterfaceNothing() {
    int seat = bind("wanted");
    plug("pusher", "ofport_request=" + seat);
    letAgentAct("after-pusher");
    assertThat(number("pusher")).isEqualTo(seat);
    assertThat(answersArp("wanted", "pusher")).isFalse();
    assertThat(up("wanted")).isFalse();

    plugIn("wanted");
    assertThat(answersArp("wanted", "wanted")).isTrue();
    assertThat(answersArp("wanted", "pusher")).isFalse();
  }

  @Test
  void ofTwoInterfacesWithOneIdTheFirstStaysUntilItGoes() {
    bind("shared");
    plugIn("shared");
    plug("a-second", "external_ids:iface-id=shared");
    letAgentAct("after-second");
    assertThat(answersArp("shared", "shared")).isTrue();
    assertThat(answersArp("shared", "a-second")).isFalse();

    vsctl("del-port shared");
    await("the second has the port", () -> answersArp("shared", "a-second"));
  }

  @Test
  void aDisabledPortsInterfaceKeepsItsNumberAndItsPort() {
    bind("resting");
    plugIn("resting");
    int number = number("resting");
    plug("a-rival", "external_ids:iface-id=resting");
    patch("resting", "'enabled':false");
    assertThat(answersArp("resting", "resting")).isFalse();
    await("it is down", () -> !up("resting"));

    patch("resting", "'enabled':true");
    awaitUp("resting");
    assertThat(number("resting")).isEqualTo(number);
    assertThat(answersArp("resting", "resting")).isTrue();
  }

  @Test
  void withNoControllerARelabelledInterfaceChangesPorts() {
    bind("renamed");
    bind("another");
    plugIn("renamed");
    String former = arpOf("renamed");
    String next = arpOf("another");
    cluster.chaos().inflict(Fault.PAUSE, cluster.local().controllers());
    vsctl("set interface renamed external_ids:iface-id=another");
    assertThat(Waiting.until(LIMIT, () -> answers(next, "renamed"))).isTrue();
    assertThat(answers(former, "renamed")).isFalse();
  }

  /** The new row inherits the number, but shows that only once the switch has looked at it. */
  @Test
  void aReplacementWhoseNumberComesLateGetsNothingOfTheRowBeforeIt() {
    bind("replaced");
    plugIn("replaced");
    String arp = arpOf("replaced");
    cluster.chaos().inflict(Fault.PAUSE, cluster.local().controllers());
    cluster.chaos().inflict(Fault.PAUSE, List.of(ovs.node()));
    vsctl(
        "--no-wait del-port replaced -- add-port br-int replaced"
            + " -- set interface replaced type=dummy external_ids:iface-id=successor");
    cluster.chaos().mend(List.of(ovs.node()));
    vsctl("wait-until interface replaced ofport>0");
    assertThat(Waiting.until(LIMIT, () -> !answers(arp, "replaced"))).isTrue();
  }

  @Test
  void otherBridgesAreLeftAlone() {
    bind("local");
    plug("same-first-bytes-a", "ofport_request=700");
    vsctl(
        "add-port br-phys same-first-bytes-b -- set interface same-first-bytes-b type=dummy"
            + " ofport_request=700 external_ids:iface-id=local");
    letAgentAct("after-others");
    assertThat(answersArp("local", "same-first-bytes-a")).isFalse();
    assertThat(up("local")).isFalse();
  }

  @Test
  void withoutItsAgentASwitchIsReportedAndControllersStrikeOutWhatHasGone() {
    List.of("stays", "goes", "waits").forEach(BindingTest::bind);
    plugIn("stays");
    plugIn("goes");
    int number = number("goes");
    signal("STOP", AGENT);
    vsctl("del-port goes");
    plug("waits", "external_ids:iface-id=waits", "ofport_request=" + number);
    await("it is down", () -> !up("goes"));
    assertThat(answersArp("goes", "waits")).isFalse();
    await("it is reported", () -> trouble().contains("its agent is not running"));
    assertThat(up("waits")).isFalse();
    assertThat(up("stays") && answersArp("stays", "stays")).isTrue();

    signal("CONT", AGENT);
    awaitUp("waits");
  }

  /** Both replicas hear that the device went only when it is back, and the agent cannot mend. */
  @ParameterizedTest
  @CsvSource({
    "same, 710, 0a",
    "other-mac, 711, 0b",
    "other-number, 712, 0a",
    "other-port, 713, 0a"
  })
  void replicasThatHearLateSpareADeviceThatIsPluggedInAgain(String how, int number, String mac) {
    String device = "again-" + how;
    String next = how.equals("other-port") ? device + "-heir" : device;
    String witness = "after-" + how;
    Stream.of(device, next, witness).distinct().forEach(BindingTest::bind);
    String settings = "external_ids:iface-id=%s ofport_request=%d mac=\"fe:00:00:00:00:%s\"";
    plug(device, settings.formatted(device, number, "0a"));
    awaitUp(device);
    plugIn(witness);
    String arp = arpOf(next);
    int witnessAt = number(witness);

    cluster.chaos().inflict(Fault.PAUSE, cluster.local().nodes(Role.CHASSIS));
    vsctl("del-port " + device);
    await("the agent has missed it", () -> !mapped(number));
    plug(device, settings.formatted(next, how.equals("other-number") ? 720 : number, mac));
    await("the agent has mapped it again", () -> answers(arp, device));
    signal("STOP", AGENT);
    vsctl("del-port " + witness);
    cluster.chaos().mend(cluster.local().nodes(Role.CHASSIS));
    await("a replica has caught up", () -> !mapped(witnessAt));
    int last = number(device);
    assertThat(answers(arp, device)).isTrue();
    assertThat(ovs.ofctl("dump-flows", "br-int", "table=241,out_port=" + last))
        .contains("actions=");

    vsctl("del-port " + device);
    await("the new entry is struck out in its turn", () -> !mapped(last));
  }

  private static boolean mapped(int number) {
    return ovs.ofctl("dump-flows", "br-int", "table=240,in_port=" + number).contains("actions=");
  }

  @ParameterizedTest
  @ValueSource(strings = {"table=240", "table=241", "table=242"})
  void anEditOfTheMapIsUndone(String table) {
    String port = "edited-" + table.substring("table=".length());
    bind(port);
    plugIn(port);
    Supplier<List<String>> rules =
        () -> ovs.ofctl("--no-stats", "dump-flows", "br-int", table).lines().sorted().toList();
    List<String> before = rules.get();
    ovs.ofctl("del-flows", "br-int", table);
    ovs.ofctl("add-flow", "br-int", table + ",priority=9,actions=drop");
    await("it is as before", () -> rules.get().equals(before));
    awaitUp(port);
  }

  @Test
  void aPortIsDownWhileItsRestartedSwitchHasNoMap() {
    bind("patient");
    plugIn("patient");
    cluster.chaos().restart(List.of(ovs.node()));
    await("it works again", () -> numbered("patient") && answersArp("patient", "patient"));
    awaitUp("patient");

    signal("STOP", AGENT);
    ovs.ofctl("del-flows", "br-int");
    await("it is down", () -> !up("patient"));
    signal("CONT", AGENT);
    awaitUp("patient");
  }

  @Test
  void pluggingGoesOnAfterTheDatabaseDropsItsClients() {
    bind("early");
    plugIn("early");
    ovs.appctl("-t", "ovsdb-server", "ovsdb-server/reconnect");
    assertThat(answersArp("early", "early")).isTrue();
    letAgentAct("late");
    awaitUp("early");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void eitherReplicaReportsPortsWhileTheOtherIsPaused(int paused) {
    cluster.chaos().inflict(Fault.PAUSE, cluster.select("chassis-" + paused));
    letAgentAct("alone-" + paused);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "del-port tern-tunnel",
        "set interface tern-tunnel options:key=7",
        "set interface tern-tunnel options:dst_port=6082",
        "set bridge br-int protocols=OpenFlow13",
        "set interface tern-tunnel type=vxlan",
        "set interface tern-tunnel ofport_request=9000",
        "del-port tern-tunnel -- add-port br-int spy -- set interface spy type=dummy ofport_request=65279",
        "set bridge br-int fail_mode=standalone"
      })
  void aBrokenBridgeIsMended(String harm) {
    String witness = "witness-" + Integer.toHexString(harm.hashCode());
    bind(witness);
    plugIn(witness);
    vsctl(harm);
    String find = "--bare --columns=name find interface ofport=65279 type=geneve options:key=flow";
    await(
        "it is whole",
        () ->
            vsctl(find).equals("tern-tunnel")
                && !vsctl("get interface tern-tunnel options").contains("dst_port")
                && vsctl("get bridge br-int protocols").matches("\\[\\]|.*OpenFlow15.*")
                && vsctl("get-fail-mode br-int").equals("secure")
                && answersArp(witness, witness));
  }

  @Test
  void oneHypervisorsKeyDoesNotOpenAnother() {
    String openFlow = "ssl:127.0.0.1:" + ovs.node().port();
    assertThat(vsctl("get-manager")).isEmpty();
    assertThat(ovs.ofctl((credentials("chassis-0") + " show " + openFlow).split(" ")))
        .contains("tern-tunnel");
    assertThatThrownBy(() -> ovs.ofctl((credentials("hv-1") + " show " + openFlow).split(" ")))
        .isInstanceOf(IllegalStateException.class);
  }

  @Test
  void aBridgeThatHasLostItsFailModePassesNothing() {
    List<String> ports = List.of("loose-a", "loose-b");
    ports.forEach(BindingTest::letAgentAct);
    await(
        "they are flagged",
        () ->
            ports.stream()
                .allMatch(
                    port ->
                        ovs.ofctl(
                                "-O", "OpenFlow10", "dump-ports-desc", "br-int", "" + number(port))
                            .contains("NO_FLOOD")));
    signal("STOP", AGENT);
    cluster.chaos().inflict(Fault.PAUSE, cluster.local().controllers());
    vsctl("set bridge br-int fail_mode=standalone");
    assertThat(ovs.ofctl("dump-flows", "br-int")).contains("NORMAL");
    ovs.appctl("ofproto/trace", "br-int", "in_port=loose-b,dl_src=02:00:00:00:00:0b", "--generate");
    for (String to : List.of("02:00:00:00:00:0b", "ff:ff:ff:ff:ff:ff")) {
      assertThat(answers("dl_src=02:00:00:00:00:0a,dl_dst=" + to, "loose-a")).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"no-forward", "no-receive"})
  void aPortIsDownWhileItsInterfaceIsMutedByHand(String flag) {
    bind(flag);
    plugIn(flag);
    ovs.ofctl("mod-port", "br-int", flag, flag);
    await("it is down", () -> !up(flag));
    ovs.ofctl("mod-port", "br-int", flag, flag.substring("no-".length()));
    awaitUp(flag);
  }

  @Test
  void anOpenConnectionEndsWhenAnAuthorityIsRetired(@TempDir Path other) throws Exception {
    Path trusted = certificate("hv-0").authority();
    String kept = Files.readString(trusted);
    Authority.open(other);
    String both = kept + Files.readString(other.resolve("ca.pem"));
    Files.writeString(trusted, both);
    Path noted = ovs.folder().resolve(AGENT + ".authorities");
    await("the agent has seen both", () -> noted.toFile().length() > kept.length());
    String monitor =
        "ovs-ofctl %s monitor ssl:127.0.0.1:%d"
            .formatted(credentials("chassis-0"), ovs.node().port());
    var builder = new ProcessBuilder((monitor + " watch:").split(" ")).redirectErrorStream(true);
    builder.environment().put("OVS_RUNDIR", other.toString());
    Process open = builder.start();
    try {
      assertThat(open.inputReader().readLine()).contains("FLOW_MONITOR reply");
      Files.writeString(trusted, kept);
      Thread.ofVirtual().start(() -> open.inputReader().lines().forEach(_ -> {}));
      await("it has ended", () -> !open.isAlive());
    } finally {
      open.destroyForcibly();
    }
    letAgentAct("after-retiring");
  }

  private static Tls certificate(String name) {
    Path tls = dir.resolve(Deployment.TLS_FOLDER);
    return new Tls(tls.resolve("ca.pem"), tls.resolve(name + ".pem"), tls.resolve(name + ".key"));
  }

  private static String credentials(String name) {
    Tls tls = certificate(name);
    return "-p %s -c %s -C %s".formatted(tls.key(), tls.certificate(), tls.authority());
  }

  private static void install(String ops) {
    JsonNode list = Json.MAPPER.readTree("[" + ops.replace('\'', '"') + "]");
    JsonNode answer = cluster.client().changeAndWait(List.copyOf(list.values()));
    assertThat(answer.path("installed").asBoolean()).as("%s", answer).isTrue();
  }

  private static void signal(String signal, String daemon) {
    try {
      String pid = Files.readString(ovs.folder().resolve(daemon + ".pid")).strip();
      assertThat(
              new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + pid)
                  .start()
                  .onExit()
                  .join()
                  .exitValue())
          .isZero();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void patch(String port, String fields) {
    install("{'op':'patch','kind':'port','tenant':'t','name':'%s',%s}".formatted(port, fields));
  }

  /** Makes a port on hv-0, and returns its seat. */
  private static int bind(String port) {
    install(
        "{'op':'put','kind':'port','tenant':'t','name':'%1$s','iface_id':'%1$s','subnet':'s','switch':'hv-0'}"
            .formatted(port));
    return seatOf(port);
  }

  private static int seatOf(String port) {
    String match = "table=24,cookie=0x%x/-1".formatted(Seat.mark(port));
    Matcher place =
        Pattern.compile("reg3=0x(\\w+)").matcher(ovs.ofctl("dump-flows", "br-int", match));
    assertThat(place.find()).isTrue();
    return Integer.parseUnsignedInt(place.group(1), 16) & 0xffff;
  }

  private static String vsctl(String words) {
    return ovs.vsctl(List.of(words.split(" "))).strip();
  }

  private static void plug(String name, String... settings) {
    var words =
        new ArrayList<>(List.of("add-port br-int", name, "-- set interface", name, "type=dummy"));
    words.addAll(List.of(settings));
    vsctl(String.join(" ", words));
  }

  private static void plugIn(String port) {
    plug(port, "external_ids:iface-id=" + port);
    awaitUp(port);
  }

  /** Once a later interface is up, the agent has seen all that came before it. */
  private static void letAgentAct(String port) {
    bind(port);
    plugIn(port);
  }

  private static int number(String name) {
    return Integer.parseInt(vsctl("get interface " + name + " ofport"));
  }

  private static boolean numbered(String name) {
    try {
      return ovs.ofctl("dump-ports-desc", "br-int").contains("(" + name + ")");
    } catch (IllegalStateException _) {
      return false;
    }
  }

  /** Whether an interface would be answered if it asked for the anchor's MAC as this port. */
  private static boolean answersArp(String port, String device) {
    return answers(arpOf(port), device);
  }

  private static String arpOf(String name) {
    JsonNode port = cluster.client().get("/v1/tenants/t/ports/" + name);
    JsonNode other = cluster.client().get("/v1/tenants/t/ports/anchor");
    return "arp,arp_op=1,dl_src=%1$s,arp_sha=%1$s,arp_spa=%2$s,arp_tpa=%3$s"
        .formatted(
            port.path("mac").asString(), port.path("ip").asString(), other.path("ip").asString());
  }

  private static boolean answers(String arp, String device) {
    return !ovs.appctl("ofproto/trace", "br-int", "in_port=" + number(device) + "," + arp)
        .contains("Datapath actions: drop");
  }

  private static boolean up(String port) {
    return cluster.client().get("/v1/tenants/t/ports/" + port).path("up").asBoolean();
  }

  private static void awaitUp(String port) {
    await(port + " is up", () -> up(port));
  }

  private static String trouble() {
    return String.join(
        "; ",
        cluster.client().get("/v1/status").path("lagging_switches").findValuesAsString("reason"));
  }

  private static void await(String what, BooleanSupplier condition) {
    assertThat(Waiting.until(LIMIT, condition))
        .as(() -> what + "; the status says: " + trouble())
        .isTrue();
  }
}
