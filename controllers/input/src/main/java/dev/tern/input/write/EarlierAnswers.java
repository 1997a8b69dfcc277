package dev.tern.input.write;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Levels;
import dev.tern.config.command.Result;
import dev.tern.config.field.Problem;
import dev.tern.config.schema.Operation;
import dev.tern.input.http.Call;
import dev.tern.input.http.Workers;
import dev.tern.input.replica.Configuration;
import dev.tern.node.Feature;
import dev.tern.node.FeatureLevel;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Asks the log for the answer that a change's idempotency key has, and never applies the change.
 */
record EarlierAnswers(Configuration configuration, Workers workers) {
  /** The log gives this refusal if the key has no answer, and keeps none that is temporary. */
  private static final Problem NONE =
      new Problem(Problem.Code.OVERLOADED, "the key is unused", Problem.NO_OP, null, null);

  CompletableFuture<Optional<Result>> to(Call call, Change change) {
    return change.idempotencyKey() == null
        ? completedFuture(Optional.empty())
        : ask(call, change)
            .thenCompose(
                result ->
                    switch (result) {
                      case Result.Refused(Problem problem) when problem.temporary() ->
                          completedFuture(Optional.empty());
                      case Result.Refused(Problem problem)
                          when problem.code() == Problem.Code.KEY_REUSED ->
                          atLowerLevels(call, change, result).thenApply(Optional::of);
                      default -> completedFuture(Optional.of(result));
                    });
  }

  /**
   * The same for a revert, whose operations do not count. If the key has no answer, it gets this
   * refusal, unless another try or another member may do better.
   */
  CompletableFuture<Optional<Result>> to(Call call, Command.Revert revert, Problem refusal) {
    boolean lasts = refusal.lasts() && refusal.code() != Problem.Code.GONE;
    return call.idempotencyKey() == null || !configuration.levels().has(Feature.REVERTS)
        ? completedFuture(Optional.empty())
        : ask(call, new Command.Refuse(lasts ? refusal : NONE, revert))
            .thenApply(
                result ->
                    result instanceof Result.Refused(Problem problem) && problem.temporary()
                        ? Optional.empty()
                        : Optional.of(result));
  }

  /**
   * A lower feature level saves a request without what it ignores, and remembers it so.
   *
   * @param reused the refusal of the key, which stands unless the change was answered at such a
   *     level
   */
  CompletableFuture<Result> atLowerLevels(Call call, Change change, Result reused) {
    return below(configuration.levels().current(), change.ops(), call, change, reused);
  }

  private CompletableFuture<Result> below(
      int level, List<Operation> tried, Call call, Change change, Result reused) {
    if (level <= FeatureLevel.FIRST) {
      return completedFuture(reused);
    }
    List<Operation> ops = Levels.fit(level - 1, tried);
    if (ops.equals(tried)) {
      return below(level - 1, tried, call, change, reused);
    }
    return ask(call, new Change(ops, change.idempotencyKey()))
        .thenCompose(
            result ->
                isFromBelow(level, result)
                    ? completedFuture(result)
                    : below(level - 1, ops, call, change, reused));
  }

  /** A refusal has no group. It counts if the cluster ever was below the level. */
  private boolean isFromBelow(int level, Result result) {
    return switch (result) {
      case Result.Accepted saved -> configuration.levels().at(saved.group()) < level;
      case Result.Refused(Problem problem) ->
          !problem.temporary()
              && problem.code() != Problem.Code.KEY_REUSED
              && configuration.levels().at(1) < level;
      default -> false;
    };
  }

  private CompletableFuture<Result> ask(Call call, Change change) {
    return ask(call, new Command.Refuse(NONE, Submitter.command(call, change)));
  }

  private CompletableFuture<Result> ask(Call call, Command.Refuse command) {
    return configuration.submit(command).thenApplyAsync(result -> result, workers.bulk(call));
  }
}
