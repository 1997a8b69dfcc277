package dev.tern.agent.answer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.openflow.Action;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.PacketIn;
import dev.tern.openflow.Reply;
import dev.tern.openflow.Rule;
import dev.tern.universal.ClaimSignatures;
import dev.tern.universal.Claimant;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Question;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The switch stands at group 10. Router 1 has the addresses 1 and 2, and router 2 has 3. */
class GatewayFencingTest {
  private static final long CLUSTER = 7;
  private static final long UPLINK = 0x55;
  private static final long PREFIX = 0x2001_0db8_0100_000aL;
  private static final List<EncodedRule> ALL = List.of(address(1, 1), address(1, 2), address(2, 3));

  private long now;
  private List<EncodedRule> served = List.of();
  private final Outbox out = new Outbox(Unpooled.buffer());
  private final GatewayFencing fencing =
      new GatewayFencing(out, new ClaimSignatures(() -> null), (rules, _) -> served = rules);

  @BeforeEach
  void start() {
    fencing.addressesAre(ALL, 0);
    standAt(10, true);
  }

  @Test
  void aLaterClaimShutsAWholeRouterUntilAControllerWrites() {
    hear(UPLINK, CLUSTER, 11, 1);
    standAt(10, true);
    assertThat(served).containsExactly(address(2, 3));
    standAt(10, true);
    assertThat(served).containsExactly(address(2, 3));
    standAt(12, true);
    assertThat(served).hasSameElementsAs(ALL);
  }

  @ParameterizedTest(name = "on uplink {0}, cluster {1} at group {2} has address {3}")
  @CsvSource({"0x55,7,9,1", "0x55,7,10,1", "0x55,8,11,1", "0x56,7,11,1", "0x55,7,11,4"})
  void noOtherClaimShutsAnything(long uplink, long cluster, long group, int ip) {
    hear(uplink, cluster, group, ip);
    standAt(10, true);
    assertThat(served).hasSameElementsAs(ALL);
  }

  @Test
  void aRestoredClustersClaimShutsTheRouterForAsLongAsItIsRepeated() {
    for (; now < 30_000; now += Claimant.ROUND_MILLIS) {
      hear(UPLINK, CLUSTER + 1, 1_800_000_000_000_000L, 1);
      standAt(10, true);
      assertThat(served).containsExactly(address(2, 3));
    }
    standAt(10, true);
    assertThat(served).containsExactly(address(2, 3));
    now += 30_000;
    standAt(10, true);
    assertThat(served).hasSameElementsAs(ALL);
  }

  @Test
  void onlyARestoredClustersGatewaySendsNoticesThatRulesCanRead() {
    String notice = "0001080006040019" + "1a7400000003" + "00000000" + "000000000007" + "00000003";
    String ofPrefix =
        "0001080006040019" + "000000000000" + "20010db8" + "000000000007" + "0100000a";
    fencing.prefixesAre(List.of(prefix(1, PREFIX)));
    assertThat(ByteBufUtil.hexDump(out.bytes())).doesNotContain(notice, ofPrefix);

    standAt(1_800_000_000_000_000L, true);

    assertThat(ByteBufUtil.hexDump(out.bytes()))
        .containsOnlyOnce(notice)
        .containsOnlyOnce(ofPrefix);
  }

  @Test
  void aRestoredClustersGatewaySaysEverythingInPlainProbesToo() {
    String claim = "0001080006040001" + "1a7400000003" + "00".repeat(32) + "0000000000000007";
    String notice = "0001080006040001" + "1a7400000003" + "00000000" + "800000000007" + "00000003";
    String ofPrefix =
        "ffffffffffff1a740000000186dd6000000000183aff"
            + "00".repeat(16)
            + "ff0200000000000000000001ff000007"
            + "8700cbd600000000"
            + "20010db80100000a0000800000000007";
    fencing.addressesAre(List.of(address(2, 3)), 0);
    fencing.prefixesAre(List.of(prefix(1, PREFIX)));
    standAt(10, true);
    assertThat(ByteBufUtil.hexDump(out.bytes())).doesNotContain(claim, notice, ofPrefix);

    standAt(1_800_000_000_000_000L, true);

    assertThat(ByteBufUtil.hexDump(out.bytes())).contains(claim, notice, ofPrefix);
  }

  /** The claimant is then the one that lags. */
  @Test
  void aClaimIsHeldAgainstTheGroupThatTheSwitchHasNow() {
    hear(UPLINK, CLUSTER, 11, 1);
    standAt(12, true);
    assertThat(served).hasSameElementsAs(ALL);
  }

  /** The address may have left this switch by that group, and the router stayed. */
  @Test
  void aClaimIsNotHeldAgainstAddressesThatAreOutOfDate() {
    hear(UPLINK, CLUSTER, 12, 1);
    standAt(11, false);
    assertThat(served).hasSameElementsAs(ALL);
  }

  @Test
  void aRestoredClustersClaimOfAPrefixShutsItsRouter() {
    fencing.prefixesAre(List.of(prefix(1, PREFIX)));
    hearOfPrefix(CLUSTER + 1, 1_800_000_000_000_000L, PREFIX ^ 1L << 40);
    standAt(10, true);
    assertThat(served).hasSameElementsAs(ALL);

    hearOfPrefix(CLUSTER + 1, 1_800_000_000_000_000L, PREFIX);
    out.bytes().clear();
    standAt(10, true);
    assertThat(served).containsExactly(address(2, 3));
    assertThat(ByteBufUtil.hexDump(out.bytes())).doesNotContain(Long.toHexString(PREFIX));
  }

  /** The prefix may have left by that group, and a claim of it would shut its heir. */
  @Test
  void prefixesThatAreOutOfDateAreNeitherClaimedNorYielded() {
    fencing.prefixesAre(List.of(prefix(1, PREFIX)));
    hearOfPrefix(CLUSTER, 13, PREFIX);
    standAt(12, true, false);
    fencing.prefixesAre(List.of(prefix(1, PREFIX + 1)));

    assertThat(served).hasSameElementsAs(ALL);
    assertThat(ByteBufUtil.hexDump(out.bytes()))
        .doesNotContain(Long.toHexString(PREFIX))
        .containsOnlyOnce("000000000000000c" + "08" + Long.toHexString(PREFIX + 1));
  }

  private void hearOfPrefix(long cluster, long group, long prefix) {
    hear(UPLINK, cluster, group, Unpooled.buffer().writeByte(8).writeLong(prefix));
  }

  private void hear(long uplink, long cluster, long group, int ip) {
    hear(uplink, cluster, group, Unpooled.buffer().writeByte(4).writeInt(ip));
  }

  private void hear(long uplink, long cluster, long group, ByteBuf entries) {
    var claim =
        Unpooled.buffer()
            .writeBytes(Headers.arp(Headers.BROADCAST, Question.ARP_CLAIM, 2, 0, 0, 0))
            .writeLong(cluster)
            .writeLong(group)
            .writeBytes(entries);
    Match fields = Match.ANY.with(InterfaceMap.MARK, uplink);
    fencing.heard(new PacketIn(0, ByteBufUtil.getBytes(claim), fields, new byte[0]), now);
  }

  private void standAt(long group, boolean addressesCurrent) {
    standAt(group, addressesCurrent, true);
  }

  private void standAt(long group, boolean addressesCurrent, boolean prefixesCurrent) {
    Match version = Match.ANY.with(MatchField.METADATA, group).with(MatchField.XREG1, CLUSTER);
    var rules = List.of(Rule.of(InterfaceMap.VERSION, 1, version).encode());
    fencing.versionIs(
        new Reply.Flows(InterfaceMap.VERSION, rules, false),
        addressesCurrent,
        prefixesCurrent,
        now);
  }

  private static EncodedRule prefix(int router, long high) {
    return Rule.of(
            Question.PREFIXES,
            router,
            Match.ANY.with(InterfaceMap.MARK, UPLINK).with(Question.HOP6_HIGH, high),
            Action.set(Question.ROUTER, router),
            Action.set(Question.MAC.field(), 0x0a74_0000_0000L | router))
        .encode();
  }

  private static EncodedRule address(int router, int ip) {
    return Rule.of(
            Question.OUTSIDE,
            ip,
            Match.ANY.with(InterfaceMap.MARK, UPLINK).with(Question.ADDRESS, ip),
            Action.set(Question.ROUTER, router),
            Action.set(Question.MAC.field(), 0x0a74_0000_0000L | ip))
        .encode();
  }
}
