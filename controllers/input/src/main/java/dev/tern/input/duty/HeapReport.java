package dev.tern.input.duty;

import dev.tern.config.ConfigMachine;
import dev.tern.config.command.Command;
import dev.tern.input.clock.Attempts;
import dev.tern.input.clock.Duties;
import dev.tern.input.health.Monitor;
import dev.tern.input.replica.Configuration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Tells the log how many kept answers this member's heap holds. */
public final class HeapReport {
  private final String name;
  private final ConfigMachine machine;
  private final Configuration configuration;
  private final Attempts attempts = new Attempts("the report of this heap's size");

  public HeapReport(String name, ConfigMachine machine, Configuration configuration) {
    this.name = name;
    this.machine = machine;
    this.configuration = configuration;
  }

  public void addTo(Duties duties, Monitor monitor) {
    duties.every(TimeUnit.MILLISECONDS.toNanos(250), () -> report(monitor.members()));
  }

  private void report(List<String> members) {
    Command command = machine.answerRooms().due(name, Runtime.getRuntime().maxMemory(), members);
    if (command != null
        && attempts.idle()
        && configuration.ready()
        && configuration.levels().current() >= command.level()) {
      attempts.add(configuration.submit(command));
    }
  }
}
