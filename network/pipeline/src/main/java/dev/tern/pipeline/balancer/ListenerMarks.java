package dev.tern.pipeline.balancer;

import static dev.tern.openflow.CtState.RELATED;
import static dev.tern.pipeline.core.Register.DIFFERENT;
import static dev.tern.pipeline.core.Register.INBOUND;
import static dev.tern.pipeline.core.Register.LEFT;
import static dev.tern.pipeline.core.Register.OWNER;
import static dev.tern.pipeline.core.Register.RIGHT;
import static it.unimi.dsi.fastutil.HashCommon.murmurHash3;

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
import dev.tern.openflow.Slice;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Table;
import dev.tern.pipeline.core.Tracking;
import dev.tern.pipeline.core.Twins;
import dev.tern.pipeline.core.VouchedRole;
import java.util.List;

/**
 * Which listener a member's client has called. The connection's mark is a hash of that listener, of
 * its balancer and address, and of the member. So a request that comes another way than the last
 * belongs to no known connection, and is judged and remembered anew.
 *
 * <p>An answer leaves by today's listener of its target port. If that has another mark, the switch
 * does not vouch for the answer, and only a client that has called there takes it.
 *
 * <p>A later fragment has no ports, and its tag names only the balancer. So it gets a mark for all
 * of that balancer's listeners together.
 */
final class ListenerMarks {
  private static final int BITS = OWNER.slice().bits();
  private static final Slice FOR_ALL = OWNER.bits(BITS - 1, 1);
  private static final Slice LOADED_FOR_ALL = RIGHT.bits(Integer.SIZE, Integer.SIZE);

  private ListenerMarks() {}

  static List<Rule> base() {
    Action accept = OWNER.copyFrom(Tracking.MARKED_OWNER);
    Match answer = INBOUND.is(0).and(DIFFERENT.is(1));
    Action unproven = VouchedRole.UNPROVEN_REPLY.make();
    Match stale = DIFFERENT.is(1);
    Action inTheTag = Action.set(BalancerMacs.UNPROVEN, 1);
    Action[] send = {
      Action.set(LOADED_FOR_ALL, 0),
      LEFT.set(0),
      LEFT.copyFrom(OWNER),
      DIFFERENT.set(0),
      Table.COMPARE.call(),
      Table.TAG.call(),
      Table.DISOWN.call(),
      Table.WRITE_FLOW.call()
    };
    // Other fragments may not be unproven, but an answer's all have the claim of one flow.
    Match fragment =
        Packets.IP
            .with(Fragment.YES)
            .and(BalancerMacs.ANSWER)
            .and(INBOUND.is(1))
            .and(Register.UNTRACKED.is(0))
            .and(VouchedRole.UNPROVEN_REPLY.made());
    return List.of(
        Table.DISOWN.rule(stale, unproven),
        Table.DISOWN.rule(2, stale.with(MatchField.ETH_DST, Packets.EXIT_MAC), unproven),
        // A port's switch with rules 6 would drop fragments with that claim.
        Table.DISOWN.rule(1, stale.and(Register.FRAGMENTED.is(1)), inTheTag),
        Table.DISOWN.rule(1, stale.and(Register.BY_AGENT.is(1)), inTheTag),
        Table.ARRIVE.rule(
            5,
            BalancerMacs.ANSWER.with(BalancerMacs.UNPROVEN, 1),
            Action.set(BalancerMacs.UNPROVEN, 0),
            unproven,
            Table.ARRIVE.call()),
        Table.FILTER.rule(5, fragment, Tracking.TRACK_FRAGMENT),
        Table.FILTER.rule(5, Twins.twin(fragment), Tracking.TRACK_FRAGMENT),
        Table.SERVED.rule(
            INBOUND.is(1),
            OWNER.copyFrom(RIGHT.lowBits(BITS)),
            RIGHT.set(0),
            Register.PIN.set(0),
            Register.TALLIES.set(0),
            Table.FILTER.call()),
        Table.MARKED.rule(0, Tracking.THROUGH_A_BALANCER.and(INBOUND.is(0)), accept),
        Table.MARKED.rule(1, Tracking.THROUGH_A_BALANCER.withCtState(RELATED, 0), accept),
        Table.SERVED.rule(answer.with(FOR_ALL, 0), send),
        Table.SERVED.rule(
            0, answer.with(FOR_ALL, 1), List.of(RIGHT.copyFrom(LOADED_FOR_ALL)), send));
  }

  /** Loads both marks, for {@link Table#SERVED}. */
  static Action load(LoadBalancer balancer, Member member, Listener listener, IpAddress address) {
    long own = hash(balancer, member, address, List.of(listener));
    return RIGHT.set(LOADED_FOR_ALL.place(forAll(balancer, member, address)) | own);
  }

  static Rule ofFragments(
      LoadBalancer balancer, Member member, Port.Binding seat, IpAddress address) {
    return Table.CALLED.rule(
        MemberSide.at(seat)
            .and(Carrier.of(address.family()))
            .with(BalancerMacs.ANSWERED_BY, member.end().place()),
        OWNER.set(forAll(balancer, member, address)));
  }

  private static long forAll(LoadBalancer balancer, Member member, IpAddress address) {
    return FOR_ALL.mask() | hash(balancer, member, address, balancer.listeners());
  }

  private static long hash(
      LoadBalancer balancer, Member member, IpAddress address, List<Listener> listeners) {
    long hash = murmurHash3((long) member.end().port() << Integer.SIZE | balancer.key());
    hash = murmurHash3(murmurHash3(hash + address.high()) + address.low());
    for (Listener each : listeners) {
      hash =
          murmurHash3(
              hash
                  + ((long) each.protocol().number() << Integer.SIZE
                      | (long) each.port() << Short.SIZE
                      | each.targetPort()));
    }
    return hash & (FOR_ALL.mask() - 1);
  }
}
