package dev.tern.pipeline.balancer;

import static dev.tern.openflow.Action.move;
import static dev.tern.openflow.CtState.RELATED;
import static dev.tern.openflow.CtState.TRACKED;
import static dev.tern.pipeline.balancer.BalancerMacs.ANSWER;
import static dev.tern.pipeline.balancer.BalancerMacs.ANSWERED_BY;
import static dev.tern.pipeline.balancer.BalancerMacs.PIN_BITS;
import static dev.tern.pipeline.balancer.BalancerMacs.flagOf;
import static dev.tern.pipeline.balancer.BalancerMacs.isBalancer;
import static dev.tern.pipeline.core.Register.DIFFERENT;
import static dev.tern.pipeline.core.Register.IDENTITY;
import static dev.tern.pipeline.core.Register.INBOUND;
import static dev.tern.pipeline.core.Register.LEFT;
import static dev.tern.pipeline.core.Register.PIN;
import static dev.tern.pipeline.core.Register.RIGHT;
import static dev.tern.pipeline.core.Register.TRANSLATING;

import dev.tern.openflow.Action;
import dev.tern.openflow.Fragment;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.openflow.Slice;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Steps;
import dev.tern.pipeline.core.Table;
import dev.tern.pipeline.core.Tracking;
import dev.tern.pipeline.core.Twins;
import dev.tern.pipeline.core.VouchedRole;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What keeps a flow with its member. An answer that the member's switch vouches for pins the flow
 * to that member, so an answer also restores a pin that was lost. One that nobody vouches for must
 * fit the pin, or any member could speak in another's connections.
 *
 * <p>A pin moves only once requests no longer follow it, so a late answer takes no flow from
 * another member. A SYN is always drawn, and clears the pin.
 *
 * <p>A client's switch keeps the pin as the end of the balancer's identity, and so in the label. A
 * gateway keeps it in the mark.
 */
final class Pins {
  private static final Slice IN_LABEL = MatchField.CT_LABEL.slice(0, PIN_BITS);
  private static final Slice IN_MARK = MatchField.CT_MARK.slice(16, PIN_BITS);
  private static final Match VOUCHED = VouchedRole.REPLY.made().withCtState(TRACKED, RELATED);

  private static final Match ENTERING =
      TRANSLATING.is(1).and(Register.LEAVING.is(0)).and(Register.LOOKING.is(0));

  private Pins() {}

  static List<Rule> base() {
    return Stream.of(atAPort(), atAGateway(), staying(), Twins.AT_A_PORT.both(reopening()))
        .flatMap(List::stream)
        .toList();
  }

  /**
   * Clears {@link Register#DIFFERENT} if a request would still follow the {@link Register#PIN}. The
   * answer poses as one meanwhile.
   */
  private static List<Rule> staying() {
    Match looking = Register.LOOKING.is(1);
    var rules =
        new ArrayList<>(
            List.of(Table.DRAW.rule(1, looking), Table.CHOSEN.rule(1, looking, DIFFERENT.set(0))));
    for (Carrier each : Carrier.ALL) {
      Slice balancer = each.source().wide() ? each.source().all() : Register.ADDRESS.slice();
      List<Action> asking =
          Steps.of(
              each.loadService(each.sourcePort()),
              move(balancer, each.destination().all()),
              Action.set(MatchField.ETH_DST, BalancerMacs.BALANCER),
              move(PIN.slice(), BalancerMacs.PIN),
              Register.LOOKING.set(1),
              Table.LISTENER.call(),
              Register.LOOKING.set(0),
              Register.GROUP.set(0),
              Register.TALLIES.set(0));
      rules.add(
          Table.STAY.rule(
              0,
              each.whole().and(VOUCHED).and(DIFFERENT.is(1)).with(flagOf(PIN.slice()), 1),
              Steps.keeping(
                  asking, MatchField.ETH_DST.all(), each.destination().all(), IDENTITY.slice())));
    }
    return rules;
  }

  private static List<Rule> reopening() {
    Match pinned = isBalancer(MatchField.CT_LABEL).with(flagOf(IN_LABEL), 1);
    return List.of(
        Table.NOTE.rule(
            1,
            Packets.TCP_SYN.and(INBOUND.is(0)).and(pinned),
            Tracking.note(Action.set(IN_LABEL, 0))),
        Table.PINNED.rule(
            7,
            Packets.TCP_SYN.and(ENTERING).with(flagOf(IN_MARK), 1),
            Tracking.note(Action.set(IN_MARK, 0))),
        // Its SYN has had an answer.
        Table.FORGET.rule(1, Packets.TCP_SYN_ACK.and(INBOUND.is(1)).and(pinned)),
        Table.FORGET.rule(2, Packets.TCP_SYN_ACK.and(TRANSLATING.is(1)).with(flagOf(IN_MARK), 1)));
  }

  private static List<Rule> atAPort() {
    Match remembered = isBalancer(MatchField.CT_LABEL).withCtState(TRACKED, 0);
    Match answer = ANSWER.and(INBOUND.is(1)).withCtState(TRACKED, RELATED);
    Action recall = IDENTITY.copyFrom(IN_LABEL);
    Action asTagged = IDENTITY.copyFrom(ANSWERED_BY);
    int rest = Long.SIZE - PIN_BITS;
    return List.of(
        Table.PINNED.rule(0, remembered, recall),
        Table.PINNED.rule(
            1,
            remembered.and(BalancerMacs.TO_A_BALANCER),
            recall,
            move(IN_LABEL, BalancerMacs.PIN)),
        Table.PINNED.rule(2, answer.and(remembered).with(flagOf(IN_LABEL), 1), asTagged),
        Table.PINNED.rule(3, answer.and(VOUCHED), asTagged),
        Table.PINNED.rule(4, answer.and(Register.STORE.is(1)), asTagged),
        // Another member of the same balancer is the same remote end, to be remembered anew.
        Table.REMOTE.rule(
            3,
            answer.and(VOUCHED).and(remembered),
            Register.SURE.set(1),
            Table.COMPARE.call(),
            PIN.copyFrom(IN_LABEL),
            Table.STAY.call(),
            PIN.set(0),
            Register.STORE.copyFrom(DIFFERENT),
            DIFFERENT.copyFrom(Register.UNKNOWN),
            LEFT.set(0),
            RIGHT.set(0),
            LEFT.copyFrom(IDENTITY.bits(PIN_BITS, rest)),
            RIGHT.copyFrom(MatchField.CT_LABEL.slice(PIN_BITS, rest)),
            Table.COMPARE.call(),
            Register.UNKNOWN.copyFrom(DIFFERENT)));
  }

  private static List<Rule> atAGateway() {

    Match moved = Tracking.VALID.and(VOUCHED).and(DIFFERENT.is(1));
    Action pin = move(PIN.slice(), IN_MARK);
    Action[] goOn = {PIN.set(0), DIFFERENT.set(0), Table.TRANSLATED.call()};
    return List.of(
        Table.PINNED.rule(5, TRANSLATING.is(1)),
        Table.PINNED.rule(6, ENTERING.withCtState(TRACKED, 0), IDENTITY.copyFrom(IN_MARK)),
        Table.DEPART.rule(
            2,
            ANSWER,
            Steps.of(List.of(PIN.copyFrom(ANSWERED_BY)), BalancerMacs.UNTAG.toArray(Action[]::new)),
            Table.DEPART.call()),
        Table.TRANSLATED.rule(
            9,
            Register.LEAVING.is(1).with(flagOf(PIN.slice()), 1),
            LEFT.set(0),
            RIGHT.set(0),
            LEFT.copyFrom(PIN),
            RIGHT.copyFrom(IN_MARK),
            Table.COMPARE.call(),
            new Action.Push(PIN.slice()),
            PIN.copyFrom(IN_MARK),
            Table.STAY.call(),
            new Action.Pop(PIN.slice()),
            Table.REPIN.call()),
        Table.REPIN.rule(Match.ANY, goOn),
        Table.REPIN.rule(
            1, DIFFERENT.is(1).and(VouchedRole.UNPROVEN_REPLY.made()).with(flagOf(IN_MARK), 1)),
        Table.REPIN.rule(1, moved, List.of(Tracking.note(pin)), goOn),
        Table.REPIN.rule(1, Twins.twin(moved), List.of(Tracking.note(pin)), goOn),
        Table.REPIN.rule(2, moved.with(Fragment.YES), List.of(Tracking.noteByFragment(pin)), goOn));
  }
}
