package dev.tern.input.history;

import dev.tern.config.command.Group;
import dev.tern.config.state.HistoryOpening;
import dev.tern.input.http.ApiException;
import dev.tern.node.ArrayBuf;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The changes of the latest groups, without gaps, bounded in bytes. The apply thread adds, and any
 * thread reads. A restart rebuilds it from {@link RecentGroups} and the log.
 */
public final class GroupHistory {
  /** For {@link #from}: whichever group is the oldest just then. */
  public static final long OLDEST = Long.MIN_VALUE;

  private static final int OVERHEAD_BYTES = 72;

  /** One group. */
  public record Entry(long group, long appliedNanos, byte[] encoded) {
    public List<SavedChange> changes() {
      List<SavedChange> changes = withTokenActs();
      changes.removeIf(change -> change.idle() && change.tokenAct() != null);
      return changes;
    }

    public List<SavedChange> withTokenActs() {
      List<SavedChange> changes = new ArrayList<>();
      for (ByteBuf in = ArrayBuf.of(encoded); in.isReadable(); ) {
        changes.add(SavedChange.read(in, group, changes.size()));
      }
      return changes;
    }
  }

  private final long maxBytes;
  private final LongSupplier nanoTime;
  private final InstallDates dates = new InstallDates();
  private @Nullable Entry[] ring = new Entry[1024];
  private long oldest = 1;
  private long bytes;
  private volatile long newest;

  public GroupHistory(long maxBytes, LongSupplier nanoTime) {
    this.maxBytes = maxBytes;
    this.nanoTime = nanoTime;
  }

  /** Forgets everything; the next group to be added follows this one. */
  public synchronized void restart(long group) {
    Arrays.fill(ring, null);
    oldest = group + 1;
    newest = group;
    bytes = 0;
    dates.restart(oldest);
  }

  /** The same, and no reader sees the history or its dates before they are filled again. */
  synchronized void restart(long group, Runnable fill) {
    synchronized (dates) {
      restart(group);
      fill.run();
    }
  }

  public InstallDates dates() {
    return dates;
  }

  public void add(Group group) {
    add(group.position().group(), group.saved());
  }

  void add(long group, byte[] encoded) {
    add(new Entry(group, nanoTime(), encoded));
  }

  public long nanoTime() {
    return nanoTime.getAsLong();
  }

  private synchronized void add(Entry entry) {
    if (entry.group != newest + 1) {
      throw new IllegalStateException("group " + entry.group + " follows group " + newest);
    }
    if (entry.group - oldest == ring.length) {
      @Nullable Entry[] larger = new Entry[2 * ring.length];
      for (long group = oldest; group <= newest; group++) {
        larger[(int) (group % larger.length)] = at(group);
      }
      ring = larger;
    }
    ring[(int) (entry.group % ring.length)] = entry;
    newest = entry.group;
    bytes += OVERHEAD_BYTES + entry.encoded.length;
    while (bytes > maxBytes && oldest < entry.group) {
      Entry dropped = at(oldest);
      ring[(int) (oldest++ % ring.length)] = null;
      bytes -= OVERHEAD_BYTES + dropped.encoded.length;
      dates.dropBefore(oldest);
    }
  }

  public long newest() {
    return newest;
  }

  public synchronized long oldest() {
    return oldest;
  }

  public synchronized @Nullable Entry find(long group) {
    return group < oldest || group > newest ? null : at(group);
  }

  /** The last group that was applied by that time, or 0 if it has none. */
  public synchronized long appliedBy(long nanos) {
    long found = 0;
    for (long low = oldest, high = newest; low <= high; ) {
      long middle = (low + high) >>> 1;
      if (at(middle).appliedNanos - nanos <= 0) {
        found = middle;
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return found;
  }

  /**
   * The groups from one on, ending after {@code limit} or once {@code enoughBytes} is reached.
   *
   * @throws ApiException with status 410 if the first has left the history
   */
  public synchronized List<Entry> from(long wanted, long limit, long enoughBytes) {
    long first = wanted == OLDEST ? oldest : wanted;
    if (first < oldest) {
      throw gone(first);
    }
    List<Entry> entries = new ArrayList<>();
    long taken = 0;
    for (long at = first; at <= newest && entries.size() < limit && taken < enoughBytes; at++) {
      entries.add(at(at));
      taken += entries.getLast().encoded.length;
    }
    return entries;
  }

  /** Adjoining groups, or none if the history has none from {@code first} on. */
  public record Run(long first, List<Entry> entries) {}

  /** Some groups from one on, or from the oldest if that one has left. */
  public synchronized Run run(long wanted, long enoughBytes) {
    long first = Math.max(wanted, oldest);
    return new Run(first, from(first, Long.MAX_VALUE, enoughBytes));
  }

  /** All that it still has after the group. */
  public synchronized List<Entry> after(long group) {
    return from(Math.max(group + 1, oldest), Long.MAX_VALUE, Long.MAX_VALUE);
  }

  /** Gives a client's group back, or throws a 410 if a restore has left it far ahead. */
  public long notLost(long group) {
    if (HistoryOpening.isOfWiderHistory(group, newest)) {
      throw new ApiException(410, "group " + group + " is from before a restore or a recovery");
    }
    return group;
  }

  /** Says that a group is too old. */
  public ApiException gone(long group) {
    return new ApiException(
        410, "group " + group + " has left this controller's history, which starts at " + oldest());
  }

  private Entry at(long group) {
    return Objects.requireNonNull(ring[(int) (group % ring.length)]);
  }
}
