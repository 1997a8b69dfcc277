package dev.tern.pipeline;

import dev.tern.model.AddressPair;
import dev.tern.model.Cidr;
import dev.tern.model.IpAddress;
import dev.tern.model.Port;
import dev.tern.model.Subnet;
import dev.tern.openflow.Action;
import dev.tern.openflow.Bits;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.pipeline.core.Aliases;
import dev.tern.pipeline.core.Asking;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Table;
import dev.tern.universal.Lease6;
import dev.tern.universal.Question;
import java.util.List;
import java.util.stream.Stream;

/**
 * What IPv6 says on a link: solicitations of routers and of neighbours, and DHCPv6. They go to the
 * agent with the answer, from any source address. Rules cannot make an advertisement on the
 * kernel's datapath.
 */
final class LinkMessages {
  /** In {@link Table#ADMIT6}, above the rules that drop all else of the link. */
  static final int PRIORITY = AntiSpoofing.PRIORITY + 3;

  static final Match NEIGHBOUR_SOLICITATION = message(Packets.NEIGHBOUR_SOLICITATION);
  static final Match NEIGHBOUR_ADVERTISEMENT = message(Packets.NEIGHBOUR_ADVERTISEMENT);
  private static final Match ROUTER_SOLICITATION = message(133);
  private static final Match DHCP_REQUEST =
      Packets.exactly(Packets.IP6, MatchField.IPV6_DST, IpAddress.v6(0xff02L << 48, 0x1_0002))
          .with(MatchField.IP_PROTO, Packets.UDP)
          .with(MatchField.UDP_DST, 547);

  /** In {@link Table#LINK}. What comes through an uplink is below. */
  static final int PORT_PRIORITY = 2;

  private LinkMessages() {}

  private static Match message(int type) {
    return Packets.icmp6(type)
        .with(MatchField.ICMPV6_CODE, 0)
        .with(MatchField.NW_TTL, Packets.ON_LINK_TTL);
  }

  static List<Rule> base() {
    return List.of(
        entrance(ROUTER_SOLICITATION),
        entrance(NEIGHBOUR_SOLICITATION, Table.SEGMENT_LINK.call()),
        entrance(DHCP_REQUEST),
        Table.LINK.rule(PORT_PRIORITY + 2, Register.HUSHED.is(1)),
        Table.TARGET.rule(
            0,
            NEIGHBOUR_SOLICITATION,
            Aliases.onNetwork(MatchField.ND_TARGET),
            Table.ADDRESSES.call(),
            Table.UNANSWERED.call()),
        ownRouter(1, Match.ANY));
  }

  /** Answers for the link-local address of Tern's routers. */
  static Rule ownRouter(int priority, Match asker) {
    return Table.TARGET.rule(
        priority,
        Packets.exactly(
            NEIGHBOUR_SOLICITATION.and(asker),
            MatchField.ND_TARGET,
            Cidr.LINK_LOCAL.host(Subnet.GATEWAY_ID)),
        Register.IDENTITY.set(Packets.GATEWAY_MAC));
  }

  private static Rule entrance(Match match, Action... first) {
    return Table.ADMIT6.rule(
        PRIORITY,
        match,
        List.of(first),
        Register.ZONE.copyFrom(MatchField.IN_PORT.slice(0, Short.SIZE)),
        Register.QUESTION.set(Question.SOLICITED.code()),
        Table.QUIET.call(),
        Table.LINK.call());
  }

  /** One rule for each MAC that the port may send IPv6 from. */
  static List<Rule> leases(
      Port port, IpAddress ip, Port.Binding binding, SubnetRecipe.Segment subnet) {
    List<AddressPair> pairs =
        port.pairs().stream().filter(pair -> pair.range().first().isV6()).toList();
    IpAddress router =
        port.segment() == null || subnet.routed() ? null : port.segment().linkLocalRouter();
    var lease =
        new Lease6(
            new Bits(ip.high(), ip.low()),
            subnet.dhcp().on(),
            subnet.routed() || router != null,
            pairs.isEmpty(),
            router == null ? null : new Bits(router.high(), router.low()));
    Action network = Register.NETWORK.set(subnet.network());
    List<Action> first =
        port.segment() == null && !port.link().listens()
            ? List.of(network)
            : List.of(network, Register.SEAT.set(binding.seat()));
    // An open port has a rule for all other MACs.
    int priority = PORT_PRIORITY + (port.link().open() ? 1 : 0);
    return Stream.concat(Stream.of(port.mac()), pairs.stream().map(AddressPair::mac))
        .filter(mac -> mac != 0)
        .distinct()
        .map(
            mac ->
                Table.LINK.rule(
                    priority,
                    AntiSpoofing.from(port, binding, mac),
                    first,
                    Table.MTU.call(),
                    Table.TARGET.call(),
                    Asking.handOver(lease.encode())))
        .toList();
  }
}
