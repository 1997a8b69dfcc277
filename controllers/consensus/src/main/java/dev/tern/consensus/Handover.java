package dev.tern.consensus;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Tells a member that it is the slow one, so that it passes the lead and its clients to others. A
 * leader that runs only in snatches is never silent for long enough to be deposed, and holds every
 * change to its pace.
 *
 * <p>Each member pings at each of its ticks, and a stalled one skips ticks. So a member that missed
 * half of its own, while a peer made twice as many, is slower than that peer. When all are starved
 * alike nobody moves. The lead also goes to a peer that is much {@link RoundTrips nearer} to the
 * rest. Used on the loop. Safety does not depend on it.
 */
final class Handover {
  private static final int ROUND_TICKS = 16;

  /** If leading is itself what stalls a member, the lead goes round no faster than this. */
  private static final long REST_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final long tickNanos;
  private final Predicate<String> nearer;
  private final Map<String, Integer> pings = new HashMap<>();
  private Set<String> quicker = Set.of();
  private Set<String> quickerBefore = Set.of();
  private int ticks;
  private long roundBeganNanos;
  private long restUntilNanos;

  Handover(long tickNanos, Predicate<String> nearer, long nowNanos) {
    this.nearer = nearer;
    this.tickNanos = tickNanos;
    roundBeganNanos = nowNanos;
    restUntilNanos = nowNanos;
  }

  void pinged(String peer) {
    pings.merge(peer, 1, Integer::sum);
  }

  /**
   * Returns which of the heirs should lead, or null. A member that does not lead has none.
   *
   * @param blocked whether the leader cannot append just now, which counts as a missed tick
   */
  @Nullable String tick(Collection<String> heirs, boolean blocked, long nowNanos) {
    ticks += blocked ? 0 : 1;
    long dueTicks = (nowNanos - roundBeganNanos) / tickNanos;
    if (dueTicks < ROUND_TICKS) {
      return null;
    }
    quickerBefore = quicker;
    quicker = 2L * ticks <= dueTicks ? twiceAsQuick() : Set.of();
    String heir = nowNanos - restUntilNanos >= 0 ? quickest(heirs) : null;
    if (heir != null) {
      restUntilNanos = nowNanos + REST_NANOS;
    }
    ticks = 0;
    pings.clear();
    roundBeganNanos = nowNanos;
    return heir;
  }

  /** Whether this member has been slower than the peer for longer than one pause explains. */
  boolean outpacedBy(String peer) {
    return quicker.contains(peer) && quickerBefore.contains(peer);
  }

  private boolean keepsPace(String peer) {
    return 4 * pings.getOrDefault(peer, 0) >= 3 * ticks;
  }

  private Set<String> twiceAsQuick() {
    return pings.entrySet().stream()
        .filter(peer -> peer.getValue() >= Math.max(2 * ticks, ROUND_TICKS / 2))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  private @Nullable String quickest(Collection<String> heirs) {
    return heirs.stream()
        .filter(name -> outpacedBy(name) || (nearer.test(name) && keepsPace(name)))
        .max(Comparator.comparing(name -> pings.getOrDefault(name, 0)))
        .orElse(null);
  }
}
