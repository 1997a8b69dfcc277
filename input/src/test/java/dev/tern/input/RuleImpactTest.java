package dev.tern.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.Caller;
import dev.tern.config.Change;
import dev.tern.config.ConfigMachine;
import dev.tern.config.RandomChanges;
import dev.tern.config.RandomChanges.Shape;
import dev.tern.model.Resource;
import dev.tern.openflow.EncodedRule;
import dev.tern.pipeline.PlainCompiler;
import dev.tern.pipeline.TenantRules;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class RuleImpactTest {
  private record Placed(int tenant, int switchKey, EncodedRule rule) {}

  @Test
  void aDryRunCountsWhatTheChangeThenDoesToEveryTable() {
    var changes = new RandomChanges(1, new Shape(5, 2, 12, false));
    var machine = new ConfigMachine();
    machine.replay(changes.nextGroup(1).changes());
    for (int step = 0; step < 400; step++) {
      Change change = changes.nextGroup(1).changes().getFirst();
      RuleImpact impact = RuleImpact.of(machine.dryRun(Caller.OPERATOR, change.ops()));
      Set<Placed> before = tables(machine);
      machine.replay(List.of(change));
      Set<Placed> after = tables(machine);
      assertThat(impact.added())
          .as(change.toJson())
          .isEqualTo(after.stream().filter(rule -> !before.contains(rule)).count());
      assertThat(impact.removed())
          .as(change.toJson())
          .isEqualTo(before.stream().filter(rule -> !after.contains(rule)).count());
    }
  }

  private static Set<Placed> tables(ConfigMachine machine) {
    Set<Placed> tables = new HashSet<>();
    var byTenant =
        machine.capture().resources().stream().collect(Collectors.groupingBy(Resource::tenant));
    byTenant.remove(Resource.SYSTEM_TENANT);
    byTenant.forEach(
        (tenant, resources) -> {
          TenantRules rules = PlainCompiler.compile(resources);
          rules
              .span()
              .forEach(
                  key -> rules.on(key).forEach(rule -> tables.add(new Placed(tenant, key, rule))));
        });
    return tables;
  }
}
