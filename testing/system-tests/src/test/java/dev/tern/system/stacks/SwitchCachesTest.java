package dev.tern.system.stacks;

import static dev.tern.system.stacks.Rules.ALL_IN;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Pause;
import dev.tern.system.packets.Datagram;
import dev.tern.system.packets.Datagram.Kind;
import dev.tern.system.packets.Oddity;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What Open vSwitch keeps between packets: verdicts, and the fragments of unfinished datagrams. */
@RealStacks
class SwitchCachesTest {
  /** For so long the user-space datapath waits for a datagram's other fragments. */
  private static final Duration FRAGMENT_LIFE = Duration.ofSeconds(15);

  private static final int IP_AT = 14;
  private static final int UDP_AT = IP_AT + 20;

  @RegisterExtension static final Site site = new Site();

  private Vm client;
  private Vm server;

  @BeforeEach
  void makeTenant() {
    site.tenant("blue");
    client = site.vm("blue", "client", "10.0.1.2", "hv-0", ALL_OUT);
    server = site.vm("blue", "server", "10.0.1.3", "hv-0", ALL_IN);
    server.run("ip address flush dev eth0"); // So that it answers nothing.
  }

  /** The switch hands each to whichever packet next visits the tracker, one datagram a visit. */
  @Test
  void fragmentsThatTheSwitchGivesUpOnReachNoOtherTenant() {
    site.tenant("red");
    Vm red = site.vm("red", "red", "10.0.1.2", "hv-0", ALL_OUT);
    for (int host = 10; host < 50; host++) {
      var nobody = new Datagram.End(server.port().mac(), "10.0.1." + host, 80);
      var syn = new Datagram(Kind.SYN, red.port().end(9), nobody, Datagram.TTL);
      red.inject(Oddity.LONE_LAST_FRAGMENT.of(syn));
    }
    Pause.sleep(FRAGMENT_LIFE.plusMillis(500));

    server.overheard();
    List<byte[]> sent = IntStream.range(0, 10).mapToObj(i -> udp(9, 100 + i)).toList();
    sent.forEach(client::inject);
    assertThat(server.overheard())
        .containsExactlyInAnyOrderElementsOf(sent.stream().map(HexFormat.of()::formatHex).toList());
  }

  /** The first fragment of a forbidden datagram, and the last of a true reply, make a whole. */
  @Test
  void fragmentsOfTwoDatagramsMakeNoReply() {
    Vm victim = site.vm("blue", "victim", "10.0.1.4", "hv-1", ALL_OUT);
    Vm forger = site.vm("blue", "forger", "10.0.1.5", "hv-0", ALL_IN, ALL_OUT);
    victim.connect("udp", 40_000, forger, 53);
    forger.port().patch("'filtered':false"); // So that a lone fragment gets out.
    forger.inject(half(true, forger, victim, 22));
    forger.port().patch("'filtered':true");

    victim.overheard();
    forger.inject(half(true, forger, victim, 40_000), half(false, forger, victim, 40_000));
    assertThat(victim.overheard()).isEmpty();

    forger.inject(half(true, forger, victim, 40_000), half(false, forger, victim, 40_000));
    assertThat(victim.overheard()).as("the true reply alone").hasSize(2);
  }

  /** One of the two fragments of a datagram from UDP port 53. */
  private static byte[] half(boolean first, Vm from, Vm to, int port) {
    int payload = 1_200;
    var whole = new Datagram(Kind.UDP, from.port().end(53), to.port().end(port), Datagram.TTL);
    var frame = ByteBuffer.wrap(Arrays.copyOf(whole.bytes(), UDP_AT + payload));
    frame.putShort(IP_AT + 2, (short) (UDP_AT - IP_AT + payload));
    frame.putShort(IP_AT + 6, (short) (first ? 0x2000 : payload / 8));
    frame.putShort(IP_AT + 10, (short) 0).putInt(UDP_AT + 4, (2 * payload) << 16); // No checksum.
    int sum = IntStream.range(0, 10).map(word -> frame.getChar(IP_AT + 2 * word)).sum();
    return frame.putShort(IP_AT + 10, (short) ~(sum % 0xffff)).array();
  }

  @Test
  void aClientsSourcePortsShareOneCachedVerdict() {
    server.overheard();
    IntStream.range(0, 40).forEach(i -> client.inject(udp(20_000 + i, 53)));
    assertThat(server.overheard()).hasSize(40);
    assertThat(site.rack().appctl("hv-0", "dpctl/dump-flows").lines()).hasSizeBetween(1, 20);
  }

  private byte[] udp(int source, int service) {
    return new Datagram(
            Kind.UDP, client.port().end(source), server.port().end(service), Datagram.TTL)
        .bytes();
  }
}
