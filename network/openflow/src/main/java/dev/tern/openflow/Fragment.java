package dev.tern.openflow;

/** The matches on {@link MatchField#IP_FRAG}. Bit 0 says a fragment, and bit 1 not the first. */
public enum Fragment {
  NO(0, 3),
  YES(1, 1),
  FIRST(1, 3),
  LATER(3, 3),
  NOT_LATER(0, 2);

  final long value;
  final long mask;

  Fragment(long value, long mask) {
    this.value = value;
    this.mask = mask;
  }

  static Fragment of(long value, long mask) {
    for (Fragment each : values()) {
      if (each.value == value && each.mask == mask) {
        return each;
      }
    }
    throw new IllegalArgumentException("ip_frag=" + value + "/" + mask + " has no name");
  }
}
