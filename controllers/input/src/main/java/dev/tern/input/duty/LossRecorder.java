package dev.tern.input.duty;

import dev.tern.config.command.Command;
import dev.tern.confirm.Installs;
import dev.tern.input.clock.Attempts;
import dev.tern.input.clock.Duties;
import dev.tern.input.health.ClusterHealth;
import dev.tern.input.replica.Configuration;
import dev.tern.node.Feature;
import java.util.concurrent.TimeUnit;

/** Keeps the log's record of the tenants that have lost rules on a wrong table. */
public final class LossRecorder {
  private final Configuration configuration;
  private final Installs installs;
  private final ClusterHealth health;
  private final Attempts attempts = new Attempts("the record of lost rules");

  public LossRecorder(Configuration configuration, Installs installs, ClusterHealth health) {
    this.configuration = configuration;
    this.installs = installs;
    this.health = health;
  }

  public void addTo(Duties duties) {
    duties.every(TimeUnit.MILLISECONDS.toNanos(250), this::record);
  }

  private void record() {
    if (attempts.idle() && configuration.levels().has(Feature.LOGGED_LOSSES)) {
      installs.lossesToLog(
          stays -> {
            if (!stays.isEmpty()) {
              attempts.add(health.ifOnDuty(() -> configuration.submit(new Command.Lost(stays))));
            }
          });
    }
  }
}
