package dev.tern.pipeline;

import static dev.tern.openflow.MatchField.ETH_DST;
import static dev.tern.openflow.MatchField.ETH_SRC;
import static dev.tern.pipeline.core.Packets.IP;
import static dev.tern.pipeline.core.Register.ADDRESS;
import static dev.tern.pipeline.core.Register.DIFFERENT;
import static dev.tern.pipeline.core.Register.IDENTITY;
import static dev.tern.pipeline.core.Register.LEFT;
import static dev.tern.pipeline.core.Register.RIGHT;

import dev.tern.model.AddressPair;
import dev.tern.model.Port;
import dev.tern.openflow.Action;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Steps;
import dev.tern.pipeline.core.Table;
import dev.tern.pipeline.core.VouchedRole;
import dev.tern.universal.Question;
import java.util.List;

/**
 * Replies that may have reached another port than their flow's. They arrive unproven, so only a
 * port that knows the flow takes them. In {@link Table#ARRIVE}, {@link Register#DIFFERENT} says
 * that this has been settled.
 */
final class Addressees {
  /** Above all other rules of {@link Table#ARRIVE}. */
  private static final int PRIORITY = 6;

  /** The source of an unproven reply from outside, since that claim stands for another there. */
  private static final long DOUBTING_GATEWAY = Question.SHARED_MACS;

  private Addressees() {}

  static List<Rule> base() {
    Match unproven = VouchedRole.UNPROVEN_REPLY.made();
    Match entering = Register.TRANSLATING.is(1).and(Register.LEAVING.is(0));
    Action[] settled = {DIFFERENT.set(1), Table.ARRIVE.call()};
    return List.of(
        Table.ARRIVE.rule(
            PRIORITY, IP.and(VouchedRole.REPLY.made()).and(DIFFERENT.is(0)), checking(), settled),
        Table.ADDRESSEE.rule(DIFFERENT.is(1), VouchedRole.UNPROVEN_REPLY.make()),
        Table.SIZED.rule(
            1,
            entering.and(unproven).and(DIFFERENT.is(1)).and(Register.TOO_LARGE.is(0)),
            Action.set(ETH_SRC, DOUBTING_GATEWAY),
            DIFFERENT.set(0),
            Table.SIZED.call()),
        Table.ARRIVE.rule(
            PRIORITY,
            unproven.with(ETH_SRC, DOUBTING_GATEWAY),
            List.of(Action.set(ETH_SRC, Packets.GATEWAY_MAC)),
            settled));
  }

  /** A route may lead to any port, but only one that may send from an address has its flows. */
  private static List<Action> checking() {
    return Steps.keeping(
        List.of(
            Register.LOOKING.set(1),
            ADDRESS.copyFrom(MatchField.IP_DST),
            IDENTITY.set(0),
            Table.ADDRESSES.call(),
            LEFT.set(0),
            RIGHT.set(0),
            LEFT.copyFrom(Register.MAC),
            RIGHT.copyFrom(ETH_DST),
            Table.COMPARE.call(),
            Table.PAIRS.call(),
            Table.ADDRESSEE.call()),
        Register.LOOKING.slice().field().all(),
        Register.REMOTE_GROUP.slice(),
        ADDRESS.slice(),
        IDENTITY.slice(),
        ETH_DST.all());
  }

  /** Clears {@link Register#DIFFERENT} for the pair's addresses. A shared one may have a MAC. */
  static Rule pair(Port.Binding binding, AddressPair pair, boolean shared) {
    Match own = Register.SEAT.is(binding.seat());
    Match match =
        pair.range().first().isV6()
            ? Packets.within(own.and(Packets.IP6), MatchField.IPV6_DST, pair.range())
            : Packets.within(own.and(IP), MatchField.IP_DST, pair.range());
    return shared && pair.mac() != 0
        ? Table.PAIRS.rule(1, match, DIFFERENT.set(0), Action.set(ETH_DST, pair.mac()))
        : Table.PAIRS.rule(match, DIFFERENT.set(0));
  }
}
