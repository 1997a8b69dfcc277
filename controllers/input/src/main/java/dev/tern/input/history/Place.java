package dev.tern.input.history;

/** One change, by its group and its index there. */
public record Place(long group, int index) implements Comparable<Place> {
  public static final int LAST_INDEX = 999_999_999;

  public static Place of(SavedChange change) {
    return new Place(change.reach().group(), change.index());
  }

  @Override
  public int compareTo(Place other) {
    return group == other.group
        ? Integer.compare(index, other.index)
        : Long.compare(group, other.group);
  }
}
