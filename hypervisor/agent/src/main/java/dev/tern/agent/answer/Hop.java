package dev.tern.agent.answer;

import dev.tern.openflow.Action;
import dev.tern.openflow.Bits;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.Rule;
import dev.tern.universal.InterfaceMap;
import dev.tern.universal.Question;
import org.jspecify.annotations.Nullable;

/**
 * A host behind the uplink with this mark.
 *
 * @param ip its {@link Question#ADDRESS}
 */
record Hop(long mark, int ip, @Nullable Bits ip6) {
  static Hop v4(long mark, int ip) {
    return new Hop(mark, ip, null);
  }

  static Hop v6(long mark, Bits ip) {
    return new Hop(mark, (int) Question.HOP6, ip);
  }

  /** The one that a packet's registers name, or a rule's match. */
  static Hop in(Match fields) {
    long mark = fields.value(InterfaceMap.MARK);
    long ip = fields.value(Question.ADDRESS.field());
    return ip == Question.HOP6
        ? v6(mark, new Bits(fields.value(Question.HOP6_HIGH), fields.value(Question.HOP6_LOW)))
        : v4(mark, (int) ip);
  }

  /** Whether both are of one family, behind one uplink. */
  boolean isBeside(Hop other) {
    return mark == other.mark && (ip6 == null) == (other.ip6 == null);
  }

  EncodedRule rule(long mac) {
    Match match =
        Match.ANY.with(InterfaceMap.MARK, mark).with(Question.ADDRESS, Integer.toUnsignedLong(ip));
    if (ip6 != null) {
      match = match.with(Question.HOP6_HIGH, ip6.high()).with(Question.HOP6_LOW, ip6.low());
    }
    return Rule.of(Question.NEIGHBOURS, 0, match, Action.set(Question.MAC, mac)).encode();
  }

  /** The frame by which an outside address asks for it. */
  byte[] question(long toMac, OutsideAddresses.Address from) {
    return ip6 == null ? from.ask(toMac, ip) : Discovery.ask(toMac, from.mac(), ip6);
  }
}
