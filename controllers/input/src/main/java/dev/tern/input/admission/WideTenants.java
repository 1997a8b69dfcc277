package dev.tern.input.admission;

import dev.tern.config.command.Cost;
import dev.tern.input.http.Deadlines;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a tenant on many switches from running ahead of them. Its changes are far quicker to save
 * than to write, and every later change for one of those switches waits until they are written. So
 * they queue before the log, where the others can pass.
 */
final class WideTenants {
  /**
   * The rules that may be on their way to each of a tenant's switches when its next change goes.
   */
  static final int MOST_AHEAD = 800;

  /** What an operation counts for until it has been applied: a port's shared rules. */
  private static final int RULES_PER_OPERATION = 2;

  private record Saved(AtomicLong ahead, long rules, long group, long nanos) {}

  /** For the tenants that were wide at their last change. */
  private final Map<String, AtomicLong> ahead = new ConcurrentHashMap<>();

  private final ArrayDeque<Saved> unwritten = new ArrayDeque<>();

  /** For any thread, as are the next two. */
  boolean has(String tenant) {
    return ahead.containsKey(tenant);
  }

  boolean restrains(String tenant) {
    AtomicLong rules = ahead.get(tenant);
    return rules != null && rules.get() >= MOST_AHEAD;
  }

  /** Counts a change that goes to the log, and gives what takes that back, if anything need. */
  @Nullable Runnable sending(String tenant, int operations) {
    AtomicLong rules = ahead.get(tenant);
    if (rules == null) {
      return null;
    }
    long more = (long) RULES_PER_OPERATION * operations;
    rules.addAndGet(more);
    return () -> rules.addAndGet(-more);
  }

  void saved(Cost cost, long group, long now) {
    if (cost.span() < Cost.WIDE) {
      ahead.remove(cost.tenant());
      return;
    }
    AtomicLong rules = ahead.computeIfAbsent(cost.tenant(), _ -> new AtomicLong());
    unwritten.add(new Saved(rules, cost.copies() / cost.span(), group, now));
    rules.addAndGet(unwritten.getLast().rules);
  }

  /** If nothing is written for long, the bounds that hold for every tenant take over. */
  void written(long group, long now) {
    while (!unwritten.isEmpty()
        && (unwritten.element().group <= group
            || now - unwritten.element().nanos > Deadlines.BACKLOG)) {
      Saved done = unwritten.remove();
      done.ahead.addAndGet(-done.rules);
    }
  }
}
