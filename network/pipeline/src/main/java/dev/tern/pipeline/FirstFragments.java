package dev.tern.pipeline;

import static dev.tern.pipeline.Packets.IP;

import dev.tern.openflow.Action;
import dev.tern.openflow.Fragment;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.openflow.Slice;
import java.util.List;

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
    Match first = IP.with(Fragment.FIRST);
    return List.of(
        Table.FILTER.rule(7, IP.with(Fragment.YES).with(EITHER, 1)),
        Table.FILTER.rule(
            2,
            first.and(Register.INBOUND.is(1)).and(VouchedRole.EITHER.made()),
            Action.set(EITHER, 1),
            Connections.TRACK_FRAGMENT),
        Table.PASSED.rule(
            3,
            IP.with(EITHER, 1).and(Register.FRAGMENTED.is(1)),
            Action.set(EITHER, 0),
            VouchedRole.EITHER.make(),
            Table.PASSED.call()));
  }
}
