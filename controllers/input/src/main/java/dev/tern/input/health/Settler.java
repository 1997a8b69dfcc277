package dev.tern.input.health;

import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.confirm.Installs;
import dev.tern.confirm.tier.Settled;
import dev.tern.input.replica.Configuration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Records in the log how far the switches have confirmed, which frees numbers and tombstones for
 * reuse. What it records stays true for ever, so any node may do so, late or twice.
 */
public final class Settler {
  private final Installs installs;
  private final Configuration configuration;
  private final BooleanSupplier outOfTouch;
  private CompletableFuture<?> underWay = CompletableFuture.completedFuture(true);
  private volatile Command.@Nullable Settle recorded;

  public Settler(Installs installs, Configuration configuration, BooleanSupplier outOfTouch) {
    this.outOfTouch = outOfTouch;
    this.installs = installs;
    this.configuration = configuration;
  }

  /** Records the progress, if there is any. Callers share an attempt, which never fails. */
  public synchronized CompletableFuture<?> settle() {
    if (underWay.isDone()) {
      var progress = new CompletableFuture<Settled>();
      installs.settled(progress::complete);
      underWay = progress.thenCompose(this::record).exceptionally(_ -> false);
    }
    return underWay;
  }

  /** Shards that only this member misses are left to those that hear them. */
  private CompletableFuture<Boolean> record(Settled known) {
    if (known.away().isEmpty()) {
      return record(new Command.Settle(known.group(), known.lagging()));
    }
    return outOfTouch.getAsBoolean()
        ? CompletableFuture.completedFuture(false)
        : configuration.peek(machine -> machine.settling(known)).thenCompose(this::record);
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
