package dev.tern.consensus.net;

import dev.tern.node.Identity;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The certificates with which peers have been voters, here or at another voter. A removed member's
 * is thus no stranger's, though its name may be given to a new machine. A name's certificates are
 * told apart by when they expire, so that earlier ones count too.
 */
public final class VoterCertificates {
  private final Map<String, Long> expiries = new HashMap<>();

  public void recall(Map<String, Long> saved) {
    saved.forEach((name, expiry) -> expiries.merge(name, expiry, Math::max));
  }

  public Map<String, Long> seen() {
    return Collections.unmodifiableMap(expiries);
  }

  /** Those of the removed members, given the present ones. */
  public Map<String, Long> ofOthersThan(List<String> voters) {
    Map<String, Long> removed = new TreeMap<>(expiries);
    voters.forEach(removed::remove);
    return removed;
  }

  void add(@Nullable Identity voter) {
    if (voter != null) {
      expiries.merge(voter.name(), voter.expires().getEpochSecond(), Math::max);
    }
  }

  boolean contains(@Nullable Identity peer) {
    return peer != null
        && peer.expires().getEpochSecond() <= expiries.getOrDefault(peer.name(), Long.MIN_VALUE);
  }
}
