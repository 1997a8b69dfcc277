package dev.tern.pipeline;

import dev.tern.openflow.EncodedRule;
import dev.tern.universal.UniversalRule;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;

/**
 * All that one tenant's configuration compiles to.
 *
 * @param span the keys of the switches on which the tenant has a bound port
 */
public record CompiledTenant(SortedSet<Integer> span, List<UniversalRule> rules) {
  /** What one switch holds for this tenant. */
  public List<EncodedRule> on(int switchKey) {
    if (!span.contains(switchKey)) {
      return List.of();
    }
    return rules.stream().map(rule -> rule.on(switchKey)).filter(Objects::nonNull).toList();
  }
}
