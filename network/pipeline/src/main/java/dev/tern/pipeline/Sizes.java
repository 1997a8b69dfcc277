package dev.tern.pipeline;

import static dev.tern.pipeline.core.Packets.IP;
import static dev.tern.pipeline.core.Register.INBOUND;
import static dev.tern.pipeline.core.Register.LEFT;
import static dev.tern.pipeline.core.Register.MTU;
import static dev.tern.pipeline.core.Register.NARROWING;
import static dev.tern.pipeline.core.Register.RIGHT;

import dev.tern.model.Network;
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
import dev.tern.pipeline.core.VouchedRole;
import dev.tern.universal.Question;
import java.util.List;
import java.util.stream.Stream;

/**
 * Packets that may be too large: those that cross a gateway, and those that are routed to a network
 * with a smaller MTU. The agent cuts them up, or makes an error for their sender.
 */
final class Sizes {
  private static final int ETHERNET_HEADER = 14;
  private static final int MTU_BITS = MTU.slice().bits();

  private Sizes() {}

  static List<Rule> base() {
    Match out = INBOUND.is(0);
    Match tooLarge = Register.TOO_LARGE.is(1);
    Match ownError =
        Register.QUESTION
            .is(Question.ERROR.code())
            .and(Register.UNTRACKED.is(1))
            .and(out)
            .and(VouchedRole.EITHER.made());
    List<Rule> rules =
        List.of(
            Table.PASSED.rule(1, out.and(NARROWING.is(1)), Table.SIZE.call()),
            new Rule(Table.SIZE.id(), 0, Match.ANY, measure(Network.DEFAULT_MTU)),
            Table.SIZED.rule(
                1, tooLarge.and(Register.LEAVING.is(0)), Asking.ask(Question.TOO_LARGE)),
            // Open vSwitch counts it for the rules that a small one would meet, up to the tracker.
            Table.SIZED.rule(
                2,
                tooLarge.and(Register.LEAVING.is(0)).and(IP).with(Fragment.YES),
                List.of(Register.COUNTED.set(1)),
                Asking.ask(Question.TOO_LARGE)),
            // What is for another address of this gateway never meets the external network's limit.
            Table.UPLINK.rule(2, tooLarge, Asking.ask(Question.TOO_LARGE)),
            Table.SIZED.rule(
                0,
                Register.LEAVING.is(0),
                Tracking.AS_IF_NEW,
                Register.MEASURED.set(1),
                Register.MEASURED_IN.copyFrom(Register.ZONE),
                Table.LOCATE.call()),
            Asking.resume(Question.TOO_LARGE, out, Register.TOO_LARGE.set(0), Table.SIZED.call()),
            // It is routed as if from the receiver.
            Asking.resume(
                Question.ERROR,
                IP.and(NARROWING.is(1)),
                Register.skipFiltering(),
                Register.ERROR_FOR.copyFrom(Register.ZONE),
                VouchedRole.EITHER.make(),
                Table.ROUTE.call()),
            // It is no guest's, so no other port's switch need doubt it.
            Table.CLAIM.rule(2, ownError, VouchedRole.REPLY.make(), Table.CLAIM.call()),
            Table.CLAIM.rule(
                3, ownError.with(MatchField.ETH_DST, Packets.EXIT_MAC), Table.TUNNEL.call()),
            // The sender's groups have just allowed what it quotes, and its connection may have no
            // note or no owner to judge it by.
            Table.ROLE.rule(
                12,
                INBOUND
                    .is(1)
                    .and(Register.QUESTION.is(Question.ERROR.code()))
                    .withCtState(CtState.RELATED, 0),
                LEFT.set(0),
                RIGHT.set(0),
                LEFT.copyFrom(Register.ZONE),
                RIGHT.copyFrom(Register.ERROR_FOR),
                Register.DIFFERENT.set(0),
                Table.COMPARE.call(),
                Table.OWN_ERROR.call()),
            Table.OWN_ERROR.rule(Register.DIFFERENT.is(0), Table.PASSED.call()),
            Table.OWN_ERROR.rule(
                Register.DIFFERENT.is(1), Register.QUESTION.set(0), Table.ROLE.call()));
    return Stream.of(rules, comparison()).flatMap(List::stream).toList();
  }

  /**
   * Sets {@link Register#NARROWING} if the MTU in {@link Register#LEFT} is the larger. The highest
   * bit that differs decides, so both are shifted up until then.
   */
  private static List<Rule> comparison() {
    Match usual = LEFT.is(Network.DEFAULT_MTU).and(RIGHT.is(Network.DEFAULT_MTU));
    return List.of(
        Table.NARROWER.rule(2, usual),
        Table.NARROWER.rule(2, highBits(1, 0), NARROWING.set(1)),
        Table.NARROWER.rule(2, highBits(0, 1)),
        Table.NARROWER.rule(
            1, Match.ANY.with(LEFT.lowBits(MTU_BITS), 0).with(RIGHT.lowBits(MTU_BITS), 0)),
        Table.NARROWER.rule(
            Match.ANY,
            Action.move(LEFT.lowBits(MTU_BITS - 1), LEFT.bits(1, MTU_BITS - 1)),
            Action.set(LEFT.lowBits(1), 0),
            Action.move(RIGHT.lowBits(MTU_BITS - 1), RIGHT.bits(1, MTU_BITS - 1)),
            Action.set(RIGHT.lowBits(1), 0),
            Table.NARROWER.call()));
  }

  private static Match highBits(int left, int right) {
    return Match.ANY
        .with(LEFT.bits(MTU_BITS - 1, 1), left)
        .with(RIGHT.bits(MTU_BITS - 1, 1), right);
  }

  /**
   * The user-space tracker joins only fragments that have come the same way. The agent may have cut
   * some of a datagram's, so for a port of this switch the others go through the agent too. They
   * count against the outside address or the sender, or anybody could use up the port's allowance.
   * IPv6 is never cut.
   */
  static List<Rule> fragmentsKeptTogether() {
    int zoneBits = Register.ZONE.slice().bits();
    return List.of(
        Table.FILTER.rule(
            6,
            IP.with(Fragment.YES)
                .and(Register.MEASURED.is(1))
                .and(Register.FILTERED.is(1))
                .and(Register.QUESTION.is(0)),
            LEFT.copyFrom(Register.ZONE),
            Register.ZONE.copyFrom(Register.MEASURED_IN),
            Register.QUESTION.set(Question.TOO_LARGE.code()),
            Table.ASK.call()),
        Asking.resume(
            Question.TOO_LARGE,
            INBOUND.is(1),
            Register.ZONE.copyFrom(LEFT.lowBits(zoneBits)),
            Table.FILTER.call()));
  }

  static Rule limit(Network network) {
    return new Rule(Table.SIZE.id(), 1, Register.NETWORK.is(network.key()), measure(network.mtu()));
  }

  static List<Action> measure(int mtu) {
    return List.of(
        MTU.set(mtu),
        new Action.CheckLength(mtu + ETHERNET_HEADER, Register.TOO_LARGE.slice()),
        Table.SIZED.call());
  }
}
