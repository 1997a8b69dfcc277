package dev.tern.system.stacks;

import static dev.tern.system.stacks.Outside.FAR;
import static dev.tern.system.stacks.Outside.FLOATING;
import static dev.tern.system.stacks.Outside.ROUTER;
import static dev.tern.system.stacks.Rules.ALL_IN;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static dev.tern.system.stacks.Rules.PINGS_IN;
import static dev.tern.system.stacks.Rules.in;
import static dev.tern.system.stacks.Site.PATIENCE_SECONDS;
import static dev.tern.system.stacks.Site.UNTIL_OVERTAKEN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.Waiting;
import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import dev.tern.system.packets.Datagram;
import dev.tern.system.packets.Datagram.End;
import dev.tern.system.packets.Datagram.Kind;
import dev.tern.system.packets.Oddity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What crosses a gateway, and what must not, as ports come and go and lose rules. */
@RealStacks
class GatewayTest extends AtAGateway {
  @Test
  void aTaggedFrameGoesNowhere() {
    Vm vm = reachingOut("hv-0", ALL_OUT);
    Vm peer = site.vm("red", "peer", "10.0.1.3", "hv-1", ALL_IN);
    for (End to : List.of(far(80), peer.port().end(80))) {
      vm.inject(Oddity.VLAN_TAG.of(packet(Kind.SYN, vm.port().end(9), to)));
    }
    assertThat(outside.overheard()).isEmpty();
    assertThat(peer.overheard()).isEmpty();
  }

  @Test
  void fragmentsBetweenFloatingIpsNeedNotFitTheExternalNetwork() {
    outside.open("['hv-1'],'mtu':1400");
    Connection flow = betweenFloatingIps(site.vm("red", "vm", "10.0.1.2", "hv-0", ALL_OUT));
    assertThat(flow.ways()).allMatch(way -> way.carries(3_000));
  }

  @Test
  void anAnswerLeavesThroughTheRouterOnlyIfItCouldOpenTheFlow() {
    Vm vm = reachingOut("hv-0", in("udp", 53), ALL_OUT);
    End client = Outside.as("198.51.100.8", 9_000);
    floatAndReach(vm, packet(Kind.UDP, client, Outside.floating(53)).bytes());
    byte[] answer = packet(Kind.UDP, vm.port().end(53), client.withMac(GATEWAY_MAC)).bytes();
    vm.port()
        .allow(
            in("udp", 53), "{'direction':'egress','protocol':'udp','port_min':0,'port_max':1023}");
    site.install("{'op':'delete','kind':'floating_ip','tenant':'red','name':'f'}");
    outside.overheard();
    vm.inject(answer);
    assertThat(outside.overheard()).isEmpty();

    vm.port().allow(in("udp", 53), ALL_OUT);
    vm.inject(answer);
    assertThat(outside.overheard()).hasSize(1);
    vm.port().allow(in("udp", 53));
    vm.inject(answer);
    assertThat(outside.overheard()).isEmpty();
  }

  @Test
  void aNewPortGetsNoRepliesThatWereForItsAddressesLastHolder() {
    Vm old = reachingOut("hv-0", ALL_OUT);
    Connection flow = outside.from(old, "udp", ROUTER);
    assertThat(flow.ways()).allMatch(way -> way.carries(100));
    old.port().delete();
    Vm heir = site.vm("red", "heir", "10.0.1.2", "hv-2", ALL_OUT);
    flow.backwards().say(100);
    assertThat(heir.overheard()).isEmpty();
    assertThat(outside.from(heir, "udp", ROUTER).ways()).allMatch(way -> way.carries(100));
  }

  @Test
  void aNewPortGetsNoRepliesThatWereForItsAddressPairsLastHolder() {
    String pair = "'allowed_address_pairs':[{'ip':'10.0.1.100'}]";
    Vm old = reachingOut("hv-0", ALL_OUT);
    old.port().patch(pair);
    End silent = new End(GATEWAY_MAC, "198.51.100.8", 53);
    old.inject(packet(Kind.UDP, new End(old.port().mac(), "10.0.1.100", 5353), silent).bytes());
    byte[] reply = packet(Kind.UDP, Outside.as(silent.ip(), 53), Outside.router(5353)).bytes();
    old.overheard();
    outside.inject(reply);
    assertThat(old.overheard()).anyMatch(Frames::isIp);

    old.port().delete();
    Vm heir = site.vm("red", "heir", "10.0.1.3", "hv-2", ALL_OUT);
    heir.port().patch(pair);
    outside.inject(reply);
    assertThat(heir.overheard()).isEmpty();
  }

  /** With zeros where ports would be, the kernel reads GRE as plain. */
  @ParameterizedTest(name = "protocol {0}")
  @ValueSource(ints = {47, 50, 150})
  void onlyAFloatingIpCarriesAProtocolWithNoPorts(int protocol) {
    Vm first = floating(ALL_OUT);
    new Talk(
            RawFlow.outward(protocol, first, 0, outside, 0),
            RawFlow.inward(protocol, outside, 0, first, Outside.floating(0)))
        .isOpen();

    Vm second = silent("second", "10.0.1.3", "hv-2", ALL_IN, ALL_OUT);
    assertThat(RawFlow.outward(17, second, 500, outside, 500).arrives(1)).isTrue();
    RawFlow asks = RawFlow.outward(protocol, second, 0, outside, 0);
    assertThat(asks.passes()).isFalse();
    assertThat(asks.fragmentsPassing()).isZero();
    assertThat(RawFlow.inward(protocol, outside, 0, second, Outside.router(0)).passes()).isFalse();
  }

  /** Release 0.7.0 made such entries, and the host's packets keep them alive. */
  @Test
  void anOldEntryLetsNothingWithNoPortsInAtARoutersAddress() {
    Vm vm = silent("vm", "10.0.1.2", "hv-0", ALL_OUT);
    assertThat(RawFlow.outward(17, vm, 9, outside, 9).arrives(1)).isTrue();
    Matcher entry =
        Pattern.compile("dst=" + ROUTER + ",sport=9,dport=9\\),.*?(zone=\\d+)")
            .matcher(site.rack().appctl("hv-1", "dpctl/dump-conntrack"));
    assertThat(entry.find()).isTrue();
    for (int protocol : List.of(17, 50)) {
      Datagram sent = RawFlow.outward(protocol, vm, 1, outside, 1).datagram();
      site.shell(
          "hv-1",
          "ovs-ofctl -O OpenFlow15 packet-out br-int 'packet=%s,actions=ct(commit,%s,nat(src=%s))'"
              .formatted(hex(Frames.as(protocol, sent, 32, 1)[0]), entry.group(1), ROUTER));
    }
    assertThat(RawFlow.inward(17, outside, 1, vm, Outside.router(1)).arrives(1)).isTrue();
    assertThat(RawFlow.inward(50, outside, 1, vm, Outside.router(1)).passes()).isFalse();
  }

  @Test
  @KnownBug("protocol-58-in-ipv4-passes-no-group")
  void ipv4WithTheNumberOfIcmpv6LeavesByAFloatingIp() {
    demandThatItLeaves(58);
  }

  @Test
  @EnabledIfSystemProperty(named = "tern.datapath", matches = "kernel")
  @KnownBug("kernel-loses-udp-lite")
  void udpLiteLeavesByAFloatingIp() {
    demandThatItLeaves(136);
  }

  private static void demandThatItLeaves(int protocol) {
    Vm vm = floating(ALL_OUT);
    assertThat(RawFlow.outward(57, vm, 9, outside, 53).arrives(1)).isTrue();
    KnownBugs.demand(
        () -> assertThat(RawFlow.outward(protocol, vm, 9, outside, 53).passes()).isTrue());
  }

  /** Routing and measuring leave an MTU in the register from which groups read a port. */
  @Test
  void aRuleForThePortThatEqualsTheMtuAllowsNoOther() {
    String[] likeTheMtu = {
      in("udp", Vm.MTU), in("tcp", Vm.MTU), Rules.out("udp", Vm.MTU), Rules.out("tcp", Vm.MTU)
    };
    Vm vm = floating(ALL_IN, ALL_OUT);
    Vm peer = silent("peer", "10.0.2.2", "hv-1", ALL_IN, ALL_OUT);
    vm.migrate("hv-1");
    vm.port().allow(likeTheMtu);
    for (int protocol : List.of(6, 17)) {
      Talk.fromOutside(protocol, outside, vm).isShut();
      new Talk(
              RawFlow.routed(protocol, peer, 9, vm, "10.0.1.2", 53),
              RawFlow.routed(protocol, vm, 53, peer, "10.0.2.2", 9))
          .isShut();
      assertThat(RawFlow.routed(protocol, peer, 9, vm, "10.0.1.2", Vm.MTU).arrives(1)).isTrue();
    }
  }

  @Test
  void nothingComesInFromOneOfTheRoutersOwnAddresses() {
    Vm web = site.vm("red", "web", "10.0.1.2", "hv-0", Rules.allInFrom("10.0.2.0/24"));
    outside.floatTo("web");
    outside.inject(packet(Kind.UDP, Outside.as("10.0.2.2", 9), Outside.floating(53)).bytes());
    assertThat(web.overheard()).isEmpty();
  }

  @Test
  void anAnswerToTheOutsideOpensNoPortInside() {
    Vm web = site.vm("red", "web", "10.0.1.2", "hv-0", in("udp", 53));
    Vm closed = site.vm("red", "closed", "10.0.1.3", "hv-2", ALL_OUT);
    web.run("ip address flush dev eth0"); // So that it answers nothing.
    outside.floatTo("web");
    outside.inject(packet(Kind.UDP, Outside.as(FAR, 9), Outside.floating(53)).bytes());
    assertThat(web.overheard()).hasSize(1);
    web.inject(packet(Kind.UDP, web.port().end(53), far(9).withMac(closed.port().mac())).bytes());
    assertThat(closed.overheard()).isEmpty();
  }

  @Test
  void aFloatingIpLetsNothingInOnceTheWayOutIsGone() {
    Vm vm = site.vm("red", "vm", "10.0.1.2", "hv-0", PINGS_IN);
    outside.floatTo("vm");
    assertThat(outside.pings(FLOATING, 56, PATIENCE_SECONDS)).isTrue();
    site.install(
        "{'op':'patch','kind':'router','tenant':'red','name':'r','external_network':null}");
    vm.overheard();
    outside.pings(FLOATING, 56, UNTIL_OVERTAKEN);
    assertThat(vm.overheard()).noneMatch(Frames::isIp);
  }

  @Test
  void nothingLeavesForATunnelsPort() {
    Vm vm = reachingOut("hv-0", ALL_IN, ALL_OUT);
    Datagram toTunnel = packet(Kind.UDP, vm.port().end(9), far(6081));
    vm.inject(toTunnel.bytes());
    vm.inject(Frames.fragments(toTunnel, 2, 1_200));
    outside.floatTo("vm");
    outside.inject(packet(Kind.UDP, Outside.as(FAR, 6081), Outside.floating(9)).bytes());
    vm.inject(toTunnel.bytes());
    vm.inject(Frames.fragments(toTunnel, 2, 1_200));
    assertThat(outside.overheard()).noneMatch(Frames::hasUdpHeader);

    vm.inject(Frames.fragments(packet(Kind.UDP, vm.port().end(9), far(6082)), 2, 1_200));
    assertThat(outside.overheard()).anyMatch(Frames::hasUdpHeader);
  }

  @Test
  void aGuestOnItsGatewayReachesItsOwnFloatingIp() {
    Vm vm = site.vm("red", "vm", "10.0.1.2", "hv-1", PINGS_IN, ALL_OUT);
    outside.floatTo("vm");
    assertThat(vm.pings(FLOATING, 56)).isTrue();
  }

  @Test
  void anUnfilteredSharerOnTheGatewayGetsAllFragmentsBesideAFilteredOne() {
    String pair = "'allowed_address_pairs':[{'ip':'10.0.1.100'}]";
    silent("other", "10.0.1.3", "hv-1", ALL_OUT).port().patch(pair);
    Vm vm = reachingOut("hv-1", ALL_OUT);
    vm.port().patch("'filtered':false," + pair);
    var shared = new End(vm.port().mac(), "10.0.1.100", 45_000);
    vm.inject(packet(Kind.UDP, shared, new End(GATEWAY_MAC, "198.51.100.8", 9)).bytes());
    Site.await("it has left", () -> !outside.overheard().isEmpty());
    vm.overheard();

    Datagram answer = packet(Kind.UDP, Outside.as("198.51.100.8", 9), Outside.router(45_000));
    List.of(Frames.unevenly(answer, 1_480, 520)).forEach(outside::inject);

    var bytes = new AtomicInteger();
    Site.await(
        "all of it has come",
        () ->
            bytes.addAndGet(
                    vm.overheard().stream()
                        .filter(Frames::isIp)
                        .mapToInt(frame -> frame.length() / 2 - 34)
                        .sum())
                == 2_000);
  }

  @Test
  void anAddressOfAFurtherRangeLeavesByThatRangesRouter() {
    Vm vm = site.vm("red", "vm", "10.0.1.2", "hv-0", ALL_IN, ALL_OUT);
    Vm other = site.vm("red", "other", "10.0.1.3", "hv-2", ALL_OUT);
    outside.run("ip address replace 192.0.2.9/24 dev eth0");
    site.install(
        """
        {'op':'patch','kind':'external_network','name':'public','ranges':[{'cidr':'192.0.2.0/24','gateway_ip':'192.0.2.9'}]},
        {'op':'put','kind':'floating_ip','tenant':'red','name':'f','external_network':'public','ip':'192.0.2.30','port':'vm'}
        """);

    assertThat(List.of(vm, other)).allMatch(each -> each.pings(FAR, 56));
    assertThat(outside.pings("192.0.2.30", 56, Site.PATIENCE_SECONDS)).isTrue();
    assertThat(other.pings("192.0.2.30", 56)).isTrue();
    assertThat(site.shell("hv-1", "ovs-ofctl dump-flows br-int table=243"))
        .contains("reg8=0xc0000209");
    assertThat(site.cluster().cli("addresses", "public", "--status", "used").ok().out())
        .containsPattern("192.0.2.30 +used +red +floating_ip +f")
        .contains("4 used");
    assertThat(site.cluster().cli("trace", "red/vm", "--from", FAR, "--tcp", "22").ok().out())
        .contains("delivered: it reaches port vm", "leaves for the outside, from 192.0.2.30");
  }

  @Test
  void countsAreExactAndOutlastWhatTheTenantDoesAndTheAgent() throws IOException {
    site.rack().attachWith("hv-1", "--limits-only", "--metrics", "127.0.0.1:9472");
    Vm vm = silent("vm", "10.0.1.2", "hv-1", ALL_IN);
    outside.floatTo("vm");
    Talk talk = Talk.fromOutside(17, outside, vm);
    awaitCounts(vm, 0, 0);
    talk.isOpen();

    site.install("{'op':'delete','kind':'floating_ip','tenant':'red','name':'f'}");
    vm.port().patch("'enabled':false");
    vm.unplug();
    vm.port().patch("'enabled':true");
    vm.plug();
    outside.floatTo("vm");
    site.withoutAgent("hv-1", talk::isOpen);
    assertThat(talk.asks().arrives(1)).isTrue();

    awaitCounts(vm, 2, 3);
    site.rack().attachWith("hv-1", "--limits-only", "--metrics", "none");
  }

  @Test
  @DisabledIfSystemProperty(named = "tern.datapath", matches = "kernel")
  void aFragmentThatIsCutForAnUnfilteredPortCountsOnce() {
    site.rack().attachWith("hv-1", "--limits-only", "--metrics", "127.0.0.1:9472");
    Vm vm = silent("vm", "10.0.1.2", "hv-1");
    vm.port().patch("'filtered':false");
    outside.floatTo("vm");
    site.install("{'op':'patch','kind':'network','tenant':'red','name':'a','mtu':600}");
    String line = "tern_port_received_packets_total{iface_id=\"" + vm.port().label() + "\"} ";
    Site.await("it counts", () -> metricsPage().contains(line + "0.0"));
    assertThat(Talk.fromOutside(17, outside, vm).asks().fragmentsPassing()).isEqualTo(6);
    site.forgetCachedVerdicts();
    Site.await("three fragments are counted", () -> metricsPage().contains(line + "3.0"));
    site.rack().attachWith("hv-1", "--limits-only", "--metrics", "none");
  }

  private static void awaitCounts(Vm vm, int sent, int received) throws IOException {
    List<String> lines =
        Stream.of(
                "tern_port_%s_total{iface_id=\"" + vm.port().label() + "\"} %d.0",
                "tern_outside_%s_total{external_network=\"public\",ip=\""
                    + Outside.FLOATING
                    + "\"} %d.0")
            .flatMap(
                line ->
                    Stream.of(
                        line.formatted("sent_packets", sent),
                        line.formatted("sent_bytes", 634 * sent),
                        line.formatted("received_packets", received),
                        line.formatted("received_bytes", 634 * received)))
            .toList();
    Waiting.until(Duration.ofMinutes(1), () -> metricsPage().lines().toList().containsAll(lines));
    String page = metricsPage();
    assertThat(page.lines()).containsAll(lines);
    String manual =
        Files.readString(Path.of(System.getProperty("tern.root"), "docs/monitoring.md"));
    assertThat(Pattern.compile("\\btern_(port|outside)_\\w+").matcher(manual).results())
        .isNotEmpty()
        .allSatisfy(name -> assertThat(page).contains(name.group() + "{"));
  }

  @Test
  void aGuestOnItsGatewayGetsFragmentsThatHaveToBeCut() {
    site.vm("red", "vm", "10.0.1.2", "hv-1", PINGS_IN);
    outside.floatTo("vm");
    assertThat(outside.pings(FLOATING, 56, PATIENCE_SECONDS)).isTrue();
    assertThat(List.of(1_600, 4_000))
        .allMatch(bytes -> outside.pings(FLOATING, bytes, PATIENCE_SECONDS));
  }

  @Test
  @DisabledIfSystemProperty(
      named = "tern.datapath",
      matches = "kernel",
      disabledReason = "the kernel joins fragments, and does not ask the agent")
  void fragmentsFromOutsideCountAgainstTheOutsideAddress() {
    site.vm("red", "vm", "10.0.1.2", "hv-1");
    outside.floatTo("vm");
    byte[][] fragments =
        Frames.fragments(packet(Kind.UDP, Outside.as(FAR, 9), Outside.floating(9)), 2, 800);
    String zone =
        find("table_id=60,.*reg8=0xcb00711e.*?set_field:0x\\w*(\\w{4})\\w{4}->xreg1").orElseThrow();
    // Each question for the agent passes this table, with the asker whose allowance it is to use.
    String count =
        "ovs-ofctl add-flow br-int priority=%d,table=245,reg9=0x400/0xf00,%sactions=drop";
    site.shell("hv-1", count.formatted(8, ""));
    site.shell("hv-1", count.formatted(9, "reg3=0x" + zone + "0000/0xffff0000,"));
    try {
      site.forgetCachedVerdicts();
      Stream.of(fragments).forEach(outside::inject);
      Site.await(
          "each has asked as it entered, and for the port",
          () -> questionsAt(8) + questionsAt(9) >= 2 * fragments.length);
      assertThat(questionsAt(8)).as("in another's name").isZero();
    } finally {
      site.shell("hv-1", "ovs-ofctl del-flows br-int table=245,reg9=0x400/0xf00");
    }
  }

  private static int questionsAt(int priority) {
    site.forgetCachedVerdicts();
    String rule = "table_id=245,.*n_packets=(\\d+),.* priority=" + priority + ",";
    return Integer.parseInt(find(rule).orElseThrow());
  }

  private static Optional<String> find(String pattern) {
    String rules = site.rack().appctl("hv-1", "bridge/dump-flows", "br-int");
    return Pattern.compile(pattern).matcher(rules).results().map(each -> each.group(1)).findAny();
  }

  @Test
  void aStrayAckFromOutsideEndsNoOpenConnection() {
    Vm vm = reachingOut("hv-0", ALL_OUT);
    Connection open =
        outside
            .connection(
                "tcp", vm.device(), ROUTER, 41_000, Outside.MACHINE, FAR, 443, PATIENCE_SECONDS)
            .orElseThrow();
    assertThat(open.ways()).allMatch(way -> way.carries(100));
    outside.inject(packet(Kind.ACK, Outside.as(FAR, 443), Outside.router(41_000)).bytes());
    assertThat(open.ways().reversed()).allMatch(way -> way.carries(100));
  }
}
