package dev.tern.pipeline;

import dev.tern.model.Cidr;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.SecurityGroup;
import dev.tern.model.Subnet;
import dev.tern.openflow.Action;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Field;
import dev.tern.openflow.Match;
import dev.tern.openflow.Rule;
import dev.tern.universal.UniversalRule;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Three ways to compile remote groups. The rest of the pipeline is the product's. */
enum RemoteGroups {
  /** The product: each address rule offers its port's groups to the allow rules. */
  ADDRESS_BOOK,
  /** One conjunctive match for each pair of a group and a remote group. */
  CONJUNCTION,
  /** One allow rule for each member of the remote group. */
  EXPANSION;

  /** Each distinct rule, with the switches that hold it. */
  Map<EncodedRule, BitSet> compile(Subnet subnet, List<SecurityGroup> groups, List<Port> ports) {
    Map<EncodedRule, BitSet> out = new HashMap<>();
    BitSet span = new BitSet();
    Map<Integer, BitSet> hosts = new HashMap<>();
    for (Port port : ports) {
      span.set(port.binding().switchKey());
      for (int group : port.securityGroups()) {
        hosts.computeIfAbsent(group, _ -> new BitSet()).set(port.binding().switchKey());
      }
    }
    for (Port port : ports) {
      BitSet home = new BitSet();
      home.set(port.binding().switchKey());
      BitSet away = (BitSet) span.clone();
      away.andNot(home);
      var location =
          (UniversalRule.Located) Switching.location(port, port.binding(), subnet.network());
      out.put(location.atHome(), home);
      out.put(location.elsewhere(), away);
      Port listed = this == ADDRESS_BOOK ? port : Measure.inGroups(port, List.of());
      out.put(AddressBook.port(listed, subnet.network()).encode(), span);
      for (UniversalRule rule : Pipeline.localRules(port, subnet.network())) {
        out.put(((UniversalRule.Local) rule).rule(), home);
      }
    }
    for (SecurityGroup group : groups) {
      BitSet where = hosts.getOrDefault(group.key(), new BitSet());
      for (Rule rule : groupRules(group, subnet, ports)) {
        out.put(rule.encode(), where);
      }
    }
    if (this == CONJUNCTION) {
      memberClauses(subnet, groups, ports, span, hosts, out);
    }
    return out;
  }

  private List<Rule> groupRules(SecurityGroup group, Subnet subnet, List<Port> ports) {
    List<Rule> rules = new ArrayList<>();
    Map<Match, Set<Action>> clauses = new LinkedHashMap<>();
    for (SecurityGroup.Rule rule : group.rules()) {
      if (this == ADDRESS_BOOK || rule.remoteGroup() == Resource.NO_KEY) {
        rules.addAll(SecurityGroups.allow(group, rule));
        continue;
      }
      var service =
          new SecurityGroup.Rule(
              rule.direction(), rule.protocol(), rule.portMin(), rule.portMax(), null, 0);
      int id = id(group, rule);
      for (Rule block : SecurityGroups.allow(group, service)) {
        if (this == CONJUNCTION) {
          clauses
              .computeIfAbsent(block.match(), _ -> new LinkedHashSet<>())
              .add(new Action.Conjunction(id, 2, 2));
          rules.add(Table.ALLOW.rule(1, Match.ANY.with(Field.CONJ_ID, id), Register.ALLOWED.set(1)));
          continue;
        }
        for (Port member : ports) {
          if (member.securityGroups().contains(rule.remoteGroup())) {
            rules.add(
                Table.ALLOW.rule(block.match().and(address(subnet, member)), Register.ALLOWED.set(1)));
          }
        }
      }
    }
    clauses.forEach((match, actions) -> rules.add(clause(match, actions)));
    return rules;
  }

  /**
   * A member's clause lists every conjunction on the switch that it takes part in, so it depends on
   * which groups the switch hosts. Switches that host the same groups share it.
   */
  private static void memberClauses(
      Subnet subnet,
      List<SecurityGroup> groups,
      List<Port> ports,
      BitSet span,
      Map<Integer, BitSet> hosts,
      Map<EncodedRule, BitSet> out) {
    Map<List<SecurityGroup>, BitSet> alike = new HashMap<>();
    span.stream()
        .forEach(
            key -> {
              List<SecurityGroup> hosted =
                  groups.stream()
                      .filter(group -> hosts.getOrDefault(group.key(), new BitSet()).get(key))
                      .toList();
              alike.computeIfAbsent(hosted, _ -> new BitSet()).set(key);
            });
    alike.forEach(
        (hosted, switches) -> {
          for (Port member : ports) {
            Set<Action> actions = new LinkedHashSet<>();
            for (SecurityGroup group : hosted) {
              for (SecurityGroup.Rule rule : group.rules()) {
                if (member.securityGroups().contains(rule.remoteGroup())) {
                  actions.add(new Action.Conjunction(id(group, rule), 1, 2));
                }
              }
            }
            if (!actions.isEmpty()) {
              out.computeIfAbsent(clause(address(subnet, member), actions).encode(), _ -> new BitSet())
                  .or(switches);
            }
          }
        });
  }

  private static int id(SecurityGroup group, SecurityGroup.Rule rule) {
    return group.key() << 16 | rule.remoteGroup();
  }

  private static Rule clause(Match match, Set<Action> actions) {
    return new Rule(Table.ALLOW.id(), 1, match, List.copyOf(actions));
  }

  private static Match address(Subnet subnet, Port port) {
    return Packets.within(
        Register.NETWORK.is(subnet.network()),
        Register.ADDRESS.slice().field(),
        new Cidr(port.ip(), 32));
  }
}
