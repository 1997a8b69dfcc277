package dev.tern.config.command;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.field.Refusal;
import dev.tern.config.schema.Access;
import dev.tern.node.FeatureLevel;
import java.util.List;
import org.junit.jupiter.api.Test;

class AnswersTest {
  private static final Result FULL = new Result.Refused(Answers.full("").problem());

  private final Answers answers = new Answers(1 << 20);

  @Test
  void ordinaryAnswersDoNotCapTheRateAndEachIsKeptForItsTime() {
    int perSecond = 200;
    int seconds = (int) (Answers.KEPT_MILLIS / 1000);
    for (int second = 0; second < 2 * seconds; second++) {
      answers.tick(1000L * second, FeatureLevel.GUESTS);
      for (int key = second * perSecond; key < (second + 1) * perSecond; key++) {
        assertThat(ask(key, accepted(key))).isEqualTo(accepted(key));
      }
      int old = Math.max(0, second - 600) * perSecond;
      assertThat(ask(old, FULL)).isEqualTo(accepted(old));
    }
    assertThat(answers.bytes()).isGreaterThan(3 << 20);
    assertThat(ask(0, accepted(7))).isEqualTo(accepted(7));
  }

  @Test
  void longAnswersFillTheRoom() {
    answers.tick(0, FeatureLevel.GUESTS);
    assertThat(keptUntilFull(new Result.Refused(Refusal.invalid("x".repeat(1000)).problem())))
        .isBetween(1000, 1200);
  }

  @Test
  void inAnOlderLogAllAnswersDo() {
    answers.tick(0, FeatureLevel.HISTORY);
    assertThat(keptUntilFull(accepted(1))).isBetween(30_000, 40_000);
  }

  private int keptUntilFull(Result result) {
    int count = 0;
    while (count < 100_000 && !ask(count, result).equals(FULL)) {
      count++;
    }
    return count;
  }

  private Result ask(int key, Result first) {
    return answers.answer(
        Access.OPERATOR,
        Answers.Key.of(Access.OPERATOR, "k" + key, 0),
        List.of(),
        room -> room.isLimited() ? FULL : first);
  }

  private static Result accepted(long group) {
    return new Result.Accepted(group, List.of(), List.of(), List.of());
  }
}
