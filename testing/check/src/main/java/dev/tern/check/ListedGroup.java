package dev.tern.check;

import dev.tern.config.command.Change;
import dev.tern.config.parse.OperationParser;
import dev.tern.config.state.HistoryStarts.Start;
import dev.tern.load.ChangeId;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Json;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * One group of the committed order, parsed. Any thread can do that, unlike the replay.
 *
 * @param cluster 0 if release 0.2.0 listed the group
 * @param start null unless this is the start of a new history that the API has listed
 */
record ListedGroup(
    long number, long cluster, int featureLevel, List<Listed> changes, @Nullable Start start) {
  /**
   * One accepted change.
   *
   * @param id null unless the load generator made it
   * @param tenant that of its first operation; a generated change concerns no other
   * @param ops a hash of its operations' JSON
   */
  record Listed(Change change, @Nullable ChangeId id, String tenant, int ops) {}

  /** Reads a group as {@code GET /v1/groups} shows it. */
  static ListedGroup parse(String line) {
    JsonNode group = Json.MAPPER.readTree(line);
    return new ListedGroup(
        group.path("group").asLong(),
        HexFormat.fromHexDigitsToLong(group.path("cluster").asString("0")),
        group.path("feature_level").asInt(FeatureLevel.FIRST),
        group.path("changes").valueStream().map(ListedGroup::change).toList(),
        group.has("after") ? Json.MAPPER.treeToValue(group, Start.class) : null);
  }

  private static Listed change(JsonNode change) {
    JsonNode ops = change.path("ops");
    return new Listed(
        new Change(OperationParser.operations(ops), null),
        ChangeId.parse(change.path("idempotency_key").asString("")).orElse(null),
        ops.path(0).path("tenant").asString(ops.path(0).path("name").asString("")),
        ops.hashCode());
  }
}
