package dev.tern.agent.answer;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A map that keeps each network's keys apart, oldest first, so that none crowds out another's. */
final class ByNetwork<K, V> {
  private final ToLongFunction<K> networkOf;
  private final Map<Long, LinkedHashMap<K, V>> networks = new HashMap<>();
  private int size;

  ByNetwork(ToLongFunction<K> networkOf) {
    this.networkOf = networkOf;
  }

  int size() {
    return size;
  }

  @Nullable V get(K key) {
    Map<K, V> own = networks.get(networkOf.applyAsLong(key));
    return own == null ? null : own.get(key);
  }

  void put(K key, V value) {
    Map<K, V> own =
        networks.computeIfAbsent(networkOf.applyAsLong(key), _ -> new LinkedHashMap<>());
    size += own.put(key, value) == null ? 1 : 0;
  }

  @Nullable V remove(K key) {
    Map<K, V> own = networks.get(networkOf.applyAsLong(key));
    if (own == null || !own.containsKey(key)) {
      return null;
    }
    if (own.size() == 1) {
      networks.remove(networkOf.applyAsLong(key));
    }
    size--;
    return own.remove(key);
  }

  void removeIf(Predicate<V> which) {
    where(which).forEach(entry -> remove(entry.getKey()));
  }

  /** A copy, so the map may be changed meanwhile. */
  List<Map.Entry<K, V>> where(Predicate<V> which) {
    return networks.values().stream()
        .flatMap(own -> own.entrySet().stream())
        .filter(entry -> which.test(entry.getValue()))
        .map(entry -> Map.entry(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** The keys of that one's network. */
  SequencedSet<K> beside(K key) {
    return networks
        .getOrDefault(networkOf.applyAsLong(key), new LinkedHashMap<>())
        .sequencedKeySet();
  }

  K oldestOfTheLargest() {
    return Collections.max(networks.values(), Comparator.comparingInt(Map::size))
        .firstEntry()
        .getKey();
  }
}
