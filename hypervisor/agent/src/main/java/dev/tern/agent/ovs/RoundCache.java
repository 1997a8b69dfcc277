package dev.tern.agent.ovs;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * A pure function that remembers its last round. The agent works whole tables out afresh, and
 * nearly every rule is what it was.
 */
public final class RoundCache<K, V> {
  private final Function<K, V> function;
  private Map<K, V> before = new HashMap<>();
  private Map<K, V> now = new HashMap<>();

  public RoundCache(Function<K, V> function) {
    this.function = function;
  }

  public V of(K key) {
    return now.computeIfAbsent(key, _ -> before.computeIfAbsent(key, function));
  }

  /** Forgets what was not asked for since the last call. */
  public void endRound() {
    before = now;
    now = HashMap.newHashMap(before.size());
  }
}
