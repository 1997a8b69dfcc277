package dev.tern.node.http;

import dev.tern.node.Tuning;
import java.time.Duration;

/**
 * What an HTTP server accepts.
 *
 * @param headBytes the most in a request line, and in the headers
 * @param bufferedBytes the most in all long bodies that are being read or handled
 * @param idle the longest that a client may take to start a request, or to finish one
 */
public record HttpLimits(
    int threads, int connections, int headBytes, int bodyBytes, long bufferedBytes, Duration idle) {

  /** For a server that has only the {@link AdminRoutes}. */
  public static final HttpLimits ADMIN =
      new HttpLimits(1, 256, 16 << 10, 1 << 10, 1 << 20, Duration.ofMinutes(2));

  /** For the API. */
  public static HttpLimits api(Tuning tuning) {
    int threads = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);
    return new HttpLimits(
        (int) tuning.get("http_threads", threads),
        (int) tuning.get("http_connections", 16_384),
        16 << 10,
        8 << 20,
        128 << 20,
        Duration.ofSeconds(tuning.get("http_idle_seconds", 120)));
  }
}
