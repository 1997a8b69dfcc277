package dev.tern.system.stacks;

import static dev.tern.system.stacks.Outside.FAR;
import static dev.tern.system.stacks.Outside.FLOATING;
import static dev.tern.system.stacks.Outside.ROUTER;
import static dev.tern.system.stacks.Rules.ALL_IN;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static dev.tern.system.stacks.Rules.PINGS_IN;
import static dev.tern.system.stacks.Rules.in;
import static dev.tern.system.stacks.Rules.out;
import static dev.tern.system.stacks.Site.PATIENCE_SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.system.packets.Datagram;
import dev.tern.system.packets.Datagram.End;
import dev.tern.system.packets.Datagram.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** ICMP errors, and pings that share an outside address. */
@RealStacks
class IcmpTest extends AtAGateway {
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

  @Test
  void errorsPassBothWaysForTcpThatBothSwitchesHaveForgotten() {
    Vm client = site.vm("red", "client", "10.0.1.2", "hv-0", in("tcp", 4_000), out("tcp", 53));
    Vm server = site.vm("red", "server", "10.0.1.3", "hv-2", in("tcp", 53), out("tcp", 4_000));
    Connection open = client.connect("tcp", 4_000, server, 53);
    Datagram ask = packet(Kind.ACK, client.port().end(4_000), server.port().end(53));
    BooleanSupplier bothAreTold =
        () -> {
          List.of(client, server).forEach(Vm::overheard);
          client.inject(packet(Kind.ACK, ask.to(), ask.from()).refusal());
          server.inject(ask.refusal());
          return Stream.of(client, server)
              .allMatch(vm -> vm.overheard().stream().anyMatch(it -> Frames.hasProtocol(it, 1)));
        };
    Site.await("errors pass at first", bothAreTold);
    forget("hv-0", "hv-2");
    assertThat(open.ways().reversed()).allMatch(way -> way.carries(100));
    Site.await("errors still pass", bothAreTold);
  }

  @Test
  void errorsReachAServerWhoseConnectionWasPickedUpUntilItsRuleGoes() {
    PickedUp call = pickedUp(1);
    assertThat(call.serverIsTold()).isTrue();
    call.server().port().allow(in("tcp", 0), ALL_OUT);
    assertThat(call.serverIsTold()).isFalse();
  }

  @Test
  void errorsReachAServerWhoseConnectionWasPickedUpFromFragments() {
    PickedUp call = pickedUp(3);
    assertThat(call.serverIsTold()).isTrue();
  }

  @Test
  void noRuleForAnotherPortLetsInTheErrorsOfSuchAConnection() {
    PickedUp call = pickedUp(3);
    call.server().port().allow(in("tcp", 0), ALL_OUT);
    assertThat(call.serverIsTold()).isFalse();
  }

  private record PickedUp(Vm client, Vm server) {
    boolean serverIsTold() {
      var _ = server.overheard();
      client.inject(packet(Kind.ACK, server.port().end(53), client.port().end(4_000)).refusal());
      return server.overheard().stream().anyMatch(frame -> Frames.hasProtocol(frame, 1));
    }
  }

  /** Both switches forget TCP that the groups allow both ways, and its client sends first. */
  private static PickedUp pickedUp(int fragments) {
    Vm client = silent("client", "10.0.1.2", "hv-0", ALL_IN, ALL_OUT);
    Vm server = silent("server", "10.0.1.3", "hv-2", in("tcp", 53), ALL_OUT);
    Talk talk = Talk.between(6, client, 4_000, server);
    talk.isOpen();
    forget("hv-0", "hv-2");
    assertThat(talk.asks().arrives(fragments)).isTrue();
    assertThat(talk.answers().arrives(1)).isTrue();
    return new PickedUp(client, server);
  }

  @ParameterizedTest(name = "from the client: {0}")
  @ValueSource(booleans = {false, true})
  void errorsOfAContestedFlowEndWithItsServersRule(boolean fromClient) {
    Vm client = silent("client", "10.0.1.2", "hv-0", ALL_IN, ALL_OUT);
    Vm server = silent("server", "10.0.1.3", "hv-2", ALL_IN, ALL_OUT);
    Talk talk = Talk.between(17, client, 9, server);
    assertThat(talk.asks().arrives(1)).isTrue();
    forget("hv-2");
    assertThat(talk.answers().arrives(1)).isTrue();
    byte[] error = (fromClient ? talk.answers() : talk.asks()).datagram().refusal();
    Vm sender = fromClient ? client : server;
    Vm receiver = fromClient ? server : client;
    sender.inject(error);
    assertThat(Frames.hasProtocol(awaitIp(receiver::overheard), 1)).isTrue();

    server.port().allow(ALL_OUT);
    sender.inject(error);
    assertThat(receiver.overheard()).noneMatch(Frames::isIp);
  }

  private static Connection.Way answersWithTooMuch(String rule, int service) {
    outside.open("['hv-1'],'mtu':1300");
    Vm vm = site.vm("red", "vm", "10.0.1.2", "hv-0", rule);
    outside.floatTo("vm");
    return outside.enter(vm, FLOATING, service, PATIENCE_SECONDS).orElseThrow().backwards();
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

  private static String awaitIp(Supplier<List<String>> overheard) {
    var frames = new ArrayList<String>();
    Site.await(
        "a packet comes",
        () -> frames.addAll(overheard.get().stream().filter(Frames::isIp).toList()));
    return frames.getFirst();
  }

  private static String icmpOf(String frame) {
    return frame.substring(68);
  }
}
