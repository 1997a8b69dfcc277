package dev.tern.input.event;

import dev.tern.input.event.EventCursor.Awaited;
import dev.tern.input.event.EventCursor.Debt;
import dev.tern.input.event.EventFeed.Event;
import dev.tern.input.event.OwedRuns.Run;
import dev.tern.input.history.ChangePlace;
import dev.tern.input.history.GroupHistory;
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
 * The changes whose events said "not installed", during one look at a follower's feed. The latest
 * are listed, and are looked at a few hundred at a time. Older ones are in {@link OwedRuns}. A run
 * is told in order, so a change that still waits is set aside to let the others pass. If there is
 * no room for that, {@link Sweeps} tell them.
 */
final class SecondEvents {
  private static final int SCANNED_BYTES = 4 << 20;
  private static final int LEAST_ASKED = 10;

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
  private record Stretch(Ends ends, List<Asked> asked, ChangePlace scanned) {}

  private final EventFeed.Source source;
  private final int listBits;
  private final TreeSet<ChangePlace> listed;
  private final OwedRuns runs;
  private final Sweeps sweeps;
  private final boolean maySweep;

  /** The end of the runs that hold all changes, or null if there are none. */
  private final @Nullable ChangePlace sweptUntil;

  private final List<Asked> askedOfList = new ArrayList<>();
  private final List<Stretch> stretches = new ArrayList<>();
  private @Nullable Asked askedOfSum;

  /** The listed change that the next look begins with, or null for the first. */
  private @Nullable ChangePlace resume;

  /** Whether a run has moved on, and has more. */
  private boolean moved;

  private @Nullable Entry lastRead;
  private List<SavedChange> lastChanges = List.of();

  /**
   * @param listBits the room for {@link PackedPlaces}
   * @param level the feature level
   */
  SecondEvents(EventCursor cursor, EventFeed.Source source, int listBits, int level) {
    this.source = source;
    this.listBits = listBits;
    resume = cursor.owed(Debt.RESUME).stream().findAny().orElse(null);
    listed = new TreeSet<>(cursor.owed(Debt.TOLD));
    runs = new OwedRuns(cursor, source, level);
    sweeps = new Sweeps(cursor, source);
    maySweep = Feature.SWEEPS_BY_INSTALL_DATE.at(level);
    sweptUntil =
        runs.each().stream()
            .filter(Run::takesAll)
            .map(run -> run.until)
            .reduce(OwedRuns::later)
            .orElse(null);
  }

  /** Asks how they stand. Call {@link #tell} once that is done. */
  CompletableFuture<?> ask() {
    askOfList();
    CompletableFuture<?> ofTenants = runs.tenants.ask(runs::sum);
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
        ofTenants,
        sweptUntil == null ? first : sweeps.ask(sweptUntil),
        ends.isEmpty() ? first : first.thenComposeAsync(_ -> askOfRuns(ends), source.worker()));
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
    return resume != null || moved || runs.tenants.isHalfway();
  }

  String tenants() {
    return runs.tenants.packed();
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
            : source.installed().apply(change));
  }

  private @Nullable Asked askOfEnd(Run run, ChangePlace place) {
    SavedChange change = run.takesAll() ? null : changeAt(place);
    return change != null && runs.holds(run, change) ? ask(place, change) : null;
  }

  /** The runs share the work of one look. */
  private CompletableFuture<Void> askOfRuns(List<Ends> all) {
    List<Ends> moving = all.stream().filter(ends -> !ends.waiting()).toList();
    moving.forEach(ends -> stretches.add(askOfRun(ends, moving.size())));
    return answered(stretches.stream().flatMap(stretch -> stretch.asked.stream()));
  }

  private Stretch askOfRun(Ends ends, int shares) {
    Run run = ends.run;
    int most = Math.max(LEAST_ASKED, EventCursor.MOST_AWAITED / shares);
    List<Asked> asked = new ArrayList<>();
    GroupHistory.Run kept = source.history().run(run.from.group(), SCANNED_BYTES / shares);
    if (kept.first() > run.from.group()) {
      asked.add(
          ask(
              new ChangePlace(
                  Math.min(kept.first() - 1, run.until.group()), ChangePlace.LAST_INDEX),
              null));
    }
    ChangePlace scanned =
        source.scan(
            kept.entries(),
            run.from,
            run.until,
            () -> asked.size() == most,
            change -> {
              if (runs.holds(run, change)) {
                asked.add(ask(ChangePlace.of(change), change));
              }
            });
    return new Stretch(ends, asked, scanned);
  }

  /** Offers the events of those that are installed. */
  void tell(Predicate<Event> page) {
    Predicate<Event> take =
        event -> (event.change() != null && sweeps.haveTold(event.change())) || page.test(event);
    if (sweptUntil != null) {
      sweeps.tell(page, sweptUntil);
    }
    Predicate<Asked> told =
        asked ->
            asked.installed.join() && take.test(new Event(asked.place.group(), asked.change, true));
    if (askedOfSum != null && told.test(askedOfSum)) {
      runs.toldThrough(askedOfSum.place.group());
    }
    // Changes that are set aside out of order would need a run each.
    boolean oldest = true;
    for (Stretch stretch : stretches) {
      Run run = stretch.ends.run;
      ChangePlace before = run.from;
      advance(stretch, told, run.takesAll() ? oldest : stretch.ends.lastInstalled());
      moved |= !run.isEmpty() && !run.from.equals(before);
      oldest &= !run.takesAll() || run.isEmpty();
    }
    runs.dropEmpty();
    runs.each().stream()
        .filter(Run::takesAll)
        .findFirst()
        .ifPresent(run -> sweeps.skipTo(run.from));
    runs.tenants.tell(take, runs::addToRun);
    for (Asked asked : askedOfList) {
      if (told.test(asked)) {
        listed.remove(asked.place);
      } else if (asked.installed.join()) {
        resume = asked.place; // The page is full.
        return;
      }
    }
  }

  private void advance(Stretch stretch, Predicate<Asked> told, boolean setsAside) {
    Run run = stretch.ends.run;
    for (Asked asked : stretch.asked) {
      boolean passed =
          asked.installed.join()
              ? told.test(asked)
              : (setsAside || asked.change == null)
                  && (runs.setAside(asked.place, asked.change, true)
                      || runs.addToTenant(asked.change));
      if (!passed) {
        if (maySweep && setsAside && run.takesAll() && !asked.installed.join()) {
          sweeps.stalledAt(asked.place);
        }
        run.from = asked.change == null ? run.from : asked.place;
        return;
      }
      run.from = after(asked.place);
    }
    run.from = OwedRuns.later(run.from, stretch.scanned);
  }

  private static ChangePlace after(ChangePlace place) {
    return place.index() == ChangePlace.LAST_INDEX
        ? new ChangePlace(place.group() + 1, 0)
        : new ChangePlace(place.group(), place.index() + 1);
  }

  void add(ChangePlace place) {
    listed.add(place);
  }

  /** Ends the look. What the list has no room for goes into runs. */
  Stream<Awaited> owed() {
    int room = isLong() ? PackedPlaces.fitting(listed, listBits - runs.tenants.bits()) : 0;
    while (isLong() && listed.size() > room) {
      ChangePlace oldest = listed.removeFirst();
      runs.add(oldest, changeAt(oldest));
    }
    return Stream.of(
            runs.owed(),
            sweeps.owed().filter(_ -> sweptUntil != null),
            listed.stream().map(place -> new Awaited(place, Debt.TOLD)),
            Stream.ofNullable(isLong() ? resume : null)
                .map(place -> new Awaited(place, Debt.RESUME)))
        .flatMap(some -> some);
  }
}
