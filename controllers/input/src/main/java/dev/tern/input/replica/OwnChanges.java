package dev.tern.input.replica;

import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.field.Problem;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Submits changes that Tern makes itself. No client hears of their refusal, so it is logged. The
 * task then rests, since every member pays for each attempt.
 */
public final class OwnChanges {
  private static final Logger LOG = LoggerFactory.getLogger(OwnChanges.class);
  private static final long REST_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Function<Command, CompletableFuture<Result>> log;
  private final LongSupplier nanoTime;
  private final Map<String, Long> refusedAt = new ConcurrentHashMap<>();

  public OwnChanges(Function<Command, CompletableFuture<Result>> log, LongSupplier nanoTime) {
    this.log = log;
    this.nanoTime = nanoTime;
  }

  public boolean resting(String task) {
    long now = nanoTime.getAsLong();
    refusedAt.values().removeIf(at -> now - at >= REST_NANOS);
    return refusedAt.containsKey(task);
  }

  /** A stale revision only means that somebody else wrote first. */
  public CompletableFuture<Void> submit(String task, Command command) {
    return log.apply(command)
        .thenAccept(
            result -> {
              if (result instanceof Result.Refused(Problem problem)
                  && problem.code() != Problem.Code.REVISION) {
                LOG.error("{} was refused: {}", task, problem.reason());
                refusedAt.put(task, nanoTime.getAsLong());
              }
            });
  }
}
