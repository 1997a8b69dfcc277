package dev.tern.system.switches;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.chassis.ovsdb.Bridge;
import dev.tern.chassis.ovsdb.BridgeTransaction;
import dev.tern.chassis.ovsdb.Database;
import dev.tern.chassis.ovsdb.Interface;
import dev.tern.launcher.Deployment;
import dev.tern.launcher.Fault;
import dev.tern.launcher.Node;
import dev.tern.launcher.OpenVSwitch;
import dev.tern.launcher.Waiting;
import dev.tern.node.Endpoint;
import dev.tern.node.Framing;
import dev.tern.node.Json;
import dev.tern.node.Loop;
import dev.tern.node.NettyHost;
import dev.tern.node.Tls;
import dev.tern.system.TestCluster;
import dev.tern.universal.Seat;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * What the chassis controllers do with the interfaces of hv-0, an Open vSwitch reached over TLS.
 * Each port's {@code iface_id} is its name.
 */
class SeatingTest {
  private static final String TENANT =
      """
      {'op':'put','kind':'tenant','name':'t'},
      {'op':'put','kind':'network','tenant':'t','name':'n'},
      {'op':'put','kind':'subnet','tenant':'t','name':'s','network':'n','cidr':'10.0.0.0/24'},
      {'op':'put','kind':'port','tenant':'t','name':'anchor','subnet':'s','switch':'hv-1'}""";

  /** After this long a pause, nothing more is sent to a controller. */
  private static final Duration UNTIL_LINKS_CLOSE = Duration.ofSeconds(4);

  @TempDir static Path dir;
  private static TestCluster cluster;
  private static OpenVSwitch ovs;
  private static String ovsdb;

  @BeforeAll
  static void start() {
    cluster = TestCluster.start(dir, 0, "--ovs=2", "--tls", "--inputs=1", "--logical=1");
    ovs = new OpenVSwitch(cluster.local().node("hv-0"));
    ovsdb = cluster.client().get("/v1/switches/hv-0").path("ovsdb").asString();
    install(TENANT);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @AfterEach
  void mend() {
    cluster.chaos().mend(cluster.select("all"));
    cluster.local().awaitReady(cluster.local().controllers());
    setOvsdb(ovsdb);
    await("nothing is wrong", () -> trouble().isEmpty());
  }

  @Test
  void anInterfaceThatAsksForASeatIsMovedAway() {
    int seat = bind("wanted");
    plug("pusher", "ofport_request=" + seat);
    await("the pusher has left", () -> number("pusher") < Seat.FIRST);
    assertThat(up("wanted")).isFalse();

    plugIn("wanted");
    vsctl("set interface pusher ofport_request=" + seat);
    await("the owner is back", () -> number("wanted") == seat && number("pusher") < Seat.FIRST);
    awaitUp("wanted");
  }

  @Test
  void ofTwoInterfacesWithOneIdTheSeatedOneStaysUntilItGoes() {
    int seat = bind("shared");
    plugIn("shared");
    plug("a-second", "external_ids:iface-id=shared");
    letControllersAct("after-second");
    assertThat(number("shared")).isEqualTo(seat);
    assertThat(number("a-second")).isLessThan(Seat.FIRST);

    vsctl("del-port shared");
    await("the second is seated", () -> number("a-second") == seat);
  }

  @Test
  void aDisabledPortsInterfaceKeepsItsNumberAndItsPort() {
    int seat = bind("resting");
    plugIn("resting");
    plug("a-rival", "external_ids:iface-id=resting");
    patch("resting", "'enabled':false");
    letControllersAct("after-resting");
    assertThat(number("resting")).isEqualTo(seat);
    assertThat(answersArp("resting")).isFalse();
    await("it is down", () -> !up("resting"));

    patch("resting", "'enabled':true");
    awaitUp("resting");
    assertThat(number("resting")).isEqualTo(seat);
    assertThat(answersArp("resting")).isTrue();
  }

  @Test
  void anInterfaceThatWasLeftOnAnEmptySeatMakesWayForItsNextOwner() {
    int next = bind("before-idle") + 1;
    plug("idle", "external_ids:iface-id=nobody", "ofport_request=" + next);
    await("it has stopped asking", () -> vsctl("get interface idle ofport_request").equals("[]"));
    assertThat(number("idle")).isEqualTo(next);

    assertThat(bind("heir")).isEqualTo(next);
    assertThat(answersArp("heir") && number("idle") == next).isFalse();
    await("it has left", () -> number("idle") < Seat.FIRST);
    plugIn("heir");
  }

  @Test
  void theGuardOfALocalSwitchUnseatsARelabelledInterface() {
    bind("renamed");
    plugIn("renamed");
    cluster.chaos().inflict(Fault.PAUSE, cluster.local().controllers());
    vsctl("set interface renamed external_ids:iface-id=another");
    assertThat(Waiting.until(Duration.ofSeconds(30), () -> number("renamed") < Seat.FIRST))
        .isTrue();
  }

  /** The new row inherits the seat, but shows that only once the switch has looked at it. */
  @Test
  void theGuardUnseatsAReplacementWhoseNumberComesLate() throws InterruptedException {
    bind("replaced");
    plugIn("replaced");
    cluster.chaos().inflict(Fault.PAUSE, cluster.local().controllers());
    cluster.chaos().inflict(Fault.PAUSE, List.of(ovs.node()));
    vsctl(
        "--no-wait del-port replaced -- add-port br-int replaced"
            + " -- set interface replaced type=dummy external_ids:iface-id=successor");
    Thread.sleep(Duration.ofSeconds(1));
    cluster.chaos().mend(List.of(ovs.node()));
    String find = "--bare --columns=name find interface name=replaced ofport>0 ofport<";
    assertThat(Waiting.until(Duration.ofSeconds(30), () -> !vsctl(find + Seat.FIRST).isEmpty()))
        .isTrue();
  }

  @Test
  void anInterfaceThatLosesItsIdLeavesEvenIfItAsksForANumberThatIsTaken() {
    bind("leaver");
    plugIn("leaver");
    plug("holder", "ofport_request=500");
    vsctl("clear interface leaver external_ids -- set interface leaver ofport_request=500");
    await("it has left", () -> number("leaver") < Seat.FIRST);
  }

  @Test
  void otherBridgesAreLeftAlone() {
    int seat = bind("local");
    vsctl(
        "add-port br-phys labelled -- set interface labelled type=dummy external_ids:iface-id=local");
    vsctl("add-port br-phys high -- set interface high type=dummy ofport_request=" + seat);
    letControllersAct("after-others");
    assertThat(number("labelled")).isLessThan(Seat.FIRST);
    assertThat(number("high")).isEqualTo(seat);
    assertThat(up("local")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"missing", "down"})
  void withoutTheDatabaseASeatsOldOccupantIsMutedBeforeItsRulesCome(String database) {
    int next = bind("before-" + database) + 1;
    String seated = "before-" + database;
    plugIn(seated);
    setOvsdb(database.equals("missing") ? null : "ssl:127.0.0.1:" + cluster.sparePort());
    String left = "left-" + database;
    plug(left, "ofport_request=" + next);

    assertThat(bind("heir-" + database)).isEqualTo(next);
    assertThat(number(left)).isEqualTo(next);
    assertThat(muted(next)).isTrue();
    assertThat(answersArp("heir-" + database)).isFalse();
    patch(seated, "'ip':'10.0.0." + (200 + database.length()) + "'");
    assertThat(answersArp(seated)).as("an interface that keeps its seat").isTrue();
    if (database.equals("down")) {
      await("it is reported", () -> trouble().contains("its database is not connected"));
    }

    setOvsdb(ovsdb);
    plugIn("heir-" + database);
    assertThat(number(left)).isLessThan(Seat.FIRST);
    assertThat(answersArp("heir-" + database)).isTrue();
  }

  @Test
  void withNoDatabaseAnInterfaceThatComesToASeatIsMuted() {
    setOvsdb(null);
    int seat = bind("vacant");
    plug("comer", "ofport_request=" + seat);
    await("it is muted", () -> muted(seat));
  }

  @Test
  void anOwnerThatCouldNotBeRecognisedAfterARestartIsHeardOnceItCan() {
    int seat = bind("patient");
    plugIn("patient");
    restartSwitch();
    awaitUp("patient");
    assertThat(number("patient")).isEqualTo(seat);
    assertThat(answersArp("patient")).isTrue();

    setOvsdb("ssl:127.0.0.1:" + cluster.sparePort());
    restartSwitch();
    await("the rules are back", () -> seatOf("patient") == seat);
    assertThat(muted(seat)).isTrue();
    setOvsdb(ovsdb);
    awaitUp("patient");
    assertThat(answersArp("patient")).isTrue();
  }

  @Test
  void seatingGoesOnAfterTheDatabaseDropsItsClients() {
    bind("early");
    plugIn("early");
    ovs.appctl("-t", "ovsdb-server", "ovsdb-server/reconnect");
    bind("late");
    plugIn("late");
    awaitUp("early");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void eitherReplicaSeatsWhileTheOtherIsPausedAndIsNotUndoneByIt(int paused)
      throws InterruptedException {
    String port = "rebound-" + paused;
    int former = bind(port);
    List<Node> sleeper = cluster.select("chassis-" + paused);
    cluster.chaos().inflict(Fault.PAUSE, sleeper);
    plugIn(port);
    Thread.sleep(UNTIL_LINKS_CLOSE);
    install("{'op':'delete','kind':'port','tenant':'t','name':'%s'}".formatted(port));
    int seat = bind(port);
    assertThat(seat).isNotEqualTo(former);
    await("it is on its new seat", () -> number(port) == seat);
    awaitUp(port);

    // With the logical layer stopped, the sleeper wakes to seats that are out of date.
    List<Node> others = cluster.select("logical-0", "chassis-" + (1 - paused));
    cluster.chaos().inflict(Fault.PAUSE, others);
    cluster.chaos().mend(sleeper);
    BooleanSupplier undone = () -> number(port) != seat;
    assertThat(Waiting.until(Duration.ofSeconds(1), undone)).isFalse();
  }

  @Test
  void aReplicaBehindTheFenceWritesNothing() {
    bind("fenced");
    String fence = vsctl("get bridge br-int external_ids:tern-fence").replace("\"", "");
    vsctl("set bridge br-int external_ids:tern-fence=\"" + fence + "00000\"");
    plug("fenced", "external_ids:iface-id=fenced");
    assertThat(Waiting.until(Duration.ofSeconds(1), () -> number("fenced") >= Seat.FIRST))
        .isFalse();
    vsctl("set bridge br-int external_ids:tern-fence=\"" + fence + "\"");
    awaitUp("fenced");
  }

  /** The request would outlive the device, and seat the next one of that name. */
  @Test
  void aPortIsNotUpWhileItsInterfaceStillAsksForTheSeat() {
    int seat = bind("asking");
    String fence = vsctl("get bridge br-int external_ids:tern-fence").replace("\"", "");
    vsctl("set bridge br-int external_ids:tern-fence=\"" + fence + "00000\"");
    try {
      plug("asking", "external_ids:iface-id=asking", "ofport_request=" + seat);
      assertThat(number("asking")).isEqualTo(seat);
      assertThat(Waiting.until(Duration.ofSeconds(1), () -> up("asking"))).isFalse();
    } finally {
      vsctl("set bridge br-int external_ids:tern-fence=\"" + fence + "\"");
    }
    awaitUp("asking");
    assertThat(vsctl("get interface asking ofport_request")).isEqualTo("[]");
  }

  @Test
  void aBundleThatGivesANewSeatNeedsNoWordFromTheDatabase() {
    letControllersAct("before-fresh");
    String fence = vsctl("get bridge br-int external_ids:tern-fence");
    bind("fresh");
    assertThat(vsctl("get bridge br-int external_ids:tern-fence")).isEqualTo(fence);
    plugIn("fresh");
  }

  /** The controllers remember only some former seats, so a hundred others may come in between. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void aWriteThatWasDelayedPastABundleThatGivesItsSeatAgainIsRefused(int between) throws Exception {
    String name = "stale-" + between;
    int seat = bind(name);
    letControllersAct("before-" + name);
    plug(name);
    try (var host = new NettyHost(certificate("chassis-0"))) {
      var writer = new DelayedWriter(host.newLoop("writer"));
      Bridge seen = writer.bridge.get(60, TimeUnit.SECONDS);
      Interface stale =
          seen.interfaces().stream().filter(i -> i.name().equals(name)).findFirst().orElseThrow();
      var transaction = new BridgeTransaction(seen);
      transaction.move(stale, seat);
      patch(name, "'enabled':false");
      for (int i = 0; i < between; i++) {
        patch("anchor", "'switch':'hv-0'");
        patch("anchor", "'switch':'hv-1'");
      }
      patch(name, "'enabled':true");
      assertThat(seatOf(name)).isEqualTo(seat);
      writer.loop.execute(() -> writer.database.transact(transaction));
      assertThat(writer.outcome.get(60, TimeUnit.SECONDS)).isEqualTo("overtaken");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "del-port tern-tunnel",
        "set interface tern-tunnel options:key=7",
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
                && vsctl("get-fail-mode br-int").equals("secure")
                && answersArp(witness));
  }

  @Test
  void withNoDatabaseAMissingTunnelIsReported() {
    setOvsdb(null);
    vsctl("del-port tern-tunnel");
    await("it is reported", () -> trouble().contains("no working tunnel at OpenFlow port 65279"));
  }

  @Test
  void withNoDatabaseTheWrongFailModeIsReportedUntilItIsMended() {
    bind("stranded");
    setOvsdb(null);
    vsctl("set bridge br-int fail_mode=standalone");
    await("it is reported", () -> trouble().contains("its fail_mode is not secure"));
    vsctl("set bridge br-int fail_mode=secure");
    await("only the database is missed", () -> trouble().contains("it has no ovsdb"));
  }

  @Test
  void anotherSwitchsDatabaseIsRefused() {
    setOvsdb(cluster.client().get("/v1/switches/hv-1").path("ovsdb").asString());
    await("it is reported", () -> trouble().contains("its certificate is that of hv-1"));
  }

  @Test
  void oneHypervisorsKeyOpensNeitherListenerOfAnother() {
    String openFlow = "ssl:127.0.0.1:" + ovs.node().port();
    assertThat(vsctl(credentials("chassis-0") + " --db=" + ovsdb + " list-br")).contains("br-int");
    assertThat(ovs.ofctl((credentials("chassis-0") + " show " + openFlow).split(" ")))
        .contains("tern-tunnel");
    assertThatThrownBy(() -> vsctl(credentials("hv-1") + " --db=" + ovsdb + " list-br"))
        .isInstanceOf(IllegalStateException.class);
    assertThatThrownBy(() -> ovs.ofctl((credentials("hv-1") + " show " + openFlow).split(" ")))
        .isInstanceOf(IllegalStateException.class);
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

  private static void setOvsdb(String address) {
    String value = address == null ? "null" : "'" + address + "'";
    install("{'op':'patch','kind':'switch','name':'hv-0','ovsdb':%s}".formatted(value));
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
    String rules = ovs.ofctl("dump-flows", "br-int", "cookie=0x%x/-1".formatted(Seat.mark(port)));
    Matcher seat = Pattern.compile("in_port=(\\d+)").matcher(rules);
    return seat.find() ? Integer.parseInt(seat.group(1)) : 0;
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

  /** Once a later interface is seated, the controllers have seen all that came before it. */
  private static void letControllersAct(String port) {
    bind(port);
    plugIn(port);
  }

  private static int number(String name) {
    return Integer.parseInt(vsctl("get interface " + name + " ofport"));
  }

  private static boolean muted(int number) {
    return ovs.ofctl("dump-ports-desc", "br-int", "" + number).contains("NO_RECV NO_FWD");
  }

  /** Whether whatever is at a port's seat would be answered if it asked for the anchor's MAC. */
  private static boolean answersArp(String name) {
    JsonNode port = cluster.client().get("/v1/tenants/t/ports/" + name);
    JsonNode other = cluster.client().get("/v1/tenants/t/ports/anchor");
    int seat = seatOf(name);
    String packet =
        "in_port=%d,arp,arp_op=1,dl_src=%2$s,arp_sha=%2$s,arp_spa=%3$s,arp_tpa=%4$s"
            .formatted(
                seat,
                port.path("mac").asString(),
                port.path("ip").asString(),
                other.path("ip").asString());
    return seat != 0
        && !ovs.appctl("ofproto/trace", "br-int", packet).contains("Datapath actions: drop");
  }

  private static boolean up(String port) {
    return cluster.client().get("/v1/tenants/t/ports/" + port).path("up").asBoolean();
  }

  private static void awaitUp(String port) {
    await(port + " is up", () -> up(port));
  }

  private static void restartSwitch() {
    cluster.chaos().restart(List.of(ovs.node()));
    patch("anchor", "'switch':'hv-0'");
    patch("anchor", "'switch':'hv-1'");
  }

  private static String trouble() {
    return String.join(
        "; ",
        cluster.client().get("/v1/status").path("lagging_switches").findValuesAsString("reason"));
  }

  private static void await(String what, BooleanSupplier condition) {
    assertThat(Waiting.until(Duration.ofSeconds(30), condition))
        .as(() -> what + "; the status says: " + trouble())
        .isTrue();
  }

  /** Reads hv-0's bridge once, as a replica does just before it is paused. */
  private static final class DelayedWriter implements Database.Listener {
    final Loop loop;
    final Database database = new Database("hv-0", 1, this);
    final CompletableFuture<Bridge> bridge = new CompletableFuture<>();
    final CompletableFuture<String> outcome = new CompletableFuture<>();

    DelayedWriter(Loop loop) {
      this.loop = loop;
      var address = new Endpoint("127.0.0.1", Integer.parseInt(ovsdb.split(":", -1)[2]), true);
      loop.execute(() -> loop.connect(address, Framing.BYTES, database));
    }

    @Override
    public void seen(Bridge now) {
      bridge.complete(now);
    }

    @Override
    public void committed() {
      outcome.complete("committed");
    }

    @Override
    public void overtaken() {
      outcome.complete("overtaken");
    }

    @Override
    public void refused(String reason) {
      outcome.complete(reason);
    }

    @Override
    public void lost(String reason) {
      outcome.complete(reason);
    }
  }
}
