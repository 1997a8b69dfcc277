package dev.tern.system.stacks;

import static dev.tern.system.Fabric.at;
import static dev.tern.system.stacks.Rules.ALL_IN;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.Waiting;
import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import dev.tern.system.Rack;
import dev.tern.system.packets.Datagram;
import dev.tern.system.packets.Datagram.Kind;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Things change on hv-1 just after {@code ovs-ctl restart} has saved its rules. */
@RealStacks
class SavedRulesTest {
  @RegisterExtension static final Site site = new Site();

  private static int source = 20_000;
  private Vm near;
  private Vm far;
  private Vm server;
  private String restore;

  @BeforeEach
  void saveRules() {
    site.tenant("t");
    near = site.vm("t", "near", "10.0.1.2", "hv-1", ALL_OUT);
    far = site.vm("t", "far", "10.0.1.4", "hv-0", ALL_OUT);
    server = site.vm("t", "server", "10.0.1.3", "hv-1", ALL_IN);
    assertThat(reached(server)).isEqualTo(2);
    restore = site.shell("hv-1", "/usr/share/openvswitch/scripts/ovs-save save-flows br-int");
  }

  private void revoke() {
    server.port().allow(ALL_OUT);
    site.killControllers();
  }

  private void revokeInTheAgentsSight() {
    revoke();
    site.awaitTheAgentsReading("hv-1");
  }

  void restartWith(String savedRules) {
    site.rack().call("restart_in_order", "hv-1", savedRules);
  }

  private void restart() {
    restartWith(restore);
    site.forgetCachedVerdicts();
  }

  private static String version() {
    return site.shell("hv-1", "ovs-ofctl -O OpenFlow15 --no-stats dump-flows br-int table=250");
  }

  /** How many of two datagrams for the server a machine gets. One comes through the tunnel. */
  private long reached(Vm vm) {
    vm.overheard();
    for (Vm client : new Vm[] {near, far}) {
      client.inject(
          new Datagram(Kind.UDP, client.port().end(source++), server.port().end(9), Datagram.TTL)
              .bytes());
    }
    return vm.overheard().stream().filter(Frames::isIp).count();
  }

  private static void awaitMap() {
    Site.await(
        "the new agent has written the map",
        () -> site.shell("hv-1", "ovs-ofctl dump-flows br-int table=242").contains("table=242"));
    site.forgetCachedVerdicts();
  }

  /** Under emulation a new agent bars the guests long before it has read the database. */
  private void awaitWholeAgent() {
    site.shell("hv-1", "ovs-vsctl set interface tern-tunnel options:in_key=7");
    Site.await(
        "the agent mends the bridge",
        () -> {
          assertThat(reached(server)).isZero();
          return !site.shell("hv-1", "ovs-vsctl get interface tern-tunnel options")
              .contains("in_key");
        });
  }

  private void assertGuestsWaitForAController() {
    Site.await("the guests wait", () -> !server.mappedAs(server.port().label()));
    assertThat(reached(server)).isZero();

    site.startControllers();
    if (Rack.KERNEL) {
      awaitWholeAgent();
    }
    near.port().awaitUp();
    server.port().awaitUp();
    BooleanSupplier mappedAgain =
        () -> {
          assertThat(reached(server)).isZero();
          return near.mappedAs(near.port().label()) && server.mappedAs(server.port().label());
        };
    assertThat(Waiting.until(Duration.ofSeconds((long) Site.PATIENCE_SECONDS), mappedAgain))
        .as("both are mapped again")
        .isTrue();
    assertThat(reached(server)).isZero();
    server.port().allow(ALL_IN);
    near.connect("tcp", server, 25);
  }

  @Test
  void ifNothingHasChangedGuestsGoOnWithNoController() {
    site.killControllers();
    site.awaitTheAgentsReading("hv-1");
    restart();
    Site.await("they go on", () -> reached(server) == 2);
    restore = site.shell("hv-1", "/usr/share/openvswitch/scripts/ovs-save save-flows br-int");
    site.rack().restart("hv-1");
    site.shell("hv-1", restore);
    Site.await("also if the switch had to be killed", () -> reached(server) == 2);
  }

  @Test
  void guestsWaitForAControllerAndWhatWasRevokedDoesNotPass() {
    revokeInTheAgentsSight();
    restart();
    assertThat(reached(server)).isZero();
    assertGuestsWaitForAController();
  }

  @Test
  void whatWasRevokedPassesNeitherWithoutAnAgentNorUnderTheNext() {
    revokeInTheAgentsSight();
    site.withoutAgent(
        "hv-1",
        () -> {
          restart();
          assertThat(reached(server)).isZero();
        });
    assertGuestsWaitForAController();
  }

  @Test
  void guestsGoOnWaitingUnderANewAgent() {
    revokeInTheAgentsSight();
    restart();
    Site.await("the guests wait", () -> !server.mappedAs(server.port().label()));
    site.withoutAgent("hv-1", () -> site.shell("hv-1", "ovs-ofctl del-flows br-int table=242"));
    awaitMap();
    awaitWholeAgent();
    assertThat(Waiting.until(Duration.ofSeconds(3), () -> reached(server) > 0)).isFalse();
    assertGuestsWaitForAController();
  }

  @Test
  void guestsDoNotWaitForEverIfTheRevocationIsTakenBackMeanwhile() {
    server.port().allow(ALL_OUT);
    site.rack().call("hold_controllers", "hv-1", true);
    try {
      site.awaitTheAgentsReading("hv-1");
      restart();
      Site.await("the guests wait", () -> !server.mappedAs(server.port().label()));
      server.port().saveRules(ALL_IN);
    } finally {
      site.rack().call("hold_controllers", "hv-1", false);
    }
    Site.await("they go on", () -> reached(server) == 2);
  }

  @Test
  void aGuestThatTakesAnothersNumberWhileTheAgentIsAwayGetsNothing() {
    Vm bystander = site.vm("t", "bystander", "10.0.1.5", "hv-1", ALL_IN);
    Vm stranger = swapAndRestartWithNobodyThere();
    site.startControllers();
    near.connect("tcp", bystander, 22);
    assertThat(reached(stranger)).isZero();
  }

  @Test
  @KnownBug("unwitnessed-restart-needs-a-controller")
  void aGuestThatTakesAnothersNumberWhileTheAgentIsAwayGetsNothingAndTheRestNeedNoController() {
    Vm bystander = site.vm("t", "bystander", "10.0.1.5", "hv-1", ALL_IN);
    Vm stranger = swapAndRestartWithNobodyThere();
    KnownBugs.demand(() -> near.connect("tcp", bystander, 22));
    assertThat(reached(stranger)).isZero();
  }

  /** Returns the guest that has the server's number now. */
  private Vm swapAndRestartWithNobodyThere() {
    restore = site.shell("hv-1", "/usr/share/openvswitch/scripts/ovs-save save-flows br-int");
    Vm stranger = site.unplugged(server.port(), "hv-1");
    int number = Integer.parseInt(server.onHypervisor("ovs-vsctl get interface %s ofport").strip());
    site.killControllers();
    site.withoutAgent(
        "hv-1",
        () -> {
          server.unplug();
          stranger.plugWith(at(number));
          restart();
          assertThat(reached(stranger)).isZero();
        });
    return stranger;
  }

  @Test
  void aGuestThatTakesAnothersNumberGetsNothingAndTheRestNeedNoController() {
    Vm bystander = site.vm("t", "bystander", "10.0.1.5", "hv-1", ALL_IN);
    restore = site.shell("hv-1", "/usr/share/openvswitch/scripts/ovs-save save-flows br-int");
    Vm stranger = site.unplugged(server.port(), "hv-1");
    int number = Integer.parseInt(server.onHypervisor("ovs-vsctl get interface %s ofport").strip());
    site.killControllers();
    server.unplug();
    stranger.plugWith(at(number));
    Site.await("the agent has caught up", () -> !stranger.mappedAs(server.port().label()));
    site.awaitTheAgentsReading("hv-1");
    restart();
    assertThat(reached(stranger)).isZero();
    near.connect("tcp", bystander, 22);
    assertThat(reached(stranger)).isZero();
  }

  @Test
  void aNewAgentOnASwitchThatKeptRunningNeedsNoController() {
    site.killControllers();
    site.withoutAgent("hv-1", () -> site.shell("hv-1", "ovs-ofctl del-flows br-int table=242"));
    awaitMap();
    assertThat(reached(server)).isEqualTo(2);
  }

  @Test
  void aRevocationThatNoAgentSawIsNotUndone() {
    site.withoutAgent("hv-1", this::revokeAndRestart);
    assertOnlyAControllerOpensTheSwitch();
  }

  @Test
  void aRevocationThatAPausedAgentHadNotReadIsNotUndone() {
    site.signalAgent("hv-1", "STOP");
    try {
      revokeAndRestart();
    } finally {
      site.signalAgent("hv-1", "CONT");
    }
    assertOnlyAControllerOpensTheSwitch();
  }

  private void revokeAndRestart() {
    revoke();
    restart();
    site.shell("hv-1", "ovs-ofctl del-flows br-int table=242");
  }

  private void assertOnlyAControllerOpensTheSwitch() {
    awaitMap();
    assertThat(Waiting.until(Duration.ofSeconds(1), () -> reached(server) > 0)).isFalse();
    site.startControllers();
    Site.await(
        "a guest is answered",
        () -> {
          assertThat(reached(server)).isZero();
          return near.pingsAtOnce(near.port().gateway());
        });
    assertThat(reached(server)).isZero();
  }

  @Test
  void aTableThatWentBackForwardsNothingUntilItIsTheNewestAgain() {
    String older = version();
    revokeInTheAgentsSight();
    restart();
    assertThat(version()).isEqualTo(older);
    assertThat(near.pingIntrudes(near.port().gateway())).as("what both allow").isFalse();
    assertThat(reached(server)).isZero();

    site.startControllers();
    Site.await("a guest is answered", () -> near.pingsAtOnce(near.port().gateway()));
    assertThat(version()).isNotEqualTo(older);
    assertThat(reached(server)).isZero();
  }
}
