package dev.tern.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SuggestionsTest {
  /** Release 0.2.0 stored its suggestions in the replicated state, so they must not change. */
  @Test
  void picksWhatTheWholeTableOfEditsWould() {
    var random = new SplittableRandom(1);
    for (int i = 0; i < 20_000; i++) {
      String typed = word(random);
      List<String> candidates = List.of(word(random), word(random), word(random));
      String expected = "";
      int least = Math.clamp(typed.length() / 3, 1, 3) + 1;
      for (String candidate : candidates) {
        int edits = edits(typed, candidate);
        if (edits > 0 && edits < least) {
          least = edits;
          expected = "; did you mean \"" + candidate + "\"?";
        }
      }
      assertThat(Suggestions.hint(typed, candidates)).as(typed + candidates).isEqualTo(expected);
    }
  }

  private static String word(SplittableRandom random) {
    return Integer.toBinaryString(random.nextInt(1 << random.nextInt(1, 15))).substring(1);
  }

  private static int edits(String a, String b) {
    int[][] table = new int[a.length() + 1][b.length() + 1];
    for (int i = 0; i <= a.length(); i++) {
      for (int j = 0; j <= b.length(); j++) {
        int best = i + j;
        if (i > 0 && j > 0) {
          best = table[i - 1][j - 1] + (a.charAt(i - 1) == b.charAt(j - 1) ? 0 : 1);
          best = Math.min(best, 1 + Math.min(table[i - 1][j], table[i][j - 1]));
        }
        if (i > 1 && j > 1 && a.startsWith("" + b.charAt(j - 1) + b.charAt(j - 2), i - 2)) {
          best = Math.min(best, table[i - 2][j - 2] + 1);
        }
        table[i][j] = best;
      }
    }
    return table[a.length()][b.length()];
  }
}
