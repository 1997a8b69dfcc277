package dev.tern.pipeline;

import static dev.tern.pipeline.core.Register.ADDRESS;
import static dev.tern.pipeline.core.Register.INBOUND;
import static dev.tern.pipeline.core.Register.LEFT;
import static dev.tern.pipeline.core.Register.NOTED;
import static dev.tern.pipeline.core.Register.PROTOCOL;
import static dev.tern.pipeline.core.Register.SERVICE_PORT;

import dev.tern.openflow.Action;
import dev.tern.openflow.Bits;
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
import dev.tern.pipeline.core.Steps;
import dev.tern.pipeline.core.Table;
import dev.tern.pipeline.core.Tracking;
import dev.tern.pipeline.core.Twins;
import dev.tern.universal.Balanced;
import dev.tern.universal.Question;
import dev.tern.universal.Quote;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * ICMP errors that go the way of the first packet that the tracker saw, such as those for a server.
 * Open vSwitch skips every action that would read their connection's addresses, protocol or ports.
 *
 * <p>Such an error quotes a packet that went the other way. So the opener's first packet, or else
 * the first of those to be allowed, leaves a note in the high half of the label, from which today's
 * rules judge the error. It has only the server's port, since reading the client's would cost a
 * cache miss for each.
 *
 * <p>The note has no room for an IPv6 address. An error from the port is addressed to it. One for
 * the port may come from any router, so the agent reads its {@link Quote}, and hands it back to the
 * filter. No registers are free to take that across the tracker, but the stack is.
 */
final class IcmpErrors {
  private static final Match UNREADABLE =
      Packets.IP.withCtState(CtState.RELATED, CtState.NEW | CtState.ESTABLISHED | CtState.REPLY);

  private static final Slice NOTE = MatchField.CT_LABEL.slice(Long.SIZE, 58);
  private static final Slice NOTED_REMOTE = inNote(0, 32);
  private static final Slice NOTED_SERVICE = inNote(32, 16);
  private static final Slice NOTED_PROTOCOL = inNote(48, 8);

  /** In the label of a contested connection. */
  private static final Slice OWN_PORT =
      MatchField.CT_LABEL.slice(MatchField.ETH_SRC.bits(), Short.SIZE);

  private static final List<Slice> QUOTE =
      List.of(Quote.REMOTE_HIGH, Quote.REMOTE_LOW, Quote.OWN_SERVICE, Quote.REMOTE_SERVICE);
  private static final List<Action> KEEP_QUOTE =
      QUOTE.stream().<Action>map(Action.Push::new).toList();

  /** An error that is back from the agent. Its remote address is loaded once for all groups. */
  static final Match READ = Twins.twin(UNREADABLE).and(Register.QUOTE_READ.is(1));

  private static final List<Action> LOAD_QUOTE =
      Stream.concat(QUOTE.reversed().stream().map(Action.Pop::new), KEEP_QUOTE.stream()).toList();

  private IcmpErrors() {}

  static List<Rule> base() {
    return Stream.of(byTheNote(), contested(), byTheQuote()).flatMap(List::stream).toList();
  }

  /**
   * The note has no address from outside: see {@link RemoteAddresses}. On the kernel's datapath not
   * even a match sees the tracker's. So if no rule allows the error without it, the agent reads the
   * flow as it does for a balancer, and the error is judged again.
   */
  static List<Rule> fromOutside() {
    Match leftOut = UNREADABLE.and(INBOUND.is(1)).and(ADDRESS.is(RemoteAddresses.NOT_LOADED));
    List<Rule> rules = new ArrayList<>();
    for (int reversed = 0; reversed <= 1; reversed++) {
      var noted = new Bits(1L << (notedFor(reversed).offset() - Long.SIZE), 0);
      rules.add(Table.QUOTED_END.rule(1, leftOut.with(MatchField.CT_LABEL, noted, noted)));
    }
    Match read = Register.QUOTE_READ.is(1);
    rules.add(
        Table.VERDICT.rule(
            0,
            leftOut
                .and(Register.ALLOWED.is(0))
                .and(Register.QUOTE_READ.is(0))
                .and(Register.FRAGMENTED.is(0)),
            List.of(Register.QUOTE_READ.set(1), Register.BALANCED.set(0)),
            Asking.ask(Question.BALANCED)));
    rules.add(
        Table.RESUME.rule(
            1,
            read.and(Register.QUESTION.is(Question.BALANCED.code())),
            new Action.Push(Balanced.CLIENT_ADDRESS),
            Register.QUESTION.set(0),
            Register.SURE.set(0),
            Table.FILTER.call()));
    rules.add(Table.QUOTED.rule(1, UNREADABLE.and(read), new Action.Pop(ADDRESS.slice())));
    return rules;
  }

  private static List<Rule> byTheQuote() {
    Match unread =
        Twins.twin(UNREADABLE)
            .and(INBOUND.is(1))
            .and(Register.FILTERED.is(1))
            .and(Register.QUOTE_READ.is(0));
    return List.of(
        Table.ROLE.rule(11, unread.and(Register.FRAGMENTED.is(0)), Asking.ask(Question.QUOTE)),
        // An honest error fits every link.
        Table.ROLE.rule(11, unread.and(Register.FRAGMENTED.is(1))),
        Table.RESUME.rule(
            0,
            Register.QUESTION.is(Question.QUOTE.code()),
            KEEP_QUOTE,
            Register.QUESTION.set(0),
            Register.QUOTE_READ.set(1),
            Register.SURE.set(0),
            Table.FILTER.call()),
        Table.QUOTED.rule(1, READ, LOAD_QUOTE, ADDRESS.set(Aliases.NONE), Table.ALIAS.call()),
        checking(0, Quote.REMOTE_SERVICE),
        checking(1, Quote.OWN_SERVICE));
  }

  private static Rule checking(int ingress, Slice service) {
    return Table.CHECK.rule(
        SecurityGroups.ERROR_PRIORITY + 2,
        READ.and(Register.INGRESS.is(ingress)),
        LOAD_QUOTE,
        SERVICE_PORT.copyFrom(service),
        Table.GROUPS.call());
  }

  private static List<Rule> byTheNote() {
    return List.of(
        opening(Packets.TCP, MatchField.TCP_DST),
        opening(Packets.UDP, MatchField.UDP_DST),
        noting(0, Match.ANY, 0),
        noting(0, Match.ANY, 1),
        notingContested(0),
        notingContested(1),
        Table.QUOTED.rule(UNREADABLE, ADDRESS.copyFrom(NOTED_REMOTE), Table.QUOTED_END.call()),
        Table.QUOTED_END.rule(UNREADABLE.and(INBOUND.is(0)), ADDRESS.copyFrom(MatchField.IP_DST)),
        Table.QUOTED_END.rule(
            UNREADABLE.and(INBOUND.is(1)).and(ADDRESS.is(0)), ADDRESS.copyFrom(MatchField.IP_SRC)),
        Table.CHECK.rule(
            SecurityGroups.ERROR_PRIORITY,
            UNREADABLE.and(NOTED.is(1)),
            PROTOCOL.copyFrom(NOTED_PROTOCOL),
            SERVICE_PORT.copyFrom(NOTED_SERVICE),
            Table.GROUPS.call()),
        // Only a rule for every protocol can allow this one.
        Table.CHECK.rule(
            SecurityGroups.ERROR_PRIORITY,
            UNREADABLE.and(NOTED.is(0)),
            PROTOCOL.set(0),
            Table.GROUPS.call()));
  }

  /**
   * A contested connection is judged in both parts. The note has the remote port, and the identity
   * has room for the port's own.
   */
  private static List<Rule> contested() {
    Slice own = Register.IDENTITY.bits(OWN_PORT.offset(), Short.SIZE);
    Match storing =
        Tracking.VALID.and(Register.STORE.is(1)).and(Register.IDENTITY.is(Guesses.CONTESTED));
    return List.of(
        Table.OWN_PORT.rule(
            storing.and(Register.FIRST_INBOUND.is(0)),
            Action.move(MatchField.CT_TP_SRC.all(), own)),
        Table.OWN_PORT.rule(
            storing.and(Register.FIRST_INBOUND.is(1)),
            Action.move(MatchField.CT_TP_DST.all(), own)),
        Table.CHECK.rule(
            SecurityGroups.ERROR_PRIORITY + 1,
            UNREADABLE
                .and(Guesses.IS_CONTESTED)
                .and(Register.INGRESS.is(1))
                .and(Register.FILTERED.is(1))
                .with(Fragment.NOT_LATER),
            PROTOCOL.copyFrom(NOTED_PROTOCOL),
            SERVICE_PORT.copyFrom(OWN_PORT),
            Table.GROUPS.call()));
  }

  /** The bit that says that the note has the port that is judged with this value of REVERSED. */
  static Slice notedFor(int reversed) {
    return inNote(56 + reversed, 1);
  }

  /**
   * An opener's first packet has all that the note needs, which spares the first answer a visit.
   * The port comes from the header, so that it is in no register when the switch caches the rest.
   */
  private static Rule opening(int protocol, MatchField service) {
    Slice one = Register.FILTERED.slice();
    return Table.COMMIT.rule(
        1,
        Tracking.PLAIN
            .withCtState(CtState.NEW, CtState.REPLY)
            .with(MatchField.IP_PROTO, protocol)
            .and(Register.FILTERED.is(1))
            .and(Register.REVERSED.is(0)),
        Connections.commit(
            Action.move(one, notedFor(0)),
            Action.move(ADDRESS.slice(), NOTED_REMOTE),
            Action.move(service.all(), NOTED_SERVICE),
            Action.move(PROTOCOL.slice(), NOTED_PROTOCOL)));
  }

  /**
   * A contest that {@link FirstFragments} began lacks the own port, since the user-space tracker
   * acts for the last fragment, which has none.
   */
  private static Rule notingContested(int reversed) {
    return noting(
        1,
        Guesses.IS_CONTESTED.and(Register.FIRST_INBOUND.is(1)),
        reversed,
        Action.move(MatchField.CT_TP_DST.all(), OWN_PORT));
  }

  /** The user-space tracker would hold back a fragment's copy. An unfiltered port loads no port. */
  private static Rule noting(int priority, Match entry, int reversed, Action... besides) {
    List<Action> writes = Steps.of(List.of(besides), Action.move(LEFT.lowBits(NOTE.bits()), NOTE));
    return Table.NOTE.rule(
        priority,
        Tracking.VALID
            .withCtState(CtState.REPLY, CtState.RELATED)
            .with(Fragment.NO)
            .and(entry)
            .and(Register.FILTERED.is(1))
            .and(NOTED.is(0))
            .and(Register.REVERSED.is(reversed)),
        new Action.Clone(
            List.of(
                LEFT.set(0),
                Action.set(draft(notedFor(reversed)), 1),
                Action.move(ADDRESS.slice(), draft(NOTED_REMOTE)),
                Action.move(SERVICE_PORT.slice(), draft(NOTED_SERVICE)),
                Action.move(PROTOCOL.slice(), draft(NOTED_PROTOCOL)),
                Action.commit(
                    Register.ZONE.slice(), Action.Ct.NO_TABLE, writes.toArray(Action[]::new)))));
  }

  private static Slice inNote(int offset, int bits) {
    return MatchField.CT_LABEL.slice(NOTE.offset() + offset, bits);
  }

  private static Slice draft(Slice inNote) {
    return LEFT.bits(inNote.offset() - NOTE.offset(), inNote.bits());
  }
}
