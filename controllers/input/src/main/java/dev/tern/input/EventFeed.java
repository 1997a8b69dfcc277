package dev.tern.input;

import dev.tern.input.EventCursor.Place;
import dev.tern.input.GroupHistory.Entry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Gives each change that altered something exactly one event: when it is installed, or when the
 * feed stops waiting for it. A change that a dead switch holds up is carried in the cursor, and
 * those after it go by.
 *
 * @param wanted which changes this follower may see
 * @param installed says whether a change is installed just now
 */
record EventFeed(
    GroupHistory history,
    Predicate<Reach> wanted,
    Function<Reach, CompletableFuture<Boolean>> installed) {
  static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(60);

  /**
   * For the oldest change of a full cursor, which makes the feed stand still; and in a rolling
   * restart, when a change must be told while some controller still has it.
   */
  static final long SHORT_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int SCANNED_BYTES = 1 << 20;

  /** A page ends with the event that brings its changes, as they are saved, to this size. */
  private static final int PAGE_BYTES = 256 << 10;

  record Event(SavedChange change, boolean installed) {}

  record Page(List<Event> events, EventCursor cursor) {}

  private record Candidate(
      SavedChange change, long appliedNanos, CompletableFuture<Boolean> installed) {
    Place place() {
      return new Place(change.reach().group(), change.index());
    }
  }

  /** Looks once at the awaited changes and some further ones, for up to {@code limit} events. */
  CompletableFuture<Page> look(EventCursor cursor, int limit, long nowNanos) {
    List<Candidate> candidates = new ArrayList<>();
    for (Place place : cursor.awaited()) {
      for (Entry entry : history.from(place.group(), 1, SCANNED_BYTES)) {
        entry.changes().stream()
            .filter(change -> change.index() == place.index())
            .forEach(change -> consider(entry, change, candidates));
      }
    }
    int awaited = candidates.size();
    Place next = scan(cursor.next(), awaited + limit, candidates);
    return CompletableFuture.allOf(
            candidates.stream().map(Candidate::installed).toArray(CompletableFuture[]::new))
        .thenApply(_ -> decide(cursor, candidates, next, limit, nowNanos));
  }

  /** Adds candidates until there are enough, and returns the place after the last one seen. */
  private Place scan(Place from, int enough, List<Candidate> candidates) {
    Place next = from;
    for (Entry entry : history.from(from.group(), Long.MAX_VALUE, SCANNED_BYTES)) {
      for (SavedChange change : entry.changes()) {
        if (change.index() >= next.index()) {
          if (candidates.size() == enough) {
            return new Place(entry.group(), change.index());
          }
          consider(entry, change, candidates);
        }
      }
      next = new Place(entry.group() + 1, 0);
    }
    return next;
  }

  private void consider(Entry entry, SavedChange change, List<Candidate> candidates) {
    if (!change.idle() && wanted.test(change.reach())) {
      candidates.add(new Candidate(change, entry.appliedNanos(), installed.apply(change.reach())));
    }
  }

  private Page decide(
      EventCursor last, List<Candidate> candidates, Place end, int limit, long nowNanos) {
    List<Event> events = new ArrayList<>();
    var awaited = new ArrayDeque<Candidate>();
    Place next = end;
    long bytes = 0;
    for (Candidate candidate : candidates) {
      if (events.size() == limit || bytes >= PAGE_BYTES) {
        if (!last.awaited().contains(candidate.place())) {
          next = candidate.place();
          break;
        }
        awaited.addLast(candidate);
        continue;
      }
      boolean installed = candidate.installed.join();
      long patience =
          history.endangered(candidate.place().group()) ? SHORT_PATIENCE_NANOS : PATIENCE_NANOS;
      if (installed || nowNanos - candidate.appliedNanos >= patience) {
        events.add(new Event(candidate.change, installed));
        bytes += candidate.change.encoded().readableBytes();
        continue;
      }
      if (awaited.size() == EventCursor.MOST_AWAITED) {
        if (nowNanos - awaited.getFirst().appliedNanos < SHORT_PATIENCE_NANOS) {
          next = candidate.place();
          break;
        }
        bytes += awaited.getFirst().change.encoded().readableBytes();
        events.add(new Event(awaited.removeFirst().change, false));
      }
      awaited.addLast(candidate);
    }
    return new Page(
        events,
        new EventCursor(last.cluster(), next, awaited.stream().map(Candidate::place).toList()));
  }
}
