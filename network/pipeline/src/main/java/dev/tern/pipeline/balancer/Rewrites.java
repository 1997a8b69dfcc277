package dev.tern.pipeline.balancer;

import static dev.tern.openflow.Action.move;
import static dev.tern.pipeline.balancer.BalancerMacs.TO_A_BALANCER;
import static dev.tern.pipeline.core.Packets.IP;
import static dev.tern.pipeline.core.Packets.IP6;
import static dev.tern.pipeline.core.Register.BALANCED;
import static dev.tern.pipeline.core.Register.DIFFERENT;
import static dev.tern.pipeline.core.Register.HAIRPIN;
import static dev.tern.pipeline.core.Register.LEFT;
import static dev.tern.pipeline.core.Register.RIGHT;

import dev.tern.model.IpAddress;
import dev.tern.model.LoadBalancer.Member;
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
import dev.tern.pipeline.core.Table;
import dev.tern.pipeline.core.Tracking;
import dev.tern.pipeline.core.Twins;
import dev.tern.pipeline.core.VouchedRole;
import dev.tern.universal.Balanced;
import dev.tern.universal.Question;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Gives a request its member's address, and an answer its balancer's. Both happen after the
 * sender's filter and before the receiver's. So each end's tracker and groups see just what its
 * guest sees, and no tracker is visited for it. Fragments and ICMP errors need the agent, as {@link
 * Balanced} says.
 */
final class Rewrites {
  /** In {@link Table#LOCATE}, above every rule that finds a port. */
  static final int PRIORITY = 10;

  private static final List<Integer> ICMP_ERRORS = List.of(3, 11, 12);
  private static final List<Integer> ICMP6_ERRORS = List.of(1, 2, 3, 4);
  private static final Match REQUEST = BALANCED.is(0);
  private static final Match ANSWER = BALANCED.is(1);

  private static final Slice PLACE = RIGHT.bits(Integer.SIZE, BalancerMacs.PIN_BITS);
  private static final Slice OWN_PIN = RIGHT.bits(Integer.SIZE + Byte.SIZE, BalancerMacs.PIN_BITS);

  private Rewrites() {}

  static List<Rule> base() {
    return Stream.of(
            Twins.AT_A_PORT.both(entrances()), reading(), hairpins(), mirrored(), writing())
        .flatMap(List::stream)
        .toList();
  }

  /** Leaves the member's key, place and pin for {@link Table#CHOSEN}. */
  static Action choose(Member member) {
    return RIGHT.set(
        member.end().port()
            | PLACE.place(member.end().place())
            | OWN_PIN.place(BalancerMacs.PINNED | member.slot()));
  }

  private static List<Rule> entrances() {
    Action read = Table.READ_FLOW.call();
    return List.of(
        // A balancer opens nothing, so a request is never a reply, and an answer nothing else.
        Table.LOCATE.rule(
            PRIORITY,
            TO_A_BALANCER.and(VouchedRole.mayOpen()).and(Register.ONLY_REPLY.is(0)),
            VouchedRole.OPENER.make(),
            read),
        Table.LOCATE.rule(
            PRIORITY + 4,
            ANSWER.and(VouchedRole.mayOpen()),
            VouchedRole.UNPROVEN_REPLY.make(),
            Table.LOCATE.call()),
        Table.LOCATE.rule(PRIORITY + 2, ANSWER, read),
        Table.LOCATE.rule(
            PRIORITY + 3,
            ANSWER.and(IP).and(TO_A_BALANCER),
            HAIRPIN.set(1),
            Register.GROUP.set(0),
            Register.IDENTITY.set(0),
            Register.ADDRESS.copyFrom(MatchField.IP_SRC),
            Table.ADDRESSES.call(),
            Register.MAC.copyTo(MatchField.ETH_DST),
            read));
  }

  private static List<Rule> reading() {
    Action listener = Table.LISTENER.call();
    Action target = Table.TARGET_PORT.call();
    List<Rule> rules = new ArrayList<>();
    for (Carrier each : Carrier.ALL) {
      rules.add(
          Table.READ_FLOW.rule(
              0, each.whole().and(REQUEST), each.loadService(each.destinationPort()), listener));
      rules.add(
          Table.READ_FLOW.rule(
              0, each.whole().and(ANSWER), each.loadService(each.sourcePort()), target));
    }
    Match icmp = IP.with(MatchField.IP_PROTO, Packets.ICMP);
    Stream.of(
            Stream.of(IP.with(Fragment.YES), IP6.with(Fragment.YES)),
            ICMP_ERRORS.stream().map(type -> icmp.with(MatchField.ICMP_TYPE, type)),
            ICMP6_ERRORS.stream().map(Packets::icmp6))
        .flatMap(matches -> matches)
        .forEach(match -> rules.add(asking(Table.READ_FLOW, match, Register.BY_AGENT)));
    Match read = Register.DECIDED.is(0);
    rules.add(Asking.resume(Question.BALANCED, read.and(REQUEST), listener));
    rules.add(Asking.resume(Question.BALANCED, read.and(ANSWER), target));
    return rules;
  }

  private static Rule asking(Table table, Match match, Register step) {
    return table.rule(1, match, List.of(step.set(1)), Asking.ask(Question.BALANCED));
  }

  /**
   * A guest would not take a packet from its own address. An appliance may send from that too, so
   * the sender's key must be the member's, which {@link Table#MEMBER} has left to compare.
   */
  private static List<Rule> hairpins() {
    Action compare = Table.COMPARE.call();
    Match own = DIFFERENT.is(0);
    Action flag = Table.OWN_CLIENT.call();
    return List.of(
        Table.CHOSEN.rule(2, TO_A_BALANCER),
        Table.CHOSEN.rule(
            Match.ANY,
            Register.PIN.copyFrom(PLACE),
            Register.GROUP.copyFrom(OWN_PIN),
            Action.set(RIGHT.bits(Integer.SIZE, Integer.SIZE), 0),
            DIFFERENT.copyFrom(Register.TRANSLATING),
            LEFT.set(0),
            LEFT.copyFrom(Register.OWNER),
            compare,
            Table.OWN_ADDRESS.call(),
            Table.TAG.call(),
            Table.WRITE_FLOW.call()),
        Table.OWN_ADDRESS.rule(
            own.and(IP),
            LEFT.copyFrom(MatchField.IP_SRC),
            RIGHT.copyFrom(Balanced.SERVER_LOW),
            compare,
            flag),
        Table.OWN_ADDRESS.rule(
            own.and(IP6),
            LEFT.copyFrom(Aliases.high(MatchField.IPV6_SRC)),
            RIGHT.copyFrom(Balanced.SERVER_HIGH),
            compare,
            LEFT.copyFrom(Aliases.low(MatchField.IPV6_SRC)),
            RIGHT.copyFrom(Balanced.SERVER_LOW),
            compare,
            flag),
        Table.OWN_CLIENT.rule(own, HAIRPIN.set(1), Table.MIRROR.call(), flag));
  }

  /**
   * A member's datagram for itself, from and to the listener's port, is the same as a request and
   * as an answer, and both ends are one connection. It always leaves as a request, and comes back
   * as the answer. {@link Table#MIRROR} sets {@link Register#DIFFERENT} for all other packets.
   */
  private static List<Rule> mirrored() {
    Match udp = HAIRPIN.is(1).and(Register.PROTOCOL.is(Packets.UDP));
    Action[] compare = {
      RIGHT.set(0),
      RIGHT.copyFrom(Register.SERVICE_PORT),
      move(Register.SERVICE_PORT.slice(), RIGHT.bits(Short.SIZE, Short.SIZE)),
      DIFFERENT.set(0),
      Table.COMPARE.call()
    };
    var rules =
        new ArrayList<>(
            List.of(
                Table.MIRROR.rule(Match.ANY, DIFFERENT.set(1)),
                Table.MIRROR.rule(
                    2,
                    udp.and(Register.BY_AGENT.is(1)),
                    List.of(LEFT.set(0), LEFT.copyFrom(Balanced.PORTS)),
                    compare),
                Table.OWN_CLIENT.rule(
                    1,
                    DIFFERENT.is(0).and(HAIRPIN.is(1)),
                    Register.PIN.copyFrom(Register.GROUP.lowBits(BalancerMacs.PIN_BITS)),
                    VouchedRole.REPLY.make())));
    for (IpAddress.Family family : IpAddress.Family.values()) {
      var each = new Carrier(family, Packets.UDP);
      List<Action> ports =
          List.of(
              LEFT.set(0),
              LEFT.copyFrom(each.sourcePort()),
              move(each.destinationPort().all(), LEFT.bits(Short.SIZE, Short.SIZE)));
      rules.add(Table.MIRROR.rule(1, udp.and(each.whole()), ports, compare));
    }
    return rules;
  }

  private static List<Rule> writing() {
    Action onward = Table.ONWARD.call();
    List<Rule> rules = new ArrayList<>();
    for (Carrier each : Carrier.ALL) {
      for (int hairpin = 0; hairpin <= 1; hairpin++) {
        Match whole = each.whole().and(HAIRPIN.is(hairpin));
        MatchField from = each.source();
        MatchField to = each.destination();
        rules.add(writing(whole.and(REQUEST), hairpin, from, to, each.destinationPort()));
        rules.add(writing(whole.and(ANSWER), hairpin, to, from, each.sourcePort()));
      }
    }
    rules.add(asking(Table.WRITE_FLOW, Register.BY_AGENT.is(1), Register.DECIDED));
    rules.add(Asking.resume(Question.BALANCED, Register.DECIDED.is(1), onward));
    // The kernel would take it for the connection that it had before, if the zone is the same.
    rules.add(
        Table.ONWARD.rule(
            0,
            Match.ANY,
            Tracking.AS_IF_NEW,
            Register.skipFiltering(),
            Register.GROUP.set(0),
            Register.PIN.set(0),
            Register.IDENTITY.set(0),
            Register.TALLIES.set(0),
            Register.QUESTION.set(0),
            Register.MEASURED.set(0),
            Table.LOCATE.call()));
    return rules;
  }

  /** In a hairpin, the address that the server had becomes the client's. */
  private static Rule writing(
      Match match, int hairpin, MatchField client, MatchField server, MatchField port) {
    List<Action> actions = new ArrayList<>(Carrier.writeServer(server));
    if (hairpin == 1) {
      actions.addFirst(move(server, client));
    }
    return Table.WRITE_FLOW.rule(
        0, match, actions, Register.SERVICE_PORT.copyTo(port), Table.ONWARD.call());
  }
}
