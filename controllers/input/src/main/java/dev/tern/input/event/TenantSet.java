package dev.tern.input.event;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Thousands of tenants' keys as a short text, at two bits each if they adjoin. Each is waiting or
 * recovered, and one is the next to be asked about.
 */
final class TenantSet {
  /** It is taken from the room of {@link PackedPlaces}. */
  static final int MOST_BITS = 30_000;

  private final TreeMap<Integer, Boolean> recovered = new TreeMap<>();
  private int nextAsked;
  private int bits;

  /** Throws an {@link IllegalArgumentException} for a text that it cannot have made. */
  TenantSet(String text) {
    var in = new GammaCode(text);
    nextAsked = text.isEmpty() ? 0 : checked(in.read() - 1);
    for (int key = 0; in.hasMore(); ) {
      boolean flag = in.readFlag();
      key = checked(key + in.read());
      if (!add(key)) {
        throw new IllegalArgumentException("too many tenants");
      }
      recovered.put(key, flag);
    }
  }

  private static int checked(long key) {
    if (key != (int) key) {
      throw new IllegalArgumentException("not a key");
    }
    return (int) key;
  }

  /** Returns false if there is no room. */
  boolean add(int key) {
    if (recovered.containsKey(key)) {
      return true;
    } else if (key <= 0 || bits + bitsFor(key) > MOST_BITS) {
      return false;
    }
    bits += bitsFor(key);
    recovered.put(key, false);
    return true;
  }

  private int bitsFor(int key) {
    int lower = Objects.requireNonNullElse(recovered.lowerKey(key), 0);
    Integer higher = recovered.higherKey(key);
    int own = 1 + GammaCode.bitsOf(key - lower);
    return higher == null
        ? own
        : own + GammaCode.bitsOf(higher - key) - GammaCode.bitsOf(higher - lower);
  }

  int bits() {
    return bits;
  }

  boolean isEmpty() {
    return recovered.isEmpty();
  }

  /** The next few of those that wait. Each round goes through all. */
  List<Integer> takeTurn(int most) {
    List<Integer> some = recovered.tailMap(nextAsked).keySet().stream().limit(most).toList();
    nextAsked =
        some.isEmpty() ? 0 : Objects.requireNonNullElse(recovered.higherKey(some.getLast()), 0);
    return some;
  }

  boolean isInRound() {
    return nextAsked != 0;
  }

  void markRecovered(int key) {
    recovered.replace(key, true);
  }

  boolean isRecovered(int key) {
    return recovered.getOrDefault(key, false);
  }

  boolean anyRecovered() {
    return recovered.containsValue(true);
  }

  void dropRecovered() {
    for (int key : List.copyOf(recovered.keySet())) {
      if (recovered.remove(key, true)) {
        bits -= bitsFor(key);
      }
    }
  }

  @Override
  public String toString() {
    var out = new GammaCode();
    out.write(nextAsked + 1L);
    int last = 0;
    for (Map.Entry<Integer, Boolean> each : recovered.entrySet()) {
      out.writeFlag(each.getValue());
      out.write(each.getKey() - last);
      last = each.getKey();
    }
    return isEmpty() ? "" : out.toString();
  }
}
