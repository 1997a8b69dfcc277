package dev.tern.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.check.IdealRun.Bundle;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The same damage must be found in logs that name most rules by number. */
class SharedRulesCheckTest extends CheckTest {
  private List<String> rules;
  private int spelt;

  @BeforeEach
  void shareRules() throws IOException {
    rules = run.tables.stream().flatMap(List::stream).flatMap(Set::stream).distinct().toList();
    Files.writeString(
        texts(),
        IntStream.range(0, rules.size())
            .mapToObj(i -> "\n%d \"%s\"".formatted(i + 1, rules.get(i)))
            .collect(Collectors.joining()));
    for (String machine : List.of("a", "b")) {
      Files.copy(
          texts(), Files.createDirectory(dir.resolve(machine)).resolve(texts().getFileName()));
    }
    List<String> keys = rules.stream().map(IdealRun::match).toList();
    run.spelling =
        line ->
            line instanceof Bundle(long time, long from, long to, var del, var add)
                ? Map.of(
                    "time_us",
                    time,
                    "from",
                    from,
                    "to",
                    to,
                    "del",
                    spell(del, keys),
                    "add",
                    spell(add, rules))
                : line;
  }

  /**
   * Every third stays text, so that one key is named in both ways. The last rule, which a test
   * spoils, never does.
   */
  private List<?> spell(List<String> entries, List<String> among) {
    return entries.stream()
        .map(
            it ->
                (++spelt % 3 == 0 && !it.equals(rules.getLast())) || !among.contains(it)
                    ? it
                    : List.of(among.lastIndexOf(it) + 1, "1"))
        .toList();
  }

  @Test
  void aWrongSharedRuleIsFound() throws IOException {
    editTexts(all -> all.replace(rules.getLast(), rules.getLast() + ",output:99"));
    assertThat(broken()).containsExactly(Promise.PREFIX);
  }

  @Test
  void aNumberWithNoRuleIsFound() throws IOException {
    editTexts(all -> all.substring(0, all.length() / 2));
    assertThat(broken()).contains(Promise.EVIDENCE);
  }

  @Test
  void aNumberWithTwoRulesIsFound() throws IOException {
    editTexts(all -> all + "\n1 \"table=9,priority=1 actions=drop\"");
    assertThat(broken()).containsExactly(Promise.EVIDENCE);
  }

  @Test
  void repeatedLinesAndUnusedOnesThatWereCutShortDoNoHarm() throws IOException {
    editTexts(all -> "\n9999 \"table=9,prio" + all + all + "\n99");
    assertThat(broken()).isEmpty();
  }

  @Test
  void oneWrongBitIsFound() throws IOException {
    int base = run.tables.getFirst().get(1).size();
    BigInteger right = BigInteger.TWO.pow(base).subtract(BigInteger.ONE);
    for (BigInteger bits : List.of(right, right.flipBit(6), right.flipBit(base))) {
      var entry = List.of(1, new StringBuilder(bits.toString(16)).reverse().toString());
      run.logs
          .getFirst()
          .set(1, Map.of("time_us", 1_002_000, "from", 0, "to", 1, "add", List.of(entry)));
      assertThat(broken()).isEqualTo(bits.equals(right) ? Set.of() : Set.of(Promise.PREFIX));
    }
  }

  private Path texts() {
    return dir.resolve("shared-rules.txt");
  }

  private void editTexts(UnaryOperator<String> damage) throws IOException {
    Files.writeString(texts(), damage.apply(Files.readString(texts())));
  }
}
