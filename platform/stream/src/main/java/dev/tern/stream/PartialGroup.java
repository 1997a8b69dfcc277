package dev.tern.stream;

import dev.tern.node.Digests;
import dev.tern.stream.Message.Marker;
import dev.tern.stream.Message.Records;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Gathers one group's records and marker, in any order and from any mix of senders. */
final class PartialGroup {
  /** A run of records that cannot be placed until those before it arrive. */
  private record Run(int sender, List<byte[]> records) {}

  private static final int RECORD_OVERHEAD_BYTES = 24;

  private final long group;
  private final List<byte[]> records = new ArrayList<>();
  private final TreeMap<Integer, Run> waiting = new TreeMap<>();
  private @Nullable Marker marker;
  private long digest;
  private long bytes = 256;
  private int firstSender = -1;
  private boolean split;
  private boolean markerWasEarly;

  PartialGroup(long group) {
    this.group = group;
  }

  void add(int sender, Records some) throws Mismatch {
    var run = new Run(sender, some.records());
    if (some.firstSequence() > records.size()) {
      Run before = waiting.get(some.firstSequence());
      if (before == null || before.records.size() < run.records.size()) {
        waiting.put(some.firstSequence(), run);
        run.records.forEach(record -> bytes += record.length + RECORD_OVERHEAD_BYTES);
      }
      return;
    }
    place(some.firstSequence(), run);
    while (!waiting.isEmpty() && waiting.firstKey() <= records.size()) {
      var next = waiting.pollFirstEntry();
      place(next.getKey(), next.getValue());
    }
  }

  private void place(int sequence, Run run) throws Mismatch {
    for (byte[] record : run.records) {
      if (sequence < records.size()) {
        if (!Arrays.equals(records.get(sequence), record)) {
          throw new Mismatch(group, "two copies of record " + sequence + " differ");
        }
        StreamMetrics.DUPLICATES.inc();
      } else {
        records.add(record);
        digest = Digests.chain(digest, record);
        bytes += record.length + RECORD_OVERHEAD_BYTES;
        firstSender = firstSender < 0 ? run.sender : firstSender;
        split |= run.sender != firstSender;
        markerWasEarly |= marker != null;
      }
      sequence++;
    }
  }

  void add(Marker another) throws Mismatch {
    if (marker != null) {
      requireSame(marker, another);
    }
    if (marker == null || another.after() < marker.after()) {
      marker = another;
    }
  }

  /** Two senders may know different runs of empty groups, but must agree on all the rest. */
  static void requireSame(Marker one, Marker other) throws Mismatch {
    if (one.count() != other.count()
        || one.digest() != other.digest()
        || !one.position().equals(other.position())) {
      throw new Mismatch(one.position().group(), "two senders' markers differ");
    }
  }

  /** Returns the marker once the records agree with it, and null while something is missing. */
  @Nullable Marker whole() throws Mismatch {
    if (marker == null || records.size() < marker.count()) {
      return null;
    }
    if (records.size() > marker.count() || digest != marker.digest()) {
      throw new Mismatch(group, "the records do not match their marker");
    }
    return marker;
  }

  /** Hands over the records of a whole group. */
  List<byte[]> take() {
    if (split) {
      StreamMetrics.SPLIT_GROUPS.inc();
    }
    if (markerWasEarly) {
      StreamMetrics.EARLY_MARKERS.inc();
    }
    return records;
  }

  boolean hasRecords() {
    return !records.isEmpty() || !waiting.isEmpty() || (marker != null && marker.count() > 0);
  }

  long bytes() {
    return bytes;
  }
}
