package dev.tern.config.field;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Tells which changes of a saved value may take access away, so that something which passed may no
 * longer. Such a change needs no room for its answer, and after a restore it waits for the switches
 * that may have lost rules. If in doubt, say that it does.
 */
public interface Loss<V> {
  /** Null stands for a value that is not set, or a resource that does not exist. */
  boolean between(@Nullable V old, @Nullable V now);

  /**
   * Whether a change between two values that differ lets nothing more pass, and needs no more room.
   * Only such changes are saved while the disks are full. If in doubt, say no.
   */
  default boolean givesNothing(@Nullable V old, @Nullable V now) {
    return false;
  }

  /** The same loss, with a test for {@link #givesNothing}. */
  static <V> Loss<V> of(Loss<V> loss, Loss<V> givesNothing) {
    return new Loss<>() {
      @Override
      public boolean between(@Nullable V old, @Nullable V now) {
        return loss.between(old, now);
      }

      @Override
      public boolean givesNothing(@Nullable V old, @Nullable V now) {
        return givesNothing.between(old, now);
      }
    };
  }

  /** The same loss, for a value that gives nothing if it is cleared, or is a list that shrinks. */
  static <V> Loss<V> clearable(Loss<V> loss) {
    return of(
        loss,
        (old, now) ->
            now == null
                || (old instanceof List<?> had
                    && now instanceof List<?> left
                    && new HashSet<>(had).containsAll(left)));
  }

  static <V> Loss<V> never() {
    return (_, _) -> false;
  }

  /** Also its first value. */
  static <V> Loss<V> byAnyChange() {
    return (old, now) -> !Objects.equals(old, now);
  }

  /** The value that it had is cleared or replaced. */
  static <V> Loss<V> byLeaving() {
    return of((old, now) -> old != null && !old.equals(now), (_, now) -> now == null);
  }

  static <V> Loss<V> byBecoming(V value) {
    Loss<V> becomes = (old, now) -> !value.equals(old) && value.equals(now);
    return of(becomes, becomes);
  }

  /** The list no longer has all that it had. */
  static <E> Loss<List<E>> byRemoval() {
    return clearable(
        (old, now) ->
            old != null
                && (now == null || !(now.equals(old) || new HashSet<>(now).containsAll(old))));
  }

  /** The same, where it gives nothing to put in the place of an element one that it covers. */
  static <E> Loss<List<E>> byRemoval(BiPredicate<E, E> covers) {
    return of(
        byRemoval(),
        (old, now) -> {
          if (old == null || now == null) {
            return now == null;
          }
          var had = new HashSet<>(old);
          return now.size() <= old.size()
              && now.stream()
                  .allMatch(
                      left ->
                          had.contains(left) || old.stream().anyMatch(it -> covers.test(it, left)));
        });
  }

  /** For a kind. */
  static <R> Loss<R> byDeletion() {
    return (old, now) -> old != null && now == null;
  }
}
