package dev.tern.system.stacks;

import static dev.tern.system.stacks.Outside.FAR;
import static dev.tern.system.stacks.Rules.ALL_IN;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static dev.tern.system.stacks.Rules.PINGS_IN;
import static dev.tern.system.stacks.Rules.in;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.Waiting;
import dev.tern.universal.Seat;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A stock guest's way out, and the replacement of its gateway. */
@RealStacks
class WayOutTest {
  @RegisterExtension static final Site site = new Site();

  private static final Outside outside = new Outside(site);

  @BeforeAll
  static void addOutside() {
    outside.build();
  }

  @BeforeEach
  void makeTenant() {
    site.tenant("red");
  }

  @Test
  void twinTenantsReachTheOutsideAndGetOnlyTheirOwnReplies() {
    site.tenant("blue");
    outside.open("['hv-1']");
    outside.connect("blue", "203.0.113.20");
    Vm red = site.vm("red", "vm", "10.0.1.2", "hv-0", ALL_OUT);
    Vm blue = site.vm("blue", "vm", "10.0.1.2", "hv-1", ALL_OUT);
    assertThat(red.pings(FAR, 56)).isTrue();
    Connection reds = outside.from(red, "tcp", "203.0.113.10");
    assertThat(reds.ways()).allMatch(way -> way.carries(300_000));
    assertThat(blue.overheard()).isEmpty();
    assertThat(outside.from(blue, "tcp", "203.0.113.20").ways())
        .allMatch(way -> way.carries(300_000));
    assertThat(reds.ways()).allMatch(way -> way.carries(100));
    assertThat(outside.from(red, "udp", "203.0.113.10").ways()).allMatch(way -> way.carries(100));
    assertThat(outside.enter(red, "203.0.113.10", 22, Site.UNTIL_OVERTAKEN)).isEmpty();
    assertThat(
            site.client()
                .get("/v1/tenants/red/ports/vm/trace?to=" + FAR)
                .get("trace")
                .findValuesAsString("reason"))
        .containsExactlyInAnyOrder(
            "it leaves for the outside, from 203.0.113.10", "it reaches port vm");
    red.port().allow(PINGS_IN);
    assertThat(Connection.leaking(reds.ways())).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"hv-0", "hv-1"})
  void aFloatingIpLetsInWhatTheGroupsAllowAndMovesToAnotherPort(String switchName) {
    outside.open("['hv-1']");
    Vm first = site.vm("red", "first", "10.0.1.2", switchName, in("tcp", 22), ALL_OUT);
    Vm second = site.vm("red", "second", "10.0.2.2", "hv-2", in("tcp", 22), ALL_OUT);
    outside.floatTo("first");
    Connection open = outside.enter(first, "203.0.113.30", 22, Site.PATIENCE_SECONDS).orElseThrow();
    assertThat(open.ways()).allMatch(way -> way.carries(300_000));
    assertThat(outside.enter(first, "203.0.113.30", 23, Site.UNTIL_OVERTAKEN)).isEmpty();
    assertThat(outside.from(first, "udp", "203.0.113.30").ways()).allMatch(way -> way.carries(100));
    assertThat(
            site.rack()
                .call(
                    "connect",
                    "tcp",
                    second.device(),
                    "",
                    0,
                    first.device(),
                    "203.0.113.30",
                    22,
                    Site.PATIENCE_SECONDS)
                .isNull())
        .isFalse();
    outside.floatTo("second");
    assertThat(Connection.leaking(open.ways())).isEmpty();
    assertThat(outside.enter(second, "203.0.113.30", 22, Site.PATIENCE_SECONDS)).isPresent();
  }

  @Test
  void whoeverSendsTooMuchAcrossAGatewayIsToldOrHasItCutUp() {
    outside.open("['hv-1'],'mtu':1300");
    Vm vm = site.vm("red", "vm", "10.0.1.2", "hv-0", ALL_IN, ALL_OUT);
    outside.floatTo("vm");
    assertThat(outside.from(vm, "tcp", "203.0.113.30").forwards().carries(100_000)).isTrue();
    assertThat(vm.run("ip route get " + FAR)).contains("mtu 1300");

    outside.open("['hv-1']");
    vm.run("ip link set eth0 mtu 1500"); // Its segment size now hides the limit from the other end.
    assertThat(
            outside
                .enter(vm, "203.0.113.30", 22, Site.PATIENCE_SECONDS)
                .orElseThrow()
                .forwards()
                .carries(100_000))
        .isTrue();
    assertThat(outside.run("ip route get 203.0.113.30")).contains("mtu 1450");

    outside.run("ip route flush cache");
    vm.run("ip link set eth0 mtu 1450");
    assertThat(outside.pings("203.0.113.30", 3000, Site.PATIENCE_SECONDS)).isTrue();
  }

  @Test
  void aGatewayThatFallsSilentIsReplaced() {
    outside.open("['hv-1','hv-2']");
    Vm vm = site.vm("red", "vm", "10.0.1.2", "hv-0", in("tcp", 22), ALL_OUT);
    outside.floatTo("vm");
    Connection open = outside.enter(vm, "203.0.113.30", 22, Site.PATIENCE_SECONDS).orElseThrow();
    assertThat(vm.pings(FAR, 56)).isTrue();
    String dead = outside.gateway();
    try {
      JsonNode pings =
          vm.pingDuring(
              FAR,
              0,
              () -> {
                site.rack().call("signal_switch", dead, "SIGSTOP");
                Site.await(
                    "another takes over",
                    () ->
                        !outside.gateway().equals(dead)
                            && site.rack().call("ping", vm.device(), FAR, 56, 0.2).asBoolean());
              });
      System.out.println("the outside was out of reach for " + pings.get("gap") + " s");
      assertThat(open.ways()).allMatch(way -> way.carries(1000));
    } finally {
      site.rack().call("signal_switch", dead, "SIGCONT");
    }
  }

  @Test
  void aGatewayWhoseUplinkLosesItsLinkIsReplaced() {
    outside.open("['hv-1','hv-2']");
    Vm vm = site.vm("red", "vm", "10.0.1.2", "hv-0", ALL_OUT);
    assertThat(vm.pings(FAR, 56)).isTrue();
    String dead = outside.gateway();
    // A spare with no link is no reason to doubt a gateway.
    String spare = dead.equals("hv-1") ? "hv-2" : "hv-1";
    site.shell(
        spare,
        "ip link add spare type veth peer spare-end; ovs-vsctl add-port br-int spare -- set interface spare external_ids:iface-id=uplink/public");
    site.shell(dead, "ip link set out down");
    try {
      Site.await(
          "another takes over", () -> !outside.gateway().equals(dead) && vm.pingsAtOnce(FAR));
      assertThat(site.troubles()).contains("its uplink/public has no link");
    } finally {
      site.shell(dead, "ip link set out up");
      site.shell(spare, "ovs-vsctl del-port spare; ip link delete spare");
    }
    Site.await("the link is back", () -> !site.troubles().contains("has no link"));
  }

  /** The network is made anew, since a gateway that was just in trouble needs its agent anyway. */
  @Test
  void aGatewayWhoseUplinkFlapsWhileItHasNoAgentIsReplaced() {
    outside.open("['hv-1','hv-2']");
    site.deleteTenant("red");
    site.install("{'op':'delete','kind':'external_network','name':'public'}");
    site.tenant("red");
    outside.open("['hv-1','hv-2']");
    Vm vm = site.vm("red", "vm", "10.0.1.2", "hv-0", ALL_OUT);
    assertThat(vm.pings(FAR, 56)).isTrue();
    String dark = outside.gateway();
    String mark = Long.toHexString(Seat.mark("uplink/public"));
    BooleanSupplier mapped =
        () ->
            site.shell(dark, "ovs-ofctl -O OpenFlow15 dump-flows br-int table=240")
                .lines()
                .anyMatch(rule -> rule.contains("in_port=") && rule.contains(mark));
    BooleanSupplier missed = () -> site.troubles().contains("\"its agent is not running");
    BooleanSupplier replaced = () -> !outside.gateway().equals(dark);
    site.withoutAgent(
        dark,
        () -> {
          Site.await("the agent is missed", missed);
          assertThat(Waiting.until(Duration.ofSeconds(2), replaced)).isFalse();
          site.shell(dark, "ip link set out down");
          try {
            Site.await("the uplink is struck out", () -> !mapped.getAsBoolean());
          } finally {
            site.shell(dark, "ip link set out up");
          }
          assertThat(Waiting.until(Duration.ofSeconds(10), replaced)).as("replaced").isTrue();
          Site.await("another takes over", () -> vm.pingsAtOnce(FAR));
          assertThat(missed.getAsBoolean()).isTrue();
        });
    Site.await(
        "the next agent has the uplink", () -> mapped.getAsBoolean() && !missed.getAsBoolean());
  }

  @Test
  void aGatewayAsksForANeighbourOnlyWhileItIsInUse() {
    outside.open("['hv-1']");
    Vm vm = site.vm("red", "vm", "10.0.1.2", "hv-0", ALL_OUT);
    outside.run("ip address add 203.0.113.77/32 dev eth0");
    try {
      assertThat(vm.pings("203.0.113.77", 56)).isTrue();
      BooleanSupplier asked =
          () ->
              site.rack()
                  .call("overheard", Outside.MACHINE)
                  .valueStream()
                  .anyMatch(frame -> frame.asString().matches(".{24}0806.{48}cb00714d.*"));
      outside.overheard();
      Site.await("it asks again", () -> vm.pingsAtOnce("203.0.113.77") && asked.getAsBoolean());
      Site.await("it falls silent", () -> !Waiting.until(Duration.ofSeconds(5), asked));
      assertThat(vm.pings("203.0.113.77", 56)).isTrue();
    } finally {
      outside.run("ip address delete 203.0.113.77/32 dev eth0");
    }
  }

  @Test
  void aGatewayWithNoUplinkIsReplaced() {
    outside.open("['hv-1','hv-2']");
    Vm vm = site.vm("red", "vm", "10.0.1.2", "hv-0", ALL_OUT);
    String bare = outside.gateway();
    site.shell(bare, "ovs-vsctl remove interface out external_ids iface-id");
    try {
      Site.await(
          "another takes over", () -> !outside.gateway().equals(bare) && vm.pingsAtOnce(FAR));
    } finally {
      site.shell(bare, "ovs-vsctl set interface out external_ids:iface-id=uplink/public");
    }
  }
}
