package dev.tern.config;

import dev.tern.config.ReleasedOfports.Release;
import java.util.Arrays;
import java.util.function.ObjLongConsumer;

/**
 * Recent releases in the order in which they came, each at a place that counts up from 1. Only the
 * last of each slot counts. They are appended to chunks that expire whole, and that copies share.
 */
final class Releases {
  static final long NONE = 0;

  private static final int CHUNK = 256;
  private static final int WIDTH = 4;
  private static final int TENANT = 1;
  private static final int GROUP = 2;
  private static final int REVISION = 3;

  private long[][] chunks = {};

  /** The place at which the first chunk begins. */
  private long start = 1;

  private long end = 1;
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
    lastBySlot = lastBySlot.withNumber(edition, slot, end++);
  }

  /** The place of the slot's last release, or {@link #NONE}. */
  long last(long slot) {
    return lastBySlot.number(slot);
  }

  /** For a {@link LookAhead}. */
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
    copy.lastBySlot = lastBySlot;
    edition = SharedTable.newEdition();
    return copy;
  }

  Release release(long place) {
    return new Release(slot(place), (int) word(place, TENANT), group(place), word(place, REVISION));
  }

  private long word(long place, int column) {
    int index = (int) (place - start);
    return chunks[index / CHUNK][WIDTH * (index % CHUNK) + column];
  }
}
