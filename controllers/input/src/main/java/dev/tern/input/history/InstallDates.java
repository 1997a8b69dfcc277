package dev.tern.input.history;

import dev.tern.confirm.log.InstalledChanges;
import dev.tern.confirm.log.InstalledSpan;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * For each change, the index of the log entry that first recorded it as installed. Every member
 * gives the same date, except that it gives none before {@link #since}. Dates are kept only on
 * request or from a {@link LongHoldUp} on, and until they are too many. The apply thread writes,
 * and any thread may read.
 */
public final class InstallDates {
  public static final long NONE = Long.MAX_VALUE;

  private static final int MOST_ADDED = 1 << 18;

  private record Piece(long from, long date) {}

  /** Each by its last group. No two overlap. */
  private final Map<Integer, NavigableMap<Long, Piece>> bySubject = new ConcurrentHashMap<>();

  private final NavigableMap<Long, Long> ofAllThrough = new ConcurrentSkipListMap<>();
  private volatile long since = NONE;
  private volatile long now;
  private int added;

  /** Starts to keep dates, from what the log has recorded through an entry. */
  public void keep(long index, InstalledChanges recorded) {
    if (since == NONE) {
      note(index, recorded.through(), recorded.spans());
      since = index;
      added = 0;
    }
    now = index;
  }

  /** Takes a command of an entry. */
  public void add(long index, long through, List<InstalledSpan> spans) {
    if (added > MOST_ADDED) {
      forget();
    } else if (since != NONE) {
      note(index, through, spans);
    }
  }

  public void forget() {
    since = NONE;
    bySubject.clear();
    ofAllThrough.clear();
  }

  private void note(long index, long through, List<InstalledSpan> spans) {
    if (ofAllThrough.ceilingKey(through) == null) {
      ofAllThrough.put(through, index);
      added++;
    }
    for (InstalledSpan span : spans) {
      var pieces = bySubject.computeIfAbsent(span.subject(), _ -> new ConcurrentSkipListMap<>());
      for (long at = span.from(); at <= span.through(); ) {
        Map.Entry<Long, Piece> next = pieces.ceilingEntry(at);
        long last = Math.min(span.through(), next == null ? NONE : next.getValue().from - 1);
        if (last >= at) {
          pieces.put(last, new Piece(at, index));
          added++;
        }
        at = next == null ? NONE : next.getKey() + 1;
      }
    }
  }

  /** What was recorded earlier has this date. It is {@link #NONE} while none are kept. */
  public long since() {
    return since;
  }

  /** Every date through this one is known. It moves with {@link #keep}. */
  public long now() {
    return now;
  }

  /** Gives {@link #NONE} if it is not recorded. */
  public long of(ChangeScope change) {
    return InstalledSpan.of(change.awaited()).stream().mapToLong(this::of).max().orElse(0);
  }

  private long of(InstalledSpan span) {
    NavigableMap<Long, Piece> pieces = bySubject.get(span.subject());
    long earliest = NONE;
    long ofLater = 0;
    for (long at = span.through(); at >= span.from(); ) {
      Map.Entry<Long, Long> all = ofAllThrough.ceilingEntry(at);
      earliest = all == null ? earliest : Math.min(earliest, Math.max(ofLater, all.getValue()));
      Map.Entry<Long, Piece> around = pieces == null ? null : pieces.ceilingEntry(at);
      if (ofLater >= earliest || around == null || around.getValue().from > at) {
        return earliest;
      }
      ofLater = Math.max(ofLater, around.getValue().date);
      at = around.getValue().from - 1;
    }
    return Math.min(earliest, ofLater);
  }
}
