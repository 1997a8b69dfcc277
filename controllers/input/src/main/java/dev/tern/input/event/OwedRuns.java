package dev.tern.input.event;

import dev.tern.input.event.EventCursor.Awaited;
import dev.tern.input.event.EventCursor.Debt;
import dev.tern.input.history.ChangePlace;
import dev.tern.input.history.GroupHistory.Entry;
import dev.tern.input.history.SavedChange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The second events that fit neither a cursor's list nor its {@link OwedStretch}, which takes
 * thousands of changes that were installed and are lost again. A few wrong tables make few runs of
 * like changes, and many make few runs of all. What fits neither joins a run with what lies
 * between, which is then told again. What has left the history is {@link #summed}.
 */
final class OwedRuns {
  /** Changes that are further apart than this are not taken to adjoin. */
  private static final int SCANNED_BYTES = 16 << 20;

  /** A stretch of the feed, in which every change of a sort is owed. */
  static final class Run {
    /** An {@link EventCursor#sortOf}, or {@link EventCursor#ANY_SORT}. */
    final int sort;

    ChangePlace from;
    ChangePlace until;

    private Run(int sort, ChangePlace from, ChangePlace until) {
      this.sort = sort;
      this.from = from;
      this.until = until;
    }

    boolean takesAll() {
      return sort == EventCursor.ANY_SORT;
    }

    boolean isEmpty() {
      return from.compareTo(until) > 0;
    }
  }

  /** The group through which one event is to say that everything is installed, or 0. */
  long summed;

  /**
   * A lower group that is worth such an event too. While one switch or another is always away, the
   * first keeps rising, and would never be reached.
   */
  long summedBefore;

  private final EventFeed.Source source;

  /** Oldest first. */
  private final List<Run> ofAll = new ArrayList<>();

  private final List<Run> ofLike = new ArrayList<>();
  private long scanned;

  OwedRuns(EventCursor cursor, EventFeed.Source source) {
    this.source = source;
    Iterator<ChangePlace> ends = cursor.owed(Debt.UNTIL).iterator();
    for (Awaited each : cursor.awaited()) {
      if (each.debt() == Debt.FROM) {
        var run = new Run((int) each.number(), each.place(), ends.next());
        (run.takesAll() ? ofAll : ofLike).add(run);
      } else if (each.debt() == Debt.SUMMED) {
        sum(each.place().group());
      }
    }
  }

  void sum(long group) {
    summedBefore = summed == 0 ? group : summedBefore;
    summed = Math.max(summed, group);
  }

  /** An event has said that all is installed through the group. */
  void toldThrough(long group) {
    summed = group >= summed ? 0 : summed;
    summedBefore = summed;
  }

  /** Those of like changes, and then those of all, oldest first. */
  List<Run> each() {
    return Stream.concat(ofLike.stream(), ofAll.stream()).toList();
  }

  boolean holds(Run run, SavedChange change) {
    return (run.takesAll() || run.sort == EventCursor.sortOf(change)) && source.wants(change);
  }

  boolean holds(SavedChange change) {
    ChangePlace place = ChangePlace.of(change);
    return Stream.concat(ofLike.stream(), ofAll.stream())
        .anyMatch(
            run ->
                run.from.compareTo(place) <= 0
                    && run.until.compareTo(place) >= 0
                    && holds(run, change));
  }

  void dropEmpty() {
    ofAll.removeIf(Run::isEmpty);
    ofLike.removeIf(Run::isEmpty);
  }

  /** The change is null if it has left the history. */
  void add(ChangePlace place, @Nullable SavedChange change) {
    if (ofAll.size() == EventCursor.MOST_RUNS && setAside(place, change, true)) {
      return;
    }
    int at = ofAll.size();
    while (at > 0 && ofAll.get(at - 1).from.compareTo(place) > 0) {
      at--;
    }
    if ((at > 0 && extend(ofAll.get(at - 1), place)) || setAside(place, change, ofAll.isEmpty())) {
      return;
    }
    if (ofAll.size() < EventCursor.MOST_RUNS) {
      ofAll.add(at, new Run(EventCursor.ANY_SORT, place, place));
    } else if (at == 0) {
      ofAll.getFirst().from = place;
    } else {
      ofAll.get(at - 1).until = later(ofAll.get(at - 1).until, place);
    }
  }

  /**
   * Keeps a change where no unlike one must wait for it, if there is room.
   *
   * @param change null if it has left the history
   * @param mayOpen whether it may start a run
   */
  boolean setAside(ChangePlace place, @Nullable SavedChange change, boolean mayOpen) {
    if (change != null && scanned > SCANNED_BYTES) {
      return false;
    } else if (change == null) {
      sum(place.group());
      return true;
    }
    int sort = EventCursor.sortOf(change);
    Run before =
        ofLike.stream()
            .filter(run -> run.sort == sort && run.until.compareTo(place) < 0)
            .max(Comparator.comparing(run -> run.until))
            .orElse(null);
    return (before != null && extend(before, place))
        || (mayOpen
            && ofLike.size() < EventCursor.MOST_RUNS
            && ofLike.add(new Run(sort, place, place)));
  }

  /** Takes the place into the run, unless a change that is not owed would come with it. */
  private boolean extend(Run run, ChangePlace place) {
    long limit = scanned + SCANNED_BYTES;
    for (long group = Math.max(run.until.group(), source.history().oldest());
        group <= place.group();
        group++) {
      Entry entry = source.history().find(group);
      if (entry == null || scanned > limit) {
        return false;
      }
      for (SavedChange change : entry.changes()) {
        ChangePlace between = ChangePlace.of(change);
        if (between.compareTo(run.until) > 0
            && between.compareTo(place) < 0
            && holds(run, change)) {
          return false;
        }
      }
      scanned += group == run.until.group() ? 0 : entry.encoded().length + 1;
    }
    run.until = later(run.until, place);
    return true;
  }

  static ChangePlace later(ChangePlace one, ChangePlace other) {
    return one.compareTo(other) > 0 ? one : other;
  }

  Stream<Awaited> owed() {
    return Stream.concat(
        Stream.of(summedBefore, summed)
            .distinct()
            .filter(group -> group != 0)
            .map(group -> new Awaited(new ChangePlace(group, 0), Debt.SUMMED)),
        each().stream()
            .flatMap(
                run ->
                    Stream.of(
                        new Awaited(run.from, Debt.FROM, run.sort),
                        new Awaited(run.until, Debt.UNTIL))));
  }
}
