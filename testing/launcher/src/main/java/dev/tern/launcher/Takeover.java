package dev.tern.launcher;

import dev.tern.client.TernClient;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/** The check that a new tier of controllers passes before the old one is retired. */
final class Takeover {
  private static final Duration TAKEOVER_LIMIT = Duration.ofMinutes(2);

  private Takeover() {}

  /** A tier that has just loaded lists each switch as lagging until it has written it. */
  static void awaitWritten(TernClient client, Set<String> excused, ProgressNotes progress) {
    Set<String> left = lagging(client);
    left.removeAll(excused);
    boolean done =
        Waiting.until(
            TAKEOVER_LIMIT,
            () -> {
              left.retainAll(lagging(client));
              progress.sometimes(left.size() + " switches have yet to be written");
              return left.isEmpty();
            });
    if (!done) {
      throw new IllegalStateException(
          left.size()
              + " switches were not written; 'tern status' says why. Mend that, and run this again");
    }
  }

  static Set<String> lagging(TernClient client) {
    return new HashSet<>(
        client.get("/v1/status").path("lagging_switches").findValuesAsString("name"));
  }
}
