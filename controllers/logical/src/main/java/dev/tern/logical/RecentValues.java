package dev.tern.logical;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/** The values last used, up to a size, and always the newest two. Any thread may use it. */
final class RecentValues<K, V> {
  private final LinkedHashMap<K, V> values = new LinkedHashMap<>(16, 0.75f, true);
  private final long mostBytes;
  private final ToLongBiFunction<K, V> size;
  private long bytes;
  private boolean used;

  RecentValues(long mostBytes, ToLongBiFunction<K, V> size) {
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
    bytes += size.applyAsLong(key, value) - (before == null ? 0 : size.applyAsLong(key, before));
    while (bytes > mostBytes && values.size() > 2) {
      Map.Entry<K, V> oldest = values.pollFirstEntry();
      bytes -= size.applyAsLong(oldest.getKey(), oldest.getValue());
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
