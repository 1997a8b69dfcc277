package dev.tern.config;

import dev.tern.model.Resource;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The resources of one kind by key, in many small parts. A capture shares the parts, and a shared
 * part is copied before its next write, so neither capturing nor growing holds the thread for long.
 * Keys are given out in order, and a run of them goes to one part, which is then in the cache.
 */
final class KeyTable {
  private static final int PARTS = 1024;
  private static final int RUN_BITS = 10;

  /** Stands for every part that was never written. */
  private static final Int2ObjectOpenHashMap<Resource> EMPTY = new Int2ObjectOpenHashMap<>();

  @SuppressWarnings({"unchecked", "rawtypes"})
  private final Int2ObjectOpenHashMap<Resource>[] parts = new Int2ObjectOpenHashMap[PARTS];

  private final boolean[] writable = new boolean[PARTS];
  private int size;

  KeyTable() {
    Arrays.fill(parts, EMPTY);
  }

  @Nullable Resource get(int key) {
    return parts[partOf(key)].get(key);
  }

  int size() {
    return size;
  }

  /** The key must be free. */
  void add(Resource resource) {
    toWrite(resource.key()).put(resource.key(), resource);
    size++;
  }

  /** The key must be in use. */
  void remove(int key) {
    toWrite(key).remove(key);
    size--;
  }

  /** Every resource, in collections that never change and that any thread may read. */
  List<Collection<Resource>> capture() {
    Arrays.fill(writable, false);
    List<Collection<Resource>> all = new ArrayList<>();
    for (Int2ObjectOpenHashMap<Resource> part : parts) {
      if (!part.isEmpty()) {
        all.add(part.values());
      }
    }
    return all;
  }

  private Int2ObjectOpenHashMap<Resource> toWrite(int key) {
    int part = partOf(key);
    if (!writable[part]) {
      parts[part] = parts[part].clone();
      writable[part] = true;
    }
    return parts[part];
  }

  private static int partOf(int key) {
    return (key >>> RUN_BITS) % PARTS;
  }
}
