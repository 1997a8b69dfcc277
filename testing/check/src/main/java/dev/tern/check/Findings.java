package dev.tern.check;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Collects violations from all threads. */
final class Findings {
  private final Map<Promise, Violations> found = new TreeMap<>();

  synchronized void add(Promise promise, String what) {
    found.merge(promise, new Violations(1, List.of(what)), Violations::plus);
  }

  synchronized Map<Promise, Violations> all() {
    return new TreeMap<>(found);
  }
}
