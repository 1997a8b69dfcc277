package dev.tern.input.event;

import dev.tern.input.event.EventCursor.Awaited;
import dev.tern.input.event.EventCursor.Debt;
import dev.tern.input.event.EventFeed.Event;
import dev.tern.input.history.ChangePlace;
import dev.tern.input.history.InstallDates;
import dev.tern.input.history.SavedChange;
import dev.tern.input.http.ApiException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Any number of second events in a few numbers: those of all changes in a stretch of the feed that
 * the log had not recorded as installed by one of the {@link InstallDates}. That date moves on in
 * steps, and a step tells its changes in their order.
 */
final class OwedStretch {
  private static final int CLAIMS_PER_STEP = 4096;
  private static final int SCANNED_BYTES = 4 << 20;

  private record Asked(SavedChange change, CompletableFuture<Boolean> installed) {}

  private final EventFeed.Source source;
  private final InstallDates dates;
  private final List<Asked> asked = new ArrayList<>();
  private ChangePlace from;
  private ChangePlace until;
  private long date;

  /** Where the step ends, or the same date if none is under way. */
  private long stepDate;

  /** The step has told its changes before this place. */
  private ChangePlace stepped;

  private ChangePlace scanned;

  /** No event of this look or of an earlier one is of a change with a later date. */
  private long present = InstallDates.NONE;

  OwedStretch(EventCursor cursor, EventFeed.Source source) {
    this.source = source;
    dates = source.history().dates();
    List<Awaited> kept = cursor.awaited().stream().filter(it -> it.debt() == Debt.DATED).toList();
    if (kept.isEmpty()) {
      from = stepped = cursor.next();
      until = new ChangePlace(0, 0);
    } else {
      from = kept.get(0).place();
      date = kept.get(0).number();
      stepped = OwedRuns.later(from, kept.get(1).place());
      stepDate = Math.max(date, kept.get(1).number());
      until = kept.get(2).place();
    }
    scanned = stepped;
  }

  boolean isEmpty() {
    return from.compareTo(until) > 0;
  }

  boolean owes(SavedChange change) {
    ChangePlace place = ChangePlace.of(change);
    return place.compareTo(from) >= 0
        && place.compareTo(until) <= 0
        && dates.of(change.reach()) > (place.compareTo(stepped) < 0 ? stepDate : date);
  }

  /** Has the log record those that are installed by now. */
  CompletableFuture<?> review() {
    return isEmpty()
        ? CompletableFuture.completedFuture(true)
        : source.held().review(until.group());
  }

  /**
   * Finds the next changes that the log has recorded, and asks whether a switch has lost them
   * since. Call it once all other questions of the look are answered.
   *
   * @param elsewhere the changes that the cursor owes in another way
   * @param summed is given the group through which changes have left the history
   */
  CompletableFuture<?> ask(int limit, Predicate<SavedChange> elsewhere, LongConsumer summed) {
    present = dates.now();
    long oldest = source.history().oldest();
    if (!isEmpty() && from.group() < oldest) {
      summed.accept(Math.min(oldest - 1, until.group()));
      from = new ChangePlace(oldest, 0);
      stepped = OwedRuns.later(stepped, from);
    }
    if (isEmpty()) {
      date = stepDate = Math.max(stepDate, present);
    } else if (stepDate == date) {
      stepDate = Math.max(date, dates.after(date, CLAIMS_PER_STEP));
      stepped = from;
    }
    scanned = stepped;
    if (!isEmpty() && stepDate <= dates.now()) {
      LongUnaryOperator dated = dates.groupsDated(date, stepDate);
      scanned =
          source.scan(
              dated.andThen(source.nextGroup()),
              stepped,
              until,
              SCANNED_BYTES,
              change -> {
                if (asked.size() == limit) {
                  return false;
                }
                if (owes(change)
                    && dates.of(change.reach()) <= stepDate
                    && source.wants(change)
                    && !elsewhere.test(change)) {
                  asked.add(new Asked(change, source.installed().apply(change.reach())));
                }
                return true;
              });
      requireDates();
    }
    return CompletableFuture.allOf(
        asked.stream().map(Asked::installed).toArray(CompletableFuture[]::new));
  }

  private void requireDates() {
    if (from.group() < dates.knownFrom()) {
      throw new ApiException(410, "this controller has lost the order of the cursor's events");
    }
  }

  /**
   * Offers the events of the changes that were asked about.
   *
   * @param lost is given those that are no longer installed
   */
  void tell(Predicate<Event> take, Consumer<ChangePlace> lost) {
    for (Asked each : asked) {
      ChangePlace place = ChangePlace.of(each.change);
      if (!each.installed.join()) {
        lost.accept(place);
      } else if (!take.test(new Event(place.group(), each.change, true))) {
        stepped = place;
        return;
      }
    }
    stepped = scanned;
    if (!isEmpty() && stepped.compareTo(until) > 0) {
      date = stepDate;
      ChangePlace first =
          source.scan(
              source.nextGroup(), from, until, SCANNED_BYTES, it -> !owes(it) || !source.wants(it));
      requireDates();
      from = stepped = first;
    }
  }

  /** Whether the last look left work for the next. */
  boolean isHalfway() {
    return !isEmpty() && (!isCurrent() || source.held().isHalfway());
  }

  /** Only then can it grow, since it would else take in changes that were told. */
  boolean isCurrent() {
    return date == stepDate && date >= present;
  }

  boolean beginsBefore(ChangePlace place) {
    return !isEmpty() && from.compareTo(place) <= 0;
  }

  /**
   * Takes a late change in, unless the log has recorded it already. All that lie in between must
   * have had their first event.
   */
  boolean add(SavedChange change) {
    ChangePlace place = ChangePlace.of(change);
    if (dates.of(change.reach()) <= date || place.group() < dates.knownFrom()) {
      return false;
    }
    boolean first = isEmpty();
    until = first ? place : OwedRuns.later(until, place);
    from = stepped = first || place.compareTo(from) < 0 ? place : from;
    return true;
  }

  Stream<Awaited> owed() {
    return Stream.of(
            new Awaited(from, Debt.DATED, date),
            new Awaited(stepped, Debt.DATED, stepDate),
            new Awaited(until, Debt.DATED))
        .filter(_ -> !isEmpty());
  }
}
