package dev.tern.pipeline;

import static dev.tern.openflow.CtState.NEW;
import static dev.tern.openflow.CtState.RELATED;
import static dev.tern.openflow.CtState.REPLY;
import static dev.tern.openflow.CtState.TRACKED;
import static dev.tern.openflow.MatchField.IP_DST;
import static dev.tern.openflow.MatchField.IP_SRC;
import static dev.tern.openflow.MatchField.TCP_DST;
import static dev.tern.pipeline.core.Packets.IP;
import static dev.tern.pipeline.core.Register.ALLOWED;
import static dev.tern.pipeline.core.Register.DIFFERENT;
import static dev.tern.pipeline.core.Register.FILTERED;
import static dev.tern.pipeline.core.Register.IDENTITY;
import static dev.tern.pipeline.core.Register.INBOUND;
import static dev.tern.pipeline.core.Register.JUDGED;
import static dev.tern.pipeline.core.Register.LEFT;
import static dev.tern.pipeline.core.Register.OWNER;
import static dev.tern.pipeline.core.Register.RIGHT;
import static dev.tern.pipeline.core.Register.UNKNOWN;
import static dev.tern.pipeline.core.Register.ZONE;
import static dev.tern.pipeline.core.Tracking.LABEL;
import static dev.tern.pipeline.core.Tracking.NOT_VALID;
import static dev.tern.pipeline.core.Tracking.STAMP;
import static dev.tern.pipeline.core.Tracking.TRACK;
import static dev.tern.pipeline.core.Tracking.TRACK_FRAGMENT;
import static dev.tern.pipeline.core.Tracking.VALID;

import dev.tern.openflow.Action;
import dev.tern.openflow.Fragment;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.openflow.Slice;
import dev.tern.pipeline.core.Aliases;
import dev.tern.pipeline.core.Asking;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Steps;
import dev.tern.pipeline.core.Table;
import dev.tern.pipeline.core.Tracking;
import dev.tern.pipeline.core.Twins;
import dev.tern.pipeline.core.VouchedRole;
import dev.tern.universal.Question;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a port remembers of its connections, in a tracking zone of its own. {@link Roles} decides
 * what follows from that.
 *
 * <p>A connection's mark holds the port's key, and whether the tracker has it back to front. Its
 * label holds the identity of the remote port or of the outside, or 0 if that is not known, or one
 * of the {@link Guesses}, and a note for {@link IcmpErrors}. A connection with another mark counts
 * for nothing. One through a balancer has its listener's mark in place of the key.
 *
 * <p>The user-space tracker holds fragments back, and may hand them out among the packets of any
 * later visit, with that visit's registers. So every visit ends in {@link Table#TRACKED}, which
 * checks the zone. A packet that has been judged also carries a stamp in its frame, which a
 * fragment that is left over from a first visit lacks.
 */
final class Connections {

  /**
   * Set for a connection that an appliance passes on, whose label then names only the opener. No
   * identity has this bit.
   */
  static final Slice IN_TRANSIT = MatchField.CT_LABEL.slice(Packets.MULTICAST_BIT, 1);

  static final Slice MARKED_REVERSED = MatchField.CT_MARK.slice(OWNER.slice().bits(), 1);

  private Connections() {}

  static List<Rule> base() {
    Match unfiltered = FILTERED.is(0);
    Match fragment = IP.with(Fragment.YES);
    Match translating = Register.TRANSLATING.is(1);
    Match lateSyn = NOT_VALID.and(Packets.TCP_SYN);
    Match allowed = IP.and(ALLOWED.is(1));
    var rules =
        new ArrayList<>(
            List.of(
                Table.FILTER.rule(5, Register.UNTRACKED.is(1), Table.PASSED.call()),
                Table.FILTER.rule(4, fragment.and(VouchedRole.UNPROVEN_REPLY.made())),
                Table.FILTER.rule(1, fragment, TRACK_FRAGMENT),
                Table.FILTER.rule(IP, TRACK),
                tracked(0, Match.ANY),
                tracked(
                    1, translating.and(Register.LEAVING.is(0)), Asking.count(Question.RECEIVED)),
                Table.CONNECTION.rule(11, DIFFERENT.is(1)),
                Table.CONNECTION.rule(8, lateSyn.and(translating), Table.TRANSLATED.call()),
                Table.CONNECTION.rule(7, NOT_VALID.and(translating)),
                Table.CONNECTION.rule(6, translating, Table.TRANSLATED.call()),
                // It has the claim of a whole packet, which no fragment may have.
                Table.CONNECTION.rule(5, fragment.and(Register.FRAGMENTED.is(0))),
                Table.CONNECTION.rule(4, NOT_VALID.and(unfiltered), Table.PASSED.call()),
                Table.CONNECTION.rule(2, NOT_VALID),
                Table.CONNECTION.rule(1, JUDGED.is(1), Table.PASSED.call()),
                store(allowed.and(Register.STORE.is(1))),
                Table.COMMIT.rule(IP, commit()),
                // An error may be about a packet that went astray, so it settles no guess.
                Table.VERDICT.rule(
                    6,
                    Register.STORE.is(1).withCtState(RELATED, 0),
                    Register.STORE.set(0),
                    Table.VERDICT.call()),
                Table.VERDICT.rule(1, allowed.with(Fragment.YES), rejoin()),
                Table.VERDICT.rule(allowed, Table.NOTE.call(), Table.PASSED.call())));
    for (int inbound = 0; inbound <= 1; inbound++) {
      for (int reply = 0; reply <= 1; reply++) {
        rules.add(orient(inbound, reply, 0));
        rules.add(orient(inbound, reply, 1));
      }
    }
    rules.addAll(sides());
    rules.addAll(recall());
    rules.addAll(reopening());
    return rules;
  }

  /**
   * By its outside address. Open vSwitch counts a packet twice in the rules that follow its
   * measuring.
   */
  static Rule countingWhatLeaves() {
    return tracked(
        1,
        IP.and(Register.TRANSLATING.is(1)).and(Register.LEAVING.is(1)),
        Asking.count(Question.SENT, Register.ADDRESS.copyFrom(IP_SRC)));
  }

  /** The agent's rules tell IPv6 apart by its router and its prefix. */
  static List<Rule> countingPrefixes() {
    Match crossing = Packets.IP6.and(Register.TRANSLATING.is(1));
    Action whose = Register.ADDRESS.set(Question.HOP6);
    return List.of(
        tracked(2, crossing.and(Register.LEAVING.is(1)), Asking.count(Question.SENT, whose)),
        tracked(2, crossing.and(Register.LEAVING.is(0)), Asking.count(Question.RECEIVED, whose)));
  }

  private static Rule tracked(int priority, Match match, Action... first) {
    int aboveZone = ZONE.slice().bits();
    Stream<Action> check =
        Stream.of(
            DIFFERENT.set(0),
            LEFT.set(0),
            RIGHT.set(0),
            LEFT.copyFrom(ZONE),
            RIGHT.copyFrom(MatchField.CT_ZONE),
            Action.move(JUDGED.slice(), LEFT.bits(aboveZone, 1)),
            Action.move(STAMP, RIGHT.bits(aboveZone, 1)),
            Action.set(STAMP, 0),
            Table.COMPARE.call(),
            Table.PROTOCOLS.call(),
            Table.CONNECTION.call());
    return new Rule(
        Table.TRACKED.id(),
        priority,
        match.withCtState(TRACKED, 0),
        Stream.concat(Stream.of(first), check).toList());
  }

  /**
   * A client that has crashed opens a connection that its server still has. The server answers the
   * SYN with the old connection's ACK, and the client resets that. The SYN is out of the window of
   * a tracker that knows the old connection, and the ACK or the reset of one that knows only the
   * new.
   */
  private static List<Rule> reopening() {
    Match in = NOT_VALID.and(INBOUND.is(1));
    Match out = NOT_VALID.and(INBOUND.is(0));
    // The old connection's ACK leaves its numbers in the entry, so the SYN-ACK may not fit either.
    Match vouchedAck = Packets.TCP_ANSWER.and(VouchedRole.REPLY.made());
    return List.of(
        // With no claim, it could pass as the reply to a flow that the receiver has only guessed.
        Table.CONNECTION.rule(
            5,
            out.and(Packets.TCP_SYN).and(FILTERED.is(0)),
            VouchedRole.OPENER.make(),
            Table.PASSED.call()),
        byHeaders(out.and(Packets.TCP_SYN), 0, IP_DST, TCP_DST, VouchedRole.OPENER),
        byHeaders(out.and(Packets.TCP_RESET), 0, IP_DST, TCP_DST, VouchedRole.OPENER),
        byHeaders(in.and(Packets.TCP_SYN), 1, IP_SRC, TCP_DST, VouchedRole.OPENER),
        Table.CONNECTION.rule(
            3,
            in.and(vouchedAck).and(Register.STORE.is(0)),
            Register.STORE.set(1),
            Table.FORGET.call()),
        // Open vSwitch refuses this action in a rule that matches an invalid packet.
        Table.FORGET.rule(IP, forget(Table.TRACKED.id())));
  }

  /** Only a first fragment has ports. So the tracker holds the others until that has passed too. */
  static Action[] rejoin(Action... first) {
    return Stream.concat(Stream.of(first), Stream.of(JUDGED.set(1), Action.set(STAMP, 1), TRACK))
        .toArray(Action[]::new);
  }

  /** Drops the entry to which the packet is a reply, and goes on in that table. */
  static Action forget(int table) {
    return new Action.Ct(/* commit= */ true, /* force= */ true, ZONE.slice(), 0, table, List.of());
  }

  /**
   * Judges a TCP segment that the tracker calls invalid, and remembers nothing of it.
   *
   * @param ingress 1 if the remote end is the opener
   */
  static Rule byHeaders(
      Match match, int ingress, MatchField remote, MatchField service, VouchedRole claim) {
    return Table.CONNECTION.rule(
        3,
        match,
        claim.make(),
        Register.INGRESS.set(ingress),
        Register.PROTOCOL.set(Packets.TCP),
        Register.ADDRESS.copyFrom(remote),
        Register.SERVICE_PORT.copyFrom(service),
        Table.GROUPS.call(),
        Table.VERDICT.call());
  }

  /**
   * The switch caches the rest of the way for each state of the registers, so the port is erased.
   */
  private static Rule store(Match match) {
    return Table.VERDICT.rule(
        2,
        match,
        Table.NOTE.call(),
        Table.OWN_PORT.call(),
        JUDGED.set(1),
        Action.set(STAMP, 1),
        Register.SERVICE_PORT.set(0),
        Register.DIGIT.set(0),
        Register.TALLY.set(0),
        Register.TALLIES.set(0),
        Table.COMMIT.call());
  }

  /** Writes the mark and the label, with whatever else belongs there. */
  static Action commit(Action... notes) {
    List<Action> always =
        List.of(
            Action.move(OWNER.slice().field(), MatchField.CT_MARK),
            Action.move(Register.BALANCED.slice(), Tracking.BALANCED),
            Action.move(IDENTITY.slice(), LABEL));
    return Action.commit(
        ZONE.slice(), Table.TRACKED.id(), Steps.of(always, notes).toArray(Action[]::new));
  }

  /**
   * Sets {@link Register#DIFFERENT} if the packet goes against the first that the tracker saw. The
   * user-space tracker does not say so of a SYN from a side that has not spoken yet.
   */
  private static List<Rule> sides() {
    Action orient = Table.ORIENT.call();
    Match syn = VALID.withCtState(NEW, REPLY).and(Packets.TCP_SYN).and(JUDGED.is(0));
    return List.of(
        Table.CONNECTION.rule(VALID.withCtState(REPLY, 0), DIFFERENT.set(1), orient),
        Table.CONNECTION.rule(VALID.withCtState(0, REPLY), orient),
        side(syn.and(INBOUND.is(0)), IP_SRC, MatchField.CT_NW_SRC),
        side(syn.and(INBOUND.is(1)), IP_DST, MatchField.CT_NW_DST),
        side6(syn.and(INBOUND.is(0)), MatchField.IPV6_SRC, MatchField.CT_IPV6_SRC),
        side6(syn.and(INBOUND.is(1)), MatchField.IPV6_DST, MatchField.CT_IPV6_DST));
  }

  /** The port's own end tells as much as the other, and has fewer addresses. */
  private static Rule side(Match syn, MatchField own, MatchField tracked) {
    return Table.CONNECTION.rule(
        1,
        syn,
        LEFT.copyFrom(own),
        RIGHT.copyFrom(tracked),
        Table.COMPARE.call(),
        Table.ORIENT.call());
  }

  private static Rule side6(Match syn, MatchField own, MatchField tracked) {
    return Table.CONNECTION.rule(
        1,
        Twins.twin(syn),
        LEFT.copyFrom(Aliases.high(own)),
        RIGHT.copyFrom(Aliases.high(tracked)),
        Table.COMPARE.call(),
        LEFT.copyFrom(Aliases.low(own)),
        RIGHT.copyFrom(Aliases.low(tracked)),
        Table.COMPARE.call(),
        Table.ORIENT.call());
  }

  private static Rule orient(int inbound, int reply, int reversed) {
    int firstInbound = inbound ^ reply;
    return Table.ORIENT.rule(
        VALID.and(DIFFERENT.is(reply)).and(INBOUND.is(inbound)).with(MARKED_REVERSED, reversed),
        DIFFERENT.set(0),
        Register.FIRST_INBOUND.set(firstInbound),
        Register.INGRESS.set(firstInbound ^ reversed),
        Table.REMOTE_END.call(),
        Table.RECALL.call());
  }

  /**
   * A packet from another port than the one remembered belongs to no known connection. A packet to
   * another port is still the sender's own, and is only flagged as different.
   */
  private static List<Rule> recall() {
    return List.of(
        recalling(0, VALID, MatchField.CT_NW_PROTO),
        recalling(1, Tracking.PLAIN, MatchField.IP_PROTO),
        Table.REMOTE.rule(1, Match.ANY.with(LABEL, 0)),
        Table.REMOTE.rule(1, INBOUND.is(1).and(Register.INGRESS.is(0)).with(IN_TRANSIT, 1)),
        // An appliance may speak for the outside.
        Table.REMOTE.rule(
            1,
            INBOUND.is(1).and(IDENTITY.is(0)).with(LABEL, Packets.EXIT_MAC),
            Register.SURE.set(1)),
        Table.REMOTE.rule(
            INBOUND.is(1), Register.SURE.set(1), Table.COMPARE.call(), UNKNOWN.copyFrom(DIFFERENT)),
        Table.REMOTE.rule(
            INBOUND.is(0),
            Register.SURE.set(1),
            LEFT.copyFrom(MatchField.ETH_DST),
            Table.COMPARE.call()));
  }

  private static Rule recalling(int priority, Match match, MatchField protocol) {
    return Table.RECALL.rule(
        priority,
        match,
        Table.MARKED.call(),
        Register.PROTOCOL.copyFrom(protocol),
        LEFT.set(0),
        RIGHT.set(0),
        LEFT.copyFrom(OWNER),
        RIGHT.copyFrom(Tracking.MARKED_OWNER),
        Table.COMPARE.call(),
        UNKNOWN.copyFrom(DIFFERENT),
        Register.GROUP.set(0),
        IDENTITY.set(0),
        Table.ADDRESSES.call(),
        LEFT.copyFrom(IDENTITY),
        RIGHT.copyFrom(LABEL),
        Action.set(RIGHT.bits(IN_TRANSIT.offset(), 1), 0),
        Table.REMOTE.call(),
        Table.ROLE.call());
  }
}
