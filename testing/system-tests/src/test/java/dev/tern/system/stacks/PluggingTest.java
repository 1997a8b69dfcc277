package dev.tern.system.stacks;

import static dev.tern.system.Fabric.at;
import static dev.tern.system.Fabric.labelled;
import static dev.tern.system.stacks.Rules.ALL_IN;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.tern.launcher.Deployment;
import dev.tern.launcher.Folders;
import dev.tern.launcher.Node;
import dev.tern.launcher.Waiting;
import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import dev.tern.system.Cli;
import dev.tern.system.Rack;
import dev.tern.system.packets.Datagram;
import dev.tern.system.packets.Datagram.End;
import dev.tern.system.packets.Datagram.Kind;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An interface gets a port's traffic only if its hypervisor named that port on it. The bank's app
 * runs on hv-0, and its database belongs on hv-1. Strangers there use the database's addresses.
 */
@RealStacks
class PluggingTest {
  private static final int OFPORT = 77;

  @RegisterExtension static final Site site = new Site();

  private static int source = 20_000;
  private Vm app;
  private Port database;

  /** Settings of an interface on hv-1, given the database's port and the app's. */
  @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
  enum Mistake {
    NO_LABEL((_, _) -> List.of()),
    NO_LABEL_AT_THE_PORTS_NUMBER((_, _) -> List.of(at(OFPORT))),
    UNKNOWN_LABEL((_, _) -> List.of(at(OFPORT), labelled("nobody"))),
    ALMOST_THE_LABEL((port, _) -> List.of(at(OFPORT), labelled(port.label() + "0"))),
    LABEL_OF_A_PORT_ELSEWHERE((_, elsewhere) -> List.of(at(OFPORT), labelled(elsewhere.label())));

    private final BiFunction<Port, Port, List<String>> settings;

    Mistake(BiFunction<Port, Port, List<String>> settings) {
      this.settings = settings;
    }
  }

  @BeforeEach
  void makeTenants() {
    site.tenant("bank");
    site.tenant("other");
    app = site.vm("bank", "app", "10.0.1.2", "hv-0", ALL_IN, ALL_OUT);
    database = open("bank", "database", "10.0.1.3");
  }

  private static Port open(String tenant, String name, String ip) {
    return site.port(tenant, name, ip, ALL_IN, ALL_OUT);
  }

  private Vm stranger(Mistake mistake) {
    Vm stranger = site.unplugged(database, "hv-1");
    stranger.plugWith(mistake.settings.apply(database, app.port()).toArray(String[]::new));
    return stranger;
  }

  /**
   * Those of two datagrams, one each way, that arrive. Its port number tells each from all others.
   */
  private static List<String> passing(Vm vm, Vm peer) {
    var ask = new Datagram(Kind.UDP, vm.port().end(source++), peer.port().end(9), Datagram.TTL);
    return Stream.concat(arriving(vm, ask, peer), arriving(peer, ask.reply(), vm)).toList();
  }

  private static Stream<String> arriving(Vm from, Datagram packet, Vm at) {
    at.overheard();
    from.inject(packet.bytes());
    return at.overheard().stream().filter(HexFormat.of().formatHex(packet.bytes())::equals);
  }

  private static void assertApart(Vm vm, Vm peer) {
    assertThat(passing(vm, peer)).as("between an interface and %s", peer).isEmpty();
  }

  /** It is apart from the app, and no switch even answers its ARP. */
  private void assertGetsNothing(Vm vm) {
    assertApart(vm, app);
    End asked = app.port().end(0).withMac(Datagram.BROADCAST);
    vm.inject(new Datagram(Kind.ARP_REQUEST, vm.port().end(0), asked, 0).bytes());
    assertThat(vm.overheard()).isEmpty();
  }

  private static void assertTogether(Vm vm, Vm peer) {
    assertThat(passing(vm, peer)).hasSize(2);
    vm.connect("tcp", peer, 22);
  }

  @ParameterizedTest
  @EnumSource
  void aMistakeBeforeTheBindingGetsNothingAndBlocksNobody(Mistake mistake) {
    Vm stranger = stranger(mistake);
    database.bind("hv-1", OFPORT);
    assertHarmless(stranger);
  }

  @ParameterizedTest
  @EnumSource
  void aMistakeAfterTheBindingGetsNothingAndBlocksNobody(Mistake mistake) {
    database.bind("hv-1", OFPORT);
    assertHarmless(stranger(mistake));
  }

  private void assertHarmless(Vm stranger) {
    assertGetsNothing(stranger);
    assertThat(database.up()).isFalse();
    assertTogether(site.boot(database), app);
    assertGetsNothing(stranger);
  }

  @Test
  void aLabelWorksAtAnyNumberAndBeforeTheBinding() {
    Vm early = site.unplugged(database, "hv-1");
    early.plugWith(labelled(database.label()), at(5));
    assertGetsNothing(early);
    database.bind("hv-1", OFPORT).awaitUp();
    assertTogether(early, app);

    early.unplug();
    database.awaitDown();
    early.plugWith(labelled(database.label()));
    database.awaitUp();
    assertTogether(early, app);
  }

  @Test
  void interfacesAtEachOthersNumbersJoinTheirOwnTenants() {
    Vm friend = site.vm("other", "friend", "10.0.1.2", "hv-2", ALL_IN, ALL_OUT);
    Port twin = open("other", "twin", "10.0.1.3").bind("hv-1", OFPORT + 1);
    database.bind("hv-1", OFPORT);
    Vm banks = site.unplugged(database, "hv-1");
    Vm others = site.unplugged(twin, "hv-1");
    banks.plugWith(labelled(database.label()), at(twin.ofport()));
    others.plugWith(labelled(twin.label()), at(database.ofport()));
    assertApart(others, app);
    assertApart(banks, friend);

    database.awaitUp();
    twin.awaitUp();
    assertTogether(banks, app);
    assertTogether(others, friend);
    assertApart(others, app);
    assertApart(banks, friend);
  }

  @Test
  void anInterfaceLeftPluggedInGetsNothingOfTheNextPort() {
    Vm left = site.boot(open("other", "old", "10.0.1.3").bind("hv-1", OFPORT));
    left.port().delete();
    database.bind("hv-1", OFPORT);
    assertHarmless(left);
  }

  @Test
  void anInterfaceLeftBehindByAMigrationGetsNothing() {
    Vm left = site.boot(database.bind("hv-1", OFPORT));
    Vm moved = site.boot(database.bind("hv-2"));
    assertTogether(moved, app);
    assertGetsNothing(left);

    Vm friend = site.vm("other", "friend", "10.0.1.2", "hv-2", ALL_IN, ALL_OUT);
    open("other", "twin", "10.0.1.3").bind("hv-1", OFPORT);
    assertApart(left, friend);
  }

  @Test
  void aRelabelledInterfaceLeavesItsPortForTheOneNamed() {
    Vm friend = site.vm("other", "friend", "10.0.1.2", "hv-2", ALL_IN, ALL_OUT);
    Port twin = open("other", "twin", "10.0.1.3").bind("hv-1");
    Vm vm = site.boot(database.bind("hv-1"));
    assertTogether(vm, app);

    vm.relabel(twin.label());
    twin.awaitUp();
    assertApart(vm, app);
    assertTogether(vm, friend);
    database.awaitDown();

    vm.unlabel();
    twin.awaitDown();
    Site.await("it gets nothing", () -> passing(vm, friend).isEmpty());
    assertGetsNothing(vm);
  }

  @Test
  void aPortThatIsGivenAnotherLabelLeavesItsInterface() {
    Vm before = site.boot(database.bind("hv-1"));
    database.patch("'iface_id':'replacement'");
    assertHarmless(before);
  }

  @Test
  void whileControllersAreDownMistakesGetNothingAndRunningMachinesGoOn() {
    Vm running = site.vm("bank", "running", "10.0.1.4", "hv-1", ALL_IN, ALL_OUT);
    Vm owner = site.boot(database.bind("hv-1", OFPORT));
    site.killControllers();
    owner.unplug();
    for (Mistake mistake : Mistake.values()) {
      Vm stranger = stranger(mistake);
      assertGetsNothing(stranger);
      stranger.unplug();
    }
    Vm stranger = stranger(Mistake.NO_LABEL_AT_THE_PORTS_NUMBER);
    owner.plugWith(labelled(database.label()));
    assertTogether(running, app);
    Site.await("it is plugged in", () -> passing(owner, app).size() == 2);

    site.startControllers();
    database.awaitUp();
    assertTogether(owner, app);
    assertGetsNothing(stranger);
  }

  /** Hypervisors reuse the names of taps, and Open vSwitch remembers numbers by name. */
  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void aTapsNextUserGetsNothingOfItsLast(boolean controllersDown, boolean rowReplaced) {
    Port twin = open("other", "twin", "10.0.1.3").bind("hv-1");
    Vm vm = running();
    if (controllersDown) {
      site.killControllers();
    }
    vm.crash();
    vm.startNamesake();
    if (rowReplaced) {
      vm.plugWith(labelled(twin.label()));
    } else {
      vm.relabel(twin.label());
    }
    vm.setUp();
    assertApart(vm, app);

    site.startControllers();
    twin.awaitUp();
    assertApart(vm, app);
    database.awaitDown();
  }

  /** The switch never sees the device missing, so its database keeps the number. */
  @Test
  void aTapThatWasReplacedWhileTheSwitchWasDownGetsNothing() {
    Vm vm = running();
    site.rack().call("stop", "hv-1");
    vm.crash();
    vm.startNamesake();
    site.rack().restart("hv-1");
    site.vm("bank", "later", "10.0.1.4", "hv-1", ALL_IN, ALL_OUT);
    database.awaitDown();
    vm.relabel("another");
    vm.setUp();
    assertGetsNothing(vm);
  }

  /** A host's crash leaves its rows, and the agent's files go. */
  @Test
  void afterACrashOfTheHostATapsNextUserGetsNothingOfItsLast() {
    Port twin = open("other", "twin", "10.0.1.3").bind("hv-1");
    Vm vm = runningUnderLibvirt();
    site.withoutAgent(
        "hv-1",
        () -> {
          site.rack().call("stop", "hv-1");
          vm.crash();
          site.shell("hv-1", "rm \"$OVS_RUNDIR\"/tern-agent-br-int.*");
          site.rack().restart("hv-1");
        });
    vm.startNamesake();
    site.vm("bank", "later", "10.0.1.4", "hv-1", ALL_IN, ALL_OUT);
    assertThat(vm.mappedAs(database.label())).isFalse();
    vm.relabel(twin.label());
    vm.setUp();
    assertApart(vm, app);
    twin.awaitUp();
    assertApart(vm, app);
    database.awaitDown();
  }

  /** Nobody is left to strike the old entry out, so it can still send as the former guest. */
  @Test
  @KnownBug("namesake-gets-old-labels-traffic")
  void withNeitherAgentNorControllerATapsNextUserGetsNothingOfItsLast() {
    Vm vm = runningUnderLibvirt();
    awaitFeeder(vm);
    site.killControllers();
    site.withoutAgent(
        "hv-1",
        () -> {
          int number =
              Integer.parseInt(vm.onHypervisor("ovs-vsctl get interface %s ofport").strip());
          vm.unplug();
          vm.crash();
          vm.startNamesake();
          vm.plugWith(labelled("another"), at(number));
          vm.setUp();
          assertThat(getsTheDatabasesPackets(vm)).isFalse();
          KnownBugs.demand(() -> assertApart(vm, app));
        });
  }

  /** libvirt gives a tap its guest's MAC, but for the first byte. */
  private String ownTap() {
    return "ip link set %s address fe" + database.mac().substring(2);
  }

  private Vm runningUnderLibvirt() {
    Vm vm = site.unplugged(database.bind("hv-1"), "hv-1");
    vm.onHypervisor(ownTap());
    vm.plugWith(labelled(database.label()), "external_ids:attached-mac=\"" + database.mac() + "\"");
    database.awaitUp();
    return vm;
  }

  /** The hypervisor gives its taps random MACs, and sets one up before it labels it. */
  private Vm namesakeUnderTheOldLabel(Vm vm, Port addresses, boolean newAgent) {
    vm.crash();
    database.awaitDown();
    Runnable start =
        () -> {
          vm.startNamesake();
          vm.poseAs(addresses);
          vm.setUp();
        };
    if (newAgent) {
      site.withoutAgent("hv-1", start);
    } else {
      start.run();
    }
    site.vm("bank", "later", "10.0.1.4", "hv-1", ALL_IN, ALL_OUT); // The agent has seen both.
    return vm;
  }

  private boolean getsTheDatabasesPackets(Vm vm) {
    var packet = new Datagram(Kind.UDP, app.port().end(source++), database.end(9), Datagram.TTL);
    site.forgetCachedVerdicts();
    return arriving(app, packet, vm).findAny().isPresent();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anotherGuestsTapGetsNothingUnderTheLabelOfOneWithNoKnownMac(boolean newAgent) {
    Port twin = open("other", "twin", "10.0.1.3").bind("hv-1");
    twin.patch("'mac':'52:54:00:00:00:77'");
    Vm vm = namesakeUnderTheOldLabel(running(), twin, newAgent);
    assertThat(Waiting.until(Duration.ofSeconds(3), () -> getsTheDatabasesPackets(vm))).isFalse();

    vm.relabel(twin.label());
    twin.awaitUp();
    Site.await("it has its own port", () -> vm.pingsAtOnce(twin.gateway()));
  }

  @Test
  void aGuestThatOnlyListensIsServedAfterASoftReboot() {
    Vm vm = namesakeUnderTheOldLabel(runningUnderNova(), database, false);
    Site.await("it gets its packets", () -> getsTheDatabasesPackets(vm));
  }

  @ParameterizedTest
  @ValueSource(strings = {"52:54:00:00:00:78", "00:00:5e:00:01:01"})
  void aGuestThatHasOnlyAPairsAddressesIsServedAfterASoftReboot(String mac) {
    Port bond = open("other", "bond", "10.0.1.9");
    bond.patch("'mac':'" + mac + "'");
    database.patch("'allowed_address_pairs':[{'ip':'10.0.1.9','mac':'" + mac + "'}]");
    Vm vm = namesakeUnderTheOldLabel(runningUnderNova(), bond, false);
    Site.await("it gets its packets", () -> getsTheDatabasesPackets(vm));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNamesakeThatForgesTheFormerGuestsMacGetsNothingUntilItIsPluggedIn(boolean newAgent) {
    Vm vm = namesakeUnderTheOldLabel(running(), database, newAgent);
    assertGetsNothing(vm);
    assertThat(Waiting.until(Duration.ofSeconds(3), () -> getsTheDatabasesPackets(vm))).isFalse();
    assertGetsNothing(vm);
    assertThat(database.up()).isFalse();

    vm.plug();
    assertTogether(vm, app);
  }

  /** A boot leaves the rows, takes the agent's notes, and gives Linux another id. */
  @Test
  void aNamesakeThatIsUpBeforeTheFirstAgentOfABootGetsNothingUntilItIsPluggedIn() {
    Vm vm = running();
    String seen = "ovs-vsctl --if-exists get interface %s external_ids:tern-seen";
    Site.await("the row has its note", () -> !vm.onHypervisor(seen).isBlank());
    site.withoutAgent(
        vm.switchName(),
        () -> {
          vm.crash();
          site.shell(
              vm.switchName(),
              """
              rm "$OVS_RUNDIR"/tern-agent-br-int.devices "$OVS_RUNDIR"/tern-agent-br-int.guests
              ovs-ofctl del-flows br-int table=242
              ovs-vsctl set interface %1$s external_ids:tern-seen="$(%2$s | sed 's/^"[^ ]*/"earlier/')"
              """
                  .formatted(vm.device(), seen.formatted(vm.device())));
          vm.startNamesake();
          vm.setUp();
        });
    site.vm("bank", "later", "10.0.1.4", vm.switchName(), ALL_IN, ALL_OUT);
    assertThat(Waiting.until(Duration.ofSeconds(3), () -> getsTheDatabasesPackets(vm))).isFalse();
    assertGetsNothing(vm);

    vm.plug();
    assertTogether(vm, app);
  }

  @Test
  void aLabelThatComesBeforeAnyDeviceIsForTheFirst() {
    Vm vm = site.unplugged(database.bind("hv-1"), "hv-1");
    vm.crash();
    site.shell(
        "hv-1",
        "ovs-vsctl add-port br-int %1$s -- set interface %1$s %2$s || true"
            .formatted(vm.device(), labelled(database.label())));
    site.vm("bank", "later", "10.0.1.4", "hv-1", ALL_IN, ALL_OUT);
    vm.startNamesake();
    vm.setUp();
    database.awaitUp();
    Site.await("it is served", () -> passing(vm, app).size() == 2);
  }

  @Test
  void aDeviceThatIsSetUpWhileTheSwitchOpensItEndsUp() {
    assumeFalse(Rack.KERNEL, "only the user-space datapath writes a device's flags");
    Vm vm = site.unplugged(database.bind("hv-1"), "hv-1");
    vm.crash();
    vm.startNamesake();
    String add =
        "ovs-vsctl --no-wait add-port br-int %1$s -- set interface %1$s %2$s"
            .formatted(vm.device(), labelled(database.label()));
    site.rack().call("race_to_set_up", "hv-1", vm.device(), List.of(add.split(" ")));
    database.awaitUp();
    assertTogether(vm, app);

    vm.onHypervisor("ip link set %s down");
    site.vm("bank", "later", "10.0.1.4", "hv-1", ALL_IN, ALL_OUT); // The agent has seen that.
    assertThat(vm.onHypervisor("ip link show %s up")).isBlank();
  }

  private Vm runningUnderNova() {
    return site.bootAsNova(database.bind("hv-1"));
  }

  /**
   * The switch serves the new device at the old number before anybody can strike that out. The
   * agent and the controllers are held back, so that a packet is sure to fall into that moment.
   */
  @Test
  void aTapThatIsReplacedBeforeTheSwitchHasMissedItGetsNothing() {
    Vm vm = runningUnderLibvirt();
    awaitFeeder(vm);
    assertThat(getsTheDatabasesPackets(vm)).isTrue();
    site.signalAgent("hv-1", "STOP");
    site.rack().call("hold_controllers", "hv-1", true);
    site.rack().call("signal_switch", "hv-1", "SIGSTOP");
    boolean crossed;
    try {
      vm.crash();
      vm.startNamesake();
      vm.setUp();
      site.rack().call("signal_switch", "hv-1", "SIGCONT");
      crossed = Waiting.until(Duration.ofSeconds(30), () -> getsTheDatabasesPackets(vm));
    } finally {
      site.rack().call("signal_switch", "hv-1", "SIGCONT");
      site.rack().call("hold_controllers", "hv-1", false);
      site.signalAgent("hv-1", "CONT");
    }
    database.awaitDown();
    assertThat(getsTheDatabasesPackets(vm)).isFalse();
    assertThat(crossed).isFalse();
  }

  /** Returns its name. */
  private static String awaitFeeder(Vm vm) {
    String feeder = "tern_" + vm.onHypervisor("ovs-vsctl get interface %s ifindex").strip();
    Site.await("it has a feeder", () -> sendsTo(feeder));
    return feeder;
  }

  private static boolean sendsTo(String feeder) {
    String number =
        site.shell("hv-1", "ovs-vsctl --if-exists get interface " + feeder + " ofport").strip();
    return number.matches("\\d+")
        && site.shell("hv-1", "ovs-ofctl -O OpenFlow15 dump-flows br-int table=241")
            .contains("set_field:0x%x/".formatted(Integer.parseInt(number)));
  }

  @Test
  void aDeviceWhoseNameReadsAsAGuestsIndexTakesNoneOfItsPackets() {
    Vm vm = site.unplugged(database.bind("hv-1"), "hv-1");
    String name = "if" + vm.onHypervisor("ip -o link show %s").split(":", 2)[0];
    site.shell("hv-1", "ip link add " + name + " up type ifb");
    vm.plug();
    awaitFeeder(vm);
    assertThat(getsTheDatabasesPackets(vm)).isTrue();
  }

  @Test
  void withNoAgentADeviceThatLeavesTheBridgeIsFedNoMore() {
    Vm vm = runningUnderLibvirt();
    String feeder = awaitFeeder(vm);
    site.withoutAgent(
        "hv-1",
        () -> {
          vm.unplug();
          Site.await("the controllers strike it out", () -> !sendsTo(feeder));
          assertThat(getsTheDatabasesPackets(vm)).isFalse();
        });
  }

  @Test
  void withNeitherAgentNorControllerADeviceThatLeavesTheBridgeIsFedNoMore() {
    Vm vm = runningUnderLibvirt();
    awaitFeeder(vm);
    assertThat(getsTheDatabasesPackets(vm)).isTrue();
    site.killControllers();
    site.withoutAgent(
        "hv-1",
        () -> {
          vm.unplug();
          boolean fed = Waiting.until(Duration.ofSeconds(10), () -> getsTheDatabasesPackets(vm));
          assertThat(fed).isFalse();
        });
  }

  @Test
  void aGuestKeepsItsPacketsWhenFeedersAreTurnedOff() {
    Vm vm = runningUnderLibvirt();
    // Its feeder is left with no row, as when the agent dies while it makes one.
    site.shell(
        "hv-1",
        "ovs-vsctl br-set-external-id br-int tern-feeders off -- del-port " + awaitFeeder(vm));
    try {
      Site.await(
          "no feeder is left",
          () -> !site.shell("hv-1", "ip link; ovs-vsctl list-ports br-int").contains("tern_"));
      Site.await("it gets its packets", () -> getsTheDatabasesPackets(vm));
    } finally {
      site.shell("hv-1", "ovs-vsctl br-set-external-id br-int tern-feeders");
    }
  }

  /** Some systems empty Open vSwitch's run folder whenever its service stops. */
  @Test
  void anAgentWithNoNotesRemovesAHalfMadeFeederButNotAnotherBridges() {
    Vm vm = runningUnderLibvirt();
    String feeder = awaitFeeder(vm);
    site.shell("hv-1", "ip link add tern_0 type ifb");
    try {
      site.withoutAgent(
          "hv-1",
          () -> {
            site.shell("hv-1", "ovs-vsctl del-port " + feeder);
            site.shell("hv-1", "rm \"$OVS_RUNDIR\"/tern-agent-br-int.*");
            vm.unplug();
          });
      Site.await("it is gone", () -> !site.shell("hv-1", "ip link").contains(feeder + ":"));
      assertThat(site.shell("hv-1", "ip link")).contains("tern_0:");
    } finally {
      site.shell("hv-1", "ip link delete tern_0");
    }
  }

  @ParameterizedTest
  @CsvSource({"fe:00:00:00:00:01,false", "36:00:00:00:00:01,false", "fe:00:00:00:00:01,true"})
  void anotherGuestsTapGetsNothingEvenIfItIsSetUpBeforeItIsLabelled(String mac, boolean newAgent) {
    Vm vm = runningUnderLibvirt();
    vm.crash();
    database.awaitDown();
    if (newAgent) {
      site.withoutAgent("hv-1", () -> {});
    }
    vm.startNamesake();
    vm.onHypervisor("ip link set %s address " + mac + " up");
    site.vm("bank", "later", "10.0.1.4", "hv-1", ALL_IN, ALL_OUT);
    assertGetsNothing(vm);

    vm.onHypervisor(ownTap());
    database.awaitUp();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whileControllersAreDownARelabelledInterfaceLosesItsPort(boolean rowReplaced) {
    Vm vm = running();
    site.killControllers();
    if (rowReplaced) {
      vm.plugWith(labelled("another"));
    } else {
      vm.relabel("another");
    }
    Site.await("it has left the map", () -> !vm.mappedAs(database.label()));
    assertGetsNothing(vm);
  }

  /** Nova does not label a device again after a soft reboot. */
  @Test
  void aCrashedMachinesPortIsDownUntilItStartsAgainUnderAnyName() {
    Vm first = runningUnderNova();
    first.crash();
    database.awaitDown();
    first.startNamesake();
    first.setUp();
    database.awaitUp();
    Site.await("it is heard", () -> passing(first, app).size() == 2);
    assertTogether(first, app);

    first.crash();
    database.awaitDown();
    assertTogether(site.boot(database), app);
    first.startNamesake();
  }

  @Test
  void aPortIsDownWhileItsDeviceIs() {
    Vm vm = running();
    assertTogether(vm, app);

    vm.onHypervisor("ip link set %s down");
    database.awaitDown();
    vm.onHypervisor("ip link set %s up");
    database.awaitUp();
    assertTogether(vm, app);
  }

  @Test
  void aPortIsDownWhileItsInternalDeviceIs() {
    database.bind("hv-1");
    site.shell(
        "hv-1",
        "ovs-vsctl add-port br-int inner -- set interface inner type=internal %s"
            .formatted(labelled(database.label())));
    try {
      site.shell("hv-1", "ip link set inner up");
      database.awaitUp();
      site.shell("hv-1", "ip link set inner down");
      database.awaitDown();
      site.shell("hv-1", "ip link set inner up");
      database.awaitUp();
      site.withoutAgent(
          "hv-1",
          () -> {
            site.shell("hv-1", "ip link set inner down");
            database.awaitDown();
          });
    } finally {
      site.shell("hv-1", "ovs-vsctl del-port inner");
    }
  }

  /** The switch says the same of one that is down there as of one that is up under a new name. */
  @Test
  void anInternalDeviceInAnotherNamespaceCountsAsUp() {
    database.bind("hv-1");
    String guest = site.shell("hv-1", "unshare --net sleep 600 >/dev/null 2>&1 & echo $!").strip();
    String there = "nsenter --target " + guest + " --net ip link set ";
    String report =
        "; sleep 2; ovs-vsctl get interface inner admin_state link_state link_resets ifindex;"
            + "ovs-ofctl -O OpenFlow15 dump-ports-desc br-int inner";
    try {
      site.shell(
          "hv-1",
          """
          while [ /proc/%1$s/ns/net -ef /proc/self/ns/net ]; do sleep 0.01; done
          ovs-vsctl add-port br-int inner -- set interface inner type=internal %2$s
          ip link set inner netns %1$s
          %3$s inner up
          """
              .formatted(guest, labelled(database.label()), there));
      database.awaitUp();
      String up = site.shell("hv-1", "true" + report);
      String down = site.shell("hv-1", there + "inner down" + report);
      assertThat(database.read().get("up").asBoolean()).isTrue();
      if (!Rack.KERNEL) {
        assertThat(down).isEqualTo(up);
      }
      String renamed = site.shell("hv-1", there + "inner name eth0;" + there + "eth0 up" + report);
      assertThat(renamed).isEqualTo(down);
      database.awaitUp();
    } finally {
      site.shell("hv-1", "ovs-vsctl --if-exists del-port inner; kill " + guest);
    }
  }

  private Vm running() {
    Vm vm = site.boot(database.bind("hv-1"));
    assertThat(vm.mappedAs(database.label())).isTrue();
    return vm;
  }

  @Test
  void aRestartedSwitchKeepsEveryInterfaceWithItsPort() {
    Vm owner = site.boot(database.bind("hv-1"));
    Vm stranger = stranger(Mistake.NO_LABEL);
    site.restart("hv-1");
    database.awaitUp();
    assertTogether(owner, app);
    assertGetsNothing(stranger);
  }

  @Test
  void anInterfaceThatOutlivedARestoreGetsNothingOfAPortMadeSince() {
    Vm friend = site.vm("other", "friend", "10.0.1.2", "hv-1", ALL_IN, ALL_OUT);
    Path dir = site.cluster().local().dir();
    String backup = dir.resolve("backup.tern").toString();
    site.cluster().cli("backup", backup).ok();
    Vm forgotten = site.vm("other", "forgotten", "10.0.1.3", "hv-1", ALL_IN, ALL_OUT);

    site.killControllers();
    Node input = site.cluster().local().node("input-0");
    Folders.delete(Path.of(input.data()));
    String file = dir.resolve(Deployment.FILE).toString();
    Cli.run("restore", backup, "--cluster", file, "--name", input.name(), "--data", input.data())
        .ok();
    site.startControllers();
    Site.await(
        "every switch is found to be another cluster's",
        () ->
            site.client().get("/v1/status").findValues("foreign_cluster").stream()
                    .filter(id -> !id.isNull())
                    .count()
                >= Rack.SWITCHES.size());
    assertTogether(forgotten, friend);
    site.cluster().cli("adopt", "--all", "--wait").ok();

    database.bind("hv-1");
    assertHarmless(forgotten);
    assertApart(forgotten, friend);
    assertThat(friend.pings(friend.port().gateway(), 56)).isTrue();
  }
}
