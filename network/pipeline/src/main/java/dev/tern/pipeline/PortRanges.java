package dev.tern.pipeline;

import static dev.tern.pipeline.core.Register.DIGIT;
import static dev.tern.pipeline.core.Register.SERVICE_PORT;
import static dev.tern.pipeline.core.Register.TALLIES;
import static dev.tern.pipeline.core.Register.TALLY;

import dev.tern.model.SecurityGroup;
import dev.tern.openflow.Action;
import dev.tern.openflow.Match;
import dev.tern.openflow.Rule;
import dev.tern.pipeline.core.Table;
import java.util.ArrayList;
import java.util.List;

/**
 * Any range of ports in at most seven matches. Each hexadecimal digit of the port is also written
 * in unary, where bit <i>n</i> says that the digit exceeds <i>n</i>. Two of those bits then bound a
 * digit from both sides, so a range needs one match for each digit at either end.
 */
final class PortRanges {
  private static final int DIGITS = 4;
  private static final int DIGIT_BITS = 4;
  private static final int RADIX = 1 << DIGIT_BITS;

  private PortRanges() {}

  static List<Rule> base() {
    List<Action> spell = new ArrayList<>();
    for (int place = 0; place < DIGITS; place++) {
      spell.add(DIGIT.copyFrom(SERVICE_PORT.bits(place * DIGIT_BITS, DIGIT_BITS)));
      spell.add(TALLY.set(0));
      spell.add(Table.UNARY.call());
      spell.add(Action.move(TALLY.slice(), TALLIES.bits(place * RADIX, RADIX)));
    }
    spell.add(DIGIT.set(0));
    List<Rule> rules = new ArrayList<>();
    rules.add(new Rule(Table.DIGITS.id(), 0, Match.ANY, spell));
    for (int digit = 1; digit < RADIX; digit++) {
      rules.add(Table.UNARY.rule(DIGIT.is(digit), TALLY.set((1 << digit) - 1)));
    }
    return rules;
  }

  /** Whether the range's {@link #cover} reads what {@link Table#DIGITS} writes. */
  static boolean needsDigits(int min, int max) {
    return min != max
        && max - min != SecurityGroup.Rule.LAST_PORT
        && cover(min, max).stream().anyMatch(PortRanges::readsDigits);
  }

  private static boolean readsDigits(Match match) {
    return match.terms().stream().anyMatch(term -> term.field() != SERVICE_PORT.slice().field());
  }

  /** The mask of the leading bits that all ports of the range share. */
  static int commonBits(int min, int max) {
    int differing = Integer.SIZE - Integer.numberOfLeadingZeros(min ^ max);
    return SecurityGroup.Rule.LAST_PORT >> differing << differing;
  }

  /** The smallest aligned block that holds the range. */
  static Match around(int min, int max) {
    return block(
        min & commonBits(min, max), Integer.lowestOneBit(commonBits(min, max) | (1 << Short.SIZE)));
  }

  /** Matches that together cover the range exactly. */
  static List<Match> cover(int min, int max) {
    List<Match> matches = new ArrayList<>(1);
    for (int first = min; first <= max; ) {
      int place = DIGITS - 1;
      while (first % unit(place) != 0 || first + unit(place) - 1 > max) {
        place--;
      }
      int low = first / unit(place) % RADIX;
      int count = Math.min(RADIX - low, (max - first + 1) / unit(place));
      matches.add(run(first, place, low, count));
      first += count * unit(place);
    }
    return matches;
  }

  /** The ports that share the first one's higher digits, with so many values of this digit. */
  private static Match run(int first, int place, int low, int count) {
    if (Integer.bitCount(count) == 1 && low % count == 0) {
      return block(first, count * unit(place));
    }
    Match match = block(first, unit(place + 1));
    if (low > 0) {
      match = match.with(TALLIES.bits(place * RADIX + low - 1, 1), 1);
    }
    int high = low + count - 1;
    return high < RADIX - 1 ? match.with(TALLIES.bits(place * RADIX + high, 1), 0) : match;
  }

  private static Match block(int port, int size) {
    var slice = SERVICE_PORT.slice();
    return Match.ANY.with(slice.field(), slice.place(port), slice.mask() & ~slice.place(size - 1));
  }

  private static int unit(int place) {
    return 1 << (place * DIGIT_BITS);
  }
}
