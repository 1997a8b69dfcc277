package dev.tern.pipeline.balancer;

import static dev.tern.openflow.Action.move;
import static dev.tern.pipeline.balancer.Draws.SLOT;

import dev.tern.model.IpAddress;
import dev.tern.model.LoadBalancer.Member;
import dev.tern.openflow.Action;
import dev.tern.openflow.Match;
import dev.tern.openflow.Rule;
import dev.tern.openflow.Slice;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Table;
import dev.tern.universal.Balanced;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes TCP's {@link Draws} even, though they read few bits of the client, and so cache few flows.
 *
 * <p>Each client has a number, and all numbers are equally common. Its first try among the lowest
 * 2, 4, 8 and so on slots is not the hashed slot, but the one that the number ends in. A client's
 * order of slots still does not depend on the members. Members take the lowest free slots, so most
 * clients get one at their first real try, and a small balancer makes that try before it reads any
 * further bits.
 */
final class FirstTries {
  /** The end of a number. It depends on so many bits of the port, and on the address. */
  private static final int NEAR_BITS = 4;

  /**
   * What each bit of the port flips in the number: Pascal's triangle modulo 2. Any k neighbours
   * among these give each ending of k bits once, so ports that rise in steps are spread too.
   */
  private static final int[] FLIPS = {0b0001, 0b0011, 0b0101, 0b1111};

  private static final Slice NUMBER = Register.LEFT.lowBits(SLOT.bits());

  /** No slot with fewer bits than this has been tried. */
  private static final Slice LOWEST = Register.LEFT.bits(SLOT.bits(), 3);

  private FirstTries() {}

  static List<Rule> base() {
    List<Rule> rules = new ArrayList<>(numbers());
    Action member = Table.MEMBER.call();
    Action[] first = {Table.SPREAD.call(), Register.PIN.set(0), Table.TRY.call()};
    for (IpAddress.Family family : IpAddress.Family.values()) {
      var tcp = new Carrier(family, Packets.TCP);
      rules.add(Table.FIRST_TRY.rule(0, tcp.whole(), Draws.loadClient(tcp, NEAR_BITS), first));
    }
    rules.add(
        Table.FIRST_TRY.rule(
            1, Register.BY_AGENT.is(1).and(Register.PROTOCOL.is(Packets.TCP)), first));
    rules.add(Table.TRY.rule(Match.ANY, member));
    for (int bits = 0; bits <= SLOT.bits(); bits++) {
      List<Action> own =
          bits == 0 ? List.of() : List.of(move(Draws.low(NUMBER, bits), Draws.low(SLOT, bits)));
      rules.add(
          Table.TRY.rule(1, within(bits).with(LOWEST, bits + 1), own, Table.TRIED.call(), member));
      rules.add(Table.TRIED.rule(SLOT.bits() - bits, within(bits), Action.set(LOWEST, bits)));
    }
    return rules;
  }

  private static Match within(int bits) {
    return bits == SLOT.bits()
        ? Match.ANY
        : Match.ANY.with(SLOT.field().slice(SLOT.offset() + bits, SLOT.bits() - bits), 0);
  }

  private static List<Rule> numbers() {
    int addressBits = Draws.addressBits(Packets.TCP);
    List<Rule> rules = new ArrayList<>();
    for (int port = 0; port < 1 << NEAR_BITS; port++) {
      int flipped = 0;
      for (int bit = 0; bit < NEAR_BITS; bit++) {
        flipped ^= (port >> bit & 1) * FLIPS[bit];
      }
      for (int address = 0; address < 1 << addressBits; address++) {
        rules.add(
            Table.SPREAD.rule(
                Match.ANY
                    .with(Draws.low(Balanced.CLIENT_PORT, NEAR_BITS), port)
                    .with(Draws.low(Balanced.CLIENT_ADDRESS, addressBits), address),
                Action.set(NUMBER, flipped ^ address)));
      }
    }
    return rules;
  }

  /** The early try, if these members are all in slots that the end of a number can name. */
  static List<Action> among(List<Member> drawn) {
    int highest = drawn.stream().mapToInt(Member::slot).max().orElseThrow();
    int bits = Integer.SIZE - Integer.numberOfLeadingZeros(highest);
    return bits > NEAR_BITS
        ? List.of()
        : List.of(Action.set(LOWEST, bits + 1), Table.FIRST_TRY.call());
  }

  /** For when all of the client is loaded. UDP reads enough bits to be even by hashing alone. */
  static Action[] beginRounds(int protocol) {
    int far = NUMBER.bits() - NEAR_BITS;
    Slice port = Balanced.CLIENT_PORT;
    return protocol == Packets.TCP
        ? new Action[] {
          Table.SPREAD.call(),
          move(
              port.field().slice(port.offset() + NEAR_BITS, far),
              Register.LEFT.bits(NEAR_BITS, far)),
          Action.set(LOWEST, SLOT.bits() + 1)
        }
        : new Action[] {Action.set(LOWEST, 0)};
  }
}
