package dev.tern.pipeline;

import static dev.tern.pipeline.core.Packets.IP;
import static dev.tern.pipeline.core.Register.ADDRESS;
import static dev.tern.pipeline.core.Register.IDENTITY;
import static dev.tern.pipeline.core.Register.LEAVING;
import static dev.tern.pipeline.core.Register.NETWORK;
import static dev.tern.pipeline.core.Tracking.note;

import dev.tern.model.Subnet;
import dev.tern.openflow.Action;
import dev.tern.openflow.CtState;
import dev.tern.openflow.Fragment;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.openflow.Slice;
import dev.tern.pipeline.core.Aliases;
import dev.tern.pipeline.core.Asking;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Table;
import dev.tern.pipeline.core.Tracking;
import dev.tern.pipeline.core.Twins;
import dev.tern.pipeline.core.VouchedRole;
import dev.tern.universal.Question;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a gateway remembers of a translated connection, and the {@link VouchedRole} that follows.
 *
 * <p>The label holds the identity of the port that last sent, so a port that gets its address gets
 * none of its replies. The mark holds what that port's switch has said of the opener, because the
 * tracker's own direction tells only who spoke first after a failover. An entry that earlier rules
 * made has neither, and goes by that direction.
 */
final class Translations {
  /** Of the rules in {@link Table#TRANSLATED} that stop a packet from leaving. */
  static final int REFUSAL_PRIORITY = 1;

  /** Neither is ever cleared: a switch that has forgotten the connection may claim otherwise. */
  private static final Slice OPENED_OUTSIDE = MatchField.CT_MARK.slice(0, 1);

  private static final Slice OPENED_INSIDE = MatchField.CT_MARK.slice(1, 1);

  /** The last packet that left was a SYN. */
  private static final Slice OPENING = MatchField.CT_MARK.slice(2, 1);

  private static final Slice RENUMBERED = MatchField.CT_MARK.slice(3, 1);

  /** Another guest's reply has come in, so the tracker's direction does not show the opener. */
  private static final Slice ANSWERED = MatchField.CT_MARK.slice(4, 1);

  /** The entry began in the middle of a TCP connection that the guest's switch did not know. */
  private static final Slice PICKED_UP = MatchField.CT_MARK.slice(5, 1);

  private static final Match IN = IP.and(LEAVING.is(0));
  private static final Match OUT = IP.and(LEAVING.is(1));
  static final Action NOTE_OUTSIDE_OPENER = Action.set(OPENED_OUTSIDE, 1);
  static final Action NOTE_INSIDE_OPENER = Action.set(OPENED_INSIDE, 1);
  static final Action NOTE_OPENING = Action.move(Register.OPENING.slice(), OPENING);
  static final Action NOTE_SENDER = Action.move(IDENTITY.slice(), Tracking.LABEL);

  /** Its sender's switch knows that it is the opener's, and the entry has yet to learn so. */
  static final Match TEACHING_FRAGMENT =
      firstAnswer(
          OUT.with(Fragment.YES).and(VouchedRole.OPENER.made()).with(VouchedRole.SURE_OPENER, 1));

  /** Anybody on the way may send these about a connection, so they leave its entry as it is. */
  private static final List<Integer> ICMP_ERRORS = List.of(3, 4, 5, 11, 12);

  private static final Action BEHIND = Table.BEHIND.call();

  private static final Action KNOWN =
      new Action.Ct(
          false, false, Register.ZONE.slice(), 0, Table.TRACKED.id(), List.of(Action.Nat.KNOWN));

  private Translations() {}

  static List<Rule> base() {
    Match unproven = OUT.and(VouchedRole.UNPROVEN_REPLY.made());
    Match opener = OUT.and(VouchedRole.OPENER.made());

    Action inward = Table.INWARD.call();
    Action reply = VouchedRole.REPLY.make();
    // For an association, the flag says that the outside may open it.
    Action[] admit = {
      Register.ALLOWED.set(1), ADDRESS.copyFrom(MatchField.IP_DST), NETWORK.set(0), Table.HOP.call()
    };
    var rules =
        new ArrayList<>(
            List.of(
                Table.REWRITE.rule(2, Register.LOOKING.is(1), Table.ADDRESSES.call()),
                Table.DEPART.rule(IP, lookingUp(MatchField.IP_SRC, BEHIND, Table.TRANSLATE.call())),
                // No tracker makes an entry for a SYN-ACK.
                Table.TRANSLATE.rule(
                    4,
                    unproven.and(Packets.TCP_SYN_ACK),
                    commit(Action.Nat.KNOWN, NOTE_OUTSIDE_OPENER)),
                Table.TRANSLATE.rule(3, unproven, KNOWN),
                Table.TRANSLATED.rule(
                    REFUSAL_PRIORITY,
                    unproven.withCtState(0, CtState.REPLY).with(OPENED_OUTSIDE, 0)),
                Table.TRANSLATED.rule(
                    REFUSAL_PRIORITY, unproven.with(OPENED_INSIDE, 1).with(OPENED_OUTSIDE, 0)),
                // A handshake would have left the mark, so the direction shows only who spoke
                // first.
                Table.TRANSLATED.rule(
                    REFUSAL_PRIORITY,
                    unproven.with(MatchField.IP_PROTO, Packets.TCP).with(OPENED_OUTSIDE, 0)),
                Table.TRANSLATED.rule(
                    3, IN.with(OPENED_OUTSIDE, 1), VouchedRole.OPENER.make(), inward),
                Table.TRANSLATED.rule(2, IN.with(OPENED_INSIDE, 1), reply, inward),
                Table.TRANSLATED.rule(1, IN.withCtState(CtState.REPLY, 0), reply, inward),
                Table.TRANSLATED.rule(IN, VouchedRole.EITHER.make(), inward),
                Table.SOURCE.rule(IP.and(NETWORK.is(0)), admit),
                // A router on the way may have any private address, and its error is judged as the
                // flow.
                Table.SOURCE.rule(1, IP.withCtState(CtState.RELATED, 0), admit)));
    rules.addAll(firstAnswers());
    rules.addAll(pickedUp());
    rules.addAll(turnedRound(opener.with(OPENED_OUTSIDE, 1)));
    rules.addAll(betweenGuests());
    rules.addAll(reopening());
    return Stream.of(
            Twins.AT_A_GATEWAY.both(rules),
            sourceNat(),
            renumbering(),
            lateSyns(),
            List.of(replyThatCameFirst()),
            PortlessFlows.base())
        .flatMap(List::stream)
        .toList();
  }

  private static List<Rule> sourceNat() {
    var rules =
        new ArrayList<>(
            List.of(
                // A router's address is never called, so this answers a floating IP that has gone.
                Table.TRANSLATE.rule(
                    2, OUT.and(VouchedRole.REPLY.made()).with(VouchedRole.BOTH_PARTS, 0)),
                Table.TRANSLATE.rule(IP, KNOWN),
                Table.SENDER.rule(1, Match.ANY.with(Tracking.LABEL, 0), Table.ROUTE.call()),
                Table.SENDER.rule(Register.DIFFERENT.is(0), Table.ROUTE.call()),
                // A dump leaves out a match on a connection's ports that names no protocol.
                // A later fragment reads as having none.
                Table.SENDER.rule(
                    Tracking.VALID
                        .withCtState(0, CtState.RELATED)
                        .with(Fragment.NOT_LATER)
                        .and(Register.DIFFERENT.is(1)),
                    Register.RIGHT.set(0),
                    Register.RIGHT.copyFrom(MatchField.CT_TP_SRC),
                    Action.move(
                        MatchField.CT_TP_DST.all(), Register.RIGHT.bits(Short.SIZE, Short.SIZE)),
                    Table.ORPHAN.call()),
                Table.ORPHAN.rule(Register.RIGHT.is(0), Asking.ask(Question.ORPHAN))));
    for (int type : ICMP_ERRORS) {
      Match error = OUT.with(MatchField.IP_PROTO, Packets.ICMP).with(MatchField.ICMP_TYPE, type);
      // The kernel translates one that goes the opener's way only if it is committed.
      rules.add(Table.TRANSLATE.rule(4, error, commit(Action.Nat.KNOWN)));
    }
    return rules;
  }

  /**
   * The outside spoke first, and the guest's switch does not call this packet a reply. If it could
   * be one, that switch has forgotten the connection. Otherwise the guest is the opener, and the
   * tracker has it back to front.
   */
  private static List<Rule> firstAnswers() {
    Match whole = firstAnswer(OUT.with(Fragment.NO));
    return List.of(
        noting(whole.and(VouchedRole.EITHER.made()).with(ANSWERED, 0), note(OPENED_OUTSIDE)),
        noting(whole.and(VouchedRole.OPENER.made()), note(OPENED_INSIDE)),
        noting(TEACHING_FRAGMENT, Tracking.noteByFragment(NOTE_INSIDE_OPENER)),
        noting(Twins.twin(TEACHING_FRAGMENT), note(OPENED_INSIDE)));
  }

  /**
   * The tracker's direction then says nothing, so what comes back needs the rules for both parts.
   */
  private static List<Rule> pickedUp() {
    return List.of(
        Table.TRANSLATED.rule(
            REFUSAL_PRIORITY,
            Packets.inTheMiddle(OUT.and(Packets.WHOLE_TCP))
                .and(VouchedRole.EITHER.made())
                .and(Register.NOTED.is(0))
                .withCtState(CtState.NEW, CtState.REPLY),
            note(PICKED_UP),
            Register.NOTED.set(1),
            Table.TRANSLATED.call()),
        Table.TRANSLATED.rule(
            2,
            IN.and(VouchedRole.mayOpen()).with(PICKED_UP, 1).with(OPENED_INSIDE, 0),
            VouchedRole.EITHER.make(),
            Register.ONLY_REPLY.set(1),
            Table.INWARD.call()));
  }

  /**
   * The kernel translates no SYN or reset that it calls invalid, as when the entry has the server
   * for its opener. A floating IP needs no tracker for that.
   */
  private static List<Rule> lateSyns() {
    Match late = Tracking.NOT_VALID.and(Packets.TCP_SYN).and(Register.TRANSLATING.is(1));
    Match reset = Tracking.NOT_VALID.and(Packets.TCP_RESET).and(Register.TRANSLATING.is(1)).and(IN);
    Action toTheGuest = Register.TALLIES.copyTo(MatchField.IP_DST);
    Action goOn = Table.TRANSLATED.call();
    return List.of(
        Table.CONNECTION.rule(10, late.and(Register.TALLIES.is(0)), goOn),
        Table.CONNECTION.rule(9, late.and(OUT), Register.TALLIES.copyTo(MatchField.IP_SRC), goOn),
        Table.CONNECTION.rule(9, late.and(IN), toTheGuest, goOn),
        Table.CONNECTION.rule(10, reset.and(Register.TALLIES.is(0))),
        Table.CONNECTION.rule(9, reset, toTheGuest, goOn));
  }

  /**
   * After a failover an entry may have had only the guest's replies. The kernel then calls each
   * new, and translates it only if it is committed, which an unproven one must not be.
   */
  private static Rule replyThatCameFirst() {
    return Table.TRANSLATED.rule(
        REFUSAL_PRIORITY,
        OUT.and(VouchedRole.UNPROVEN_REPLY.made())
            .and(Register.NOTED.is(0))
            .withCtState(CtState.NEW, CtState.SOURCE_NAT)
            .with(OPENED_OUTSIDE, 1),
        Register.TALLIES.copyTo(MatchField.IP_SRC),
        Register.NOTED.set(1),
        Table.TRANSLATED.call());
  }

  private static Match firstAnswer(Match match) {
    return match
        .and(Register.NOTED.is(0))
        .withCtState(CtState.REPLY, CtState.RELATED)
        .with(OPENED_INSIDE, 0)
        .with(OPENED_OUTSIDE, 0);
  }

  private static Rule noting(Match match, Action note) {
    return Table.TRANSLATED.rule(
        REFUSAL_PRIORITY,
        match,
        note,
        Register.NOTED.set(1),
        VouchedRole.EITHER.make(),
        Table.TRANSLATED.call());
  }

  /**
   * What claims to open a connection that the outside has opened is refused, unless it is a
   * datagram that {@link VouchedRole#BOTH_PARTS} marks. Only its first fragment is marked, so all
   * visit the tracker again, which holds the others until that one comes.
   */
  private static List<Rule> turnedRound(Match claimed) {
    Action[] rejoin = Connections.rejoin(VouchedRole.EITHER.make());
    return List.of(
        Table.TRANSLATED.rule(REFUSAL_PRIORITY, claimed.with(VouchedRole.BOTH_PARTS, 0)),
        Table.TRANSLATED.rule(REFUSAL_PRIORITY + 1, claimed.with(Fragment.LATER), rejoin),
        Table.TRANSLATED.rule(
            REFUSAL_PRIORITY + 1,
            claimed.with(Fragment.FIRST).with(VouchedRole.BOTH_PARTS, 1),
            rejoin));
  }

  /**
   * A packet from another address of this gateway still has its sender's claim. If that is a reply,
   * no egress rule has allowed it, so it must never pass as a first packet alone. Nor does it prove
   * anything: the sender may be answering a forged source.
   */
  private static List<Rule> betweenGuests() {
    Match reply = IN.and(VouchedRole.onlyReplies());
    Action either = VouchedRole.EITHER.make();
    Action onlyReply = Register.ONLY_REPLY.set(1);
    Action inward = Table.INWARD.call();
    Match unmarked = reply.with(ANSWERED, 0).with(OPENED_INSIDE, 0);
    return List.of(
        Table.TRANSLATED.rule(4, reply.with(OPENED_OUTSIDE, 1)),
        Table.TRANSLATED.rule(
            2,
            unmarked.withCtState(CtState.DESTINATION_NAT, CtState.REPLY | CtState.RELATED),
            note(ANSWERED),
            either,
            onlyReply,
            inward),
        Table.TRANSLATED.rule(1, reply.withCtState(0, CtState.REPLY), either, onlyReply, inward));
  }

  /**
   * A server that still has a connection from this port answers a SYN with that connection's ACK.
   * The user-space tracker then calls the client's reset invalid, which leaves all the same, and
   * the server's next answer too. Nobody vouches for that, so it is not let in. It only ends the
   * entry. If it is the old ACK again, it also takes up the outside port, so that the next SYN
   * leaves from another. A client outside fares the same.
   */
  private static List<Rule> reopening() {
    return List.of(
        Table.DEPART.rule(
            1,
            Packets.TCP_SYN,
            lookingUp(MatchField.IP_SRC, BEHIND, Register.OPENING.set(1), Table.TRANSLATE.call())),
        Table.CONNECTION.rule(
            8,
            Tracking.NOT_VALID
                .and(Packets.TCP_ANSWER)
                .and(Register.TRANSLATING.is(1))
                .and(LEAVING.is(0))
                .with(OPENING, 1),
            Table.FORGET.call()),
        Table.CONNECTION.rule(
            8,
            Tracking.NOT_VALID.and(Packets.TCP_RESET).and(Register.TRANSLATING.is(1)),
            Table.TRANSLATED.call()),
        Table.CONNECTION.rule(
            8,
            Tracking.NOT_VALID
                .and(Packets.segment(Packets.SYN | Packets.ACK))
                .and(OUT)
                .and(VouchedRole.REPLY.made()),
            Table.FORGET.call()),
        Table.FORGET.rule(
            1, IP.and(Register.INBOUND.is(0)), Connections.forget(Action.Ct.NO_TABLE)));
  }

  /**
   * The user-space tracker makes no entry for a ping whose id another guest is using, and no rule
   * can change an id. So the agent does, on the way out and back.
   */
  private static List<Rule> renumbering() {
    Match shutOut =
        OUT.with(MatchField.IP_PROTO, Packets.ICMP)
            .and(VouchedRole.mayOpen())
            .with(Tracking.LABEL, 0)
            .and(Register.RENUMBERED.is(0));
    Action[] ask = Asking.ask(Question.PING_ID);
    return List.of(
        Table.TRANSLATED.rule(
            REFUSAL_PRIORITY + 1,
            shutOut.with(MatchField.ICMP_TYPE, Packets.ECHO_REQUEST).with(Fragment.NO),
            ask),
        // A match cannot see a fragment's type. All go, as the tracker joins only what comes one
        // way.
        Table.TRANSLATED.rule(
            REFUSAL_PRIORITY + 1, shutOut.with(Fragment.YES).withCtState(0, CtState.RELATED), ask),
        Asking.resume(Question.PING_ID, OUT, Register.RENUMBERED.set(1), Table.DEPART.call()),
        Table.SIZED.rule(
            3,
            IN.and(Register.TRANSLATING.is(1)).with(RENUMBERED, 1),
            Asking.ask(Question.PING_ID)),
        Asking.resume(Question.PING_ID, IN, Table.SIZED.call()));
  }

  /** Gives what leaves through a zone its outside address. */
  static Rule outward(Match zone, int outside) {
    return Table.TRANSLATE.rule(
        1,
        OUT.and(zone),
        commit(
            new Action.Nat(/* source= */ true, outside),
            NOTE_OPENING,
            Action.move(Register.RENUMBERED.slice(), RENUMBERED),
            NOTE_SENDER));
  }

  /** A router's own address takes in only replies. */
  static Rule replies(Match zone) {
    return Table.INWARD.rule(
        IP.and(zone).withCtState(CtState.REPLY, 0),
        lookingUp(
            MatchField.IP_DST,
            BEHIND,
            NETWORK.set(0),
            Register.LEFT.copyFrom(IDENTITY),
            Register.RIGHT.copyFrom(Tracking.LABEL),
            Table.COMPARE.call(),
            Table.PORTLESS.call()));
  }

  /** A floating IP's zone serves one port. Its label matters only to {@link PairHolders}. */
  static List<Rule> floating(Match zone, int outside, int inside) {
    return List.of(
        Table.TRANSLATE.rule(
            3,
            OUT.and(zone).and(VouchedRole.REPLY.made()),
            commit(new Action.Nat(/* source= */ true, outside), NOTE_OUTSIDE_OPENER, NOTE_SENDER)),
        Table.TRANSLATE.rule(
            1,
            IN.and(zone),
            Register.TALLIES.set(Packets.unsigned(inside)),
            commit(new Action.Nat(/* source= */ false, inside))),
        Table.INWARD.rule(
            IP.and(zone).with(MatchField.IP_DST, Packets.unsigned(inside)),
            NETWORK.set(0),
            Table.INSIDE.call(),
            Table.SOURCE.call()));
  }

  /** Loading every source to look it up would cache flows for each client. A match does not. */
  static Rule inside(Subnet subnet) {
    return Table.INSIDE.rule(
        Packets.within(
            IP.and(Register.ROUTER.is(subnet.router())), MatchField.IP_SRC, subnet.cidr()),
        NETWORK.set(subnet.network()),
        ADDRESS.copyFrom(MatchField.IP_SRC));
  }

  /**
   * Loads the network of an address among the router's subnets, or 0, and who has it. The identity
   * is never 0: the router stands for nobody.
   */
  static Action[] lookingUp(MatchField address, Action... then) {
    var actions =
        new ArrayList<>(
            address.wide() ? Aliases.behindRouter(address) : List.of(ADDRESS.copyFrom(address)));
    actions.addAll(
        List.of(
            NETWORK.set(0),
            IDENTITY.set(Packets.GATEWAY_MAC),
            Register.LOOKING.set(1),
            Table.NEXT_HOP.call(),
            Register.LOOKING.set(0)));
    actions.addAll(List.of(then));
    return actions.toArray(Action[]::new);
  }

  static Action commit(Action... exec) {
    return Action.commit(Register.ZONE.slice(), Table.TRACKED.id(), exec);
  }
}
