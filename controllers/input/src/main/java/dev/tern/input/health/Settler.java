package dev.tern.input.health;

import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.field.Problem;
import dev.tern.confirm.tier.Settled;
import dev.tern.input.replica.Configuration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Records in the log how far the switches have confirmed, which frees numbers and tombstones for
 * reuse. What it records stays true for ever, so any node may do so, late or twice.
 */
public final class Settler {
  private final Consumer<Consumer<Settled>> source;
  private final Configuration configuration;
  private final BooleanSupplier outOfTouch;
  private CompletableFuture<Settled> asked =
      CompletableFuture.completedFuture(new Settled(0, List.of()));
  private CompletableFuture<?> underWay = CompletableFuture.completedFuture(true);
  private volatile Command.@Nullable Settle recorded;

  /** The source answers each question once, with what the chassis controllers have reported. */
  public Settler(
      Consumer<Consumer<Settled>> source, Configuration configuration, BooleanSupplier outOfTouch) {
    this.outOfTouch = outOfTouch;
    this.source = source;
    this.configuration = configuration;
  }

  /** Records the progress, if there is any. Callers share an attempt, which never fails. */
  public synchronized CompletableFuture<?> settle() {
    if (underWay.isDone()) {
      underWay = progress().thenCompose(this::record).exceptionally(_ -> false);
    }
    return underWay;
  }

  /**
   * Records the progress only if that may end the refusal, and tells whether it may. A switch that
   * stays away then costs the log nothing for each change that it holds up.
   */
  public CompletableFuture<Boolean> settleFor(Problem refusal) {
    return progress()
        .thenCompose(
            known ->
                lags(known, refusal.awaited())
                    ? CompletableFuture.completedFuture(false)
                    : settle().thenApply(_ -> true));
  }

  private static boolean lags(Settled known, int awaited) {
    return awaited == Problem.EVERY_SWITCH
        ? !known.lagging().isEmpty()
        : known.lagging().contains(awaited);
  }

  private synchronized CompletableFuture<Settled> progress() {
    if (asked.isDone()) {
      asked = new CompletableFuture<>();
      source.accept(asked::complete);
    }
    return asked;
  }

  /** Shards that only this member misses are left to those that hear them. */
  private CompletableFuture<Boolean> record(Settled known) {
    if (known.away().isEmpty()) {
      return record(new Command.Settle(known.group(), known.lagging(), known.confirmed()));
    }
    return outOfTouch.getAsBoolean()
        ? CompletableFuture.completedFuture(false)
        : configuration.peek(machine -> machine.settling(known)).thenCompose(this::record);
  }

  private CompletableFuture<Boolean> record(Command.Settle known) {
    Command.Settle progress =
        configuration.levels().current() < known.level()
            ? new Command.Settle(known.group(), known.lagging())
            : known;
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
