package dev.tern.input.event;

import dev.tern.input.event.EventCursor.Awaited;
import dev.tern.input.event.EventCursor.Debt;
import dev.tern.input.history.ChangePlace;
import dev.tern.input.history.ChangeScope;
import dev.tern.input.history.GroupHistory;
import dev.tern.input.history.GroupHistory.Entry;
import dev.tern.input.history.InstallDates;
import dev.tern.input.history.SavedChange;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;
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
   * @param installed says whether a change is installed just now, and has the log record a yes. So
   *     it takes a change from the history, and never what a cursor says
   * @param confirmed a hint of the same, which leaves no record
   * @param installedThrough the group through which every change is, whoever follows
   * @param keepDates has the dates kept and brought up to the present
   * @param worker where the history may be searched at length
   */
  record Source(
      GroupHistory history,
      LongUnaryOperator nextGroup,
      Predicate<SavedChange> wanted,
      Function<SavedChange, CompletableFuture<Boolean>> installed,
      Function<ChangeScope, CompletableFuture<Boolean>> confirmed,
      LongSupplier installedThrough,
      InstallDates dates,
      Supplier<CompletableFuture<?>> keepDates,
      Executor worker) {
    boolean wants(SavedChange change) {
      return !change.idle() && wanted.test(change);
    }

    /**
     * Passes on the groups' changes from one place through another, until that is enough. Gives the
     * first place that it has not passed, which is beyond each group that it has gone through.
     */
    ChangePlace scan(
        List<Entry> entries,
        ChangePlace from,
        ChangePlace until,
        BooleanSupplier enough,
        Consumer<SavedChange> each) {
      ChangePlace next = from;
      for (Entry entry : entries) {
        for (SavedChange change : entry.changes()) {
          ChangePlace place = ChangePlace.of(change);
          if (place.compareTo(from) >= 0) {
            if (place.compareTo(until) > 0 || enough.getAsBoolean()) {
              return place;
            }
            each.accept(change);
          }
        }
        next = OwedRuns.later(next, new ChangePlace(entry.group() + 1, 0));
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
  private final int level;
  private final int listBits;
  private volatile @Nullable Long secondLookAt;

  /** When the last cursor's awaited changes are worth another look, if it has any. */
  private volatile @Nullable Long dueAt;

  /**
   * @param level the feature level, which tells what the log knows of installs
   */
  EventFeed(Source source, int level) {
    this(source, level, PackedPlaces.MOST_BITS);
  }

  /** With another room for the list of {@link SecondEvents}. */
  EventFeed(Source source, int level, int listBits) {
    this.source = source;
    this.level = level;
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
    var second = new SecondEvents(cursor, source, listBits, level);
    List<CompletableFuture<?>> asked = new ArrayList<>();
    Long last = secondLookAt;
    if (last == null || nowNanos - last >= SECOND_LOOK_NANOS) {
      secondLookAt = nowNanos;
      asked.add(second.ask());
    }
    candidates.forEach(candidate -> asked.add(candidate.installed));
    return CompletableFuture.allOf(asked.toArray(CompletableFuture[]::new))
        .thenApplyAsync(
            _ -> decide(cursor, candidates, second, next, new Filling(limit), nowNanos),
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
      candidates.add(new Candidate(change, entry.appliedNanos(), source.installed.apply(change)));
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
    List<Awaited> awaited = Stream.concat(second.owed(), untold.stream()).toList();
    secondLookAt = second.isHalfway() ? null : secondLookAt;
    if (awaited.size() > untold.size()) {
      Long looked = secondLookAt;
      rest = Math.min(rest, looked == null ? 0 : looked + SECOND_LOOK_NANOS - nowNanos);
    }
    dueAt = awaited.isEmpty() ? null : nowNanos + rest;
    return new Page(page.events, new EventCursor(last.cluster(), next, awaited, second.tenants()));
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
