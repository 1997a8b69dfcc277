package dev.tern.input.admission;

import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A tenant, or the operators as far as they change one tenant: the units of work that it has lately
 * caused through any input controller, and its changes at this one. The count fades, so that it
 * settles at {@code tenant_burst} for a payer that keeps to {@code tenant_rate}. Only the volatile
 * and atomic fields are for other threads than {@link Admission}'s.
 */
final class Payer {

  static final long UNIT_RULES = 4000;

  final boolean operator;
  final ArrayDeque<Admission.Waiter> line = new ArrayDeque<>(0);
  final AtomicInteger unsaved = new AtomicInteger();
  volatile boolean hasLine;
  volatile boolean overShare;

  /** The group of its newest saved change. */
  volatile long lastGroup;

  double used;

  /** The same without rounding changes up to a unit. It orders the payers. */
  double work;

  /** The part that came after a deferral, so that many small changes cost no turn for a large. */
  double usedInTurns;

  private long fadedNanos;

  Payer(boolean operator, long nowNanos) {
    this.operator = operator;
    fadedNanos = nowNanos;
  }

  /** Brings the counts up to date. */
  void fade(double fadeNanos, long nowNanos) {
    double left = Math.exp(-Math.max(0, nowNanos - fadedNanos) / fadeNanos);
    used *= left;
    work *= left;
    usedInTurns *= left;
    fadedNanos = nowNanos;
  }

  boolean nothingUnderWay(long written) {
    return unsaved.get() == 0 && lastGroup <= written;
  }
}
