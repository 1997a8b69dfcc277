package dev.tern.pipeline;

import dev.tern.model.Cidr;
import dev.tern.model.Network;
import dev.tern.model.Port;
import dev.tern.model.Router;
import dev.tern.model.Subnet;
import dev.tern.openflow.Action;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.pipeline.core.Asking;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Table;
import dev.tern.universal.Lease;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * DHCP requests go to the agent, with the answer. A request may have any source IP, so a guest
 * whose subnet has moved is told so. Only broadcasts and frames for a gateway are tested for it,
 * since the switch caches a verdict for each value of a field that it reads.
 */
final class Dhcp {
  static final Match REQUEST =
      Packets.IP
          .with(MatchField.IP_PROTO, Packets.UDP)
          .with(MatchField.UDP_DST, Packets.DHCP_SERVER);

  private Dhcp() {}

  static List<Rule> base() {
    Match broadcast = REQUEST.with(MatchField.ETH_DST, Packets.BROADCAST);
    Action lease = Table.LEASE.call();
    return List.of(
        Table.ADMIT.rule(1, broadcast, lease),
        Table.ADMIT.rule(1, REQUEST.with(MatchField.ETH_DST, Packets.GATEWAY_MAC), lease),
        Table.FORWARD.rule(4, broadcast, lease),
        Table.GATEWAY.rule(REQUEST, lease),
        Table.LEASE.rule(
            Match.ANY,
            Register.ZONE.copyFrom(MatchField.IN_PORT.slice(0, Short.SIZE)),
            Table.QUIET.call(),
            Table.DHCP.call()),
        Table.DHCP.rule(1, Register.HUSHED.is(1)),
        Table.MTU.rule(Match.ANY, Register.MTU.set(Network.DEFAULT_MTU)));
  }

  static Rule lease(Port port, Port.Binding binding, SubnetRecipe.Segment subnet) {
    List<Lease.Route> routes = new ArrayList<>(0);
    for (Router.Route route : subnet.dhcp().hostRoutes()) {
      routes.add(
          new Lease.Route(
              route.destination().base(), route.destination().prefix(), route.nexthop().toInt()));
    }
    Subnet.Services services = subnet.services();
    List<Integer> dnsServers = subnet.dhcp().dnsServers();
    int serviceIp = services.ipOrDefault();
    if (services.any()
        && routes.stream()
            .noneMatch(route -> route.base() == serviceIp && route.prefix() == Integer.SIZE)) {
      Cidr reach = GuestServices.reach(services);
      routes.addFirst(
          new Lease.Route(reach.base(), reach.prefix(), 0)); // On the link, so it needs no router.
    }
    if (services.names()) {
      dnsServers = Stream.concat(Stream.of(serviceIp), dnsServers.stream()).distinct().toList();
    }
    var lease =
        new Lease(
            port.ip(),
            subnet.cidr().prefix(),
            subnet.gatewayIp(),
            subnet.routed() || port.segment() != null,
            dnsServers,
            routes,
            port.instance().hostname(),
            services.domain());
    return Table.DHCP.rule(
        AntiSpoofing.from(port, binding, port.mac()),
        Register.NETWORK.set(subnet.network()),
        Table.MTU.call(),
        Asking.handOver(lease.encode()));
  }

  static Rule mtu(Network network) {
    return Table.MTU.rule(1, Register.NETWORK.is(network.key()), Register.MTU.set(network.mtu()));
  }
}
