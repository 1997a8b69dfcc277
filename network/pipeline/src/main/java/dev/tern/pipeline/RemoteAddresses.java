package dev.tern.pipeline;

import static dev.tern.openflow.CtState.RELATED;
import static dev.tern.pipeline.core.Register.ADDRESS;
import static dev.tern.pipeline.core.Register.DIGIT;
import static dev.tern.pipeline.core.Register.INBOUND;
import static dev.tern.pipeline.core.Register.WANTED;

import dev.tern.model.Cidr;
import dev.tern.openflow.Action;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.openflow.Slice;
import dev.tern.pipeline.core.Aliases;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Steps;
import dev.tern.pipeline.core.Table;
import dev.tern.pipeline.core.Tracking;
import dev.tern.pipeline.core.Twins;
import java.util.ArrayList;
import java.util.List;

/**
 * The address at the other end of a port's connection. A switch caches a flow for each value of the
 * bits that an action copies, and translates all its flows again at every install. So an address
 * outside, which has no identity and no groups, is not loaded.
 *
 * <p>The groups are first tried without it, and those with prefixes note their lengths. While
 * nothing allows the packet, they are tried again with the address as far as the next of those. So
 * a client costs flows by the shortest prefix that lets it in. ICMP errors are rare, and load all
 * of it.
 */
final class RemoteAddresses {
  /** An address is read in so many equal parts. */
  private static final int PARTS = 8;

  /** In {@link Register#ADDRESS}, for IPv4. IPv6 has {@link Aliases#NONE}. */
  static final long NOT_LOADED = 0;

  private RemoteAddresses() {}

  static List<Rule> base() {
    var rules =
        new ArrayList<>(
            Twins.AT_A_PORT.both(
                List.of(
                    tracked(0, MatchField.CT_NW_DST),
                    tracked(1, MatchField.CT_NW_SRC),
                    inHeader(0, MatchField.IP_DST),
                    inHeader(1, MatchField.IP_SRC))));
    for (Match outside :
        List.of(
            INBOUND.is(0).with(MatchField.ETH_DST, Packets.EXIT_MAC),
            INBOUND.is(1).and(Register.NETWORK.is(0)))) {
      Match match = noError(outside);
      rules.add(Table.REMOTE_END.rule(2, match.and(Packets.IP), ADDRESS.set(NOT_LOADED)));
      rules.add(Table.REMOTE_END.rule(2, match.and(Packets.IP6), ADDRESS.set(Aliases.NONE)));
    }
    Action[] done = {WANTED.set(0), DIGIT.set(0)};
    Match errorWithNone = Packets.IP.withCtState(RELATED, 0).and(ADDRESS.is(NOT_LOADED));
    rules.add(Table.FURTHER.rule(Match.ANY, done));
    rules.add(Table.FURTHER.rule(PARTS + 1, errorWithNone, done));
    for (int parts = 1; parts <= PARTS; parts++) {
      rules.add(further(parts));
      Match out = noError(DIGIT.is(parts).and(INBOUND.is(0)));
      Match in = noError(DIGIT.is(parts).and(INBOUND.is(1)));
      rules.add(prefix(out, MatchField.IP_DST, parts));
      rules.add(prefix(in, MatchField.IP_SRC, parts));
      rules.add(prefix6(out, MatchField.IPV6_DST, parts));
      rules.add(prefix6(in, MatchField.IPV6_SRC, parts));
    }
    return rules;
  }

  /** For an allow rule. It counts only while just enough of the address is loaded. */
  static Match within(Cidr range) {
    Match loaded =
        range.first().isV6()
            ? Aliases.loadedWithin(range)
            : Packets.within(Match.ANY, ADDRESS.slice().field(), range);
    return range.prefix() == 0 ? loaded : loaded.and(DIGIT.is(partsFor(range)));
  }

  /** The range's bit in {@link Register#WANTED}. */
  static int wanting(Cidr range) {
    return 1 << (partsFor(range) - 1);
  }

  private static int partsFor(Cidr range) {
    return Math.ceilDiv(range.prefix() * PARTS, range.first().family().bits());
  }

  private static Rule further(int parts) {
    Slice wanted = WANTED.bits(parts - 1, 1);
    return Table.FURTHER.rule(
        PARTS + 1 - parts,
        Register.ALLOWED.is(0).with(wanted, 1),
        Steps.keeping(
            List.of(
                Action.set(wanted, 0), DIGIT.set(parts), Table.PREFIX.call(), Table.GROUPS.call()),
            ADDRESS.slice()));
  }

  /** A port's zone translates nothing, and no network card can match the tracker's fields. */
  private static Rule inHeader(int inbound, MatchField remote) {
    return Table.REMOTE_END.rule(
        1, noError(Packets.IP.and(INBOUND.is(inbound))), ADDRESS.copyFrom(remote));
  }

  private static Match noError(Match match) {
    return match.withCtState(0, RELATED);
  }

  /** For an error. */
  private static Rule tracked(int firstInbound, MatchField remote) {
    return Table.REMOTE_END.rule(
        Tracking.VALID.and(Register.FIRST_INBOUND.is(firstInbound)),
        ADDRESS.copyFrom(remote),
        Table.QUOTED.call());
  }

  private static Rule prefix(Match match, MatchField remote, int parts) {
    int bits = parts * Integer.SIZE / PARTS;
    int from = Integer.SIZE - bits;
    return Table.PREFIX.rule(
        match.and(Packets.IP), Action.move(remote.slice(from, bits), ADDRESS.bits(from, bits)));
  }

  private static Rule prefix6(Match match, MatchField remote, int parts) {
    int bits = parts * remote.bits() / PARTS;
    int high = Math.min(bits, Long.SIZE);
    var load = new ArrayList<Action>();
    load.add(
        Action.move(
            remote.slice(remote.bits() - high, high), Register.LEFT.bits(Long.SIZE - high, high)));
    if (bits > high) {
      int from = remote.bits() - bits;
      load.add(
          Action.move(remote.slice(from, bits - high), Register.RIGHT.bits(from, bits - high)));
    }
    return Table.PREFIX.rule(0, match.and(Packets.IP6), load);
  }
}
