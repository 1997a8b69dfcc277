package dev.tern.system.stacks;

import static dev.tern.system.stacks.Frames.ACK;
import static dev.tern.system.stacks.Frames.SYN;
import static dev.tern.system.stacks.Rules.ALL_IN;
import static dev.tern.system.stacks.Rules.ALL_OUT;
import static dev.tern.system.stacks.Rules.PINGS_IN;
import static dev.tern.system.stacks.Rules.allInFrom;
import static dev.tern.system.stacks.Rules.in;
import static dev.tern.system.stacks.Rules.out;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import dev.tern.system.packets.Datagram;
import dev.tern.system.packets.Datagram.Kind;
import dev.tern.system.packets.Oddity;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Fragments, forged replies, and packets that no ordinary program sends. */
@RealStacks
class OddPacketTest {
  @RegisterExtension static final Site site = new Site();

  private int source = 20_000;

  @BeforeEach
  void makeTenant() {
    site.tenant("red");
  }

  @ParameterizedTest(name = "to {0} on {1}")
  @CsvSource({"10.0.1.3,hv-0", "10.0.1.3,hv-1", "10.0.2.3,hv-0", "10.0.2.3,hv-1"})
  void aFragmentedDatagramGetsTheVerdictOfAWholeOne(String ip, String switchName) {
    Vm client = site.vm("red", "client", "10.0.1.2", "hv-0", out("udp", 53), out("udp", 54));
    Vm server = site.vm("red", "server", ip, switchName, in("udp", 53), PINGS_IN);

    for (int bytes : List.of(Vm.MTU, 3_000, 20_000)) {
      assertThat(client.unusedUdp(server, 53).ways())
          .as("a question and an answer of %d bytes", bytes)
          .allMatch(way -> way.carries(bytes));
    }
    server.overheard();
    for (int forbidden : List.of(54, 55)) {
      client.unusedUdp(server, forbidden).forwards().say(3_000);
      assertThat(server.overheard()).as("fragments for port %d", forbidden).isEmpty();
    }
    client.port().allow(ALL_OUT);
    assertThat(client.pings(ip, 8_000)).isTrue();
  }

  @ParameterizedTest(name = "filtered: {0}")
  @ValueSource(booleans = {true, false})
  void theGatewayAnswersAFragmentedPing(boolean filtered) {
    Vm vm = site.vm("red", "vm", "10.0.1.2", "hv-0", ALL_OUT);
    vm.port().patch("'filtered':" + filtered);
    assertThat(vm.pings(vm.port().gateway(), 3_000)).isTrue();
  }

  /** A switch caches verdicts, so each odd packet comes first, and the ordinary ones follow it. */
  @ParameterizedTest(name = "with any protocol allowed from {0}")
  @ValueSource(strings = {"192.0.2.0/24", "0.0.0.0/5", "10.0.1.4/32"})
  void anOddPacketChangesNoOtherVerdict(String trusted) {
    Vm client = site.vm("red", "client", "10.0.1.2", "hv-0", ALL_OUT);
    Vm server = site.vm("red", "server", "10.0.1.3", "hv-1", in("tcp", 80), allInFrom(trusted));
    Vm odd = site.boot(site.port("red", "odd", "10.0.1.4").bind("hv-0").patch("'filtered':false"));
    server.run("ip address flush dev eth0"); // So that it answers nothing.

    var softly = new SoftAssertions();
    for (Oddity oddity : Oddity.values()) {
      site.forgetCachedVerdicts();
      for (Vm sender : oddity.harmsItsSender() ? List.of(odd) : List.of(odd, client)) {
        sender.inject(oddity.of(packet(Kind.SYN, sender, server, 81)));
      }
      server.overheard();
      byte[] allowed = packet(Kind.SYN, client, server, 80).bytes();
      client.inject(
          packet(Kind.UDP, client, server, 80).bytes(),
          packet(Kind.SYN, client, server, 81).bytes(),
          allowed);
      softly
          .assertThat(server.overheard())
          .as("after %s", oddity)
          .containsExactly(HexFormat.of().formatHex(allowed));
    }
    softly.assertAll();
  }

  @Test
  void anOddPacketPassesNoRuleThatIsNotForIt() {
    site.tenant("blue");
    Vm odd = site.boot(site.port("red", "odd", "10.0.1.4").bind("hv-0").patch("'filtered':false"));
    List<Vm> victims =
        List.of(
            site.vm("red", "near", "10.0.1.2", "hv-0", ALL_OUT, in("tcp", 80), PINGS_IN),
            site.vm("red", "far", "10.0.1.3", "hv-1", ALL_OUT, in("tcp", 80), PINGS_IN),
            site.vm("blue", "open", "10.0.1.5", "hv-0", ALL_OUT, ALL_IN));

    var softly = new SoftAssertions();
    for (Oddity oddity : Oddity.values()) {
      for (Vm victim : victims) {
        odd.inject(oddity.of(packet(Kind.SYN, odd, victim, 81)));
        softly.assertThat(victim.overheard()).as("%s to %s", oddity, victim).isEmpty();
      }
    }
    softly.assertAll();
  }

  @ParameterizedTest(name = "from {0}, filtered: {1}")
  @CsvSource({"hv-0,true", "hv-0,false", "hv-1,true", "hv-1,false"})
  void aReplyToNothingIsDropped(String switchName, boolean filtered) {
    Vm victim = site.vm("red", "victim", "10.0.1.2", "hv-0", ALL_OUT);
    Vm forger = site.vm("red", "forger", "10.0.1.3", switchName, ALL_IN, ALL_OUT);
    forger.port().patch("'filtered':" + filtered);
    Connection real = victim.connect("tcp", forger, 80);

    assertForgeriesFail(forger, victim);
    victim.migrate("hv-2");
    assertForgeriesFail(forger, victim);
    site.restart("hv-2");
    assertForgeriesFail(forger, victim);
    assertThat(real.forwards().carries(100)).isTrue();
  }

  @Test
  void ipv4WithTheNumberOfIcmpv6PassesJustIfBothGroupsAllowIt() {
    Vm client = silent("client", "10.0.1.2", "hv-0", ALL_OUT);
    Vm server = silent("server", "10.0.1.3", "hv-1", ALL_IN);
    // It has no ports, so an answer need not begin as its question does.
    var talk =
        new Talk(
            RawFlow.between(58, client, 1, server, 2), RawFlow.between(58, server, 3, client, 4));
    assertThat(talk.answers().passes()).isFalse();
    talk.isOpen();
    server.port().allow(Rules.PINGS_IN, ALL_OUT);
    talk.isShut();
    server.port().allow(ALL_IN);
    client.port().allow(ALL_IN);
    talk.isShut();
  }

  @Test
  void udpLiteWithItsRightChecksumIsAnswered() {
    Talk.between(
            136,
            silent("client", "10.0.1.2", "hv-0", ALL_OUT),
            9,
            silent("server", "10.0.1.3", "hv-1", ALL_IN))
        .isOpen();
  }

  @Test
  void tcpThatHadUntrackedFragmentsGoesOnOnceItsPortIsFiltered() {
    assertThat(goesOnAfterFragments(/* established= */ true)).isTrue();
  }

  @Test
  @EnabledIfSystemProperty(named = "tern.datapath", matches = "kernel")
  @KnownBug("filtering-stalls-tcp-that-had-fragments")
  void tcpWhoseHandshakeEndedInUntrackedFragmentsGoesOnOnceItsPortIsFiltered() {
    boolean goesOn = goesOnAfterFragments(/* established= */ false);
    KnownBugs.demand(() -> assertThat(goesOn).isTrue());
  }

  private static boolean goesOnAfterFragments(boolean established) {
    Vm client = silent("client", "10.0.1.2", "hv-0", ALL_OUT);
    Vm server = silent("server", "10.0.1.3", "hv-1", ALL_IN);
    List.of(client, server).forEach(vm -> vm.port().patch("'filtered':false"));
    Talk talk = Talk.between(6, client, 9, server);
    assertThat(talk.asks().segmentPasses(SYN, 100, 0)).isTrue();
    assertThat(talk.answers().segmentPasses(SYN | ACK, 7, 101)).isTrue();
    if (established) {
      assertThat(talk.asks().segmentPasses(ACK, 101, 8)).isTrue();
    }
    assertThat(talk.asks().arrive(Frames.segment(talk.asks().datagram(), ACK, 101, 8, 2400, 3)))
        .isTrue();

    client.port().patch("'filtered':true");
    return talk.answers().segmentPasses(ACK, 8, 2481) && talk.asks().segmentPasses(ACK, 2481, 8);
  }

  /** A guest whose stack answers nothing. */
  private static Vm silent(String name, String ip, String switchName, String... rules) {
    Vm vm = site.vm("red", name, ip, switchName, rules);
    vm.run("ip address flush dev eth0");
    return vm;
  }

  /** Answers questions that the victim never asked, twice, since a first may open the way. */
  private void assertForgeriesFail(Vm forger, Vm victim) {
    Datagram syn = packet(Kind.SYN, victim, forger, 80);
    Datagram udp = packet(Kind.UDP, victim, forger, 53);
    byte[][] forgeries =
        Stream.of(
                syn.reply().bytes(),
                syn.reply().again().bytes(),
                packet(Kind.SYN, victim, forger, 80).reply().again().bytes(),
                packet(Kind.PING, victim, forger, source).reply().bytes(),
                udp.reply().bytes(),
                udp.refusal(),
                packet(Kind.UDP, victim, forger, 53).refusal())
            .toArray(byte[][]::new);
    victim.overheard();
    forger.inject(forgeries);
    forger.inject(forgeries);
    assertThat(victim.overheard()).noneMatch(Frames::isIp);
  }

  private Datagram packet(Kind kind, Vm from, Vm to, int service) {
    return new Datagram(kind, from.port().end(source++), to.port().end(service), Datagram.TTL);
  }
}
