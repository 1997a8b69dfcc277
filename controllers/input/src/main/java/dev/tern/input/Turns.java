package dev.tern.input;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.config.Work;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's budget for large changes. One is under way at a time, from its admission until the
 * switches have it, so each has the promised time to itself. While other changes are being made, a
 * rest follows each: by how long it really took, and by how much of it held up all the others.
 *
 * <p>A controller asks for the turn through the log, where the first to ask gets it. Nothing but
 * speed depends on their agreeing, so a silent holder simply loses the turn. Thread-safe.
 */
final class Turns {
  /** A turn is paid for over this many times its length, at the least. */
  private static final int REST = 4;

  /** This is 500 resources a second, which keep the apply thread for under 1% of the time. */
  private static final long APPLIED_PER_SECOND = 50 * Work.UNIT;

  /** How much of that may be outstanding when the next begins. */
  private static final long CREDIT_NANOS = SECONDS.toNanos(5);

  private static final long LONGEST_REST_NANOS = SECONDS.toNanos(40);

  /** A holder is not heard while its own change is being applied, so this must outlast that. */
  private static final long SILENCE_NANOS = SECONDS.toNanos(8);

  /** Longer than {@code Retry-After} is rounded up by, so that those who obey it come first. */
  private static final long HEAD_START_NANOS = SECONDS.toNanos(2);

  private final String self;
  private final LongSupplier nanoTime;

  /** Since the last turn began: when each refused tenant was told to return, and who came early. */
  private final Map<String, Long> told = new HashMap<>();

  private final Set<String> early = new HashSet<>();
  private @Nullable String holder;
  private long toApply;
  private long sinceNanos;
  private long sinceGroup;
  private long heardNanos;
  private long paidNanos;

  /** The {@link Work#toApply} of the change here that has the turn or asks for it, or 0. */
  private long wanted;

  Turns(String self, LongSupplier nanoTime) {
    this.self = self;
    this.nanoTime = nanoTime;
    paidNanos = nanoTime.getAsLong();
  }

  /** Returns true if the caller should now ask through the log, and then call {@link #won}. */
  synchronized boolean claim(Work work) {
    if (busy() || resting(work.tenant()) > 0) {
      return false;
    }
    wanted = work.toApply();
    return true;
  }

  /** If true, the turn must {@link #end}. */
  synchronized boolean won() {
    wanted = self.equals(holder) ? wanted : 0;
    return wanted > 0;
  }

  synchronized void end() {
    wanted = 0;
  }

  /** Notes a refusal, and returns the least nanoseconds until the tenant could get a turn. */
  synchronized long refuse(String tenant) {
    long now = nanoTime.getAsLong();
    Long before = told.get(tenant);
    if (before != null && now - before < 0) {
      early.add(tenant);
    }
    long wait = Math.max(1, resting(tenant));
    told.put(tenant, now + wait);
    return wait;
  }

  /** How long the tenant must wait though nobody has the turn. */
  synchronized long resting(String tenant) {
    long start = paidNanos - CREDIT_NANOS + (early.contains(tenant) ? HEAD_START_NANOS : 0);
    return Math.max(0, start - nanoTime.getAsLong());
  }

  synchronized boolean busy() {
    return wanted > 0 || held();
  }

  /** Takes a controller's report, in the order of the log, which stands at {@code atGroup}. */
  synchronized void heard(String node, long wants, long atGroup) {
    long now = nanoTime.getAsLong();
    if (wants > 0 && !held()) {
      toApply = wants;
      holder = node;
      sinceNanos = now;
      sinceGroup = atGroup;
      told.clear();
      early.clear();
    }
    if (node.equals(holder)) {
      heardNanos = now;
      if (wants == 0) {
        holder = null;
        boolean othersWaited = atGroup > sinceGroup + 1;
        long rest =
            Math.max(REST * (now - sinceNanos), SECONDS.toNanos(1) * toApply / APPLIED_PER_SECOND);
        rest = othersWaited ? Math.min(rest, LONGEST_REST_NANOS) : 0;
        paidNanos = sinceNanos + Math.max(0, paidNanos - sinceNanos) + rest;
      }
    }
  }

  synchronized long wanted() {
    return wanted;
  }

  /** Whether the others must be told that the turn is kept, or that it is over. */
  synchronized boolean needsReport() {
    return wanted > 0 || (held() && self.equals(holder));
  }

  private boolean held() {
    return holder != null && nanoTime.getAsLong() - heardNanos < SILENCE_NANOS;
  }
}
