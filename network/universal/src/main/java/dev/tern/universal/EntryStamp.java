package dev.tern.universal;

import static dev.tern.openflow.MatchField.IN_PORT;

import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.universal.InterfaceMap.Entry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells an {@link Entry} from an equal one that is written later, as for a tap that comes back with
 * its MAC and its number. It is a rule of {@link InterfaceMap#TO} that no packet matches. Agents of
 * release 0.7.0 write none, and its controllers pass them over.
 */
public record EntryStamp(int number, long mark, long serial) {
  private static final Match NEVER = Match.ANY.with(InterfaceMap.MARK, Seat.UNMARKED);
  private static final MatchField MARK = MatchField.XREG5;
  private static final MatchField SERIAL = MatchField.XREG4;

  /** The stamp that a rule stands for, if any. */
  public static @Nullable EntryStamp of(EncodedRule encoded) {
    Rule rule = encoded.table() == InterfaceMap.TO ? encoded.decode().orElse(null) : null;
    if (rule == null || rule.match().value(MARK) == Seat.UNMARKED) {
      return null;
    }
    Match match = rule.match();
    return new EntryStamp((int) match.value(IN_PORT), match.value(MARK), match.value(SERIAL));
  }

  /** Each stamp that {@link #concerns} the entry lies within one of these. */
  public static List<EncodedRule> anyConcerning(Entry entry) {
    return List.of(rule(NEVER.with(MARK, entry.mark())), rule(at(entry.number())));
  }

  /** Whether deleting that entry's rules would hit those of the one with this stamp. */
  public boolean concerns(Entry entry) {
    return number == entry.number() || mark == entry.mark();
  }

  public EncodedRule rule() {
    return rule(at(number).with(MARK, mark).with(SERIAL, serial));
  }

  private static EncodedRule rule(Match match) {
    return Rule.of(InterfaceMap.TO, 0, match).encode();
  }

  private static Match at(int number) {
    return NEVER.with(IN_PORT, Integer.toUnsignedLong(number));
  }
}
