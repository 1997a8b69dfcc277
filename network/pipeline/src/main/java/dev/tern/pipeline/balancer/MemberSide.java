package dev.tern.pipeline.balancer;

import static dev.tern.openflow.CtState.INVALID;
import static dev.tern.openflow.CtState.RELATED;
import static dev.tern.openflow.CtState.TRACKED;
import static dev.tern.pipeline.balancer.BalancerMacs.REQUEST;
import static dev.tern.pipeline.balancer.BalancerMacs.TO_A_BALANCER;
import static dev.tern.pipeline.core.Register.BALANCED;
import static dev.tern.pipeline.core.Register.INBOUND;
import static dev.tern.pipeline.core.Register.INGRESS;
import static dev.tern.pipeline.core.Register.MAYBE_BALANCED;

import dev.tern.model.IpAddress;
import dev.tern.model.LoadBalancer;
import dev.tern.model.LoadBalancer.Listener;
import dev.tern.model.LoadBalancer.Member;
import dev.tern.model.Port;
import dev.tern.openflow.Action;
import dev.tern.openflow.Fragment;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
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
 * A member's switch. It filters a balanced connection like a direct one, and remembers by one bit
 * of the label that the answers go back through the balancer. A target port serves one listener at
 * a time, and {@link ListenerMarks} tell whether the client called that one.
 *
 * <p>A switch that has forgotten sends an answer both ways. Nobody vouches for it, so only the end
 * that remembers the connection takes it.
 */
final class MemberSide {
  private static final Match THEY_OPENED =
      Register.UNKNOWN.is(0).and(INGRESS.is(1)).withCtState(TRACKED, INVALID);

  private MemberSide() {}

  static List<Rule> base() {
    return Stream.of(arrivals(), remembering(), doubts(), reopening())
        .flatMap(List::stream)
        .toList();
  }

  /** A sender's switch that lags may still choose a port that is no member any more. */
  private static List<Rule> arrivals() {
    List<Action> network = Register.toSourceNetwork();
    Action filter = Table.FILTER.call();
    var rules =
        new ArrayList<>(
            List.of(
                Table.ARRIVE.rule(3, BalancerMacs.ANSWER, network, filter),
                Table.ARRIVE.rule(
                    3, REQUEST, network, BALANCED.set(1), Table.CALLED.call(), filter),
                Tracking.ofFragments(2, BalancerMacs.TAGGED),
                Tracking.ofFragments(3, TO_A_BALANCER)));
    for (Carrier each : Carrier.ALL) {
      rules.add(
          Table.ARRIVE.rule(
              4,
              REQUEST.and(each.packets()).with(Fragment.NOT_LATER),
              Steps.of(each.loadService(each.destinationPort()), network.toArray(Action[]::new)),
              BALANCED.set(1),
              Table.TARGET_PORT.call()));
    }
    return rules;
  }

  private static List<Rule> remembering() {
    Match answer = THEY_OPENED.and(INBOUND.is(0)).and(Tracking.THROUGH_A_BALANCER);
    Match toItself = TO_A_BALANCER.and(INBOUND.is(0)).and(INGRESS.is(1));
    Action allow = Register.ALLOWED.set(1);
    return List.of(
        Table.PASSED.rule(4, answer.and(BALANCED.is(0)), BALANCED.set(1), Table.PASSED.call()),
        // A member that has drawn itself needs no ingress rule. Its answer reaches only
        // itself.
        Table.GROUPS.rule(1, toItself, allow),
        Table.PASSED.rule(
            2,
            TO_A_BALANCER
                .and(VouchedRole.onlyReplies())
                .and(BALANCED.is(0))
                .and(MAYBE_BALANCED.is(0))),
        Table.PASSED.rule(
            2,
            toItself.and(VouchedRole.mayOpen()),
            VouchedRole.UNPROVEN_REPLY.make(),
            Table.PASSED.call()),
        Table.GROUPS.rule(
            1, REQUEST.with(BalancerMacs.HAIRPIN, 1).and(INBOUND.is(1)).and(INGRESS.is(1)), allow),
        // Rules 6 marked balanced connections like direct ones, and one socket may make both.
        Table.VERDICT.rule(
            5,
            THEY_OPENED
                .withCtState(0, RELATED)
                .and(INBOUND.is(1))
                .and(Register.PROTOCOL.is(Packets.UDP))
                .and(Register.STORE.is(0))
                .and(BALANCED.is(0))
                .and(Tracking.THROUGH_A_BALANCER),
            Register.STORE.set(1),
            Table.VERDICT.call()));
  }

  /**
   * A client would reset a segment that came the wrong way, and so end the connection. The clone
   * names the tracker, or Open vSwitch would make no true copy, and both ways would share one
   * verdict of the client's tracker. It does so last, since no {@code ct_clear} after it would
   * reach the datapath.
   */
  private static List<Rule> doubts() {
    Action unproven = VouchedRole.UNPROVEN_REPLY.make();
    Action locate = Table.LOCATE.call();
    Action track = Action.track(Register.ZONE.slice(), Action.Ct.NO_TABLE);
    List<Action> copy =
        List.of(
            MAYBE_BALANCED.set(0),
            new Action.Clone(List.of(BALANCED.set(1), unproven, locate, track)));
    List<Rule> rules = new ArrayList<>();
    for (Carrier each : Carrier.ALL) {
      for (VouchedRole claim : List.of(VouchedRole.EITHER, VouchedRole.UNPROVEN_REPLY)) {
        rules.add(
            Table.LOCATE.rule(
                Rewrites.PRIORITY + 1,
                MAYBE_BALANCED.is(1).and(claim.made()).and(each.whole()),
                each.protocol() == Packets.TCP ? Steps.of(copy, unproven) : copy,
                locate));
      }
    }
    return rules;
  }

  /**
   * A guest may hold a direct connection in TIME_WAIT when a balanced one comes from the same port,
   * or the reverse. It answers the SYN with the old ACK, whose numbers spoil the new entry. So the
   * client's reset passes by its headers, and a SYN-ACK that does not fit ends the entry, for the
   * next SYN to make another.
   */
  private static List<Rule> reopening() {
    Match invalid = Tracking.NOT_VALID.and(Register.TRANSLATING.is(0));
    Match in = invalid.and(INBOUND.is(1));
    Match out = invalid.and(INBOUND.is(0)).and(BALANCED.is(0));
    Action ifServing = Table.TARGET_PORT.call();
    var tcp = new Carrier(IpAddress.Family.IPV4, Packets.TCP);
    return Twins.AT_A_PORT.both(
        List.of(
            Table.CONNECTION.rule(
                3, in.and(Packets.TCP_RESET), tcp.loadService(tcp.destinationPort()), ifServing),
            Table.SERVED.rule(
                1,
                in.and(Packets.WHOLE_TCP),
                INGRESS.set(1),
                Register.ADDRESS.copyFrom(MatchField.IP_SRC),
                Register.SERVICE_PORT.copyFrom(tcp.destinationPort()),
                Table.GROUPS.call(),
                Table.VERDICT.call()),
            Table.CONNECTION.rule(
                5,
                out.and(Packets.TCP_SYN_ACK).and(Register.NOTED.is(0)),
                new Action.Clone(Steps.of(tcp.loadService(tcp.sourcePort()), ifServing)),
                Register.NOTED.set(1),
                Table.CONNECTION.call()),
            Table.SERVED.rule(1, out, Table.FORGET.call())));
  }

  /** Not by its key, which a migration's destination erases. */
  static Match at(Port.Binding seat) {
    return Register.SEAT.is(seat.seat()).and(Register.ZONE.is(seat.zone()));
  }

  /**
   * Whether an unfiltered member's fragments are answers is known only to the tracker. The later
   * ones of IPv6 do not show their protocol.
   */
  static Rule tracking(Member member, Port.Binding seat, Listener listener, IpAddress address) {
    Match possible =
        address.isV6()
            ? Packets.IP6
            : Packets.IP.with(MatchField.IP_PROTO, listener.protocol().number());
    return Tracking.ofFragments(4 + member.end().place(), at(seat).and(possible));
  }

  /** What a member's switch has for one listener at one of the balancer's addresses. */
  static List<Rule> serving(
      LoadBalancer balancer,
      Member member,
      Port.Binding seat,
      Listener listener,
      IpAddress address) {
    var carrier = new Carrier(address.family(), listener.protocol().number());
    Match own = at(seat);
    return List.of(
        Table.TARGET_PORT.rule(
            0,
            own.and(Carrier.of(address.family()))
                .and(Register.PROTOCOL.is(carrier.protocol()))
                .and(Register.SERVICE_PORT.is(listener.targetPort())),
            Carrier.loadServer(address),
            Register.SERVICE_PORT.set(listener.port()),
            Register.PIN.set(BalancerMacs.PINNED | member.slot()),
            Table.MIRROR.call(),
            ListenerMarks.load(balancer, member, listener, address),
            Table.SERVED.call()),
        Table.PASSED.rule(
            6,
            own.and(INBOUND.is(0))
                .and(Register.SURE.is(0))
                .and(Register.FRAGMENTED.is(0))
                .and(MAYBE_BALANCED.is(0))
                .and(carrier.packets())
                .with(carrier.sourcePort(), listener.targetPort()),
            MAYBE_BALANCED.set(1),
            Table.PASSED.call()));
  }
}
