package dev.tern.system.stacks;

import static dev.tern.system.stacks.Outside.FAR;
import static dev.tern.system.stacks.Rules.ALL_IN;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.system.packets.Datagram.End;
import dev.tern.system.packets.Datagram.Kind;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** SCTP, DCCP and UDP-Lite, whose ports the user-space tracker does not read. */
@RealStacks
@DisabledIfSystemProperty(
    named = "tern.datapath",
    matches = "kernel",
    disabledReason = "its tracker reads the ports, and wants true packets of each protocol")
class AssociationsTest extends AtAGateway {
  private static final int DCCP = 33;
  private static final int SCTP = 132;
  private static final int UDP_LITE = 136;

  @ParameterizedTest(name = "protocol {0}, to {1}")
  @CsvSource({"132,hv-0", "132,hv-2", "33,hv-2", "136,hv-2"})
  void aServerReachesOnlyThePortsThatCalledIt(int protocol, String switchName) {
    Vm client = silent("client", "10.0.1.2", "hv-0", ALL_OUT);
    Vm server = silent("server", "10.0.1.3", switchName, ALL_IN);
    List<Talk> talks =
        List.of(
            Talk.between(protocol, client, 9, server), Talk.between(protocol, client, 10, server));
    talks.forEach(talk -> assertThat(talk.asks().arrives(1)).isTrue());
    talks.forEach(Talk::isOpen);
    talks.forEach(Talk::isOpenToFragments);
    isShut(RawFlow.between(protocol, server, 7, client, 22));
    isShut(RawFlow.between(protocol, server, 7, client, 9));
    isShut(RawFlow.between(protocol, server, 53, client, 22));

    server.port().allow(ALL_IN, ALL_OUT);
    isShut(RawFlow.between(protocol, server, 7, client, 22));
    server.port().patch("'filtered':false");
    isShut(RawFlow.between(protocol, server, 7, client, 23));
    client.port().allow();
    talks.forEach(Talk::isShut);
  }

  @ParameterizedTest(name = "protocol {0}; the {1} migrates")
  @CsvSource({"132,client", "132,server", "136,client", "33,server"})
  void anAssociationSurvivesAMigrationAndOpensNoOther(int protocol, String mover) {
    Vm client = silent("client", "10.0.1.2", "hv-0", ALL_OUT);
    Vm server = silent("server", "10.0.1.3", "hv-2", ALL_IN);
    Talk talk = Talk.between(protocol, client, 9, server);
    talk.isOpen();
    (mover.equals("client") ? client : server).migrate("hv-1");
    isShut(RawFlow.between(protocol, server, 7, client, 22));
    talk.reversed().isOpen();
    talk.isOpenToFragments();
    isShut(RawFlow.between(protocol, server, 7, client, 22));
    server.port().allow(ALL_OUT);
    talk.isShut();
  }

  /** The old address's flow has the only outside tuple. */
  @Test
  void aGuestSendsSctpFromItsNewAddress() {
    Vm vm = reachingOut("hv-0", ALL_OUT);
    vm.run("ip address flush dev eth0"); // So that it answers nothing.
    assertThat(RawFlow.outward(SCTP, vm, 1, outside, 1).arrives(1)).isTrue();
    vm.poseAs(vm.port().patch("'ip':'10.0.1.77'"));
    assertThat(vm.pings(FAR, 56)).isTrue();
    vm.run("ip address flush dev eth0");

    // Each try has the peer send first, which keeps the old flow from expiring.
    RawFlow old = RawFlow.inward(SCTP, outside, 1, vm, Outside.router(1));
    Site.await(
        "the guest's packet leaves",
        () -> {
          assertThat(old.passes()).isFalse();
          return RawFlow.outward(SCTP, vm, 2, outside, 1).passes();
        });
    assertThat(RawFlow.inward(SCTP, outside, 1, vm, Outside.router(2)).arrives(1)).isTrue();
  }

  @Test
  void eachOfTwoAssociationsBetweenTheSameGuestsHasItsOwnOpener() {
    Vm one = silent("one", "10.0.1.2", "hv-0", ALL_IN, ALL_OUT);
    Vm other = silent("other", "10.0.1.3", "hv-2", ALL_IN, ALL_OUT);
    Talk there = Talk.between(SCTP, one, 9, other);
    Talk back = Talk.between(SCTP, other, 10, one);
    List.of(there, back).forEach(Talk::isOpen);
    isShut(RawFlow.between(SCTP, one, 9, one, 53));
    other.port().allow(ALL_IN);
    back.isShut();
    there.isOpen();
  }

  @ParameterizedTest(name = "protocol {0}, on {1}; with a floating IP: {2}")
  @CsvSource({"132,hv-0,true", "132,hv-1,false", "136,hv-1,true", "33,hv-0,false"})
  void aHostOutsideReachesOnlyThePortsThatCalledIt(
      int protocol, String switchName, boolean floats) {
    Vm vm = reachingOut(switchName, ALL_OUT);
    if (floats) {
      outside.floatTo("vm");
      assertThat(vm.pings(FAR, 56)).isTrue();
    }
    IntFunction<End> address = floats ? Outside::floating : Outside::router;
    vm.run("ip address flush dev eth0");
    var talk =
        new Talk(
            RawFlow.outward(protocol, vm, 9, outside, 53),
            RawFlow.inward(protocol, outside, 53, vm, address.apply(9)));
    RawFlow intruder = RawFlow.inward(protocol, outside, 7, vm, address.apply(22));
    talk.isOpen();
    talk.isOpenToFragments();
    isShut(intruder);
    vm.migrate("hv-2");
    isShut(intruder);
    talk.reversed().isOpen();

    vm.port().allow(ALL_IN);
    talk.isShut();
    assertThat(floats ? intruder.arrives(1) : intruder.passes())
        .as("where it may call")
        .isEqualTo(floats);
  }

  @ParameterizedTest(name = "protocol {0}")
  @ValueSource(ints = {SCTP, DCCP, UDP_LITE})
  void anAssociationFromOutsideSurvivesAFailoverAndAMigrationUntilItIsRevoked(int protocol) {
    Vm vm = floating(ALL_IN, ALL_OUT);
    vm.port().allow(ALL_IN);
    Talk talk = Talk.fromOutside(protocol, outside, vm);
    talk.isOpen();
    isShut(RawFlow.outward(protocol, vm, 7, outside, 22));
    outside.open("['hv-2']");
    Site.await("the new gateway passes an answer", talk.answers()::passes);
    vm.migrate("hv-1");
    talk.reversed().isOpen();
    isShut(RawFlow.outward(protocol, vm, 7, outside, 22));
    vm.port().allow(ALL_OUT);
    talk.isShut();
  }

  /** The new gateway takes the guest for the opener, which the guest's end must not believe. */
  @Test
  void anAssociationThatWasFirstAnsweredAfterAMigrationEndsWithItsRuleAfterAFailoverToo() {
    Vm vm = floating(ALL_IN, ALL_OUT);
    Talk talk = Talk.fromOutside(SCTP, outside, vm);
    assertThat(talk.asks().passes()).isTrue();
    vm.migrate("hv-1");
    talk.reversed().isOpen();
    outside.open("['hv-2']");
    Site.await("the new gateway passes an answer", talk.answers()::passes);
    talk.isOpen();
    vm.port().allow(ALL_OUT);
    talk.isShut();
  }

  @Test
  void anAssociationBetweenTwoFloatingIpsOfOneGatewayOpensNoOther() {
    Vm client = silent("client", "10.0.1.3", "hv-1", ALL_OUT);
    Vm server = silent("vm", "10.0.1.2", "hv-1", ALL_IN);
    outside.floatTo("vm");
    Talk talk =
        new Talk(
            RawFlow.routed(SCTP, client, 9, server, Outside.FLOATING, 53),
            RawFlow.routed(SCTP, server, 53, client, Outside.ROUTER, 9));
    talk.isOpen();
    talk.isOpenToFragments();
    isShut(RawFlow.routed(SCTP, server, 7, client, Outside.ROUTER, 22));
  }

  @Test
  void theOtherEndVouchesForAnAgentThatHasRestarted() {
    Vm client = silent("client", "10.0.1.2", "hv-0", ALL_OUT);
    Vm server = silent("server", "10.0.1.3", "hv-2", ALL_IN);
    Talk talk = Talk.between(SCTP, client, 9, server);
    RawFlow intruder = RawFlow.between(SCTP, server, 7, client, 22);
    talk.isOpen();
    site.withoutAgent("hv-0", () -> isShut(intruder));
    Site.await("an answer passes", talk.answers()::passes);
    isShut(intruder);
  }

  @ParameterizedTest(name = "from outside: {0}")
  @ValueSource(booleans = {false, true})
  void aRefusedFloodShutsOutOnlyItsSender(boolean fromOutside) {
    Vm vm = floating(ALL_OUT);
    Vm pest = silent("pest", "10.0.1.3", "hv-2", ALL_OUT);
    Talk talk = Talk.fromOutside(UDP_LITE, outside, vm).reversed();
    talk.isOpen();
    End source = fromOutside ? Outside.as("198.51.100.9", 7) : pest.port().end(7);
    End target = fromOutside ? Outside.floating(22) : vm.port().end(22);
    byte[] frame = Frames.as(UDP_LITE, packet(Kind.UDP, source, target), 32, 1)[0];
    String machine = fromOutside ? Outside.MACHINE : pest.device();

    site.rack().call("start_flood", machine, List.of(hex(frame)));
    try {
      Site.await(
          "the sender is shut out",
          () ->
              site.rack()
                  .appctl("hv-0", "bridge/dump-flows", "br-int")
                  .lines()
                  .anyMatch(rule -> rule.contains("table_id=245,") && rule.contains(source.ip())));
      Site.await("a question passes", talk.asks()::passes);
    } finally {
      site.rack().call("stop_flood", machine);
    }
  }

  private static void isShut(RawFlow way) {
    assertThat(way.passes()).as("%s", way.datagram()).isFalse();
    assertThat(way.fragmentsPassing()).as("fragments of %s", way.datagram()).isZero();
  }
}
