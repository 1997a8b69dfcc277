package dev.tern.pipeline;

import static dev.tern.pipeline.core.Register.ALLOWED;
import static dev.tern.pipeline.core.Register.ALLOWED_AS_REPLY;
import static dev.tern.pipeline.core.Register.IDENTITY;
import static dev.tern.pipeline.core.Register.INBOUND;
import static dev.tern.pipeline.core.Register.INGRESS;
import static dev.tern.pipeline.core.Register.STORE;
import static dev.tern.pipeline.core.Tracking.LABEL;

import dev.tern.openflow.Action;
import dev.tern.openflow.CtState;
import dev.tern.openflow.Fragment;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Table;
import dev.tern.pipeline.core.Tracking;
import dev.tern.pipeline.core.VouchedRole;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Connections that a port has only sent on. Its switch cannot know that it opened them: it may have
 * forgotten the other end's first packet. The first answer settles that, unless the other end has
 * only a guess too. Then each has sent before it heard, and either may be the opener. So the
 * connection is contested, and needs the rules for both parts: revoking either stops it. So is TCP
 * that neither end has seen opened, if both parts are allowed.
 */
final class Guesses {
  /** What the label has for an identity, if the port's groups allowed its packet in both parts. */
  static final long TWO_WAY = Packets.GATEWAY_MAC | 0x03_0000;

  static final long CONTESTED = TWO_WAY + 1;

  /** {@link IcmpErrors} uses the rest of such an identity. */
  static final Match IS_CONTESTED = Match.ANY.with(Tracking.LABELLED_MAC, CONTESTED);

  /** Above the rules of {@link Roles} for an entry that is not a guess. */
  private static final int PRIORITY = 8;

  private Guesses() {}

  static List<Rule> base() {
    Match guess = Register.UNKNOWN.is(0).and(INGRESS.is(0)).withCtState(0, CtState.RELATED);
    Match in = guess.and(INBOUND.is(1));
    Match unvouched = in.and(VouchedRole.EITHER.made()).and(Register.ONLY_REPLY.is(0));
    Match contested = in.and(IS_CONTESTED);
    Match opener = contested.and(VouchedRole.OPENER.made());
    Match error = Register.UNKNOWN.is(0).withCtState(CtState.RELATED, 0).and(IS_CONTESTED);
    Match openersError = error.and(INBOUND.is(1)).and(VouchedRole.OPENER.made());
    Match unvouchedError =
        Register.UNKNOWN
            .is(0)
            .and(INGRESS.is(0))
            .and(INBOUND.is(1))
            .and(VouchedRole.EITHER.made())
            .withCtState(CtState.RELATED, 0)
            .with(LABEL, TWO_WAY);
    Match whole = Register.FRAGMENTED.is(0);
    Match outside = IDENTITY.is(Packets.EXIT_MAC);
    Action[] contest = inBothParts(IDENTITY.set(CONTESTED), STORE.set(1), Table.BOTH.call());
    Action both = Table.BOTH.call();
    Action orSwapped = Table.PEERS.call();
    var rules =
        new ArrayList<>(
            List.of(
                // The guess that fragments make of TCP is never that of a new connection.
                Table.VERDICT.rule(
                    4,
                    INBOUND
                        .is(0)
                        .and(IDENTITY.is(0))
                        .and(STORE.is(1))
                        .and(Register.PROTOCOL.is(Packets.TCP))
                        .and(Packets.IP)
                        .with(Fragment.YES),
                    IDENTITY.set(TWO_WAY),
                    Table.VERDICT.call()),
                Table.REMOTE.rule(1, Match.ANY.with(LABEL, TWO_WAY)),
                Table.REMOTE.rule(1, IS_CONTESTED),
                Table.ROLE.rule(PRIORITY, unvouched.with(LABEL, TWO_WAY), contest),
                Table.ROLE.rule(
                    PRIORITY,
                    Packets.inTheMiddle(in.and(Packets.WHOLE_TCP))
                        .and(Register.ONLY_REPLY.is(1))
                        .with(LABEL, TWO_WAY),
                    contest),
                // A guess that fragments made does not say which parts were allowed.
                Table.ROLE.rule(
                    PRIORITY, unvouched.with(LABEL, 0).and(outside).and(whole), contest),
                Table.BOTH.rule(
                    1, ALLOWED_AS_REPLY.is(0).with(LABEL, 0), IDENTITY.set(Packets.EXIT_MAC)),
                Table.BOTH.rule(ALLOWED_AS_REPLY.is(0), ALLOWED.set(0)),
                Table.ROLE.rule(
                    PRIORITY, contested.and(VouchedRole.EITHER.made()), inBothParts(both)),
                // The other end did not know, so it has what it now claims from this one.
                Table.ROLE.rule(
                    PRIORITY, contested.and(VouchedRole.REPLY.made()), inBothParts(both)),
                // The other end has lost one of its two rules, before it heard of the contest.
                Table.ROLE.rule(PRIORITY, contested.and(VouchedRole.UNPROVEN_REPLY.made())),
                Table.ROLE.rule(PRIORITY, opener, ALLOWED.set(0), orSwapped, Table.VERDICT.call()),
                // A SYN begins another connection, if its sender may open one.
                Roles.learn(PRIORITY + 2, opener.and(Packets.TCP_SYN).and(whole), 1),
                Table.ROLE.rule(
                    PRIORITY,
                    guess.and(INBOUND.is(0)).and(IS_CONTESTED),
                    inBothParts(both, orSwapped, Register.SURE.set(1))),
                Table.ROLE.rule(PRIORITY, error, inBothParts(both)),
                Table.ROLE.rule(PRIORITY + 1, openersError),
                Table.ROLE.rule(PRIORITY + 2, openersError.and(outside), inBothParts(both)),
                Table.ROLE.rule(PRIORITY, unvouchedError, inBothParts(both)),
                // A gateway contests nothing, and vouches for none of its own errors.
                Table.ROLE.rule(
                    PRIORITY + 1,
                    unvouchedError.and(outside),
                    Table.JUDGE.call(),
                    Table.VERDICT.call()),
                // What an appliance passes on meets its entry from the other side.
                Table.ROLE.rule(
                    PRIORITY,
                    Register.UNKNOWN
                        .is(0)
                        .and(INGRESS.is(1))
                        .withCtState(0, CtState.RELATED)
                        .and(IS_CONTESTED),
                    inBothParts(both)),
                Table.PEERS.rule(1, Match.ANY.with(MatchField.ETH_DST, Packets.EXIT_MAC))));
    // A gateway has no rules to lose, and only repeats what it has heard.
    Stream.concat(Stream.of(outside), FirstFragments.MAY_REPLY.stream())
        .forEach(
            innocent ->
                rules.add(Table.ROLE.rule(PRIORITY + 1, opener.and(innocent), inBothParts(both))));
    return rules;
  }

  private static Action[] inBothParts(Action... beforeTheVerdict) {
    Action judge = Table.JUDGE.call();
    return Stream.of(
            List.of(
                INGRESS.set(1), judge, ALLOWED_AS_REPLY.copyFrom(ALLOWED), INGRESS.set(0), judge),
            List.of(beforeTheVerdict),
            List.of(Table.VERDICT.call()))
        .flatMap(List::stream)
        .toArray(Action[]::new);
  }
}
