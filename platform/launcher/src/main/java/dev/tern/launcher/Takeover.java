package dev.tern.launcher;

import dev.tern.client.TernClient;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** The check that a new tier of controllers passes before the old one is retired. */
final class Takeover {
  private static final Duration TAKEOVER_LIMIT = Duration.ofMinutes(2);

  private static final Pattern UNWRITTEN =
      Pattern.compile(Startup.UNFILLED + "|waiting|refused a bundle|holds the rules of an older");

  private Takeover() {}

  /**
   * The switches that lag already, and need not be written. After an attempt that has left its
   * tier, a running switch may lag just because that tier failed, so it must be.
   */
  static Set<String> excused(LocalCluster cluster, TernClient client) {
    if (!Resize.hasOldTier(cluster)) {
      return lagging(client);
    }
    Set<String> awake =
        Processes.running(cluster.nodes(Role.SWITCH)).stream()
            .filter(node -> !Processes.paused(node))
            .map(Node::name)
            .collect(Collectors.toSet());
    return excusedAgain(client.get("/v1/status"), awake);
  }

  static Set<String> excusedAgain(JsonNode status, Set<String> awake) {
    return status
        .path("lagging_switches")
        .valueStream()
        .filter(
            each ->
                !awake.contains(each.path("name").asString())
                    || !UNWRITTEN.matcher(each.path("reason").asString()).lookingAt())
        .map(each -> each.path("name").asString())
        .collect(Collectors.toSet());
  }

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
