package dev.tern.input.event;

import dev.tern.input.event.EventCursor.Awaited;
import dev.tern.input.event.EventCursor.Debt;
import dev.tern.input.event.EventFeed.Event;
import dev.tern.input.event.OwedRuns.Run;
import dev.tern.input.history.ChangePlace;
import dev.tern.input.history.GroupHistory.Entry;
import dev.tern.input.history.SavedChange;
import dev.tern.node.Feature;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The changes whose events said "not installed", during one look at a follower's feed. As a rule
 * they are in an {@link OwedStretch}. That cannot hold one which was installed before and is lost.
 * Those are listed, and are looked at a few hundred at a time, and too many go into {@link
 * OwedRuns}. A run is told in order, so a change that still waits is set aside to let others pass.
 */
final class SecondEvents {
  private static final int SCANNED_BYTES = 4 << 20;
  private static final int LEAST_ASKED = 10;
  private static final int MOST_MOVED = 2000;

  /** A change, or null for all through its group, and whether it is installed. */
  private record Asked(
      ChangePlace place, @Nullable SavedChange change, CompletableFuture<Boolean> installed) {}

  /**
   * A run's first and last change. Like changes wait for the same switches, so while both wait, the
   * run is not worth a search of the history.
   */
  private record Ends(Run run, @Nullable Asked first, @Nullable Asked last) {
    boolean waiting() {
      return first != null && !first.installed.join() && !lastInstalled();
    }

    boolean lastInstalled() {
      return last != null && last.installed.join();
    }
  }

  /** A run's next changes, and the place after the last one that was looked at. */
  private record Batch(Ends ends, List<Asked> asked, ChangePlace scanned) {}

  private final EventFeed.Source source;
  private final int listBits;
  private final TreeSet<ChangePlace> listed;
  private final OwedRuns runs;
  private final OwedStretch dated;
  private final List<Asked> askedOfList = new ArrayList<>();
  private final List<Batch> batches = new ArrayList<>();
  private @Nullable Asked askedOfSum;

  /** The listed change that the next look begins with, or null for the first. */
  private @Nullable ChangePlace resume;

  /** Whether a run has moved on, and has more. */
  private boolean moved;

  private @Nullable Entry lastRead;
  private List<SavedChange> lastChanges = List.of();

  /**
   * @param listBits the room for {@link PackedPlaces}
   */
  SecondEvents(EventCursor cursor, EventFeed.Source source, int listBits) {
    this.source = source;
    this.listBits = listBits;
    resume = cursor.owed(Debt.RESUME).stream().findAny().orElse(null);
    listed = new TreeSet<>(cursor.owed(Debt.TOLD));
    runs = new OwedRuns(cursor, source);
    dated = new OwedStretch(cursor, source);
  }

  /** Asks how they stand. */
  CompletableFuture<?> ask() {
    askOfList();
    long through =
        Math.clamp(source.installedThrough().getAsLong(), runs.summedBefore, runs.summed);
    askedOfSum = through == 0 ? null : ask(new ChangePlace(through, ChangePlace.LAST_INDEX), null);
    List<Ends> ends =
        runs.each().stream()
            .map(run -> new Ends(run, askOfEnd(run, run.from), askOfEnd(run, run.until)))
            .toList();
    var first =
        answered(
            Stream.concat(
                Stream.concat(askedOfList.stream(), Stream.ofNullable(askedOfSum)),
                ends.stream()
                    .flatMap(
                        it ->
                            Stream.concat(
                                Stream.ofNullable(it.first), Stream.ofNullable(it.last)))));
    return CompletableFuture.allOf(
        dated.review(),
        ends.isEmpty() ? first : first.thenComposeAsync(_ -> askOfRuns(ends), source.worker()));
  }

  /** Call once all other questions of the look are answered, and {@link #tell} after that. */
  CompletableFuture<?> askOfStretch(int limit) {
    return dated.ask(
        limit, change -> listed.contains(ChangePlace.of(change)) || runs.holds(change), runs::sum);
  }

  private void askOfList() {
    List<ChangePlace> some =
        (resume == null ? listed : listed.tailSet(resume))
            .stream().limit(EventCursor.MOST_AWAITED).toList();
    resume = some.isEmpty() ? null : listed.higher(some.getLast());
    for (ChangePlace place : some) {
      SavedChange change = changeAt(place);
      if (change == null && isLong()) {
        listed.remove(place);
        runs.sum(place.group());
      } else if (change == null || source.wants(change)) {
        askedOfList.add(ask(place, change));
      } else {
        listed.remove(place);
      }
    }
  }

  private boolean isLong() {
    return listed.size() > EventCursor.MOST_AWAITED;
  }

  /** Whether the last look left work for the next. */
  boolean isHalfway() {
    return resume != null || moved || dated.isHalfway();
  }

  private static CompletableFuture<Void> answered(Stream<Asked> asked) {
    return CompletableFuture.allOf(asked.map(Asked::installed).toArray(CompletableFuture[]::new));
  }

  private @Nullable SavedChange changeAt(ChangePlace place) {
    Entry entry = source.history().find(place.group());
    if (entry != null && (lastRead == null || lastRead.group() != entry.group())) {
      lastRead = entry;
      lastChanges = entry.changes();
    }
    return entry == null || place.index() >= lastChanges.size()
        ? null
        : lastChanges.get(place.index());
  }

  private Asked ask(ChangePlace place, @Nullable SavedChange change) {
    return new Asked(
        place,
        change,
        change == null
            ? CompletableFuture.completedFuture(
                place.group() <= source.installedThrough().getAsLong())
            : source.installed().apply(change.reach()));
  }

  private @Nullable Asked askOfEnd(Run run, ChangePlace place) {
    SavedChange change = run.takesAll() ? null : changeAt(place);
    return change != null && runs.holds(run, change) ? ask(place, change) : null;
  }

  /** The runs share the work of one look. */
  private CompletableFuture<Void> askOfRuns(List<Ends> all) {
    List<Ends> moving = all.stream().filter(ends -> !ends.waiting()).toList();
    moving.forEach(ends -> batches.add(askOfRun(ends, moving.size())));
    return answered(batches.stream().flatMap(batch -> batch.asked.stream()));
  }

  private Batch askOfRun(Ends ends, int shares) {
    Run run = ends.run;
    int most = Math.max(LEAST_ASKED, EventCursor.MOST_AWAITED / shares);
    List<Asked> asked = new ArrayList<>();
    long oldest = source.history().oldest();
    if (oldest > run.from.group()) {
      asked.add(
          ask(
              new ChangePlace(Math.min(oldest - 1, run.until.group()), ChangePlace.LAST_INDEX),
              null));
    }
    ChangePlace scanned =
        source.scan(
            source.nextGroup(),
            OwedRuns.later(run.from, new ChangePlace(oldest, 0)),
            run.until,
            SCANNED_BYTES / shares,
            change ->
                asked.size() < most
                    && (!runs.holds(run, change)
                        || asked.add(ask(ChangePlace.of(change), change))));
    return new Batch(ends, asked, scanned);
  }

  /** Offers the events of those that are installed. */
  void tell(Predicate<Event> page) {
    dated.tell(page, listed::add);
    // The stretch passes over these, so they must not be gone before it has.
    Predicate<Event> take =
        event -> (event.change() == null || !dated.owes(event.change())) && page.test(event);
    Predicate<Asked> told =
        asked ->
            asked.installed.join() && take.test(new Event(asked.place.group(), asked.change, true));
    if (askedOfSum != null && told.test(askedOfSum)) {
      runs.toldThrough(askedOfSum.place.group());
    }
    // Changes that are set aside out of order would need a run each.
    boolean oldest = true;
    for (Batch batch : batches) {
      Run run = batch.ends.run;
      ChangePlace before = run.from;
      advance(batch, told, run.takesAll() ? oldest : batch.ends.lastInstalled());
      moved |= !run.isEmpty() && !run.from.equals(before);
      oldest &= !run.takesAll() || run.isEmpty();
    }
    runs.dropEmpty();
    for (Asked asked : askedOfList) {
      if (told.test(asked)) {
        listed.remove(asked.place);
      } else if (asked.installed.join()) {
        resume = asked.place; // The page is full.
        return;
      }
    }
  }

  private void advance(Batch batch, Predicate<Asked> told, boolean setsAside) {
    Run run = batch.ends.run;
    for (Asked asked : batch.asked) {
      boolean passed =
          asked.installed.join()
              ? told.test(asked)
              : (setsAside || asked.change == null)
                  && runs.setAside(asked.place, asked.change, true);
      if (!passed) {
        run.from = asked.change == null ? run.from : asked.place;
        return;
      }
      run.from = after(asked.place);
    }
    run.from = OwedRuns.later(run.from, batch.scanned);
  }

  private static ChangePlace after(ChangePlace place) {
    return place.index() == ChangePlace.LAST_INDEX
        ? new ChangePlace(place.group() + 1, 0)
        : new ChangePlace(place.group(), place.index() + 1);
  }

  void add(ChangePlace place) {
    listed.add(place);
  }

  /**
   * Ends the look. What the list has no room for goes into runs.
   *
   * @param untold all changes before this place have had their first event
   */
  Stream<Awaited> owed(ChangePlace untold) {
    if (dated.isCurrent() && (!dated.isEmpty() || listed.size() > source.listed())) {
      moveToStretch(untold);
    }
    int room = room();
    while (isLong() && listed.size() > room) {
      ChangePlace oldest = listed.removeFirst();
      runs.add(oldest, changeAt(oldest));
    }
    return Stream.of(
            runs.owed(),
            dated.owed(),
            listed.stream().map(place -> new Awaited(place, Debt.TOLD)),
            Stream.ofNullable(isLong() ? resume : null)
                .map(place -> new Awaited(place, Debt.RESUME)))
        .flatMap(some -> some);
  }

  private int room() {
    return isLong() ? PackedPlaces.fitting(listed, listBits) : listed.size();
  }

  /** While a member of release 0.7.0 may get the cursor, the list is used as long as it lasts. */
  private void moveToStretch(ChangePlace untold) {
    Feature needed = room() < listed.size() ? Feature.LOGGED_INSTALLS : Feature.DATED_SECOND_EVENTS;
    for (ChangePlace place :
        listed.headSet(untold, false).descendingSet().stream().limit(MOST_MOVED).toList()) {
      if (needed.at(source.levelAt().applyAsInt(place.group())) || dated.beginsBefore(place)) {
        SavedChange change = changeAt(place);
        if (change != null && dated.add(change)) {
          listed.remove(place);
        }
      }
    }
  }
}
