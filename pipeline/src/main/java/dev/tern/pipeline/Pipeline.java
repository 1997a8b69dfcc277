package dev.tern.pipeline;

import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Router;
import dev.tern.model.SecurityGroup;
import dev.tern.model.Subnet;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Rule;
import dev.tern.universal.UniversalRule;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;

/**
 * The rules that each resource means. Both compilers are built on these functions, whose results
 * depend on their arguments alone. In a valid configuration no two resources yield rules with the
 * same table, priority and match on one switch.
 */
public final class Pipeline {
  /** The rules that every switch holds. They belong to the system tenant. */
  public static final List<UniversalRule> BASE =
      Stream.of(
              Admission.base(),
              Switching.base(),
              AddressBook.base(),
              Routing.base(),
              Gateways.base(),
              SlowPath.base(),
              Connections.base(),
              Roles.base(),
              SecurityGroups.base(),
              PortRanges.base(),
              Comparison.base())
          .flatMap(List::stream)
          .<UniversalRule>map(rule -> UniversalRule.shared(Resource.SYSTEM_TENANT, rule))
          .toList();

  private Pipeline() {}

  /** The two rules that every switch in the span needs to reach a port. */
  public static List<UniversalRule> spanRules(Port port, int network) {
    Port.Binding binding = port.binding();
    if (binding == null || !port.enabled()) {
      return List.of();
    }
    return List.of(
        UniversalRule.shared(port.tenant(), AddressBook.port(port, network)),
        Switching.location(port, binding, network));
  }

  /** The rules that only the port's own switch needs. */
  public static List<UniversalRule> localRules(Port port, int network) {
    Port.Binding binding = port.binding();
    if (binding == null || !port.enabled()) {
      return List.of();
    }
    int tenant = port.tenant();
    int home = binding.switchKey();
    List<UniversalRule> rules = new ArrayList<>(4);
    rules.add(UniversalRule.local(tenant, home, Admission.ip(port, binding, network)));
    rules.add(UniversalRule.local(tenant, home, Admission.arp(port, binding, network)));
    rules.add(UniversalRule.local(tenant, home, SlowPath.meter(binding)));
    if (port.filtered()) {
      rules.add(UniversalRule.local(tenant, home, SecurityGroups.membership(port, binding.seat())));
    }
    return rules;
  }

  /** The groups whose {@link #allowRules} the port's own switch needs. */
  public static List<Integer> enforcedGroups(Port port) {
    boolean enforced = port.binding() != null && port.enabled() && port.filtered();
    return enforced ? port.securityGroups() : List.of();
  }

  /** A group's rules, each once, with the place of the first entry that yields it. */
  public static SequencedMap<EncodedRule, Integer> allowRules(SecurityGroup group) {
    SequencedMap<EncodedRule, Integer> rules = new LinkedHashMap<>();
    for (int entry = 0; entry < group.rules().size(); entry++) {
      for (Rule rule : SecurityGroups.allow(group, group.rules().get(entry))) {
        rules.putIfAbsent(rule.encode(), entry);
      }
    }
    return rules;
  }

  /** A subnet's rules. Without a router it has none, and nothing answers at its gateway. */
  public static List<UniversalRule> spanRules(Subnet subnet) {
    return subnet.routed() ? shared(subnet, Routing.attachment(subnet).stream()) : List.of();
  }

  /** One rule for each static route, in their order. */
  public static List<UniversalRule> spanRules(Router router) {
    return shared(router, router.routes().stream().map(route -> Routing.route(router, route)));
  }

  private static List<UniversalRule> shared(Resource owner, Stream<Rule> rules) {
    return rules.<UniversalRule>map(rule -> UniversalRule.shared(owner.tenant(), rule)).toList();
  }
}
