package dev.tern.config.numbers;

import dev.tern.config.numbers.ReleasedOfports.Release;
import dev.tern.config.table.SharedTable;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.ObjLongConsumer;

/**
 * Recent releases in the order in which they came, each at a place that counts up from 1. Only the
 * last of each slot counts. They are appended to chunks that expire whole, and that copies share.
 * Old chunks are rewritten once most of what they hold no longer counts.
 */
final class Releases {
  static final long NONE = 0;

  private static final int CHUNK = 256;
  private static final int SPARE_CHUNKS = 16;
  private static final int WIDTH = 4;
  private static final int TENANT = 1;
  private static final int GROUP = 2;
  private static final int REVISION = 3;

  private long[][] chunks = {};

  /** The place at which the first chunk begins. */
  private long start = 1;

  private long end = 1;

  /** Those before this place have rested. */
  private long restingFrom = 1;

  /** How many from there on count. */
  private int resting;

  private SharedTable<Void> lastBySlot = SharedTable.ofNumbers();
  private long edition = SharedTable.newEdition();

  /** Keeps the compiler from dropping the reads that fetch memory. */
  long touched;

  void add(long slot, int tenant, long group, long revision) {
    if (end - start == (long) CHUNK * chunks.length) {
      chunks = Arrays.copyOf(chunks, chunks.length + 1);
      chunks[chunks.length - 1] = new long[WIDTH * CHUNK];
    }
    long[] chunk = chunks[chunks.length - 1];
    int at = WIDTH * (int) ((end - start) % CHUNK);
    chunk[at] = slot;
    chunk[at + TENANT] = tenant;
    chunk[at + GROUP] = group;
    chunk[at + REVISION] = revision;
    lastBySlot = lastBySlot.toWrite(edition);
    resting += lastBySlot.swap(slot, end++) < restingFrom ? 1 : 0;
  }

  /**
   * Ends the rest of those up to a revision, and of further revisions while too many rest. Only
   * those that count have a say in that, since an image has no others.
   *
   * @return the revision up to which they have rested now
   */
  long endRest(long revision, int mostResting) {
    long rested = revision;
    for (;
        restingFrom < end && (resting > mostResting || word(restingFrom, REVISION) <= rested);
        restingFrom++) {
      boolean allCount = resting == end - restingFrom;
      if (allCount || last(slot(restingFrom)) == restingFrom) {
        resting--;
        rested = Math.max(rested, word(restingFrom, REVISION));
      }
    }
    return rested;
  }

  /** The place of the slot's last release, or {@link #NONE}. */
  long last(long slot) {
    return lastBySlot.number(slot);
  }

  /** For a {@code LookAhead}. */
  long touch(long slot) {
    return lastBySlot.touch(slot);
  }

  long start() {
    return start;
  }

  /** The place of the next release. */
  long end() {
    return end;
  }

  long slot(long place) {
    return word(place, 0);
  }

  int tenant(long place) {
    return (int) word(place, TENANT);
  }

  long group(long place) {
    return word(place, GROUP);
  }

  /** Passes on those from a place on that count, each with its place. */
  void forEach(long from, ObjLongConsumer<Release> action) {
    for (long place = from; place < end; place++) {
      if (last(slot(place)) == place) {
        action.accept(release(place), place);
      }
    }
  }

  /** Forgets some of those that are before the place, and no later than the revision. */
  void expire(long place, long revision) {
    while (start + CHUNK <= place && word(start + CHUNK - 1, REVISION) <= revision) {
      for (long each = start; each < start + CHUNK; each++) {
        touched += touch(slot(each));
      }
      for (long each = start; each < start + CHUNK; each++) {
        if (last(slot(each)) == each) {
          lastBySlot = lastBySlot.withNumber(edition, slot(each), NONE);
        }
      }
      chunks = Arrays.copyOfRange(chunks, 1, chunks.length);
      start += CHUNK;
    }
    if (place - start > 2L * lastBySlot.size() + SPARE_CHUNKS * CHUNK) {
      closeUp((int) ((place - start) / CHUNK));
    }
  }

  /**
   * Replaces the first so many chunks with those of their releases that count. Later ones keep
   * their places. Zeros, which never count, fill up the first chunk.
   */
  private void closeUp(int old) {
    long until = start + (long) old * CHUNK;
    var kept = new ArrayDeque<>(Arrays.asList(chunks).subList(old, chunks.length));
    long to = until;
    long firstResting = Math.max(restingFrom, until);
    for (long from = until - 1; from >= start; from--) {
      if (last(slot(from)) == from) {
        int at = (int) ((--to - start) % CHUNK);
        if (at == CHUNK - 1) {
          kept.addFirst(new long[WIDTH * CHUNK]);
        }
        for (int column = 0; column < WIDTH; column++) {
          kept.getFirst()[WIDTH * at + column] = word(from, column);
        }
        lastBySlot = lastBySlot.withNumber(edition, slot(from), to);
        firstResting = from >= restingFrom ? to : firstResting;
      }
    }
    start += (long) CHUNK * (chunks.length - kept.size());
    chunks = kept.toArray(long[][]::new);
    restingFrom = firstResting;
  }

  /** Adds to the revision of each. */
  void shift(long revisions) {
    chunks = Arrays.stream(chunks).map(long[]::clone).toArray(long[][]::new);
    for (long[] chunk : chunks) {
      for (int at = REVISION; at < chunk.length; at += WIDTH) {
        chunk[at] += revisions;
      }
    }
  }

  /** For reading only. */
  Releases copy() {
    var copy = new Releases();
    copy.chunks = chunks;
    copy.start = start;
    copy.end = end;
    copy.restingFrom = restingFrom;
    copy.resting = resting;
    copy.lastBySlot = lastBySlot;
    edition = SharedTable.newEdition();
    return copy;
  }

  Release release(long place) {
    return new Release(slot(place), tenant(place), group(place), word(place, REVISION));
  }

  private long word(long place, int column) {
    int index = (int) (place - start);
    return chunks[index / CHUNK][WIDTH * (index % CHUNK) + column];
  }
}
