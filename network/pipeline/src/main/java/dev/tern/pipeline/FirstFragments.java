package dev.tern.pipeline;

import static dev.tern.pipeline.core.Packets.IP;

import dev.tern.openflow.Action;
import dev.tern.openflow.Fragment;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.openflow.Slice;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Table;
import dev.tern.pipeline.core.Tracking;
import dev.tern.pipeline.core.VouchedRole;
import java.util.List;
import java.util.stream.Stream;

/**
 * A sender's switch that has forgotten a flow passes its fragments as an opener's, since only the
 * first has ports. That one claims {@link VouchedRole#EITHER} if it could be a reply too. The
 * tracker gives all fragments the registers of the last, so this claim crosses it in the frame.
 */
final class FirstFragments {
  /** No multicast is delivered, so the bit is free. */
  private static final Slice EITHER = MatchField.ETH_DST.slice(Packets.MULTICAST_BIT, 1);

  /** After a trial of the packet as a reply. */
  static final Action NOTE_TRIAL = Action.move(Register.ALLOWED.slice(), EITHER);

  /** What claims to open its flow, and yet may be part of a reply. The two are disjoint. */
  static final List<Match> MAY_REPLY =
      List.of(IP.with(Fragment.LATER).with(EITHER, 0), IP.with(EITHER, 1));

  private FirstFragments() {}

  static List<Rule> base() {
    return Stream.concat(carryingTheClaim().stream(), pickedUp().stream()).toList();
  }

  /**
   * TCP fragments have just made a new entry that names their sender as the opener. If the first is
   * no SYN, and allowed as a reply at both ends, copies make the entry contested. The tracker acts
   * on them only once the first's has come. Otherwise they expire, once for a connection.
   */
  private static List<Rule> pickedUp() {
    Match learnt =
        Tracking.VALID
            .and(Register.JUDGED.is(1))
            .and(Register.FRAGMENTED.is(1))
            .and(Register.PROTOCOL.is(Packets.TCP))
            .and(Register.INBOUND.is(1))
            .and(Register.FIRST_INBOUND.is(1))
            .and(Register.UNKNOWN.is(1))
            .and(Register.STORE.is(1));
    Match first =
        learnt.with(Fragment.NOT_LATER).with(EITHER, 1).with(MatchField.IP_PROTO, Packets.TCP);
    Action turn =
        Tracking.byCopy(
            Action.commit(
                Register.ZONE.slice(),
                Action.Ct.NO_TABLE,
                Action.set(Connections.MARKED_REVERSED, 1),
                Action.set(Tracking.LABEL, Guesses.CONTESTED)));
    return List.of(
        Table.CONNECTION.rule(2, learnt.with(Fragment.LATER), turn, Table.PASSED.call()),
        Table.CONNECTION.rule(
            2,
            Packets.inTheMiddle(first),
            Register.INGRESS.set(0),
            Table.JUDGE.call(),
            Table.TURN.call(),
            Table.PASSED.call()),
        Table.TURN.rule(IP.and(Register.ALLOWED.is(1)), turn));
  }

  private static List<Rule> carryingTheClaim() {
    Match first = IP.with(Fragment.FIRST);
    return List.of(
        Table.FILTER.rule(7, IP.with(Fragment.YES).with(EITHER, 1)),
        Table.FILTER.rule(
            2,
            first.and(Register.INBOUND.is(1)).and(VouchedRole.EITHER.made()),
            Action.set(EITHER, 1),
            Tracking.TRACK_FRAGMENT),
        Table.PASSED.rule(
            3,
            IP.with(EITHER, 1).and(Register.FRAGMENTED.is(1)),
            Action.set(EITHER, 0),
            VouchedRole.EITHER.make(),
            Table.PASSED.call()));
  }
}
