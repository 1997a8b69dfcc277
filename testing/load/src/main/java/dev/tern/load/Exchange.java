package dev.tern.load;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One line of the client record: a request, and everything that came back from each node it was
 * sent to. Times are wall-clock microseconds.
 *
 * @param key a change's idempotency key; a read has none
 * @param body a change's JSON
 */
public record Exchange(
    String path,
    @Nullable String key,
    @Nullable String body,
    String tenant,
    long scheduledUs,
    List<Attempt> attempts) {

  /**
   * One sending.
   *
   * @param status the HTTP status, or {@link #NO_ANSWER} with the reason as {@code answer}
   */
  public record Attempt(int node, long sentUs, long answeredUs, int status, String answer) {
    public static final int NO_ANSWER = 0;

    /** Whether the request may or may not have taken effect. */
    public boolean outcomeUnknown() {
      return status == NO_ANSWER || (status >= 500 && status != 503);
    }

    /** Whether the cluster turned the request away for now, without looking at it. */
    public boolean turnedAway() {
      return status == 429 || status == 503;
    }
  }
}
