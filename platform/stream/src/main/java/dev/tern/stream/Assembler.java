package dev.tern.stream;

import dev.tern.stream.Message.Marker;
import dev.tern.stream.Message.Records;
import java.util.ArrayDeque;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Turns one stream's frames, from any senders in any order, into whole groups in order. Every group
 * up to {@link #complete} is either empty, queued here, or already taken.
 */
final class Assembler {
  record WholeGroup(Position position, List<byte[]> records, long bytes) {}

  /** How many recent markers are kept, to notice a twin that disagrees after the fact. */
  private static final int REMEMBERED = 256;

  private final TreeMap<Long, PartialGroup> partial = new TreeMap<>();
  private final ArrayDeque<WholeGroup> whole = new ArrayDeque<>();
  private final @Nullable Marker[] recent = new Marker[REMEMBERED];
  private Position complete;
  private long partialBytes;
  private long wholeBytes;

  Assembler(Position start) {
    complete = start;
  }

  /** Returns whether the frame added to the group that is needed next. */
  boolean add(int sender, Records records) throws Mismatch {
    if (records.cluster() != complete.cluster() || records.group() <= complete.group()) {
      StreamMetrics.DUPLICATES.inc(records.records().size());
      return false;
    }
    PartialGroup group = open(records.group());
    long before = group.bytes();
    group.add(sender, records);
    partialBytes += group.bytes() - before;
    boolean needed = group.bytes() > before && partial.firstKey() == records.group();
    release(records.group());
    return needed;
  }

  void add(Marker marker) throws Mismatch {
    long group = marker.position().group();
    if (marker.position().cluster() != complete.cluster()) {
      return;
    }
    if (group > complete.group()) {
      open(group).add(marker);
      release(group);
      return;
    }
    Marker first = recent[Math.floorMod(group, REMEMBERED)];
    if (first != null && first.position().group() == group) {
      PartialGroup.requireSame(first, marker);
    }
  }

  private PartialGroup open(long group) {
    return partial.computeIfAbsent(
        group,
        _ -> {
          var opened = new PartialGroup(group);
          partialBytes += opened.bytes();
          return opened;
        });
  }

  /** Completes the group if nothing before it is missing, and then those that waited for it. */
  private void release(long touched) throws Mismatch {
    Marker marker = releasable(partial.get(touched));
    while (marker != null) {
      completeThrough(marker);
      marker = null;
      for (PartialGroup next : partial.values()) {
        marker = releasable(next);
        if (marker != null || next.hasRecords()) {
          break;
        }
      }
    }
  }

  private @Nullable Marker releasable(@Nullable PartialGroup group) throws Mismatch {
    Marker marker = group == null ? null : group.whole();
    return marker != null && marker.after() <= complete.group() ? marker : null;
  }

  private void completeThrough(Marker marker) throws Mismatch {
    long group = marker.position().group();
    while (true) {
      var first = partial.pollFirstEntry();
      PartialGroup parts = first.getValue();
      partialBytes -= parts.bytes();
      if (first.getKey() == group) {
        if (marker.count() > 0) {
          whole.add(new WholeGroup(marker.position(), parts.take(), parts.bytes()));
          wholeBytes += parts.bytes();
          StreamMetrics.GROUPS.inc();
        }
        recent[Math.floorMod(group, REMEMBERED)] = marker;
        complete = marker.position();
        return;
      }
      if (parts.hasRecords()) {
        throw new Mismatch(first.getKey(), "one sender has records where another has none");
      }
    }
  }

  /** Forgets the groups that are not whole yet. They must be asked for again. */
  void dropPartial() {
    partial.clear();
    partialBytes = 0;
  }

  Position complete() {
    return complete;
  }

  /** The number of the first queued group, or {@link Long#MAX_VALUE}. */
  long nextGroup() {
    WholeGroup next = whole.peek();
    return next == null ? Long.MAX_VALUE : next.position.group();
  }

  WholeGroup take() {
    WholeGroup next = whole.remove();
    wholeBytes -= next.bytes;
    return next;
  }

  int partialGroups() {
    return partial.size();
  }

  long partialBytes() {
    return partialBytes;
  }

  long wholeBytes() {
    return wholeBytes;
  }
}
