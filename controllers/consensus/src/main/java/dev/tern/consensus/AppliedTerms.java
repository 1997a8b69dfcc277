package dev.tern.consensus;

import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import dev.tern.consensus.gate.LogEnd;
import dev.tern.node.Digests;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Where each of the latest terms ends among the applied entries. Snapshots carry it on, so that a
 * lost entry's receipt still refutes a log whose snapshot has passed its index. Thread-safe.
 */
final class AppliedTerms {
  private static final int MOST = 256;

  /** A field of the snapshot's note that JRaft, and so an older release, skips. */
  private static final int FIELD = 1000;

  private final NavigableMap<Long, Long> byLastIndex = new TreeMap<>();

  synchronized void applied(LogEnd entry) {
    if (byLastIndex.isEmpty()) {
      byLastIndex.put(entry.index() - 1, 0L);
    } else if (byLastIndex.lastEntry().getValue() == entry.term()) {
      byLastIndex.pollLastEntry();
    }
    byLastIndex.put(entry.index(), entry.term());
    if (byLastIndex.size() > MOST) {
      byLastIndex.pollFirstEntry();
    }
  }

  /** Whether a batch at that index may have had that term. Nothing is known up to the first end. */
  synchronized boolean allow(LogEnd entry) {
    var end = byLastIndex.ceilingEntry(entry.index());
    return end == null || entry.index() <= byLastIndex.firstKey() || end.getValue() == entry.term();
  }

  /** Adds those up to the snapshot's index. JRaft's list has no checksum, so a hash follows. */
  synchronized Message addTo(Message note, long index) {
    List<Long> numbers = new ArrayList<>();
    byLastIndex.headMap(index, true).forEach((last, term) -> numbers.addAll(List.of(last, term)));
    var field = UnknownFieldSet.Field.newBuilder();
    numbers.forEach(field::addVarint);
    field.addFixed64(hash(numbers));
    return note.toBuilder()
        .setUnknownFields(UnknownFieldSet.newBuilder().addField(FIELD, field.build()).build())
        .build();
  }

  synchronized void load(@Nullable Message note) {
    byLastIndex.clear();
    if (note != null) {
      var field = note.getUnknownFields().getField(FIELD);
      List<Long> numbers = field.getVarintList();
      if (field.getFixed64List().equals(List.of(hash(numbers)))) {
        for (int i = 0; i < numbers.size(); i += 2) {
          byLastIndex.put(numbers.get(i), numbers.get(i + 1));
        }
      }
    }
  }

  private static long hash(List<Long> numbers) {
    var stream = Digests.HASH.hashStream();
    numbers.forEach(stream::putLong);
    return stream.getAsLong();
  }
}
