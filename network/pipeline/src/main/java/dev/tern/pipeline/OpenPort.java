package dev.tern.pipeline;

import static dev.tern.openflow.MatchField.ETH_DST;
import static dev.tern.openflow.MatchField.ETH_SRC;
import static dev.tern.pipeline.LinkMessages.NEIGHBOUR_SOLICITATION;
import static dev.tern.pipeline.core.Packets.IP6;
import static dev.tern.pipeline.core.Register.NETWORK;

import dev.tern.model.AddressPair;
import dev.tern.model.Cidr;
import dev.tern.model.IpAddress;
import dev.tern.model.Port;
import dev.tern.openflow.Action;
import dev.tern.openflow.Bits;
import dev.tern.openflow.Match;
import dev.tern.openflow.Rule;
import dev.tern.pipeline.core.Asking;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Table;
import dev.tern.universal.Lease6;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A port with no anti-spoofing. From its own MAC it is an unfiltered appliance for every address.
 * What has any other MAC at its end is not tracked, since all such ports get a copy.
 */
record OpenPort(Port port, Port.Binding here, int network) {
  static final int MOST_RULES = 10;

  private static final Cidr ALL6 = new Cidr(IpAddress.v6(0, 0), 0);

  private static final List<AddressPair> EVERY_ADDRESS =
      Stream.of(new Cidr(0, 0), ALL6)
          .map(all -> new AddressPair(all, 0, AddressPair.NO_SLOT))
          .toList();

  /** The port as its rules see it. */
  static Port asAppliance(Port port) {
    return port.link().open() ? port.with(EVERY_ADDRESS, port.migratingTo(), port.sources()) : port;
  }

  static List<Rule> base() {
    var rules = new ArrayList<Rule>();
    rules.add(Table.UNGUARDED.rule(Match.ANY, Register.UNTRACKED.set(1), Table.FORWARD.call()));
    rules.add(Table.UNGUARDED.rule(1, Match.ANY.with(ETH_SRC.slice(Packets.MULTICAST_BIT, 1), 1)));
    Floods.reserved(ETH_SRC).forEach(own -> rules.add(Table.UNGUARDED.rule(1, own)));
    return rules;
  }

  /**
   * It may send IPv6 though its subnet has none. No packet meets this rule, whose table gives every
   * switch of the span the base rules for that.
   */
  static Rule usingIpv6(Port port, int network) {
    return Table.SUBNET6.rule(Packets.ARP.and(Switching.to(network, port.mac())));
  }

  /** Hands it a frame for a MAC that no port has. */
  static Action arrival(Port port, Port.Binding here) {
    var steps = new ArrayList<>(Switching.arrival(port, here));
    steps.add(steps.size() - 1, Register.UNTRACKED.set(1));
    return new Action.Clone(steps);
  }

  List<Rule> rules() {
    Match from = AntiSpoofing.from(port, here);
    Match own = Register.SEAT.is(here.seat());
    var admit =
        new ArrayList<>(AntiSpoofing.pair(port, here, network, EVERY_ADDRESS.getFirst()).actions());
    admit.set(admit.size() - 1, Table.UNGUARDED.call());
    Match dhcp = own.and(Dhcp.REQUEST).with(ETH_DST, Packets.BROADCAST);
    return List.of(
        Table.ADMIT.rule(AntiSpoofing.PAIR_PRIORITY, from, admit),
        Table.ADMIT6.rule(AntiSpoofing.PAIR_PRIORITY, from.and(IP6), admit),
        Table.NEARBY.rule(0, from, admit),
        Table.DISCOVERY.rule(0, from, admit),
        Table.UNGUARDED.rule(2, own.with(ETH_SRC, port.mac()), Table.FORWARD.call()),
        // Any guest may serve DHCP, and any may be the client of one that does.
        Table.SCREENED.rule(2, own.and(Register.INBOUND.is(0)), Floods.SEND),
        Table.FORWARD.rule(
            5,
            dhcp,
            List.of(new Action.Clone(List.of(Table.LEASE.call()))),
            Screening.SEND.toArray(Action[]::new)),
        Resolution.soliciting(here, ALL6),
        Resolution.posing(here),
        solicitations(from));
  }

  /** Other MACs than its own are told of no router or address. */
  private Rule solicitations(Match from) {
    var none =
        new Lease6(new Bits(0, 0), /* advertised= */ false, /* routed= */ false, /* sole= */ false);
    return Table.LINK.rule(
        LinkMessages.PORT_PRIORITY,
        from.and(NEIGHBOUR_SOLICITATION),
        NETWORK.set(network),
        Register.SEAT.set(here.seat()),
        Table.TARGET.call(),
        Asking.handOver(none.encode()));
  }
}
