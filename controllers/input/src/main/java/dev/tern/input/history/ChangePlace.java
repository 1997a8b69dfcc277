package dev.tern.input.history;

/** One change, by its group and its index there. */
public record ChangePlace(long group, int index) implements Comparable<ChangePlace> {
  public static final int LAST_INDEX = 999_999_999;

  public static ChangePlace of(SavedChange change) {
    return new ChangePlace(change.reach().group(), change.index());
  }

  @Override
  public int compareTo(ChangePlace other) {
    return group == other.group
        ? Integer.compare(index, other.index)
        : Long.compare(group, other.group);
  }
}
