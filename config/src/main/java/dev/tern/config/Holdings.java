package dev.tern.config;

import static java.util.Comparator.comparing;

import dev.tern.model.Kind;
import dev.tern.model.Resource;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * One tenant's resources by name. The system tenant holds the switches and the tenants. Nothing is
 * kept in order, which every change would pay for; the far rarer lists scan instead.
 */
final class Holdings {
  private final Map<Kind, Map<String, Resource>> byName = new EnumMap<>(Kind.class);
  private final RuleEstimate estimate = new RuleEstimate();
  private int size;

  @Nullable Resource find(Kind kind, String name) {
    return of(kind).get(name);
  }

  int count(Kind kind) {
    return of(kind).size();
  }

  /** The first names in an order, of those that come after {@code start}. */
  List<String> namesAfter(Kind kind, String start, Comparator<String> order, long limit) {
    var lastOnTop = new PriorityQueue<>(order.reversed());
    for (String name : of(kind).keySet()) {
      if (order.compare(name, start) > 0
          && (lastOnTop.size() < limit || order.compare(name, lastOnTop.element()) < 0)) {
        lastOnTop.add(name);
        if (lastOnTop.size() > limit) {
          lastOnTop.remove();
        }
      }
    }
    return lastOnTop.stream().sorted(order).toList();
  }

  /** Ordered by kind and then name. */
  List<Resource> all() {
    return byName.values().stream()
        .flatMap(named -> named.values().stream().sorted(comparing(Resource::name)))
        .toList();
  }

  RuleEstimate estimate() {
    return estimate;
  }

  boolean isEmpty() {
    return size == 0;
  }

  void add(Resource resource) {
    byName.computeIfAbsent(resource.kind(), _ -> new HashMap<>()).put(resource.name(), resource);
    estimate.count(resource, 1);
    size++;
  }

  void remove(Resource resource) {
    of(resource.kind()).remove(resource.name());
    estimate.count(resource, -1);
    size--;
  }

  private Map<String, Resource> of(Kind kind) {
    return byName.getOrDefault(kind, Map.of());
  }
}
