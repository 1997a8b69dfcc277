package dev.tern.input.admission;

import dev.tern.config.command.Budget.Verdict;
import dev.tern.input.http.Deadlines;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BiConsumer;

/**
 * Brings each deferred change and its verdict together, whichever comes first. They travel on
 * different threads, so a controller that applies both in one burst may hear the verdict first. For
 * {@link Admission}'s thread.
 */
final class Tickets {
  private record Unclaimed(Verdict verdict, long sinceNanos) {}

  private final Map<Long, Waiter> waiting = new HashMap<>();

  /** Most are for other controllers' changes. */
  private final SequencedMap<Long, Unclaimed> unclaimed = new LinkedHashMap<>();

  private final BiConsumer<Waiter, Verdict> judged;

  Tickets(BiConsumer<Waiter, Verdict> judged) {
    this.judged = judged;
  }

  void deferred(long ticket, Waiter waiter) {
    Unclaimed early = unclaimed.remove(ticket);
    if (early == null) {
      waiting.put(ticket, waiter);
    } else {
      judged.accept(waiter, early.verdict);
    }
  }

  void ended(long ticket, Waiter waiter) {
    waiting.remove(ticket, waiter);
  }

  void heard(Verdict verdict, long now) {
    while (!unclaimed.isEmpty()
        && now - unclaimed.firstEntry().getValue().sinceNanos > Deadlines.WAIT) {
      unclaimed.pollFirstEntry();
    }
    Waiter waiter = waiting.remove(verdict.ticket());
    if (waiter == null) {
      unclaimed.putLast(verdict.ticket(), new Unclaimed(verdict, now));
    } else {
      judged.accept(waiter, verdict);
    }
  }
}
