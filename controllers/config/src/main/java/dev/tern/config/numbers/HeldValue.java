package dev.tern.config.numbers;

/** A value, and one of those that hold it. The order is by value, and then by holder. */
public record HeldValue<V extends Comparable<V>>(V value, long by)
    implements Comparable<HeldValue<V>> {
  /** It comes before all of the value's. */
  static <V extends Comparable<V>> HeldValue<V> before(V value) {
    return new HeldValue<>(value, Long.MIN_VALUE);
  }

  /** None of the value's comes after it. */
  static <V extends Comparable<V>> HeldValue<V> after(V value) {
    return new HeldValue<>(value, Long.MAX_VALUE);
  }

  @Override
  public int compareTo(HeldValue<V> other) {
    int order = value.compareTo(other.value);
    return order != 0 ? order : Long.compare(by, other.by);
  }
}
