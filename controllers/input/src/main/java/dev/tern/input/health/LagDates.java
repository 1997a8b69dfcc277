package dev.tern.input.health;

import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.tier.InstallStatus;
import dev.tern.input.history.GroupHistory;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * When the first change that each switch lacks was saved. A switch may stay away for longer than
 * the history reaches. Thread-safe.
 */
public final class LagDates {
  private record Dated(long group, Instant saved) {}

  private final GroupHistory history;
  private final Map<Integer, Dated> bySwitch = new ConcurrentHashMap<>();

  LagDates(GroupHistory history) {
    this.history = history;
  }

  /** Call now and then. */
  void follow(InstallStatus status) {
    bySwitch.keySet().removeIf(key -> status.knows(key) && !status.laggingByKey().containsKey(key));
    for (LaggingSwitch entry : status.laggingByKey().values()) {
      Instant saved = saved(entry.key(), entry.firstLacking());
      if (saved != null) {
        bySwitch.put(entry.key(), new Dated(entry.firstLacking(), saved));
      }
    }
  }

  public @Nullable Instant saved(int switchKey, long firstLacking) {
    Dated known = bySwitch.get(switchKey);
    if (known != null && known.group == firstLacking) {
      return known.saved;
    }
    return Stream.ofNullable(history.find(firstLacking))
        .flatMap(found -> found.changes().stream())
        .findFirst()
        .map(change -> Instant.ofEpochMilli(change.origin().timeMillis()))
        .orElse(null);
  }
}
