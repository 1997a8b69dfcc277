package dev.tern.input.health;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/**
 * The other input controllers.
 *
 * @param ask asks each for its {@link Monitor.Own}
 */
public record OtherMembers(Supplier<List<CompletableFuture<Optional<JsonNode>>>> ask) {
  /** The first yes decides, so a dead member delays nothing. */
  CompletableFuture<Boolean> anyReady(Predicate<JsonNode> test) {
    var yes = new CompletableFuture<Boolean>();
    CompletableFuture<?>[] answers =
        ask.get().stream()
            .map(
                asked ->
                    asked.thenAccept(
                        own ->
                            own.filter(it -> it.path("ready").asBoolean(false))
                                .filter(test)
                                .ifPresent(_ -> yes.complete(true))))
            .toArray(CompletableFuture[]::new);
    var _ = CompletableFuture.allOf(answers).whenComplete((_, _) -> yes.complete(false));
    return yes;
  }
}
