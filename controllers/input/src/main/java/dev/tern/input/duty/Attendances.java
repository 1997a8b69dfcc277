package dev.tern.input.duty;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.input.health.ClusterHealth;
import dev.tern.node.Json;
import dev.tern.node.map.Attendance;
import dev.tern.node.map.MapDesk;
import dev.tern.node.map.ShardMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What the input controllers together know of each logical and chassis controller. One member
 * cannot tell a node's absence from a cut of its own.
 *
 * @param members the names of all that vote, whether or not they are in touch
 */
public record Attendances(ClusterHealth health, MapDesk desk, Supplier<List<String>> members) {
  /** For operators. */
  private static final String SILENCES = "last_heard_ms";

  private static final String ATTENDANCE = "attendance";

  /** Adds what the desk knows to this member's {@code /status}, for the others. */
  public static ObjectNode tell(MapDesk desk, ObjectNode status) {
    Map<String, Attendance> known = desk.attendances();
    ObjectNode silences = status.putObject(SILENCES);
    known.forEach((name, seen) -> silences.put(name, seen.silentNanos() / 1_000_000));
    return status.set(ATTENDANCE, Json.MAPPER.valueToTree(known));
  }

  /** Whether another member might know better of some node. */
  boolean inDoubt(ShardMap map) {
    return !map.nodes().stream().allMatch(it -> desk.attendance(it.name()).proven());
  }

  /** Gives nothing if there is a doubt, and most members do not answer. */
  public CompletableFuture<Optional<Function<String, Attendance>>> ask(ShardMap map) {
    if (!inDoubt(map)) {
      return completedFuture(Optional.of(merged(map, List.of())));
    }
    List<String> voters = members.get();
    var asked =
        voters.stream()
            .filter(peer -> !peer.equals(health.controllers().self()))
            .map(health::statusOf)
            .toList();
    return CompletableFuture.allOf(asked.toArray(CompletableFuture[]::new))
        .thenApply(
            _ ->
                Optional.of(asked.stream().flatMap(it -> it.join().stream()).toList())
                    .filter(answers -> 2 * (asked.size() - answers.size()) < voters.size())
                    .map(answers -> merged(map, answers)));
  }

  private Function<String, Attendance> merged(ShardMap map, List<JsonNode> answers) {
    Map<String, Attendance> known = new HashMap<>(desk.attendances());
    for (JsonNode status : answers) {
      for (ShardMap.Node node : map.nodes()) {
        said(status, node.name()).ifPresent(it -> known.merge(node.name(), it, Attendance::and));
      }
    }
    return name -> known.containsKey(name) ? known.get(name) : desk.attendance(name);
  }

  private static Optional<Attendance> said(JsonNode status, String node) {
    return status
        .path(ATTENDANCE)
        .optional(node)
        .map(it -> Json.MAPPER.treeToValue(it, Attendance.class));
  }
}
