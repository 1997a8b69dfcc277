package dev.tern.pipeline;

import static dev.tern.pipeline.Register.ADDRESS;
import static dev.tern.pipeline.Register.INBOUND;
import static dev.tern.pipeline.Register.LEFT;
import static dev.tern.pipeline.Register.NOTED;
import static dev.tern.pipeline.Register.PROTOCOL;
import static dev.tern.pipeline.Register.SERVICE_PORT;

import dev.tern.openflow.Action;
import dev.tern.openflow.CtState;
import dev.tern.openflow.Fragment;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.openflow.Slice;
import java.util.List;

/**
 * ICMP errors that go the way of the first packet that the tracker saw, such as those for a server.
 * Open vSwitch skips every action that would read their connection's addresses, protocol or ports.
 *
 * <p>Such an error quotes a packet that went the other way. So the first of those to be allowed
 * leaves a note in the high half of the label, from which today's rules judge the error. It has
 * only the server's port, since reading the client's would cost a cache miss for each.
 *
 * <p>Of an IPv6 address it holds only the alias. So a rule's range is held against the error's own
 * source, and is waived for a Packet Too Big, which any router on the way may have to send.
 * Fragments leave no note and may yet be too big, so with no note any IPv6 rule of the connection's
 * direction lets that error in.
 */
final class IcmpErrors {
  private static final Match UNREADABLE =
      Packets.IP.withCtState(CtState.RELATED, CtState.NEW | CtState.ESTABLISHED | CtState.REPLY);

  private static final Slice NOTE = MatchField.CT_LABEL.slice(Long.SIZE, Long.SIZE);
  private static final Slice NOTED_REMOTE = inNote(0, 32);
  private static final Slice NOTED_SERVICE = inNote(32, 16);
  private static final Slice NOTED_PROTOCOL = inNote(48, 8);

  private static final int PACKET_TOO_BIG = 2;

  private IcmpErrors() {}

  static List<Rule> base() {
    Match inbound6 = Packets.IP6.and(INBOUND.is(1));
    Match tooBig = inbound6.and(Packets.icmp6(PACKET_TOO_BIG));
    return List.of(
        noting(0),
        noting(1),
        Table.QUOTED.rule(UNREADABLE, ADDRESS.copyFrom(NOTED_REMOTE), Table.QUOTED_END.call()),
        Table.QUOTED_END.rule(UNREADABLE.and(INBOUND.is(0)), ADDRESS.copyFrom(MatchField.IP_DST)),
        Table.QUOTED_END.rule(
            UNREADABLE.and(INBOUND.is(1)).and(ADDRESS.is(0)), ADDRESS.copyFrom(MatchField.IP_SRC)),
        // A port may have another alias by now. It alone can send an error about its connection.
        Table.QUOTED_END.rule(1, inbound6, Aliases.onNetwork(MatchField.IPV6_SRC)),
        Table.QUOTED_END.rule(2, inbound6.and(ADDRESS.is(Aliases.NONE))),
        Table.QUOTED_END.rule(3, tooBig.and(ADDRESS.is(Aliases.NONE)), Register.UNPLACED.set(1)),
        Table.QUOTED_END.rule(
            3,
            tooBig.and(ADDRESS.is(0)),
            Aliases.onNetwork(MatchField.IPV6_SRC),
            Register.UNPLACED.set(1)),
        Table.CHECK.rule(
            SecurityGroups.ERROR_PRIORITY,
            UNREADABLE.and(NOTED.is(1)),
            PROTOCOL.copyFrom(NOTED_PROTOCOL),
            SERVICE_PORT.copyFrom(NOTED_SERVICE),
            Table.DIGITS.call(),
            Table.GROUPS.call()),
        // Only a rule for every protocol can allow this one.
        Table.CHECK.rule(
            SecurityGroups.ERROR_PRIORITY,
            UNREADABLE.and(NOTED.is(0)),
            PROTOCOL.set(0),
            Table.GROUPS.call()));
  }

  /** The bit that says that the note has the port that is judged with this value of REVERSED. */
  static Slice notedFor(int reversed) {
    return inNote(56 + reversed, 1);
  }

  /** The user-space tracker would hold back a fragment's copy. An unfiltered port loads no port. */
  private static Rule noting(int reversed) {
    return Table.NOTE.rule(
        Connections.VALID
            .withCtState(CtState.REPLY, CtState.RELATED)
            .with(Fragment.NO)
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
                    Register.ZONE.slice(), Action.Ct.NO_TABLE, Action.move(LEFT.slice(), NOTE)))));
  }

  private static Slice inNote(int offset, int bits) {
    return MatchField.CT_LABEL.slice(NOTE.offset() + offset, bits);
  }

  private static Slice draft(Slice inNote) {
    return LEFT.bits(inNote.offset() - NOTE.offset(), inNote.bits());
  }
}
