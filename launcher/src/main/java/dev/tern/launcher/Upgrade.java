package dev.tern.launcher;

import dev.tern.client.TernClient;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Moves a running cluster to this installation's release, while changes flow. The input controllers
 * restart in turn. Then a second tier takes the switches over from the first, as in a {@link
 * Resize}. If that fails both tiers stay, since each may hold some switches; run it again.
 */
public final class Upgrade {
  private static final Duration TAKEOVER_LIMIT = Duration.ofMinutes(5);

  private Upgrade() {}

  public static void run(LocalCluster cluster, Chaos chaos, Consumer<String> progress) {
    ClusterSpec spec = cluster.spec();
    Layout layout = cluster.layout();
    List<Node> nodes =
        cluster.nodes().stream()
            .map(node -> node.role() == Role.INPUT ? layout.withCurrentCommand(node) : node)
            .toList();
    cluster.update(manifest -> manifest.withNodes(nodes));
    chaos.roll(cluster.nodes(Role.INPUT));

    try (var client = new TernClient(cluster.access())) {
      Set<String> laggingBefore = lagging(client);
      List<Node> oldTier = Resize.lowerLayers(cluster);
      Resize.startTier(cluster, chaos, spec, Resize.newTier(cluster, spec));
      awaitTakeover(client, laggingBefore, new Progress(progress));
      Resize.finish(cluster, chaos, oldTier);
    }
  }

  /** A tier that has just loaded lists each switch as lagging until it has written it. */
  private static void awaitTakeover(TernClient client, Set<String> excused, Progress progress) {
    Set<String> left = lagging(client);
    left.removeAll(excused);
    boolean done =
        Waiting.until(
            TAKEOVER_LIMIT,
            () -> {
              left.retainAll(lagging(client));
              progress.sometimes(left.size() + " switches have yet to be taken over");
              return left.isEmpty();
            });
    if (!done) {
      throw new IllegalStateException(
          left.size()
              + " switches were not taken over; 'tern status' says why. Both tiers still run");
    }
  }

  private static Set<String> lagging(TernClient client) {
    return new HashSet<>(
        client.get("/v1/status").path("lagging_switches").findValuesAsString("name"));
  }
}
