package dev.tern.input.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.config.ConfigMachine;
import dev.tern.config.RandomChanges;
import dev.tern.config.RandomChanges.Shape;
import dev.tern.config.change.DryRun;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.model.ConfigRecord;
import dev.tern.model.Resource;
import dev.tern.openflow.EncodedRule;
import dev.tern.pipeline.CompiledTenant;
import dev.tern.pipeline.PlainCompiler;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class RuleImpactTest {
  private record Placed(int tenant, int switchKey, EncodedRule rule) {}

  private static DryRun dryRun(ConfigMachine machine, Change change) {
    return machine.dryRun(Caller.OPERATOR, change.ops(), null);
  }

  @Test
  void aDryRunCountsWhatTheChangeThenDoesToEveryTable() {
    var changes = new RandomChanges(1, new Shape(5, 2, 12, false));
    var machine = new ConfigMachine();
    machine.found(1);
    machine.replay(changes.nextGroup(1).changes());
    for (int step = 0; step < 400; step++) {
      Change change = changes.nextGroup(1).changes().getFirst();
      RuleImpact impact = RuleImpact.of(dryRun(machine, change));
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

  @Test
  void theLimitOnAChangeCountsAtLeastWhatItDoesToTheTables() {
    int checked = 0;
    for (int seed = 0; seed < 10; seed++) {
      var changes = new RandomChanges(seed, new Shape(8, 2, 40, true));
      var machine = new ConfigMachine();
      machine.found(1);
      machine.replay(changes.nextGroup(1).changes());
      for (int step = 0; step < 300; step++) {
        Change change = changes.nextGroup(1).changes().getFirst();
        limit(machine, Long.MAX_VALUE);
        var run = dryRun(machine, change);
        // Without the switches' records, their own base rules are left out.
        var records =
            run.records().stream().filter(it -> it.tenant() != Resource.SYSTEM_TENANT).toList();
        RuleImpact impact =
            RuleImpact.of(
                new DryRun(run.answer(), run.before(), records, List.of(), List.of(), List.of()));
        if (run.records().stream().map(ConfigRecord::key).distinct().count() > 2) {
          limit(machine, impact.added() + impact.removed() - 1);
          assertThatThrownBy(() -> dryRun(machine, change), change.toJson())
              .hasMessageContaining("counts as rewriting");
          checked++;
        }
        limit(machine, Long.MAX_VALUE);
        machine.replay(List.of(change));
      }
    }
    assertThat(checked).isGreaterThan(300);
  }

  private static void limit(ConfigMachine machine, long rules) {
    machine.apply(0, List.of(new Command.LimitRules(rules).encode()));
  }

  private static Set<Placed> tables(ConfigMachine machine) {
    Set<Placed> tables = new HashSet<>();
    var byTenant =
        machine.capture().resources().stream().collect(Collectors.groupingBy(Resource::tenant));
    byTenant.remove(Resource.SYSTEM_TENANT);
    byTenant.forEach(
        (tenant, resources) -> {
          CompiledTenant rules = PlainCompiler.compile(resources);
          rules
              .span()
              .forEach(
                  key -> rules.on(key).forEach(rule -> tables.add(new Placed(tenant, key, rule))));
        });
    return tables;
  }
}
