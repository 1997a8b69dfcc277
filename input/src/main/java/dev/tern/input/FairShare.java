package dev.tern.input;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Tells the callers that flood from those that do not. Each second, what was admitted is divided
 * max-min: a caller that asked for little gets it all, and the rest get equal shares. A caller is
 * modest while it has asked for less than such a share, in this second and in the last. Operators
 * are one caller. One thread calls {@link #update}, and any calls the rest.
 */
final class FairShare {
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** So that a caller can be modest after a second in which nothing was admitted. */
  private static final int LEAST_SHARE = 10;

  private record Period(
      long share,
      Set<Integer> flooding,
      Map<Integer, AtomicInteger> asked,
      AtomicInteger admitted) {
    Period(long share, Set<Integer> flooding) {
      this(share, flooding, new ConcurrentHashMap<>(), new AtomicInteger());
    }
  }

  private volatile Period period = new Period(LEAST_SHARE, Set.of());
  private long startedNanos;

  FairShare(long nowNanos) {
    startedNanos = nowNanos;
  }

  /** Counts a request, and returns whether its caller is modest. */
  boolean ask(int caller) {
    Period now = period;
    int asked = now.asked.computeIfAbsent(caller, _ -> new AtomicInteger()).incrementAndGet();
    return asked < now.share && !now.flooding.contains(caller);
  }

  void admitted() {
    period.admitted.incrementAndGet();
  }

  void update(long nowNanos) {
    if (nowNanos - startedNanos < PERIOD_NANOS) {
      return;
    }
    startedNanos = nowNanos;
    Period last = period;
    long share = Math.max(LEAST_SHARE, share(last));
    var flooding = new HashSet<Integer>();
    last.asked.forEach(
        (caller, asked) -> {
          if (asked.get() >= share) {
            flooding.add(caller);
          }
        });
    period = new Period(share, flooding);
  }

  private static long share(Period period) {
    int[] asked = period.asked.values().stream().mapToInt(AtomicInteger::get).sorted().toArray();
    long left = period.admitted.get();
    long share = 0;
    for (int i = 0; i < asked.length; i++) {
      share = Math.min(asked[i], left / (asked.length - i));
      left -= share;
    }
    return share;
  }
}
