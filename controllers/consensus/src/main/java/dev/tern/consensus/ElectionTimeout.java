package dev.tern.consensus;

import dev.tern.consensus.jraft.RaftNodes;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The election timeout, learned from how regularly each peer's pings arrive. On a healthy machine
 * it is the configured one. On a starved one, or with a slow disk, a fixed timeout deposes every
 * leader before it commits, so here it grows to twice the longest recent gap. One gap at most
 * doubles it, so that a single pause costs little, and it halves with each half second of steady
 * pings.
 *
 * <p>A needless election comes of a stall that is somewhat longer than those before it. So the
 * timeout also keeps a wide margin over stalls that were too short to be faults, and over the
 * network's round trip, since a longer path has longer stalls. That margin fades slowly.
 */
final class ElectionTimeout {
  private static final int MOST_TIMES_CONFIGURED = 24;
  private static final double HALF_LIFE_MILLIS = 500;

  private static final int MOST_MARGIN_TIMES_CONFIGURED = 4;
  private static final int MARGIN_PER_STALL = 4;
  private static final int MARGIN_PER_ROUND_TRIP = 300;
  private static final double MARGIN_HALF_LIFE_MILLIS = 5000;

  private record Peer(long heardAtMillis, double timeoutMillis, double marginMillis) {
    double millis() {
      return Math.max(timeoutMillis, marginMillis);
    }
  }

  private final String self;
  private final int configuredMillis;
  private final Map<String, Peer> peers = new HashMap<>();

  ElectionTimeout(String self, int configuredMillis) {
    this.self = self;
    this.configuredMillis = configuredMillis;
  }

  void pinged(String name, long nowMillis) {
    Peer last = peers.getOrDefault(name, new Peer(nowMillis, configuredMillis, 0));
    double gap = nowMillis - last.heardAtMillis;
    double steady = gap < configuredMillis / 2.0 ? gap : 0;
    double faded = last.timeoutMillis * Math.pow(0.5, steady / HALF_LIFE_MILLIS);
    double timeout = Math.max(faded, 2 * Math.min(gap, last.timeoutMillis));
    double stall =
        gap < last.millis()
            ? gap - configuredMillis / (double) RaftNodes.TICKS_PER_ELECTION_TIMEOUT
            : 0;
    double margin = last.marginMillis * Math.pow(0.5, gap / MARGIN_HALF_LIFE_MILLIS);
    peers.put(
        name,
        new Peer(
            nowMillis,
            Math.clamp(timeout, configuredMillis, configuredMillis * MOST_TIMES_CONFIGURED),
            bounded(Math.max(margin, MARGIN_PER_STALL * stall))));
  }

  private double bounded(double marginMillis) {
    return Math.min(marginMillis, configuredMillis * MOST_MARGIN_TIMES_CONFIGURED);
  }

  /** The least timeout on a network with this round trip. */
  int leastMillis(long roundTripNanos) {
    return (int) bounded(MARGIN_PER_ROUND_TRIP * roundTripNanos / 1e6);
  }

  /** The peer has restarted or was away, which says nothing of its pace. */
  void forget(String name) {
    peers.remove(name);
  }

  /**
   * As long as the leader needs; without another's lead, as long as the steadiest majority does.
   */
  int timeoutMillis(@Nullable Leader leader, Collection<String> members) {
    Peer leading = leader == null ? null : peers.get(leader.name());
    if (leading != null) {
      return (int) leading.millis();
    }
    return (int)
        members.stream()
            .filter(name -> !name.equals(self) && peers.containsKey(name))
            .map(peers::get)
            .mapToDouble(Peer::millis)
            .sorted()
            .limit(members.size() / 2)
            .max()
            .orElse(configuredMillis);
  }
}
