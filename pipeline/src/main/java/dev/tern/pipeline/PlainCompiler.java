package dev.tern.pipeline;

import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Router;
import dev.tern.model.SecurityGroup;
import dev.tern.model.Subnet;
import dev.tern.universal.UniversalRule;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/**
 * Compiles one tenant from scratch, and keeps no state. It is the reference that the incremental
 * compiler is checked against, and what dry runs and traces use.
 */
public final class PlainCompiler {
  private PlainCompiler() {}

  /**
   * Compiles all the resources of one tenant, given in any order. A switch holds {@link
   * Pipeline#BASE} besides its tenants' rules.
   */
  public static TenantRules compile(Collection<? extends Resource> resources) {
    List<UniversalRule> rules = new ArrayList<>();
    SortedSet<Integer> span = compile(resources, (rule, _) -> rules.add(rule));
    return new TenantRules(span, rules);
  }

  /** Hands over each rule once, with its cause, and returns the span. */
  public static SortedSet<Integer> compile(
      Collection<? extends Resource> resources, BiConsumer<UniversalRule, Cause> out) {
    SortedSet<Integer> span = new TreeSet<>();
    Map<Integer, Integer> networkOfSubnet = new HashMap<>();
    Map<Integer, SortedSet<Integer>> hostsOfGroup = new HashMap<>();
    for (Resource resource : resources) {
      if (resource instanceof Subnet subnet) {
        networkOfSubnet.put(subnet.key(), subnet.network());
      } else if (resource instanceof Port port && port.binding() != null) {
        int home = port.binding().switchKey();
        span.add(home);
        for (int group : Pipeline.enforcedGroups(port)) {
          hostsOfGroup.computeIfAbsent(group, _ -> new TreeSet<>()).add(home);
        }
      }
    }
    for (Resource resource : resources) {
      switch (resource) {
        case Port port -> {
          int network = Objects.requireNonNull(networkOfSubnet.get(port.subnet()), "no subnet");
          Cause cause = new Cause(port, 0);
          Pipeline.spanRules(port, network).forEach(rule -> out.accept(rule, cause));
          Pipeline.localRules(port, network).forEach(rule -> out.accept(rule, cause));
        }
        case Subnet subnet ->
            Pipeline.spanRules(subnet).forEach(rule -> out.accept(rule, new Cause(subnet, 0)));
        case Router router -> {
          List<UniversalRule> routes = Pipeline.spanRules(router);
          for (int entry = 0; entry < routes.size(); entry++) {
            out.accept(routes.get(entry), new Cause(router, entry));
          }
        }
        case SecurityGroup group ->
            compileGroup(group, hostsOfGroup.getOrDefault(group.key(), new TreeSet<>()), out);
        default -> {}
      }
    }
    return span;
  }

  private static void compileGroup(
      SecurityGroup group, SortedSet<Integer> hosts, BiConsumer<UniversalRule, Cause> out) {
    Pipeline.allowRules(group)
        .forEach(
            (rule, entry) -> {
              Cause cause = new Cause(group, entry);
              for (int host : hosts) {
                out.accept(new UniversalRule.Local(group.tenant(), host, rule), cause);
              }
            });
  }
}
