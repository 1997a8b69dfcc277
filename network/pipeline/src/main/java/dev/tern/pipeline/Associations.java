package dev.tern.pipeline;

import static dev.tern.pipeline.core.Packets.IP;
import static dev.tern.pipeline.core.Register.ADDRESS;
import static dev.tern.pipeline.core.Register.ALLOWED;
import static dev.tern.pipeline.core.Register.ALLOWED_AS_REPLY;
import static dev.tern.pipeline.core.Register.IDENTITY;
import static dev.tern.pipeline.core.Register.INBOUND;
import static dev.tern.pipeline.core.Register.INGRESS;
import static dev.tern.pipeline.core.Register.LEAVING;
import static dev.tern.pipeline.core.Register.TRANSLATING;
import static dev.tern.pipeline.core.Register.UNREAD;

import dev.tern.openflow.Action;
import dev.tern.openflow.CtState;
import dev.tern.openflow.Fragment;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.pipeline.core.Asking;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Table;
import dev.tern.pipeline.core.Tracking;
import dev.tern.pipeline.core.Twins;
import dev.tern.pipeline.core.VouchedRole;
import dev.tern.universal.Association;
import dev.tern.universal.Question;
import java.util.List;
import java.util.stream.Stream;

/**
 * SCTP, DCCP and UDP-Lite, where the tracker takes all that passes between two addresses for one
 * flow. Rules cannot read the ports of the last two at all. So the agent remembers who opened each
 * {@link Association}, in the place of {@link Roles} and of a gateway's marks.
 *
 * <p>Groups name no ports for these protocols, so a packet goes to the agent with the verdicts for
 * both parts. The tracker still joins its fragments, translates it, and places its ICMP errors.
 */
final class Associations {
  /** Above all other rules of the tables in which it is used. */
  private static final int PRIORITY = 13;

  private static final Match ASSOCIATED = IP.and(UNREAD.is(1));
  private static final Action JUDGE = Table.JUDGE.call();

  private Associations() {}

  static List<Rule> base() {
    return Stream.of(protocols(), atAPort(), atAGateway(), strangers())
        .flatMap(List::stream)
        .toList();
  }

  private static List<Rule> protocols() {
    Action[] unread = {UNREAD.set(1), Table.FLAGS.call()};
    Match sctp = Tracking.VALID.with(MatchField.IP_PROTO, Association.SCTP);
    return List.of(
        Table.PROTOCOLS.rule(IP.with(MatchField.IP_PROTO, Association.DCCP), unread),
        Table.PROTOCOLS.rule(IP.with(MatchField.IP_PROTO, Association.UDP_LITE), unread),
        // A match on the tracker's fields would be cached for all that pass its table.
        Table.PROTOCOLS.rule(sctp, Table.TRACKED_PROTOCOLS.call()),
        Table.PROTOCOLS.rule(1, Packets.IP6.with(Fragment.LATER), Table.TRACKED_PROTOCOLS.call()),
        Table.TRACKED_PROTOCOLS.rule(
            1,
            sctp.with(MatchField.CT_NW_PROTO, Association.SCTP).with(MatchField.CT_TP_DST, 0),
            unread),
        Table.TRACKED_PROTOCOLS.rule(sctp, before(unread, Register.PORTS_SEEN.set(1))),
        Table.TRACKED_PROTOCOLS.rule(2, laterFragment6(Association.DCCP), unread),
        Table.TRACKED_PROTOCOLS.rule(2, laterFragment6(Association.UDP_LITE), unread),
        Table.TRACKED_PROTOCOLS.rule(2, laterFragment6(Association.SCTP), unread));
  }

  /** Only the tracker tells its protocol. */
  private static Match laterFragment6(int protocol) {
    return Twins.twin(Tracking.VALID).with(Fragment.LATER).with(MatchField.CT_NW_PROTO, protocol);
  }

  private static List<Rule> atAPort() {
    Match back = ASSOCIATED.and(TRANSLATING.is(0));
    return List.of(
        // A later fragment too, since nothing here depends on ports.
        Table.CHECK.rule(PRIORITY, ASSOCIATED.and(Register.FILTERED.is(1)), Table.GROUPS.call()),
        asking(0, MatchField.IP_DST),
        asking(1, MatchField.IP_SRC),
        Table.ROLE.rule(
            PRIORITY + 1,
            ASSOCIATED.and(Register.ONLY_REPLY.is(1)),
            Register.ONLY_REPLY.set(0),
            VouchedRole.UNPROVEN_REPLY.make(),
            Table.ROLE.call()),
        resume(0, back, pass(Register.STORE.copyFrom(Register.UNKNOWN))),
        resume(1, back.and(VouchedRole.UNPROVEN_REPLY.made()), pass(Register.STORE.set(0))));
  }

  /**
   * Both trackers call protocol 58 invalid in IPv4, and the kernel's checks the sum of UDP-Lite as
   * if it were UDP. A port's agent can do without them. These rules have their twins.
   */
  static List<Rule> calledInvalid() {
    return Stream.concat(
            untracked(Association.PORTLESS).stream(),
            Twins.AT_A_PORT.both(untracked(Association.UDP_LITE)).stream())
        .toList();
  }

  private static List<Rule> untracked(int protocol) {
    Match invalid =
        Tracking.NOT_VALID.and(IP).with(MatchField.IP_PROTO, protocol).with(Fragment.NO);
    List<Action> load = List.of(UNREAD.set(1), Register.PROTOCOL.set(protocol));
    return List.of(
        Table.CONNECTION.rule(3, invalid.and(INBOUND.is(0)), load, askAbout(MatchField.IP_DST)),
        Table.CONNECTION.rule(3, invalid.and(INBOUND.is(1)), load, askAbout(MatchField.IP_SRC)));
  }

  private static Rule asking(int inbound, MatchField remote) {
    return Table.ROLE.rule(
        PRIORITY,
        ASSOCIATED.and(Tracking.VALID).and(INBOUND.is(inbound)),
        List.of(JUDGE, Table.NOTE.call()),
        askAbout(remote));
  }

  private static Action[] askAbout(MatchField remote) {
    return before(
        ask(PairHolders.load(Association.HOLDER)),
        ADDRESS.copyFrom(remote),
        INGRESS.set(1),
        JUDGE,
        ALLOWED_AS_REPLY.copyFrom(ALLOWED),
        INGRESS.set(0),
        JUDGE,
        Register.GROUP.set(0),
        IDENTITY.set(0),
        Table.ADDRESSES.call());
  }

  /** It is judged again, in the part that the agent has found. The tracker's entry is a guess. */
  private static Action[] pass(Action store) {
    return new Action[] {
      Register.GROUP.set(0), JUDGE, UNREAD.set(0), store, IDENTITY.set(0), Table.VERDICT.call()
    };
  }

  /**
   * The end that the agent is asked about is the outside. It may answer anything, and call a
   * floating IP. The guest is known by its MAC alone, since one of its addresses is translated.
   */
  private static List<Rule> atAGateway() {
    Match crossing = ASSOCIATED.and(TRANSLATING.is(1));
    Match in = crossing.and(LEAVING.is(0));
    Match out = crossing.and(LEAVING.is(1));
    Action[] aboutTheOutside =
        ask(
            ALLOWED_AS_REPLY.set(1),
            ADDRESS.set(0),
            Action.set(IDENTITY.bits(MatchField.ETH_SRC.bits(), Short.SIZE), 0));
    Action done = UNREAD.set(0);
    return List.of(
        Table.TRANSLATED.rule(
            PRIORITY, out, before(aboutTheOutside, INBOUND.set(1), ALLOWED.set(1))),
        resume(0, out, done, INBOUND.set(0), Table.TRANSLATED.call()),
        Table.TRANSLATED.rule(PRIORITY, in, Table.INWARD.call()),
        Table.SIZED.rule(PRIORITY, in, aboutTheOutside),
        // Another guest's reply opens nothing.
        Table.SIZED.rule(
            PRIORITY + 1,
            in.and(VouchedRole.onlyReplies()),
            before(aboutTheOutside, ALLOWED.set(0))),
        resume(0, in, done, Table.SIZED.call()));
  }

  /** These have an allowance of their own, so that no flood of them stops an open association. */
  private static List<Rule> strangers() {
    Match unanswered = ASSOCIATED.and(Register.STRANGER.is(0)).withCtState(CtState.NEW, 0);
    Match unwanted = TRANSLATING.is(0).and(INBOUND.is(1)).and(ALLOWED_AS_REPLY.is(0));
    return Stream.of(
            unwanted.and(VouchedRole.mayOpen()),
            unwanted.and(VouchedRole.UNPROVEN_REPLY.made()),
            TRANSLATING.is(1).and(LEAVING.is(0)))
        .map(
            each ->
                Table.ASK.rule(1, unanswered.and(each), Register.STRANGER.set(1), Table.ASK.call()))
        .toList();
  }

  private static Action[] ask(Action... first) {
    return before(Asking.ask(Question.ASSOCIATION), first);
  }

  private static Rule resume(int priority, Match match, Action... actions) {
    return Table.RESUME.rule(
        priority,
        match.and(Register.QUESTION.is(Question.ASSOCIATION.code())),
        before(actions, Register.QUESTION.set(0)));
  }

  private static Action[] before(Action[] rest, Action... first) {
    return Stream.concat(Stream.of(first), Stream.of(rest)).toArray(Action[]::new);
  }
}
