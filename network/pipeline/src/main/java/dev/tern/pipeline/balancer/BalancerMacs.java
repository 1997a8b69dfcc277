package dev.tern.pipeline.balancer;

import static dev.tern.openflow.Action.move;
import static dev.tern.openflow.Action.set;
import static dev.tern.openflow.MatchField.ETH_DST;
import static dev.tern.openflow.MatchField.ETH_SRC;
import static dev.tern.pipeline.core.Packets.GATEWAY_MAC;

import dev.tern.openflow.Action;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.openflow.Slice;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Table;
import dev.tern.pipeline.core.VouchedRole;
import java.util.List;

/**
 * What a balanced frame carries in its MACs. Until it is rewritten, it is addressed to the MAC that
 * all balancers have, which ends in the flow's pin. Afterwards its source is a tag, which holds the
 * source network as that of a routed frame does. No guest sees a tag, and none can send one.
 */
final class BalancerMacs {
  static final long BALANCER = GATEWAY_MAC | 0x10_0000;

  /** A pin is a member's slot with this bit, or 0. */
  static final int PINNED = 1 << 6;

  static final int PIN_BITS = 7;

  static final Match TO_A_BALANCER = isBalancer(ETH_DST);
  static final Slice PIN = ETH_DST.slice(0, PIN_BITS);

  /** These lie among the MACs of shared addresses' slots, which are only ever destinations. */
  private static final long TAGS = 0x0e8e_0000_0000L;

  private static final Slice PREFIX = ETH_SRC.slice(33, 15);
  private static final Slice ABOVE_NETWORK = ETH_SRC.slice(Packets.NETWORK_BITS, 24);

  /**
   * The pin of the member that answers. A request has the member's place, and no {@link #PINNED}.
   */
  static final Slice ANSWERED_BY = ETH_SRC.slice(Packets.NETWORK_BITS, PIN_BITS);

  static final Slice HAIRPIN = ETH_SRC.slice(31, 1);
  private static final Slice BOTH_PARTS = ETH_SRC.slice(32, 1);

  /** Tells a port's switch that an answer is unproven, whatever its claim. Rules 6 ignore it. */
  static final Slice UNPROVEN = BOTH_PARTS;

  static final Match TAGGED = Match.ANY.with(ETH_SRC, TAGS, PREFIX.mask());
  static final Match REQUEST = TAGGED.with(flagOf(ANSWERED_BY), 0);
  static final Match ANSWER = TAGGED.with(flagOf(ANSWERED_BY), 1);

  /** Makes a tagged frame a routed one again, for a gateway. */
  static final List<Action> UNTAG =
      List.of(
          new Action.Push(BOTH_PARTS),
          set(ABOVE_NETWORK, GATEWAY_MAC >>> ABOVE_NETWORK.offset()),
          new Action.Pop(VouchedRole.BOTH_PARTS));

  private BalancerMacs() {}

  /** For a field that holds a MAC or an identity, with any pin. */
  static Match isBalancer(MatchField field) {
    return Match.ANY.with(field, BALANCER, ETH_DST.fullMask() & -(1L << PIN_BITS));
  }

  /** The bit {@link #PINNED} of a pin. */
  static Slice flagOf(Slice pin) {
    return pin.field().slice(pin.offset() + PIN_BITS - 1, 1);
  }

  static List<Rule> base() {
    List<Action> tag =
        List.of(
            set(ABOVE_NETWORK, TAGS >>> ABOVE_NETWORK.offset()),
            move(Register.PIN.slice(), ANSWERED_BY),
            move(Register.HAIRPIN.slice(), HAIRPIN));
    Action passed = Table.PASSED.call();
    return List.of(
        Table.TAG.rule(
            0,
            Match.ANY,
            tag,
            move(Register.NETWORK.lowBits(Packets.NETWORK_BITS), Packets.SOURCE_NETWORK)),
        Table.TAG.rule(1, Match.ANY.with(ETH_SRC, GATEWAY_MAC, ABOVE_NETWORK.mask()), tag),
        Table.TAG.rule(
            2,
            Match.ANY.with(ETH_DST, Packets.EXIT_MAC).with(VouchedRole.BOTH_PARTS, 1),
            tag,
            set(BOTH_PARTS, 1)),
        Table.PASSED.rule(5, TAGGED.and(Register.INBOUND.is(1)), set(ETH_SRC, GATEWAY_MAC), passed),
        // A port may have kept such a MAC from a release that allowed it.
        Table.PASSED.rule(
            5,
            TAGGED.and(Register.INBOUND.is(0)),
            set(ETH_SRC.slice(PREFIX.offset(), 1), 0),
            passed));
  }
}
