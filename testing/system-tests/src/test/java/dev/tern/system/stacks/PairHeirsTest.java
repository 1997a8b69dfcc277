package dev.tern.system.stacks;

import static dev.tern.system.stacks.Rules.ALL_IN;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import dev.tern.system.packets.Datagram.End;
import dev.tern.system.packets.Datagram.Kind;
import dev.tern.system.stacks.RawFlow.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A flow of an address pair belongs to the guests that had the pair, and to no later one. */
@RealStacks
class PairHeirsTest extends AtAGateway {
  private static final int UDP = 17;
  private static final int PORTS_AT_ONCE = 5_000;
  private static final String SHARED = "10.0.1.100";
  private static final String FLOATED = "10.0.1.101";
  private static final String BEHIND = "10.9.0.1";
  private static final String PAIRS =
      "'allowed_address_pairs':[{'ip':'%s'},{'ip':'%s'},{'ip':'10.9.0.0/24'}]"
          .formatted(SHARED, FLOATED);

  @ParameterizedTest(name = "a new port: {0}")
  @ValueSource(booleans = {false, true})
  void anHeirGetsNoAnswers(boolean newPort) {
    List<Vm> peers = estate();
    Vm vm = holder("vm", "10.0.1.2", "hv-0", ALL_OUT);
    calls(vm, peers, 9).forEach(Talk::isOpen);
    assertThat(calls(vm, peers, 19)).allMatch(talk -> talk.asks().arrives(1));
    if (newPort) {
      vm.port().delete();
      vm = holder("heir", "10.0.1.2", "hv-0", ALL_OUT);
    } else {
      vm.port().patch("'instance_id':'next'").awaitUp();
    }
    calls(vm, peers, 29).forEach(Talk::isOpen);
    for (int source : List.of(9, 19)) {
      assertThat(calls(vm, peers, source)).noneMatch(talk -> talk.answers().passes());
      calls(vm, peers, source).forEach(Talk::isOpen);
    }
  }

  @Test
  void anHeirGetsNoAnswersBesideAHolderFromTheEndOfTheLastRoundOfTenures() {
    useUpTenures(65_500);
    List<Vm> peers = estate();
    useUpTenures(100);
    Vm vm = holder("vm", "10.0.1.2", "hv-0", ALL_OUT);
    calls(vm, peers, 9).forEach(Talk::isOpen);
    vm.port().patch("'instance_id':'next'").awaitUp();
    calls(vm, peers, 29).forEach(Talk::isOpen);
    assertThat(calls(vm, peers, 9)).noneMatch(talk -> talk.answers().passes());
  }

  /** Identities meet where keys are 377 apart and tenures 24. */
  @Test
  void anHeirGetsNoAnswersHoweverManyPortsCameBeforeIt() {
    Vm peer = silent("routed", "10.0.2.3", "hv-2", ALL_IN);
    Vm vm = holder("vm", "10.0.1.2", "hv-0", ALL_OUT);
    routeTo("10.0.1.2");
    call(vm, BEHIND, 9, peer).isOpen();
    vm.port().delete();
    useUpTenures(23);
    comeAndGo(376 - 23, "");
    Vm heir = holder("heir", "10.0.1.2", "hv-0", ALL_OUT);
    call(heir, BEHIND, 29, peer).isOpen();
    assertThat(call(heir, BEHIND, 9, peer).answers().passes()).isFalse();
  }

  /** Each port that comes to a pair takes one. */
  private static void useUpTenures(int count) {
    comeAndGo(count, ",'allowed_address_pairs':[{'ip':'10.7.0.0/24'}]");
  }

  private static void comeAndGo(int count, String fields) {
    site.install(
        "{'op':'put','kind':'subnet','tenant':'red','name':'wide','network':'b','cidr':'10.64.0.0/16'}");
    for (int left = count; left > 0; left -= PORTS_AT_ONCE) {
      for (String op : List.of("'put','subnet':'wide'" + fields, "'delete'")) {
        site.install(
            IntStream.range(0, Math.min(left, PORTS_AT_ONCE))
                .mapToObj(
                    i -> "{'op':%s,'kind':'port','tenant':'red','name':'p%d'}".formatted(op, i))
                .collect(joining(",")));
      }
    }
  }

  @Test
  void anHeirAnswersNoCallThatItDidNotGet() {
    List<Vm> peers = estate();
    peers.forEach(peer -> peer.port().allow(ALL_OUT));
    Vm vm = holder("vm", "10.0.1.2", "hv-0", ALL_IN);
    List<Talk> talks =
        List.of(
            call(vm, SHARED, 9, peers.getFirst()).reversed(),
            call(vm, BEHIND, 9, peers.getLast()).reversed(),
            callOut(vm, FLOATED, Outside.floating(45_000)).reversed());
    talks.forEach(Talk::isOpen);
    vm.port().patch("'instance_id':'next'").awaitUp();
    call(vm, BEHIND, 29, peers.getLast()).reversed().isOpen();
    assertThat(talks).noneMatch(talk -> talk.answers().passes());
    talks.forEach(Talk::isOpen);
  }

  @Test
  void answersFollowTheAddressToAPortThatHadThePairToo() {
    List<Vm> peers = estate();
    Vm vm = holder("vm", "10.0.1.2", "hv-0", ALL_OUT);
    Vm spare = holder("spare", "10.0.1.4", "hv-2", ALL_OUT);
    assertThat(calls(vm, peers, 9)).allMatch(talk -> talk.asks().arrives(1));
    vm.port().delete();
    routeTo("10.0.1.4");
    assertThat(calls(spare, peers, 9)).allMatch(talk -> talk.answers().arrives(1));
  }

  @Test
  void anHeirWithoutThePairGetsNoAnswers() {
    List<Vm> peers = estate();
    Vm vm = holder("vm", "10.0.1.2", "hv-0", ALL_OUT);
    holder("spare", "10.0.1.4", "hv-2", ALL_OUT);
    calls(vm, peers, 9).forEach(Talk::isOpen);
    vm.port().patch("'instance_id':'next','allowed_address_pairs':[]").awaitUp();
    Talk own = Talk.between(UDP, vm, 9, peers.getFirst());
    own.isOpen();
    assertThat(calls(vm, peers, 9)).noneMatch(talk -> talk.answers().passes());
  }

  @Test
  void aNextHopThatNeverHadThePairGetsNoAnswers() {
    List<Vm> peers = estate();
    Vm vm = holder("vm", "10.0.1.2", "hv-0", ALL_OUT);
    Vm other = silent("other", "10.0.1.4", "hv-2", ALL_OUT);
    other.port().patch("'allowed_address_pairs':[{'ip':'10.8.0.0/24'}]");
    call(vm, BEHIND, 9, peers.getLast()).isOpen();
    callOut(vm, BEHIND, Outside.router(46_000)).isOpen();
    routeTo("10.0.1.4");
    assertThat(
            List.of(
                call(other, BEHIND, 9, peers.getLast()).answers().passes(),
                callOut(other, BEHIND, Outside.router(46_000)).answers().passes()))
        .containsExactly(false, false);
  }

  @Test
  void idleFlowsGoOnWhenAnotherGuestComesToThePairAndWhenItLeaves() {
    List<Vm> peers = estate();
    Vm vm = holder("vm", "10.0.1.2", "hv-0", ALL_OUT);
    calls(vm, peers, 9).forEach(Talk::isOpen);
    Vm spare = holder("spare", "10.0.1.4", "hv-1", ALL_OUT);
    assertThat(calls(vm, peers, 9)).allMatch(talk -> talk.answers().arrives(1));
    assertThat(calls(spare, peers, 9)).noneMatch(talk -> talk.answers().passes());
    calls(vm, peers, 9).forEach(Talk::isOpen);
    spare.port().delete();
    assertThat(calls(vm, peers, 9)).allMatch(talk -> talk.answers().arrives(1));
  }

  @Test
  @KnownBug("peers-forget-when-a-pairs-holders-change")
  void anIdleFlowGoesOnWhenAnotherGuestComesToThePairAndItsOwnSwitchForgets() {
    Vm peer = silent("routed", "10.0.2.3", "hv-2", ALL_IN);
    Vm vm = holder("vm", "10.0.1.2", "hv-0", ALL_OUT);
    routeTo("10.0.1.2");
    Talk talk = call(vm, BEHIND, 9, peer);
    talk.isOpen();
    holder("spare", "10.0.1.4", "hv-2", ALL_OUT);
    forget("hv-0");
    boolean answered = talk.answers().passes();
    KnownBugs.demand(() -> assertThat(answered).isTrue());
  }

  @ParameterizedTest(name = "from {0}, back through {1}")
  @CsvSource({"10.0.1.2, 10.0.2.2", "10.0.2.2, 10.0.1.2"})
  void answersReturnThroughAnotherNetworkButNotToAnHeirThere(String there, String back) {
    Vm peer = silent("peer", "10.0.2.3", "hv-2", ALL_IN);
    Vm first = holder("first", there, "hv-0", ALL_OUT);
    Vm second = holder("second", back, "hv-1", ALL_OUT);
    routeTo(back);
    RawFlow asks = call(first, BEHIND, 9, peer).asks();
    RawFlow answers = routedBack(peer, 9, second);
    new Talk(asks, answers).isOpen();
    second.port().patch("'instance_id':'next'").awaitUp();
    new Talk(call(first, BEHIND, 19, peer).asks(), routedBack(peer, 19, second)).isOpen();
    assertThat(answers.passes()).isFalse();
    new Talk(asks, answers).isOpen();
  }

  @Test
  @KnownBug("answers-need-a-rule-on-an-unforeseen-network")
  void answersFollowARouteToAHolderOnAnotherNetwork() {
    Vm peer = silent("peer", "10.0.2.3", "hv-2", ALL_IN);
    Vm first = holder("first", "10.0.1.2", "hv-0", ALL_OUT);
    Vm second = holder("second", "10.0.2.2", "hv-1", ALL_OUT);
    routeTo("10.0.1.2");
    call(first, BEHIND, 9, peer).isOpen();
    routeTo("10.0.2.2");
    boolean answered = routedBack(peer, 9, second).passes();
    KnownBugs.demand(() -> assertThat(answered).isTrue());
  }

  private static RawFlow routedBack(Vm peer, int source, Vm holder) {
    return flow(peer.port().end(53), new End(GATEWAY_MAC, BEHIND, source), peer, Wire.of(holder));
  }

  /** Returns a neighbour and a routed peer. An older holder stays in the first slots. */
  private static List<Vm> estate() {
    Vm neighbour = site.vm("red", "neighbour", "10.0.1.3", "hv-2", ALL_OUT);
    assertThat(neighbour.pings(Outside.FAR, 56)).isTrue();
    neighbour.run("ip address flush dev eth0");
    neighbour.port().allow(ALL_IN);
    holder("elder", "10.0.1.5", "hv-1");
    var _ = new Port(site, "red", "vip", FLOATED);
    outside.floatTo("vip");
    routeTo("10.0.1.2");
    return List.of(neighbour, silent("routed", "10.0.2.3", "hv-2", ALL_IN, ALL_OUT));
  }

  private static void routeTo(String ip) {
    site.install(
        "{'op':'patch','kind':'router','tenant':'red','name':'r','routes':[{'destination':'10.9.0.0/24','nexthop':'%s'}]}"
            .formatted(ip));
  }

  private static Vm holder(String name, String ip, String switchName, String... rules) {
    Vm vm = silent(name, ip, switchName, rules);
    vm.port().patch("'instance_id':'first'," + PAIRS);
    return vm;
  }

  private static List<Talk> calls(Vm vm, List<Vm> peers, int source) {
    var talks = new ArrayList<Talk>();
    for (Vm peer : peers) {
      talks.add(call(vm, SHARED, source, peer));
      talks.add(call(vm, BEHIND, source, peer));
    }
    for (Talk each : List.copyOf(talks.subList(0, 2))) {
      talks.add(new Talk(asUdpLite(each.asks()), asUdpLite(each.answers())));
    }
    talks.add(callOut(vm, SHARED, Outside.router(45_000 + source)));
    talks.add(callOut(vm, BEHIND, Outside.router(46_000 + source)));
    talks.add(callOut(vm, FLOATED, Outside.floating(47_000 + source)));
    return talks;
  }

  private static Talk call(Vm vm, String ip, int source, Vm peer) {
    boolean routed = !peer.port().gateway().equals(vm.port().gateway());
    var own = new End(vm.port().mac(), ip, source);
    String arp = ip.equals(SHARED) ? "0e:74:0a:00:01:64" : own.mac();
    End server = peer.port().end(53);
    return new Talk(
        flow(own, routed ? new End(GATEWAY_MAC, peer.port().ip(), 53) : server, vm, Wire.of(peer)),
        flow(server, new End(routed ? GATEWAY_MAC : arp, ip, source), peer, Wire.of(vm)));
  }

  private static Talk callOut(Vm vm, String ip, End seenAs) {
    var stranger = new End(GATEWAY_MAC, RawFlow.STRANGER, 53);
    return new Talk(
        flow(new End(vm.port().mac(), ip, seenAs.port()), stranger, vm, Wire.of(outside)),
        RawFlow.inward(UDP, outside, 53, vm, seenAs));
  }

  private static RawFlow asUdpLite(RawFlow flow) {
    return new RawFlow(136, flow.datagram(), flow.from(), flow.to());
  }

  private static RawFlow flow(End source, End target, Vm sender, Wire to) {
    return new RawFlow(UDP, packet(Kind.UDP, source, target), Wire.of(sender), to);
  }
}
