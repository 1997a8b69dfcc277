package dev.tern.pipeline;

import static dev.tern.pipeline.core.Packets.IP;
import static dev.tern.pipeline.core.Register.ADDRESS;
import static dev.tern.pipeline.core.Register.DIFFERENT;
import static dev.tern.pipeline.core.Register.IDENTITY;
import static dev.tern.pipeline.core.Register.INBOUND;
import static dev.tern.pipeline.core.Register.INGRESS;
import static dev.tern.pipeline.core.Register.LEAVING;
import static dev.tern.pipeline.core.Register.LEFT;
import static dev.tern.pipeline.core.Register.LOOKING;
import static dev.tern.pipeline.core.Register.SURE;
import static dev.tern.pipeline.core.Register.UNKNOWN;
import static dev.tern.pipeline.core.Tracking.LABELLED_MAC;

import dev.tern.model.AddressPair;
import dev.tern.model.Cidr;
import dev.tern.model.Port;
import dev.tern.openflow.Action;
import dev.tern.openflow.CtState;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.openflow.Slice;
import dev.tern.pipeline.core.Aliases;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Steps;
import dev.tern.pipeline.core.Table;
import dev.tern.pipeline.core.Tracking;
import dev.tern.pipeline.core.VouchedRole;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Who has an address that ports only list among their pairs. Its connections must survive a move
 * between those ports, and yet pass to no guest that came later. So it is known by the port with
 * the highest {@link Port#tenure}: while that stays the same, no holder is newer than the
 * connection.
 *
 * <p>A rule's priority picks that port, so the input controllers keep a tenant's tenures within one
 * round. All IPv6 ranges of a network count as one address, their alias.
 */
final class PairHolders {
  /** Stands in the label for an address that no port has. {@link WaysBack} has its low bits. */
  private static final long NOBODY = Packets.GATEWAY_MAC | 0x04_0000;

  /** Keeps a port's identities far from those that it had in the last rounds. */
  private static final int ROUND_STRIDE = 0x3c6f;

  static final Slice HOLDER = IDENTITY.bits(MatchField.ETH_SRC.bits(), Short.SIZE);
  private static final Action ADD_HOLDER = Table.TENURE.call();
  static final List<Action> AS_NOBODY = List.of(IDENTITY.set(NOBODY), ADD_HOLDER);

  static final Match WITH_NOBODY =
      Match.ANY.with(MatchField.CT_LABEL.slice(Short.SIZE, Integer.SIZE), NOBODY >>> Short.SIZE);

  private PairHolders() {}

  static List<Rule> base() {
    return Stream.of(atAPort(), atAGateway(), throughARouter()).flatMap(List::stream).toList();
  }

  /**
   * No port has an address behind an appliance. Having heard from it still makes a switch sure, for
   * as long as no port gets that address.
   */
  private static List<Rule> atAPort() {
    Match nameless = IDENTITY.is(0);
    Match again = nameless.and(WITH_NOBODY);
    List<Action> compare =
        Steps.of(
            AS_NOBODY,
            LEFT.copyFrom(IDENTITY),
            IDENTITY.set(0),
            SURE.set(1),
            Action.set(Register.RIGHT.lowBits(Short.SIZE), 0),
            Table.COMPARE.call(),
            Table.OTHER_WAY.call());
    Match ours = WITH_NOBODY.and(UNKNOWN.is(0)).and(INGRESS.is(0)).and(SURE.is(1));
    return List.of(
        Table.VERDICT.rule(
            4,
            nameless.and(INBOUND.is(1)).and(Register.ALLOWED.is(1)).and(Register.STORE.is(1)),
            Steps.of(List.of(Table.WAY_BACK.call()), ADD_HOLDER),
            Table.VERDICT.call()),
        // What came through an appliance may be answered through the gateway.
        Table.REMOTE.rule(3, again.with(MatchField.ETH_DST, Packets.EXIT_MAC), SURE.set(1)),
        Table.REMOTE.rule(
            2,
            again.and(INBOUND.is(1)),
            compare,
            UNKNOWN.copyFrom(DIFFERENT),
            Table.SAME_WAY.call()),
        Table.REMOTE.rule(2, again.and(INBOUND.is(0)), compare),
        Table.REMOTE.rule(1, WITH_NOBODY),
        // The opener calls the new holder, whose fragments could not teach the entry.
        Table.ROLE.rule(
            6,
            ours.and(INBOUND.is(0)).and(DIFFERENT.is(1)),
            AS_NOBODY,
            Register.STORE.set(1),
            VouchedRole.OPENER.make(),
            Table.JUDGE.call(),
            Table.VERDICT.call()));
  }

  /** The zone of a shared address's floating IP outlives its holders. */
  private static List<Rule> atAGateway() {
    Match shared = IP.and(SharedAddresses.isShared(LABELLED_MAC)).withCtState(CtState.TRACKED, 0);
    Match unproven = shared.and(LEAVING.is(1)).and(VouchedRole.UNPROVEN_REPLY.made());
    Action[] compare = {
      LEFT.copyFrom(IDENTITY),
      Register.RIGHT.copyFrom(Tracking.LABEL),
      DIFFERENT.set(0),
      Table.COMPARE.call()
    };
    return List.of(
        behind(),
        Table.FORMER.rule(
            0,
            shared.and(Register.TRANSLATING.is(1)).and(LOOKING.is(0)).and(VouchedRole.REPLY.made()),
            List.of(compare),
            Table.SUCCESSOR.call()),
        Table.SUCCESSOR.rule(DIFFERENT.is(1), DIFFERENT.set(0), VouchedRole.EITHER.make()),
        Table.TRANSLATED.rule(
            5, unproven.and(SURE.is(0)), List.of(compare), SURE.set(1), Table.TRANSLATED.call()),
        Table.TRANSLATED.rule(5, unproven.and(SURE.is(1)).and(DIFFERENT.is(1))));
  }

  /** The guest that opened a flow may still be there, though the holders have changed since. */
  private static List<Rule> throughARouter() {
    List<Rule> rules = new ArrayList<>();
    for (Match pair :
        List.of(
            SharedAddresses.isShared(LABELLED_MAC),
            Match.ANY.with(LABELLED_MAC, Packets.GATEWAY_MAC))) {
      for (int protocol : List.of(Packets.ICMP, Packets.TCP, Packets.UDP)) {
        rules.add(
            Table.SENDER.rule(
                1,
                IP.and(pair).and(DIFFERENT.is(1)).with(MatchField.IP_PROTO, protocol),
                VouchedRole.UNPROVEN_REPLY.make(),
                Table.ROUTE.call()));
      }
    }
    return rules;
  }

  /** The holders are on the network to which the router would send a packet for the address. */
  private static Rule behind() {
    List<Action> find =
        Steps.keeping(
            List.of(
                ADDRESS.copyTo(MatchField.IP_DST),
                LOOKING.set(1),
                Table.ROUTE.call(),
                LOOKING.set(0)),
            MatchField.IP_DST.all(),
            IDENTITY.slice(),
            ADDRESS.slice());
    return Table.BEHIND.rule(
        0,
        IP.and(IDENTITY.is(Packets.GATEWAY_MAC)),
        Steps.keeping(Steps.of(find, ADD_HOLDER), Register.NETWORK.slice()));
  }

  /** Loads who came to the address last, if no port has it. */
  static Action[] load(Slice into) {
    return Steps.keeping(Steps.of(AS_NOBODY, Action.move(HOLDER, into)), IDENTITY.slice())
        .toArray(Action[]::new);
  }

  /**
   * The port's rule for a shared address. Among ports with no tenure the first slot wins, and only
   * a gateway tells them apart.
   */
  static Rule sharing(Port port, int network, AddressPair pair, long mac) {
    int tenure = port.tenure();
    // A network's key leaves these bits clear, so the slot can keep apart rules with one priority.
    long unmatched = round(port) == 0 ? 0 : (pair.slot() + 1L) << Packets.NETWORK_BITS;
    Slice key = Register.NETWORK.slice();
    Action identity =
        tenure == 0 ? AddressBook.identify(port, mac) : AddressBook.identify(holder(port), mac);
    return Table.SHARED.rule(
        AddressPair.SLOTS + (tenure == 0 ? -1 - pair.slot() : rank(port)),
        ADDRESS
            .is(Packets.unsigned(pair.range().base()))
            .with(key.field(), network, key.mask() & ~unmatched),
        UnfilteredFragments.towards(
            port, identity, (tenure == 0 ? Table.HOLDER : Table.FORMER).call()));
  }

  /** A port whose tenure is from before feature level 9 has no number, and gets a hash. */
  private static int holder(Port port) {
    if (port.holder() != 0) {
      return port.holder();
    }
    long spread = (long) port.key() * AddressBook.STRIDE + (long) round(port) * ROUND_STRIDE;
    return (int) ((spread + rank(port)) % Port.HOLDERS + 1);
  }

  private static int round(Port port) {
    return port.tenure() / Port.TENURES_IN_A_ROUND;
  }

  private static int rank(Port port) {
    return port.tenure() % Port.TENURES_IN_A_ROUND;
  }

  /** Its rules for its other pairs. */
  static Stream<Rule> of(Port port, int network, List<AddressPair> shared) {
    int tenure = port.tenure();
    // These bits are clear. Matching some keeps apart the keys of two rules with one priority.
    Match own = Register.NETWORK.is(network).with(HOLDER.field(), 0, HOLDER.place(round(port)));
    return port.pairs().stream()
        .map(AddressPair::range)
        .filter(
            range -> tenure != 0 && shared.stream().noneMatch(each -> each.range().equals(range)))
        .map(range -> range.first().isV6() ? new Cidr((int) Aliases.NONE, Integer.SIZE) : range)
        .distinct()
        .map(
            range ->
                Table.TENURE.rule(
                    rank(port),
                    Packets.within(own, ADDRESS.slice().field(), range),
                    Action.set(HOLDER, holder(port))));
  }
}
