package dev.tern.pipeline;

import static dev.tern.openflow.Action.move;
import static dev.tern.openflow.Action.set;
import static dev.tern.pipeline.core.Register.ADDRESS;

import dev.tern.openflow.Action;
import dev.tern.openflow.Fragment;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.pipeline.core.Aliases;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Table;
import java.util.List;
import java.util.stream.Stream;

/**
 * A router's answer to a ping. It is not tracked: each fragment is judged and turned round alone.
 *
 * @param later the fragments after the first. Those of IPv6 do not show their protocol
 */
record Gateways(
    Match ip,
    Match later,
    int icmp,
    MatchField type,
    MatchField code,
    int request,
    int reply,
    MatchField source,
    MatchField destination) {
  private static final int REPLY_TTL = 64;

  static List<Rule> base() {
    var ipv4 =
        new Gateways(
            Packets.IP,
            Packets.IP.with(MatchField.IP_PROTO, Packets.ICMP).with(Fragment.LATER),
            Packets.ICMP,
            MatchField.ICMP_TYPE,
            MatchField.ICMP_CODE,
            Packets.ECHO_REQUEST,
            Packets.ECHO_REPLY,
            MatchField.IP_SRC,
            MatchField.IP_DST);
    var ipv6 =
        new Gateways(
            Packets.IP6,
            Packets.IP6.with(Fragment.LATER),
            Packets.ICMP6,
            MatchField.ICMPV6_TYPE,
            MatchField.ICMPV6_CODE,
            Packets.ECHO_REQUEST6,
            Packets.ECHO_REPLY6,
            MatchField.IPV6_SRC,
            MatchField.IPV6_DST);
    return Stream.concat(
            ipv4.rules(ADDRESS.copyFrom(MatchField.IP_DST)), ipv6.rules(ADDRESS.set(Aliases.NONE)))
        .toList();
  }

  private Stream<Rule> rules(Action loadAddress) {
    Match first = ip.with(MatchField.IP_PROTO, icmp);
    // The router is in no network, so no port's groups can be taken for its own.
    List<Action> judge =
        List.of(
            Register.NETWORK.set(0), loadAddress, Register.PROTOCOL.set(icmp), Table.GROUPS.call());
    return Stream.of(
        // A match cannot see a first fragment's ICMP type, but an action can.
        Table.GATEWAY.rule(
            first,
            move(type.all(), SecurityGroups.ICMP_TYPE),
            move(code.all(), SecurityGroups.ICMP_CODE),
            Table.PING.call()),
        Table.GATEWAY.rule(
            1,
            later,
            set(SecurityGroups.ICMP_TYPE, request),
            set(SecurityGroups.ICMP_CODE, 0),
            Table.PING.call()),
        Table.PING.rule(1, later, judge, Table.ECHO.call()),
        Table.PING.rule(
            0,
            first.with(SecurityGroups.ICMP_TYPE, request),
            judge,
            set(type, reply),
            Table.ECHO.call()),
        Table.ECHO.rule(
            0,
            ip.and(Register.ALLOWED.is(1)),
            turnRound(Packets.GATEWAY_MAC, source, destination),
            Action.IN_PORT));
  }

  static List<Action> turnRound(long routersMac, MatchField source, MatchField destination) {
    return List.of(
        move(MatchField.ETH_SRC, MatchField.ETH_DST),
        set(MatchField.ETH_SRC, routersMac),
        new Action.Push(destination.all()),
        move(source, destination),
        new Action.Pop(source.all()),
        set(MatchField.NW_TTL, REPLY_TTL));
  }
}
