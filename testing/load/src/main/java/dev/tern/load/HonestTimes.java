package dev.tern.load;

import java.util.Locale;
import java.util.Map;

/**
 * What {@link HonestTenants} saw, from first sending to the answer "installed".
 *
 * @param jobSeconds each job of {@link HeavyWork} as a whole
 * @param refusals how many 429s they got
 */
public record HonestTimes(
    Map<String, Double> jobSeconds, Map<String, Latency> changes, long refusals) {
  static String revocation(String where) {
    return "revoke, " + where + " switches";
  }

  static String grant(String where) {
    return "grant, " + where + " switches";
  }

  public double worstMs() {
    return changes.values().stream().mapToDouble(Latency::worstMs).max().orElse(0);
  }

  public String text() {
    var text = new StringBuilder(Latency.HEADING).append('\n');
    changes.forEach((label, time) -> text.append(time.row(label)).append('\n'));
    return text.toString();
  }

  /** The jobs and the revocations, as clauses that each end with a semicolon. */
  public String summary() {
    var text = new StringBuilder();
    jobSeconds.forEach((job, s) -> text.append(String.format(Locale.ROOT, "%s %.2f s; ", job, s)));
    for (String where : new String[] {"other", "same"}) {
      Latency time = changes.get(revocation(where));
      if (time != null) {
        text.append(
            String.format(
                Locale.ROOT, "revocation on %s switches worst %.2f ms; ", where, time.worstMs()));
      }
    }
    return text.append(refusals).append(" 429s to waiting clients; ").toString();
  }
}
