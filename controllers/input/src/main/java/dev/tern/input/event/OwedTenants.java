package dev.tern.input.event;

import dev.tern.input.event.EventCursor.Awaited;
import dev.tern.input.event.EventCursor.Debt;
import dev.tern.input.event.EventFeed.Event;
import dev.tern.input.history.ChangePlace;
import dev.tern.input.history.ChangeScope;
import dev.tern.input.history.GroupHistory;
import dev.tern.input.history.SavedChange;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The second events of so many tenants that they cannot have a run each, as when a zone is away. It
 * knows only the tenants, and one stretch of the feed. Once all of a tenant's changes in the
 * stretch are installed, they are all told, also those that were not late.
 */
final class OwedTenants {
  private static final int SCANNED_BYTES = 4 << 20;

  private record Asked(SavedChange change, CompletableFuture<Boolean> installed) {}

  private final EventFeed.Source source;
  private final List<Asked> asked = new ArrayList<>();
  private TenantSet tenants;
  private ChangePlace from;
  private ChangePlace until;

  /** The changes of the recovered tenants have been told up to here. */
  private ChangePlace told;

  private ChangePlace scanned;
  private boolean telling;

  OwedTenants(EventCursor cursor, EventFeed.Source source) {
    this.source = source;
    tenants = new TenantSet(cursor.tenants());
    List<ChangePlace> places = cursor.owed(Debt.OF_TENANTS);
    from = places.isEmpty() ? cursor.next() : places.get(0);
    told = scanned = places.isEmpty() ? from : places.get(1);
    until = places.isEmpty() ? from : places.get(2);
  }

  private static int tenantOf(SavedChange change) {
    ChangeScope reach = change.reach();
    return reach.tenants().size() == 1 && reach.switches().isEmpty()
        ? reach.tenants().getFirst()
        : 0;
  }

  /** Returns false if there is no room, or the change is not of one tenant alone. */
  boolean add(SavedChange change) {
    ChangePlace place = ChangePlace.of(change);
    boolean first = tenants.isEmpty();
    // One that has recovered is told only from where the telling stands.
    if ((tenants.isRecovered(tenantOf(change)) && isTelling() && place.compareTo(told) < 0)
        || !tenants.add(tenantOf(change))) {
      return false;
    }
    if (first || place.compareTo(from) < 0) {
      told = first || !isTelling() ? place : told;
      from = place;
    }
    until = first ? place : OwedRuns.later(until, place);
    return true;
  }

  private boolean isTelling() {
    return !tenants.isInRound() && tenants.anyRecovered();
  }

  boolean isEmpty() {
    return tenants.isEmpty();
  }

  /** Whether the last look left work for the next. */
  boolean isHalfway() {
    return tenants.isInRound() || tenants.anyRecovered();
  }

  int bits() {
    return tenants.bits();
  }

  /**
   * Asks about some tenants, or after a round of that, about the changes of those that recovered.
   *
   * @param summed is given the group through which changes have left the history
   */
  CompletableFuture<?> ask(LongConsumer summed) {
    telling = isTelling();
    GroupHistory.Run kept = source.history().run(told.group(), telling ? SCANNED_BYTES : 0);
    // Read second, so that it is not older than what was just taken.
    long oldest = source.history().oldest();
    if (!isEmpty() && from.group() < oldest) {
      summed.accept(Math.min(oldest - 1, until.group()));
      from = new ChangePlace(oldest, 0);
      told = OwedRuns.later(told, from);
      tenants = from.compareTo(until) > 0 ? new TenantSet("") : tenants;
      telling &= !isEmpty();
    }
    return telling ? askOfChanges(kept.entries()) : askOfTenants();
  }

  private CompletableFuture<?> askOfTenants() {
    List<Integer> some = tenants.takeTurn(EventCursor.MOST_AWAITED);
    List<CompletableFuture<Boolean>> answers =
        some.stream()
            .map(
                key ->
                    source
                        .confirmed()
                        .apply(new ChangeScope(until.group(), List.of(key), List.of())))
            .toList();
    return CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
        .thenRun(
            () -> {
              for (int i = 0; i < some.size(); i++) {
                if (answers.get(i).join()) {
                  tenants.markRecovered(some.get(i));
                }
              }
            });
  }

  private CompletableFuture<?> askOfChanges(List<GroupHistory.Entry> entries) {
    scanned =
        source.scan(
            entries,
            told,
            until,
            () -> asked.size() == EventCursor.MOST_AWAITED,
            change -> {
              if (tenants.isRecovered(tenantOf(change)) && source.wants(change)) {
                asked.add(new Asked(change, source.installed().apply(change)));
              }
            });
    return CompletableFuture.allOf(
        asked.stream().map(Asked::installed).toArray(CompletableFuture[]::new));
  }

  /**
   * Offers the events of the changes that were asked about.
   *
   * @param waits is given those that are not installed after all
   */
  void tell(Predicate<Event> take, BiConsumer<ChangePlace, SavedChange> waits) {
    for (Asked each : asked) {
      ChangePlace place = ChangePlace.of(each.change);
      if (!each.installed.join()) {
        waits.accept(place, each.change);
      } else if (!take.test(new Event(place.group(), each.change, true))) {
        told = place;
        return;
      }
    }
    told = telling ? scanned : told;
    if (telling && told.compareTo(until) > 0) {
      tenants.dropRecovered();
      told = from;
    }
  }

  Stream<Awaited> owed() {
    return Stream.of(from, told, until)
        .filter(_ -> !isEmpty())
        .map(place -> new Awaited(place, Debt.OF_TENANTS));
  }

  String packed() {
    return tenants.toString();
  }
}
