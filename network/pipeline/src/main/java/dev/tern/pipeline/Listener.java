package dev.tern.pipeline;

import static dev.tern.openflow.MatchField.ETH_DST;
import static dev.tern.pipeline.LinkMessages.NEIGHBOUR_ADVERTISEMENT;
import static dev.tern.pipeline.core.Packets.IP;
import static dev.tern.pipeline.core.Packets.IP6;
import static dev.tern.pipeline.core.Register.ADDRESS;

import dev.tern.model.AddressPair;
import dev.tern.model.Cidr;
import dev.tern.model.IpAddress;
import dev.tern.model.Port;
import dev.tern.openflow.Fragment;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.pipeline.core.Aliases;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Table;
import java.util.ArrayList;
import java.util.List;

/**
 * What a port with anti-spoofing may send besides, on a network with broadcast. Its link-local
 * address is the one that follows from its MAC, and is filtered as its other addresses are.
 */
record Listener(Port port, Port.Binding here, SubnetRecipe.Segment subnet) {
  private static final Match UDP = IP.with(MatchField.IP_PROTO, Packets.UDP);

  /** Above all else in {@link Table#FORWARD}. */
  private static final int LOADING_PRIORITY = 7;

  static int mostRules(Port port) {
    return port.link().broadcast() ? 4 + 4 * port.pairs().size() : 0;
  }

  static List<Rule> base() {
    return List.of(
        Switching.fromTunnel(Table.NEARBY, 2, IP6),
        Table.NEARBY.rule(1, Match.ANY.with(ETH_DST, Packets.GATEWAY_MAC)),
        loadingThePort(UDP.with(MatchField.UDP_DST, Packets.DHCP_CLIENT).with(Fragment.NO)),
        loadingThePort(UDP.with(Fragment.FIRST)));
  }

  /** A match cannot see a first fragment's ports, but an action can. */
  private static Rule loadingThePort(Match datagram) {
    return Table.FORWARD.rule(
        LOADING_PRIORITY,
        datagram.and(Register.PROTOCOL.is(0)),
        Register.PROTOCOL.set(Packets.UDP),
        Register.SERVICE_PORT.copyFrom(MatchField.UDP_DST),
        Table.FORWARD.call());
  }

  static Rule alias(Port port, int network) {
    return Aliases.of(network, IpAddress.ofMac(Cidr.LINK_LOCAL, port.mac()), port.ip());
  }

  List<Rule> rules() {
    var rules = new ArrayList<Rule>();
    if (!subnet.dhcp().on()) { // A guest may serve it.
      var ask = new ArrayList<>(AntiSpoofing.own(port, here, subnet.network()).actions());
      ask.set(ask.size() - 1, ADDRESS.copyFrom(MatchField.IP_DST));
      ask.addAll(Screening.SEND);
      Match first = IP.with(MatchField.IP_SRC, 0).with(MatchField.IP_DST, Packets.unsigned(-1));
      rules.add(Table.DHCP.rule(0, AntiSpoofing.from(port, here, port.mac()).and(first), ask));
    }
    // It hears guests' requests, and could answer each at the client's own MAC.
    Match answer =
        UDP.and(Register.PROTOCOL.is(Packets.UDP))
            .and(Register.SERVICE_PORT.is(Packets.DHCP_CLIENT));
    rules.add(Table.FORWARD.rule(4, answer.and(Register.SEAT.is(here.seat()))));
    IpAddress ip6 = port.ip6();
    if (ip6 == null) {
      return rules;
    }
    rules.add(nearby(Cidr.of(ip6), port.mac()));
    rules.add(linkLocal(port.mac()));
    for (AddressPair pair : port.pairs()) {
      if (pair.range().first().isV6()) {
        long mac = pair.mac() == 0 ? port.mac() : pair.mac();
        Rule admitted = AntiSpoofing.pair(port, here, subnet.network(), pair);
        Match about = Packets.within(NEIGHBOUR_ADVERTISEMENT, MatchField.ND_TARGET, pair.range());
        rules.add(nearby(pair.range(), mac));
        rules.add(linkLocal(mac));
        rules.add(Resolution.soliciting(here, pair.range()));
        rules.add(
            Table.DISCOVERY.rule(
                0, AntiSpoofing.from(port, here, mac).and(about), admitted.actions()));
      }
    }
    return rules.stream().distinct().toList();
  }

  private Rule linkLocal(long mac) {
    return nearby(Cidr.of(IpAddress.ofMac(Cidr.LINK_LOCAL, mac)), mac);
  }

  /** These may overlap, since none is routed, and so all have the same actions. */
  private Rule nearby(Cidr from, long mac) {
    return Table.NEARBY.rule(
        0,
        Packets.within(AntiSpoofing.from(port, here, mac).and(IP6), MatchField.IPV6_SRC, from),
        AntiSpoofing.own(port, here, subnet.network()).actions());
  }
}
