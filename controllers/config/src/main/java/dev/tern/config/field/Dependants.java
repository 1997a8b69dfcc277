package dev.tern.config.field;

/** What else a change must save again, when it gives a field another value. */
public enum Dependants {
  /** No other resource repeats the value, or is judged by it. */
  NONE,

  /** All that refers to the resource. That may be much, so it counts towards a change's size. */
  REFERRERS,

  /** The same, but only when the field gets its first value. */
  REFERRERS_WHEN_SET,

  /**
   * All that refers to the resource, which a claim keeps to one or a few. It also holds if the
   * value is only about to be allocated again.
   */
  FOLLOWERS,

  /**
   * The field is a range. The addresses that are allocated {@link Allocation#within} it move along.
   */
  ADDRESSES,

  /**
   * The external networks that list the switch while a gateway is down, since it decides who stands
   * in.
   */
  FAILOVERS,

  /** Another value makes it another resource, with a new key. All that refers to it follows. */
  IDENTITY
}
