package dev.tern.agent.answer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.openflow.Action;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.PacketIn;
import dev.tern.openflow.Rule;
import dev.tern.universal.Question;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class GuestAnswersTest {
  private static final int NETWORK = 7;
  private static final int ROUTER = 0x0a00_0001;
  private static final int ADDRESS = 0x0a00_0064;
  private static final long FIRST = 0x5254_0000_0001L;
  private static final long SECOND = 0x5254_0000_0002L;
  private static final long NOW = 1_000_000;
  private static final byte[] PACKET =
      Headers.ip(0, Headers.GATEWAY_MAC, ADDRESS, 9, 17, Unpooled.buffer().writeLong(1));

  private final Outbox out = new Outbox(Unpooled.buffer());
  private final GuestAnswers answers = new GuestAnswers(out, () -> 0);

  @Test
  void aPacketWaitsForTheAnswerAndAnAnnouncementMovesTheAddress() {
    assertThat(said(() -> want(NETWORK, ADDRESS))).endsWith(question(Headers.BROADCAST));
    assertThat(said(() -> hear(NETWORK, ADDRESS, FIRST)))
        .startsWith(adding(FIRST))
        .endsWith(ByteBufUtil.hexDump(PACKET));
    assertThat(said(() -> hear(NETWORK, ADDRESS, FIRST))).isEmpty();
    assertThat(said(() -> hear(NETWORK, ADDRESS, SECOND))).isEqualTo(adding(SECOND));
  }

  @Test
  void whatNobodyOnItsNetworkAskedForIsNotKept() {
    want(NETWORK + 1, ADDRESS);
    assertThat(said(() -> hear(NETWORK, ADDRESS, FIRST))).isEmpty();
  }

  @Test
  void aSilentAddressIsAskedForAgainAndThenForgotten() {
    want(NETWORK, ADDRESS);
    hear(NETWORK, ADDRESS, FIRST);
    long due = NOW + GuestAnswers.REFRESH_MILLIS;
    assertThat(said(() -> answers.tick(due - 1))).isEmpty();
    assertThat(said(() -> answers.tick(due))).endsWith(question(FIRST));
    for (long at : List.of(due + 1000, due + 2000, due + 3000)) {
      assertThat(said(() -> answers.tick(at))).endsWith(question(Headers.BROADCAST));
    }
    assertThat(said(() -> answers.tick(due + 4000)))
        .isEqualTo(written(box -> box.remove(rule(FIRST))));
    assertThat(answers.busy()).isFalse();
  }

  @Test
  void anEarlierAgentsRuleStaysUntilItExpiresAndIsCheckedAtOnce() {
    assertThat(said(() -> answers.tableHas(List.of(rule(FIRST)), NOW))).isEmpty();
    assertThat(said(() -> answers.tick(NOW))).endsWith(question(Headers.BROADCAST));
    answers.tableHas(List.of(), NOW);
    assertThat(answers.busy()).isFalse();
  }

  @Test
  void aScanOfOneNetworkCrowdsOutNoOthersQuestion() {
    want(NETWORK, ADDRESS);
    for (int ip = 1; ip <= 2 * GuestAnswers.MOST_WANTED; ip++) {
      want(NETWORK + 1, ip);
    }
    assertThat(said(() -> hear(NETWORK + 1, 1, FIRST))).isEmpty();
    assertThat(said(() -> hear(NETWORK, ADDRESS, FIRST))).startsWith(adding(FIRST));
  }

  @Test
  void anAnswerFromNoMacIsNone() {
    want(NETWORK, ADDRESS);
    assertThat(said(() -> hear(NETWORK, ADDRESS, 0))).isEmpty();
  }

  @Test
  void aNetworkKeepsOnlyItsLatestAnswers() {
    want(NETWORK, ADDRESS);
    hear(NETWORK, ADDRESS, FIRST);
    String last = "";
    for (int i = 1; i <= GuestAnswers.MOST_OF_A_NETWORK; i++) {
      int ip = i;
      want(NETWORK, ip);
      last = said(() -> hear(NETWORK, ip, FIRST));
    }
    assertThat(last).endsWith(written(box -> box.remove(rule(FIRST))));
  }

  private void want(int network, int ip) {
    Match fields =
        Match.ANY
            .with(Question.NETWORK, network)
            .with(Question.ADDRESS, ip)
            .with(Question.ASKING_ROUTER, ROUTER);
    answers.wanted(new PacketIn(0, PACKET, fields, new byte[1]), NOW);
  }

  private void hear(int network, int ip, long mac) {
    byte[] frame = Headers.arpRequest(Question.NEWS_MAC, mac, ip, ip);
    answers.heard(
        new PacketIn(0, frame, Match.ANY.with(Question.NETWORK, network), new byte[1]), NOW);
  }

  private String said(Runnable work) {
    out.bytes().clear();
    work.run();
    return ByteBufUtil.hexDump(out.bytes());
  }

  private static String question(long to) {
    return ByteBufUtil.hexDump(Headers.arpRequest(to, Headers.GATEWAY_MAC, ROUTER, ADDRESS));
  }

  private static EncodedRule rule(long mac) {
    Match match =
        Match.ANY
            .with(MatchField.ETH_TYPE, 0x0800)
            .with(Question.NETWORK, NETWORK)
            .with(Question.MAC, 0)
            .with(Question.ADDRESS, ADDRESS);
    return Rule.of(Question.ANSWERED, 0, match, Action.set(Question.MAC, mac))
        .withCookie(ROUTER)
        .encode()
        .expiring(60, 0);
  }

  private static String adding(long mac) {
    return written(box -> box.add(rule(mac)));
  }

  private static String written(Consumer<Outbox> work) {
    var box = new Outbox(Unpooled.buffer());
    work.accept(box);
    return ByteBufUtil.hexDump(box.bytes());
  }
}
