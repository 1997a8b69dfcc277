package dev.tern.pipeline;

import dev.tern.model.Cidr;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.SecurityGroup;
import dev.tern.openflow.Action;
import dev.tern.openflow.Match;
import dev.tern.openflow.Rule;
import dev.tern.openflow.Slice;
import java.util.ArrayList;
import java.util.List;

/**
 * Allow rules. They name groups and never members: a packet is tried once for each pair of a group
 * of its port and a group of the remote port, which {@link AddressBook} supplies. So a group's
 * rules do not change with its members, or with those of the groups that it refers to.
 */
final class SecurityGroups {
  private SecurityGroups() {}

  static List<Rule> base() {
    return List.of(
        Table.GROUP.rule(
            Match.ANY, Register.REMOTE_GROUP.set(0), Table.ALLOW.call(), Table.ADDRESSES.call()));
  }

  static Rule membership(Port port, int ofport) {
    List<Action> actions = new ArrayList<>(1 + 2 * port.securityGroups().size());
    actions.add(Register.OWNER.set(port.key()));
    for (int group : port.securityGroups()) {
      actions.add(Register.GROUP.set(group));
      actions.add(Table.GROUP.call());
    }
    return new Rule(Table.GROUPS.id(), 0, Register.PORT.is(ofport), actions);
  }

  /** One rule of a group. All allow rules have the same action, so they may overlap freely. */
  static List<Rule> allow(SecurityGroup group, SecurityGroup.Rule rule) {
    boolean ingress = rule.direction() == SecurityGroup.Direction.INGRESS;
    Match match = Register.GROUP.is(group.key()).and(Register.INGRESS.is(ingress ? 1 : 0));
    match =
        switch (rule.protocol()) {
          case ANY -> match;
          case TCP -> match.and(Register.PROTOCOL.is(Packets.TCP));
          case UDP -> match.and(Register.PROTOCOL.is(Packets.UDP));
          case ICMP -> match.and(Register.PROTOCOL.is(Packets.ICMP));
        };
    Cidr remote = rule.remoteCidr();
    if (remote != null) {
      match = Packets.within(match, Register.ADDRESS.slice().field(), remote);
    }
    if (rule.remoteGroup() != Resource.NO_KEY) {
      match = match.and(Register.REMOTE_GROUP.is(rule.remoteGroup()));
    }
    return eachBlock(match, rule.portMin(), rule.portMax());
  }

  /** Covers a port range with the fewest aligned blocks, at most 30. */
  private static List<Rule> eachBlock(Match match, int min, int max) {
    Slice port = Register.SERVICE_PORT.slice();
    List<Rule> rules = new ArrayList<>(1);
    int size;
    for (int first = min; first <= max; first += size) {
      size = Integer.highestOneBit(max - first + 1);
      if (first != 0) {
        size = Math.min(size, Integer.lowestOneBit(first));
      }
      Match block =
          match.with(port.field(), port.place(first), port.mask() & ~port.place(size - 1));
      rules.add(Table.ALLOW.rule(block, Register.ALLOWED.set(1)));
    }
    return rules;
  }
}
