package dev.tern.pipeline;

import static dev.tern.openflow.Action.move;
import static dev.tern.openflow.Action.set;
import static dev.tern.pipeline.Register.ADDRESS;

import dev.tern.openflow.Action;
import dev.tern.openflow.Fragment;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import java.util.ArrayList;
import java.util.List;

/**
 * A router's answer to a ping. It is not tracked: each fragment is judged and turned round alone.
 */
final class Gateways {
  private static final int REPLY_TTL = 64;
  private static final Match ICMP = Packets.IP.with(MatchField.IP_PROTO, Packets.ICMP);

  private Gateways() {}

  static List<Rule> base() {
    Match later = ICMP.with(Fragment.LATER);
    return List.of(
        // A match cannot see a first fragment's ICMP type, but an action can.
        Table.GATEWAY.rule(
            ICMP,
            move(MatchField.ICMP_TYPE.all(), SecurityGroups.ICMP_TYPE),
            move(MatchField.ICMP_CODE.all(), SecurityGroups.ICMP_CODE),
            Table.PING.call()),
        Table.GATEWAY.rule(
            1,
            later,
            set(SecurityGroups.ICMP_TYPE, Packets.ECHO_REQUEST),
            set(SecurityGroups.ICMP_CODE, 0),
            Table.PING.call()),
        ping(1, later),
        ping(
            0,
            ICMP.with(SecurityGroups.ICMP_TYPE, Packets.ECHO_REQUEST),
            set(MatchField.ICMP_TYPE, Packets.ECHO_REPLY)),
        Table.ECHO.rule(
            ICMP.and(Register.ALLOWED.is(1)),
            move(MatchField.ETH_SRC, MatchField.ETH_DST),
            set(MatchField.ETH_SRC, Packets.GATEWAY_MAC),
            move(MatchField.IP_SRC, MatchField.IP_DST),
            ADDRESS.copyTo(MatchField.IP_SRC),
            set(MatchField.NW_TTL, REPLY_TTL),
            Action.IN_PORT));
  }

  private static Rule ping(int priority, Match match, Action... answer) {
    var actions = new ArrayList<Action>();
    // The router is in no network, so no port's groups can be taken for its own.
    actions.add(Register.NETWORK.set(0));
    actions.add(ADDRESS.copyFrom(MatchField.IP_DST));
    actions.add(Register.PROTOCOL.set(Packets.ICMP));
    actions.add(Table.GROUPS.call());
    actions.addAll(List.of(answer));
    actions.add(Table.ECHO.call());
    return new Rule(Table.PING.id(), priority, match, actions);
  }
}
