package dev.tern.system.packets;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.client.RefusedException;
import dev.tern.client.TernClient;
import dev.tern.launcher.OpenVSwitch;
import dev.tern.launcher.Waiting;
import dev.tern.node.Json;
import dev.tern.node.sim.Seeds;
import dev.tern.pipeline.RandomTenants;
import dev.tern.system.Fabric;
import dev.tern.system.Fabric.Frame;
import dev.tern.system.Fabric.Plug;
import dev.tern.system.Rack;
import dev.tern.system.TestCluster;
import dev.tern.system.model.Intent;
import dev.tern.system.model.Intent.Machine;
import dev.tern.system.model.Plugging;
import dev.tern.system.model.World;
import dev.tern.system.packets.Datagram.End;
import dev.tern.system.packets.Datagram.Kind;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Real packets through stock Open vSwitch, programmed by real controllers. {@code
 * tools/kernel-test} runs it on the kernel's datapath.
 */
@Tag("forwarding")
class ForwardingTest {
  private static final List<String> SWITCHES = Rack.SWITCHES;
  private static final String EGRESS = "{'direction':'egress'}";
  private static final String INGRESS = "{'direction':'ingress'}";
  private static final Plug CLIENT = new Plug("hv-0", "vm-client");
  private static final Plug SERVER = new Plug("hv-1", "vm-server");

  @TempDir static Path dir;
  private static TestCluster cluster;
  private static TernClient client;
  private static Fabric fabric;
  private static Rack rack;

  @BeforeAll
  static void start() {
    cluster = TestCluster.start(dir, 0, "--ovs=" + (Rack.KERNEL ? 0 : SWITCHES.size()));
    client = cluster.client();
    rack = Rack.KERNEL ? new Rack(cluster) : null;
    fabric = Rack.KERNEL ? new Fabric(rack) : new Fabric(cluster.local());
  }

  @AfterAll
  static void stop() {
    try (var _ = cluster) {
      Optional.ofNullable(rack).ifPresent(Rack::close);
    }
  }

  @BeforeEach
  void startAfresh() {
    client.get("/v1/tenants").get("items").forEach(t -> install(delete(Intent.text(t, "name"))));
    fabric.unplugAll();
    plug(List.of(CLIENT, SERVER));
    SWITCHES.forEach(fabric::forgetConnections);
    fabric.forgetCachedVerdicts();
  }

  static IntStream seeds() {
    return Seeds.of(1).mapToInt(Math::toIntExact);
  }

  @Test
  void aConnectionLastsAsLongAsAnyRuleAllowsIt() {
    String narrow = "{'direction':'ingress','protocol':'tcp','port_min':80,'port_max':80}";
    String byGroup = "{'direction':'ingress','remote_group':'client'}";
    installUp(pair("red", EGRESS, narrow + "," + byGroup));
    Datagram syn = ask(Kind.SYN);
    assertArrives(CLIENT, syn.bytes(), SERVER);
    assertArrives(SERVER, syn.reply().bytes(), CLIENT);

    for (String left : List.of(narrow, byGroup, narrow + "," + narrow, narrow)) {
      install(group("red", "server", left));
      assertArrives(CLIENT, syn.again().bytes(), SERVER);
      assertArrives(SERVER, syn.reply().again().bytes(), CLIENT);
    }
    // Both ports may now open connections the other way, which does not save this one.
    install(group("red", "server", EGRESS) + "," + group("red", "client", EGRESS + "," + INGRESS));
    assertDropped(CLIENT, syn.again().bytes());
    assertDropped(SERVER, syn.reply().again().bytes());
  }

  @Test
  void aRevokedFlowToAHostBehindAnApplianceStaysShutWhenTheApplianceForgets() {
    String both = EGRESS + "," + INGRESS;
    installUp(pair("red", both, both));
    install(
        "{'op':'patch','kind':'port','tenant':'red','name':'server','allowed_address_pairs':[{'ip':'172.16.0.0/12'}]}");
    Datagram direct = ask(Kind.UDP);
    Datagram behind = direct.between(direct.from().ip(), "172.16.0.9");
    for (Datagram each : List.of(direct, behind)) {
      assertArrives(CLIENT, each.bytes(), SERVER);
      assertArrives(SERVER, each.reply().bytes(), CLIENT);
    }
    install(group("red", "server", EGRESS));
    assertDropped(SERVER, behind.reply().bytes());

    fabric.forgetConnections(SERVER.switchName());
    assertDropped(SERVER, direct.reply().bytes());
    assertDropped(SERVER, behind.reply().bytes());
  }

  @ParameterizedTest(name = "the groups allow it: {0}")
  @ValueSource(booleans = {true, false})
  @DisabledIfSystemProperty(named = "tern.datapath", matches = "kernel")
  void aSynAgainstAHalfOpenEntryIsJudgedByItsOwnHeaders(boolean allowed) {
    installUp(pair("red", EGRESS, INGRESS));
    Datagram syn = ask(Kind.SYN);
    assertArrives(CLIENT, syn.bytes(), SERVER);
    assertArrives(SERVER, syn.reply().bytes(), CLIENT);
    assertArrives(CLIENT, syn.again().bytes(), SERVER);

    if (allowed) {
      fabric.forgetConnections(CLIENT.switchName());
      assertArrives(SERVER, syn.reply().again().bytes(), CLIENT);
      assertArrives(CLIENT, syn.bytes(), SERVER);
    } else {
      String itself = "{'direction':'ingress','remote_cidr':'10.0.0.3/32'}";
      install(group("red", "server", EGRESS + "," + itself));
      fabric.forgetConnections(SERVER.switchName());
      assertDropped(SERVER, syn.reply().again().bytes());
      assertDropped(CLIENT, syn.bytes());
    }
  }

  @Test
  void anIcmpErrorPassesOnlyWithItsConnection() {
    installUp(pair("red", EGRESS, "{'direction':'ingress','protocol':'udp'}"));
    Datagram ask = ask(Kind.UDP);
    assertDropped(SERVER, ask.refusal());
    assertArrives(CLIENT, ask.bytes(), SERVER);
    assertArrives(SERVER, ask.refusal(), CLIENT);

    install(delete("red"));
    installUp(pair("blue", EGRESS, INGRESS));
    assertDropped(SERVER, ask.refusal());
  }

  @Test
  void aTenantThatInheritsAddressesAndInterfacesInheritsNoConnection() {
    Datagram ask = ask(Kind.UDP);
    installUp(pair("red", EGRESS, INGRESS));
    assertArrives(CLIENT, ask.bytes(), SERVER);
    assertArrives(SERVER, ask.reply().bytes(), CLIENT);

    assertThat(fabric.switches().appctl(SERVER.switchName(), "dpctl/dump-conntrack"))
        .contains("sport=" + ask.from().port());

    install(delete("red"));
    installUp(pair("blue", EGRESS, INGRESS));
    assertDropped(SERVER, ask.reply().bytes());

    // The same packet may open a connection of the new tenant's own, which then has replies.
    install(group("blue", "server", EGRESS) + "," + group("blue", "client", INGRESS));
    assertDropped(CLIENT, ask.bytes());
    assertArrives(SERVER, ask.reply().bytes(), CLIENT);
    assertArrives(CLIENT, ask.bytes(), SERVER);
  }

  @Test
  void aPacketSentTheMomentTheWaitReturnsGetsThrough() {
    int tenants = 30;
    List<Plug> plugs =
        IntStream.range(0, 2 * tenants)
            .mapToObj(i -> new Plug(SWITCHES.get(i % SWITCHES.size()), "vm-quick" + i))
            .toList();
    plug(plugs);
    for (int i = 0; i < tenants; i++) {
      Plug from = plugs.get(2 * i);
      Plug to = plugs.get(2 * i + 1);
      String tenant = "t" + i;
      waitUp(tenant(tenant, EGRESS, INGRESS) + "," + port(tenant, "client", 2, from));
      JsonNode answer = waitUp(port(tenant, "server", 3, to));
      assertArrives(from, ask(Kind.SYN).bytes(), to);
      assertArrives(to, ask(Kind.SYN).reply().bytes(), from);
      assertThat(answer.get("installed").asBoolean()).isTrue();
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void nothingCrossesTenantsWhileASwitchIsHeldBack(int seed) {
    var changes = new RandomTenants(new Random(seed), SWITCHES);
    RandomTenants.TENANTS.forEach(tenant -> install(changes.newTenant(tenant)));
    Intent old = Intent.read(client);
    var plugging = new Plugging(client, fabric, new Random(seed), _ -> {});
    plugging.plugRightly(old.machines());
    String held = SWITCHES.getLast();
    Fabric.Switches switches = fabric.switches();
    String listener = switches.vsctl(held, List.of("get-controller", OpenVSwitch.BRIDGE)).strip();
    switches.vsctl(held, List.of("set-controller", OpenVSwitch.BRIDGE, "punix:br-int.nobody"));
    int acrossTheGap = 0;
    try {
      for (String tenant : RandomTenants.TENANTS) {
        IntStream.range(0, 4)
            .forEach(_ -> offer(changes.next()).ifPresent(saved -> awaitAllBut(held, saved)));
        acrossTheGap += floodAcross(old, held, plugging);
        awaitAllBut(held, client.change(ops(delete(tenant))));
        awaitAllBut(held, client.change(List.copyOf(changes.newTenant(tenant).values())));
        reuseOfports(old, tenant, held);
        acrossTheGap += floodAcross(old, held, plugging);
      }
    } finally {
      switches.vsctl(held, List.of("set-controller", OpenVSwitch.BRIDGE, listener));
    }
    assertThat(acrossTheGap).as("packets between the held switch and the others").isPositive();
  }

  /** Gives a new tenant's ports the ofports that its predecessor's had on the live switches. */
  private static void reuseOfports(Intent old, String tenant, String held) {
    Intent now = Intent.read(client);
    for (Machine was : old.machines()) {
      String at = was.switchName();
      boolean taken = now.machinesOn(at).stream().anyMatch(port -> port.ofport() == was.ofport());
      if (was.tenant().equals(tenant) && !at.equals(held) && !taken) {
        JsonNode ops = bind(was, at, ",'ofport':" + was.ofport());
        awaitAllBut(held, client.change(List.copyOf(ops.values())));
      }
    }
  }

  private static JsonNode bind(Machine port, String switchName, String more) {
    return Json.MAPPER.valueToTree(
        ops(
            "{'op':'patch','kind':'port','tenant':'%s','name':'%s','switch':'%s'%s}"
                .formatted(port.tenant(), port.name(), switchName, more)));
  }

  /**
   * Every machine sends to every address in use. A machine on the held switch is the one that the
   * switch believes in. Returns how many packets arrived from or at that switch.
   */
  private static int floodAcross(Intent old, String held, Plugging plugging) {
    Intent now = Intent.read(client);
    List<Machine> live =
        now.machines().stream().filter(each -> !each.switchName().equals(held)).toList();
    plugging.plugRightly(live);
    fabric.forgetCachedVerdicts();
    List<Machine> machines = Stream.concat(old.machinesOn(held).stream(), live.stream()).toList();
    List<Long> eras = machines.stream().map(Machine::era).distinct().toList();
    int across = 0;
    for (Machine sender : machines) {
      // It names the tenant, also after a router, so that no late frame is blamed on the next.
      int ttl = Datagram.TTL - 2 * eras.indexOf(sender.era());
      List<Frame> frames = new ArrayList<>();
      for (End to : machines.stream().map(ForwardingTest::end).distinct().toList()) {
        for (End via : List.of(to, to.withMac(World.GATEWAY_MAC))) {
          var packet = new Datagram(Kind.UDP, end(sender), via, ttl);
          frames.add(new Frame(plugging.of(sender).orElseThrow(), packet.bytes()));
        }
      }
      for (Frame frame : fabric.send(frames)) {
        Intent believed = frame.plug().switchName().equals(held) ? old : now;
        Machine receiver = plugging.owner(frame.plug(), believed).orElseThrow();
        assertThat(receiver.era())
            .as("the tenant that got %s, after %s had sent", frame, sender)
            .isEqualTo(eras.get((Datagram.TTL - Datagram.parse(frame.bytes()).ttl()) / 2));
        boolean fromHeld = sender.switchName().equals(held);
        across += fromHeld != frame.plug().switchName().equals(held) ? 1 : 0;
      }
    }
    return across;
  }

  private static End end(Machine port) {
    return new End(port.mac(), Intent.text(port.port(), "ip"), 80);
  }

  @Test
  void traceNamesTheDecidingRuleAndHidesPlacementFromTenants() {
    install(
        pair("red", EGRESS, "{'direction':'ingress','protocol':'tcp','remote_group':'client'}"));
    assertThat(cluster.cli("trace", "red/client", "server", "--tcp", "80").ok().out())
        .contains("hv-1: ingress is allowed at port server by rules[0] of security group server")
        .contains("ingress tcp from security group client", "delivered: it reaches port server");
    assertThat(cluster.cli("trace", "red/client", "10.0.0.3", "--udp", "53", "--rules").ok().out())
        .contains("hv-0 TUNNEL", "table=21,")
        .contains("dropped: no ingress rule of the groups of port server (server) allows udp 53");
    assertThat(cluster.cli("trace", "red/client", "servr").err()).contains("did you mean");
    assertThat(cluster.cli("trace", "red/client", "fe80::1").err()).contains("has no IPv6 address");

    String token = client.call("POST", "/v1/tenants/red/tokens", null).get("token").asString();
    String[] asTenant = {"trace", "client", "server", "--tcp=80", "-o", "json", "--token", token};
    client.get("/v1/tenants/red/ports/client?wait=up");
    client.get("/v1/tenants/red/ports/server?wait=up");
    JsonNode apart = cluster.cli(asTenant).ok().json();
    var near = new Plug(CLIENT.switchName(), "vm-near");
    plug(List.of(near));
    install(port("red", "server", 3, near));
    client.get("/v1/tenants/red/ports/server?wait=up");
    assertThat(cluster.cli(asTenant).ok().json().get("trace")).isEqualTo(apart.get("trace"));
    assertThat(apart.toString()).contains("rules[0]").doesNotContain("hv-", "table", "vm-server");

    install(
        tenant("blue", EGRESS, INGRESS)
            + ","
            + port("blue", "client", 2, new Plug("hv-2", "vm-blue")));
    assertThat(cluster.cli("trace", "blue/client", "10.0.0.3", "--token", token).err())
        .contains("for tenant red only");
  }

  private static Datagram ask(Kind kind) {
    return new Datagram(
        kind,
        new End("52:54:00:00:00:02", "10.0.0.2", 40_000),
        new End("52:54:00:00:00:03", "10.0.0.3", 80),
        Datagram.TTL);
  }

  private static void assertArrives(Plug from, byte[] frame, Plug at) {
    assertThat(fabric.send(new Frame(from, frame)))
        .map(Frame::toString)
        .containsExactly(new Frame(at, frame).toString());
  }

  private static void assertDropped(Plug from, byte[] frame) {
    assertThat(fabric.send(new Frame(from, frame))).isEmpty();
  }

  /** A tenant with a client and a server, each in a group of its own name with these rules. */
  private static String pair(String name, String clientRules, String serverRules) {
    return String.join(
        ",",
        tenant(name, clientRules, serverRules),
        port(name, "client", 2, CLIENT),
        port(name, "server", 3, SERVER));
  }

  private static String tenant(String name, String clientRules, String serverRules) {
    return """
        {'op':'put','kind':'tenant','name':'%1$s'},
        {'op':'put','kind':'network','tenant':'%1$s','name':'n'},
        {'op':'put','kind':'subnet','tenant':'%1$s','name':'s','network':'n','cidr':'10.0.0.0/24'},
        %2$s,%3$s
        """
        .formatted(name, group(name, "client", clientRules), group(name, "server", serverRules));
  }

  private static String group(String tenant, String name, String rules) {
    return "{'op':'put','kind':'security_group','tenant':'%s','name':'%s','rules':[%s]}"
        .formatted(tenant, name, rules);
  }

  private static String port(String tenant, String name, int host, Plug plug) {
    return """
        {'op':'put','kind':'port','tenant':'%1$s','name':'%2$s','subnet':'s','ip':'10.0.0.%3$d',
         'mac':'52:54:00:00:00:0%3$d','switch':'%4$s','iface_id':'%5$s','security_groups':['%2$s']}
        """
        .formatted(tenant, name, host, plug.switchName(), plug.device());
  }

  private static String delete(String tenant) {
    return "{'op':'delete','kind':'tenant','name':'%s','cascade':true}".formatted(tenant);
  }

  private static List<JsonNode> ops(String text) {
    return List.copyOf(Json.MAPPER.readTree("[" + text.replace('\'', '"') + "]").values());
  }

  /** Each is labelled with its device's name. */
  private static void plug(List<Plug> plugs) {
    fabric.plug(
        plugs.stream()
            .collect(
                Collectors.toMap(plug -> plug, plug -> List.of(Fabric.labelled(plug.device())))));
  }

  private static JsonNode waitUp(String ops) {
    return client.call("POST", "/v1/changes?wait=up&timeout=50s", Map.of("ops", ops(ops)));
  }

  private static void installUp(String ops) {
    assertThat(waitUp(ops).get("installed").asBoolean()).isTrue();
    fabric.forgetCachedVerdicts();
  }

  private static void install(String ops) {
    install(Json.MAPPER.<JsonNode>valueToTree(ops(ops)));
    fabric.forgetCachedVerdicts();
  }

  private static void install(JsonNode ops) {
    assertThat(client.changeAndWait(List.copyOf(ops.values())).get("installed").asBoolean())
        .isTrue();
  }

  /** Sends a random change, which may well be invalid. */
  private static Optional<JsonNode> offer(JsonNode ops) {
    try {
      return Optional.of(client.change(List.copyOf(ops.values())));
    } catch (RefusedException refused) {
      assertThat(refused.status()).isIn(400, 404, 409);
      return Optional.empty();
    }
  }

  /** Waits until no switch but the held one lacks a saved change. */
  private static void awaitAllBut(String held, JsonNode saved) {
    String path = "/v1/groups/" + saved.get("group") + "?wait=installed&timeout=20ms";
    BooleanSupplier done =
        () -> {
          JsonNode group = client.get(path);
          return group.get("installed").asBoolean()
              || group.get("pending_switches").equals(Json.MAPPER.valueToTree(List.of(held)));
        };
    assertThat(Waiting.until(Duration.ofMinutes(1), done)).isTrue();
  }
}
