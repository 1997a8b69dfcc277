package dev.tern.input.waits;

import dev.tern.config.command.Group;
import dev.tern.confirm.Installs;
import dev.tern.input.health.Timeline;
import dev.tern.input.history.ChangeScope;
import dev.tern.input.http.InputMetrics;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Times changes from saved to installed, whether or not a caller waits for them. At most one change
 * in each 25 ms is timed, so that the cost does not grow with the load. A whole group would be no
 * fair sample, as it is done only when its slowest change is. Runs on the apply thread.
 */
public final class InstallSampler implements Consumer<Group> {
  private static final long GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** A change that takes longer counts as overdue, and in the metric's last bucket. */
  private static final long LONGEST_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Installs installs;
  private final Timeline timeline;
  private final BooleanSupplier live;
  private long sampledNanos = System.nanoTime() - GAP_NANOS;

  /** While {@code live} is false, groups are old ones being replayed, and do not count. */
  public InstallSampler(Installs installs, Timeline timeline, BooleanSupplier live) {
    this.installs = installs;
    this.timeline = timeline;
    this.live = live;
  }

  @Override
  public void accept(Group group) {
    if (!live.getAsBoolean() || group.changes().isEmpty()) {
      return;
    }
    timeline.applied(group.changes().size());
    InputMetrics.CHANGES.inc(group.changes().size());
    long saved = System.nanoTime();
    if (saved - sampledNanos < GAP_NANOS) {
      return;
    }
    sampledNanos = saved;
    installs.await(
        ChangeScope.of(group.answers().getFirst()).awaited(),
        LONGEST_NANOS,
        pending -> {
          long nanos = System.nanoTime() - saved;
          if (pending.installed()) {
            timeline.installed(nanos);
          } else {
            timeline.gaveUp();
          }
          InputMetrics.observe(InputMetrics.INSTALL, nanos);
        });
  }
}
