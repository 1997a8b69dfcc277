package dev.tern.agent.answer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.openflow.Action;
import dev.tern.openflow.Bits;
import dev.tern.openflow.Match;
import dev.tern.openflow.PacketIn;
import dev.tern.openflow.Rule;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Question;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NextHopsTest {
  private static final int OWN_IP = 0x0a00_000a;
  private static final int HOP = 0x0a00_0001;
  private static final long OWN_MAC = 0x0a74_0a00_000aL;
  private static final long NOW = 1_000_000;
  private static final String BROADCAST_REQUEST =
      ByteBufUtil.hexDump(Headers.arpRequest(Headers.BROADCAST, OWN_MAC, OWN_IP, HOP));

  private final Outbox out = new Outbox(Unpooled.buffer());
  private final OutsideAddresses addresses = new OutsideAddresses(out, _ -> {});
  private boolean inUse = true;
  private final NextHops hops = new NextHops(out, addresses, () -> _ -> inUse);

  private static Rule giving(int table, int ip, long mac) {
    Match match = Match.ANY.with(InterfaceMap.MARK, 1).with(Question.ADDRESS, ip);
    return Rule.of(table, 0, match, Action.set(Question.MAC, mac));
  }

  @Test
  void anEarlierAgentsNextHopStaysAndIsAskedForByBroadcast() {
    addresses.tableHas(List.of(giving(Question.OUTSIDE, OWN_IP, OWN_MAC).encode()), NOW);
    out.bytes().clear();
    hops.tableHas(List.of(giving(Question.NEIGHBOURS, HOP, 0x52).encode()), NOW);
    assertThat(out.bytes().readableBytes()).as("nothing is removed").isZero();
    hops.tick(NOW);
    assertThat(ByteBufUtil.hexDump(out.bytes())).endsWith(BROADCAST_REQUEST);
  }

  /** Whether the address is announced when the uplink is at this number. */
  private boolean announcedAt(int number) {
    out.bytes().clear();
    addresses.mapHas(new InterfaceMap.Entry(number, 1, 0x36).rules(), NOW);
    return ByteBufUtil.hexDump(out.bytes())
        .endsWith(
            ByteBufUtil.hexDump(Headers.arpRequest(Headers.BROADCAST, OWN_MAC, OWN_IP, OWN_IP)));
  }

  @Test
  void anAddressIsAnnouncedAgainOnlyOnAnotherInterface() {
    assertThat(announcedAt(5)).isFalse();
    addresses.tableHas(List.of(giving(Question.OUTSIDE, OWN_IP, OWN_MAC).encode()), NOW);
    assertThat(announcedAt(5)).isFalse();
    addresses.mapHas(List.of(), NOW);
    assertThat(announcedAt(5)).as("the same one is back").isFalse();
    assertThat(announcedAt(6)).isTrue();
    addresses.mapHas(List.of(), NOW);
    assertThat(announcedAt(7)).as("after a time with none").isTrue();
  }

  @Test
  void anAddressThatCameWhileItsUplinkWasAwayIsAnnouncedOnceThatIsBack() {
    var other = giving(Question.OUTSIDE, OWN_IP + 1, OWN_MAC + 1).encode();
    addresses.tableHas(List.of(other), NOW);
    announcedAt(5);
    addresses.mapHas(List.of(), NOW);
    addresses.tableHas(List.of(other, giving(Question.OUTSIDE, OWN_IP, OWN_MAC).encode()), NOW);
    assertThat(announcedAt(5)).isTrue();
    assertThat(announcedAt(5)).isFalse();
  }

  @Test
  void aYieldedAddressIsAskedForAgainWhenItsRulesGo() {
    var rules = List.of(giving(Question.OUTSIDE, OWN_IP, OWN_MAC).encode());
    addresses.rulesGive(rules, NOW);
    addresses.tableHas(rules, NOW);
    out.bytes().clear();
    addresses.tableHas(List.of(), NOW);
    String question = ByteBufUtil.hexDump(out.bytes());
    out.bytes().clear();

    addresses.rulesGive(List.of(), NOW);
    assertThat(ByteBufUtil.hexDump(out.bytes())).isNotEmpty().isEqualTo(question);
  }

  @ParameterizedTest
  @CsvSource({"false,false,false", "false,true,true", "true,false,true"})
  void onlyTheRouterAndNeighboursInUseAreAskedAgain(boolean router, boolean used, boolean asked) {
    inUse = used;
    Rule own = giving(Question.OUTSIDE, OWN_IP, OWN_MAC).withCookie(router ? HOP : HOP + 1);
    addresses.tableHas(List.of(own.encode()), NOW);
    hops.tableHas(List.of(giving(Question.NEIGHBOURS, HOP, 0x52).encode()), NOW);
    hops.tick(NOW);
    assertThat(ByteBufUtil.hexDump(out.bytes()).contains(BROADCAST_REQUEST)).isEqualTo(asked);
  }

  @Test
  void aPacketWaitsForARouterThatAnswersOnlyTheSecondRequest() {
    addresses.tableHas(
        List.of(giving(Question.OUTSIDE, OWN_IP, OWN_MAC).withCookie(HOP).encode()), NOW);
    Match toRouter = giving(Question.NEIGHBOURS, HOP, 0).match();
    byte[] frame = Headers.ip(0, OWN_MAC, 9, OWN_IP, 50, Unpooled.buffer().writeLong(7));
    hops.wanted(new PacketIn(0, frame, toRouter, new byte[1]), NOW);
    hops.tick(NOW + 2500);
    byte[] answer = Headers.arpRequest(OWN_MAC, 0x52, HOP, OWN_IP);
    hops.found(new PacketIn(0, answer, toRouter, new byte[1]), NOW + 2600);
    assertThat(ByteBufUtil.hexDump(out.bytes())).contains(ByteBufUtil.hexDump(frame));
  }

  @Test
  void theRouterIsAskedForThoughNoPacketWaits() {
    addresses.tableHas(
        List.of(giving(Question.OUTSIDE, OWN_IP, OWN_MAC).withCookie(HOP).encode()), NOW);
    hops.tick(NOW);
    assertThat(ByteBufUtil.hexDump(out.bytes())).endsWith(BROADCAST_REQUEST);
  }

  @Test
  void anIpv6RouterIsSolicitedOnlyFromAMacThatIsHeldAndItsAnswerIsKept() {
    var router = new Bits(0x2001_0db8L << 32, 0x0102_0304);
    Action note =
        Action.Note.of(ByteBufUtil.getBytes(Packet6.writeAddress(Unpooled.buffer(), router)));
    Match uplink = Match.ANY.with(InterfaceMap.MARK, 1);
    addresses.prefixesAre(
        List.of(
            Rule.of(Question.PREFIXES, 0, uplink, Action.set(Question.MAC, OWN_MAC), note)
                .encode()));
    hops.askForRouters();
    assertThat(out.bytes().isReadable()).isFalse();

    addresses.tableHas(List.of(giving(Question.OUTSIDE, OWN_IP, OWN_MAC).encode()), NOW);
    hops.askForRouters();
    assertThat(ByteBufUtil.hexDump(out.bytes())).contains("3333ff020304" + "0a740a00000a" + "86dd");

    byte[] answer =
        Discovery.answer(Packet6.in(Discovery.ask(Headers.BROADCAST, OWN_MAC, router)), 0x52);
    out.bytes().clear();
    hops.found(new PacketIn(0, answer, uplink, new byte[1]), NOW);
    var expected = new Outbox(Unpooled.buffer());
    expected.add(Hop.v6(1, router).rule(0x52));
    assertThat(out).isEqualTo(expected);
  }

  @Test
  void useIsCountedForEachIpv6Neighbour() {
    String rule =
        " cookie=0x0, idle_age=%d, priority=0,reg8=0xffffffff,reg10=0x20010db8,reg11=0,reg12=0,reg13=0x1,reg14=0,reg15=0x%d actions=drop\n";
    assertThat(NextHops.usedIn(rule.formatted(1, 5) + rule.formatted(12, 6)))
        .containsExactly(Hop.v6(1, new Bits(0x2001_0db8L << 32, 5)));
  }

  @Test
  void gatewaysDoNotSpendThePhysicalRoutersAllowance() {
    var allowances = new QuestionLimits(out);
    LongPredicate admits =
        mac ->
            allowances.admits(
                new PacketIn(
                    0,
                    Discovery.ask(Headers.BROADCAST, mac, new Bits(1, 1)),
                    Match.ANY,
                    new byte[1]),
                Question.SOLICITED,
                NOW);
    assertThat(LongStream.range(0, 5000).allMatch(_ -> admits.test(OWN_MAC))).isFalse();
    assertThat(admits.test(0x52)).isTrue();
  }
}
