package dev.tern.input.admission;

import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A tenant, or the operators as far as they change one tenant: the units of work that it has lately
 * caused through any input controller, and its changes at this one. The count fades, so that it
 * settles at {@code tenant_burst} for a payer that keeps to {@code tenant_rate}. Only the volatile
 * and atomic fields are for other threads than {@link Admission}'s.
 */
final class TenantQueue {

  static final long UNIT_RULES = 4000;

  /** How many changes a tenant's tokens may have on their way to the log. */
  static final int MOST_UNSAVED = 16;

  final boolean operator;
  final SequencedSet<Waiter> line = new TreeSet<>(Waiter::byPlace);
  final AtomicInteger unsaved = new AtomicInteger();

  /** The length of its line, a moment ago. */
  volatile int waiting;

  volatile boolean overShare;

  /** How many tenants it counts as. Its units are divided by this. */
  volatile int share = 1;

  /** The group of its newest saved change. */
  volatile long lastGroup;

  double used;

  /** The same without rounding changes up to a unit. It orders the payers. */
  double work;

  /** Its place among the waiting payers in this round of service. */
  double rank;

  /** The part that came after a deferral, so that many small changes cost no turn for a large. */
  double usedInTurns;

  /** From when on its next revocation may pass the other payers. */
  long mayRushNanos;

  private long fadedNanos;

  TenantQueue(boolean operator, long nowNanos) {
    this.operator = operator;
    fadedNanos = mayRushNanos = nowNanos;
  }

  /** Brings the counts up to date. */
  void fade(double fadeNanos, long nowNanos) {
    double left = Math.exp(-Math.max(0, nowNanos - fadedNanos) / fadeNanos);
    used *= left;
    work *= left;
    usedInTurns *= left;
    fadedNanos = nowNanos;
  }

  /** A tenant that is over its share has one change under way at a time. */
  boolean hasSeat(long written) {
    return operator
        || (overShare ? nothingUnderWay(written) : unsaved.get() < share * MOST_UNSAVED);
  }

  /**
   * How many of its changes compete for room. A tenant's further ones wait for those.
   *
   * @param runsAhead whether {@link WideTenants} restrains it
   */
  int competing(boolean runsAhead) {
    int seats = operator ? Integer.MAX_VALUE : share * MOST_UNSAVED;
    return Math.min(waiting, runsAhead || overShare ? 1 : seats);
  }

  boolean nothingUnderWay(long written) {
    return unsaved.get() == 0 && lastGroup <= written;
  }
}
