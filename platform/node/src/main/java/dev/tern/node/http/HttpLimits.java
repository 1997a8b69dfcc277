package dev.tern.node.http;

import dev.tern.node.Tunable;
import dev.tern.node.Tuning;
import java.time.Duration;

/**
 * What an HTTP server accepts.
 *
 * @param headBytes the most in a request line, and in the headers
 * @param roomBytes the size of the {@link RequestMemory}
 * @param idle the longest that a client may take to start a request, or to finish one
 */
public record HttpLimits(
    int threads, int connections, int headBytes, int bodyBytes, long roomBytes, Duration idle) {

  /** For a server that has only the {@link AdminRoutes}. */
  public static final HttpLimits ADMIN =
      new HttpLimits(1, 256, 16 << 10, 1 << 10, 32 << 20, Duration.ofMinutes(2));

  /** For the API. */
  public static HttpLimits api(Tuning tuning) {
    return new HttpLimits(
        tuning.getInt(Tunable.HTTP_THREADS),
        tuning.getInt(Tunable.HTTP_CONNECTIONS),
        16 << 10,
        8 << 20,
        Math.clamp(Runtime.getRuntime().maxMemory() / 4, 16 << 20, 128 << 20),
        Duration.ofSeconds(tuning.get(Tunable.HTTP_IDLE_SECONDS)));
  }
}
