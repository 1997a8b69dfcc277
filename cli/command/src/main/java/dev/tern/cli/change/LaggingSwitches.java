package dev.tern.cli.change;

import dev.tern.client.TernClient;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** The switches that the cluster's status reports as behind. */
final class LaggingSwitches {
  private LaggingSwitches() {}

  static List<JsonNode> of(TernClient client) {
    return client.get("/v1/status").path("lagging_switches").valueStream().toList();
  }
}
