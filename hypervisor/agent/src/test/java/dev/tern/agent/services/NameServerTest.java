package dev.tern.agent.services;

import static java.net.InetAddress.ofLiteral;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.agent.services.NameServer.Host;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.CookieOption;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.OPTRecord;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Record;
import org.xbill.DNS.Section;
import org.xbill.DNS.TXTRecord;
import org.xbill.DNS.Type;

class NameServerTest implements NameServer.Names {
  private static final int NETWORK = 1;

  private final List<Host> hosts =
      new ArrayList<>(
          List.of(
              new Host("web.shop.test", NETWORK, ofLiteral("10.0.1.2")),
              new Host("web.shop.test", 2, ofLiteral("10.0.2.2")),
              new Host("db.shop.test", 2, ofLiteral("10.0.1.2"))));
  private final List<Message> forwarded = new ArrayList<>();
  private int upstreamCode = Rcode.NOERROR;
  private int mtu = 1450;
  private NameServer server = new NameServer(this::upstream);

  @Test
  void hostsOnTheAskersNetworkComeBeforeOthers() throws IOException {
    assertThat(answers("web.shop.test.", Type.A)).isEqualTo("NOERROR [10.0.1.2]");
    assertThat(answers("db.shop.test.", Type.A)).isEqualTo("NOERROR [10.0.1.2]");
    assertThat(answers("2.1.0.10.IN-ADDR.arpa.", Type.PTR)).isEqualTo("NOERROR [web.shop.test.]");
    assertThat(ask(query("WeB.Shop.test.", Type.A), false).getSection(Section.ANSWER).toString())
        .contains("WeB.Shop.test.");
  }

  @Test
  void aDualStackHostHasBothAddressesAndBothReverseNames() throws IOException {
    hosts.add(new Host("db.shop.test", 2, ofLiteral("2001:db8::a")));
    assertThat(answers("db.shop.test.", Type.AAAA)).isEqualTo("NOERROR [2001:db8:0:0:0:0:0:a]");
    assertThat(answers("db.shop.test.", Type.A)).isEqualTo("NOERROR [10.0.1.2]");
    String reverse = "A." + "0.".repeat(23) + "8.B.d.0.1.0.0.2.IP6.arpa.";
    assertThat(answers(reverse, Type.PTR)).isEqualTo("NOERROR [db.shop.test.]");
    assertThat(answers("0.".repeat(30) + "d.f.ip6.arpa.", Type.PTR)).isEqualTo("NXDOMAIN []");
    assertThat(forwarded).isEmpty();
    for (String none :
        List.of(reverse.substring(2), "0." + reverse, "x" + reverse, "258.1.0.10.in-addr.arpa.")) {
      assertThat(answers(none, Type.TXT)).isEqualTo("NOERROR [upstream]");
    }
  }

  @Test
  void aHostThatIsNamedAfterOneAddressIsAlsoNamedAfterTheOther() throws IOException {
    hosts.add(new Host("host-10-0-1-5.shop.test", NETWORK, ofLiteral("fd00::a")));
    hosts.add(new Host("db.shop.test", NETWORK, ofLiteral("fd00::b")));
    assertThat(answers("Host-FD00--a.shop.test.", Type.AAAA))
        .isEqualTo("NOERROR [fd00:0:0:0:0:0:0:a]");
    assertThat(answers("host-fd00--a.shop.test.", Type.A)).isEqualTo("NOERROR []");
    assertThat(answers("a." + "0.".repeat(29) + "d.f.ip6.arpa.", Type.PTR))
        .isEqualTo("NOERROR [host-fd00--a.shop.test.]");
    for (String label : List.of("host-fd00--b", "host-fd00--c", "host-fd00---a", "host--")) {
      assertThat(answers(label + ".shop.test.", Type.AAAA)).isEqualTo("NXDOMAIN []");
    }
    assertThat(answers("host-fd00--a.example.com.", Type.TXT)).isEqualTo("NOERROR [upstream]");
  }

  @Test
  void whatATenantLacksIsNeverAskedUpstream() throws IOException {
    assertThat(answers("web.shop.test.", Type.AAAA)).isEqualTo("NOERROR []");
    assertThat(answers("gone.shop.test.", Type.A)).isEqualTo("NXDOMAIN []");
    assertThat(answers("9.9.168.192.in-addr.arpa.", Type.PTR)).isEqualTo("NXDOMAIN []");
    assertThat(answers("example.com.", Type.AXFR)).isEqualTo("REFUSED []");
    assertThat(forwarded).isEmpty();
  }

  @Test
  void otherNamesGoUpstreamWithoutTheGuestsOptions() throws IOException {
    for (String name :
        List.of(
            ".", "shop.test.", "a.b.shop.test.", "web\\.shop.test.", "1.2.0.192.in-addr.arpa.")) {
      assertThat(answers(name, Type.TXT)).isEqualTo("NOERROR [upstream]");
    }
    assertThat(forwarded).allMatch(sent -> sent.getOPT().getOptions().isEmpty());
    server =
        new NameServer(
            (_, _) -> {
              throw new IOException("no answer");
            });
    assertThat(answers("example.com.", Type.A)).isEqualTo("SERVFAIL []");
    server = new NameServer(null);
    assertThat(answers("example.com.", Type.A)).isEqualTo("REFUSED []");
  }

  @Test
  void anAnswerTooLongForADatagramIsMarkedAndComesWholeByTcp() throws IOException {
    IntStream.range(0, 200)
        .forEach(i -> hosts.add(new Host("many.shop.test", NETWORK, ofLiteral("10.0.0." + i))));
    byte[] query = query("many.shop.test.", Type.A);
    assertThat(ask(query, false).getHeader().getFlag(Flags.TC)).isTrue();
    assertThat(ask(query, false).numBytes()).isLessThanOrEqualTo(NameServer.MOST_BYTES);
    assertThat(ask(query, true).getSection(Section.ANSWER)).hasSize(200);
  }

  @Test
  void aQueryThatAwaitsTheResolversTakesNoPlaceFromTheTenantsOwnNames() throws IOException {
    var onePlace = new GuestLimits(() -> 0, 1, 1, 100);
    NameServer.Upstream slow =
        (query, whole) -> {
          assertThat(onePlace.enter(7)).isTrue();
          assertThat(onePlace.enter(7)).isFalse();
          assertThat(answers("web.shop.test.", Type.A)).isEqualTo("NOERROR [10.0.1.2]");
          assertThatThrownBy(() -> answers("example.org.", Type.A))
              .isInstanceOf(RejectedExecutionException.class);
          onePlace.leave(7);
          return upstream(query, whole);
        };
    server = new NameServer(slow).waitingAside(onePlace, 7);
    assertThat(onePlace.enter(7)).isTrue();
    assertThat(answers("example.com.", Type.TXT)).isEqualTo("NOERROR [upstream]");
    assertThat(onePlace.enter(7)).isFalse();
  }

  @Test
  void anOwnDomainIsNeverDenied() throws IOException {
    upstreamCode = Rcode.NXDOMAIN;
    assertThat(answers("shop.test.", Type.A)).isEqualTo("NOERROR []");
    assertThat(answers("eu.shop.test.", Type.A)).isEqualTo("NOERROR []");
    assertThat(answers("other.test.", Type.A)).startsWith("NXDOMAIN");
  }

  @Test
  void aDatagramFitsTheNetwork() throws IOException {
    mtu = 576;
    IntStream.range(0, 50)
        .forEach(i -> hosts.add(new Host("many.shop.test", NETWORK, ofLiteral("10.0.0." + i))));
    Message reply = ask(query("many.shop.test.", Type.A), false);
    assertThat(reply.getHeader().getFlag(Flags.TC)).isTrue();
    assertThat(reply.numBytes()).isLessThanOrEqualTo(576 - 28);
  }

  /** The resolver takes no connections, and its answer's records cannot be parsed. */
  @Test
  void aResolversTruncatedAnswerIsPassedOnUnread() throws IOException {
    try (var resolver = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      resolver.setSoTimeout(60_000);
      server =
          NameServer.using(
              Collections.nCopies(30, (InetSocketAddress) resolver.getLocalSocketAddress()));
      byte[] query = query("example.com.", Type.MX);
      var answer = CompletableFuture.supplyAsync(() -> server.answer(query, this, NETWORK, false));
      Thread.startVirtualThread(() -> truncateAll(resolver));
      assertThat(answer.join()).hasSize(100).startsWith(0, 7, 0x83, 0x80, 0, 1, 0, 99);
    }
  }

  private static void truncateAll(DatagramSocket resolver) {
    try {
      while (true) {
        var packet = new DatagramPacket(new byte[100], 100);
        resolver.receive(packet);
        packet.setData(
            ByteBuffer.wrap(packet.getData()).put(2, (byte) 0x87).put(7, (byte) 99).array());
        resolver.send(packet);
      }
    } catch (IOException _) {
      // The test is over.
    }
  }

  @Test
  void anySpoiledQueryGetsAWellFormedAnswerOrNone() throws IOException {
    var random = new Random(Long.getLong("tern.seed", 1));
    var sound = List.of(query("web.shop.test.", Type.A), query("2.1.0.10.in-addr.arpa.", Type.PTR));
    Set<String> codes = new TreeSet<>();
    for (int i = 0; i < 50_000 * Integer.getInteger("tern.seeds", 1); i++) {
      byte[] query = Mutations.of(sound.get(i % 2), random);
      byte[] reply = server.answer(query, this, NETWORK, false);
      if (reply != null) {
        assertThat(reply).startsWith(query[0], query[1]);
        codes.add(Rcode.string(new Message(reply).getRcode()));
      }
      forwarded.clear();
    }
    assertThat(codes)
        .containsExactly("BADVERS", "FORMERR", "NOERROR", "NOTIMP", "NXDOMAIN", "REFUSED");
  }

  private String answers(String name, int type) throws IOException {
    Message reply = ask(query(name, type), false);
    return Rcode.string(reply.getRcode())
        + " "
        + reply.getSection(Section.ANSWER).stream().map(Record::rdataToString).toList();
  }

  private Message ask(byte[] query, boolean stream) throws IOException {
    return new Message(server.answer(query, this, NETWORK, stream));
  }

  private static byte[] query(String name, int type) throws IOException {
    Message query = Message.newQuery(Record.newRecord(Name.fromString(name), type, DClass.IN));
    query.getHeader().setID(7);
    query.addRecord(
        new OPTRecord(4096, 0, 0, 0, new CookieOption(new byte[8])), Section.ADDITIONAL);
    return query.toWire();
  }

  private byte[] upstream(Message query, boolean whole) {
    forwarded.add(query);
    var reply = new Message();
    reply.addRecord(
        new TXTRecord(query.getQuestion().getName(), DClass.IN, 60, "upstream"), Section.ANSWER);
    reply.getHeader().setRcode(upstreamCode);
    return reply.toWire();
  }

  @Override
  public int mtu() {
    return mtu;
  }

  @Override
  public List<Host> called(String name, boolean withIpv6) {
    return hosts.stream().filter(host -> host.name().equals(name)).toList();
  }

  @Override
  public List<Host> at(InetAddress ip) {
    return hosts.stream().filter(host -> host.ip().equals(ip)).toList();
  }

  @Override
  public boolean hasDomain(String name) {
    return List.of("shop.test", "eu.shop.test").contains(name);
  }
}
