package dev.tern.input.admission;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import java.util.Objects;

/**
 * Gives each change its place in its payer's line, where the lowest goes first. One that was
 * refused gets its old place back when it returns with its idempotency key. Otherwise every retry
 * would be a new draw, and a few changes would lose them all. No other payer's turn depends on it.
 */
final class Places {
  private static final int MOST_REMEMBERED = 1 << 16;

  private final Int2LongLinkedOpenHashMap refused = new Int2LongLinkedOpenHashMap();

  /** Revocations go first, the newest of them ahead. */
  long of(Admission.Ask ask, long arrival) {
    if (ask.revokes()) {
      return -1 - arrival;
    }
    return ask.key() == null ? arrival : refused.getOrDefault(hash(ask), arrival);
  }

  void refused(Admission.Ask ask, long place) {
    if (ask.key() != null && !ask.revokes()) {
      refused.putAndMoveToLast(hash(ask), place);
      if (refused.size() > MOST_REMEMBERED) {
        refused.removeFirstLong();
      }
    }
  }

  private static int hash(Admission.Ask ask) {
    return Objects.hash(ask.tenant(), ask.byOperator(), ask.key());
  }
}
