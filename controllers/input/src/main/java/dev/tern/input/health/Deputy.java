package dev.tern.input.health;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.node.Member;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Says whether this member should do the duties that rest on the chassis controllers' reports. They
 * are the leader's, unless that does not hear every shard. Each is conditional or can be repeated,
 * so any number of members may step in.
 *
 * @param leader gives the leader's name, if there is one
 * @param probe asks a controller for its {@link Monitor.Own}
 */
public record Deputy(
    String name,
    Supplier<List<Member>> inputs,
    Supplier<@Nullable String> leader,
    Function<Member, CompletableFuture<Optional<JsonNode>>> probe) {

  /** A follower asks the leader, so call it only when there is something to do. */
  public CompletableFuture<?> ifOnDuty(Supplier<CompletableFuture<?>> duty) {
    return onDuty()
        .thenCompose(ours -> ours ? duty.get().thenApply(_ -> true) : completedFuture(false));
  }

  private CompletableFuture<Boolean> onDuty() {
    String leading = leader.get();
    if (leading == null || leading.equals(name)) {
      return completedFuture(leading != null);
    }
    return inputs.get().stream()
        .filter(member -> member.name().equals(leading))
        .findFirst()
        .map(probe)
        .orElse(completedFuture(Optional.empty()))
        .thenApply(status -> status.map(own -> own.path("deaf").asBoolean(false)).orElse(true));
  }
}
