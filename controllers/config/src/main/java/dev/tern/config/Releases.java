package dev.tern.config;

import dev.tern.config.ReleasedOfports.Release;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The last release of each slot. Snapshots list them in the order in which they came. */
final class Releases {
  record Entry(long slot, Release release, long order) {}

  private SharedTable<Entry> bySlot = SharedTable.ofObjects();
  private long edition = SharedTable.newEdition();
  private long added;

  void add(long slot, Release release) {
    replace(new Entry(slot, release, added++));
  }

  void replace(Entry entry) {
    bySlot = bySlot.with(edition, entry.slot, entry);
  }

  void remove(long slot) {
    bySlot = bySlot.with(edition, slot, null);
  }

  @Nullable Release get(long slot) {
    Entry entry = bySlot.get(slot);
    return entry == null ? null : entry.release;
  }

  boolean isEmpty() {
    return bySlot.size() == 0;
  }

  /** In no order. */
  List<Entry> all() {
    List<Entry> all = new ArrayList<>(bySlot.size());
    bySlot.forEach(all::add);
    return all;
  }

  List<Entry> inOrder() {
    return all().stream().sorted(Comparator.comparingLong(Entry::order)).toList();
  }

  Releases copy() {
    var copy = new Releases();
    copy.bySlot = bySlot;
    copy.added = added;
    edition = SharedTable.newEdition();
    return copy;
  }
}
