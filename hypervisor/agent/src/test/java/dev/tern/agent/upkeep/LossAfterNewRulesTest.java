package dev.tern.agent.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LossAfterNewRulesTest {
  private final LossAfterNewRules loss = new LossAfterNewRules();

  private boolean thrice(long rules, long in, long out) {
    assertThat(loss.sample(rules, in, out, out)).isFalse();
    assertThat(loss.sample(rules, in, out, out)).isFalse();
    return loss.sample(rules, in, out, out);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a ping from afar goes unanswered, 4, 4, 4, 2, true",
    "a download falls to its retransmissions, 90000, 90000, 4, 2, true",
    "all goes on, 100, 90, 100, 90, false",
    "the traffic ends, 1000, 1000, 0, 0, false",
    "a flood begins, 100, 100, 9000, 100, false",
    "an idle guest tries something forbidden, 0, 0, 10, 0, false",
    "half was always dropped, 200, 100, 100, 50, false"
  })
  void itJudgesByWhatPassedBefore(String story, int in, int out, int in2, int out2, boolean lost) {
    thrice(1, in, out);
    assertThat(thrice(2, in2, out2)).isEqualTo(lost);
  }

  @Test
  void theTunnelsProbesAreNoTraffic() {
    for (long rules : new long[] {1, 1, 1, 1, 2, 2, 2, 2}) {
      assertThat(loss.sample(rules, 16, 16 / rules, 0)).isFalse();
    }
  }

  @Test
  void theComplaintEndsWhenTheRulesGoBack() {
    thrice(1, 10, 10);
    assertThat(thrice(2, 10, 0)).isTrue();
    assertThat(loss.sample(2, 10, 0, 0)).isTrue();
    assertThat(thrice(1, 10, 10)).isFalse();
  }

  @Test
  void aLossThatBeginsLaterOrWithAFlushIsNotTheNewRules() {
    thrice(1, 10, 10);
    thrice(2, 10, 10);
    assertThat(thrice(2, 10, 0)).isFalse();
    thrice(2, 10, 10);
    assertThat(thrice(0, 10, 0)).isFalse();
  }
}
