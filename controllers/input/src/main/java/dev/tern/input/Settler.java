package dev.tern.input;

import dev.tern.config.Command;
import dev.tern.config.Result;
import dev.tern.confirm.Installs;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Records in the log how far the switches have confirmed, which frees numbers and tombstones for
 * reuse. What it records stays true for ever, so any node may do so, late or twice.
 */
final class Settler {
  private final Installs installs;
  private final Configuration configuration;
  private CompletableFuture<?> underWay = CompletableFuture.completedFuture(true);
  private volatile Command.@Nullable Settle recorded;

  Settler(Installs installs, Configuration configuration) {
    this.installs = installs;
    this.configuration = configuration;
  }

  /** Records the progress, if there is any. Callers share an attempt, which never fails. */
  synchronized CompletableFuture<?> settle() {
    if (underWay.isDone()) {
      var progress = new CompletableFuture<Command.Settle>();
      installs.settled(
          known -> progress.complete(new Command.Settle(known.group(), known.lagging())));
      underWay = progress.thenCompose(this::record).exceptionally(_ -> false);
    }
    return underWay;
  }

  private CompletableFuture<Boolean> record(Command.Settle progress) {
    if (progress.group() == 0 || progress.equals(recorded)) {
      return CompletableFuture.completedFuture(false);
    }
    return configuration
        .submit(progress)
        .thenApply(
            result -> {
              recorded = progress;
              return result instanceof Result.Done;
            });
  }
}
