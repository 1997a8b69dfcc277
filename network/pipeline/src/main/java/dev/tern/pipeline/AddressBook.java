package dev.tern.pipeline;

import static dev.tern.openflow.Action.move;
import static dev.tern.openflow.Action.set;

import dev.tern.model.AddressPair;
import dev.tern.model.Port;
import dev.tern.model.Subnet;
import dev.tern.openflow.Action;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import dev.tern.pipeline.core.Packets;
import dev.tern.pipeline.core.Register;
import dev.tern.pipeline.core.Table;
import java.util.ArrayList;
import java.util.List;

/**
 * Who has an address, and the ARP replies made from that. One rule for each port serves ARP,
 * routing and remote security groups: it loads the MAC, and offers each of the port's groups to the
 * allow rules, which match nothing unless a port is being filtered. Network 0 is the outside.
 */
final class AddressBook {
  /** An address's own port comes before all that share it. */
  static final int OWN_PRIORITY = AddressPair.SLOTS;

  /** Odd, so that all 16 bits go round, and far from the keys of the ports that are made next. */
  static final int STRIDE = 0x9e37;

  /** Turns an ARP request into its reply, once the address has been looked up. */
  static final List<Action> INTO_REPLY =
      List.of(
          move(MatchField.ETH_SRC, MatchField.ETH_DST),
          Register.MAC.copyTo(MatchField.ETH_SRC),
          set(MatchField.ARP_OP, Packets.ARP_REPLY),
          move(MatchField.ARP_SHA, MatchField.ARP_THA),
          move(MatchField.ARP_SPA, MatchField.ARP_TPA),
          Register.MAC.copyTo(MatchField.ARP_SHA),
          Register.ADDRESS.copyTo(MatchField.ARP_SPA));

  /** Sets {@link Register#DIFFERENT} unless ARP names the MAC that it comes from. */
  static final List<Action> CHECK_SENDER =
      List.of(
          Register.LEFT.set(0),
          Register.LEFT.copyFrom(MatchField.ARP_SHA),
          Register.RIGHT.copyFrom(MatchField.ETH_SRC),
          Table.COMPARE.call());

  private AddressBook() {}

  static List<Rule> base() {
    return List.of(
        Table.FORWARD.rule(5, Packets.ARP, Table.ARP.call()),
        Table.ARP.rule(
            0,
            Packets.ARP.with(MatchField.ARP_OP, Packets.ARP_REQUEST),
            CHECK_SENDER,
            Register.ADDRESS.copyFrom(MatchField.ARP_TPA),
            Table.ADDRESSES.call(),
            Table.ARP_REPLY.call()),
        // Only an appliance can send a probe, and an answer would make it give up its own address.
        Table.ARP.rule(1, Packets.ARP.with(MatchField.ARP_SPA, 0)),
        Table.ADDRESSES.rule(Match.ANY, Table.SHARED.call()),
        Table.ADDRESSES.rule(1, Register.NETWORK.is(0), Register.IDENTITY.set(Packets.EXIT_MAC)),
        Table.ARP_REPLY.rule(2, Register.DIFFERENT.is(1)),
        Table.ARP_REPLY.rule(1, Register.MAC.is(0), Table.ASK_AROUND.call()),
        Table.ARP_REPLY.rule(0, Packets.ARP, INTO_REPLY, Action.IN_PORT));
  }

  static Rule port(Port port, int network) {
    List<Action> actions = offering(identify(port, port.mac()), port.securityGroups());
    if (!port.filtered() && !port.securityGroups().isEmpty()) {
      actions.add(Register.REMOTE_GROUP.set(0)); // See UnfilteredFragments.
    }
    return new Rule(Table.ADDRESSES.id(), OWN_PRIORITY, address(network, port.ip()), actions);
  }

  /** The list may be added to. */
  static List<Action> offering(Action identity, List<Integer> groups) {
    List<Action> actions = new ArrayList<>(1 + 2 * groups.size());
    actions.add(identity);
    for (int group : groups) {
      actions.add(Register.REMOTE_GROUP.set(group));
      actions.add(Table.ALLOW.call());
    }
    return actions;
  }

  /** To those that remember its connections, a port's next instance is another port. */
  static Action identify(Port port, long mac) {
    return identify(port.key() + STRIDE * port.instance().forerunners(), mac);
  }

  static Action identify(int port, long mac) {
    return Register.IDENTITY.set((long) port << MatchField.ETH_SRC.bits() | mac);
  }

  static Rule gateway(Subnet subnet) {
    return Table.ADDRESSES.rule(
        OWN_PRIORITY,
        address(subnet.network(), subnet.gatewayIp()),
        Register.IDENTITY.set(Packets.GATEWAY_MAC));
  }

  static Match address(int network, int ip) {
    return Register.NETWORK.is(network).with(Register.ADDRESS.slice(), Packets.unsigned(ip));
  }
}
