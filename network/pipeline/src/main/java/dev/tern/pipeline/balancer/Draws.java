package dev.tern.pipeline.balancer;

import static dev.tern.openflow.Action.move;
import static dev.tern.openflow.MatchField.ETH_SRC;
import static dev.tern.pipeline.balancer.BalancerMacs.TO_A_BALANCER;
import static dev.tern.pipeline.core.Register.PIN;

import dev.tern.model.IpAddress;
import dev.tern.model.LoadBalancer;
import dev.tern.model.LoadBalancer.Listener;
import dev.tern.model.LoadBalancer.Member;
import dev.tern.openflow.Action;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.openflow.Slice;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Steps;
import dev.tern.pipeline.core.Table;
import dev.tern.pipeline.core.Twins;
import dev.tern.universal.Balanced;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The choice of a request's member: the pinned one, or else a drawn one. The client is hashed to
 * one slot after another, until one has a member. So every switch draws alike, a member is one
 * rule, and a change of members moves only the draws that it must. Of Open vSwitch's hashes only
 * that of the source MAC is the same in every build, so the client is put there meanwhile. {@link
 * FirstTries} spares most TCP clients the hashing.
 */
final class Draws {
  /** Rounds, and tries in each. Two members are both missed by one client in 3,400. */
  private static final int TRIES = 16;

  /** A switch caches a flow for each value of the bits that are drawn by. */
  static final int PORT_BITS = 6;

  static final Slice SLOT = PIN.lowBits(BalancerMacs.PIN_BITS - 1);
  private static final Slice EVEN_IF_DOWN = BalancerMacs.flagOf(PIN.slice());
  private static final int CLIENT_BITS =
      Balanced.CLIENT_ADDRESS.bits() + Balanced.CLIENT_PORT.bits();
  private static final Slice ROUND = ETH_SRC.slice(CLIENT_BITS, ETH_SRC.bits() - CLIENT_BITS);

  private Draws() {}

  static List<Rule> base() {
    List<Action> pinned = List.of(PIN.copyFrom(BalancerMacs.PIN));
    Match hasPin = Match.ANY.with(BalancerMacs.flagOf(BalancerMacs.PIN), 1);
    Action member = Table.MEMBER.call();
    var rules =
        new ArrayList<>(
            Twins.AT_A_PORT.both(
                List.of(
                    Table.KEEP.rule(3, Packets.TCP_SYN),
                    Table.KEEP.rule(
                        2,
                        hasPin.and(Packets.IP).with(MatchField.IP_PROTO, Packets.ICMP),
                        pinned,
                        member),
                    // Nothing would ever end a steady sender's flow to a dead member.
                    Table.KEEP.rule(
                        1,
                        hasPin.and(Register.PROTOCOL.is(Packets.UDP)),
                        pinned,
                        Action.set(EVEN_IF_DOWN, 0),
                        member),
                    Table.KEEP.rule(0, hasPin, pinned, member))));
    rules.addAll(FirstTries.base());
    Carrier.ALL.forEach(carrier -> rules.add(client(carrier)));
    for (int protocol : List.of(Packets.TCP, Packets.UDP)) {
      int address = addressBits(protocol);
      rules.add(
          Table.CLIENT.rule(
              1,
              TO_A_BALANCER.and(Register.BY_AGENT.is(1)).and(Register.PROTOCOL.is(protocol)),
              Steps.keeping(
                  List.of(Register.RIGHT.set(0)),
                  low(Balanced.CLIENT_ADDRESS, address),
                  low(Balanced.CLIENT_PORT, PORT_BITS)),
              FirstTries.beginRounds(protocol)));
    }
    List<Action> rounds = new ArrayList<>();
    List<Action> tries = new ArrayList<>();
    rounds.add(PIN.set(0));
    rounds.add(new Action.Push(ETH_SRC.all()));
    rounds.add(move(Register.RIGHT.lowBits(CLIENT_BITS), ETH_SRC.slice(0, CLIENT_BITS)));
    for (int each = 0; each < TRIES; each++) {
      rounds.addAll(List.of(Action.set(ROUND, each), Table.ROUND.call()));
      tries.addAll(List.of(new Action.HashSource(each, SLOT), Table.TRY.call()));
    }
    rules.add(Table.ROUNDS.rule(0, TO_A_BALANCER, rounds, new Action.Pop(ETH_SRC.all())));
    rules.add(Table.ROUND.rule(0, TO_A_BALANCER, tries));
    return rules;
  }

  private static Rule client(Carrier carrier) {
    int protocol = carrier.protocol();
    return Table.CLIENT.rule(
        0,
        carrier.whole().and(TO_A_BALANCER),
        loadClient(carrier, PORT_BITS),
        FirstTries.beginRounds(protocol));
  }

  static List<Action> loadClient(Carrier carrier, int portBits) {
    int address = addressBits(carrier.protocol());
    return List.of(
        Register.RIGHT.set(0),
        move(carrier.source().slice(0, address), low(Balanced.CLIENT_ADDRESS, address)),
        move(
            carrier.sourcePort().slice(Balanced.FIRST_PORT_BIT, portBits),
            low(Balanced.CLIENT_PORT, portBits)));
  }

  /** Many UDP clients send from one well-known port. */
  static int addressBits(int protocol) {
    return protocol == Packets.TCP ? 2 : 6;
  }

  static Slice low(Slice of, int bits) {
    return of.field().slice(of.offset(), bits);
  }

  /** A balancer's rules for one of its addresses. */
  static List<Rule> of(LoadBalancer balancer, int network, IpAddress address) {
    IpAddress.Family family = address.family();
    List<Rule> rules = new ArrayList<>();
    for (Listener listener : balancer.listeners()) {
      var carrier = new Carrier(family, listener.protocol().number());
      rules.add(
          Table.LISTENER.rule(
              Packets.exactly(Carrier.of(family), carrier.destination(), address)
                  .and(Register.NETWORK.is(network))
                  .and(Register.PROTOCOL.is(carrier.protocol()))
                  .and(Register.SERVICE_PORT.is(listener.port())),
              Register.GROUP.set(balancer.key()),
              Register.SERVICE_PORT.set(listener.targetPort()),
              Table.KEEP.call(),
              Table.DRAW.call(),
              Table.CHOSEN.call()));
    }
    Match unchosen = TO_A_BALANCER.and(Carrier.of(family)).and(Register.GROUP.is(balancer.key()));
    List<Member> drawn = balancer.drawn(family);
    for (Member member : balancer.members()) {
      IpAddress own = member.end().address(family);
      if (own != null && !member.seats().isEmpty()) {
        Match slot = unchosen.with(SLOT, member.slot());
        rules.add(
            Table.MEMBER.rule(
                0,
                drawn.contains(member) ? slot : slot.with(EVEN_IF_DOWN, 1),
                Carrier.loadServer(own),
                Rewrites.choose(member),
                Action.set(MatchField.ETH_DST, member.end().mac())));
      }
    }
    List<Action> draw =
        drawn.size() > 1
            ? Steps.of(FirstTries.among(drawn), Table.CLIENT.call(), Table.ROUNDS.call())
            : List.of();
    drawn.stream()
        .min(Comparator.comparingInt(Member::slot))
        .map(last -> Table.DRAW.rule(0, unchosen, draw, PIN.set(last.slot()), Table.MEMBER.call()))
        .ifPresent(rules::add);
    return rules;
  }
}
