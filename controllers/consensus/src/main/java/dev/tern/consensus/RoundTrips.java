package dev.tern.consensus;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Tells which members would lead with much less delay on the network than this one. Each member
 * works out its own delay, and tells the others. Only the quickest answer in a round counts, so a
 * busy peer does not seem far. Used on the loop. Safety does not depend on it.
 */
final class RoundTrips {
  /** A smaller gain is not worth an election. */
  private static final long LEAST_GAIN_NANOS = 8_000_000;

  private static final int ROUND_TICKS = 16;

  private final String self;
  private final Map<String, Long> quickest = new HashMap<>();
  private final Map<String, Long> delays = new HashMap<>();
  private Set<String> nearer = Set.of();
  private Set<String> nearerBefore = Set.of();
  private long majorityNanos;
  private long delayNanos;
  private int ticks;

  RoundTrips(String self) {
    this.self = self;
  }

  void answered(String peer, long roundTripNanos, long peerDelayNanos) {
    quickest.merge(peer, roundTripNanos, Math::min);
    delays.put(peer, peerDelayNanos);
  }

  /** While a link is {@code congested}, its round trips are the leader's own doing. */
  void tick(Collection<String> voters, boolean congested) {
    if (++ticks % ROUND_TICKS != 0) {
      return;
    }
    quickest.put(self, 0L);
    List<Long> trips =
        voters.stream().map(quickest::get).filter(Objects::nonNull).sorted().toList();
    int majority = voters.size() / 2;
    if (trips.size() > majority) {
      majorityNanos = trips.get(majority);
    }
    boolean known = !congested && !trips.isEmpty() && trips.size() == voters.size();
    delayNanos = known ? majorityNanos + trips.getLast() / 2 : 0;
    nearerBefore = nearer;
    nearer = delays.keySet().stream().filter(this::gains).collect(Collectors.toSet());
    quickest.clear();
    delays.clear();
  }

  private boolean gains(String peer) {
    long theirs = delays.getOrDefault(peer, 0L);
    return theirs > 0 && delayNanos > theirs * 3 / 2 + LEAST_GAIN_NANOS;
  }

  /**
   * Were this member to lead: the way from the farthest voter to here, and the round trip to a
   * majority. It is 0 while some voter does not answer.
   */
  long delayNanos() {
    return delayNanos;
  }

  /** The round trip to a majority, when one last answered. */
  long majorityNanos() {
    return majorityNanos;
  }

  boolean nearer(String peer) {
    return nearer.contains(peer) && nearerBefore.contains(peer);
  }
}
