package dev.tern.input.event;

import dev.tern.input.event.EventCursor.Awaited;
import dev.tern.input.event.EventCursor.Debt;
import dev.tern.input.history.ChangePlace;
import dev.tern.input.history.ChangeScope;
import dev.tern.input.history.GroupHistory;
import dev.tern.input.history.GroupHistory.Entry;
import dev.tern.input.history.SavedChange;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.LongToIntFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One request's looks at the event feed. Each change that altered something gets an event when it
 * is installed. One that a dead switch holds up is carried in the cursor, and those after it go by.
 * After a short while it gets an event that says so, and later one of the {@link SecondEvents}.
 */
final class EventFeed {
  static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A switch may be dead for days, so what waits for one is looked at less often. */
  private static final long SECOND_LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final int SCANNED_BYTES = 1 << 20;

  /** A page ends with the event that brings its changes, as they are saved, to this size. */
  private static final int PAGE_BYTES = 256 << 10;

  /**
   * What the feed is made from.
   *
   * @param nextGroup gives the first group from one on that may have a change for this follower
   * @param wanted which changes this follower may see
   * @param listed how many late changes are listed before a stretch takes them. A stretch looks at
   *     every change that is installed, which thousands of followers cannot each do
   * @param installed says whether a change is installed just now, and has the log date a yes. So it
   *     takes a change from the history, and never what a cursor says
   * @param installedThrough the group through which every change is, whoever follows
   * @param levelAt the feature level at a group
   * @param worker where the history may be searched at length
   */
  record Source(
      GroupHistory history,
      LongUnaryOperator nextGroup,
      Predicate<SavedChange> wanted,
      int listed,
      Function<ChangeScope, CompletableFuture<Boolean>> installed,
      LongSupplier installedThrough,
      HeldChanges held,
      LongToIntFunction levelAt,
      Executor worker) {
    boolean wants(SavedChange change) {
      return !change.idle() && wanted.test(change);
    }

    /**
     * Offers the changes from one place through another, until one is refused or so many bytes are
     * read. Gives the first place that it has not passed.
     *
     * @param groups gives the first group from one on that is worth reading
     */
    ChangePlace scan(
        LongUnaryOperator groups,
        ChangePlace from,
        ChangePlace until,
        long mostBytes,
        Predicate<SavedChange> passes) {
      ChangePlace next = from;
      for (long bytes = 0; bytes < mostBytes; ) {
        long group = Math.min(groups.applyAsLong(next.group()), until.group() + 1);
        next = OwedRuns.later(next, new ChangePlace(group, 0));
        Entry entry = group > until.group() ? null : history.find(group);
        if (entry == null) {
          break;
        }
        for (SavedChange change : entry.changes()) {
          ChangePlace place = ChangePlace.of(change);
          if (place.compareTo(next) >= 0 && (place.compareTo(until) > 0 || !passes.test(change))) {
            return place;
          }
        }
        bytes += entry.encoded().length + 1;
        next = new ChangePlace(group + 1, 0);
      }
      return next;
    }
  }

  /** The change is null in a second event that stands for all groups through its own. */
  record Event(long group, @Nullable SavedChange change, boolean installed) {}

  record Page(List<Event> events, EventCursor cursor) {}

  private record Candidate(
      SavedChange change, long appliedNanos, CompletableFuture<Boolean> installed) {}

  private final Source source;
  private final int listBits;
  private volatile @Nullable Long secondLookAt;

  /** When the last cursor's awaited changes are worth another look, if it has any. */
  private volatile @Nullable Long dueAt;

  EventFeed(Source source) {
    this(source, PackedPlaces.MOST_BITS);
  }

  /** With another room for the list of {@link SecondEvents}. */
  EventFeed(Source source, int listBits) {
    this.source = source;
    this.listBits = listBits;
  }

  /** Looks once at the awaited changes and some further ones, for up to {@code limit} events. */
  CompletableFuture<Page> look(EventCursor cursor, int limit, long nowNanos) {
    dueAt = null;
    List<Candidate> candidates = new ArrayList<>();
    for (ChangePlace place : cursor.owed(Debt.UNTOLD)) {
      for (Entry entry : source.history.from(place.group(), 1, SCANNED_BYTES)) {
        entry.changes().stream()
            .filter(change -> change.index() == place.index())
            .forEach(change -> consider(entry, change, candidates));
      }
    }
    ChangePlace next = scan(cursor.next(), candidates.size() + limit, candidates);
    var second = new SecondEvents(cursor, source, listBits);
    List<CompletableFuture<?>> asked = new ArrayList<>();
    Long last = secondLookAt;
    if (last == null || nowNanos - last >= SECOND_LOOK_NANOS) {
      secondLookAt = nowNanos;
      asked.add(second.ask());
    }
    candidates.forEach(candidate -> asked.add(candidate.installed));
    return CompletableFuture.allOf(asked.toArray(CompletableFuture[]::new))
        .thenComposeAsync(
            _ -> {
              CompletableFuture<?> ofStretch = second.askOfStretch(limit);
              return ofStretch.thenApplyAsync(
                  _ -> decide(cursor, candidates, second, next, new Filling(limit), nowNanos),
                  ofStretch.isDone() ? Runnable::run : source.worker);
            },
            source.worker);
  }

  /** How soon it is worth looking again, though nothing new is saved. */
  long nanosUntilDue(long nowNanos) {
    Long due = dueAt;
    return due == null ? Long.MAX_VALUE : due - nowNanos;
  }

  /** Adds candidates until there are enough, and returns the place after the last one seen. */
  private ChangePlace scan(ChangePlace from, int enough, List<Candidate> candidates) {
    ChangePlace next = from;
    for (long bytes = 0; bytes < SCANNED_BYTES; ) {
      long group = source.nextGroup.applyAsLong(next.group());
      next = group > next.group() ? new ChangePlace(group, 0) : next;
      List<Entry> kept = source.history.from(group, 1, SCANNED_BYTES);
      if (kept.isEmpty()) {
        break;
      }
      Entry entry = kept.getFirst();
      bytes += entry.encoded().length;
      for (SavedChange change : entry.changes()) {
        if (change.index() >= next.index()) {
          if (candidates.size() == enough) {
            return new ChangePlace(entry.group(), change.index());
          }
          consider(entry, change, candidates);
        }
      }
      next = new ChangePlace(entry.group() + 1, 0);
    }
    return next;
  }

  private void consider(Entry entry, SavedChange change, List<Candidate> candidates) {
    if (source.wants(change)) {
      candidates.add(
          new Candidate(change, entry.appliedNanos(), source.installed.apply(change.reach())));
    }
  }

  private Page decide(
      EventCursor last,
      List<Candidate> candidates,
      SecondEvents second,
      ChangePlace end,
      Filling page,
      long nowNanos) {
    second.tell(page::take);
    List<Awaited> untold = new ArrayList<>();
    ChangePlace next = end;
    long rest = PATIENCE_NANOS;
    for (Candidate candidate : candidates) {
      ChangePlace place = ChangePlace.of(candidate.change);
      boolean installed = candidate.installed.join();
      boolean due = installed || nowNanos - candidate.appliedNanos >= PATIENCE_NANOS;
      if (due && page.take(new Event(place.group(), candidate.change, installed))) {
        if (!installed) {
          second.add(place);
        }
      } else if (place.compareTo(last.next()) >= 0
          && (due || untold.size() == EventCursor.MOST_AWAITED)) {
        next = place;
        break;
      } else {
        untold.add(new Awaited(place, Debt.UNTOLD));
        // The longer a change has taken, the less likely it is to be installed in a moment.
        long age = nowNanos - candidate.appliedNanos;
        rest = Math.min(rest, Math.min(age / 4, PATIENCE_NANOS - age));
      }
    }
    ChangePlace firstUntold = untold.isEmpty() ? next : untold.getFirst().place();
    List<Awaited> awaited = Stream.concat(second.owed(firstUntold), untold.stream()).toList();
    secondLookAt = second.isHalfway() ? null : secondLookAt;
    if (awaited.size() > untold.size()) {
      Long looked = secondLookAt;
      rest = Math.min(rest, looked == null ? 0 : looked + SECOND_LOOK_NANOS - nowNanos);
    }
    dueAt = awaited.isEmpty() ? null : nowNanos + rest;
    return new Page(page.events, new EventCursor(last.cluster(), next, awaited));
  }

  private static final class Filling {
    final List<Event> events = new ArrayList<>();
    private final int limit;
    private long bytes;

    Filling(int limit) {
      this.limit = limit;
    }

    boolean take(Event event) {
      if (events.size() == limit || bytes >= PAGE_BYTES) {
        return false;
      }
      bytes += event.change == null ? 0 : event.change.encoded().readableBytes();
      return events.add(event);
    }
  }
}
