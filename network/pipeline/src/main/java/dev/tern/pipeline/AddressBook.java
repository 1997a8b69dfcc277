package dev.tern.pipeline;

import static dev.tern.openflow.Action.move;
import static dev.tern.openflow.Action.set;

import dev.tern.model.Port;
import dev.tern.model.Subnet;
import dev.tern.openflow.Action;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import java.util.ArrayList;
import java.util.List;

/**
 * Who has an address, and the ARP replies made from that. One rule for each port serves ARP,
 * routing and remote security groups: it loads the MAC, and offers each of the port's groups to the
 * allow rules, which match nothing unless a port is being filtered.
 */
final class AddressBook {
  private static final int ARP_REPLY = 2;

  private AddressBook() {}

  static List<Rule> base() {
    return List.of(
        Table.ARP.rule(
            Packets.ARP,
            Register.ADDRESS.copyFrom(MatchField.ARP_TPA),
            Table.ADDRESSES.call(),
            Table.ARP_REPLY.call()),
        Table.ARP_REPLY.rule(1, Register.MAC.is(0)),
        Table.ARP_REPLY.rule(
            Packets.ARP,
            move(MatchField.ETH_SRC, MatchField.ETH_DST),
            Register.MAC.copyTo(MatchField.ETH_SRC),
            set(MatchField.ARP_OP, ARP_REPLY),
            move(MatchField.ARP_SHA, MatchField.ARP_THA),
            move(MatchField.ARP_SPA, MatchField.ARP_TPA),
            Register.MAC.copyTo(MatchField.ARP_SHA),
            Register.ADDRESS.copyTo(MatchField.ARP_SPA),
            Action.IN_PORT));
  }

  static Rule port(Port port, int network) {
    List<Action> actions = new ArrayList<>(1 + 2 * port.securityGroups().size());
    actions.add(Register.IDENTITY.set((long) port.key() << MatchField.ETH_SRC.bits() | port.mac()));
    for (int group : port.securityGroups()) {
      actions.add(Register.REMOTE_GROUP.set(group));
      actions.add(Table.ALLOW.call());
    }
    return new Rule(Table.ADDRESSES.id(), 0, address(network, port.ip()), actions);
  }

  static Rule gateway(Subnet subnet) {
    return Table.ADDRESSES.rule(
        address(subnet.network(), subnet.gatewayIp()), Register.IDENTITY.set(Packets.GATEWAY_MAC));
  }

  private static Match address(int network, int ip) {
    return Register.NETWORK.is(network).with(Register.ADDRESS.slice(), Packets.unsigned(ip));
  }
}
