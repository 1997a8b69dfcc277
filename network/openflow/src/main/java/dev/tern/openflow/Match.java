package dev.tern.openflow;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of conditions on fields, always in {@link MatchField} order, so matches that
 * mean the same are equal however they were built. Prerequisites (ETH_TYPE for IP_DST, IP_PROTO for
 * TCP_DST) are the caller's to add.
 */
public final class Match {
  /** Matches every packet. Every match is built from it. */
  public static final Match ANY = new Match(new Term[0]);

  /** The field's bits under the mask equal the value. Only a field of 128 bits has a high half. */
  public record Term(MatchField field, long value, long mask, long highValue, long highMask) {
    public Term {
      field.check(value, mask);
      if ((highValue & ~highMask) != 0 || (highMask != 0 && !field.wide())) {
        throw new IllegalArgumentException(
            "0x%x/0x%x does not fit the high half of %s"
                .formatted(highValue, highMask, field.text));
      }
      // ovs-ofctl cannot read most other masks back.
      if (field.style == MatchField.Style.IPV6 && !new Bits(highMask, mask).isPrefix()) {
        throw new IllegalArgumentException(field.text + " takes only a prefix as its mask");
      }
    }

    public Term(MatchField field, long value, long mask) {
      this(field, value, mask, 0, 0);
    }

    /** The value's bits outside the mask are ignored. */
    public Term(MatchField field, Bits value, Bits mask) {
      this(field, value.low() & mask.low(), mask.low(), value.high() & mask.high(), mask.high());
    }

    /** Whether the mask covers the whole field, so that it is left out of bytes and text. */
    boolean isExact() {
      return mask == field.fullMask() && (highMask == -1L || !field.wide());
    }

    boolean isEmpty() {
      return (mask | highMask) == 0;
    }

    /** Whether a field that holds these bits meets the condition. */
    public boolean isMetBy(long high, long low) {
      return (low & mask) == value && (high & highMask) == highValue;
    }
  }

  final Term[] terms;

  private Match(Term[] terms) {
    this.terms = terms;
  }

  /** Adds an exact condition. The value is unsigned: widen an int address without its sign. */
  public Match with(MatchField field, long value) {
    return with(new Term(field, value, field.fullMask()));
  }

  /** Adds a condition on some bits. The value's other bits are ignored. */
  public Match with(MatchField field, long value, long mask) {
    return with(new Term(field, value & mask, mask));
  }

  /** Adds a condition on a field of 128 bits. The value's bits outside the mask are ignored. */
  public Match with(MatchField field, Bits value, Bits mask) {
    return with(new Term(field, value, mask));
  }

  public Match with(Slice slice, long value) {
    return with(new Term(slice.field(), slice.place(value), slice.mask()));
  }

  public Match with(Fragment fragment) {
    return with(new Term(MatchField.IP_FRAG, fragment.value, fragment.mask));
  }

  /**
   * Adds a condition, merging it with one on other bits of the same field.
   *
   * @throws IllegalArgumentException if no packet could meet both
   */
  public Match with(Term term) {
    MatchField field = term.field();
    int register = field.firstOverlaidRegister();
    if (register >= 0) {
      return with(MatchField.register(register), term.value() >>> 32, term.mask() >>> 32)
          .with(MatchField.register(register + 1), term.value(), term.mask() & 0xffff_ffffL);
    }
    if (term.isEmpty()) {
      return this;
    }
    int at = terms.length;
    while (at > 0 && terms[at - 1].field().compareTo(field) >= 0) {
      at--;
    }
    boolean merging = at < terms.length && terms[at].field() == field;
    Term[] next = Arrays.copyOf(terms, terms.length + (merging ? 0 : 1));
    if (!merging) {
      System.arraycopy(terms, at, next, at + 1, terms.length - at);
    }
    next[at] = checked(merging ? merge(terms[at], term) : term);
    return new Match(next);
  }

  /** Adds an IPv4 prefix. A length of 0 adds nothing. */
  public Match withPrefix(MatchField field, int address, int prefixLength) {
    return with(field, address, (0xffff_ffffL << (32 - prefixLength)) & 0xffff_ffffL);
  }

  /** Adds a condition on {@link CtState} bits: these are set, and those are clear. */
  public Match withCtState(int set, int clear) {
    return with(MatchField.CT_STATE, set, set | clear);
  }

  /** The conditions of both matches. */
  public Match and(Match other) {
    Match both = this;
    for (Term term : other.terms) {
      both = both.with(term);
    }
    return both;
  }

  public List<Term> terms() {
    return List.of(terms);
  }

  /** The condition on a field, if there is one. Ask for registers, not for XREG fields. */
  public @Nullable Term term(MatchField field) {
    for (Term term : terms) {
      if (term.field() == field) {
        return term;
      }
    }
    return null;
  }

  /** The value that a field must have in its low 64 bits, with 0 for the bits that are free. */
  public long value(MatchField field) {
    int register = field.firstOverlaidRegister();
    if (register >= 0) {
      return value(MatchField.register(register)) << 32 | value(MatchField.register(register + 1));
    }
    Term term = term(field);
    return term == null ? 0 : term.value();
  }

  private static Term merge(Term one, Term other) {
    if (((one.value() ^ other.value()) & one.mask() & other.mask()) != 0
        || ((one.highValue() ^ other.highValue()) & one.highMask() & other.highMask()) != 0) {
      throw new IllegalArgumentException(one + " contradicts " + other);
    }
    return new Term(
        one.field(),
        one.value() | other.value(),
        one.mask() | other.mask(),
        one.highValue() | other.highValue(),
        one.highMask() | other.highMask());
  }

  private static Term checked(Term term) {
    MatchField field = term.field();
    if (field == MatchField.IP_FRAG) {
      Fragment.of(term.value(), term.mask());
    } else if (field == MatchField.CT_STATE && term.mask() >>> 8 != 0) {
      throw new IllegalArgumentException("ct_state has only 8 flags; use withCtState");
    } else if (term.mask() != field.fullMask() && !field.maskable()) {
      throw new IllegalArgumentException(field.text + " cannot be matched under a mask");
    }
    return term;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Match match && Arrays.equals(terms, match.terms);
  }

  /** The same in every process, unlike the hash of an enum. */
  @Override
  public int hashCode() {
    long hash = 0;
    for (Term term : terms) {
      hash = (hash + term.field().id + term.value() + 31 * term.mask()) * 0x9e3779b97f4a7c15L;
      hash += 17 * term.highValue() + 43 * term.highMask();
      hash ^= hash >>> 29;
    }
    return Long.hashCode(hash);
  }

  @Override
  public String toString() {
    return terms.length == 0 ? "" : RuleText.match(new StringBuilder(), this).substring(1);
  }
}
