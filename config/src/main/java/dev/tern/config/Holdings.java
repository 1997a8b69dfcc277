package dev.tern.config;

import dev.tern.model.Kind;
import dev.tern.model.Resource;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** One tenant's resources by name. The system tenant holds the switches and the tenants. */
final class Holdings {
  private final Map<Kind, NavigableMap<String, Resource>> byName = new EnumMap<>(Kind.class);
  private final RuleEstimate estimate = new RuleEstimate();
  private int size;

  NavigableMap<String, Resource> of(Kind kind) {
    return byName.computeIfAbsent(kind, _ -> new TreeMap<>());
  }

  /** Ordered by kind and then name. */
  List<Resource> all() {
    return byName.values().stream().flatMap(named -> named.values().stream()).toList();
  }

  RuleEstimate estimate() {
    return estimate;
  }

  boolean isEmpty() {
    return size == 0;
  }

  void add(Resource resource) {
    of(resource.kind()).put(resource.name(), resource);
    estimate.count(resource, 1);
    size++;
  }

  void remove(Resource resource) {
    of(resource.kind()).remove(resource.name());
    estimate.count(resource, -1);
    size--;
  }
}
