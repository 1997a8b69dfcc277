package dev.tern.agent.answer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.openflow.Match;
import dev.tern.openflow.PacketIn;
import dev.tern.universal.Question;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class QuestionLimitsTest {
  private static final long NOISY = 0x5254_0000_0001L;
  private static final long QUIET = 0x5254_0000_0002L;

  private final Outbox out = new Outbox(Unpooled.buffer());
  private final QuestionLimits limits = new QuestionLimits(out);

  private boolean admits(Question question, long source) {
    Match fields =
        Match.ANY
            .with(Question.ASKER, 40_000)
            .with(Question.CODE, question.code())
            .with(Question.LEAVING, 1);
    byte[] frame = Headers.arp(0x0a74_cb00_710aL, 2, source, 1, 0, 2);
    return limits.admits(new PacketIn(0, frame, fields, new byte[1]), question, 0);
  }

  @ParameterizedTest
  @EnumSource(names = {"NEIGHBOUR_FOUND", "SOLICITED"})
  void oneSenderOnASegmentShutsOutOnlyItself(Question question) {
    assertThat(IntStream.range(0, 20_000).filter(_ -> admits(question, NOISY))).hasSize(1000);
    assertThat(ByteBufUtil.hexDump(out.bytes())).contains("%012x".formatted(NOISY));
    assertThat(admits(question, QUIET)).isTrue();
    assertThat(admits(Question.NEIGHBOUR_WANTED, QUIET)).isTrue();
  }

  @Test
  void answersFromForgedMacsAreBoundedAndSpareTheAddresssOwnQuestions() {
    assertThat(IntStream.range(0, 20_000).filter(n -> admits(Question.NEIGHBOUR_FOUND, NOISY + n)))
        .hasSize(10_000);
    assertThat(admits(Question.TOO_LARGE, QUIET)).isTrue();
  }
}
