package dev.tern.node.http;

import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The header with which a write says how long it is good. A try that a proxy has held for longer
 * may have a twin whose idempotency key is forgotten. The refusal gives this server's time, so that
 * a client whose clock differs can try again.
 */
public final class NotAfter {
  public static final String HEADER = "Tern-Not-After";
  public static final String PROBLEM = "late";

  private NotAfter() {}

  /** The answer to a write that must not be looked at, or null. */
  public static @Nullable Response refusal(Request request) {
    String key = request.header(RepeatedKey.HEADER);
    Instant since = key == null ? null : RepeatedKey.parse(key).since();
    Response forgotten =
        since == null
            ? null
            : ifPast(since.plus(RepeatedKey.LIFE), "its key may have been forgotten");
    String given = request.header(HEADER);
    if (forgotten != null || given == null) {
      return forgotten;
    }
    try {
      return ifPast(Instant.parse(given.strip()), "its " + HEADER);
    } catch (DateTimeParseException _) {
      return Response.problem(400, HEADER + ": expected a time such as 2030-01-31T12:00:00Z");
    }
  }

  private static @Nullable Response ifPast(Instant end, String what) {
    Instant now = Instant.now();
    return now.isAfter(end)
        ? Response.problem(
            408,
            "the request arrived after " + what + ", by this controller's clock",
            Map.of("type", "urn:tern:problem:" + PROBLEM, "now", now.toString()))
        : null;
  }
}
