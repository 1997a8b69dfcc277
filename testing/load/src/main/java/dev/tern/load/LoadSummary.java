package dev.tern.load;

import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one generator saw of its measured changes. Times run from the scheduled send.
 *
 * @param statuses how many attempts got each HTTP status
 * @param answer until the first 200; with {@code --wait}, that is the install time on one clock
 * @param sendLag until the first sending: the generator's own delay, and waits for an earlier
 *     change to the same resource
 * @param refusal from each sending until its 429
 */
public record LoadSummary(
    long changes,
    long saved,
    double perSecond,
    long retried,
    long reads,
    Map<String, Long> statuses,
    Latency answer,
    Latency sendLag,
    Latency refusal,
    @Nullable String firstFailure) {

  public String text() {
    return String.format(
            Locale.ROOT,
            "%,d changes measured (%,.0f/s): %,d saved, %,d sent more than once; answers %s%n",
            changes,
            perSecond,
            saved,
            retried,
            statuses)
        + (firstFailure == null ? "" : "first change not saved: " + firstFailure + "\n")
        + String.join("\n", Latency.HEADING, answer.row("answer"), sendLag.row("send lag"), "")
        + (refusal.count() == 0 ? "" : refusal.row("refusal") + "\n");
  }
}
