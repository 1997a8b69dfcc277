package dev.tern.input.write;

import dev.tern.config.ConfigMachine;
import dev.tern.config.command.Command;
import dev.tern.input.clock.Attempts;
import dev.tern.input.clock.Duties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Lets idempotency keys expire in a quiet cluster. Their clock moves only with the log's entries,
 * and by ten seconds at most, so this logs a command that does nothing.
 */
public final class KeyClock {
  private final ConfigMachine machine;
  private final Function<Command, CompletableFuture<?>> log;
  private final Attempts attempts = new Attempts("the ageing of idempotency keys");
  private long lastSeen = -1;

  public KeyClock(ConfigMachine machine, Function<Command, CompletableFuture<?>> log) {
    this.machine = machine;
    this.log = log;
  }

  public void addTo(Duties duties) {
    duties.every(TimeUnit.SECONDS.toNanos(4), this::windIfStopped);
  }

  void windIfStopped() {
    long now = machine.answersClock();
    if (now == lastSeen && machine.rememberedBytes() > 0 && attempts.idle()) {
      attempts.add(log.apply(new Command.RaiseLevel(machine.levels().current())));
    }
    lastSeen = now;
  }
}
