package dev.tern.system.stacks;

import static dev.tern.system.stacks.Rules.ALL_IN;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.pipeline.core.Table;
import dev.tern.system.Rack;
import dev.tern.system.packets.Datagram;
import dev.tern.system.packets.Datagram.End;
import dev.tern.system.packets.Datagram.Kind;
import dev.tern.universal.Question;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * With its registers, a frame of nearly 64 KB is too long for an OpenFlow message, on its way to
 * the agent or back. Nothing of it may be taken for another message.
 */
@RealStacks
class LargeFramesTest extends AtAGateway {
  /** The switch would log it as a message's version. */
  private static final byte FILLING = 0x41;

  /** The most that the user-space datapath reads from a device. */
  private static final int MTU = 65_500;

  /** It fits the test's message to the switch, but not the switch's to the agent. */
  private static final int LONGEST_ASKED = 65_350;

  private static int nextNeighbour;

  private final Random random = new Random(Long.getLong("tern.seed", 1));
  private Vm guest;
  private String agent;

  @BeforeEach
  void bootAGuestOnTheGateway() {
    guest = reachingOut("hv-1", ALL_IN, ALL_OUT);
    agent = agent();
  }

  @AfterEach
  void theAgentStillServes() {
    assertThat(agent()).as("the same agent runs").isEqualTo(agent);
    Site.await("the agent finds a neighbour", () -> guest.pingsAtOnce(newNeighbour()));
    assertThat(site.rack().call("log", "hv-1").asString()).doesNotContain("OpenFlow version");
    assertThat(site.shell("hv-1", "cat \"$OVS_LOGDIR/tern-agent.log\""))
        .doesNotContain("cannot be understood");
  }

  /** The switch itself asks, with registers of any value, so no question needs its feature. */
  @Test
  void everyQuestionIsAsked() {
    for (int code = 0; code < 1 << Question.CODE.bits(); code++) {
      var words =
          new ArrayList<>(
              List.of("ovs-ofctl", "-OOpenFlow15", "packet-out", "br-int", "controller"));
      words.add(asking(code));
      for (Kind kind : List.of(Kind.UDP, Kind.PING, Kind.ARP_REPLY, Kind.SYN)) {
        int length =
            switch (kind) {
              case SYN -> random.nextInt(60, LONGEST_ASKED);
              case UDP -> LONGEST_ASKED;
              default -> random.nextInt(65_150, LONGEST_ASKED);
            };
        words.add(hex(filled(packet(kind, guest.port().end(68), far(67)), length)));
      }
      site.rack().run("hv-1", words);
    }
  }

  /** The kernel's tracker joins them. */
  @Test
  void aDatagramComesInOrdinaryFragments() {
    outside.floatTo("vm");
    for (int bytes = 65_240; bytes <= 65_507; bytes += random.nextInt(10, 40)) {
      site.rack().call("ping", guest.device(), newNeighbour(), bytes, 0);
      outside.pings(Outside.FLOATING, bytes, 0);
    }
  }

  @Test
  void aGuestSendsItWhole() {
    guest.onHypervisor("ip link set %s mtu " + MTU);
    guest.run("ip link set eth0 mtu " + MTU);
    if (!Rack.KERNEL) {
      site.rack().vsctl("hv-1", List.of("set", "interface", guest.device(), "mtu_request=" + MTU));
    }
    End server = new End(Datagram.BROADCAST, "255.255.255.255", 67);
    for (int length = 65_240; length <= MTU + 14; length += random.nextInt(10, 40)) {
      guest.inject(
          filled(packet(Kind.UDP, guest.port().end(68), server), length),
          filled(packet(Kind.UDP, guest.port().end(5000), far(53)), length));
    }
  }

  /** All registers are random, but for the question and the MTU. */
  private String asking(int code) {
    var actions = new StringBuilder();
    for (int register = 0; register < 4; register++) {
      actions.append(
          "set_field:0x%016x%016x->xxreg%d,"
              .formatted(random.nextLong(), random.nextLong(), register));
    }
    return actions
        + "load:%d->reg9,load:1400->reg7,resubmit(,%d)"
            .formatted(code << Question.CODE.offset(), Table.ASKED.id());
  }

  private static byte[] filled(Datagram packet, int length) {
    byte[] headers = packet.bytes();
    byte[] frame = Arrays.copyOf(headers, length);
    Arrays.fill(frame, headers.length, length, FILLING);
    if (Frames.isIp(hex(headers))) {
      ByteBuffer.wrap(frame).putShort(16, (short) (length - 14)).putShort(24, (short) 0);
      Frames.sealed(frame);
    }
    return frame;
  }

  private static String newNeighbour() {
    String ip = "203.0.113." + (100 + nextNeighbour++ % 150);
    outside.run("ip address replace " + ip + "/24 dev eth0");
    return ip;
  }

  private static String agent() {
    return site.shell(
        "hv-1",
        "pid=$(cat \"$OVS_RUNDIR/tern-agent-br-int.pid\"); grep -ac tern.agent /proc/$pid/cmdline; echo $pid");
  }
}
