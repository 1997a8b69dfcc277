package dev.tern.input.admission;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.Objects;

/**
 * Gives each change its place in its payer's line, where the lowest goes first. One that was
 * refused gets its old place back when it returns with its idempotency key. Otherwise every retry
 * would be a new draw, and a few changes would lose them all.
 */
final class RetryPlaces {
  private static final int MOST_REMEMBERED = 1 << 16;

  /**
   * @param sinceNanos when the change was first sent here
   */
  record Place(long order, long sinceNanos) {}

  private final Int2ObjectLinkedOpenHashMap<Place> refused = new Int2ObjectLinkedOpenHashMap<>();

  /** Revocations go first, the newest of them ahead. */
  Place of(Admission.Ask ask, long arrival) {
    var fresh = new Place(ask.revokes() ? -1 - arrival : arrival, ask.sinceNanos());
    return ask.revokes() || ask.key() == null ? fresh : refused.getOrDefault(hash(ask), fresh);
  }

  void refused(Admission.Ask ask, Place place) {
    if (ask.key() != null && !ask.revokes()) {
      refused.putAndMoveToLast(hash(ask), place);
      if (refused.size() > MOST_REMEMBERED) {
        refused.removeFirst();
      }
    }
  }

  private static int hash(Admission.Ask ask) {
    return Objects.hash(ask.tenant(), ask.byOperator(), ask.key());
  }
}
