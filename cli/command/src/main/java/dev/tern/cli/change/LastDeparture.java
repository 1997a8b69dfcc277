package dev.tern.cli.change;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.client.Answer;
import dev.tern.client.TernClient;
import java.net.URLEncoder;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Finds, in an empty switch's events, the last change that moved ports away. */
record LastDeparture(TernClient client, String switchName) {
  /** That change's ports which could be up on another switch. None, if it has left the history. */
  List<ObjectNode> boundPorts() {
    long lastGroup = 0;
    List<ObjectNode> last = List.of();
    String place = "from=" + oldestGroup();
    while (true) {
      JsonNode page = events("resources=true&wait=500ms&" + place).orThrow().json();
      if (page.path("events").isEmpty()) {
        return last.stream().filter(op -> op.at("/resource/enabled").asBoolean(true)).toList();
      }
      for (JsonNode event : page.path("events")) {
        List<ObjectNode> moved =
            event
                .path("ops")
                .valueStream()
                .filter(op -> op.path("resource").has("switch"))
                .map(ObjectNode.class::cast)
                .toList();
        if (!moved.isEmpty() && event.path("group").asLong() >= lastGroup) {
          lastGroup = event.path("group").asLong();
          last = moved;
        }
      }
      place = "cursor=" + URLEncoder.encode(page.path("cursor").asString(), UTF_8);
    }
  }

  /**
   * A busy cluster's history moves on meanwhile, so this leaves out the first tenth of a full one.
   */
  private long oldestGroup() {
    long next = client.get("/v1/status").path("committed").asLong() + 1;
    long lost = 0;
    long kept = next;
    while (kept - lost > 1) {
      long middle = lost + (kept - lost) / 2;
      if (events("limit=1&from=" + middle).status() == 410) {
        lost = middle;
      } else {
        kept = middle;
      }
    }
    return lost == 0 ? kept : kept + (next - kept) / 10;
  }

  private Answer events(String query) {
    String path = "/v1/events?switch=" + URLEncoder.encode(switchName, UTF_8) + "&" + query;
    return client.send("GET", path, null, "");
  }
}
