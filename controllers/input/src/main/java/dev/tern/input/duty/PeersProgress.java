package dev.tern.input.duty;

import dev.tern.confirm.Installs;
import dev.tern.input.clock.Duties;
import dev.tern.input.health.ClusterHealth;
import dev.tern.input.health.PeerStatus;
import dev.tern.input.replica.AppliedState;
import dev.tern.input.replica.Configuration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Asks the other members, once after a start, what every switch has confirmed. A member with a new
 * disk can learn that from no switch that is away.
 */
public final class PeersProgress {
  private final AppliedState state;
  private final Configuration configuration;
  private final Installs installs;
  private final ClusterHealth health;
  private CompletableFuture<Boolean> learned = CompletableFuture.completedFuture(false);

  public PeersProgress(
      AppliedState state, Configuration configuration, Installs installs, ClusterHealth health) {
    this.state = state;
    this.configuration = configuration;
    this.installs = installs;
    this.health = health;
  }

  public void addTo(Duties duties) {
    duties.every(TimeUnit.SECONDS.toNanos(1), this::ask);
  }

  private void ask() {
    if (learned.isDone() && !learned.join() && configuration.ready()) {
      long cluster = state.cluster();
      long began = configuration.historyBegan();
      learned = health.anotherIsReady(peer -> learn(peer, cluster, began));
    }
  }

  /** A peer that is deaf may have missed a switch that has come back with lost rules. */
  private boolean learn(PeerStatus peer, long cluster, long began) {
    boolean counts = peer.trustedHistory() == began && !peer.deaf();
    if (counts) {
      installs.recall(cluster, peer.installed());
      installs.historyConfirmed(began);
    }
    return counts;
  }
}
