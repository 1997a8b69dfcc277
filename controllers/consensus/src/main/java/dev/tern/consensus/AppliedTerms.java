package dev.tern.consensus;

import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import dev.tern.consensus.gate.LogEnd;
import dev.tern.consensus.jraft.LogMarks;
import dev.tern.node.Digests;
import dev.tern.node.receipt.Receipt;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Where each of the latest terms ends among the applied entries, and its leader's opening.
 * Snapshots carry it on, so that a lost entry's receipt still refutes a log whose snapshot has
 * passed its index. Thread-safe.
 */
final class AppliedTerms {
  private static final int MOST = 4096;

  /** A field of the snapshot's note that JRaft skips. */
  private static final int FIELD = 1001;

  /** Old copies of disks elect leaders of the same terms again, but those draw other openings. */
  private record Term(long number, long opening) {
    static final Term UNKNOWN = new Term(0, 0);
  }

  /** Nothing is known up to the first. */
  private final NavigableMap<Long, Term> byLastIndex = new TreeMap<>(Map.of(0L, Term.UNKNOWN));

  /** A hash of their names, or 0. */
  private long members;

  private long membersSince;

  /** The opening is 0 in all batches of a term but one. */
  synchronized void applied(LogEnd entry, long opening) {
    Term last = byLastIndex.lastEntry().getValue();
    boolean same = last.number == entry.term();
    if (same) {
      byLastIndex.pollLastEntry();
    }
    byLastIndex.put(entry.index(), same && opening == 0 ? last : new Term(entry.term(), opening));
    if (byLastIndex.size() > MOST) {
      byLastIndex.pollFirstEntry();
    }
  }

  /** Takes an entry that sets the members, as each term's first does again. */
  synchronized void membersAre(List<String> names, long index) {
    long now = Digests.HASH.hashCharsToLong(new TreeSet<>(names).toString());
    if (members != 0 && members != now) {
      membersSince = index;
    }
    members = now;
  }

  /** Of the last applied entry. */
  synchronized long opening() {
    return byLastIndex.lastEntry().getValue().opening;
  }

  /** The index at which the members last changed, or 0. */
  synchronized long membersSince() {
    return membersSince;
  }

  /** Whether the receipt's entry may be among those applied. */
  synchronized boolean allow(Receipt shown) {
    if (shown.index() <= byLastIndex.firstKey()) {
      return true;
    }
    var end = byLastIndex.ceilingEntry(shown.index());
    return end != null
        && end.getValue().number == shown.term()
        && !LogMarks.differ(end.getValue().opening, shown.opening());
  }

  /** For the note of a snapshot. JRaft's list has no checksum, so a hash follows. */
  synchronized UnknownFieldSet capture() {
    List<Long> numbers = new ArrayList<>(List.of(members, membersSince));
    byLastIndex.forEach((last, term) -> numbers.addAll(List.of(last, term.number, term.opening)));
    var field = UnknownFieldSet.Field.newBuilder();
    numbers.forEach(field::addVarint);
    field.addFixed64(hash(numbers));
    return UnknownFieldSet.newBuilder().addField(FIELD, field.build()).build();
  }

  /** Goes on from a snapshot with this note, last index and members. */
  synchronized void load(@Nullable Message note, long index, List<String> names) {
    byLastIndex.clear();
    var fields = note == null ? UnknownFieldSet.getDefaultInstance() : note.getUnknownFields();
    List<Long> numbers = fields.getField(FIELD).getVarintList();
    if (!fields.getField(FIELD).getFixed64List().equals(List.of(hash(numbers)))) {
      numbers = List.of(0L, 0L, index, 0L, 0L);
    }
    members = numbers.get(0);
    membersSince = numbers.get(1);
    for (int i = 2; i < numbers.size(); i += 3) {
      byLastIndex.put(numbers.get(i), new Term(numbers.get(i + 1), numbers.get(i + 2)));
    }
    membersAre(names, index);
  }

  private static long hash(List<Long> numbers) {
    var stream = Digests.HASH.hashStream();
    numbers.forEach(stream::putLong);
    return stream.getAsLong();
  }
}
