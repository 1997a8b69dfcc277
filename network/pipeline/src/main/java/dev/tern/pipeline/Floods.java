package dev.tern.pipeline;

import static dev.tern.openflow.MatchField.ETH_DST;
import static dev.tern.pipeline.core.Packets.IP;
import static dev.tern.pipeline.core.Packets.IP6;

import dev.tern.model.Addresses;
import dev.tern.model.Cidr;
import dev.tern.openflow.Action;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.openflow.Slice;
import dev.tern.pipeline.core.Asking;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Table;
import dev.tern.universal.Question;
import java.util.ArrayList;
import java.util.List;

/**
 * Frames that go to several ports of a network. The sender's switch makes a copy for each switch of
 * an {@link Audience}, and each of those one for each of its ports. Nothing from the tunnel goes
 * back into it, so no frame can go round, however far the switches disagree.
 *
 * <p>The destination tells who gets it. {@link Packets#FLOOD_MAC} is for all that listen, {@link
 * Question#NEWS_MAC} for the agents, and a MAC that no port has for the {@link OpenPort}s.
 */
final class Floods {
  static final Match MULTICAST = Match.ANY.with(ETH_DST.slice(Packets.MULTICAST_BIT, 1), 1);
  static final Match UNICAST = Match.ANY.with(ETH_DST.slice(Packets.MULTICAST_BIT, 1), 0);

  static final Match FOR_LISTENERS = Match.ANY.with(ETH_DST, Packets.FLOOD_MAC);
  static final Match FOR_AGENTS = Match.ANY.with(ETH_DST, Question.NEWS_MAC);

  static final Cidr GROUPS = new Cidr(0xe000_0000, 4);

  /** The agent flags whoever has caused too many copies. */
  static final List<Action> SEND =
      List.of(
          Register.QUESTION.set(Question.FLOODED.code()),
          Register.HUSHED.set(0),
          Table.QUIET.call(),
          Table.FLOOD.call());

  /** The first byte of the MACs of {@link SharedAddresses}, and the second of the two kinds. */
  private static final Slice FIRST_BYTE = ETH_DST.slice(40, Byte.SIZE);

  private static final int SHARED = 0x74;
  private static final int SLOTS = 0x80;

  private Floods() {}

  static List<Rule> base() {
    Action listeners = Table.LISTENERS.call();
    var rules =
        new ArrayList<>(
            List.of(
                Table.LOCATE.rule(1, FOR_LISTENERS.and(Packets.FROM_TUNNEL), listeners),
                Table.LOCATE.rule(1, FOR_AGENTS.and(Packets.FROM_TUNNEL), listeners),
                Table.UNKNOWN_MAC.rule(0, Match.ANY, SEND),
                Table.UNKNOWN_MAC.rule(1, Packets.FROM_TUNNEL, listeners),
                Table.UNKNOWN_MAC.rule(2, Match.ANY.with(ETH_DST, 0)),
                Table.UNKNOWN_MAC.rule(2, ofRouters(ETH_DST)),
                Table.FLOOD.rule(1, ofRouters(ETH_DST)),
                Table.TO_HOST.rule(Match.ANY, new Action.Clone(List.of(Table.CLAIM.call()))),
                Table.LISTENERS.rule(
                    1, FOR_LISTENERS, Action.set(ETH_DST, Packets.BROADCAST), listeners),
                forGroup(
                    Packets.within(IP, MatchField.IP_DST, GROUPS),
                    0x0100_5e00_0000L,
                    MatchField.IP_DST,
                    23),
                forGroup(IP6, 0x3333_0000_0000L, MatchField.IPV6_DST, Integer.SIZE),
                Table.LISTENERS.rule(
                    1,
                    FOR_AGENTS,
                    List.of(Register.ZONE.set(0)),
                    Asking.ask(Question.NEIGHBOUR_FOUND))));
    notShared().forEach(match -> rules.add(Table.LOCATE.rule(match, Table.UNKNOWN_MAC.call())));
    return rules;
  }

  private static Rule forGroup(Match kind, long prefix, MatchField group, int bits) {
    return Table.LISTENERS.rule(
        2,
        FOR_LISTENERS.and(kind),
        Action.set(ETH_DST, prefix),
        Action.move(group.slice(0, bits), ETH_DST.slice(0, bits)),
        Table.LISTENERS.call());
  }

  /** The MACs that rules take for their own notes. No guest may use or call one. */
  static List<Match> reserved(MatchField mac) {
    return List.of(
        ofRouters(mac),
        SharedAddresses.isShared(mac.all()),
        Match.ANY.with(mac, Packets.TO_A_SLOT.value(ETH_DST), 0xfff0_0000_0000L));
  }

  private static Match ofRouters(MatchField mac) {
    return Match.ANY.with(mac, Addresses.RESERVED_MACS, 0xffff_ff00_0000L);
  }

  /**
   * Every unicast MAC but those of shared addresses, whose rules have the lowest priority too. Each
   * match takes the values that first leave a prefix at one bit.
   */
  private static List<Match> notShared() {
    var matches = new ArrayList<Match>();
    long first = Question.SHARED_MACS & FIRST_BYTE.mask();
    leaving(first, 47, Packets.MULTICAST_BIT + 1, matches);
    leaving(first | (long) SHARED << Integer.SIZE, 38, 32, matches);
    leaving(first | (long) SLOTS << Integer.SIZE, 38, 36, matches);
    return matches;
  }

  private static void leaving(long prefix, int highest, int lowest, List<Match> out) {
    for (int bit = highest; bit >= lowest; bit--) {
      long mask = ETH_DST.fullMask() & -(1L << bit);
      out.add(UNICAST.with(ETH_DST, (prefix ^ 1L << bit) & mask, mask));
    }
  }
}
