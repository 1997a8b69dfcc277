package dev.tern.system.stacks;

import static dev.tern.system.stacks.Outside.FAR;
import static dev.tern.system.stacks.Outside.FLOATING;
import static dev.tern.system.stacks.Outside.ROUTER;
import static dev.tern.system.stacks.Rules.ALL_IN;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static dev.tern.system.stacks.Rules.PINGS_IN;
import static dev.tern.system.stacks.Rules.in;
import static dev.tern.system.stacks.Site.PATIENCE_SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.Waiting;
import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import dev.tern.system.Rack;
import dev.tern.system.packets.Datagram;
import dev.tern.system.packets.Datagram.End;
import dev.tern.system.packets.Datagram.Kind;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Connections with the outside, as failovers and migrations make switches forget them. */
@RealStacks
class GatewayMemoryTest extends AtAGateway {
  private static final String SSH = in("tcp", 22);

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
  void aServerThatHasMovedOutsideAnswersInFragments() {
    Vm vm = reachingOut("hv-0", ALL_OUT);
    Vm old = site.vm("red", "old", "10.0.2.2", "hv-2", in("udp", 53));
    assertThat(vm.connect("udp", 4_000, old, 53).backwards().carries(100)).isTrue();
    old.port().delete();
    site.install("{'op':'delete','kind':'subnet','tenant':'red','name':'b'}");
    assertThat(answeredInFragments(vm, 4_001)).as("a new flow").isTrue();
    assertThat(hearsFragments(vm, 4_000)).as("before the outside was asked").isFalse();
    assertThat(answeredInFragments(vm, 4_000)).isTrue();
    vm.port().allow();
    assertThat(hearsFragments(vm, 4_000)).as("without the client's rule").isFalse();
  }

  private static boolean answeredInFragments(Vm vm, int port) {
    vm.inject(packet(Kind.UDP, vm.port().end(port), new End(GATEWAY_MAC, "10.0.2.2", 53)).bytes());
    return hearsFragments(vm, port);
  }

  private static boolean hearsFragments(Vm vm, int port) {
    vm.overheard();
    Datagram answer = packet(Kind.UDP, Outside.as("10.0.2.2", 53), Outside.router(port));
    Stream.of(Frames.fragments(answer, 2, 600)).forEach(outside::inject);
    return vm.overheard().stream().anyMatch(Frames::isIp);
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
  @KnownBug("request-in-mid-migration-stalls-at-failover")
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
    KnownBugs.demand(() -> assertThat(Connection.leaking(List.of(open.backwards()))).hasSize(1));
  }

  @Test
  void aRequestAfterAMigrationIsRememberedThoughThereWasAnUploadDuringIt() {
    Vm vm = site.migrant(site.port("red", "vm", "10.0.1.2", in("tcp", 28)).bind("hv-0"));
    outside.floatTo("vm");
    Connection open = outside.enter(vm, FLOATING, 28, PATIENCE_SECONDS).orElseThrow();
    vm.port().patch("'migrating_to':'hv-2'");
    vm.prepare("hv-2");
    assertThat(open.forwards().carries(300_000)).isTrue();
    vm.switchOver();
    vm.port().bind("hv-2");
    assertThat(open.forwards().carries(100)).isTrue();
    outside.open("['hv-2']");
    assertThat(open.backwards().carries(100)).isTrue();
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
  void aSynLeavesThoughTheServerSpokeFirstAfterAFailover() {
    assertThat(synLeavesAgainstTheEntry()).isTrue();
  }

  /** It is from the port of an open connection, as after a crash. */
  private static boolean synLeavesAgainstTheEntry() {
    Vm vm = reachingOut("hv-0", ALL_OUT);
    outside.floatTo("vm");
    Connection open =
        outside
            .connection(
                "tcp", vm.device(), FLOATING, 40_001, Outside.MACHINE, FAR, 443, PATIENCE_SECONDS)
            .orElseThrow();
    forget("hv-1");
    assertThat(open.backwards().carries(100)).isTrue();
    outside.overheard();
    vm.inject(packet(Kind.SYN, vm.port().end(40_001), far(443)).bytes());
    return Waiting.until(
        Duration.ofSeconds((long) PATIENCE_SECONDS),
        () ->
            outside.overheard().stream()
                .filter(Frames::isIp)
                .anyMatch(
                    frame -> Datagram.parse(HexFormat.of().parseHex(frame)).kind() == Kind.SYN));
  }

  @Test
  void aServerReachesItsIdleTcpClientThroughARoutersAddressAfterAFailover() {
    Vm vm = reachingOut("hv-0", ALL_OUT);
    // If the server still had another test's connection from this port, it would get another one.
    Connection idle =
        outside
            .connection(
                "tcp", vm.device(), ROUTER, 41_000, Outside.MACHINE, FAR, 443, PATIENCE_SECONDS)
            .orElseThrow();
    assertThat(idle.ways()).allMatch(way -> way.carries(100));
    site.shell("hv-0", "sleep 1"); // No delayed acknowledgement may follow the failover.
    outside.open("['hv-2']");
    assertThat(idle.backwards().carries(100)).isTrue();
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
}
