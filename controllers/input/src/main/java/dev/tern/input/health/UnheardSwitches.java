package dev.tern.input.health;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.confirm.Installs;
import dev.tern.confirm.seats.HeardSwitches;
import dev.tern.input.clock.Duties;
import dev.tern.input.replica.Configuration;
import dev.tern.node.Feature;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The switches whose ports the log would go on showing as up, whatever became of them. One member
 * that hears keeps the log right for all, so one that does not asks the others. Thread-safe.
 */
public final class UnheardSwitches {
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final Configuration configuration;
  private final ClusterHealth health;
  private final AtomicBoolean reviewing = new AtomicBoolean();

  /** What this member hears, or null if it or another hears of every port that is up. */
  private volatile @Nullable HeardSwitches partial = HeardSwitches.NOTHING;

  private volatile boolean any;
  private volatile boolean hearsAll;

  public UnheardSwitches(Configuration configuration, ClusterHealth health) {
    this.configuration = configuration;
    this.health = health;
  }

  public boolean includes(int switchKey) {
    HeardSwitches heard = partial;
    return heard != null && mayTell() && !heard.includes(switchKey);
  }

  /** Whether one of them has a port that is up. */
  public boolean any() {
    return any && mayTell();
  }

  /** Below this level a write may not repeat {@code up_stale}, so no read shows it. */
  private boolean mayTell() {
    return configuration.levels().has(Feature.STALE_UP_FIELD);
  }

  /** Whether this member itself hears of every port that is up. */
  public boolean hearsAll() {
    return hearsAll;
  }

  public void addTo(Duties duties, Installs installs, Executor worker) {
    duties.every(PERIOD_NANOS, () -> review(installs, worker));
  }

  private void review(Installs installs, Executor worker) {
    if (!reviewing.getAndSet(true)) {
      var heard = new CompletableFuture<HeardSwitches>();
      installs.hearing(heard::complete);
      var _ =
          heard.thenComposeAsync(this::weigh, worker).whenComplete((_, _) -> reviewing.set(false));
    }
  }

  private CompletableFuture<Void> weigh(HeardSwitches heard) {
    boolean ready = configuration.ready();
    boolean lacksSome =
        !heard.whole() && !configuration.upPorts().switches().stream().allMatch(heard::includes);
    hearsAll = ready && !lacksSome;
    return (hearsAll ? completedFuture(true) : health.anotherIsReady(PeerStatus::hearsPorts))
        .thenAccept(
            kept -> {
              partial = kept ? null : heard;
              any = !kept && lacksSome;
            });
  }
}
