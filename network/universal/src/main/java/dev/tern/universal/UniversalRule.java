package dev.tern.universal;

import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Rule;
import org.jspecify.annotations.Nullable;

/**
 * One tenant's rule, before it meets a switch. It applies within the tenant's span: the switches
 * where the tenant has a bound port, or every live switch for {@link #SYSTEM_TENANT}.
 */
public sealed interface UniversalRule {
  int SYSTEM_TENANT = 0;

  int tenant();

  /** What a switch of the span holds for this rule, if anything. */
  @Nullable EncodedRule on(int switchKey);

  static Shared shared(int tenant, Rule rule) {
    return new Shared(tenant, PortDirectory.file(tenant, rule).encode());
  }

  static Local local(int tenant, int switchKey, Rule rule) {
    return new Local(tenant, switchKey, rule.encode());
  }

  static Located located(int tenant, int homeSwitch, Rule atHome, Rule elsewhere) {
    return new Located(
        tenant,
        homeSwitch,
        PortDirectory.file(tenant, atHome).encode(),
        PortDirectory.file(tenant, elsewhere).encode());
  }

  /** The same on every switch of the span. */
  record Shared(int tenant, EncodedRule rule) implements UniversalRule {
    @Override
    public EncodedRule on(int switchKey) {
      return rule;
    }
  }

  /** On one switch only. Only that switch's chassis shard is told of it. */
  record Local(int tenant, int switchKey, EncodedRule rule) implements UniversalRule {
    @Override
    public @Nullable EncodedRule on(int switchKey) {
      return switchKey == this.switchKey ? rule : null;
    }
  }

  /** About a port's location: one rendering on the port's own switch, one on all the others. */
  record Located(int tenant, int homeSwitch, EncodedRule atHome, EncodedRule elsewhere)
      implements UniversalRule {
    @Override
    public EncodedRule on(int switchKey) {
      return switchKey == homeSwitch ? atHome : elsewhere;
    }
  }
}
