package dev.tern.config.store;

import dev.tern.stream.Position;

/** The {@link Former}s that a member has kept, as one search reads them. */
public interface Past {
  /** Takes formers, the latest first. */
  interface Reader {
    boolean wants(int owner);

    /**
     * False for a wanted one of which it needs only the ports that {@link #seeksId} asks for. It
     * can do without those, where they have been dropped.
     */
    default boolean needsAllOf(int owner) {
      return true;
    }

    /** Some such formers have been dropped, among or after the next. */
    default void lacksSome() {}

    /** Whether it seeks an interface id with this {@link String#hashCode}. */
    default boolean seeksId(int hash) {
      return false;
    }

    /** False for one that it would ignore. This is asked early, and in any order. */
    default boolean mayNeed(Former former) {
      return true;
    }

    void undo(Former former);

    /** It follows the formers of each group. */
    default void groupUndone() {}

    /**
     * The next formers stand for groups that the member has skipped. What came and went within
     * those has left none.
     */
    default void leap() {}

    default boolean hasEnough() {
      return false;
    }
  }

  /**
   * Reads the groups after one, from a later one back. It throws a {@code Refusal} with {@code
   * GONE} if it lacks any.
   */
  void read(Position from, long group, Reader reader);

  /** Counts memory that the search takes or gives up. It throws if there is no room. */
  void hold(long bytes);
}
