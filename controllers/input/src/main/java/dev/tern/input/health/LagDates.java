package dev.tern.input.health;

import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.tier.InstallStatus;
import dev.tern.input.history.GroupHistory;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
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

  private record Seen(InstallStatus status, Instant time) {}

  /** After a longer gap, as in a pause, a switch may have been in trouble for long. */
  private static final Duration WATCHED = Duration.ofSeconds(5);

  private final GroupHistory history;
  private final Map<Integer, Dated> bySwitch = new ConcurrentHashMap<>();

  private final Map<Integer, Instant> noticed = new ConcurrentHashMap<>();
  private @Nullable Seen last;

  LagDates(GroupHistory history) {
    this.history = history;
  }

  /** Call now and then, and with each status that is shown: what was called sound gets a date. */
  public synchronized void follow(InstallStatus status) {
    bySwitch.keySet().removeIf(key -> isSound(status, key));
    noticed.keySet().removeIf(key -> isSound(status, key));
    Instant now = Instant.now();
    Seen before = last;
    last = new Seen(status, now);
    for (LaggingSwitch entry : status.laggingByKey().values()) {
      if (before != null
          && isSound(before.status, entry.key())
          && now.isBefore(before.time.plus(WATCHED))) {
        noticed.put(entry.key(), now.truncatedTo(ChronoUnit.MILLIS));
      }
      Instant saved = saved(entry.key(), entry.firstLacking());
      if (saved != null) {
        bySwitch.put(entry.key(), new Dated(entry.firstLacking(), saved));
      }
    }
  }

  private static boolean isSound(InstallStatus status, int key) {
    return status.knows(key) && !status.laggingByKey().containsKey(key);
  }

  /** When a switch stopped being sound, if this controller saw that. */
  public @Nullable Instant noticed(int switchKey) {
    return noticed.get(switchKey);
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
