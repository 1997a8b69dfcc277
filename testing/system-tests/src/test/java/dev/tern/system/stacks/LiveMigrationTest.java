package dev.tern.system.stacks;

import static dev.tern.system.packets.Datagram.TTL;
import static dev.tern.system.stacks.Rules.ALL_IN;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static dev.tern.system.stacks.Rules.PINGS_IN;
import static dev.tern.system.stacks.Rules.in;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.Fault;
import dev.tern.node.Pause;
import dev.tern.system.Fabric;
import dev.tern.system.OnRequest;
import dev.tern.system.packets.Datagram;
import dev.tern.system.packets.Datagram.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A live migration loses nothing, however far the senders lag. */
@RealStacks
class LiveMigrationTest {
  private static final String SHARED = "10.0.1.100";
  private static final String RELAYING = "clone(set_field:02:74:72:01";

  @RegisterExtension static final Site site = new Site();

  @BeforeEach
  void makeTenant() {
    site.tenant("red");
  }

  @Test
  void aLiveMigrationLosesNothingWhileTheSenderLags() {
    migrate(/* lagging= */ true);
  }

  @Test
  @OnRequest
  void aLiveMigrationLosesNothingWhileAControllerFails() {
    migrate(/* lagging= */ false);
  }

  private static void migrate(boolean lagging) {
    Vm client = site.vm("red", "client", "10.0.2.2", "hv-0", in("tcp", 80), ALL_OUT);
    Vm vm =
        site.migrant(
            site.port("red", "vm", "10.0.1.3", PINGS_IN, in("tcp", 22), Rules.out("tcp", 80))
                .bind("hv-1"));
    List<Connection> open =
        new ArrayList<>(List.of(client.connect("tcp", vm, 22), vm.connect("tcp", client, 80)));
    Runnable talk =
        () -> {
          open.add(client.connect("tcp", vm, 22));
          // More than a tracker's window in all, but no burst that fills a queue and drops a ping.
          for (int round = 0; round < 10; round++) {
            open.forEach(each -> assertThat(each.ways()).allMatch(way -> way.carries(10_000)));
          }
        };
    site.rack().call("hold_controllers", "hv-0", lagging);
    try {
      JsonNode pings =
          client.pingDuring(
              vm.port().ip(),
              Site.PATIENCE_SECONDS,
              () -> {
                vm.port().save("'migrating_to':'hv-2'");
                vm.prepare("hv-2");
                awaitRule("hv-1", RELAYING);
                awaitRule("hv-2", "dl_dst=02:74:72:01");
                talk.run();
                vm.switchOver();
                if (!lagging) {
                  site.cluster()
                      .chaos()
                      .inflict(
                          Fault.KILL,
                          site.cluster().local().controllers().reversed().subList(0, 1));
                }
                talk.run();
                vm.port().save("'switch':'hv-2'");
                Site.await("the source has let go", () -> !rules("hv-1").contains(RELAYING));
                talk.run();
                site.rack().call("hold_controllers", "hv-0", false);
                Site.await("all know", () -> !vm.port().read().has("migrated_from"));
                talk.run();
              });
      assertThat(pings.get("lost")).isEmpty();
      assertThat(vm.port().up()).isTrue();
    } finally {
      site.rack().call("hold_controllers", "hv-0", false);
    }
  }

  @Test
  void aConnectionThatWasUsedOnlyDuringAMigrationSurvivesTheOtherEnds() {
    Vm client = site.vm("red", "client", "10.0.1.2", "hv-0", ALL_OUT);
    Vm vm = site.migrant(site.port("red", "vm", "10.0.1.3", in("tcp", 22), ALL_OUT).bind("hv-1"));
    Connection open = client.connect("tcp", vm, 22);
    vm.port().patch("'migrating_to':'hv-2'");
    vm.prepare("hv-2");
    vm.switchOver();
    assertThat(open.ways().reversed()).allMatch(way -> way.carries(100));
    vm.port().bind("hv-2");
    client.migrate("hv-1");
    assertThat(open.backwards().carries(100)).isTrue();
  }

  @Test
  void aGuestThatArrivesGetsNoOldPacketAgain() {
    Vm client = site.vm("red", "client", "10.0.1.2", "hv-0", ALL_OUT);
    Vm vm = site.migrant(site.port("red", "vm", "10.0.1.3", ALL_IN).bind("hv-1"));
    vm.port().patch("'migrating_to':'hv-2'");
    vm.prepare("hv-2");
    byte[] early = new Datagram(Kind.UDP, client.port().end(1), vm.port().end(9), TTL).bytes();
    client.inject(early);
    vm.switchOver();
    vm.port().bind("hv-2");
    Site.await("the source is done", () -> !vm.port().read().has("migrated_from"));
    assertThat(client.pings(vm)).isTrue();
    assertThat(vm.overheard()).containsOnlyOnce(HexFormat.of().formatHex(early));
  }

  @Test
  void aGuestThatArrivesWithoutAWordIsServedOnceTheMigrationHasEnded() {
    Vm client = site.vm("red", "client", "10.0.1.2", "hv-0", ALL_OUT);
    Port port = site.port("red", "vm", "10.0.1.3", ALL_IN).bind("hv-1");
    port.patch("'migrating_to':'hv-2'");
    var fabric = new Fabric(site.rack());
    var tap = new Fabric.Plug("hv-2", "vm-silent");
    fabric.plug(Map.of(tap, List.of(Fabric.labelled(port.label()))));
    try {
      port.bind("hv-2").awaitUp();
      site.forgetCachedVerdicts();
      client.inject(new Datagram(Kind.UDP, client.port().end(1), port.end(9), TTL).bytes());
      assertThat(fabric.send(List.of())).extracting(Fabric.Frame::plug).containsExactly(tap);
    } finally {
      fabric.unplugAll();
    }
  }

  @Test
  void anAbandonedMigrationLeavesTheSourceWorking() {
    Vm client = site.vm("red", "client", "10.0.1.2", "hv-2", ALL_OUT);
    Vm vm = site.migrant(site.port("red", "vm", "10.0.1.3", PINGS_IN, in("tcp", 22)).bind("hv-1"));
    Connection open = client.connect("tcp", vm, 22);
    JsonNode pings =
        client.pingDuring(
            vm.port().ip(),
            Site.PATIENCE_SECONDS,
            () -> {
              vm.port().patch("'migrating_to':'hv-2'");
              vm.prepare("hv-2");
              assertThat(open.ways()).allMatch(way -> way.carries(10_000));
              vm.port().patch("'migrating_to':null");
              assertThat(open.ways()).allMatch(way -> way.carries(10_000));
            });
    assertThat(pings.get("lost")).isEmpty();
  }

  @ParameterizedTest(name = "and on to {0}")
  @ValueSource(strings = {"hv-1", "hv-0"})
  void aSenderThatLagsAWholeMigrationBehindLosesNothing(String next) {
    Vm client = site.vm("red", "client", "10.0.2.2", "hv-0", ALL_OUT);
    Vm vm = site.migrant(site.port("red", "vm", "10.0.1.3", PINGS_IN).bind("hv-1"));
    vm.port().patch("'allowed_address_pairs':[{'ip':'" + SHARED + "'}],'migrating_to':'hv-2'");
    vm.run("ip address add " + SHARED + "/24 dev eth0");
    vm.prepare("hv-2");
    vm.switchOver();
    site.rack().call("hold_controllers", "hv-0", true);
    try {
      vm.port().save("'switch':'hv-2'");
      Site.await("the source has let go", () -> !rules("hv-1").contains(RELAYING));
      site.forgetCachedVerdicts();
      assertThat(List.of(vm.port().ip(), SHARED)).allMatch(ip -> client.pings(ip, 56));
      vm.port().save("'migrating_to':'%s'".formatted(next));
      awaitRule("hv-1", RELAYING);
      awaitRule("hv-2", RELAYING);
      assertThat(List.of(vm.port().ip(), SHARED)).allMatch(ip -> client.pings(ip, 56));
    } finally {
      site.rack().call("hold_controllers", "hv-0", false);
    }
  }

  @Test
  @OnRequest
  void aSenderThatLagsOverAMinuteLosesNothingWhileTheSourceRuns() {
    Vm client = site.vm("red", "client", "10.0.2.2", "hv-0", ALL_OUT);
    Vm vm = site.migrant(site.port("red", "vm", "10.0.1.3", PINGS_IN).bind("hv-1"));
    vm.port().patch("'migrating_to':'hv-2'");
    vm.prepare("hv-2");
    vm.switchOver();
    site.rack().call("hold_controllers", "hv-0", true);
    try {
      vm.port().save("'switch':'hv-2'");
      Pause.sleep(Duration.ofSeconds(65));
      assertThat(client.pings(vm)).isTrue();
      site.rack().call("hold_controllers", "hv-1", true);
      Site.await(
          "a source that is out of reach is given up",
          () -> !vm.port().read().has("migrated_from"));
    } finally {
      List.of("hv-0", "hv-1").forEach(name -> site.rack().call("hold_controllers", name, false));
    }
  }

  /** The sender's switch is the first source, and knows neither end. */
  @Test
  void aSenderThatLagsPastTheEndOfASecondMigrationLosesNothing() {
    Vm client = site.vm("red", "client", "10.0.1.2", "hv-0", ALL_OUT);
    Vm vm = site.vm("red", "vm", "10.0.1.3", "hv-0", ALL_IN);
    vm.port().patch("'migrating_to':'hv-1'");
    site.rack().call("hold_controllers", "hv-0", true);
    try {
      vm.port().save("'switch':'hv-1'");
      long begun = vm.port().save("'migrating_to':'hv-2'");
      awaitRule("hv-2", RELAYING);
      vm.moveTo("hv-2");
      Site.await("it is mapped there", () -> vm.mappedAs(vm.port().label()));
      assertThat(site.client().get("/v1/groups/" + begun).get("installed").asBoolean())
          .as("the wait of step 1")
          .isFalse();
      vm.port().save("'switch':'hv-2'");
      Site.await("the second source has let go", () -> !rules("hv-1").contains(RELAYING));
      site.forgetCachedVerdicts();
      assertThat(client.pings(vm)).isTrue();
    } finally {
      site.rack().call("hold_controllers", "hv-0", false);
    }
    Site.await("no source is left", () -> !vm.port().read().has("migrated_from"));
    assertThat(vm.port().read().has("earlier_sources")).isFalse();
  }

  /** The guest cannot run on the held switch, so this one looks for the first source's relay. */
  @Test
  void theFirstSourceStillRelaysAfterASecondMigration() {
    site.vm("red", "client", "10.0.2.2", "hv-0", ALL_OUT);
    Port port = site.port("red", "vm", "10.0.1.3", PINGS_IN).bind("hv-1");
    port.patch("'migrating_to':'hv-2'");
    site.rack().call("hold_controllers", "hv-0", true);
    try {
      port.save("'switch':'hv-2'");
      port.save("'migrating_to':'hv-0'");
      awaitRule("hv-1", RELAYING);
      port.save("'switch':'hv-0'");
      Site.await("the first source knows", () -> !rules("hv-1").contains(RELAYING));
      assertThat(rules("hv-1"))
          .containsPattern("in_port=65279,dl_dst=" + port.mac() + ".*198.18.0.1->tun_dst");
    } finally {
      site.rack().call("hold_controllers", "hv-0", false);
    }
  }

  private static String rules(String switchName) {
    return site.rack().appctl(switchName, "bridge/dump-flows", "br-int");
  }

  private static void awaitRule(String switchName, String text) {
    Site.await(switchName + " has " + text, () -> rules(switchName).contains(text));
    site.forgetCachedVerdicts();
  }
}
