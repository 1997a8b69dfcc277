package dev.tern.input;

import dev.tern.input.EventCursor.Awaited;
import dev.tern.input.EventCursor.Debt;
import dev.tern.input.EventCursor.Place;
import dev.tern.input.EventFeed.Event;
import dev.tern.input.GroupHistory.Entry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The changes whose events said "not installed", during one look at a follower's feed. The latest
 * are listed. Older ones join runs, in which every change that the follower sees is owed, and is
 * told in order. A cursor is bounded, so at worst two runs must merge with what lies between them,
 * which is then told twice.
 */
final class SecondEvents {
  private static final int SCANNED_BYTES = 1 << 20;
  private static final int LEAST_ASKED = 10;

  /** A change, or null if it has left the history, and whether it is installed. */
  private record Asked(
      Place place, @Nullable SavedChange change, CompletableFuture<Boolean> installed) {}

  /** Adjoining changes. It is empty if it starts after its end. */
  private static final class Run {
    final List<Asked> asked = new ArrayList<>();
    Place from;
    Place until;
    Place scanned;

    Run(Place from, Place until) {
      this.from = from;
      this.until = until;
      scanned = from;
    }
  }

  private final EventFeed.Source source;
  private final int mostRuns;
  private final TreeSet<Place> listed;
  private final List<Asked> askedOfList = new ArrayList<>();

  /** Oldest first. */
  private final List<Run> runs = new ArrayList<>();

  SecondEvents(EventCursor cursor, EventFeed.Source source, int mostRuns) {
    this.source = source;
    this.mostRuns = mostRuns;
    listed = new TreeSet<>(cursor.owed(Debt.TOLD));
    Iterator<Place> ends = cursor.owed(Debt.UNTIL).iterator();
    cursor.owed(Debt.FROM).forEach(from -> runs.add(new Run(from, ends.next())));
  }

  /** Asks how they stand. Call {@link #tell} once the answers have come. */
  List<CompletableFuture<Boolean>> ask() {
    for (Place place : List.copyOf(listed)) {
      Entry entry = source.history().find(place.group());
      if (entry == null) {
        askedOfList.add(forgotten(place, source));
      } else {
        entry.changes().stream()
            .skip(place.index())
            .limit(1)
            .forEach(
                change -> {
                  var _ =
                      source.wants(change)
                          ? askedOfList.add(ask(change, source))
                          : listed.remove(place);
                });
      }
    }
    runs.forEach(this::askOfRun);
    return Stream.concat(askedOfList.stream(), runs.stream().flatMap(run -> run.asked.stream()))
        .map(Asked::installed)
        .toList();
  }

  /** The runs share the work of one look. */
  private void askOfRun(Run run) {
    int most = Math.max(LEAST_ASKED, EventCursor.MOST_AWAITED / runs.size());
    GroupHistory.Run kept = source.history().run(run.from.group(), SCANNED_BYTES / runs.size());
    if (kept.first() > run.from.group()) {
      run.asked.add(
          forgotten(
              new Place(Math.min(kept.first() - 1, run.until.group()), Place.LAST_INDEX), source));
    }
    for (Entry entry : kept.entries()) {
      for (SavedChange change : entry.changes()) {
        Place place = Place.of(change);
        if (place.compareTo(run.until) > 0 || run.asked.size() == most) {
          return;
        }
        if (place.compareTo(run.from) >= 0) {
          run.scanned = after(place);
          if (source.wants(change)) {
            run.asked.add(ask(change, source));
          }
        }
      }
    }
  }

  private static Asked ask(SavedChange change, EventFeed.Source source) {
    return new Asked(Place.of(change), change, source.installed().apply(change.reach()));
  }

  private static Asked forgotten(Place place, EventFeed.Source source) {
    return new Asked(
        place,
        null,
        CompletableFuture.completedFuture(place.group() <= source.installedThrough().getAsLong()));
  }

  /** Offers the events of those that are installed, until one is not taken. */
  void tell(Predicate<Event> take) {
    Predicate<Asked> told =
        asked ->
            asked.installed.join() && take.test(new Event(asked.place.group(), asked.change, true));
    for (Run run : runs) {
      boolean all = true;
      for (int i = 0; all && i < run.asked.size(); i++) {
        all = told.test(run.asked.get(i));
        run.from = all ? after(run.asked.get(i).place) : run.from;
      }
      run.from = all && run.scanned.compareTo(run.from) > 0 ? run.scanned : run.from;
    }
    runs.removeIf(run -> run.from.compareTo(run.until) > 0);
    askedOfList.stream().filter(told).forEach(asked -> listed.remove(asked.place));
  }

  private static Place after(Place place) {
    return place.index() == Place.LAST_INDEX
        ? new Place(place.group() + 1, 0)
        : new Place(place.group(), place.index() + 1);
  }

  void add(Place place) {
    listed.add(place);
    if (listed.size() > EventCursor.MOST_AWAITED) {
      addToRuns(listed.removeFirst());
    }
  }

  private void addToRuns(Place place) {
    int at = runs.size();
    while (at > 0 && runs.get(at - 1).from.compareTo(place) > 0) {
      at--;
    }
    runs.add(at, new Run(place, place));
    if (at > 0 && !wantsAnyBetween(runs.get(at - 1).until, place)) {
      mergeWithNext(at - 1);
    }
    // The oldest have most likely left the history, where nothing can be told twice.
    while (runs.size() > mostRuns) {
      mergeWithNext(0);
    }
  }

  private void mergeWithNext(int at) {
    Run run = runs.get(at);
    run.until = Collections.max(List.of(run.until, runs.remove(at + 1).until));
  }

  /** It also says yes if they are too far apart to look. */
  private boolean wantsAnyBetween(Place one, Place other) {
    long scanned = 0;
    for (long group = Math.max(one.group(), source.history().oldest());
        group <= other.group();
        group++) {
      Entry entry = source.history().find(group);
      if (entry == null || scanned > SCANNED_BYTES) {
        return true;
      }
      scanned += entry.encoded().length + 1;
      for (SavedChange change : entry.changes()) {
        Place place = Place.of(change);
        if (place.compareTo(one) > 0 && place.compareTo(other) < 0 && source.wants(change)) {
          return true;
        }
      }
    }
    return false;
  }

  Stream<Awaited> owed() {
    return Stream.concat(
        runs.stream()
            .flatMap(
                run ->
                    Stream.of(
                        new Awaited(run.from, Debt.FROM), new Awaited(run.until, Debt.UNTIL))),
        listed.stream().map(place -> new Awaited(place, Debt.TOLD)));
  }
}
