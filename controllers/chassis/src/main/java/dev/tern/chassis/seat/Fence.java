package dev.tern.chassis.seat;

import dev.tern.chassis.ovsdb.Bridge;
import dev.tern.chassis.ovsdb.BridgeTransaction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The newest group that any writer of a bridge's database knew, kept in the bridge's {@code
 * external_ids}. Every transaction is conditional on it, so one that a paused replica made long ago
 * fails, and a replica that has not computed that group writes nothing.
 */
record Fence(long cluster, long group) {
  private static final String KEY = "tern-fence";
  private static final Pattern TEXT = Pattern.compile("([0-9a-f]{16}):([0-9]{1,18})");

  static @Nullable Fence of(Bridge bridge) {
    Matcher text = TEXT.matcher(bridge.externalIds().getOrDefault(KEY, ""));
    return text.matches()
        ? new Fence(Long.parseUnsignedLong(text.group(1), 16), Long.parseLong(text.group(2)))
        : null;
  }

  /** Whether it keeps out a writer with this chart. */
  boolean stops(Chart chart) {
    return cluster == chart.cluster() ? group > chart.group() : !chart.firstHand();
  }

  /** Whether the bridge's fence stands here or further on. */
  boolean reachedOn(Bridge bridge) {
    Fence standing = of(bridge);
    return standing != null && standing.cluster == cluster && standing.group >= group;
  }

  void raise(BridgeTransaction transaction) {
    transaction.note(KEY, "%016x:%d".formatted(cluster, group));
  }
}
