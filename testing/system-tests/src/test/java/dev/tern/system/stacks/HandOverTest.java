package dev.tern.system.stacks;

import static dev.tern.system.stacks.Rules.ALL_IN;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static dev.tern.system.stacks.Rules.in;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.Waiting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A guest that migrates live takes along what its switch knew, so no other end need vouch. */
@RealStacks
@EnabledIfSystemProperty(
    named = "tern.datapath",
    matches = "kernel",
    disabledReason = "the user-space tracker takes no entries")
class HandOverTest {
  private static final int UDP = 17;

  @RegisterExtension static final Site site = new Site();

  private Vm peer;
  private Vm vm;

  @BeforeEach
  void makeGuests() {
    site.tenant("red");
    peer = site.vm("red", "peer", "10.0.1.2", "hv-0", in("tcp", 80), ALL_OUT);
    vm = site.migrant(site.port("red", "vm", "10.0.1.3", in("tcp", 22), ALL_OUT).bind("hv-1"));
  }

  @Test
  void idleConnectionsGoOnWhoeverSpeaksFirstAndEndWithTheirRules() {
    List<Connection> served = new ArrayList<>(List.of(peer.connect("tcp", vm, 22)));
    List<Connection> called = new ArrayList<>(List.of(vm.connect("tcp", peer, 80)));
    begin();
    served.add(peer.connect("tcp", vm, 22));
    called.add(vm.connect("tcp", peer, 80));
    // The destination sees one half of this, which is more than any window.
    assertThat(served.getFirst().ways()).allMatch(way -> way.carries(300_000));
    finish("dport=(22|80)\\)", 4);

    for (List<Connection> open : List.of(served, called)) {
      assertThat(open).allMatch(each -> each.backwards().carries(100));
      assertThat(open).allMatch(each -> each.forwards().carries(100));
    }
    vm.port().allow();
    served.addAll(called);
    assertThat(Connection.leaking(served.stream().flatMap(it -> it.ways().stream()).toList()))
        .isEmpty();
  }

  @Test
  void aFlowEndsWithItsRuleThoughItsServerSpeaksFirst() {
    Talk talk = allowedBothWays();
    talk.isOpen();
    begin();
    finish("dport=53\\)", 1);
    talk.reversed().isOpen();
    vm.port().allow(ALL_OUT);
    talk.isShut();
  }

  @Test
  void anUnansweredFlowEndsWithItsRule() {
    Talk talk = allowedBothWays();
    assertThat(talk.asks().arrives(1)).isTrue();
    begin();
    finish("dport=53\\)", 1);
    vm.port().allow(ALL_OUT);
    talk.reversed().isShut();
  }

  /** The destination has taken the guest for the opener by the time that it hears better. */
  @Test
  void aLateHandOverCorrectsAGuess() {
    Talk talk = allowedBothWays();
    talk.isOpen();
    site.withoutAgent(
        "hv-1",
        () -> {
          vm.port().patch("'migrating_to':'hv-2'");
          vm.prepare("hv-2");
          vm.switchOver();
          assertThat(talk.answers().arrives(1)).isTrue();
        });
    Site.await("the guess is replaced", () -> entries("orig=\\(src=10.0.1.2,.*dport=53\\)") == 1);
    vm.port().bind("hv-2");
    forgetAtThePeer();
    vm.port().allow(ALL_OUT);
    talk.reversed().isShut();
  }

  @Test
  void thousandsOfConnectionsAreHandedOver() {
    vm.port().allow(ALL_IN);
    site.shell("hv-1", "echo 600 >/proc/sys/net/netfilter/nf_conntrack_udp_timeout");
    String send =
        """
        import socket, time
        for port in range(10000, 13000):
            with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as each:
                each.bind(('', port))
                each.sendto(b'x', ('10.0.1.3', 7))
            time.sleep(0.001)
        """;
    site.rack().run(peer.device(), List.of("python3", "-c", send));
    long held = entries("hv-1", "dport=7\\)");
    assertThat(held).isGreaterThan(2000);
    begin();
    Site.await("all have come", () -> entries("dport=7\\)") >= held);
  }

  private Talk allowedBothWays() {
    List.of(peer, vm).forEach(each -> each.port().allow(ALL_IN, ALL_OUT));
    for (String name : List.of("hv-0", "hv-1", "hv-2")) {
      site.shell(name, "echo 600 >/proc/sys/net/netfilter/nf_conntrack_udp_timeout");
    }
    return Talk.between(UDP, peer, 9, vm);
  }

  private void begin() {
    vm.port().patch("'migrating_to':'hv-2'");
    vm.prepare("hv-2");
  }

  /** A real guest takes seconds to copy. If the entries never come, the test goes on to fail. */
  private void finish(String entry, int count) {
    var _ = Waiting.until(Duration.ofSeconds(30), () -> entries(entry) >= count);
    vm.switchOver();
    vm.port().bind("hv-2");
    forgetAtThePeer();
  }

  private static void forgetAtThePeer() {
    site.rack().appctl("hv-0", "dpctl/flush-conntrack");
  }

  private static long entries(String pattern) {
    return entries("hv-2", pattern);
  }

  private static long entries(String switchName, String pattern) {
    return site.rack()
        .appctl(switchName, "dpctl/dump-conntrack")
        .lines()
        .filter(line -> line.matches(".*" + pattern + ".*,reply=.*,zone=.*"))
        .count();
  }
}
