package dev.tern.pipeline;

import static dev.tern.openflow.MatchField.IP_DST;
import static dev.tern.openflow.MatchField.IP_SRC;
import static dev.tern.pipeline.core.Register.ADDRESS;
import static dev.tern.pipeline.core.Register.DIFFERENT;
import static dev.tern.pipeline.core.Register.LEFT;
import static dev.tern.pipeline.core.Register.NOTED;
import static dev.tern.pipeline.core.Register.RIGHT;
import static dev.tern.pipeline.core.Register.TALLIES;
import static dev.tern.pipeline.core.Register.ZONE;

import dev.tern.openflow.Action;
import dev.tern.openflow.CtState;
import dev.tern.openflow.Fragment;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Table;
import dev.tern.pipeline.core.Tracking;
import dev.tern.universal.Association;
import java.util.ArrayList;
import java.util.List;

/**
 * GRE, ESP and other protocols with no ports, at a router's address. Once two guests send one of
 * them to one host, nothing tells whom its packets are for. So the flow is marked as {@link
 * Translations#SHARED}, and lets nothing in for the rest of its life.
 *
 * <p>The kernel drops the second guest's packet unseen, so a copy looks the flow up. That renews
 * the flow, which would then never make way. So the copy first visits an entry that holds the last
 * sender, and goes on only if that was another.
 */
final class PortlessFlows {
  /** The tracker or the agent tells their flows apart. */
  private static final List<Integer> TOLD_APART =
      List.of(
          Packets.ICMP,
          Packets.TCP,
          Packets.UDP,
          Association.DCCP,
          Association.SCTP,
          Association.UDP_LITE);

  /** The source of the entries that hold a last sender: 127.0.0.1, for which nothing comes in. */
  private static final long ANY_GUEST = 0x7f00_0001L;

  private PortlessFlows() {}

  /** For what is about to get this outside address. */
  static List<Action> watch(int outside) {
    return List.of(TALLIES.set(Packets.unsigned(outside)), Table.PORTLESS.call(), TALLIES.set(0));
  }

  /** The user-space tracker would hold back a fragment's copy. */
  static List<Rule> base() {
    Match copy = Tracking.VALID.with(Fragment.NO);
    Match reply = copy.withCtState(CtState.REPLY, 0);
    Match anothers = NOTED.is(1).and(DIFFERENT.is(1));
    var rules =
        new ArrayList<>(
            List.of(
                Table.PORTLESS.rule(
                    Packets.IP.with(Fragment.NO),
                    new Action.Clone(
                        List.of(
                            Action.CT_CLEAR,
                            Action.set(IP_SRC, ANY_GUEST),
                            NOTED.set(0),
                            Action.track(ZONE.slice(), Table.LAST_SENDER.id())))),
                comparing(Table.LAST_SENDER, copy, MatchField.CT_MARK),
                Table.LAST_SENDER.rule(
                    copy.and(anothers),
                    Tracking.note(ADDRESS.copyTo(MatchField.CT_MARK)),
                    Action.CT_CLEAR,
                    Action.move(IP_DST, IP_SRC),
                    TALLIES.copyTo(IP_DST),
                    NOTED.set(0),
                    Action.track(ZONE.slice(), Table.RIVALS.id())),
                comparing(Table.RIVALS, reply, MatchField.CT_NW_SRC),
                Table.RIVALS.rule(reply.and(anothers), Tracking.note(Translations.SHARED))));
    TOLD_APART.forEach(
        each -> rules.add(Table.PORTLESS.rule(1, Packets.IP.with(MatchField.IP_PROTO, each))));
    return rules;
  }

  /** Compares the sender's address with the field, and goes through the table again. */
  private static Rule comparing(Table table, Match match, MatchField field) {
    return table.rule(
        match.and(NOTED.is(0)),
        LEFT.set(0),
        RIGHT.set(0),
        LEFT.copyFrom(ADDRESS),
        RIGHT.copyFrom(field),
        DIFFERENT.set(0),
        Table.COMPARE.call(),
        NOTED.set(1),
        table.call());
  }
}
