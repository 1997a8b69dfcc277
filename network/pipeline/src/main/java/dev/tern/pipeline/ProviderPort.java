package dev.tern.pipeline;

import static dev.tern.openflow.MatchField.ETH_DST;
import static dev.tern.openflow.MatchField.ETH_SRC;
import static dev.tern.pipeline.Segments.NO_PORT;
import static dev.tern.pipeline.core.Register.HUSHED;
import static dev.tern.pipeline.core.Register.NETWORK;
import static dev.tern.pipeline.core.Register.ROUTER;

import dev.tern.model.AddressPair;
import dev.tern.model.Cidr;
import dev.tern.model.IpAddress;
import dev.tern.model.PhysicalSegment;
import dev.tern.model.Port;
import dev.tern.openflow.Action;
import dev.tern.openflow.Bits;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.openflow.Slice;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Steps;
import dev.tern.pipeline.core.Table;
import dev.tern.pipeline.core.Twins;
import dev.tern.pipeline.core.VouchedRole;
import dev.tern.universal.SettledPort;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The rules by which a port's packets meet its physical segment. The ports of one network still
 * reach each other by the tunnel, and only what is for none of them goes to the segment. To the
 * filter, all that is there is the outside.
 *
 * <p>Every rule is the port's own, so no other switch needs one, and none has to be up to date.
 */
record ProviderPort(
    Port port, Port.Binding here, SubnetRecipe.Segment subnet, PhysicalSegment segment) {
  /**
   * The network of a packet that leaves: the outside, so that a SYN settles who its connection is
   * with. No machine could vouch for that later. No guest can address a frame there.
   */
  private static final long BEYOND = 0;

  /** The same, once it has been offered to this switch's outside addresses. */
  private static final long OFFERED = 1L << 31;

  /** Of a MAC. The filter writes its notes into the byte above them. */
  private static final int LOW_BITS = Packets.MULTICAST_BIT;

  private static final Slice FIRST_BYTE = ETH_DST.slice(LOW_BITS, Byte.SIZE);

  /** Free while a packet is switched. */
  private static final Slice KEPT_FIRST_BYTE = ROUTER.lowBits(Byte.SIZE);

  List<Rule> rules() {
    var rules = new ArrayList<>(leaving());
    rules.addAll(Segments.barred(own(), port.ip6() != null));
    Stream.concat(
            Stream.concat(Stream.of(IpAddress.v4(port.ip())), Stream.ofNullable(port.ip6()))
                .map(Cidr::of),
            port.pairs().stream().map(AddressPair::range))
        .distinct()
        .forEach(range -> rules.add(entering(range)));
    // The rules believe their own notes in the source MAC. A migrating port is on two switches.
    rules.add(
        Table.STRANGER.rule(
            own().and(NO_PORT).and(Register.INBOUND.is(1)),
            Action.set(ETH_SRC, Packets.GATEWAY_MAC),
            Table.LOCATE.call()));
    if (here.equals(port.migratingTo())) {
      rules.add(answeringOnArrival(Packets.TCP_SYN_ACK));
      if (port.ip6() != null) {
        rules.add(answeringOnArrival(Twins.twin(Packets.TCP_SYN_ACK)));
      }
    }
    if (subnet.dhcp().on()) { // A renewal is addressed to the physical router.
      rules.add(Table.FORWARD.rule(4, own().and(Dhcp.REQUEST), Table.LEASE.call()));
    }
    return rules;
  }

  /**
   * The filter knows the outside by {@link Packets#EXIT_MAC}. Meanwhile the true destination is
   * kept in the source MAC, since the tracker's fragments and the agent's packets lose the stack.
   */
  private List<Rule> leaving() {
    long mark = Segments.mark(segment);
    Match out = own().and(NETWORK.is(BEYOND)).with(ETH_DST, Packets.EXIT_MAC);
    List<Action> restore =
        List.of(
            Action.move(ETH_SRC.slice(0, LOW_BITS), ETH_DST.slice(0, LOW_BITS)),
            Action.move(KEPT_FIRST_BYTE, FIRST_BYTE),
            Action.set(ETH_SRC, port.mac()));
    Match toAnOutsideMac =
        out.with(KEPT_FIRST_BYTE, WayOut.OUTSIDE_MACS >>> LOW_BITS)
            .with(
                ETH_SRC.slice(Integer.SIZE, Byte.SIZE),
                WayOut.OUTSIDE_MACS >>> Integer.SIZE & 0xff);
    List<Action> offer =
        Steps.of(
            Segments.offer(mark),
            Register.choose(port, here),
            NETWORK.set(OFFERED),
            Table.TO_SEGMENT.call());
    return List.of(
        Table.READDRESS.rule(
            2,
            own().and(NO_PORT).and(Register.DIFFERENT.is(0)),
            Action.move(FIRST_BYTE, KEPT_FIRST_BYTE),
            Action.move(ETH_DST.slice(0, LOW_BITS), ETH_SRC.slice(0, LOW_BITS)),
            Action.set(ETH_DST, Packets.EXIT_MAC),
            NETWORK.set(BEYOND)),
        Table.LOCATE.rule(Switching.PORT_PRIORITY, out, HUSHED.set(0), Table.TO_SEGMENT.call()),
        Table.TO_SEGMENT.rule(0, out, restore, Segments.send(mark).toArray(Action[]::new)),
        Table.TO_SEGMENT.rule(1, toAnOutsideMac, restore, new Action.Clone(offer)),
        Table.TO_SEGMENT.rule(
            Segments.BARRED_PRIORITY + 1,
            own().and(NETWORK.is(OFFERED)).and(ROUTER.is(0)),
            Register.LABEL_MARK.set(mark),
            Table.TO_INTERFACE.call()));
  }

  /** A {@link Migration}'s destination has not stored the SYN, and no machine can vouch for it. */
  private Rule answeringOnArrival(Match synAck) {
    return Table.TO_SEGMENT.rule(
        Segments.BARRED_PRIORITY + 1,
        own().and(synAck).and(VouchedRole.UNPROVEN_REPLY.made()),
        VouchedRole.EITHER.make(),
        Table.TO_SEGMENT.call());
  }

  /** The zone is its priority, so an address that passes on never has two rules with one key. */
  private Rule entering(Cidr range) {
    Match toThePort = Register.LABEL_MARK.is(Segments.mark(segment)).with(ETH_DST, port.mac());
    var actions =
        new ArrayList<>(
            Segments.taking(
                Steps.of(
                    Segments.lookingUpTheSource(subnet.network()),
                    Register.choose(port, here),
                    Register.INBOUND.set(1),
                    Table.STRANGER.call())));
    if (range.equals(Cidr.of(IpAddress.v4(port.ip())))
        && here.equals(port.binding())
        && port.migratingTo() == null) {
      IpAddress ip6 = Objects.requireNonNullElse(port.ip6(), IpAddress.v6(0, 0));
      actions.add(SettledPort.note(Switching.mark(port), new Bits(ip6.high(), ip6.low())));
    }
    return Table.FROM_SEGMENT.rule(
        here.zone(),
        range.first().isV6()
            ? Packets.within(toThePort.and(Packets.IP6), MatchField.IPV6_DST, range)
            : Packets.within(toThePort.and(Packets.IP), MatchField.IP_DST, range),
        actions);
  }

  private Match own() {
    return Register.SEAT.is(here.seat());
  }
}
