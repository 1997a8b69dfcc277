package dev.tern.config.command;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.field.Refusal;
import dev.tern.config.parse.OperationParser;
import dev.tern.config.schema.Access;
import dev.tern.config.schema.Operation;
import dev.tern.config.schema.View;
import dev.tern.node.FeatureLevel;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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

  @Test
  void aVeryLongAnswerIsKeptWithoutItsResources() {
    String rules =
        IntStream.range(1, 1000)
            .mapToObj(
                port ->
                    "{'direction':'ingress','protocol':'tcp','port_min':%d,'remote_group':'%s'}"
                        .formatted(port, "g".repeat(100)))
            .collect(Collectors.joining(","));
    String group = "'kind':'security_group','tenant':'t','name':'g'";
    String change =
        "{'ops':[{'op':'put',%s,'rules':[%s]},{'op':'patch',%s,'description':'x'}]}"
            .formatted(group, rules, group);
    List<Operation> ops =
        OperationParser.change(change.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    var view = new View(ops.getFirst().target(), 1, ops.getFirst().fields());
    var whole = new Result.Accepted(1, Collections.nCopies(500, view), List.of(), List.of());
    var tenant = new Access(5, "t", Access.Role.TENANT, "token");
    var key = Answers.Key.of(tenant, "k", 0);

    answers.tick(0, FeatureLevel.SOUND);
    Result first = answers.answer(tenant, key, ops, _ -> whole);
    assertThat(answers.bytes()).isLessThan(100);
    assertThat(answers.kept(key, ops)).isEqualTo(first).isEqualTo(accepted(1));
    var next = Answers.Key.of(tenant, "next", 0);
    assertThat(answers.answer(tenant, next, ops, room -> room.isLimited() ? FULL : accepted(2)))
        .isEqualTo(accepted(2));
  }
}
