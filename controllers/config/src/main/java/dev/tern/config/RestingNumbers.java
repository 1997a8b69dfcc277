package dev.tern.config;

import dev.tern.config.ReleasedOfports.Release;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The releases of the last {@link ReleasedOfports#RESTING_CHANGES} changes, by slot. Removing each
 * as it expires would miss the cache, so they are kept in two generations, and the older is dropped
 * whole.
 */
final class RestingNumbers {
  private record Entry(long slot, Release release, long order) {}

  private Long2ObjectOpenHashMap<Entry> newer = new Long2ObjectOpenHashMap<>();

  /** Never written to, so copies share it. */
  private Long2ObjectOpenHashMap<Entry> older = new Long2ObjectOpenHashMap<>();

  private long olderExpiresAt;
  private long revision;
  private long added;

  void add(long slot, Release release) {
    newer.put(slot, new Entry(slot, release, added++));
  }

  void age(long now) {
    revision = now;
    if (olderExpiresAt <= now) {
      older = newer;
      newer = new Long2ObjectOpenHashMap<>(older.size());
      olderExpiresAt = now + ReleasedOfports.RESTING_CHANGES;
    }
  }

  @Nullable Release get(long slot) {
    Entry entry = newer.get(slot);
    entry = entry == null ? older.get(slot) : entry;
    return entry != null && rests(entry) ? entry.release : null;
  }

  /** Oldest first. */
  Long2ObjectLinkedOpenHashMap<Release> inOrder() {
    var all = new Long2ObjectLinkedOpenHashMap<Release>();
    Stream.concat(older.values().stream(), newer.values().stream())
        .filter(this::rests)
        .sorted(Comparator.comparingLong(Entry::order))
        .forEachOrdered(entry -> all.putAndMoveToLast(entry.slot, entry.release));
    return all;
  }

  RestingNumbers copy() {
    var copy = new RestingNumbers();
    copy.newer = newer.clone();
    copy.older = older;
    copy.olderExpiresAt = olderExpiresAt;
    copy.revision = revision;
    copy.added = added;
    return copy;
  }

  private boolean rests(Entry entry) {
    return entry.release.revision() + ReleasedOfports.RESTING_CHANGES > revision;
  }
}
