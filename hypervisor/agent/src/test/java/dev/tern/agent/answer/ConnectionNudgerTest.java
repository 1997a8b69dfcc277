package dev.tern.agent.answer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import dev.tern.openflow.Action;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Question;
import dev.tern.universal.Seat;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectionNudgerTest {
  private static final long MARK = 77;
  private static final int NETWORK = 3;
  private static final int ZONE = 5;

  /** Its port has 10.0.1.2, and shares 10.0.1.100. */
  private final ConnectionNudger nudger =
      new ConnectionNudger(
          List.of(
              Match.ANY
                  .with(Question.NETWORK, NETWORK)
                  .withPrefix(Question.ADDRESS.field(), 0x0a00_0100, 24)),
          List.of(admitting(0x0a00_0102), admitting(0x0a00_0164)),
          List.of(
              Rule.of(Seat.TABLE, 0, Match.ANY.with(MatchField.REG3, ZONE << 16 | 1))
                  .withCookie(MARK)
                  .encode()),
          new Outbox(Unpooled.buffer()));

  @Test
  void aGuestIsNudgedForItsOwnCallsButNotForOneFromAnAddressThatItShares() {
    assertThat(nudger.nudges(open("10.0.1.2", "198.51.100.8"))).isTrue();
    assertThat(nudger.nudges(open("10.0.1.100", "198.51.100.8"))).isTrue();
    assertThat(nudger.nudges(open("10.0.1.100", "10.0.1.2"))).isFalse();
    assertThat(nudger.nudges(open("10.0.1.100", "10.0.1.3"))).as("its former address").isFalse();
  }

  @Test
  void anApplianceIsNotNudgedForACallFromAPortWhoseAddressItHasGotSince() {
    String call = open("10.0.1.2", "172.16.0.5").replace(",protoinfo", ",labels=0x%s,protoinfo");
    assertThat(List.of("50604000a000102e9d406741550e9a5", "6741550e9a5"))
        .noneMatch(port -> nudger.nudges(call.formatted(port)));
    assertThat(
            List.of(
                "10607d0c63364040000027472020000",
                "27472030001",
                "10603e8ac10019a0000000000000000"))
        .allMatch(noPort -> nudger.nudges(call.formatted(noPort)));
  }

  @Test
  @KnownBug("appliance-is-nudged-for-a-contested-call")
  void norIsItIfThatCallIsContested() {
    String call =
        open("10.0.1.2", "172.16.0.5")
            .replace(",protoinfo", ",labels=0xa1a1027472030001,protoinfo");
    KnownBugs.demand(() -> assertThat(nudger.nudges(call)).isFalse());
  }

  private static Rule admitting(long ip) {
    return Rule.of(
        InterfaceMap.ADMIT,
        0,
        Match.ANY.with(InterfaceMap.MARK, MARK).with(Question.ADDRESS, ip),
        Action.set(Question.NETWORK, NETWORK));
  }

  private static String open(String from, String to) {
    return "tcp,orig=(src=%s,dst=%s,sport=9,dport=80),zone=%d,protoinfo=(state=ESTABLISHED)"
        .formatted(from, to, ZONE);
  }
}
