package dev.tern.consensus.net;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Tells whether every peer that is in reach has been heard since a given moment. A machine that was
 * rolled back needs new links, and whoever has what it forgot may not be the first to link with it.
 */
final class VoterRollCall {
  /** As for a witness, a peer that is silent for this long is out of reach. */
  static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Map<String, Long> askedNanos = new HashMap<>();

  /** The peer has answered a ping, or refused a link, that was begun at this time. */
  void answered(String peer, long beganNanos) {
    askedNanos.merge(peer, beganNanos, (was, now) -> now - was > 0 ? now : was);
  }

  boolean isOver(long beganNanos, long nowNanos, Collection<String> peers) {
    return nowNanos - beganNanos >= PATIENCE_NANOS
        || peers.stream()
            .map(askedNanos::get)
            .allMatch(asked -> asked != null && asked - beganNanos >= 0);
  }
}
