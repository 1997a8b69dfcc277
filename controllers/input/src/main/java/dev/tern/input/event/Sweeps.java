package dev.tern.input.event;

import dev.tern.input.event.EventCursor.Awaited;
import dev.tern.input.event.EventCursor.Debt;
import dev.tern.input.event.EventFeed.Event;
import dev.tern.input.history.ChangePlace;
import dev.tern.input.history.GroupHistory;
import dev.tern.input.history.InstallDates;
import dev.tern.input.history.SavedChange;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Tells the changes behind one that waits, once a cursor has no room to set that aside. No cursor
 * could list those that were told. So each sweep tells all that the log had recorded as installed
 * when it began, and their {@link InstallDates} then say which those were, at any member.
 */
final class Sweeps {
  private static final int SCANNED_BYTES = 4 << 20;

  /** Every change from {@link #from} to just before the end has been told, if it has this date. */
  private record Swept(ChangePlace end, long date) {
    boolean has(ChangePlace place, long dated) {
      return place.compareTo(end) < 0 && dated <= date;
    }
  }

  private record Asked(SavedChange change, boolean due, CompletableFuture<Boolean> installed) {}

  private final EventFeed.Source source;
  private final InstallDates dates;
  private final List<Asked> asked = new ArrayList<>();
  private ChangePlace from;
  private Swept last;

  /** Its date is 0 until its first step. */
  private Swept current;

  private boolean wanted;
  private boolean halfway;
  private ChangePlace scanned;

  Sweeps(EventCursor cursor, EventFeed.Source source) {
    this.source = source;
    dates = source.dates();
    List<Swept> kept =
        cursor.awaited().stream()
            .filter(each -> each.debt() == Debt.SWEPT)
            .map(each -> new Swept(each.place(), each.number()))
            .toList();
    wanted = !kept.isEmpty();
    from = wanted ? kept.get(0).end : cursor.next();
    last = wanted ? kept.get(1) : new Swept(from, 0);
    current = wanted ? kept.get(2) : last;
    scanned = current.end;
  }

  boolean haveTold(SavedChange change) {
    return wanted && haveTold(ChangePlace.of(change), dates.of(change.reach()));
  }

  private boolean haveTold(ChangePlace place, long date) {
    return place.compareTo(from) >= 0 && (last.has(place, date) || current.has(place, date));
  }

  /** Asks about the next few changes. That has the log record them, for the next sweep. */
  CompletableFuture<?> ask(ChangePlace until) {
    return wanted
        ? source.keepDates().get().thenComposeAsync(_ -> step(until), source.worker())
        : CompletableFuture.completedFuture(true);
  }

  private CompletableFuture<Void> step(ChangePlace until) {
    long since = dates.since();
    long now = dates.now();
    if (since > now || now < Math.max(current.date, last.date)) {
      return CompletableFuture.completedFuture(null); // This member is behind.
    }
    if (current.date < since) {
      current = new Swept(from, now);
    }
    GroupHistory.Run kept = source.history().run(current.end.group(), SCANNED_BYTES);
    if (kept.first() > current.end.group()) {
      from = new ChangePlace(kept.first(), 0);
      current = new Swept(from, current.date);
    }
    scanned =
        source.scan(
            kept.entries(),
            current.end,
            until,
            () -> asked.size() == EventCursor.MOST_AWAITED,
            this::consider);
    if (dates.since() != since) {
      asked.clear();
      scanned = current.end;
    }
    halfway = true;
    return CompletableFuture.allOf(
        asked.stream().map(Asked::installed).toArray(CompletableFuture[]::new));
  }

  private void consider(SavedChange change) {
    long date = dates.of(change.reach());
    if (source.wants(change) && !haveTold(ChangePlace.of(change), date)) {
      asked.add(new Asked(change, date <= current.date, source.installed().apply(change)));
    }
  }

  /** Offers the events of the changes that were asked about. */
  void tell(Predicate<Event> take, ChangePlace until) {
    for (Asked each : asked) {
      ChangePlace place = ChangePlace.of(each.change);
      if (each.due
          && !(each.installed.join() && take.test(new Event(place.group(), each.change, true)))) {
        current = new Swept(place, current.date);
        halfway = each.installed.join();
        return;
      }
    }
    current = new Swept(scanned, current.date);
    if (halfway && scanned.compareTo(until) > 0) {
      last = current;
      current = new Swept(from, 0);
      halfway = false;
    }
  }

  /** The change at this place waits, and nothing else lets those behind it pass. */
  void stalledAt(ChangePlace place) {
    if (!wanted || place.compareTo(from) < 0) {
      last = current = new Swept(place, 0);
    }
    wanted = true;
    from = place;
    skipTo(place);
  }

  /** What lies before this place has been told in order or set aside, so no sweep may tell it. */
  void skipTo(ChangePlace place) {
    from = OwedRuns.later(from, place);
    current = new Swept(OwedRuns.later(current.end, from), current.date);
  }

  boolean isHalfway() {
    return halfway;
  }

  Stream<Awaited> owed() {
    return Stream.of(new Swept(from, 0), last, current)
        .filter(_ -> wanted)
        .map(each -> new Awaited(each.end, Debt.SWEPT, each.date));
  }
}
