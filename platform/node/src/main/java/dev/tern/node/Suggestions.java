package dev.tern.node;

import java.util.Arrays;
import java.util.Collection;
import java.util.Locale;

/** Helps with a mistyped word. */
public final class Suggestions {
  /** Keeps a refusal cheap however many names there are. */
  private static final int MOST_COMPARED = 256;

  private static final int LONGEST_QUOTE = 80;

  private Suggestions() {}

  /** Returns {@code ; did you mean "x"?} for the nearest candidate, or nothing if none is near. */
  public static String hint(String typed, Collection<String> candidates) {
    String lower = typed.toLowerCase(Locale.ROOT);
    String best = null;
    int least = Math.clamp(typed.length() / 3, 1, 3) + 1;
    for (String candidate : candidates.stream().limit(MOST_COMPARED).toList()) {
      if (Math.abs(candidate.length() - typed.length()) < least && !candidate.equals(typed)) {
        int distance = distance(lower, candidate.toLowerCase(Locale.ROOT), least);
        if (distance < least) {
          least = distance;
          best = candidate;
        }
      }
    }
    return best == null ? "" : "; did you mean " + quote(best) + "?";
  }

  /** Ends a message about a word that must be one of a few: the nearest, or else all of them. */
  public static String choices(String typed, Collection<String> candidates) {
    String hint = hint(typed, candidates);
    return hint.isEmpty() && !candidates.isEmpty()
        ? "; use one of " + String.join(", ", candidates)
        : hint;
  }

  /** A caller's text, made short and safe for one line of a message. */
  public static String quote(String text) {
    boolean cut = text.codePointCount(0, text.length()) > LONGEST_QUOTE;
    return "\""
        + printable(
            cut ? text.substring(0, text.offsetByCodePoints(0, LONGEST_QUOTE)) + "..." : text)
        + "\"";
  }

  /** Spells out the characters that a terminal would obey or hide. */
  public static String printable(String text) {
    StringBuilder shown = new StringBuilder();
    text.codePoints()
        .forEach(
            c -> {
              int type = Character.getType(c);
              boolean hidden =
                  type == Character.CONTROL
                      || type == Character.FORMAT
                      || type == Character.SURROGATE
                      || (c != ' ' && Character.isSpaceChar(c));
              shown.append(hidden ? String.format("\\u%04x", c) : Character.toString(c));
            });
    return shown.toString();
  }

  /**
   * Edits between two words, where swapping neighbours counts as one; or {@code enough} if there
   * are as many. Only pairs of beginnings whose lengths differ by less can lead to fewer.
   */
  private static int distance(String a, String b, int enough) {
    int[][] rows = new int[3][b.length() + 1];
    for (int i = 0; i <= a.length(); i++) {
      int[] row = rows[i % 3];
      int[] above = rows[(i + 2) % 3];
      Arrays.fill(row, enough);
      int fewest = enough;
      for (int j = Math.max(0, i - enough); j <= Math.min(b.length(), i + enough); j++) {
        int edits = i + j;
        if (i > 0 && j > 0) {
          int replace = above[j - 1] + (a.charAt(i - 1) == b.charAt(j - 1) ? 0 : 1);
          edits = Math.min(replace, 1 + Math.min(above[j], row[j - 1]));
        }
        if (i > 1
            && j > 1
            && a.charAt(i - 1) == b.charAt(j - 2)
            && a.charAt(i - 2) == b.charAt(j - 1)) {
          edits = Math.min(edits, rows[(i + 1) % 3][j - 2] + 1);
        }
        row[j] = Math.min(edits, enough);
        fewest = Math.min(fewest, edits);
      }
      if (fewest == enough) {
        return enough;
      }
    }
    return rows[a.length() % 3][b.length()];
  }
}
