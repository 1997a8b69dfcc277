package dev.tern.input.admission;

import dev.tern.input.http.Deadlines;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * One wait of a change. Whichever thread {@link #end ends} it sends the change on, or refuses it.
 * The plain fields are for {@link Admission}'s thread.
 */
final class Waiter {
  final PendingChange change;
  final Ask ask;
  private final AtomicBoolean ended = new AtomicBoolean();

  /** Null until it is in a line. */
  volatile @Nullable TenantQueue payer;

  long number;
  long firstSentNanos;

  /** Whether it has had its verdict, and waits until {@link Deadlines#WAIT}. */
  boolean stays;

  Waiter(PendingChange change) {
    this.change = change;
    ask = change.ask;
    firstSentNanos = ask.sinceNanos();
  }

  /** True for the first caller. */
  boolean end() {
    return ended.compareAndSet(false, true);
  }

  boolean ended() {
    return ended.get();
  }

  /** From its first sending to the present one. */
  long refusedNanos() {
    return ask.sinceNanos() - firstSentNanos;
  }

  /** Revocations go first, the newest of them ahead. Then those that stay, and then the oldest. */
  static int byPlace(Waiter one, Waiter other) {
    if (one.ask.revokes() != other.ask.revokes()) {
      return one.ask.revokes() ? -1 : 1;
    }
    if (one.ask.revokes()) {
      return Long.compare(other.number, one.number);
    }
    if (one.stays != other.stays) {
      return one.stays ? -1 : 1;
    }
    long later = one.firstSentNanos - other.firstSentNanos;
    return Long.signum(later != 0 ? later : one.number - other.number);
  }
}
