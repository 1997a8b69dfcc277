package dev.tern.system.stacks;

import static dev.tern.system.stacks.Rules.ALL_IN;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.Waiting;
import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import dev.tern.node.Pause;
import dev.tern.system.Rack;
import dev.tern.system.packets.Datagram;
import dev.tern.system.packets.Datagram.Kind;
import dev.tern.system.packets.Oddity;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What Open vSwitch keeps between packets: verdicts, and the fragments of unfinished datagrams. */
@RealStacks
class SwitchCachesTest {
  /** For so long the user-space datapath waits for a datagram's other fragments. */
  private static final Duration FRAGMENT_LIFE = Duration.ofSeconds(15);

  private static final String VPN = Rules.in("udp", 51_820);

  @RegisterExtension static final Site site = new Site();

  private Vm client;
  private Vm server;

  @BeforeEach
  void makeTenant() {
    site.tenant("blue");
    client = site.vm("blue", "client", "10.0.1.2", "hv-0", ALL_OUT);
    server = site.vm("blue", "server", "10.0.1.3", "hv-0", ALL_IN);
    server.run("ip address flush dev eth0"); // So that it answers nothing.
  }

  /** The switch hands each to whichever packet next visits the tracker, one datagram a visit. */
  @Test
  void fragmentsThatTheSwitchGivesUpOnReachNoOtherTenant() {
    site.tenant("red");
    Vm red = site.vm("red", "red", "10.0.1.2", "hv-0", ALL_OUT);
    for (int host = 10; host < 50; host++) {
      var nobody = new Datagram.End(server.port().mac(), "10.0.1." + host, 80);
      var syn = new Datagram(Kind.SYN, red.port().end(9), nobody, Datagram.TTL);
      red.inject(Oddity.LONE_LAST_FRAGMENT.of(syn));
    }
    Pause.sleep(FRAGMENT_LIFE.plusMillis(500));

    server.overheard();
    List<byte[]> sent = IntStream.range(0, 10).mapToObj(i -> udp(9, 100 + i)).toList();
    sent.forEach(client::inject);
    assertThat(server.overheard())
        .containsExactlyInAnyOrderElementsOf(sent.stream().map(HexFormat.of()::formatHex).toList());
  }

  /** The first fragment of a forbidden datagram, and the last of a true reply, make a whole. */
  @Test
  void fragmentsOfTwoDatagramsMakeNoReply() {
    Vm victim = site.vm("blue", "victim", "10.0.1.4", "hv-1", ALL_OUT);
    Vm forger = site.vm("blue", "forger", "10.0.1.5", "hv-0", ALL_IN, ALL_OUT);
    victim.connect("udp", 40_000, forger, 53);
    forger.port().patch("'filtered':false"); // So that a lone fragment gets out.
    forger.inject(half(true, forger, victim, 22));
    forger.port().patch("'filtered':true");

    victim.overheard();
    forger.inject(half(true, forger, victim, 40_000), half(false, forger, victim, 40_000));
    assertThat(victim.overheard()).isEmpty();

    forger.inject(half(true, forger, victim, 40_000), half(false, forger, victim, 40_000));
    assertThat(victim.overheard()).as("the true reply alone").hasSize(2);
  }

  @Test
  void fragmentsOpenNoFlowBetweenTwoPortsThatLetNothingIn() {
    Vm peer = site.vm("blue", "peer", "10.0.1.4", "hv-1", ALL_OUT);
    for (int round = 0; round < 2; round++) {
      client.inject(large(client, peer));
      peer.inject(large(peer, client));
    }
    assertThat(List.of(client, peer)).allMatch(each -> each.overheard().isEmpty());
  }

  @Test
  void aReplyInFragmentsNeedsTheOpenersRuleThoughItsSwitchHasForgotten() {
    client.port().allow(ALL_IN, ALL_OUT);
    Vm peer = site.vm("blue", "peer", "10.0.1.4", "hv-1", ALL_IN);
    client.connect("udp", 4500, peer, 4500);
    site.rack().appctl("hv-0", "dpctl/flush-conntrack");
    client.overheard();
    peer.inject(large(peer, client));
    assertThat(client.overheard()).anyMatch(Frames::isIp);

    client.port().allow(ALL_IN);
    site.rack().appctl("hv-0", "dpctl/flush-conntrack");
    peer.inject(large(peer, client));
    assertThat(client.overheard()).noneMatch(Frames::isIp);
  }

  @Test
  void aServerThatHasForgottenGoesOnInFragmentsIfItsClientLetsThemIn() {
    client.port().allow(ALL_IN, ALL_OUT);
    Vm peer = site.vm("blue", "peer", "10.0.1.4", "hv-1", ALL_IN, ALL_OUT);
    assertThat(client.connect("udp", 4500, peer, 4500).backwards().carries(100)).isTrue();
    site.rack().appctl("hv-1", "dpctl/flush-conntrack");
    client.overheard();
    peer.inject(large(peer, client));
    assertThat(client.overheard()).anyMatch(Frames::isIp);

    client.port().allow(ALL_OUT);
    peer.port().allow(ALL_OUT);
    peer.inject(large(peer, client));
    assertThat(client.overheard()).noneMatch(Frames::isIp);
  }

  @Test
  void aServersHeirAnswersInFragmentsOnceTheClientHasAskedIt() {
    Vm old = site.vm("blue", "old", "10.0.1.4", "hv-1", Rules.in("udp", 4500));
    assertThat(client.connect("udp", 4500, old, 4500).backwards().carries(100)).isTrue();
    old.port().delete();
    Vm heir = site.boot(site.port("blue", "heir", "10.0.1.4", ALL_IN, ALL_OUT).bind("hv-2"));
    heir.run("ip address flush dev eth0"); // So that it answers nothing.
    client.overheard();
    heir.inject(large(heir, client));
    assertThat(client.overheard()).as("before it was asked").noneMatch(Frames::isIp);

    client.inject(large(client, heir));
    heir.inject(large(heir, client));
    assertThat(client.overheard()).anyMatch(Frames::isIp);
    client.port().allow();
    heir.inject(large(heir, client));
    assertThat(client.overheard()).noneMatch(Frames::isIp);
  }

  @Test
  @DisabledIfSystemProperty(named = "tern.datapath", matches = "kernel")
  @KnownBug("unfiltered-fragments-correct-no-guess")
  void aServerThatHasForgottenLearnsItsPartFromAnUnfilteredAppliancesFragments() {
    boolean heard = answersOfAServerThatHasForgotten().getLast();
    KnownBugs.demand(() -> assertThat(heard).isTrue());
  }

  /** Its tracker hands the rules a whole datagram, which they try in both parts. */
  @Test
  @EnabledIfSystemProperty(named = "tern.datapath", matches = "kernel")
  void onTheKernelAServerThatHasForgottenAnswersInFragmentsAtOnce() {
    assertThat(answersOfAServerThatHasForgotten()).containsExactly(true, true);
  }

  /** Whether they arrive before and after an unfiltered appliance has passed on a question. */
  private List<Boolean> answersOfAServerThatHasForgotten() {
    Vm peer = site.vm("blue", "peer", "10.0.1.4", "hv-1", ALL_IN, ALL_OUT);
    peer.run("ip address flush dev eth0"); // So that it answers nothing.
    Vm box = site.vm("blue", "box", "10.0.1.9", "hv-2");
    box.port().patch("'filtered':false,'allowed_address_pairs':[{'ip':'0.0.0.0/0'}]");
    var ask = new Datagram(Kind.UDP, client.port().end(9), peer.port().end(53), Datagram.TTL);
    var passedOn =
        new Datagram(Kind.UDP, ask.from().withMac(box.port().mac()), ask.to(), Datagram.TTL);
    byte[][] answer = Frames.fragments(ask.reply(), 2, 1_200);
    client.inject(ask.bytes());
    client.overheard();
    peer.inject(answer);
    assertThat(client.overheard()).anyMatch(Frames::isIp);

    site.rack().appctl("hv-1", "dpctl/flush-conntrack");
    client.overheard();
    peer.inject(answer);
    boolean before = client.overheard().stream().anyMatch(Frames::isIp);
    peer.overheard();
    box.inject(Frames.fragments(passedOn, 2, 1_200));
    assertThat(peer.overheard()).anyMatch(Frames::isIp);
    client.overheard();
    peer.inject(answer);
    return List.of(before, client.overheard().stream().anyMatch(Frames::isIp));
  }

  @Test
  void anSctpServerOpensNoAssociationToItsClient() {
    assertThat(sctpFromTheServer()).noneMatch(Frames::isIp);
  }

  /** What reaches the client of an association that the server begins, between other ports. */
  private List<String> sctpFromTheServer() {
    var init = new Datagram(Kind.UDP, client.port().end(9), server.port().end(2905), Datagram.TTL);
    client.run("ip address flush dev eth0"); // So that it answers nothing.
    client.inject(Frames.sctpInit(init));
    assertThat(server.overheard()).anyMatch(Frames::isIp);
    client.overheard();
    server.inject(Frames.sctpInitAck(init));
    assertThat(client.overheard()).as("the true reply").anyMatch(Frames::isIp);
    server.inject(
        Frames.sctpInit(
            new Datagram(Kind.UDP, server.port().end(10), client.port().end(3868), Datagram.TTL)));
    return client.overheard();
  }

  private static byte[][] large(Vm from, Vm to) {
    var whole = new Datagram(Kind.UDP, from.port().end(4500), to.port().end(4500), Datagram.TTL);
    return Frames.fragments(whole, 2, 1_200);
  }

  @Test
  void aServerThatSpeaksFirstAfterBothSwitchesHaveForgottenStillNeedsItsIngressRule() {
    Vm far = site.vm("blue", "far", "10.0.1.4", "hv-1", ALL_IN, ALL_OUT);
    Connection open = pickedUpFromItsServer(far);
    far.port().allow(ALL_OUT);
    assertThat(Connection.leaking(open.ways())).isEmpty();
  }

  @Test
  @KnownBug("connection-stalls-when-both-ends-forget")
  void theClientOfAConnectionThatBothSwitchesHaveForgottenNeedsNoIngressRule() {
    Connection open =
        pickedUpFromItsServer(site.vm("blue", "far", "10.0.1.4", "hv-1", ALL_IN, ALL_OUT));
    client.port().allow(ALL_OUT);
    KnownBugs.demand(() -> assertThat(Connection.leaking(open.ways())).isEqualTo(open.ways()));
  }

  private Connection pickedUpFromItsServer(Vm far) {
    client.port().allow(ALL_IN, ALL_OUT);
    Connection open = client.connect("tcp", 45_000, far, 5432);
    Rack.SWITCHES.forEach(name -> site.rack().appctl(name, "dpctl/flush-conntrack"));
    assertThat(open.ways().reversed()).allMatch(way -> way.carries(100));
    return open;
  }

  /** One of the two fragments of a datagram from UDP port 53. */
  private static byte[] half(boolean first, Vm from, Vm to, int port) {
    var whole = new Datagram(Kind.UDP, from.port().end(53), to.port().end(port), Datagram.TTL);
    return Frames.fragments(whole, 2, 1_200)[first ? 0 : 1];
  }

  /** The user-space tracker hands out 32 fragments at a time, and the rest at its next visit. */
  @Test
  void fragmentsThatAreLeftOverFromAVisitToTheTrackerPassNoClosedGroup() {
    var udp = new Datagram(Kind.UDP, client.port().end(9), server.port().end(53), Datagram.TTL);
    client.port().allow();
    server.port().patch("'filtered':false");
    client.inject(Frames.fragments(udp, 40, 400));
    assertThat(server.overheard()).isEmpty();

    client.port().patch("'filtered':false");
    server.port().patch("'filtered':true").allow();
    client.inject(Frames.fragments(udp, 40, 400));
    assertThat(server.overheard()).isEmpty();
  }

  /**
   * Of 70, 38 are left for the next packet's visits, and get its registers. They come from a pair's
   * address, or the receiver's tracker would hold them back.
   */
  @Test
  void fragmentsThatAreLeftOverDoNotFollowAnAllowedPacket() {
    client.port().patch("'allowed_address_pairs':[{'ip':'172.16.0.0/12'}]");
    client.port().allow(Rules.out("tcp", 80));
    server.port().patch("'filtered':false");
    var behind = new Datagram.End(client.port().mac(), "172.16.0.5", 9);
    var refused = new Datagram(Kind.UDP, behind, server.port().end(53), Datagram.TTL);
    byte[] syn = new Datagram(Kind.SYN, behind, server.port().end(80), Datagram.TTL).bytes();

    client.inject(Frames.fragments(refused, 70, 400));
    client.inject(syn);

    assertThat(server.overheard()).containsExactly(HexFormat.of().formatHex(syn));
  }

  /** The first sharer's visit brings them along, and the copy for the second is made after it. */
  @Test
  void fragmentsThatAreLeftOverDoNotFollowAnotherTenantsCopiesForASharedAddress() {
    site.tenant("red");
    String pair = "'allowed_address_pairs':[{'ip':'10.0.1.100'}]";
    Vm sender = site.vm("red", "sender", "10.0.1.4", "hv-0", ALL_OUT);
    site.vm("red", "near", "10.0.1.5", "hv-0", ALL_IN).port().patch(pair);
    Vm far = site.vm("red", "far", "10.0.1.6", "hv-1");
    far.port().patch(pair + ",'filtered':false");
    client.port().allow();
    var shared = new Datagram.End("0e:74:0a:00:01:64", "10.0.1.100", 53);
    var refused = new Datagram(Kind.UDP, client.port().end(9), server.port().end(53), Datagram.TTL);
    far.overheard();

    client.inject(Frames.fragments(refused, 160, 400));
    sender.inject(new Datagram(Kind.UDP, sender.port().end(9), shared, Datagram.TTL).bytes());

    assertThat(far.overheard()).filteredOn(Frames::isIp).hasSize(1);
  }

  /** Its new sequence numbers are outside the window that the tracker remembers. */
  @Test
  void aCrashedClientsSynFromTheSamePortIsJudgedLikeAnyOther() {
    Vm far = site.vm("blue", "far", "10.0.1.4", "hv-1", Rules.in("tcp", 2049));
    Connection old = client.connect("tcp", 700, far, 2049);
    assertThat(old.backwards().carries(100)).isTrue();
    byte[] syn =
        new Datagram(Kind.SYN, client.port().end(700), far.port().end(2049), Datagram.TTL).bytes();
    far.overheard();
    client.overheard();
    client.inject(syn);
    assertThat(far.overheard()).contains(HexFormat.of().formatHex(syn));
    assertThat(client.overheard()).as("the answer that draws a reset").anyMatch(Frames::isIp);

    far.port().allow();
    far.overheard();
    client.inject(syn);
    assertThat(far.overheard()).isEmpty();
  }

  @ParameterizedTest(name = "on {0}")
  @ValueSource(strings = {"hv-0", "hv-2"})
  void aClientThatStartsAgainConnectsFromTheSamePort(String switchName) {
    Vm far = site.vm("blue", "far", "10.0.1.4", "hv-1", Rules.in("tcp", 2050));
    client.connect("tcp", 700, far, 2050);
    client.unplug();
    client.port().awaitDown();
    Vm again = site.boot(client.port().bind(switchName));
    assertThat(again.connect("tcp", 700, far, 2050).backwards().carries(100)).isTrue();
  }

  /** A veth then leaves its checksums undone, as a virtio NIC does by default. */
  @Test
  @DisabledIfSystemProperty(named = "tern.datapath", matches = "kernel")
  @KnownBug("virtio-gets-no-tcp-in-user-space")
  void aGuestThatOffloadsItsChecksumsIsHeard() {
    Vm far = site.vm("blue", "far", "10.0.1.4", "hv-1", ALL_IN);
    Connection open = client.connect("tcp", far, 22);
    assertThat(open.forwards().carries(100)).isTrue();
    client.run("ethtool -K eth0 tx on");
    var arriving = Connection.leaking(List.of(open.forwards()));
    KnownBugs.demand(() -> assertThat(arriving).hasSize(1));
  }

  /** A ping must fall into a gap of a few milliseconds, so it goes on until one has. */
  @Test
  @DisabledIfSystemProperty(named = "tern.datapath", matches = "kernel")
  @KnownBug(value = "device-change-drops-tunnel-traffic", sometimes = true)
  void aTunnelLosesNothingWhileDevicesOfItsHostComeAndGo() {
    site.takeHostsRoutes("hv-1", true);
    boolean lost;
    try {
      lost = losesAPingWhileDevicesChange();
    } finally {
      site.takeHostsRoutes("hv-1", false);
    }
    KnownBugs.demand(() -> assertThat(lost).isFalse());
  }

  private boolean losesAPingWhileDevicesChange() {
    Vm far = site.vm("blue", "far", "10.0.1.4", "hv-1", ALL_IN);
    assertThat(client.pings(far)).isTrue();
    Runnable changes =
        () -> {
          for (int round = 0; round < 30; round++) {
            far.onHypervisor("ip link add x%1$s up type veth peer y%1$s");
            far.onHypervisor("ip link delete x%s");
          }
        };
    return Waiting.until(
        Duration.ofMinutes(2),
        () -> !client.pingDuring(far.port().ip(), 1, changes).get("lost").isEmpty());
  }

  @ParameterizedTest(name = "on {0}")
  @ValueSource(strings = {"hv-0", "hv-1"})
  void aPeerMayOpenAFlowWhoseReverseWasRevoked(String switchName) {
    Vm peer = site.vm("blue", "peer", "10.0.1.4", switchName, VPN, ALL_OUT);
    Connection flow = vpnTo(peer);
    peer.port().allow(ALL_OUT);
    assertThat(Connection.leaking(List.of(flow.forwards()))).isEmpty();
    assertThat(flow.ways().reversed()).allMatch(way -> way.carries(100));

    // It is the peer's flow now, and needs both of its rules.
    client.port().allow(ALL_OUT);
    assertThat(Connection.leaking(flow.ways())).isEmpty();
    client.port().allow(VPN, ALL_OUT);
    peer.port().allow();
    assertThat(Connection.leaking(flow.ways())).isEmpty();
  }

  @Test
  void aRevokedFlowBetweenEqualPortsNeedsBothRulesOfItsReverse() {
    Vm peer = site.vm("blue", "peer", "10.0.1.4", "hv-1", VPN, ALL_OUT);
    Connection flow = vpnTo(peer);
    peer.port().allow();
    assertThat(Connection.leaking(flow.ways())).isEmpty();
    client.port().allow(ALL_OUT);
    peer.port().allow(ALL_OUT);
    assertThat(Connection.leaking(flow.ways().reversed())).isEmpty();
    assertThat(Connection.leaking(flow.ways())).isEmpty();
  }

  @Test
  @KnownBug("allowed-flow-blocked-by-revoked-reverse")
  void aPeerMayOpenAFlowWhoseOpenerMayNoLongerSend() {
    Connection flow = vpnTo(site.vm("blue", "peer", "10.0.1.4", "hv-1", VPN, ALL_OUT));
    client.port().allow(VPN);
    KnownBugs.demand(() -> assertThat(Connection.leaking(List.of(flow.backwards()))).hasSize(1));
  }

  /** A flow between equal ports, which either end could have opened. */
  private Connection vpnTo(Vm peer) {
    client.port().allow(VPN, ALL_OUT);
    Connection flow = client.connect("udp", 51_820, peer, 51_820);
    assertThat(flow.backwards().carries(100)).isTrue();
    return flow;
  }

  @ParameterizedTest(name = "on {0}")
  @ValueSource(strings = {"hv-0", "hv-1"})
  void whoeverSendsTooMuchForAnotherNetworkIsToldOrHasItCutUp(String switchName) {
    Vm narrow = narrow(switchName, Rules.PINGS_IN);
    client.run("sysctl -w net.ipv4.ip_no_pmtu_disc=1");
    assertThat(List.of(1_272, 1_273, 1_400, 3_000))
        .allMatch(bytes -> client.pings(narrow.port().ip(), bytes));
    assertThat(client.run("ip route get 10.0.2.2")).doesNotContain("mtu");

    client.run("sysctl -w net.ipv4.ip_no_pmtu_disc=0");
    site.rack().call("ping", client.device(), "10.0.2.2", 1_400, 0.1);
    Site.await("it is told", () -> client.run("ip route get 10.0.2.2").contains("mtu 1300"));
    assertThat(client.pings(narrow.port().ip(), 1_400)).isTrue();
  }

  @Test
  void aServerThatAnswersWithTooMuchForAnotherNetworkIsTold() {
    Vm wide = site.vm("blue", "wide", "10.0.1.4", "hv-0", Rules.in("udp", 53));
    Connection flow = narrow("hv-1", ALL_OUT).connect("udp", wide, 53);
    flow.backwards().say(1_400);
    Site.await("it is told", () -> wide.run("ip route get 10.0.2.2").contains("mtu 1300"));
  }

  @Test
  void anErrorThatAnApplianceCausesMeetsItsReceiversGroups() {
    Vm appliance = site.vm("blue", "appliance", "10.0.1.9", "hv-0", ALL_OUT);
    appliance.port().patch("'allowed_address_pairs':[{'ip':'0.0.0.0/0'}]");
    Vm narrow = narrow("hv-1", ALL_IN);
    client.connect("udp", 4_000, narrow, 53);
    client.port().allow();
    var large =
        new Datagram(
            Kind.UDP,
            client.port().end(4_000).withMac(appliance.port().mac()),
            narrow.port().end(53).withMac("02:74:72:00:00:00"),
            Datagram.TTL);
    client.overheard();
    appliance.inject(Frames.unsplittable(large, 1_400));
    assertThat(
            Waiting.until(
                Duration.ofSeconds(1), () -> client.overheard().stream().anyMatch(Frames::isIp)))
        .isFalse();

    client.port().allow(ALL_OUT);
    appliance.inject(Frames.unsplittable(large, 1_400));
    Site.await("an allowed one comes", () -> client.overheard().stream().anyMatch(Frames::isIp));
  }

  @Test
  void whatIsCutUpForAnotherNetworkMeetsBothPortsGroups() {
    Vm narrow = narrow("hv-0", Rules.in("udp", 53));
    client.run("sysctl -w net.ipv4.ip_no_pmtu_disc=1");
    Connection allowed = client.connect("udp", narrow, 53);
    assertThat(allowed.ways()).allMatch(way -> way.carries(1_400));
    narrow.overheard();
    client.unusedUdp(narrow, 54).forwards().say(1_400);
    client.port().allow();
    allowed.forwards().say(1_400);
    assertThat(narrow.overheard()).noneMatch(Frames::isIp);
  }

  @Test
  void fragmentsForAWiderNetworkNeedNoAgent() {
    Vm narrow = narrow("hv-0", ALL_OUT);
    Vm wide = site.vm("blue", "wide", "10.0.1.4", "hv-0", Rules.in("udp", 53));
    Connection flow = narrow.connect("udp", wide, 53);
    site.signalAgent("hv-0", "STOP");
    try {
      assertThat(flow.forwards().carries(3_000)).isTrue();
    } finally {
      site.signalAgent("hv-0", "CONT");
    }
  }

  /** A guest on a network with an MTU of 1,300. */
  private Vm narrow(String switchName, String... rules) {
    site.install("{'op':'patch','kind':'network','tenant':'blue','name':'b','mtu':1300}");
    Vm narrow = site.vm("blue", "narrow", "10.0.2.2", switchName, rules);
    narrow.run("ip link set eth0 mtu 1300");
    return narrow;
  }

  @Test
  @KnownBug("connection-stalls-when-both-ends-forget")
  void aServerReachesItsClientAfterBothSwitchesHaveForgotten() {
    Vm far = site.vm("blue", "far", "10.0.1.4", "hv-1", Rules.in("udp", 53));
    Connection flow = client.connect("udp", far, 53);
    Rack.SWITCHES.forEach(name -> site.rack().appctl(name, "dpctl/flush-conntrack"));
    KnownBugs.demand(() -> assertThat(Connection.leaking(List.of(flow.backwards()))).hasSize(1));
  }

  @Test
  void aClientsSourcePortsShareOneCachedVerdict() {
    server.overheard();
    IntStream.range(0, 40).forEach(i -> client.inject(udp(20_000 + i, 53)));
    assertThat(server.overheard()).hasSize(40);
    assertThat(site.rack().appctl("hv-0", "dpctl/dump-flows").lines()).hasSizeBetween(1, 20);
  }

  private byte[] udp(int source, int service) {
    return new Datagram(
            Kind.UDP, client.port().end(source), server.port().end(service), Datagram.TTL)
        .bytes();
  }
}
