package dev.tern.input.waits;

import dev.tern.confirm.tier.Absences;
import dev.tern.input.health.ClusterHealth;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/**
 * Reads from the other members' {@code /status} which chassis controllers they hear.
 *
 * @param members the names of the input controllers that vote
 */
public record ChassisInquiry(ClusterHealth health, Supplier<List<String>> members)
    implements Absences.Inquiry {
  public static final String FIELD = "hears_chassis";

  @Override
  public void ask(Consumer<Optional<Set<String>>> answer) {
    List<String> voters = members.get();
    List<CompletableFuture<Optional<JsonNode>>> asked =
        voters.stream()
            .filter(name -> !name.equals(health.controllers().self()))
            .map(health::statusOf)
            .toList();
    var _ =
        CompletableFuture.allOf(asked.toArray(CompletableFuture[]::new))
            .thenApply(_ -> asked.stream().flatMap(each -> each.join().stream()).toList())
            .thenAccept(said -> answer.accept(heardBy(said, voters.size())));
  }

  private static Optional<Set<String>> heardBy(List<JsonNode> others, int voters) {
    long sure =
        1
            + others.stream()
                .filter(it -> it.has(FIELD) && it.path("ready").asBoolean(false))
                .count();
    return voters == 0 || 2 * sure <= voters
        ? Optional.empty()
        : Optional.of(
            others.stream()
                .flatMap(it -> it.path(FIELD).valueStream())
                .map(JsonNode::asString)
                .collect(Collectors.toSet()));
  }
}
