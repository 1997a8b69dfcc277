package dev.tern.confirm;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What an input controller knows just now of the ports that are up: for each switch, the seats that
 * hold the right interface and whose rules the switch has confirmed. What is not known is left out.
 * One loop writes, and any thread reads.
 */
public final class TakenSeats {
  private final Map<Integer, IntSet> bySwitch = new ConcurrentHashMap<>();

  /** The set never changes. */
  public IntSet on(int switchKey) {
    return bySwitch.getOrDefault(switchKey, IntSet.of());
  }

  /** Replaces the word on a switch. The caller must leave the set alone from now on. */
  public void set(int switchKey, IntSet seats) {
    var _ = seats.isEmpty() ? bySwitch.remove(switchKey) : bySwitch.put(switchKey, seats);
  }

  /** The switches with a seat that is taken. */
  public Set<Integer> switches() {
    return bySwitch.keySet();
  }
}
