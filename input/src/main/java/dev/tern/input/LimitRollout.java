package dev.tern.input;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.config.Command;
import dev.tern.config.Limits;
import dev.tern.node.Member;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/**
 * Puts {@link Limits#RULES_PER_CHANGE} into effect, by a command in the log. Release 0.1.0 stops at
 * that command, so the leader waits until every other member's {@code /status} says that it can
 * apply it. One thread calls {@link #advance}.
 */
final class LimitRollout {
  private static final Logger LOG = LoggerFactory.getLogger(LimitRollout.class);

  private final List<Member> inputs;
  private final Function<Member, CompletableFuture<Optional<JsonNode>>> probe;
  private final Function<Command, CompletableFuture<?>> submit;
  private CompletableFuture<?> underWay = completedFuture(true);
  private volatile List<String> awaited = List.of();

  LimitRollout(
      List<Member> inputs,
      Function<Member, CompletableFuture<Optional<JsonNode>>> probe,
      Function<Command, CompletableFuture<?>> submit) {
    this.inputs = inputs;
    this.probe = probe;
    this.submit = submit;
  }

  /** Makes an attempt, if one is needed and none is under way. */
  void advance(Monitor.Own own, List<String> members) {
    if (own.rulesPerChange() == null
        && own.ready()
        && !members.isEmpty()
        && own.state().equals("leader")
        && underWay.isDone()) {
      List<String> others = members.stream().filter(name -> !name.equals(own.leader())).toList();
      var able = others.stream().map(this::canApply).toList();
      underWay =
          CompletableFuture.allOf(able.toArray(CompletableFuture[]::new))
              .thenApply(
                  _ ->
                      others.stream()
                          .filter(name -> !able.get(others.indexOf(name)).join())
                          .toList())
              .thenCompose(this::limitUnless);
    }
  }

  private CompletableFuture<Boolean> canApply(String name) {
    return inputs.stream()
        .filter(member -> member.name().equals(name))
        .findAny()
        .map(probe)
        .orElse(completedFuture(Optional.empty()))
        .thenApply(
            status ->
                status.isPresent() && status.get().path("commands").asInt(1) >= Command.VERSION);
  }

  private CompletableFuture<?> limitUnless(List<String> unable) {
    if (unable.isEmpty()) {
      return submit.apply(new Command.LimitRules(Limits.RULES_PER_CHANGE));
    }
    if (!unable.equals(awaited)) {
      LOG.info("the limit on a change's rules waits for {}: not heard, or not upgraded", unable);
      awaited = unable;
    }
    return completedFuture(false);
  }
}
