package dev.tern.openflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.Collections;
import org.junit.jupiter.api.Test;

class RuleTest {
  private static final Match IP = Match.ANY.with(MatchField.ETH_TYPE, 0x800);

  @Test
  void spellsRulesAsTheSwitchLogDoes() {
    Rule rule =
        Rule.of(
            3,
            100,
            IP.withPrefix(MatchField.IP_DST, 0xc0a80000, 16)
                .withCtState(CtState.TRACKED, CtState.INVALID)
                .with(MatchField.REG1.slice(8, 8), 5),
            Action.DEC_TTL,
            Action.set(MatchField.ETH_DST, 0x02_00_00_00_0a_ffL),
            Action.commit(
                MatchField.REG2.slice(0, 16),
                Action.Ct.NO_TABLE,
                Action.move(MatchField.REG3, MatchField.CT_MARK)),
            Action.gotoTable(4));
    String key =
        "table=3,priority=100,reg1=0x500/0xff00,ct_state=-inv+trk,eth_type=0x800,ip_dst=192.168.0.0/16";

    assertThat(rule.key().toString()).isEqualTo(key);
    assertThat(rule)
        .hasToString(
            key
                + " actions=dec_ttl,set_field:02:00:00:00:0a:ff->eth_dst,"
                + "ct(commit,zone=reg2[0..15],exec(move:reg3[]->ct_mark[])),goto_table:4");
    assertThat(Rule.of(0, 0, Match.ANY)).hasToString("table=0,priority=0 actions=drop");
  }

  @Test
  void matchesThatMeanTheSameHaveTheSameBytes() {
    Match one = IP.with(MatchField.XREG1, 0x1_0000_0203L).withPrefix(MatchField.IP_SRC, 7, 0);
    Match other =
        Match.ANY
            .with(MatchField.REG3.slice(8, 24), 2)
            .with(MatchField.REG2, 1)
            .with(MatchField.REG3.slice(0, 8), 3)
            .and(IP);

    assertThat(Rule.of(1, 1, one).encode()).isEqualTo(Rule.of(1, 1, other).encode());
    assertThat(other.value(MatchField.XREG1)).isEqualTo(0x1_0000_0203L);
  }

  @Test
  void aKeyIgnoresActionsAndCookieButNothingElse() {
    EncodedRule.Key key = Rule.of(1, 2, IP).encode().key();

    assertThat(Rule.of(1, 2, IP, Action.IN_PORT).withCookie(9).encode().key())
        .isEqualTo(key)
        .hasSameHashCodeAs(key);
    assertThat(Rule.of(2, 2, IP).encode().key()).isNotEqualTo(key);
    assertThat(Rule.of(1, 1, IP).encode().key()).isNotEqualTo(key);
    assertThat(Rule.of(1, 2, Match.ANY).encode().key()).isNotEqualTo(key);
  }

  @Test
  void everyRuleDecodesToItself() {
    for (Rule rule : new RandomRules(1).next(5000)) {
      assertThat(EncodedRule.wrap(rule.encode().bytes()).decode()).contains(rule);
    }
  }

  @Test
  void refusesWhatASwitchWouldRefuseOrChange() {
    assertThatIllegalArgumentException().isThrownBy(() -> IP.with(MatchField.IP_DST, -1));
    assertThatIllegalArgumentException().isThrownBy(() -> IP.with(MatchField.ETH_TYPE, 0x806));
    assertThatIllegalArgumentException().isThrownBy(() -> IP.with(MatchField.IP_PROTO, 6, 7));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Action.set(MatchField.REG0.slice(0, 4), 16));
    assertThatIllegalArgumentException().isThrownBy(() -> Rule.of(5, 0, IP, Action.gotoTable(5)));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Rule(0, 0, IP, Collections.nCopies(5000, Action.output(1))).encode())
        .withMessageContaining("too many actions");
  }
}
