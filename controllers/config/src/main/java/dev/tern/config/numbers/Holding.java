package dev.tern.config.numbers;

/** A value, and one of those that hold it. The order is by value, and then by holder. */
public record Holding<V extends Comparable<V>>(V value, long by) implements Comparable<Holding<V>> {
  /** It comes before all of the value's. */
  static <V extends Comparable<V>> Holding<V> before(V value) {
    return new Holding<>(value, Long.MIN_VALUE);
  }

  /** None of the value's comes after it. */
  static <V extends Comparable<V>> Holding<V> after(V value) {
    return new Holding<>(value, Long.MAX_VALUE);
  }

  @Override
  public int compareTo(Holding<V> other) {
    int order = value.compareTo(other.value);
    return order != 0 ? order : Long.compare(by, other.by);
  }
}
