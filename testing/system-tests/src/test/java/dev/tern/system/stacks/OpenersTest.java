package dev.tern.system.stacks;

import static dev.tern.system.stacks.Rules.ALL_IN;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import dev.tern.system.packets.Datagram.End;
import dev.tern.system.packets.Datagram.Kind;
import dev.tern.system.stacks.RawFlow.Wire;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Who counts as the opener of a flow that has no handshake, and so whose rules it needs. */
@RealStacks
class OpenersTest extends AtAGateway {
  private static final int ICMP = 1;
  private static final int TCP = 6;
  private static final int UDP = 17;
  private static final int ESP = 50;

  @ParameterizedTest(name = "protocol {0}; the opener sends again before the revocation: {1}")
  @CsvSource({"17,true", "17,false", "50,false"})
  void aFlowFromOutsideThatIsFirstAnsweredAfterAMigrationEndsWithItsRule(
      int protocol, boolean again) {
    Vm vm = floating(ALL_IN, ALL_OUT);
    Talk talk = Talk.fromOutside(protocol, outside, vm);
    assertThat(talk.asks().passes()).isTrue();
    vm.migrate("hv-2");
    assertThat(talk.answers().passes()).isTrue();
    if (again) {
      assertThat(talk.asks().passes()).isTrue();
      vm.port().allow(ALL_IN);
      talk.isOpen();
    }
    vm.port().allow(ALL_OUT);
    talk.isShut();
  }

  @ParameterizedTest(name = "protocol {0}")
  @ValueSource(ints = {UDP, ESP})
  void aServerThatHasForgottenAnswersThroughAGatewayThatHasHadOnlyItsAnswers(int protocol) {
    Vm vm = floating(ALL_IN, ALL_OUT);
    vm.port().allow(ALL_IN);
    Talk talk = Talk.fromOutside(protocol, outside, vm);
    talk.isOpen();
    forget("hv-1");
    assertThat(talk.answers().arrives(1)).isTrue();
    forget("hv-0");
    assertThat(talk.answers().arrives(1)).isTrue();
    vm.port().allow();
    talk.isShut();
  }

  @Test
  void aFlowFromOutsideThatIsFirstAnsweredInFragmentsEndsWithItsRule() {
    Vm vm = floating(ALL_IN, ALL_OUT);
    Talk talk = Talk.fromOutside(UDP, outside, vm);
    assertThat(talk.asks().passes()).isTrue();
    forget("hv-0");
    assertThat(talk.answers().fragmentsPassing()).isEqualTo(3);
    assertThat(talk.asks().passes()).isTrue();
    vm.port().allow(ALL_OUT);
    talk.isShut();
  }

  /** The switches see the same if the outside opened it, and the guest's first answer was lost. */
  @ParameterizedTest(name = "only {0} is left")
  @ValueSource(strings = {ALL_IN, ALL_OUT})
  void aFlowToTheOutsideThatIsFirstAnsweredAfterAFailoverEndsWithEitherRule(String left) {
    Vm vm = floating(ALL_IN, ALL_OUT);
    Talk talk = Talk.fromOutside(UDP, outside, vm).reversed();
    assertThat(talk.asks().passes()).isTrue();
    forget("hv-1");
    assertThat(talk.answers().passes()).isTrue();
    talk.isOpen();
    vm.port().allow(left);
    talk.isShut();
  }

  @ParameterizedTest(name = "until the {0} loses its rule")
  @ValueSource(strings = {"client", "server"})
  void aFlowBetweenFloatingIpsThatIsFirstAnsweredAfterAFailoverGoesOn(String loser) {
    Vm client = floating(ALL_IN, ALL_OUT);
    Vm server = silent("server", "10.0.2.2", "hv-2", ALL_IN, ALL_OUT);
    String ip = "203.0.113.31";
    site.install(
        "{'op':'put','kind':'floating_ip','tenant':'red','name':'g','external_network':'public','ip':'%s','port':'server'}"
            .formatted(ip));
    RawFlow asks = RawFlow.routed(UDP, client, 9, server, ip, 53);
    RawFlow answers = RawFlow.routed(UDP, server, 53, client, Outside.FLOATING, 9);
    assertThat(asks.passes()).isTrue();
    forget("hv-1");
    assertThat(answers.passes()).isTrue();
    var talk = new Talk(asks, answers);
    talk.isOpen();
    revoke(loser, client, server);
    talk.isShut();
  }

  private static void revoke(String loser, Vm client, Vm server) {
    if (loser.equals("server")) {
      server.port().allow(ALL_OUT);
    } else {
      client.port().allow(ALL_IN);
    }
  }

  @Test
  void lateFragmentsForAFormerPortEndNoFlowOfItsHeir() {
    Vm former = silent("vm", "10.0.1.2", "hv-2", ALL_OUT);
    Vm server = silent("server", "10.0.2.2", "hv-1", ALL_IN);
    String ip = "203.0.113.31";
    site.install(
        "{'op':'put','kind':'floating_ip','tenant':'red','name':'g','external_network':'public','ip':'%s','port':'server'}"
            .formatted(ip));
    assertThat(RawFlow.routed(UDP, former, 45000, server, ip, 53).passes()).isTrue();
    former.port().delete();
    Vm heir = silent("heir", "10.0.1.2", "hv-1", ALL_OUT);
    assertThat(RawFlow.routed(UDP, heir, 45001, server, ip, 53).passes()).isTrue();

    assertThat(RawFlow.routed(UDP, server, 53, heir, Outside.ROUTER, 45000).fragmentsPassing())
        .isZero();

    RawFlow answers = RawFlow.routed(UDP, server, 53, heir, Outside.ROUTER, 45001);
    for (int i = 0; i < 3; i++) {
      assertThat(answers.passes()).isTrue();
    }
  }

  /** As two peers do that each sit behind a filter. */
  @Test
  void aGuestOpensAFlowToAHostWhosePacketsItHasRefused() {
    Vm vm = floating(ALL_OUT);
    Talk talk = Talk.fromOutside(UDP, outside, vm);
    assertThat(talk.asks().passes()).isFalse();
    assertThat(talk.answers().passes()).isTrue();
    talk.isOpen();
    vm.port().allow();
    talk.isShut();
  }

  @ParameterizedTest(name = "protocol {0}; the {1} loses its rule; the client sends again: {2}")
  @CsvSource({
    "17,server,false",
    "17,client,false",
    "17,server,true",
    "17,client,true",
    "4,server,false"
  })
  void aFlowBetweenGuestsThatIsFirstAnsweredAfterARestartEndsWithItsRules(
      int protocol, String loser, boolean again) {
    Vm client = silent("client", "10.0.1.2", "hv-0", ALL_IN, ALL_OUT);
    Vm server = silent("server", "10.0.1.3", "hv-2", ALL_IN, ALL_OUT);
    Talk talk = Talk.between(protocol, client, 9, server);
    assertThat(talk.asks().passes()).isTrue();
    forget("hv-2");
    assertThat(talk.answers().passes()).isTrue();
    if (again) {
      talk.isOpen();
    }
    revoke(loser, client, server);
    talk.isShut();
  }

  @Test
  void aContestedFlowStaysSoWhenItsClientsSwitchForgetsItToo() {
    Vm client = silent("client", "10.0.1.2", "hv-0", ALL_IN, ALL_OUT);
    Vm server = silent("server", "10.0.1.3", "hv-2", ALL_IN, ALL_OUT);
    Talk talk = Talk.between(UDP, client, 9, server);
    assertThat(talk.asks().arrives(1)).isTrue();
    forget("hv-2");
    talk.reversed().isOpen();
    forget("hv-0");
    talk.reversed().isOpen();
    server.port().allow(ALL_OUT);
    talk.isShut();
  }

  @Test
  void anUnfilteredClientsSecondSynIsNoReplyToWhatItsServerSentAfterForgetting() {
    int syn = 2;
    int ack = 16;
    Vm client = silent("client", "10.0.1.2", "hv-0");
    client.port().patch("'filtered':false");
    Vm server = silent("server", "10.0.1.3", "hv-2", ALL_IN, ALL_OUT);
    Talk talk = Talk.between(TCP, client, 9, server);
    assertThat(talk.asks().segmentPasses(syn, 100, 0)).isTrue();
    assertThat(talk.answers().segmentPasses(syn | ack, 500, 101)).isTrue();
    assertThat(talk.asks().segmentPasses(ack, 101, 501)).isTrue();
    forget("hv-2");
    server.port().allow(ALL_OUT);
    assertThat(talk.answers().segmentPasses(ack, 501, 101)).isFalse();
    assertThat(talk.asks().segmentPasses(syn, 1_000_000_000, 0)).isFalse();
  }

  @Test
  void anUnfilteredClientRefusesFragmentsOfAServerThatHasForgottenAndLostItsRule() {
    Vm client = silent("client", "10.0.1.2", "hv-0");
    client.port().patch("'filtered':false");
    Vm server = silent("server", "10.0.1.3", "hv-2", ALL_IN, ALL_OUT);
    Talk talk = Talk.between(UDP, client, 9, server);
    talk.isOpen();
    forget("hv-2");
    assertThat(talk.answers().arrives(3)).isTrue();
    server.port().allow(ALL_OUT);
    assertThat(talk.answers().fragmentsPassing()).isZero();
  }

  @ParameterizedTest(name = "protocol {0}")
  @ValueSource(ints = {UDP, ESP})
  void aFlowThatEitherEndCouldHaveOpenedNeedsOnlyItsOpenersRules(int protocol) {
    Vm client = silent("client", "10.0.1.2", "hv-0", ALL_IN, ALL_OUT);
    Vm server = silent("server", "10.0.1.3", "hv-2", ALL_IN, ALL_OUT);
    Talk talk = Talk.between(protocol, client, 9, server);
    assertThat(talk.asks().passes()).isTrue();
    client.port().allow(ALL_OUT);
    server.port().allow(ALL_IN);
    talk.isOpen();
  }

  @ParameterizedTest(name = "the server is on {0}")
  @ValueSource(strings = {"hv-0", "hv-2"})
  void fragmentsFromAServerThatHasMigratedEndWithItsRule(String destination) {
    Vm client = silent("client", "10.0.1.2", "hv-0", ALL_IN, ALL_OUT);
    Vm server = silent("server", "10.0.1.3", "hv-1", Rules.in("udp", 53), ALL_OUT);
    Talk talk = Talk.between(UDP, client, 9, server);
    talk.isOpen();
    server.migrate(destination);
    assertThat(talk.answers().fragmentsPassing()).isEqualTo(3);
    server.port().allow(Rules.in("udp", 54), ALL_OUT);
    assertThat(talk.answers().fragmentsPassing()).isZero();
    talk.isShut();
  }

  @ParameterizedTest(name = "it had been answered: {0}")
  @ValueSource(booleans = {true, false})
  void aGatewayThatHasForgottenLearnsTheOpenerFromItsFragments(boolean answered) {
    Vm vm = floating(ALL_OUT);
    Talk talk = Talk.fromOutside(UDP, outside, vm).reversed();
    assertThat(talk.asks().arrives(1)).isTrue();
    if (answered) {
      talk.isOpen();
    }
    forget(outside.gateway());
    assertThat(talk.answers().arrives(1)).isTrue();
    assertThat(talk.asks().arrives(3)).isTrue();
    forget("hv-0");
    assertThat(talk.answers().passes()).isTrue();
  }

  @Test
  void fragmentsForAGuestsOwnFloatingIpPassAGatewayThatHasForgotten() {
    Vm vm = floating(Rules.in("udp", 53), ALL_OUT);
    var talk =
        new Talk(
            RawFlow.routed(UDP, vm, 9, vm, Outside.FLOATING, 53),
            RawFlow.routed(UDP, vm, 53, vm, Outside.FLOATING, 9));
    talk.isOpen();
    forget(outside.gateway());
    assertThat(talk.answers().arrives(1)).isTrue();
    assertThat(talk.asks().arrives(3)).isTrue();
    talk.reversed().isOpen();
  }

  @Test
  @KnownBug("openers-fragments-teach-no-gateway")
  @DisabledIfSystemProperty(named = "tern.datapath", matches = "kernel")
  void aGatewayLearnsTheOpenerFromTheFragmentsOfASwitchThatHasForgottenToo() {
    Vm vm = floating(ALL_OUT);
    Talk talk = Talk.fromOutside(UDP, outside, vm).reversed();
    talk.isOpen();
    forget(outside.gateway(), "hv-0");
    assertThat(talk.answers().passes()).isFalse();
    assertThat(talk.asks().fragmentsPassing()).isEqualTo(3);
    forget("hv-0");
    KnownBugs.demand(() -> assertThat(talk.answers().passes()).isTrue());
  }

  @Test
  @KnownBug("revocation-goes-by-a-guess")
  void aFlowThatBothEndsHaveForgottenEndsWithItsRule() {
    Talk talk = revokedAfterItsServerSpokeFirst(UDP, 1);
    KnownBugs.demand(talk::isShut);
  }

  @Test
  void aGuestOpensAFlowToAnotherWhosePacketItHasRefused() {
    Vm first = silent("first", "10.0.1.2", "hv-0", ALL_IN, ALL_OUT);
    Vm second = silent("second", "10.0.1.3", "hv-2", ALL_OUT);
    Talk talk = Talk.between(UDP, first, 9, second);
    assertThat(talk.asks().passes()).isFalse();
    talk.reversed().isOpen();
  }

  /** Both switches hold just what they do in the test above. */
  @Test
  @KnownBug("revocation-goes-by-a-guess")
  void anUnansweredFlowThatItsServerHasForgottenEndsWithItsRule() {
    Vm client = silent("client", "10.0.1.2", "hv-0", ALL_IN, ALL_OUT);
    Vm server = silent("server", "10.0.1.3", "hv-2", ALL_IN, ALL_OUT);
    Talk talk = Talk.between(UDP, client, 9, server);
    assertThat(talk.asks().arrives(1)).isTrue();
    forget("hv-2");
    server.port().allow(ALL_OUT);
    KnownBugs.demand(talk::isShut);
  }

  @ParameterizedTest(name = "the {0} speaks first, in {1} pieces")
  @CsvSource({"client,1", "server,1", "client,3", "server,3"})
  void tcpThatBothEndsHaveForgottenEndsWithItsRuleWhateverItsPorts(String speaker, int fragments) {
    Vm client = silent("client", "10.0.1.2", "hv-0", ALL_IN, ALL_OUT);
    Vm server = silent("server", "10.0.1.3", "hv-2", ALL_IN, ALL_OUT);
    Talk talk = Talk.between(TCP, /* client= */ server, 45000, /* server= */ client).reversed();
    assertThat((speaker.equals("client") ? talk.asks() : talk.answers()).arrives(fragments))
        .isTrue();
    talk.isOpen();
    server.port().allow(ALL_OUT);
    talk.isShut();
  }

  @Test
  void tcpFromOutsideThatBothEndsHaveForgottenEndsWithItsRule() {
    Vm vm = floating(ALL_IN, ALL_OUT);
    Talk talk = Talk.fromOutside(TCP, outside, vm);
    talk.reversed().isOpen();
    vm.port().allow(ALL_OUT);
    talk.isShut();
  }

  @ParameterizedTest(name = "the client's rules allow both parts: {0}")
  @ValueSource(booleans = {false, true})
  void tcpThatIsPickedUpThroughAnApplianceNeedsItsServersRuleAndGoesOn(boolean both) {
    Vm client = silent("client", "10.0.1.2", "hv-0", ALL_OUT, both ? ALL_IN : Rules.PINGS_IN);
    Vm box = silent("box", "10.0.1.9", "hv-1", ALL_IN, ALL_OUT);
    Vm server = silent("server", "10.0.1.3", "hv-2", ALL_OUT);
    box.port().patch("'allowed_address_pairs':[{'ip':'0.0.0.0/0'}]");
    String mac = box.port().mac();
    End from = client.port().end(9);
    End to = server.port().end(45000);
    var first =
        new RawFlow(TCP, packet(Kind.UDP, from, to.withMac(mac)), Wire.of(client), Wire.of(box));
    var second =
        new RawFlow(TCP, packet(Kind.UDP, from.withMac(mac), to), Wire.of(box), Wire.of(server));
    assertThat(first.arrives(1)).isTrue();
    assertThat(second.passes()).isFalse();

    server.port().allow(ALL_IN, ALL_OUT);
    forget("hv-1");
    assertThat(List.of(first, second, first, second)).allMatch(hop -> hop.arrives(1));
  }

  @Test
  @KnownBug("call-through-a-migrating-appliance-is-contested")
  @DisabledIfSystemProperty(named = "tern.datapath", matches = "kernel")
  void aCallThroughAMigratingApplianceNeedsNoRuleForItsReverse() {
    callThroughAMigratingAppliance();
  }

  /** There the source hands its entries over, and they may come in time. */
  @Test
  @KnownBug(value = "call-through-a-migrating-appliance-is-contested", sometimes = true)
  @EnabledIfSystemProperty(named = "tern.datapath", matches = "kernel")
  void norDoesACallThroughAMigratingApplianceOnTheKernel() {
    callThroughAMigratingAppliance();
  }

  private void callThroughAMigratingAppliance() {
    Vm client = silent("client", "10.0.1.2", "hv-0", ALL_IN, ALL_OUT);
    Vm box = silent("box", "10.0.1.9", "hv-1", ALL_IN, ALL_OUT);
    box.port().patch("'allowed_address_pairs':[{'ip':'172.16.0.0/12'}]");
    box.port().patch("'migrating_to':'hv-2'");
    box.moveTo("hv-2");
    Site.await("it is mapped there", () -> box.mappedAs(box.port().label()));
    Talk direct = opened(client, box, box.port().ip());
    Talk behind = opened(client, box, "172.16.0.5");

    box.port().bind("hv-2");
    box.port().allow(ALL_IN);
    assertThat(direct.answers().arrives(1)).isTrue();
    KnownBugs.demand(() -> assertThat(behind.answers().passes()).isTrue());
  }

  @Test
  void aPingNeedsNoIngressRuleAfterItsServersSwitchHasForgottenIt() {
    Vm client = silent("client", "10.0.1.2", "hv-0", ALL_IN, ALL_OUT);
    Vm server = silent("server", "10.0.1.3", "hv-2");
    server.port().patch("'filtered':false");
    End near = client.port().end(9);
    End far = server.port().end(9);
    var ping = new RawFlow(ICMP, packet(Kind.PING, near, far), Wire.of(client), Wire.of(server));
    var pong = new RawFlow(ICMP, packet(Kind.PONG, far, near), Wire.of(server), Wire.of(client));
    Predicate<RawFlow> arrives = way -> way.arrive(new byte[][] {way.datagram().bytes()});
    assertThat(ping).matches(arrives);
    forget("hv-2");
    assertThat(List.of(pong, ping)).allMatch(arrives);

    client.port().allow(ALL_OUT);
    var _ = client.overheard();
    server.inject(pong.datagram().bytes());
    assertThat(client.overheard()).anyMatch(frame -> Frames.hasProtocol(frame, ICMP));
  }

  @ParameterizedTest
  @ValueSource(strings = {"hv-0", "hv-2"})
  void aClientCallsAgainFromThePortNumberOfAForgottenConnection(String host) {
    Vm client = silent("client", "10.0.1.2", "hv-0");
    client.port().patch("'filtered':false");
    Vm server = silent("server", "10.0.1.3", host, ALL_IN, ALL_OUT);
    Talk talk = opened(client, server, "10.0.1.3");
    forget("hv-0", host);
    assertThat(talk.asks().arrives(1)).isTrue();
    server.port().allow(ALL_OUT);
    assertThat(talk.asks().segmentPasses(Frames.SYN, 0, 0)).as("with no rule").isFalse();
    server.port().allow(ALL_IN, ALL_OUT);
    assertThat(talk.asks().segmentPasses(Frames.SYN, 0, 0)).isTrue();
  }

  @Test
  @KnownBug("measured-fragments-teach-no-unfiltered-server")
  void anUnfilteredServerOnANarrowerNetworkAnswersFragmentsThatItsSwitchHasPickedUp() {
    site.install("{'op':'patch','kind':'network','tenant':'red','name':'b','mtu':1300}");
    Vm client = silent("client", "10.0.1.2", "hv-0", ALL_OUT);
    Vm server = silent("server", "10.0.2.3", "hv-0");
    server.port().patch("'filtered':false");
    var talk =
        new Talk(
            RawFlow.routed(TCP, client, 45000, server, "10.0.2.3", 80),
            RawFlow.routed(TCP, server, 80, client, "10.0.1.2", 45000));
    talk.isOpen();
    forget("hv-0");
    assertThat(talk.asks().arrives(3)).isTrue();
    boolean answered = talk.answers().passes();
    talk.isOpen();
    KnownBugs.demand(() -> assertThat(answered).isTrue());
  }

  private static Talk opened(Vm client, Vm server, String address) {
    End near = client.port().end(45000);
    var far = new End(server.port().mac(), address, 80);
    var asks = new RawFlow(TCP, packet(Kind.UDP, near, far), Wire.of(client), Wire.of(server));
    var answers = new RawFlow(TCP, packet(Kind.UDP, far, near), Wire.of(server), Wire.of(client));
    assertThat(asks.arrive(Frames.segment(asks.datagram(), Frames.SYN, 0, 0, 20, 1))).isTrue();
    assertThat(
            answers.arrive(
                Frames.segment(answers.datagram(), Frames.SYN | Frames.ACK, 0, 1, 20, 1)))
        .isTrue();
    assertThat(List.of(asks, answers, asks)).allMatch(way -> way.arrives(1));
    return new Talk(asks, answers);
  }

  @Test
  void aRevokedClientSendsNoRepliesThroughAGatewayThatHeardItsServerFirst() {
    Vm vm = floating(ALL_IN, ALL_OUT);
    vm.port().allow(ALL_IN);
    Talk talk = Talk.fromOutside(TCP, outside, vm).reversed();
    var _ = talk.answers().passes();
    forget("hv-0");
    assertThat(talk.asks().passes()).isFalse();
  }

  /** The gateway and the guest's switch have seen just what they do in the test above. */
  @Test
  @KnownBug("server-waits-after-failover-and-migration")
  void aServerSpeaksFirstAfterAFailoverAnAckAndAMigration() {
    Vm vm = floating(ALL_OUT);
    vm.port().allow(ALL_IN);
    Talk talk = Talk.fromOutside(TCP, outside, vm);
    assertThat(talk.asks().arrives(1)).isTrue();
    forget("hv-0");
    KnownBugs.demand(() -> assertThat(talk.answers().passes()).isTrue());
  }

  @Test
  void aServerNeedsItsOwnRuleToReachTheHeirOfItsClientsAddress() {
    Vm client = silent("client", "10.0.1.2", "hv-0", ALL_OUT);
    Vm server = silent("server", "10.0.1.3", "hv-2", ALL_IN);
    Talk.between(UDP, client, 9, server).isOpen();
    client.port().delete();
    Vm heir = silent("heir", "10.0.1.2", "hv-1", ALL_IN);
    Talk talk = Talk.between(UDP, heir, 9, server).reversed();
    talk.isShut();
    server.port().allow(ALL_OUT);
    talk.isOpen();
  }

  @ParameterizedTest(name = "with a floating IP: {0}")
  @ValueSource(booleans = {false, true})
  void aPortsNextInstanceInheritsNoFlow(boolean floats) {

    Vm client = floats ? floating(ALL_OUT) : reachingOut("hv-0", ALL_OUT);
    client.run("ip address flush dev eth0");
    Vm server = silent("server", "10.0.1.3", "hv-0", ALL_IN);
    Vm peer = silent("peer", "10.0.1.4", "hv-2", ALL_IN, ALL_OUT);
    List<Talk> talks =
        List.of(
            Talk.between(UDP, client, 9, peer),
            Talk.between(UDP, peer, 9, server),
            new Talk(
                RawFlow.outward(UDP, client, 45000, outside, 53),
                RawFlow.inward(
                    UDP,
                    outside,
                    53,
                    client,
                    floats ? Outside.floating(45000) : Outside.router(45000))));
    talks.forEach(Talk::isOpen);
    List.of(client, server).forEach(vm -> vm.port().patch("'instance_id':'first'"));
    assertThat(talks).as("a first id").allMatch(talk -> talk.answers().arrives(1));

    List.of(client, server).forEach(vm -> vm.port().patch("'instance_id':'next'").awaitUp());
    Talk.between(UDP, client, 10, server).isOpen();
    assertThat(talks).noneMatch(talk -> talk.answers().passes());
    talks.forEach(Talk::isOpen);
  }

  @ParameterizedTest(name = "it first speaks in {0} pieces")
  @ValueSource(ints = {1, 3})
  void aTcpServerThatBothEndsHaveForgottenIsToldByItsPort(int fragments) {
    revokedAfterItsServerSpokeFirst(TCP, fragments).isShut();
  }

  private static Talk revokedAfterItsServerSpokeFirst(int protocol, int fragments) {
    Vm client = silent("client", "10.0.1.2", "hv-0", ALL_IN, ALL_OUT);
    Vm server = silent("server", "10.0.1.3", "hv-2", ALL_IN, ALL_OUT);
    Talk talk = Talk.between(protocol, client, 45000, server);
    talk.isOpen();
    forget("hv-0", "hv-2");
    assertThat(talk.answers().arrives(fragments)).isTrue();
    server.port().allow(ALL_OUT);
    return talk;
  }
}
