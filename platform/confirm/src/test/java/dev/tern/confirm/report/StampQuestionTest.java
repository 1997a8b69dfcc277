package dev.tern.confirm.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.confirm.report.StampQuestion.Verdict;
import org.junit.jupiter.api.Test;

class StampQuestionTest {
  private static final long LATER = 1_000_000_000;

  private final StampQuestion question = new StampQuestion();

  @Test
  void oneThatHasForgottenDoesNotOverruleOneThatKnows() {
    question.answered("a", Verdict.UNKNOWN, 0);
    assertThat(question.cleared(3, 1)).isFalse();
    question.answered("b", Verdict.REFUTED, 1);
    question.answered("c", Verdict.UNKNOWN, 1);
    assertThat(question.cleared(3, LATER)).isFalse();
    question.answered("c", Verdict.SOUND, LATER);
    assertThat(question.cleared(3, LATER)).isTrue();
  }

  @Test
  void oneThatIsDownIsNotWaitedForLong() {
    assertThat(question.cleared(3, LATER)).isFalse();
    question.answered("a", Verdict.UNKNOWN, 0);
    assertThat(question.cleared(1, 0)).isTrue();
    assertThat(question.cleared(3, LATER)).isTrue();
  }
}
