package dev.tern.input;

import dev.tern.input.EventCursor.Awaited;
import dev.tern.input.EventCursor.Debt;
import dev.tern.input.EventCursor.Place;
import dev.tern.input.EventFeed.Event;
import dev.tern.input.GroupHistory.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The changes whose events said "not installed", during one look at a follower's feed. The latest
 * are listed. Older ones merge into a run, all of whose changes are told again in order.
 */
final class SecondEvents {
  private static final int SCANNED_BYTES = 1 << 20;

  /** A change, or null if it has left the history, and whether it is installed. */
  private record Asked(
      Place place, @Nullable SavedChange change, CompletableFuture<Boolean> installed) {}

  private final TreeSet<Place> listed;
  private final List<Asked> askedOfList = new ArrayList<>();
  private final List<Asked> askedOfRun = new ArrayList<>();

  /** The run is empty if it starts after its end. */
  private Place from;

  private Place until;
  private Place scanned;

  SecondEvents(EventCursor cursor) {
    listed = new TreeSet<>(cursor.owed(Debt.TOLD));
    from = cursor.owed(Debt.FROM).stream().findAny().orElse(new Place(1, 0));
    until = cursor.owed(Debt.UNTIL).stream().findAny().orElse(new Place(0, 0));
    scanned = from;
  }

  /** Asks how they stand. Call {@link #tell} once the answers have come. */
  List<CompletableFuture<Boolean>> ask(EventFeed.Source source) {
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
    if (hasRun()) {
      askOfRun(source);
    }
    return Stream.concat(askedOfList.stream(), askedOfRun.stream()).map(Asked::installed).toList();
  }

  private void askOfRun(EventFeed.Source source) {
    GroupHistory.Run run = source.history().run(from.group(), SCANNED_BYTES);
    if (run.first() > from.group()) {
      askedOfRun.add(
          forgotten(new Place(Math.min(run.first() - 1, until.group()), Place.LAST_INDEX), source));
    }
    for (Entry entry : run.entries()) {
      for (SavedChange change : entry.changes()) {
        Place place = Place.of(change);
        if (place.compareTo(until) > 0 || askedOfRun.size() == EventCursor.MOST_AWAITED) {
          return;
        }
        if (place.compareTo(from) >= 0) {
          scanned = after(place);
          if (source.wants(change)) {
            askedOfRun.add(ask(change, source));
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
    boolean all = true;
    for (int i = 0; all && i < askedOfRun.size(); i++) {
      all = told.test(askedOfRun.get(i));
      from = all ? after(askedOfRun.get(i).place) : from;
    }
    from = all && scanned.compareTo(from) > 0 ? scanned : from;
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
      Place oldest = listed.removeFirst();
      boolean had = hasRun();
      from = had && from.compareTo(oldest) < 0 ? from : oldest;
      until = had && until.compareTo(oldest) > 0 ? until : oldest;
    }
  }

  private boolean hasRun() {
    return from.compareTo(until) <= 0;
  }

  Stream<Awaited> owed() {
    return Stream.concat(
        hasRun()
            ? Stream.of(new Awaited(from, Debt.FROM), new Awaited(until, Debt.UNTIL))
            : Stream.empty(),
        listed.stream().map(place -> new Awaited(place, Debt.TOLD)));
  }
}
