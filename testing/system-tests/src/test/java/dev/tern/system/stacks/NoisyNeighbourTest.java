package dev.tern.system.stacks;

import static dev.tern.system.stacks.Rules.ALL_IN;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import dev.tern.node.Pause;
import dev.tern.system.Rack;
import dev.tern.system.packets.Datagram;
import dev.tern.system.packets.Datagram.End;
import dev.tern.system.packets.Datagram.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** One tenant does its worst to a hypervisor, hv-0, and another goes about its business there. */
@RealStacks
class NoisyNeighbourTest {
  private static final int TABLE = 4_000;
  private static final String GATEWAY_MAC = "02:74:72:00:00:00";

  @RegisterExtension static final Site site = new Site();

  private Vm bully;
  private Vm client;
  private Vm server;

  @BeforeEach
  void makeTenants() {
    site.tenant("loud");
    site.tenant("quiet");
    bully = site.vm("loud", "bully", "10.0.1.2", "hv-0", ALL_OUT);
    client = site.vm("quiet", "client", "10.0.1.2", "hv-0", ALL_OUT);
    server = site.vm("quiet", "server", "10.0.1.3", "hv-1", ALL_IN);
  }

  private void assertQuietTenantWorks() {
    assertQuietTenantCalls(80);
  }

  private void assertQuietTenantCalls(int service) {
    client.run("ip neighbour flush dev eth0");
    assertThat(client.pings(client.port().gateway(), 56)).isTrue();
    for (String protocol : List.of("tcp", "udp")) {
      assertThat(client.connect(protocol, server, service).backwards().carries(100)).isTrue();
    }
  }

  @Test
  void aPortIsLimitedOnlyOnceItCrowdsTheConnectionTableAndFormerPortsMakeRoom() {
    Vm accomplice = site.vm("loud", "accomplice", "10.0.1.3", "hv-0", ALL_IN);
    site.rack().appctl("hv-0", "dpctl/ct-set-limits", Rack.DATAPATH, "zone=100,limit=500");
    withASmallTable(
        () -> {
          bully.hoard(accomplice, 7, TABLE * 3 / 10);
          Site.await("it is reported", () -> site.troubles().contains(bully.device()));
          assertThat(site.troubles()).contains("limited").doesNotContain(client.device());
          assertThat(bully.hoard(accomplice, 8, TABLE)).isLessThanOrEqualTo(TABLE / 100);
          assertQuietTenantWorks();
          assertThat(client.hoard(server, 9, TABLE / 20)).isEqualTo(TABLE / 20);

          site.deleteTenant("loud");
          Site.await(
              "the tenant's connections are gone, and so is the report",
              () -> !connections().contains("dport=7)") && !site.troubles().contains("limited"));
          assertThat(connections()).contains("dport=9)");
          assertThat(site.rack().appctl("hv-0", "dpctl/ct-get-limits", Rack.DATAPATH, "zone=100"))
              .as("a zone that is not Tern's")
              .contains("zone=100,limit=500");
        });
  }

  @Test
  void aPortThatFillsTheTableBeforeItIsCountedMakesRoomForOthers() {
    Vm accomplice = site.vm("loud", "accomplice", "10.0.1.3", "hv-0", ALL_IN);
    withASmallTable(
        () -> {
          site.signalAgent("hv-0", "STOP");
          try {
            assertThat(bully.hoard(accomplice, 13, TABLE)).isBetween(TABLE * 49 / 100, TABLE / 2);
          } finally {
            site.signalAgent("hv-0", "CONT");
          }
          Site.await("there is room", () -> connections().lines().count() < TABLE * 3 / 4);
          assertQuietTenantWorks();
        });
  }

  /** On the kernel datapath, its tunnelled packets take as many entries again each way. */
  @Test
  void aBusyPortIsNotLimitedWhileTheTableHasRoom() {
    withASmallTable(
        () -> {
          assertThat(client.hoard(server, 10, 1_050)).isEqualTo(1_050);
          assertThat(connections().contains("dport=6081)")).isEqualTo(Rack.KERNEL);
          Pause.sleep(Duration.ofSeconds(5));
          assertThat(site.troubles()).doesNotContain("limited");
          assertThat(client.hoard(server, 12, 100)).isEqualTo(100);
        });
  }

  private static void withASmallTable(Runnable test) {
    int usual = site.rack().call("connection_table", "hv-0").asInt();
    Rack.SWITCHES.forEach(name -> site.rack().appctl(name, "dpctl/flush-conntrack"));
    site.rack().call("resize_connection_table", "hv-0", TABLE);
    try {
      test.run();
    } finally {
      site.rack().call("resize_connection_table", "hv-0", usual);
    }
  }

  @Test
  void removingAPortFlushesNothingWhileTheTableHasRoom() {
    Vm accomplice = site.vm("loud", "accomplice", "10.0.1.3", "hv-1", ALL_IN);
    bully.hoard(accomplice, 11, 50);
    site.deleteTenant("loud");
    assertQuietTenantWorks();
    assertThat(connections()).contains("dport=11)");
  }

  private static String connections() {
    return site.rack().appctl("hv-0", "dpctl/dump-conntrack");
  }

  @ParameterizedTest
  @EnumSource(names = {"ARP_REQUEST", "PING"})
  void aFloodOfWhatTheSwitchAnswersStopsNoOtherTenant(Kind kind) {
    String mac = kind == Kind.PING ? GATEWAY_MAC : Datagram.BROADCAST;
    var gateway = new End(mac, bully.port().gateway(), 0);
    List<byte[]> frames =
        IntStream.range(1, 200)
            .mapToObj(id -> new Datagram(kind, bully.port().end(id), gateway, Datagram.TTL).bytes())
            .toList();
    assertQuietTenantOutlasts(frames);
    assertThat(bully.pings(gateway.ip(), 56)).isTrue();
  }

  @Test
  void aFloodOfNewFlowsStopsNoOtherTenant() {
    assertQuietTenantOutlasts(newFlows());
  }

  @Test
  @EnabledIfSystemProperty(named = "tern.datapath", matches = "kernel")
  @KnownBug(value = "emptied-cache-loses-a-ping-in-a-flood", sometimes = true)
  void onTheKernelAFloodOfNewFlowsStopsNoOtherTenantThoughTheCacheIsEmptied() {
    assertQuietTenantOutlasts(
        newFlows(),
        () ->
            KnownBugs.demand(
                () -> assertQuietTenantCallsAfter(NoisyNeighbourTest::emptyKernelsCaches)));
  }

  private List<byte[]> newFlows() {
    return IntStream.range(0, 10_000)
        .mapToObj(i -> new End(GATEWAY_MAC, "10.0.2." + i % 256, i + 1))
        .map(to -> new Datagram(Kind.UDP, bully.port().end(9), to, 2 + to.port() / 256).bytes())
        .toList();
  }

  /** The kernel queues every port's cache misses together. */
  @Test
  @EnabledIfSystemProperty(named = "tern.datapath", matches = "kernel")
  void onTheKernelAFloodStopsNoOtherTenantsNewFlows() {
    assertQuietTenantWorks();
    assertThat(bully.pings(bully.port().gateway(), 56)).isTrue();
    assertThat(passesBehind(10, bully, bully.port().gateway())).isTrue();
    assertThat(passesBehind(20_000, bully, bully.port().gateway())).isTrue();
    site.restart("hv-0");
    Pause.sleep(Duration.ofSeconds(4)); // The agent looks for new queues every 2 s.
    assertQuietTenantWorks();
    assertThat(bully.pings(bully.port().gateway(), 56)).isTrue();
    assertThat(passesBehind(20_001, bully, bully.port().gateway())).as("after a restart").isTrue();
  }

  @Test
  @EnabledIfSystemProperty(named = "tern.datapath", matches = "kernel")
  void onTheKernelAFloodThroughTheTunnelStopsNoOtherNetworksNewFlows() {
    Vm target = site.vm("loud", "target", "10.0.1.3", "hv-0", ALL_IN);
    bully = site.vm("loud", "far", "10.0.1.4", "hv-1", ALL_OUT);
    client = site.vm("quiet", "far", "10.0.1.4", "hv-1", ALL_OUT);
    server = site.vm("quiet", "near", "10.0.1.5", "hv-0", ALL_IN);
    assertQuietTenantWorks();
    assertThat(bully.pings(target)).isTrue();
    assertThat(passesBehind(20_000, bully, target.port().ip())).isTrue();
  }

  /** So an uplink serves its other addresses. */
  @Test
  @EnabledIfSystemProperty(named = "tern.datapath", matches = "kernel")
  void onTheKernelAFloodToOneMacStopsNoNewFlowOfItsInterfaceToAnother() {
    assertQuietTenantWorks();
    assertThat(passesBehind(20_000, client, client.port().gateway())).isTrue();
  }

  /** The switch is paused meanwhile, so the flood outruns it on any machine. */
  private boolean passesBehind(int misses, Vm from, String to) {
    String text = "behind-" + misses;
    site.forgetCachedVerdicts();
    server.overheard();
    site.rack().call("signal_switch", "hv-0", "SIGSTOP");
    try {
      // This has the client's own switch cache the flow, if that is another.
      sendOnFirstCore(client, server.port().ip(), "early", 3);
      sendOnFirstCore(from, to, text, misses);
      sendOnFirstCore(client, server.port().ip(), text, 1);
    } finally {
      site.rack().call("signal_switch", "hv-0", "SIGCONT");
    }
    String hex = HexFormat.of().formatHex(text.getBytes(UTF_8));
    String witness = HexFormat.of().formatHex("witness".getBytes(UTF_8));
    List<String> heard = new ArrayList<>();
    Site.await(
        "a later packet has passed the same queue",
        () -> {
          sendOnFirstCore(client, server.port().ip(), "witness", 1);
          heard.addAll(server.overheard());
          return heard.stream().anyMatch(frame -> frame.contains(witness));
        });
    return heard.stream().anyMatch(frame -> frame.contains(hex));
  }

  private static void sendOnFirstCore(Vm from, String to, String text, int times) {
    String script =
        "exec >/dev/udp/%s/9; for ((i = 0; i < %d; i++)); do printf %s; done"
            .formatted(to, times, text);
    String pin =
        "taskset -pc $(grep -oP 'Cpus_allowed_list:\\s*\\K\\d+' /proc/$$/status) $$ >/dev/null";
    site.rack().run(from.device(), List.of("bash", "-c", pin + " || exit; " + script));
  }

  @Test
  void limitsFollowTheirPortAndAreMendedWithNoController() {
    site.shell(
        "hv-0", "ovs-vsctl set interface " + client.device() + " ingress_policing_rate=77777");
    bully.port().patch("'limits':{'egress_kbps':5000,'ingress_kbps':3000}");
    awaitLimits(5000, "ceil 3Mbit");
    bully.migrate("hv-2");
    awaitLimits(5000, "ceil 3Mbit");

    site.killControllers();
    site.withoutAgent(
        "hv-2",
        () ->
            site.shell(
                "hv-2",
                "ovs-vsctl set interface %1$s ingress_policing_rate=0 -- clear port %1$s qos"
                    .formatted(bully.device())));
    awaitLimits(5000, "ceil 3Mbit");
    if (Rack.KERNEL) {
      bully.onHypervisor("tc qdisc del dev %s root");
      awaitLimits(5000, "ceil 3Mbit");
    } else {
      assertThat(site.shell("hv-2", "ovs-vsctl list qos")).as("a queue would stall all").isBlank();
    }
    site.startControllers();

    bully.port().patch("'limits':null");
    awaitLimits(0, "");
    for (String host : List.of("hv-0", "hv-2")) {
      Site.await(
          "no row is left on " + host,
          () -> site.shell(host, "ovs-vsctl list qos -- list queue").isBlank());
    }
    assertThat(policing(client)).as("the operator's own").isEqualTo(77_777);
  }

  private void awaitLimits(int policed, String shaped) {
    Site.await(
        "it is policed at " + policed + ", and shaped by " + shaped,
        () ->
            policing(bully) == policed
                && (!Rack.KERNEL || bully.onHypervisor("tc class show dev %s").contains(shaped)));
  }

  private static int policing(Vm vm) {
    return Integer.parseInt(
        vm.onHypervisor("ovs-vsctl get interface %s ingress_policing_rate").strip());
  }

  /** The rates are low enough for emulation. A limit counts whole frames. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'egress_kbps':2000,'ingress_kbps':1000 | true  | 2000 | kbps
          'ingress_kbps':1000,'egress_kbps':2000 | false | 1000 | kbps
          'egress_kpps':1                        | true  | 1    | kpps
          'egress_kpps':1,'egress_kbps':90000    | true  | 1    | kpps
          """)
  @EnabledIfSystemProperty(named = "tern.datapath", matches = "kernel")
  void onTheKernelALimitHoldsWithinATenthAfterARestart(
      String limits, boolean sends, int limit, String unit) {
    bully.port().patch("'limits':{" + limits + "}");
    Vm peer = site.vm("loud", "peer", "10.0.1.3", "hv-0", ALL_IN);
    site.restart("hv-0");
    boolean bulk = unit.equals("kbps");
    Connection connection = bully.connect(bulk ? "tcp" : "udp", peer, 9);
    Connection.Way way = sends ? connection.forwards() : connection.backwards();
    String receiver = (sends ? peer : bully).device();

    var rate = site.rack().call("rate", way.from(), way.to(), receiver, bulk ? 9000 : 1, 20);

    System.out.println(limits + " gave " + rate);
    assertThat(rate.get(unit).asDouble()).isCloseTo(limit, withinPercentage(10));
  }

  private void assertQuietTenantOutlasts(List<byte[]> frames) {
    // Open vSwitch 3.1 can die if it purges the kernel's cache in a flood.
    Runnable purge = Rack.KERNEL ? () -> {} : site::forgetCachedVerdicts;
    assertQuietTenantOutlasts(frames, () -> assertQuietTenantCallsAfter(purge));
  }

  private void assertQuietTenantOutlasts(List<byte[]> frames, Runnable newFlows) {
    Connection cached = client.connect("tcp", server, 22);
    assertThat(cached.ways()).allMatch(way -> way.carries(100));
    bully.floodDuring(
        frames,
        () -> {
          for (int i = 0; i < 20; i++) {
            assertThat(cached.ways()).allMatch(way -> way.carries(100));
          }
          newFlows.run();
        });
    assertQuietTenantWorks();
  }

  private void assertQuietTenantCallsAfter(Runnable emptyCaches) {
    for (int i = 0; i < 5; i++) {
      emptyCaches.run();
      assertQuietTenantCalls(81 + i);
    }
  }

  private static void emptyKernelsCaches() {
    Rack.SWITCHES.forEach(name -> site.shell(name, "ovs-dpctl del-flows " + Rack.DATAPATH));
  }
}
