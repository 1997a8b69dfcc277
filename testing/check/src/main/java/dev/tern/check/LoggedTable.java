package dev.tern.check;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.BitSet;

/**
 * One switch's table, as its log tells it. A key's first shared rule takes one bit, and any other
 * rule its two hashes.
 */
final class LoggedTable {
  private final SharedRules shared;
  private final BitSet firsts = new BitSet();

  /** From the hash of table, priority and match to the hash of the whole rule. */
  private final Long2LongOpenHashMap others = new Long2LongOpenHashMap();

  private int firstCount;
  private long digest;

  LoggedTable(SharedRules shared) {
    this.shared = shared;
  }

  /** The sum of its rules' hashes. */
  long digest() {
    return digest;
  }

  int size() {
    return firstCount + others.size();
  }

  boolean isEmpty() {
    return size() == 0;
  }

  void clear() {
    firsts.clear();
    others.clear();
    firstCount = 0;
    digest = 0;
  }

  void apply(LogEntry entry) {
    entry.deleted.forEach((long key) -> remove(key, shared.firstWithKey(key)));
    entry.deletedNumbers.forEach(
        (int number) -> remove(shared.key(number), shared.firstLike(number)));
    for (int i = 0; i < entry.added.size(); i += 2) {
      long key = entry.added.getLong(i);
      put(key, shared.firstWithKey(key), entry.added.getLong(i + 1));
    }
    entry.addedNumbers.forEach(
        (int number) -> put(shared.key(number), shared.firstLike(number), shared.rule(number)));
  }

  private void put(long key, int first, long rule) {
    remove(key, first);
    digest += rule;
    if (first != SharedRules.NONE && shared.rule(first) == rule) {
      firsts.set(first);
      firstCount++;
    } else {
      others.put(key, rule);
    }
  }

  private void remove(long key, int first) {
    if (firsts.get(first)) {
      firsts.clear(first);
      firstCount--;
      digest -= shared.rule(first);
    } else {
      digest -= others.remove(key);
    }
  }
}
