package dev.tern.pipeline;

import static dev.tern.openflow.CtState.RELATED;
import static dev.tern.pipeline.Connections.IN_TRANSIT;
import static dev.tern.pipeline.core.Packets.IP;
import static dev.tern.pipeline.core.Register.ALLOWED;
import static dev.tern.pipeline.core.Register.ALLOWED_AS_REPLY;
import static dev.tern.pipeline.core.Register.IDENTITY;
import static dev.tern.pipeline.core.Register.INBOUND;
import static dev.tern.pipeline.core.Register.INGRESS;
import static dev.tern.pipeline.core.Register.STORE;
import static dev.tern.pipeline.core.Register.SUPPOSING;
import static dev.tern.pipeline.core.Register.SURE;
import static dev.tern.pipeline.core.Register.UNKNOWN;
import static dev.tern.pipeline.core.VouchedRole.BOTH_PARTS;
import static dev.tern.pipeline.core.VouchedRole.SURE_OPENER;

import dev.tern.openflow.Action;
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
 * Settles who opened a packet's connection. That is all that a tracked connection is used for: its
 * first packet is then judged again by today's rules. So revoking a rule stops its connections at
 * once, unless another rule allows them too.
 *
 * <p>A switch that knows the opener holds the sender to that. One that does not goes by the
 * sender's {@link VouchedRole}, and remembers it. A sender's switch that does not know tries the
 * packet in both parts, and leaves the choice to the receiver's.
 *
 * <p>A reassembled datagram has the ports of its first fragment and the claim of whichever came
 * last, and a guest could take those from two datagrams. So no fragment vouches for a reply.
 */
final class Roles {

  private static final Match WE_OPENED = UNKNOWN.is(0).and(INGRESS.is(0));
  private static final Match THEY_OPENED = UNKNOWN.is(0).and(INGRESS.is(1));

  private static final Match PICKED_UP =
      Packets.inTheMiddle(Packets.WHOLE_TCP).and(Register.FRAGMENTED.is(0));

  private static final Action JUDGE = Table.JUDGE.call();
  private static final Action VERDICT = Table.VERDICT.call();
  private static final Action OR_SWAPPED = Table.PEERS.call();

  private Roles() {}

  static List<Rule> base() {
    Match strayError = UNKNOWN.is(1).withCtState(RELATED, 0);
    List<Rule> errors =
        List.of(
            Table.ROLE.rule(11, strayError.and(Register.FILTERED.is(0)), Table.PASSED.call()),
            Table.ROLE.rule(10, strayError));
    List<Rule> fragments =
        FirstFragments.MAY_REPLY.stream()
            .map(part -> part.and(INBOUND.is(1)).and(WE_OPENED).and(SURE.is(1)))
            .map(part -> bothWays(7, part.and(VouchedRole.OPENER.made()), 0))
            .toList();
    return Stream.of(errors, fragments, inbound(), outbound(), peers())
        .flatMap(List::stream)
        .toList();
  }

  /** An echo request is never a reply, so it leaves no guess, as a SYN leaves none. */
  static List<Rule> echoRequests() {
    Match out = INBOUND.is(0).and(Register.FRAGMENTED.is(0));
    return Stream.of(
            IP.with(MatchField.IP_PROTO, Packets.ICMP)
                .with(MatchField.ICMP_TYPE, Packets.ECHO_REQUEST),
            Packets.IP6
                .with(MatchField.IP_PROTO, Packets.ICMP6)
                .with(MatchField.ICMPV6_TYPE, Packets.ECHO_REQUEST6))
        .map(request -> opening(request.with(Fragment.NO).and(out)))
        .toList();
  }

  private static Rule opening(Match first) {
    return Table.ROLE.rule(
        2,
        first,
        INGRESS.set(0),
        VouchedRole.OPENER.make(),
        JUDGE,
        STORE.copyFrom(UNKNOWN),
        VERDICT);
  }

  /** {@link Table#PASSED} drops an unproven reply whose claim no rule here has withdrawn. */
  private static List<Rule> inbound() {
    Match in = INBOUND.is(1);
    Match unknown = in.and(UNKNOWN.is(1));
    Match ours = in.and(WE_OPENED);
    Match sure = ours.and(SURE.is(1));
    Action accept = VouchedRole.EITHER.make();
    return List.of(
        Table.ROLE.rule(7, in.and(THEY_OPENED), JUDGE, OR_SWAPPED, VERDICT),
        Table.ROLE.rule(
            6, sure.and(VouchedRole.OPENER.made()), ALLOWED.set(0), OR_SWAPPED, VERDICT),
        bothWays(6, unknown.and(Register.ONLY_REPLY.is(1)), 0),
        Table.ROLE.rule(5, sure, accept, JUDGE, VERDICT),
        Table.ROLE.rule(
            5, ours.and(VouchedRole.REPLY.made()).with(IN_TRANSIT, 1), accept, JUDGE, VERDICT),
        bothWays(5, unknown.and(VouchedRole.REPLY.made()).and(Register.FRAGMENTED.is(1)), 0),
        bothWays(5, unknown.and(VouchedRole.EITHER.made()).and(PICKED_UP), 1),
        Table.DOUBT.rule(
            6,
            in.and(ALLOWED.is(1)).and(ALLOWED_AS_REPLY.is(1)).and(STORE.is(1)),
            INGRESS.set(0),
            JUDGE,
            IDENTITY.set(Guesses.CONTESTED),
            VERDICT),
        Table.DOUBT.rule(
            5, in.and(ALLOWED.is(1)).and(ALLOWED_AS_REPLY.is(1)), INGRESS.set(0), JUDGE, VERDICT),
        Table.DOUBT.rule(
            4, in.and(VouchedRole.EITHER.made()).and(Register.ONLY_REPLY.is(0)), VERDICT),
        Table.DOUBT.rule(3, in),
        learn(4, in.and(VouchedRole.OPENER.made()), 1),
        learn(4, in.and(VouchedRole.REPLY.made()), 0),
        Table.ROLE.rule(3, ours, accept, JUDGE, VERDICT),
        Table.ROLE.rule(2, in.and(VouchedRole.UNPROVEN_REPLY.made())),
        learn(1, in, 1));
  }

  /**
   * Between equal ports, or with none, nothing tells a reply from a first packet, and it is chance
   * who spoke first. So an end that may no longer reply may open the flow itself. Both switches
   * then learn the new roles from the claims. A gateway would not, so this is not for the outside.
   */
  private static List<Rule> peers() {
    Match equal = Register.DIFFERENT.is(0);
    Match in = equal.and(INBOUND.is(1));
    var rules =
        new ArrayList<>(
            List.of(
                Table.PEERS.rule(1, Match.ANY.with(Tracking.LABEL, Packets.EXIT_MAC)),
                Table.SWAP.rule(
                    equal.and(INBOUND.is(0)), INGRESS.set(0), VouchedRole.OPENER.make(), JUDGE),
                Table.SWAP.rule(
                    in.and(INGRESS.is(0)).and(VouchedRole.OPENER.made()),
                    INGRESS.set(1),
                    STORE.set(1),
                    JUDGE),
                Table.SWAP.rule(
                    in.and(INGRESS.is(1)).and(VouchedRole.REPLY.made()),
                    INGRESS.set(0),
                    STORE.set(1),
                    JUDGE)));
    Match refused =
        Tracking.VALID.withCtState(0, RELATED).and(ALLOWED.is(0)).and(Register.FRAGMENTED.is(0));
    for (int protocol : List.of(Packets.UDP, Packets.GRE, Packets.ESP)) {
      rules.add(
          Table.PEERS.rule(
              refused.and(Register.PROTOCOL.is(protocol)),
              Register.LEFT.set(0),
              Register.RIGHT.set(0),
              Register.LEFT.copyFrom(MatchField.CT_TP_SRC),
              Register.RIGHT.copyFrom(MatchField.CT_TP_DST),
              Register.DIFFERENT.set(0),
              Table.COMPARE.call(),
              Table.SWAP.call()));
    }
    return rules;
  }

  /** A packet that may be a reply counts as one only if it could also open a connection. */
  private static Rule bothWays(int priority, Match match, int store) {
    return Table.ROLE.rule(
        priority,
        match,
        INGRESS.set(0),
        JUDGE,
        ALLOWED_AS_REPLY.copyFrom(ALLOWED),
        INGRESS.set(1),
        JUDGE,
        STORE.set(store),
        Table.DOUBT.call());
  }

  static Rule learn(int priority, Match match, int ingress) {
    return Table.ROLE.rule(priority, match, INGRESS.set(ingress), STORE.set(1), JUDGE, VERDICT);
  }

  /** First tries the packet as a reply. */
  private static Action[] afterTrial(Action note, Action[] then) {
    return Stream.concat(Stream.of(INGRESS.set(1), JUDGE, note), Stream.of(then))
        .toArray(Action[]::new);
  }

  private static List<Rule> outbound() {
    Match out = IP.and(INBOUND.is(0));
    Match theirs = out.and(THEY_OPENED);
    Match filtered = out.and(Register.FILTERED.is(1));
    Match sure = out.and(WE_OPENED).and(SURE.is(1));
    Match syn =
        out.and(Packets.WHOLE_TCP)
            .with(MatchField.TCP_FLAGS, Packets.SYN, Packets.SYN | Packets.ACK);
    Action opener = VouchedRole.OPENER.make();
    Action ifUnknown = STORE.copyFrom(UNKNOWN);
    Action asGuess = IDENTITY.set(0);
    // A later fragment has no ports, so a datagram's fragments pass only as an opener's.
    Action[] asOpeners = {INGRESS.set(0), opener, JUDGE, ifUnknown, asGuess, VERDICT};
    Match leaving = Match.ANY.with(MatchField.ETH_DST, Packets.EXIT_MAC);
    Action mark = Action.move(ALLOWED.slice(), BOTH_PARTS);
    Match forwarded =
        sure.and(Register.DIFFERENT.is(1)).and(Register.FORWARDED.is(1)).with(IN_TRANSIT, 0);
    Action[] inTransit = {
      JUDGE,
      STORE.set(1),
      IDENTITY.copyFrom(Tracking.LABEL),
      Action.set(IDENTITY.bits(IN_TRANSIT.offset(), 1), 1),
      VERDICT
    };
    Match toAnother = INGRESS.is(1).and(Tracking.DIRECT);
    List<Action> findHeir =
        List.of(
            Register.LEFT.set(0),
            Register.RIGHT.set(0),
            Register.LEFT.copyFrom(Register.MAC),
            Register.RIGHT.copyFrom(MatchField.ETH_DST),
            Register.DIFFERENT.set(0),
            Table.COMPARE.call(),
            Table.HEIR.call());
    List<Action> inBothParts =
        List.of(
            INGRESS.set(1),
            SUPPOSING.set(1),
            JUDGE,
            ALLOWED_AS_REPLY.copyFrom(ALLOWED),
            SUPPOSING.set(0),
            INGRESS.set(0),
            JUDGE,
            ifUnknown,
            asGuess,
            Table.DOUBT.call());
    return List.of(
        // Reading the client's port would cost a cache miss for each, so only rules for all count.
        Table.ROLE.rule(
            6,
            theirs.and(leaving).and(Register.DIFFERENT.is(0)),
            INGRESS.set(0),
            SUPPOSING.set(1),
            Register.SERVICE_PORT.set(0),
            Table.GROUPS.call(),
            mark,
            SUPPOSING.set(0),
            INGRESS.set(1),
            VouchedRole.REPLY.make(),
            JUDGE,
            VERDICT),
        Table.ROLE.rule(
            5,
            theirs.and(Register.DIFFERENT.is(0)),
            VouchedRole.REPLY.make(),
            JUDGE,
            OR_SWAPPED,
            VERDICT),
        // It goes to another than the opener, so this switch vouches for nothing. An appliance may
        // be
        // on the way back, but the address's heir has called nobody.
        Table.ROLE.rule(4, theirs, findHeir),
        Table.HEIR.rule(2, INGRESS.is(1), JUDGE, VERDICT),
        Table.HEIR.rule(3, toAnother.and(Register.DIFFERENT.is(0)), inBothParts),
        Table.HEIR.rule(5, toAnother.and(PairHolders.WITH_NOBODY), inBothParts),
        Table.HEIR.rule(4, toAnother.and(leaving), inBothParts),
        // An appliance passes on to one port what it had from another, and will hear from both.
        // This packet claims nothing, so if the entry is backwards, the answer to it says so.
        Table.ROLE.rule(4, forwarded, inTransit),
        // Its TCP entry rests on no guess, and the receiver would contest a segment with no claim.
        Table.ROLE.rule(
            5, forwarded.and(Register.PROTOCOL.is(Packets.TCP)), List.of(opener), inTransit),
        // The address may have passed to another port, whose fragments could not teach the entry.
        Table.ROLE.rule(
            4,
            sure.and(Register.DIFFERENT.is(1)).and(Register.FORWARDED.is(0)).with(IN_TRANSIT, 0),
            findHeir,
            opener,
            JUDGE,
            VERDICT),
        Table.HEIR.rule(Register.DIFFERENT.is(0), STORE.set(1)),
        Table.HEIR.rule(
            1, leaving.and(IDENTITY.is(0)), IDENTITY.set(Packets.EXIT_MAC), STORE.set(1)),
        Table.ROLE.rule(
            4,
            sure.and(Register.DIFFERENT.is(0)).and(leaving).with(Fragment.YES),
            Action.set(SURE_OPENER, 1),
            opener,
            JUDGE,
            VERDICT),
        Table.ROLE.rule(3, sure, opener, JUDGE, VERDICT),
        opening(syn),
        Table.ROLE.rule(2, filtered.with(Fragment.FIRST).and(leaving), afterTrial(mark, asOpeners)),
        Table.ROLE.rule(
            1, filtered.with(Fragment.FIRST), afterTrial(FirstFragments.NOTE_TRIAL, asOpeners)),
        Table.ROLE.rule(1, filtered.with(Fragment.LATER), asOpeners),
        Table.ROLE.rule(0, out, inBothParts),
        Table.DOUBT.rule(2, ALLOWED_AS_REPLY.is(0), opener, VERDICT),
        Table.DOUBT.rule(1, ALLOWED.is(0), VouchedRole.UNPROVEN_REPLY.make(), Table.PASSED.call()),
        Table.DOUBT.rule(Match.ANY, IDENTITY.set(Guesses.TWO_WAY), VERDICT));
  }
}
