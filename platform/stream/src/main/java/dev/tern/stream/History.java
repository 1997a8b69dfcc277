package dev.tern.stream;

import dev.tern.node.Tunable;
import dev.tern.node.Tuning;
import dev.tern.stream.Message.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A sender's groups from {@code base} (exclusive) to {@code head}. Groups that are not listed were
 * empty. Past its budget it drops the oldest, but spares those of the last few seconds up to a
 * larger bound, so that one huge group does not force every receiver to reload.
 */
final class History {
  record Entry(Position position, GroupOutput output, long bytes, long addedNanos) {}

  private static final long ENTRY_BYTES = 160;
  private static final int BURST_FACTOR = 8;

  private final long budgetBytes;
  private final long sparedNanos;

  /** In order. Those before {@link #first} were dropped. */
  private final List<@Nullable Entry> entries = new ArrayList<>();

  private int first;
  private Position base;
  private Position head;
  private long bytes;
  private long bytesEver;

  History(Position base, Tuning tuning) {
    this.base = base;
    this.head = base;
    this.budgetBytes = tuning.get(Tunable.STREAM_HISTORY_KB) << 10;
    this.sparedNanos = TimeUnit.MILLISECONDS.toNanos(tuning.get(Tunable.STREAM_HISTORY_MIN_MS));
  }

  Position head() {
    return head;
  }

  /** The oldest position from which it can continue. */
  Position base() {
    return base;
  }

  /** Of the last entry through the group, or else the base. The group is not before the base. */
  Position newestThrough(long group) {
    int next = indexAfter(group);
    return next == first ? base : get(next - 1).position;
  }

  /** Of all groups that were added. */
  long bytesEver() {
    return bytesEver;
  }

  /** How many bytes it holds before it drops a group, at the present rate. */
  long capacity() {
    return Math.max(budgetBytes, bytes);
  }

  void advance(Position position) {
    if (position.cluster() != head.cluster() || position.group() <= head.group()) {
      throw new IllegalStateException(position + " does not follow " + head);
    }
    head = position;
  }

  void add(Position position, GroupOutput output, long nowNanos) {
    advance(position);
    var entry = new Entry(position, output, ENTRY_BYTES + output.bytes(), nowNanos);
    entries.add(entry);
    bytes += entry.bytes;
    bytesEver += entry.bytes;
    trim(nowNanos);
  }

  /** Counts more memory, which is free once all the present groups are dropped. */
  void charge(long more, long nowNanos) {
    if (more > 0 && first < entries.size()) {
      int newest = entries.size() - 1;
      Entry was = get(newest);
      entries.set(newest, new Entry(was.position, was.output, was.bytes + more, was.addedNanos));
      bytes += more;
      trim(nowNanos);
    }
  }

  private void trim(long nowNanos) {
    while (bytes > budgetBytes && entries.size() - first > 1) {
      Entry oldest = get(first);
      if (nowNanos - oldest.addedNanos < sparedNanos && bytes <= BURST_FACTOR * budgetBytes) {
        break;
      }
      entries.set(first++, null);
      bytes -= oldest.bytes;
      base = oldest.position;
    }
    if (first > entries.size() / 2) {
      entries.subList(0, first).clear();
      first = 0;
    }
  }

  /** Whether a receiver at this position can be served from here, now or once we reach it. */
  Verdict judge(Position receiver) {
    if (receiver.cluster() != head.cluster()) {
      return Verdict.OTHER_CLUSTER;
    }
    if (receiver.group() < base.group()) {
      return Verdict.TOO_OLD;
    }
    Position ours = positionOf(receiver.group());
    return ours == null || ours.equals(receiver) ? Verdict.ACCEPTED : Verdict.FORKED;
  }

  private @Nullable Position positionOf(long group) {
    if (group == base.group()) {
      return base;
    }
    if (group == head.group()) {
      return head;
    }
    Entry entry = after(group - 1);
    return entry == null || entry.position.group() != group ? null : entry.position;
  }

  /** The first entry after the group. */
  @Nullable Entry after(long group) {
    int index = indexAfter(group);
    return index == entries.size() ? null : get(index);
  }

  /** The search starts at the end, where most receivers are. */
  private int indexAfter(long group) {
    int high = entries.size();
    int step = 1;
    while (high - step >= first && get(high - step).position.group() > group) {
      high -= step;
      step *= 2;
    }
    for (int low = Math.max(first, high - step + 1); low < high; ) {
      int middle = (low + high) >>> 1;
      if (get(middle).position.group() > group) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return high;
  }

  private Entry get(int index) {
    return Objects.requireNonNull(entries.get(index));
  }
}
