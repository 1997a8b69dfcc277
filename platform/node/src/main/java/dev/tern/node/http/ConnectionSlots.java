package dev.tern.node.http;

import io.prometheus.metrics.core.metrics.Counter;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Shares a server's connections among its callers. A connection belongs to whoever made its last
 * request. When all are taken, the caller that has the most loses its oldest one to the newcomer: a
 * resting one if it has any. A trusted caller loses only resting ones. Thread-safe.
 */
final class ConnectionSlots {
  private static final Counter DISPLACED =
      Counter.builder()
          .name("tern_http_displaced_connections_total")
          .help("Connections that were closed to make room for a new one.")
          .withoutExemplars()
          .register();

  /** For each caller, oldest first. */
  private final Map<Integer, Set<Slot>> byCaller = new HashMap<>();

  private int free;

  ConnectionSlots(int limit) {
    free = limit;
  }

  /** One connection's place. Only that connection's thread may call it. */
  final class Slot {
    private final Runnable close;
    private int caller = RequestMemory.UNKNOWN;
    private volatile boolean resting = true;

    private Slot(Runnable close) {
      this.close = close;
    }

    /** Says whose request it has, and whether that is answered. */
    void serves(int who, boolean answered) {
      resting = answered;
      if (who != caller) {
        synchronized (ConnectionSlots.this) {
          if (remove(this)) {
            caller = who;
            add(this);
          }
        }
      }
    }

    void release() {
      synchronized (ConnectionSlots.this) {
        var _ = remove(this);
      }
    }
  }

  /**
   * A place for a new connection, or null if none can be freed.
   *
   * @param close may be called on any thread, and must not block
   */
  synchronized @Nullable Slot take(Runnable close) {
    if (free == 0) {
      Slot victim = victim();
      if (victim == null) {
        return null;
      }
      var _ = remove(victim);
      DISPLACED.inc();
      victim.close.run();
    }
    var slot = new Slot(close);
    add(slot);
    return slot;
  }

  private @Nullable Slot victim() {
    Set<Slot> most = Set.of();
    for (Set<Slot> slots : byCaller.values()) {
      most = slots.size() > most.size() ? slots : most;
    }
    for (Slot slot : most) {
      if (slot.resting) {
        return slot;
      }
    }
    Slot oldest = most.iterator().next();
    return oldest.caller == RequestMemory.TRUSTED || most.size() == 1 ? null : oldest;
  }

  private void add(Slot slot) {
    byCaller.computeIfAbsent(slot.caller, _ -> new LinkedHashSet<>()).add(slot);
    free--;
  }

  private boolean remove(Slot slot) {
    Set<Slot> slots = byCaller.get(slot.caller);
    if (slots == null || !slots.remove(slot)) {
      return false;
    }
    if (slots.isEmpty()) {
      byCaller.remove(slot.caller);
    }
    free++;
    return true;
  }
}
