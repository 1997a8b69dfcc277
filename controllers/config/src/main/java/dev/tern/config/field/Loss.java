package dev.tern.config.field;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Tells which changes of a saved value may take access away, so that something which passed may no
 * longer. Such a change needs no room for its answer, and after a restore it waits for the switches
 * that may have lost rules. If in doubt, say that it does.
 */
public interface Loss<V> {
  /** Null stands for a value that is not set, or a resource that does not exist. */
  boolean between(@Nullable V old, @Nullable V now);

  static <V> Loss<V> never() {
    return (_, _) -> false;
  }

  /** Also its first value. */
  static <V> Loss<V> byAnyChange() {
    return (old, now) -> !Objects.equals(old, now);
  }

  /** The value that it had is cleared or replaced. */
  static <V> Loss<V> byLeaving() {
    return (old, now) -> old != null && !old.equals(now);
  }

  static <V> Loss<V> byBecoming(V value) {
    return (old, now) -> !value.equals(old) && value.equals(now);
  }

  /** The list no longer has all that it had. */
  static <E> Loss<List<E>> byRemoval() {
    return (old, now) ->
        old != null && (now == null || !(now.equals(old) || new HashSet<>(now).containsAll(old)));
  }

  /** For a kind. */
  static <R> Loss<R> byDeletion() {
    return (old, now) -> old != null && now == null;
  }
}
