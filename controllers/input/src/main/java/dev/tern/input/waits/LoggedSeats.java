package dev.tern.input.waits;

import dev.tern.config.command.Command;
import dev.tern.config.command.UpPorts;
import dev.tern.confirm.log.UpLog;
import dev.tern.input.replica.Configuration;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;

/** Shows {@link UpPorts} to the installs loop, which alone calls this. */
public final class LoggedSeats implements UpLog {
  private final Configuration configuration;
  private final BooleanSupplier leads;
  private long nextEvent;

  public LoggedSeats(Configuration configuration, BooleanSupplier leads) {
    this.configuration = configuration;
    this.leads = leads;
  }

  @Override
  public long cluster() {
    return configuration.ready() ? configuration.cluster() : 0;
  }

  @Override
  public boolean leads() {
    return leads.getAsBoolean();
  }

  @Override
  public IntSet seatsOn(int switchKey) {
    return configuration.upPorts().seatsOn(switchKey);
  }

  @Override
  public Set<Integer> switches() {
    return configuration.upPorts().switches();
  }

  @Override
  public boolean changes(IntConsumer switchKeys) {
    UpPorts ports = configuration.upPorts();
    List<UpPorts.Event> events = ports.from(nextEvent, Integer.MAX_VALUE);
    if (events == null) {
      nextEvent = ports.next();
      return false;
    }
    nextEvent += events.size();
    events.stream().mapToInt(UpPorts.Event::switchKey).distinct().forEach(switchKeys);
    return true;
  }

  @Override
  public CompletableFuture<?> record(Map<Integer, IntSet> seats) {
    var guarded = new Command.ReportUp(seats, nextEvent);
    boolean readable = configuration.levels().current() >= guarded.level();
    return configuration.submit(readable ? guarded : new Command.ReportUp(seats));
  }
}
