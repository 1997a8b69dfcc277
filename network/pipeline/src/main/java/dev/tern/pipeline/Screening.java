package dev.tern.pipeline;

import static dev.tern.openflow.MatchField.ETH_DST;
import static dev.tern.pipeline.core.Packets.IP;
import static dev.tern.pipeline.core.Packets.IP6;
import static dev.tern.pipeline.core.Register.ADDRESS;
import static dev.tern.pipeline.core.Register.NETWORK;

import dev.tern.model.Cidr;
import dev.tern.openflow.Action;
import dev.tern.openflow.Fragment;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.pipeline.core.Aliases;
import dev.tern.pipeline.core.Asking;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Steps;
import dev.tern.pipeline.core.Table;
import dev.tern.universal.Question;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Security groups for broadcasts and multicasts. Nothing answers from such an address, so each
 * packet is judged as a first one, by its headers, and no tracker remembers it. A later fragment
 * has no port, and so passes only by a rule that names none.
 */
final class Screening {
  /** In {@link Table#FORWARD}. DHCP and the VRRP of shared addresses come first. */
  private static final int PRIORITY = 3;

  /** For a packet whose sender is chosen. */
  static final List<Action> SEND =
      List.of(Action.set(ETH_DST, Packets.FLOOD_MAC), Table.SCREEN.call());

  private Screening() {}

  static List<Rule> base() {
    Match allowed = Register.ALLOWED.is(1);
    Match out = Register.INBOUND.is(0);
    Match whole = Match.ANY.with(Fragment.NO);
    var rules =
        new ArrayList<>(
            List.of(
                sending(Match.ANY, Floods.GROUPS),
                sending(Match.ANY, new Cidr(-1, Integer.SIZE)),
                Table.FORWARD.rule(
                    PRIORITY,
                    Packets.within(IP6.and(Floods.MULTICAST), MatchField.IPV6_DST, Cidr.MULTICAST6),
                    List.of(ADDRESS.set(Aliases.NONE)),
                    SEND.toArray(Action[]::new)),
                Table.SCREENED.rule(0, allowed.and(out), Floods.SEND),
                // Only an open port may serve DHCP.
                Table.SCREENED.rule(
                    1,
                    out.and(Register.PROTOCOL.is(Packets.UDP))
                        .and(Register.SERVICE_PORT.is(Packets.DHCP_CLIENT))),
                Table.SCREENED.rule(
                    allowed.and(Register.INBOUND.is(1)),
                    Table.DELIVER.call(),
                    Asking.count(Question.RECEIVED, ADDRESS.set(0))),
                Table.OFFER.rule(Match.ANY, Table.SCREENED.call()),
                screen(0, IP),
                screen(0, IP6),
                screen(
                    1,
                    IP.with(MatchField.IP_PROTO, Packets.UDP),
                    Register.SERVICE_PORT.copyFrom(MatchField.UDP_DST)),
                screen(
                    1,
                    IP6.with(MatchField.IP_PROTO, Packets.UDP),
                    Register.SERVICE_PORT.copyFrom(MatchField.UDP_DST)),
                icmp(
                    IP.with(MatchField.IP_PROTO, Packets.ICMP),
                    MatchField.ICMP_TYPE,
                    MatchField.ICMP_CODE),
                icmp(
                    IP6.with(MatchField.IP_PROTO, Packets.ICMP6),
                    MatchField.ICMPV6_TYPE,
                    MatchField.ICMPV6_CODE)));
    // An old port may have such a MAC, which its hearers would take for a balancer's note.
    Floods.reserved(MatchField.ETH_SRC)
        .forEach(own -> rules.add(Table.SCREENED.rule(3, out.and(own))));
    for (Match family : List.of(IP, IP6)) {
      Match filtered = family.and(Register.FILTERED.is(1));
      List<Action> judge =
          Steps.of(
              family.equals(IP)
                  ? List.of(ADDRESS.copyFrom(MatchField.IP_SRC))
                  : Aliases.onNetwork(MatchField.IPV6_SRC),
              Action.CT_CLEAR,
              Register.INGRESS.set(1),
              Table.SCREEN.call());
      // The visit only gives each port look-ups of its own. It may bring any tenant's fragments
      // along, and only a true copy keeps those from the actions for the next ports and switches.
      rules.add(
          Table.OFFER.rule(
              2,
              filtered.and(whole),
              new Action.Clone(List.of(Action.track(Register.ZONE.slice(), Table.HEARD.id())))));
      rules.add(Table.HEARD.rule(0, family.and(whole).and(Floods.MULTICAST), judge));
      rules.add(Table.OFFER.rule(1, filtered, judge));
    }
    return rules;
  }

  /** The last address of a subnet. */
  static Rule subnet(int network, Cidr cidr) {
    return sending(NETWORK.is(network), new Cidr(cidr.base() | ~cidr.mask(), Integer.SIZE));
  }

  private static Rule sending(Match where, Cidr to) {
    return Table.FORWARD.rule(
        PRIORITY,
        Packets.within(IP.and(Floods.MULTICAST).and(where), MatchField.IP_DST, to),
        List.of(ADDRESS.copyFrom(MatchField.IP_DST)),
        SEND.toArray(Action[]::new));
  }

  private static Rule icmp(Match match, MatchField type, MatchField code) {
    return screen(
        1,
        match,
        Action.move(type.all(), SecurityGroups.ICMP_TYPE),
        Action.move(code.all(), SecurityGroups.ICMP_CODE));
  }

  private static Rule screen(int priority, Match match, Action... loadService) {
    return Table.SCREEN.rule(
        priority,
        match,
        Stream.concat(Stream.of(Register.SERVICE_PORT.set(0)), Stream.of(loadService)).toList(),
        Register.PROTOCOL.copyFrom(MatchField.IP_PROTO),
        Table.GROUPS.call(),
        Table.SCREENED.call());
  }
}
