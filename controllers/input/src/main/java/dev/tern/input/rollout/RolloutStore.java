package dev.tern.input.rollout;

import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import dev.tern.input.http.Call;
import dev.tern.input.replica.Configuration;
import dev.tern.node.Feature;
import dev.tern.node.map.Rollout;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Where the last {@link Rollout} is kept: in the log, or in memory while the feature level is too
 * low for that. Chassis nodes then carry it from member to member, so it is lost only if all of
 * both layers stop at once. Thread-safe.
 */
final class RolloutStore {
  private static final long TAKEN_SECONDS = 2;

  private final Configuration configuration;
  private @Nullable Rollout held;

  /** Completes once a chassis node has {@link #held}, or a later one. */
  private CompletableFuture<Boolean> shared = CompletableFuture.completedFuture(true);

  RolloutStore(Configuration configuration) {
    this.configuration = configuration;
  }

  private boolean logs() {
    return configuration.levels().has(Feature.LOGGED_ROLLOUTS);
  }

  synchronized @Nullable Rollout get() {
    Rollout logged = configuration.rollout();
    return held == null || (logged != null && !held.newerThan(logged)) ? logged : held;
  }

  /** A chassis node has this one. It may also be one that the log has lost, as by a restore. */
  synchronized void taken(Rollout theirs) {
    if (held == null || !held.newerThan(theirs)) {
      shared.complete(theirs.equals(held));
      held = theirs;
    }
  }

  /**
   * Says whether it was kept, which it is not if another came first.
   *
   * @param by the operator's call, if it is not the cluster's own step
   */
  CompletableFuture<Boolean> replace(@Nullable Rollout seen, Rollout next, @Nullable Call by) {
    if (!logs()) {
      return hold(next);
    }
    Command command =
        seen == null
            ? new Command.Roll(-1, 0, next)
            : new Command.Roll(seen.began(), seen.step(), next);
    return configuration
        .submit(by == null ? command : new Command.OnBehalf(by.caller(), null, command))
        .thenApply(
            result -> {
              if (result instanceof Result.Refused(Problem problem)
                  && problem.code() != Problem.Code.CONFLICT) {
                throw new Refusal(problem);
              }
              return result instanceof Result.Done;
            });
  }

  private synchronized CompletableFuture<Boolean> hold(Rollout next) {
    if (!next.newerThan(held)) {
      return CompletableFuture.completedFuture(false);
    }
    held = next;
    shared.complete(false);
    shared =
        new CompletableFuture<Boolean>().completeOnTimeout(false, TAKEN_SECONDS, TimeUnit.SECONDS);
    return shared;
  }
}
