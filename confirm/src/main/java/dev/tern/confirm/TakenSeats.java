package dev.tern.confirm;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntConsumer;

/**
 * What an input controller knows just now of the ports that are up: for each switch, the seats that
 * hold the right interface and whose rules the switch has confirmed. What is not known is left out.
 * One loop writes, and any thread reads.
 */
public final class TakenSeats {
  private final Map<Integer, IntSet> bySwitch = new ConcurrentHashMap<>();
  private final List<IntConsumer> listeners = new CopyOnWriteArrayList<>();

  /** The set never changes. */
  public IntSet on(int switchKey) {
    return bySwitch.getOrDefault(switchKey, IntSet.of());
  }

  /** Replaces the word on a switch. The caller must leave the set alone from now on. */
  public void set(int switchKey, IntSet seats) {
    if (!seats.equals(on(switchKey))) {
      var _ = seats.isEmpty() ? bySwitch.remove(switchKey) : bySwitch.put(switchKey, seats);
      listeners.forEach(listener -> listener.accept(switchKey));
    }
  }

  /** The listener gets the key of each switch whose seats have changed, on the writer's loop. */
  public void listen(IntConsumer listener) {
    listeners.add(listener);
  }
}
