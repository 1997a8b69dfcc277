package dev.tern.system.stacks;

import static dev.tern.system.stacks.Outside.FAR;
import static dev.tern.system.stacks.Outside.FLOATING;
import static dev.tern.system.stacks.Outside.ROUTER;
import static dev.tern.system.stacks.Rules.ALL_IN;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static dev.tern.system.stacks.Rules.PINGS_IN;
import static dev.tern.system.stacks.Rules.in;
import static dev.tern.system.stacks.Site.PATIENCE_SECONDS;
import static dev.tern.system.stacks.Site.SILENCE_SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import dev.tern.system.Rack;
import dev.tern.system.packets.Datagram;
import dev.tern.system.packets.Datagram.End;
import dev.tern.system.packets.Datagram.Kind;
import dev.tern.system.packets.Oddity;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What crosses a gateway, and what must not, as ports come and go, migrate and lose rules. */
@RealStacks
class GatewayTest {
  private static final String GATEWAY_MAC = "02:74:72:00:00:00";
  private static final String SSH = in("tcp", 22);

  @RegisterExtension static final Site site = new Site();

  private static final Outside outside = new Outside(site);

  @BeforeAll
  static void addOutside() {
    outside.build();
  }

  @BeforeEach
  void makeTenant() {
    site.tenant("red");
    outside.open("['hv-1']");
  }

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

  @ParameterizedTest(name = "it speaks before the revocation: {0}")
  @ValueSource(booleans = {true, false})
  void aRevokedConnectionFromOutsideStopsAfterAMigration(boolean speaks) {
    Vm vm = site.vm("red", "vm", "10.0.1.2", "hv-0", SSH, ALL_OUT);
    Connection open = session(vm);
    vm.migrate("hv-2");
    if (speaks) {
      assertThat(open.ways().reversed()).allMatch(way -> way.carries(100));
    }
    vm.port().allow(ALL_OUT);
    assertThat(Connection.leaking(List.of(open.backwards()))).isEmpty();
    assertThat(Connection.leaking(open.ways())).isEmpty();
  }

  @Test
  void aRevokedConnectionStopsThatWasOpenedInTheMiddleOfAMigration() {
    Vm vm = site.migrant(site.port("red", "vm", "10.0.1.2", SSH, ALL_OUT).bind("hv-0"));
    arrive(vm, "hv-2");
    Connection open = session(vm);
    vm.port().bind("hv-2");
    assertThat(open.ways().reversed()).allMatch(way -> way.carries(100));
    vm.port().allow(ALL_OUT);
    assertThat(Connection.leaking(open.ways())).isEmpty();
  }

  @Test
  void aConnectionFromOutsideSurvivesAFailoverAndThenAMigration() {
    Vm vm = site.vm("red", "vm", "10.0.1.2", "hv-0", SSH);
    Connection open = session(vm);
    outside.open("['hv-2']");
    assertThat(open.ways().reversed()).allMatch(way -> way.carries(100));
    vm.migrate("hv-1");
    assertThat(open.ways()).allMatch(way -> way.carries(100));
  }

  @ParameterizedTest(name = "on to {0}")
  @ValueSource(strings = {"hv-1", "hv-2"})
  void aServerThatHasMigratedGoesOnInFragmentsUntilItsRuleIsRevoked(String destination) {
    Vm vm = reachingOut("hv-0", in("udp", 53), ALL_OUT);
    End client = Outside.as("198.51.100.8", 9);
    floatAndReach(vm, packet(Kind.UDP, client, Outside.floating(53)).bytes());
    Datagram answer = packet(Kind.UDP, vm.port().end(53), client.withMac(GATEWAY_MAC));
    byte[][] large = Frames.fragments(answer, 3, 1_200);
    byte[][] backwards = {large[2], large[1], large[0]};
    vm.inject(answer.bytes());
    vm.migrate(destination);
    for (byte[][] order : List.of(large, backwards)) {
      outside.overheard();
      vm.inject(order);
      assertThat(outside.overheard()).hasSize(large.length);
    }

    vm.port().allow(in("udp", 54), ALL_OUT);
    for (byte[][] order : List.of(large, backwards)) {
      vm.inject(order);
      assertThat(outside.overheard()).isEmpty();
    }
  }

  @ParameterizedTest(name = "the client is on {0}")
  @ValueSource(strings = {"hv-0", "hv-1"})
  void aRevokedFlowBetweenFloatingIpsStaysShutWhenItsClientAndTheGatewayForget(String switchName) {
    Vm client = site.vm("red", "vm", "10.0.1.2", switchName, ALL_IN, ALL_OUT);
    Connection flow = betweenFloatingIps(client);
    client.port().allow(ALL_IN);
    forget(switchName, "hv-1");
    for (Connection.Way way : List.of(flow.backwards(), flow.forwards(), flow.backwards())) {
      assertThat(Connection.leaking(List.of(way))).isEmpty();
    }
  }

  @Test
  void anAllowedFlowBetweenFloatingIpsGoesOnWhenItsClientAndTheGatewayForget() {
    Vm client = site.vm("red", "vm", "10.0.1.2", "hv-0", ALL_OUT);
    Connection flow = betweenFloatingIps(client);
    forget("hv-1");
    assertThat(flow.backwards().carries(100)).as("to a client that remembers").isTrue();
    assertThat(flow.backwards().carries(3_000)).as("in fragments").isTrue();
    forget("hv-0", "hv-1");
    assertThat(Connection.leaking(List.of(flow.backwards()))).as("to a closed port").isEmpty();

    client.port().allow(ALL_IN, ALL_OUT);
    assertThat(flow.ways().reversed()).allMatch(way -> way.carries(100));
    client.port().allow(ALL_IN);
    assertThat(Connection.leaking(flow.ways())).isEmpty();
  }

  @Test
  void fragmentsBetweenFloatingIpsNeedNotFitTheExternalNetwork() {
    outside.open("['hv-1'],'mtu':1400");
    Connection flow = betweenFloatingIps(site.vm("red", "vm", "10.0.1.2", "hv-0", ALL_OUT));
    assertThat(flow.ways()).allMatch(way -> way.carries(3_000));
  }

  @Test
  void aServerThatAnswersWithTooMuchForTheExternalNetworkIsTold() {
    assertThat(answersWithTooMuch(ALL_IN, 25).carries(8_000)).isTrue();
  }

  @Test
  void aServerThatIsLetInByPortIsToldToo() {
    assertThat(answersWithTooMuch(in("tcp", 26), 26).carries(8_000)).isTrue();
  }

  @Test
  void anErrorForAServerIsJudgedAsItsConnectionNotAsItsSender() {
    String rule = "{'direction':'ingress','protocol':'udp','port_min':53,'remote_cidr':'%s/32'}";
    End client = Outside.as("198.51.100.8", 9);
    Vm vm = reachingOut("hv-0", rule.formatted(client.ip()), ALL_OUT);
    floatAndReach(vm, packet(Kind.UDP, client, Outside.floating(53)).bytes());
    vm.inject(packet(Kind.UDP, vm.port().end(53), client.withMac(GATEWAY_MAC)).bytes());
    byte[] error =
        packet(Kind.UDP, Outside.floating(53), client).refusalBy(Outside.as(Outside.UPSTREAM, 0));
    for (String other :
        List.of(
            in("udp", 54),
            in("udp", 9),
            in("tcp", 53),
            PINGS_IN,
            Rules.allInFrom(Outside.UPSTREAM + "/32"))) {
      vm.port().allow(other, ALL_OUT);
      vm.overheard();
      outside.inject(error);
      assertThat(vm.overheard()).as(other).noneMatch(Frames::isIp);
    }
    vm.port().allow(rule.formatted(client.ip()));
    outside.inject(error);
    assertThat(vm.overheard()).anyMatch(Frames::isIp);
  }

  @ParameterizedTest(name = "the client's switch learns the flow from a reply: {0}")
  @ValueSource(booleans = {false, true})
  void errorsPassBothWaysBetweenNarrowRulesUntilEitherIsRevoked(boolean forgets) {
    String out = Rules.out("udp", 53);
    Vm client = site.vm("red", "client", "10.0.1.2", "hv-0", out);
    Vm server = site.vm("red", "server", "10.0.1.3", "hv-2", in("udp", 53));
    server.port().patch("'filtered':false");
    Connection flow = client.connect("udp", 4_000, server, 53);
    assertThat(flow.backwards().carries(100)).isTrue();
    server.port().patch("'filtered':true");
    if (forgets) {
      forget("hv-0");
    }
    assertThat(flow.ways().reversed()).allMatch(way -> way.carries(100));
    Datagram ask = packet(Kind.UDP, client.port().end(4_000), server.port().end(53));
    Supplier<List<Vm>> told =
        () -> {
          List.of(client, server).forEach(Vm::overheard);
          client.inject(ask.reply().refusal());
          server.inject(ask.refusal());
          return Stream.of(client, server)
              .filter(vm -> vm.overheard().stream().anyMatch(Frames::isIp))
              .toList();
        };
    assertThat(told.get()).containsExactly(client, server);

    client.port().allow(Rules.out("udp", 4_000), in("udp", 4_000), in("udp", 53));
    assertThat(told.get()).isEmpty();
    client.port().allow(out);
    server.port().allow(in("udp", 4_000), ALL_OUT);
    assertThat(told.get()).isEmpty();
  }

  private static Connection.Way answersWithTooMuch(String rule, int service) {
    outside.open("['hv-1'],'mtu':1300");
    Vm vm = site.vm("red", "vm", "10.0.1.2", "hv-0", rule);
    outside.floatTo("vm");
    return outside.enter(vm, FLOATING, service, PATIENCE_SECONDS).orElseThrow().backwards();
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

  /** A working flow to a server on hv-2 that may only answer. */
  private static Connection betweenFloatingIps(Vm client) {
    Vm server = site.vm("red", "server", "10.0.2.2", "hv-2", in("udp", 53));
    String ip = "203.0.113.31";
    outside.floatTo("vm");
    site.install(
        "{'op':'put','kind':'floating_ip','tenant':'red','name':'g','external_network':'public','ip':'%s','port':'server'}"
            .formatted(ip));
    Connection flow =
        outside
            .connection("udp", client.device(), FLOATING, 0, server.device(), ip, 53, 0)
            .orElseThrow();
    assertThat(flow.ways()).allMatch(way -> way.carries(100));
    return flow;
  }

  private static void forget(String... switchNames) {
    Stream.of(switchNames).forEach(name -> site.rack().appctl(name, "dpctl/flush-conntrack"));
  }

  @Test
  void repliesInFragmentsTellANewGatewayWhoOpenedTheFlow() {
    Vm vm = site.vm("red", "vm", "10.0.1.2", "hv-0", in("udp", 53), ALL_OUT);
    End client = Outside.as("198.51.100.8", 9);
    byte[] ask = packet(Kind.UDP, client, Outside.floating(53)).bytes();
    floatAndReach(vm, ask);
    outside.open("['hv-2']");
    Site.await("the address has moved", () -> vm.pings(FAR, 56));
    vm.inject(
        Frames.fragments(
            packet(Kind.UDP, vm.port().end(53), client.withMac(GATEWAY_MAC)), 2, 1_200));
    vm.port().allow(ALL_OUT);
    vm.migrate("hv-1");
    vm.overheard();
    outside.inject(ask);
    assertThat(vm.overheard()).noneMatch(Frames::isIp);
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

  @Test
  void nothingComesInFromOneOfTheRoutersOwnAddresses() {
    Vm web = site.vm("red", "web", "10.0.1.2", "hv-0", Rules.allInFrom("10.0.2.0/24"));
    outside.floatTo("web");
    outside.inject(packet(Kind.UDP, Outside.as("10.0.2.2", 9), Outside.floating(53)).bytes());
    assertThat(web.overheard()).isEmpty();
  }

  @Test
  void anErrorComesInFromARouterWhoseAddressIsAlsoUsedInside() {
    Vm vm = reachingOut("hv-0", ALL_OUT);
    outside.floatTo("vm");
    vm.inject(packet(Kind.UDP, vm.port().end(9), far(53)).bytes());
    vm.overheard();
    outside.inject(
        packet(Kind.UDP, Outside.floating(9), far(53)).refusalBy(Outside.as("10.0.2.9", 0)));
    assertThat(vm.overheard()).anyMatch(Frames::isIp);
  }

  @Test
  void anAppliancesErrorsReachBothEndsAndCutNoConnection() {
    Vm vm = reachingOut("hv-0", ALL_OUT);
    Vm appliance = site.vm("red", "appliance", "10.0.1.9", "hv-2");
    appliance.port().patch("'filtered':false");
    Connection flow = outside.from(vm, "udp", ROUTER);
    assertThat(flow.ways()).allMatch(way -> way.carries(100));
    End near = vm.port().end(40_000);
    End remote = new End(GATEWAY_MAC, Outside.UPSTREAM, 443);

    outside.overheard();
    appliance.inject(packet(Kind.UDP, remote, near).refusalBy(appliance.port().end(0)));
    assertThat(outside.overheard()).hasSize(1);
    vm.overheard();
    outside.inject(
        packet(Kind.UDP, Outside.as(Outside.UPSTREAM, 443), Outside.router(40_000)).bytes());
    assertThat(vm.overheard()).as("a reply").anyMatch(Frames::isIp);

    appliance.inject(packet(Kind.UDP, near, remote).refusalBy(appliance.port().end(0)));
    assertThat(vm.overheard()).as("an error").anyMatch(Frames::isIp);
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
  void aMigratingPortAnswersOnlyWhatItsGroupsLetIn() {
    Vm vm = site.migrant(site.port("red", "vm", "10.0.1.2", SSH).bind("hv-0"));
    arrive(vm, "hv-2");
    session(vm);
    outside.inject(packet(Kind.SYN, Outside.as(FAR, 9), Outside.floating(80)).bytes());
    outside.overheard();
    vm.inject(packet(Kind.SYN_ACK, vm.port().end(80), far(9)).bytes());
    assertThat(outside.overheard()).isEmpty();
  }

  @Test
  void aFloatingIpLetsNothingInOnceTheWayOutIsGone() {
    Vm vm = site.vm("red", "vm", "10.0.1.2", "hv-0", PINGS_IN);
    outside.floatTo("vm");
    assertThat(outside.pings(FLOATING, 56, PATIENCE_SECONDS)).isTrue();
    site.install(
        "{'op':'patch','kind':'router','tenant':'red','name':'r','external_network':null}");
    vm.overheard();
    outside.pings(FLOATING, 56, SILENCE_SECONDS);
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
    byte[][] flood =
        Frames.fragments(packet(Kind.UDP, Outside.as(FAR, 9), Outside.floating(9)), 2, 800);
    String zone =
        find("table_id=60,.*reg8=0xcb00711e.*?set_field:0x\\w*(\\w{4})\\w{4}->xreg1").orElseThrow();
    var hushed = new ArrayList<String>();
    site.rack()
        .call("start_flood", Outside.MACHINE, Stream.of(flood).map(GatewayTest::hex).toList());
    try {
      Site.await(
          "somebody is shut out",
          () -> find("table_id=245,.*reg3=0x(\\w{4})").map(hushed::add).isPresent());
    } finally {
      site.rack().call("stop_flood", Outside.MACHINE);
    }
    assertThat(hushed).containsExactly(zone);
  }

  private static Optional<String> find(String pattern) {
    String rules = site.rack().appctl("hv-1", "bridge/dump-flows", "br-int");
    return Pattern.compile(pattern).matcher(rules).results().map(each -> each.group(1)).findAny();
  }

  @Test
  void aRevokedConnectionToTheOutsideStopsAfterAFailoverAndAMigration() {
    Vm vm = reachingOut("hv-0", ALL_OUT);
    outside.floatTo("vm");
    Connection flow = outside.from(vm, "udp", FLOATING);
    assertThat(flow.ways()).allMatch(way -> way.carries(100));
    outside.open("['hv-2']");
    Site.await(
        "the new gateway has it back to front",
        () -> !Connection.leaking(List.of(flow.backwards())).isEmpty());
    assertThat(flow.forwards().carries(100)).isTrue();
    vm.port().allow(ALL_IN);
    vm.migrate("hv-1");
    assertThat(Connection.leaking(flow.ways())).isEmpty();
  }

  @Test
  void aConnectionFromOutsideSurvivesAFailoverInTheMiddleOfAMigration() {
    Vm vm = site.migrant(site.port("red", "vm", "10.0.1.2", in("tcp", 23)).bind("hv-0"));
    outside.floatTo("vm");
    Connection open = outside.enter(vm, FLOATING, 23, PATIENCE_SECONDS).orElseThrow();
    arrive(vm, "hv-2");
    assertThat(open.ways().reversed()).allMatch(way -> way.carries(100));
    outside.open("['hv-2']");
    assertThat(open.backwards().carries(100)).isTrue();
  }

  @Test
  void aRequestInTheMiddleOfAMigrationIsAnsweredAfterAFailover() {
    Vm vm = site.vm("red", "vm", "10.0.1.2", "hv-0", in("tcp", 24));
    outside.floatTo("vm");
    vm.port().patch("'migrating_to':'hv-2'");
    vm.moveTo("hv-2");
    Site.await("it is mapped there", () -> vm.mappedAs(vm.port().label()));
    Connection open = outside.enter(vm, FLOATING, 24, PATIENCE_SECONDS).orElseThrow();
    assertThat(open.forwards().carries(100)).isTrue();
    vm.port().bind("hv-2");
    outside.open("['hv-2']");
    assertThat(outside.enter(vm, FLOATING, 24, PATIENCE_SECONDS)).isPresent();
    assertThat(Connection.leaking(List.of(open.backwards()))).hasSize(1);
  }

  /** The destination sees only the client's half, and far more of it than a window. */
  @ParameterizedTest(name = "the server speaks first: {0}; the migration has ended: {1}")
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void anUploadBeforeTheGuestHasMovedSpoilsNoConnection(boolean serverFirst, boolean ended) {
    Vm vm = site.migrant(site.port("red", "vm", "10.0.1.2", in("tcp", 27)).bind("hv-0"));
    outside.floatTo("vm");
    Connection open = outside.enter(vm, FLOATING, 27, PATIENCE_SECONDS).orElseThrow();
    vm.port().patch("'migrating_to':'hv-2'");
    vm.prepare("hv-2");
    assertThat(open.forwards().carries(300_000)).isTrue();
    vm.switchOver();
    if (ended) {
      vm.port().bind("hv-2");
    }
    assertThat(serverFirst ? open.ways().reversed() : open.ways())
        .allMatch(way -> way.carries(100_000));
    vm.port().allow(ALL_OUT);
    assertThat(Connection.leaking(open.ways())).isEmpty();
  }

  @Test
  void otherGuestsReachAFloatingIpWhosePortIsAboutToMigrateToTheGateway() {
    Vm client = site.vm("red", "client", "10.0.2.2", "hv-2", ALL_OUT);
    Vm vm = site.vm("red", "vm", "10.0.1.2", "hv-0", PINGS_IN);
    outside.floatTo("vm");
    vm.port().patch("'migrating_to':'hv-1'");
    assertThat(client.pings(FLOATING, 56)).isTrue();
  }

  @Test
  void twoGuestsPingOneHostWithOneId() {
    List<Vm> guests =
        List.of(reachingOut("hv-0", ALL_OUT), site.vm("red", "twin", "10.0.1.3", "hv-2", ALL_OUT));
    for (Vm vm :
        List.of(guests.getFirst(), guests.getLast(), guests.getFirst(), guests.getLast())) {
      guests.forEach(Vm::overheard);
      Datagram ping = packet(Kind.PING, vm.port().end(1), far(1));
      vm.inject(ping.bytes());
      assertThat(icmpOf(awaitIp(vm::overheard))).isEqualTo(icmpOf(hex(ping.reply().bytes())));
      assertThat(guests).allMatch(each -> each.overheard().stream().noneMatch(Frames::isIp));
    }
  }

  @Test
  void twoGuestsSendOneHostLargePingsWithOneId() {
    Vm first = reachingOut("hv-0", ALL_OUT);
    Vm twin = site.vm("red", "twin", "10.0.1.3", "hv-1", ALL_OUT);
    for (Vm vm : List.of(first, twin, first, twin)) {
      assertThat(site.rack().call("ping", vm.device(), FAR, 2_000, PATIENCE_SECONDS, 1).asBoolean())
          .isTrue();
    }
  }

  @Test
  void neighboursWithNeighbouringPingIdsAreAllAnswered() {
    Vm first = reachingOut("hv-0", ALL_OUT);
    for (int host : List.of(4, 5)) {
      Vm vm = site.vm("red", "vm" + host, "10.0.1." + host, "hv-2", ALL_OUT);
      for (Vm each : List.of(first, vm)) {
        each.overheard();
        each.inject(packet(Kind.PING, each.port().end(8 + host), far(8 + host)).bytes());
        assertThat(icmpOf(awaitIp(each::overheard))).endsWith("%04x0000".formatted(8 + host));
      }
    }
  }

  @Test
  void anErrorAboutAPingWhoseIdWasTakenQuotesTheGuestsOwn() {
    Vm first = reachingOut("hv-0", ALL_OUT);
    Vm twin = site.vm("red", "twin", "10.0.1.3", "hv-2", ALL_OUT);
    End silent = new End(GATEWAY_MAC, "198.51.100.8", 1);
    first.inject(packet(Kind.PING, first.port().end(1), silent).bytes());
    awaitIp(outside::overheard);
    first.overheard();
    Datagram ping = packet(Kind.PING, twin.port().end(1), silent);
    twin.inject(ping.bytes());
    int id = Integer.parseInt(icmpOf(awaitIp(outside::overheard)).substring(8, 12), 16);
    outside.inject(
        packet(Kind.PING, Outside.router(id), silent).refusalBy(Outside.as(Outside.UPSTREAM, 0)));
    assertThat(awaitIp(twin::overheard)).endsWith(icmpOf(hex(ping.bytes())));
    assertThat(first.overheard()).noneMatch(Frames::isIp);
  }

  /** The ping shows the outside's bridge where the address is: another test may have moved it. */
  private static void floatAndReach(Vm vm, byte[] frame) {
    outside.floatTo("vm");
    assertThat(vm.pings(FAR, 56)).isTrue();
    vm.overheard();
    outside.inject(frame);
    assertThat(vm.overheard()).anyMatch(Frames::isIp);
  }

  private static String awaitIp(Supplier<List<String>> overheard) {
    var frames = new ArrayList<String>();
    Site.await(
        "a packet comes",
        () -> frames.addAll(overheard.get().stream().filter(Frames::isIp).toList()));
    return frames.getFirst();
  }

  private static String hex(byte[] frame) {
    return HexFormat.of().formatHex(frame);
  }

  private static String icmpOf(String frame) {
    return frame.substring(68);
  }

  @ParameterizedTest(name = "from {0}")
  @ValueSource(strings = {FLOATING, ROUTER})
  void aClientThatStartsAgainAfterAFailoverConnectsFromTheSamePort(String seenAs) {
    Vm vm = reachingOut("hv-0", ALL_OUT);
    if (seenAs.equals(FLOATING)) {
      outside.floatTo("vm");
    }
    assertThat(outside.from(vm, "tcp", seenAs).ways()).allMatch(way -> way.carries(100));
    vm.unplug();
    outside.open("['hv-2']");
    Vm again = site.boot(vm.port().bind("hv-1"));
    Site.await("it has a way out", () -> again.pings(FAR, 56));
    double seconds = Rack.KERNEL ? PATIENCE_SECONDS : 4;
    var opened =
        outside.connection(
            "tcp", again.device(), seenAs, 40_000, Outside.MACHINE, FAR, 443, seconds);
    assertThat(opened.orElseThrow().ways()).allMatch(way -> way.carries(100));
  }

  @Test
  @KnownBug("failover-forgets-source-nat")
  void aServerReachesItsClientThroughARoutersAddressAfterAFailover() {
    Vm vm = reachingOut("hv-0", ALL_OUT);
    Connection flow = outside.from(vm, "udp", ROUTER);
    assertThat(flow.ways()).allMatch(way -> way.carries(100));
    outside.open("['hv-2']");
    Site.await("it has a way out", () -> vm.pings(FAR, 56));
    KnownBugs.demand(() -> assertThat(Connection.leaking(List.of(flow.backwards()))).hasSize(1));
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

  /** A guest whose gateway knows its next hop, and nothing overheard outside. */
  private static Vm reachingOut(String switchName, String... rules) {
    Vm vm = site.vm("red", "vm", "10.0.1.2", switchName, rules);
    assertThat(vm.pings(FAR, 56)).isTrue();
    outside.overheard();
    return vm;
  }

  /** A working connection from outside to a new floating IP of the guest. */
  private static Connection session(Vm vm) {
    outside.floatTo("vm");
    Connection open = outside.enter(vm, FLOATING, 22, PATIENCE_SECONDS).orElseThrow();
    assertThat(open.ways()).allMatch(way -> way.carries(100));
    return open;
  }

  /** The first two steps of a live migration. */
  private static void arrive(Vm vm, String destination) {
    vm.port().patch("'migrating_to':'%s'".formatted(destination));
    vm.prepare(destination);
    vm.switchOver();
  }

  private static End far(int port) {
    return new End(GATEWAY_MAC, FAR, port);
  }

  private static Datagram packet(Kind kind, End from, End to) {
    return new Datagram(kind, from, to, Datagram.TTL);
  }
}
