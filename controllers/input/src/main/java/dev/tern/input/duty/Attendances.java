package dev.tern.input.duty;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.input.health.ClusterHealth;
import dev.tern.input.health.PeerStatus;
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

/**
 * What the input controllers together know of each logical and chassis controller. One member
 * cannot tell a node's absence from a cut of its own.
 *
 * @param members the names of all that vote, whether or not they are in touch
 */
public record Attendances(ClusterHealth health, MapDesk desk, Supplier<List<String>> members) {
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

  private Function<String, Attendance> merged(ShardMap map, List<PeerStatus> answers) {
    Map<String, Attendance> known = new HashMap<>(desk.attendances());
    for (PeerStatus status : answers) {
      for (ShardMap.Node node : map.nodes()) {
        Optional.ofNullable(status.attendance().get(node.name()))
            .ifPresent(it -> known.merge(node.name(), it, Attendance::and));
      }
    }
    return name -> known.containsKey(name) ? known.get(name) : desk.attendance(name);
  }
}
