package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.field.Limits;
import dev.tern.config.field.Literals;
import dev.tern.config.field.Refusal;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Over all of Unicode: a name that is taken is taken again as it is shown, and in any spelling. */
class NamesTest {
  private static String nameOrNull(String text) {
    try {
      return Literals.name(text);
    } catch (Refusal _) {
      return null;
    }
  }

  @Test
  void everySpellingOfANameGivesThatName() {
    List<String> wrong = new ArrayList<>();
    int[] assigned =
        IntStream.rangeClosed(0, Character.MAX_CODE_POINT)
            .filter(c -> Character.isDefined(c) && Character.getType(c) != Character.PRIVATE_USE)
            .toArray();
    int names = 0;
    for (int codePoint : assigned) {
      String one = Character.toString(codePoint);
      // Only what normalizing changes can grow, so only that is tried at the full length.
      int times = Normalizer.isNormalized(one, Normalizer.Form.NFD) ? 1 : Limits.NAME_LENGTH - 1;
      String typed = "a" + one.repeat(times);
      String shown = nameOrNull(typed);
      String apart = Normalizer.normalize(typed, Normalizer.Form.NFD);
      boolean right =
          shown == null
              ? !Character.isLetterOrDigit(codePoint)
              : shown.equals(nameOrNull(shown)) && shown.equals(Literals.composed(apart));
      if (!right || !Objects.equals(shown, nameOrNull(apart))) {
        wrong.add(Integer.toHexString(codePoint));
      }
      names += shown == null ? 0 : 1;
    }
    assertThat(wrong).isEmpty();
    assertThat(names).isGreaterThan(100_000);
  }

  @Test
  void lettersAndMarksAreBothBounded() {
    assertThat(nameOrNull("\ud801\udc00".repeat(128))).isNotNull();
    assertThat(nameOrNull("\ud801\udc00".repeat(129))).isNull();
    assertThat(nameOrNull("q" + "\u0301".repeat(383))).isNotNull();
    assertThat(nameOrNull("q" + "\u0301".repeat(384))).isNull();
    assertThat(nameOrNull("q" + "\u0301\u0316".repeat(1_000_000))).isNull();
  }
}
