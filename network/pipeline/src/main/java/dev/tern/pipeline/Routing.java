package dev.tern.pipeline;

import static dev.tern.openflow.Action.move;
import static dev.tern.openflow.Action.set;
import static dev.tern.pipeline.core.Packets.GATEWAY_MAC;
import static dev.tern.pipeline.core.Packets.IP;
import static dev.tern.pipeline.core.Packets.NETWORK_BITS;
import static dev.tern.pipeline.core.Packets.SOURCE_NETWORK;
import static dev.tern.pipeline.core.Packets.unsigned;
import static dev.tern.pipeline.core.Packets.within;

import dev.tern.model.Cidr;
import dev.tern.model.Router;
import dev.tern.model.Subnet;
import dev.tern.openflow.Action;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.openflow.Slice;
import dev.tern.pipeline.core.Aliases;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Table;
import java.util.List;

/**
 * Distributed routing, done on the sender's switch. No rule here mentions a port, and a static
 * route mentions no subnet: next hops are resolved as the packet passes.
 *
 * <p>Until it is delivered, a routed packet carries its source network's key in the low half of its
 * source MAC. The receiver needs it to tell which port sent the packet.
 */
final class Routing {
  private static final int GATEWAY_PRIORITY = 100;
  private static final int GATEWAY_PRIORITY6 = 300;

  /** Of a subnet. */
  static final int MOST_SHARED6 = 4;

  private static final Slice NETWORK = Register.NETWORK.lowBits(NETWORK_BITS);

  /** A next hop that is no port keeps the MAC that is loaded. */
  static final List<Action> TO_NEXT_HOP =
      List.of(
          Register.LEFT.set(0),
          Register.RIGHT.set(0),
          Register.LEFT.copyFrom(Register.MTU),
          Table.MTU.call(),
          Register.RIGHT.copyFrom(Register.MTU),
          Table.NARROWER.call(),
          Table.ADDRESSES.call(),
          Register.MAC.copyTo(MatchField.ETH_DST),
          Table.FILTER.call());

  private Routing() {}

  static List<Rule> base() {
    return List.of(
        Table.FORWARD.rule(3, Match.ANY.with(MatchField.ETH_DST, GATEWAY_MAC), Table.ROUTER.call()),
        Table.HOP6.rule(
            Match.ANY,
            new Action.Push(NETWORK),
            Register.ADDRESS.set(Aliases.NONE),
            Table.SUBNET6.call(),
            new Action.Pop(NETWORK),
            Table.HOP.call()),
        Table.HOP.rule(1, IP.with(MatchField.NW_TTL, 0)),
        Table.HOP.rule(1, IP.with(MatchField.NW_TTL, 1)),
        Table.HOP.rule(
            IP,
            Action.DEC_TTL,
            set(MatchField.ETH_SRC, GATEWAY_MAC),
            move(NETWORK, SOURCE_NETWORK),
            Table.MTU.call(),
            Table.NEXT_HOP.call()),
        Table.REWRITE.rule(0, Match.ANY, TO_NEXT_HOP),
        Table.ARRIVE.rule(
            1,
            Match.ANY.with(
                MatchField.ETH_SRC,
                GATEWAY_MAC,
                MatchField.ETH_SRC.fullMask() & ~SOURCE_NETWORK.mask()),
            Register.toSourceNetwork(),
            set(MatchField.ETH_SRC, GATEWAY_MAC),
            Table.FILTER.call()));
  }

  /** The rules that attach a subnet to its router. */
  static List<Rule> attachment(Subnet subnet) {
    Cidr cidr = subnet.cidr();
    Match router = Register.ROUTER.is(subnet.router());
    return List.of(
        Table.ROUTER.rule(
            within(Register.NETWORK.is(subnet.network()), Register.ADDRESS.slice().field(), cidr),
            Register.ROUTER.set(subnet.router()),
            Table.ROUTE.call()),
        Table.ROUTE.rule(
            GATEWAY_PRIORITY,
            IP.and(router).with(MatchField.IP_DST, unsigned(subnet.gatewayIp())),
            Table.GATEWAY.call()),
        Table.ROUTE.rule(
            priority(cidr) + 1,
            within(IP.and(router), MatchField.IP_DST, cidr),
            Register.ADDRESS.copyFrom(MatchField.IP_DST),
            Table.HOP.call()),
        Table.NEXT_HOP.rule(
            0,
            within(router, Register.ADDRESS.slice().field(), cidr),
            ProviderRouter.unlessAPort(subnet),
            Register.NETWORK.set(subnet.network()),
            Table.REWRITE.call()),
        AddressBook.gateway(subnet),
        Translations.inside(subnet));
  }

  /** Those that its IPv6 prefix needs besides. */
  static List<Rule> attachment6(Subnet subnet, Cidr prefix) {
    Match router = Packets.IP6.and(Register.ROUTER.is(subnet.router()));
    Cidr gateway = Subnet.gatewayOf(prefix);
    return List.of(
        Table.ROUTE.rule(
            GATEWAY_PRIORITY6, within(router, MatchField.IPV6_DST, gateway), Table.GATEWAY.call()),
        Table.ROUTE.rule(
            priority(prefix) + 1,
            within(router, MatchField.IPV6_DST, prefix),
            Aliases.load(MatchField.IPV6_DST),
            Table.HOP6.call()),
        Aliases.subnet(subnet, prefix),
        Aliases.of(subnet.network(), gateway, subnet.gatewayIp()));
  }

  static Rule route(Router router, Router.Route route) {
    if (route.nexthop().isV6()) {
      return Table.ROUTE.rule(
          priority(route.destination()),
          within(
              Packets.IP6.and(Register.ROUTER.is(router.key())),
              MatchField.IPV6_DST,
              route.destination()),
          Aliases.load(route.nexthop()),
          Table.HOP6.call());
    }
    return Table.ROUTE.rule(
        priority(route.destination()),
        within(IP.and(Register.ROUTER.is(router.key())), MatchField.IP_DST, route.destination()),
        Register.ADDRESS.set(unsigned(route.nexthop().toInt())),
        Table.HOP.call());
  }

  /**
   * Longer prefixes first, with room for a subnet to beat a static route of its own length. The way
   * out is last.
   */
  private static int priority(Cidr destination) {
    return 2 * destination.prefix() + 1;
  }
}
