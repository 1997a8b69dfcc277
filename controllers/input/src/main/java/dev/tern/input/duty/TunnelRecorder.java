package dev.tern.input.duty;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.confirm.Installs;
import dev.tern.confirm.tier.Settled;
import dev.tern.input.clock.Duties;
import dev.tern.input.replica.Configuration;
import dev.tern.node.Feature;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Logs the tunnel addresses that a lost history's tables have named, which may be the only sign of
 * a switch. Any member that has heard of them does so.
 */
public final class TunnelRecorder {
  private final Configuration configuration;
  private final Installs installs;
  private CompletableFuture<Boolean> underWay = completedFuture(true);

  public TunnelRecorder(Configuration configuration, Installs installs) {
    this.configuration = configuration;
    this.installs = installs;
  }

  public void addTo(Duties duties) {
    duties.every(
        TimeUnit.MILLISECONDS.toNanos(250),
        () -> {
          if (underWay.isDone()) {
            underWay = record();
          }
        });
  }

  /**
   * As {@link Installs#settled}. A switch's confirmation may free addresses, so it counts only once
   * the log has what its table named.
   */
  public void settled(Consumer<Settled> answer) {
    installs.settled(
        known -> {
          var _ =
              record().thenAccept(done -> answer.accept(done ? known : new Settled(0, List.of())));
        });
  }

  /** Tells whether all that was heard is in the log, or has to wait for a level or a history. */
  private CompletableFuture<Boolean> record() {
    Map<Integer, Long> heard = installs.unloggedTunnels();
    if (heard.isEmpty()
        || configuration.historyBegan() == 0
        || !configuration.levels().has(Feature.UNKNOWN_SWITCHES)) {
      return completedFuture(true);
    }
    Map<Integer, Long> sent = Map.copyOf(heard);
    return configuration
        .submit(new Command.NameTunnels(sent))
        .handle(
            (result, _) -> {
              if (result instanceof Result.Done) {
                sent.forEach(heard::remove);
              }
              return result instanceof Result.Done;
            });
  }
}
