package dev.tern.system.stacks;

import static dev.tern.system.Fabric.labelled;
import static dev.tern.system.stacks.Rules.ALL_IN;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.Waiting;
import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import dev.tern.node.Pause;
import dev.tern.system.packets.Datagram;
import dev.tern.system.packets.Datagram.End;
import dev.tern.system.packets.Datagram.Kind;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an agent has learned outlasts restarts, and ends with what it describes. */
@RealStacks
class AgentMemoryTest {
  private static final String SHARED = "10.0.1.100";
  private static final String SHARED_MAC = "0e:74:0a:00:01:64";

  @RegisterExtension static final Site site = new Site();

  private static final Outside outside = new Outside(site);

  private static int source = 20_000;
  private Vm client;

  @BeforeAll
  static void addOutside() {
    outside.build();
  }

  @BeforeEach
  void makeTenant() {
    site.tenant("red");
    client = site.vm("red", "client", "10.0.1.2", "hv-0", ALL_IN, ALL_OUT);
  }

  @Test
  void aSharedAddressStaysWithItsOwnerAsPortsJoinAndAgentsAndSwitchesRestart() {
    Vm owner = sharer("owner", "10.0.1.3", "hv-1");
    announce(owner);
    Vm late = sharer("late", "10.0.1.4", "hv-2");
    awaitOnly(owner, late);

    Set<String> claim = cookiesAt("hv-2");
    site.withoutAgent("hv-1", () -> {});
    // The rule's actions change without that, once the owner has been silent for 5 s.
    Site.await("the owner's new agent is heard", () -> !cookiesAt("hv-2").equals(claim));
    site.withoutAgent("hv-2", () -> {});
    assertThat(receivers(owner, late)).containsExactly(owner);
    site.restart("hv-2");
    awaitOnly(owner, late);

    owner.port().delete();
    Site.await("the last port gets it", () -> !receivers(late).isEmpty());
  }

  @Test
  void aSharedAddressReachesAPortThatTookItOverWhileNoAgentListened() {
    Vm former = sharer("former", "10.0.1.3", "hv-1");
    Vm next = sharer("next", "10.0.1.4", "hv-1");
    announce(former);
    awaitOnly(former, next);
    site.withoutAgent("hv-1", () -> announce(next));
    Site.await("it gets the packets", () -> !receivers(next).isEmpty());
  }

  @Test
  void aPortStandsByThroughARestartOfTheAgentThatItSharesWithTheOwner() {
    Vm owner = sharer("owner", "10.0.1.3", "hv-1");
    Vm other = sharer("other", "10.0.1.4", "hv-1");
    announce(owner);
    awaitOnly(owner, other);
    site.withoutAgent("hv-1", () -> {});
    assertThat(copiedTo(other)).isFalse();
    assertThat(receivers(owner)).containsExactly(owner);
  }

  /** A port stands by for 5 s on its own, so this waits for longer. */
  private boolean copiedTo(Vm standby) {
    return Waiting.until(Duration.ofSeconds(20), () -> !receivers(standby).isEmpty());
  }

  @Test
  void aFormerOwnerStandsByAfterATakeoverThatNoAgentHeard() {
    Vm former = sharer("former", "10.0.1.3", "hv-1");
    Vm next = sharer("next", "10.0.1.4", "hv-1");
    announce(former);
    awaitOnly(former, next);
    site.withoutAgent("hv-1", () -> announce(next));
    Site.await("it gets the packets", () -> !receivers(next).isEmpty());
    assertThat(Waiting.until(Duration.ofSeconds(3), () -> receivers(former).isEmpty())).isTrue();
    assertThat(receivers(next, former)).containsExactly(next);
  }

  @ParameterizedTest
  @ValueSource(strings = {"hv-1", "hv-2"})
  void aFormerOwnerThatKeepsTheAddressStandsByAfterATakeoverThatItsAgentMissed(String nextsSwitch) {
    Vm former = sharer("former", "10.0.1.3", "hv-1");
    Vm next = sharer("next", "10.0.1.4", nextsSwitch);
    List.of(former, next).forEach(AgentMemoryTest::hold);
    announce(former);
    awaitOnly(former, next);
    whileNoAgentListensOnHv1(() -> announce(next));
    assertThat(Waiting.until(Duration.ofSeconds(5), () -> receivers(former).isEmpty())).isTrue();
    assertThat(receivers(next, former)).containsExactly(next);
  }

  @Test
  void anOwnerThatTookItsAddressBackWhileItsAgentWasAwayKeepsIt() {
    Vm owner = sharer("owner", "10.0.1.3", "hv-1");
    Vm other = sharer("other", "10.0.1.4", "hv-1");
    List.of(owner, other).forEach(AgentMemoryTest::hold);
    announce(owner);
    awaitOnly(owner, other);
    whileNoAgentListensOnHv1(() -> List.of(other, owner).forEach(AgentMemoryTest::announce));
    assertThat(Waiting.until(Duration.ofSeconds(5), () -> receivers(owner).isEmpty())).isFalse();
  }

  @Test
  void anAddressFollowsOneTakeoverAfterAnotherThatTheAgentMissed() {
    Vm first = sharer("first", "10.0.1.3", "hv-1");
    Vm second = sharer("second", "10.0.1.4", "hv-1");
    List.of(first, second).forEach(AgentMemoryTest::hold);
    announce(first);
    awaitOnly(first, second);
    whileNoAgentListensOnHv1(() -> announce(second));
    awaitOnly(second, first);
    Site.await(
        "the tallies start again",
        () ->
            site.shell("hv-1", "ovs-ofctl -O OpenFlow15 dump-flows br-int table=244")
                .lines()
                .noneMatch(rule -> rule.contains("priority=2,") && !rule.contains("n_packets=0,")));
    whileNoAgentListensOnHv1(() -> announce(first));
    awaitOnly(first, second);
  }

  /** Returns once the next agent has taken up the owner's claim. */
  private static void whileNoAgentListensOnHv1(Runnable work) {
    Site.await("the owner has both its tallies", () -> claimAt("hv-1").contains("priority=1,"));
    Set<String> before = cookiesAt("hv-1");
    site.withoutAgent("hv-1", work);
    Site.await("the next agent is there", () -> !cookiesAt("hv-1").equals(before));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @KnownBug(value = "unheard-announcement-is-not-followed", sometimes = true)
  void aPortGetsAnAddressThatItAnnouncedWhileItsSwitchHadNoRulesThoughBothGuestsAnswerOrNeither(
      boolean answer) {
    Vm former = sharer("former", "10.0.1.3", "hv-1");
    Vm next = sharer("next", "10.0.1.4", "hv-2");
    if (answer) {
      List.of(former, next).forEach(AgentMemoryTest::hold);
    }
    announce(former);
    awaitOnly(former, next);
    site.killControllers();
    site.rack().restart("hv-2");
    announce(next);
    site.startControllers();
    awaitAnswer(next, client.port().ip());
    boolean alone =
        Waiting.until(Duration.ofSeconds(5), () -> receivers(next, former).equals(List.of(next)));
    KnownBugs.demand(() -> assertThat(alone).isTrue());
  }

  @Test
  void aPortGetsAnAddressThatItAnnouncedWhileItsSwitchHadNoRules() {
    Vm former = sharer("former", "10.0.1.3", "hv-1");
    Vm next = sharer("next", "10.0.1.4", "hv-2");
    announce(former);
    awaitOnly(former, next);
    site.killControllers();
    site.rack().restart("hv-2");
    hold(next);
    announce(next);
    site.startControllers();
    awaitAnswer(next, client.port().ip());
    assertThat(Waiting.until(Duration.ofSeconds(3), () -> !receivers(next).isEmpty())).isTrue();
    awaitOnly(next, former);
  }

  /** It has no standing where it comes to, and the claim that is repeated is the other port's. */
  @Test
  void aHolderThatNoAgentHeardOrTalliedKeepsTheAddressWhereItMigratesTo() {
    Vm former = sharer("former", "10.0.1.3", "hv-1");
    Vm next = site.vm("red", "next", "10.0.1.4", "hv-1", ALL_IN, ALL_OUT);
    announce(former);
    site.withoutAgent(
        "hv-1",
        () -> {
          share(next);
          hold(next);
          announce(next);
          next.migrate("hv-2");
        });
    awaitOnly(next, former);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAddressFollowsItsFirstAnnouncementsThoughNoAgentHeardThem(boolean migrates) {
    Vm former = sharer("former", "10.0.1.3", "hv-1");
    Vm next = sharer("next", "10.0.1.4", "hv-1");
    site.withoutAgent(
        "hv-1",
        () -> {
          announce(former);
          announce(next);
          if (migrates) {
            next.migrate("hv-2");
          }
        });
    awaitOnly(next, former);
  }

  @Test
  void anAddressThatNobodyAnnouncedReachesAllItsPortsAfterARestartOfTheirAgent() {
    Vm holder = sharer("holder", "10.0.1.3", "hv-1");
    Vm other = sharer("other", "10.0.1.4", "hv-1");
    hold(holder);
    site.withoutAgent("hv-1", () -> {});
    assertThat(Waiting.until(Duration.ofSeconds(3), () -> receivers(holder, other).size() < 2))
        .isFalse();
  }

  @Test
  void anAddressFollowsItsTenantsLastPortFromASwitchWhoseAgentIsAway() {
    Vm other = sharer("other", "10.0.1.3", "hv-0");
    Vm owner = sharer("owner", "10.0.1.4", "hv-1");
    hold(owner);
    site.withoutAgent(
        "hv-1",
        () -> {
          announce(owner);
          owner.migrate("hv-2");
        });
    Pause.sleep(Duration.ofSeconds(7)); // The other stands by for up to 6 s on its own.
    boolean alone =
        Waiting.until(Duration.ofSeconds(1), () -> receivers(owner, other).equals(List.of(owner)));
    assertThat(alone).isTrue();
  }

  /** The controllers of 0.3.0 would take them for strays, and rewrite the switch over and over. */
  @Test
  void announcementsAreNotedOnlyBesideRulesThatAskTheAgent() {
    BooleanSupplier noting = () -> claimAt("hv-1").contains("learn(");
    Site.await("the switch notes them", noting);
    site.rack().call("hold_controllers", "hv-1", true);
    try {
      site.shell("hv-1", "ovs-ofctl -O OpenFlow15 del-flows br-int");
      Pause.sleep(Duration.ofSeconds(1)); // The agent reads an edited table within 250 ms.
      Site.await("the switch notes none", () -> !noting.getAsBoolean());
    } finally {
      site.rack().call("hold_controllers", "hv-1", false);
    }
    Site.await("it notes them again", noting);
  }

  /** An agent notes its claims in a file a few times a second, and may die in between. */
  @Test
  void aFormerOwnerStandsByThoughItsAgentDiedBeforeItHadNotedThat() {
    Vm former = sharer("former", "10.0.1.9", "hv-1"); // No other test leaves a claim with its MAC.
    Vm next = sharer("next", "10.0.1.4", "hv-2");
    List.of(former, next).forEach(AgentMemoryTest::hold);
    String file = "\"$OVS_RUNDIR/tern-agent-br-int.claims\"";
    String mac = former.port().mac().replace(":", "");
    announce(former);
    Site.await(
        "the claim is noted", () -> site.shell("hv-1", "cat " + file + " || :").contains(mac));
    String claims = site.shell("hv-1", "cat " + file);
    announce(next);
    awaitOnly(next, former);
    site.withoutAgent("hv-1", () -> site.shell("hv-1", "printf '" + claims + "' >" + file));
    Site.await("the next agent is there", () -> !site.shell("hv-1", "cat " + file).contains(mac));
    assertThat(receivers(next, former)).containsExactly(next);
  }

  @Test
  void aPortThatTookAnAddressWhileNoAgentListenedKeepsItWhereItMigratesTo() {
    Vm former = sharer("former", "10.0.1.3", "hv-1");
    Vm next = sharer("next", "10.0.1.4", "hv-1");
    announce(former);
    awaitOnly(former, next);
    site.withoutAgent("hv-1", () -> announce(next));
    Site.await("it gets the packets", () -> !receivers(next).isEmpty());
    next.migrate("hv-2");
    assertKeepsThePackets(next, "hv-2");
  }

  /** The backup then steps back in silence, as keepalived does. */
  @Test
  void anOwnerKeepsItsPacketsThroughARestartOfSwitchAndAgentInWhichItsBackupTookOver() {
    Vm master = sharer("master", "10.0.1.3", "hv-1");
    Vm backup = sharer("backup", "10.0.1.4", "hv-2");
    hold(master);
    announce(master);
    awaitOnly(master, backup);
    site.shell("hv-1", "sleep 1"); // The agent notes claims a few times a second.
    site.withoutAgent(
        "hv-1",
        () -> {
          site.rack().restart("hv-1");
          announce(backup);
        });
    awaitAnswer(master, client.port().ip());
    assertKeepsThePackets(master, "hv-1");
    awaitOnly(master, backup);
  }

  /** It may stand by for a moment, if the other port's claim comes before its own. */
  private void assertKeepsThePackets(Vm vm, String switchName) {
    Site.await(
        "its agent has heard a claim",
        () -> claimAt(switchName).contains(vm.port().mac().replace(":", "")));
    Pause.sleep(Duration.ofSeconds(2));
    Site.await("it gets the packets", () -> !receivers(vm).isEmpty());
  }

  /** Saved rules come back with their counts at 0. */
  @Test
  void aTakeoverThatNoAgentHeardOutlastsARestartWithSavedRules() {
    Vm former = sharer("former", "10.0.1.3", "hv-1");
    Vm next = sharer("next", "10.0.1.4", "hv-1");
    announce(former);
    awaitOnly(former, next);
    site.withoutAgent(
        "hv-1",
        () -> {
          announce(next);
          String restore =
              site.shell("hv-1", "/usr/share/openvswitch/scripts/ovs-save save-flows br-int");
          site.rack().restart("hv-1");
          site.shell("hv-1", restore);
        });
    Site.await("it gets the packets", () -> !receivers(next).isEmpty());
  }

  @Test
  void aSharedAddressFollowsItsOwnerBackToWhereThatStoodBy() {
    Vm first = sharer("first", "10.0.1.3", "hv-0");
    Vm second = sharer("second", "10.0.1.4", "hv-1");
    announce(first);
    awaitOnly(first, second);
    second.migrate("hv-2");
    announce(second);
    awaitOnly(second, first);
    second.migrate("hv-1");
    awaitOnly(second, first);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGuestThatRebootsWhileTheAgentIsAwayWorksAgain(boolean watched) {
    Vm vm = site.bootAsNova(site.port("red", "vm", "10.0.1.3", ALL_IN, ALL_OUT).bind("hv-1"));
    site.withoutAgent(
        "hv-1",
        () -> {
          vm.crash();
          vm.startNamesake();
          vm.setUp();
          site.shell(
              "hv-1", "ovs-vsctl wait-until interface %s admin_state=up".formatted(vm.device()));
          if (watched) {
            site.rack().call("watch", "hv-1", vm.device());
          }
        });
    awaitAnswer(vm, client.port().ip());
  }

  @Test
  void aDeviceThatReturnsFromAnotherNamespaceWorksAgain() {
    Vm vm = site.vm("red", "vm", "10.0.1.3", "hv-1", ALL_IN, ALL_OUT);
    site.shell(
        "hv-1",
        """
        unshare --net sh -ec '
          nsenter --target $0 --net ip link set %1$s netns $$
          ovs-vsctl wait-until interface %1$s admin_state!=up
          ip link set %1$s netns $0 up' $$
        """
            .formatted(vm.device()));
    awaitAnswer(vm, client.port().ip());
  }

  @Test
  void ofTwoInterfacesWithOneLabelTheFirstStaysThroughARestartOfSwitchAndAgent() {
    Port port = site.port("red", "vm", "10.0.1.3", ALL_IN, ALL_OUT).bind("hv-1");
    List<Vm> byName =
        Stream.generate(() -> site.unplugged(port, "hv-1"))
            .limit(2)
            .sorted((one, other) -> one.device().compareTo(other.device()))
            .toList();
    byName.getLast().plug();
    byName.getFirst().plugWith(labelled(port.label()));
    site.withoutAgent("hv-1", () -> site.rack().restart("hv-1"));
    Site.await("one is mapped", () -> byName.stream().anyMatch(vm -> vm.mappedAs(port.label())));
    assertThat(byName.getLast().mappedAs(port.label())).isTrue();
  }

  @Test
  void aGatewayThatHasSentNothingYetServesWithoutItsAgent() {
    site.withoutAgent("hv-1", () -> site.shell("hv-1", "ovs-ofctl del-flows br-int table=243"));
    outside.open("['hv-1']");
    Site.await(
        "it has asked for its next hop",
        () ->
            site.shell("hv-1", "ovs-ofctl -O OpenFlow15 dump-flows br-int table=243")
                .contains("table=243"));
    site.withoutAgent("hv-1", () -> assertThat(client.pings(Outside.FAR, 56)).isTrue());
  }

  @Test
  void aGatewayFollowsItsNextHopAfterSavedRulesWerePutBack() {
    outside.open("['hv-1']");
    assertThat(client.pings(Outside.FAR, 56)).isTrue();
    String restore =
        site.shell("hv-1", "/usr/share/openvswitch/scripts/ovs-save save-flows br-int");
    site.restart("hv-1");
    site.shell("hv-1", restore);
    try {
      outside.run("ip link set eth0 address 52:54:00:ff:00:02");
      awaitAnswer(client, Outside.FAR);
    } finally {
      outside.run("ip link set eth0 address " + Outside.as("", 0).mac());
    }
  }

  /**
   * The former gateway may have drawn the address to itself meanwhile, by rules that were stale.
   */
  @Test
  void aGatewayThatLosesAnAddressHasThePresentOneSpeakForIt() {
    outside.open("['hv-1']");
    outside.floatTo("client");
    assertThat(outside.pings(Outside.FLOATING, 56, Site.PATIENCE_SECONDS)).isTrue();
    site.rack().call("hold_controllers", "hv-1", true);
    try {
      site.client()
          .change(
              List.of(
                  Map.of(
                      "op",
                      "patch",
                      "kind",
                      "external_network",
                      "name",
                      "public",
                      "switches",
                      List.of("hv-2"))));
      Site.await(
          "hv-2 has it",
          () ->
              site.shell("hv-2", "ovs-ofctl -O OpenFlow15 dump-flows br-int table=60")
                  .contains("0xcb00711e"));
      Pause.sleep(Duration.ofSeconds(2)); // Its own announcements end.
      String stale = "ffffffffffff0a74cb00711e0806" + "00".repeat(46);
      site.shell(
          "hv-1",
          "ovs-ofctl -O OpenFlow15 packet-out br-int packet=%s,actions=output:out"
              .formatted(stale));
    } finally {
      site.rack().call("hold_controllers", "hv-1", false);
    }
    Site.await(
        "hv-1 has caught up",
        () ->
            !site.shell("hv-1", "ovs-ofctl -O OpenFlow15 dump-flows br-int table=60")
                .contains("0xcb00711e"));
    Site.await(
        "the floating IP is reached",
        () -> {
          var packet =
              new Datagram(
                  Kind.UDP,
                  Outside.as(Outside.UPSTREAM, source++),
                  Outside.floating(9),
                  Datagram.TTL);
          client.overheard();
          outside.inject(packet.bytes());
          return client.overheard().stream().anyMatch(Frames::isIp);
        });
  }

  private static String claimAt(String switchName) {
    return site.shell(switchName, "ovs-ofctl -O OpenFlow15 --no-stats dump-flows br-int table=244");
  }

  private static Set<String> cookiesAt(String switchName) {
    return Pattern.compile("cookie=\\w+")
        .matcher(claimAt(switchName))
        .results()
        .map(MatchResult::group)
        .collect(Collectors.toSet());
  }

  private static void awaitAnswer(Vm vm, String ip) {
    Site.await(
        vm + " is answered by " + ip,
        () -> site.rack().call("ping", vm.device(), ip, 56, Site.RETRY_SECONDS).asBoolean());
  }

  private static Vm sharer(String name, String ip, String switchName) {
    Vm vm = site.vm("red", name, ip, switchName, ALL_IN, ALL_OUT);
    share(vm);
    return vm;
  }

  private static void share(Vm vm) {
    vm.port().patch("'allowed_address_pairs':[{'ip':'" + SHARED + "'}]");
  }

  /** Its guest answers for the address from now on. */
  private static void hold(Vm vm) {
    vm.run("ip address add " + SHARED + "/32 dev eth0");
  }

  private static void announce(Vm vm) {
    var everyone = new End(Datagram.BROADCAST, SHARED, 0);
    vm.inject(
        new Datagram(Kind.ARP_REQUEST, new End(vm.port().mac(), SHARED, 0), everyone, 0).bytes());
  }

  private void awaitOnly(Vm owner, Vm other) {
    Site.await("only " + owner + " gets it", () -> receivers(owner, other).equals(List.of(owner)));
  }

  private List<Vm> receivers(Vm... vms) {
    Stream.of(vms).forEach(Vm::overheard);
    var to = new End(SHARED_MAC, SHARED, 9);
    client.inject(new Datagram(Kind.UDP, client.port().end(source++), to, Datagram.TTL).bytes());
    return Stream.of(vms).filter(vm -> vm.overheard().stream().anyMatch(Frames::isIp)).toList();
  }
}
