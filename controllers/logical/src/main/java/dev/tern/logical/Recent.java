package dev.tern.logical;

import java.util.LinkedHashMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The values last used, up to a size, and always the newest two. Any thread may use it. */
final class Recent<K, V> {
  private final LinkedHashMap<K, V> values = new LinkedHashMap<>(16, 0.75f, true);
  private final long mostBytes;
  private final ToLongFunction<V> size;
  private long bytes;
  private boolean used;

  Recent(long mostBytes, ToLongFunction<V> size) {
    this.mostBytes = mostBytes;
    this.size = size;
  }

  synchronized @Nullable V get(K key) {
    used = true;
    return values.get(key);
  }

  synchronized void put(K key, V value) {
    used = true;
    V before = values.put(key, value);
    bytes += size.applyAsLong(value) - (before == null ? 0 : size.applyAsLong(before));
    while (bytes > mostBytes && values.size() > 2) {
      bytes -= size.applyAsLong(values.pollFirstEntry().getValue());
    }
  }

  /** Forgets everything if nothing has been asked for since the last call. */
  synchronized void clearIfIdle() {
    if (!used) {
      values.clear();
      bytes = 0;
    }
    used = false;
  }
}
