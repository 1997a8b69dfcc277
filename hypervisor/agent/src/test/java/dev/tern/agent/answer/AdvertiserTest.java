package dev.tern.agent.answer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.agent.answer.Advertisement.Prefix;
import dev.tern.agent.ovs.RestartNotes;
import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import dev.tern.openflow.Action;
import dev.tern.openflow.Bits;
import dev.tern.openflow.FlowEvent;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.PacketIn;
import dev.tern.openflow.Reply;
import dev.tern.openflow.Rule;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Lease6;
import dev.tern.universal.Question;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdvertiserTest {
  private static final long MAC = 0x5254_0000_0102L;
  private static final long OLD = 0x2001_0db8_0000_0001L;
  private static final long NEW = OLD + 1;
  private static final int PACKET_OUT = 13;

  private final ByteBuf out = Unpooled.buffer();
  private HandlerRegistry handlers;
  @TempDir Path folder;
  private long now = -1_000_000;

  @BeforeEach
  void register() {
    handlers = new HandlerRegistry(out);
    Solicitations.register(
        handlers, file -> new GuestNotes(new RestartNotes(folder.resolve(file))));
    mtuIs(1450);
    tableHas(Lease6.TABLE);
  }

  @Test
  void aGuestHearsThreeAtFirstAndThenOneAMinute() throws Exception {
    linksAre(link(1, lease(OLD, true)), link(2, lease(OLD, false)));
    assertThat(sentWithin(10)).hasSize(3).allMatch(it -> it.endsWith(frame(OLD, true, 1450)));
    assertThat(sentWithin(600)).hasSize(10);
  }

  @Test
  void aChangeIsToldAtOnceAndEndsTheFormerPrefix() throws Exception {
    linksAre(link(1, lease(OLD, true)));
    sentWithin(10);
    mtuIs(1300);
    assertThat(sentWithin(1)).singleElement().asString().endsWith(frame(OLD, true, 1300));
    now += Advertiser.REPEAT_MILLIS; // A repeat is due, and would be stale.
    linksAre(link(1, lease(NEW, true)));
    assertThat(sentWithin(10)).hasSize(3).allMatch(it -> it.endsWith(frame(NEW, true, 1300, OLD)));
  }

  @Test
  void theNextAgentEndsAPrefixThatChangedMeanwhile() throws Exception {
    linksAre(link(1, lease(OLD, true)));
    sentWithin(10);
    register();
    linksAre(link(1, lease(NEW, true)));
    assertThat(sentWithin(10)).hasSize(3).allMatch(it -> it.endsWith(frame(NEW, true, 1450, OLD)));
    assertThat(sentWithin(60)).singleElement().asString().endsWith(frame(NEW, true, 1450));
  }

  @Test
  void aGuestWithALeaseIsToldToPreferThatOnlyOnceItSendsFromADrawnAddress() throws Exception {
    linksAre(link(1, lease(OLD, true)));
    guestDraws();
    assertThat(sentWithin(10).getLast()).endsWith(frame(OLD, true, 1450));

    guestRenews();
    sentWithin(1);
    register();
    linksAre(link(1, lease(OLD, true)));
    byte[] ping = new Advertisement(MAC, lease(OLD, true), 1450).pingFromNobody();
    assertThat(sentWithin(1))
        .satisfiesExactly(
            first -> assertThat(first).endsWith(frame(OLD, true, 1450)),
            second -> assertThat(second).endsWith(ByteBufUtil.hexDump(ping)));
    ByteBuf search =
        Packet6.writeAddress(Discovery.begin(Discovery.SOLICITATION).writeInt(0), new Bits(OLD, 9));
    guestSends(
        Discovery.frame(new Packet6.End(MAC, new Bits(OLD, -6)), Discovery.ALL_NODES, search));
    byte[] without =
        new Advertisement(MAC, lease(OLD, true), 1450).frame(Discovery.ALL_NODES, List.of(), false);
    assertThat(sentWithin(1).getLast())
        .endsWith(ByteBufUtil.hexDump(without))
        .doesNotEndWith(frame(OLD, true, 1450));
  }

  @Test
  @KnownBug("networkmanager-loses-ipv6-at-each-advertisement")
  void aGuestThatHasDrawnAndLeasesIsNotMadeToDrawEachMinute() throws Exception {
    linksAre(link(1, lease(OLD, true)));
    guestDraws();
    guestRenews();
    sentWithin(10);
    List<String> sent = sentWithin(60);
    KnownBugs.demand(() -> assertThat(sent).noneMatch(it -> it.endsWith(frame(OLD, true, 1450))));
  }

  private void guestDraws() {
    var guest = new Packet6.End(MAC, Discovery.UNSPECIFIED);
    ByteBuf probe =
        Packet6.writeAddress(
            Discovery.begin(Discovery.SOLICITATION).writeInt(0), new Bits(OLD, -5));
    guestSends(Discovery.frame(guest, Discovery.ALL_NODES, probe));
  }

  private void guestRenews() {
    var guest = new Packet6.End(MAC, Discovery.UNSPECIFIED);
    ByteBuf renewal =
        Unpooled.buffer().writeZero(8).writeInt(5 << 24).writeInt(1 << 16 | 2).writeShort(7);
    ByteBuf server = Dhcp6Server.serverId();
    renewal.writeShort(2).writeShort(server.readableBytes()).writeBytes(server);
    guestSends(Packet6.frame(guest, Discovery.ALL_NODES, 1, Packet6.UDP, renewal));
  }

  private void guestSends(byte[] frame) {
    long mark = Discovery.is(Packet6.in(frame), Discovery.SOLICITATION) ? OLD : 1;
    Match fields =
        port(mark)
            .with(Question.NETWORK, 7)
            .with(Question.CODE, Question.SOLICITED.code())
            .with(Question.MTU, 1450);
    handlers.handle(new PacketIn(0, frame, fields, lease(OLD, true).encode()), now);
  }

  @Test
  void aPortThatLosesIpv6IsToldAndOneThatLeavesIsNot() throws Exception {
    linksAre(link(1, lease(OLD, true)), link(2, lease(NEW, true)));
    sentWithin(10);
    linksAre();
    tableHas(Advertiser.XID, Rule.of(InterfaceMap.ADMIT, 3, port(1).with(Question.ADDRESS, 5)));
    assertThat(sentWithin(600))
        .hasSize(3)
        .allMatch(it -> it.endsWith(frame(OLD, false, 1450, OLD)));
    assertThat(handlers.busy()).isFalse();
  }

  @Test
  void aPortThatLosesOneOfItsMacsKeepsItsRouter() throws Exception {
    Rule own = link(1, lease(OLD, true));
    Match pair = Match.ANY.with(InterfaceMap.MARK, 1).with(MatchField.ETH_SRC, MAC + 1);
    linksAre(own, new Rule(Lease6.TABLE, 0, pair, own.actions()));
    sentWithin(10);
    linksAre(own);
    tableHas(Advertiser.XID, Rule.of(InterfaceMap.ADMIT, 2, pair));
    assertThat(sentWithin(10)).isEmpty();
  }

  @Test
  void whatWasSolicitedIsTakenBackThoughItsRuleWasNeverRead() throws Exception {
    linksAreEdited();
    var guest = new Packet6.End(MAC, Discovery.UNSPECIFIED);
    byte[] solicitation =
        Discovery.frame(guest, Discovery.ROUTER, Discovery.begin(Discovery.ROUTER_SOLICITATION));
    guestSends(solicitation);
    linksAre();
    tableHas(Advertiser.XID, Rule.of(InterfaceMap.ADMIT, 3, port(1)));
    assertThat(sentWithin(10).getLast()).endsWith(frame(OLD, false, 1450, OLD));
  }

  @Test
  void aCrowdIsToldInTurn() throws Exception {
    int count = 9 * Advertiser.MOST_AT_ONCE;
    linksAre(
        IntStream.rangeClosed(1, count)
            .mapToObj(i -> link(i, lease(OLD, true)))
            .toArray(Rule[]::new));
    List<String> first = sentWithin(1);
    assertThat(first).hasSize(count * 5 / 9);
    assertThat(sentWithin(1)).hasSize(count * 4 / 9).doesNotContainAnyElementsOf(first);
  }

  private static Lease6 lease(long prefix, boolean advertised) {
    return new Lease6(new Bits(prefix, Discovery.interfaceId(MAC)), advertised, true, true);
  }

  private static String frame(long prefix, boolean advertised, int mtu, Long... former) {
    return ByteBufUtil.hexDump(
        new Advertisement(MAC, lease(prefix, advertised), mtu)
            .frame(
                Discovery.ALL_NODES, Stream.of(former).map(it -> new Prefix(it, true)).toList()));
  }

  private static Match port(long mark) {
    return Match.ANY.with(InterfaceMap.MARK, mark).with(MatchField.ETH_SRC, MAC);
  }

  private static Rule link(long mark, Lease6 lease) {
    return Rule.of(
        Lease6.TABLE,
        0,
        port(mark),
        Action.set(Question.NETWORK, 7),
        new Action.Controller(Question.AGENT, HexFormat.of().formatHex(lease.encode())));
  }

  private void mtuIs(int mtu) {
    Match network = Match.ANY.with(Question.NETWORK, 7);
    tableHas(Question.MTUS, Rule.of(Question.MTUS, 1, network, Action.set(Question.MTU, mtu)));
  }

  /** A tick comes between the notice of an edit and the reading. */
  private void linksAre(Rule... rules) throws Exception {
    linksAreEdited();
    handlers.tick(now);
    tableHas(Lease6.TABLE, rules);
  }

  private void linksAreEdited() {
    var edit = new FlowEvent(FlowEvent.Kind.MODIFIED, Lease6.TABLE);
    handlers.handle(new Reply.Edits(0, List.of(edit), false), now);
  }

  private void tableHas(int xid, Rule... rules) {
    handlers.handle(new Reply.Flows(xid, Stream.of(rules).map(Rule::encode).toList(), false), now);
  }

  /** The messages that send a frame, in hex. */
  private List<String> sentWithin(int seconds) throws Exception {
    for (int i = 0; i < 4 * seconds; i++) {
      now += 250;
      handlers.tick(now);
    }
    List<String> sent = new ArrayList<>();
    while (out.isReadable()) {
      ByteBuf message = out.readSlice(out.getUnsignedShort(out.readerIndex() + 2));
      if (message.getByte(1) == PACKET_OUT) {
        sent.add(ByteBufUtil.hexDump(message));
      }
    }
    return sent;
  }
}
