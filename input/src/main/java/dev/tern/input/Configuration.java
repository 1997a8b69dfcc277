package dev.tern.input;

import dev.tern.config.Access;
import dev.tern.config.Caller;
import dev.tern.config.Command;
import dev.tern.config.ConfigMachine;
import dev.tern.config.Levels;
import dev.tern.config.Refusal;
import dev.tern.config.Result;
import dev.tern.consensus.Outcome;
import dev.tern.consensus.RefusedException;
import dev.tern.consensus.ReplicatedLog;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The replicated configuration, as any thread may use it. Futures complete on the apply thread,
 * which every change waits for: move anything slow to another.
 */
final class Configuration {
  private final ConfigMachine machine;
  private final ReplicatedLog<Result> log;

  Configuration(ConfigMachine machine, ReplicatedLog<Result> log) {
    this.machine = machine;
    this.log = log;
  }

  /** Who the caller is as far as this node has applied the log, or null. */
  @Nullable Access accessOf(Caller caller) {
    return machine.accessOf(caller);
  }

  /** The limit that is in effect as far as this node has applied the log, or null. */
  @Nullable Long rulesPerChange() {
    return machine.rulesPerChange();
  }

  /** The feature level as far as this node has applied the log. It never falls. */
  Levels levels() {
    return machine.levels();
  }

  long cluster() {
    return machine.appliedLog().cluster();
  }

  /** Whether the log takes commands here just now. */
  boolean ready() {
    return log.ready();
  }

  /** Completes once this node has applied every change that was acknowledged before the call. */
  CompletableFuture<Void> caughtUp() {
    return log.readBarrier();
  }

  /** Runs a query that sees every acknowledged change. */
  <T> CompletableFuture<T> read(Function<ConfigMachine, T> query) {
    return caughtUp().thenCompose(_ -> peek(query));
  }

  /** Runs a query on whatever this node has applied. */
  <T> CompletableFuture<T> peek(Function<ConfigMachine, T> query) {
    return CompletableFuture.supplyAsync(() -> query.apply(machine), log.applyThread());
  }

  /**
   * Saves and applies a command. It fails if the log refused it or its fate is unknown. One that is
   * past the feature level never enters the log, where it would stop an older member.
   */
  CompletableFuture<Result> submit(Command command) {
    try {
      command.require(levels());
    } catch (Refusal _) {
      return caughtUp().thenRun(() -> command.require(levels())).thenCompose(_ -> propose(command));
    }
    return propose(command);
  }

  private CompletableFuture<Result> propose(Command command) {
    byte[] encoded = command.encode();
    if (encoded.length > ReplicatedLog.MAX_COMMAND_BYTES) {
      throw new ApiException(413, "the change is too large to save; split it");
    }
    var result = new CompletableFuture<Result>();
    log.propose(
        encoded,
        outcome -> {
          switch (outcome) {
            case Outcome.Applied(Result applied) -> result.complete(applied);
            case Outcome.Refused(var refusal) ->
                result.completeExceptionally(new RefusedException(refusal));
            case Outcome.Unknown(String reason) ->
                result.completeExceptionally(
                    new ApiException(
                        504,
                        "the outcome is unknown ("
                            + reason
                            + "); retry with the same Idempotency-Key"));
          }
        });
    return result;
  }
}
