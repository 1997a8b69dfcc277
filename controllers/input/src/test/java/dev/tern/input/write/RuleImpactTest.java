package dev.tern.input.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.ConfigMachine;
import dev.tern.config.Driver;
import dev.tern.config.RandomChanges;
import dev.tern.config.RandomChanges.Shape;
import dev.tern.config.change.DryRun;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Cost;
import dev.tern.config.parse.OperationParser;
import dev.tern.model.Resource;
import dev.tern.node.FeatureLevel;
import dev.tern.openflow.EncodedRule;
import dev.tern.pipeline.CompiledTenant;
import dev.tern.pipeline.PlainCompiler;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RuleImpactTest {
  private record Placed(int tenant, int switchKey, EncodedRule rule) {}

  private static DryRun dryRun(ConfigMachine machine, Change change) {
    return machine.dryRun(Caller.OPERATOR, change.ops(), null);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDryRunCountsWhatTheChangeThenDoesToEveryTable(boolean guests) {
    var changes = new RandomChanges(1, new Shape(5, 2, 12, false, guests));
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
  void aDatapathThatIsRegisteredAgainKeepsItsRules() {
    Driver driver = Driver.atLevel(FeatureLevel.SOUND);
    String put =
        "put switch again {address: 'tcp:192.0.2.9:6653', datapath_id: '0000000000000099', tunnel_ip: '192.0.2.9'}";
    driver.accept(put);
    var ops = OperationParser.change(Driver.body("delete switch again", put));
    assertThat(RuleImpact.of(driver.machine.dryRun(Caller.OPERATOR, ops, null)).switches())
        .isZero();
  }

  @Test
  void alsoThoseOfPortsThatAreBoundAgain() {
    Driver driver = Driver.atLevel(FeatureLevel.STEADY).addTenants();
    driver.accept("put port acme/a {subnet: 'web', switch: 'hv-1'}");
    driver.accept("put port acme/b {subnet: 'web', switch: 'hv-2'}");
    String[] change = {
      "patch port acme/a {switch: null}",
      "delete switch hv-1",
      "put switch hv-1 {address: 'tcp:h:1', datapath_id: '0000000000000001', tunnel_ip: '172.16.0.1'}",
      "patch port acme/a {switch: 'hv-1'}"
    };
    var impact =
        RuleImpact.of(driver.dryRun(Caller.OPERATOR, OperationParser.change(Driver.body(change))));
    int former = driver.key("switch hv-1");
    Set<Placed> before = tables(driver.machine);
    driver.accept(change);
    int heir = driver.key("switch hv-1");
    Set<Placed> after =
        tables(driver.machine).stream()
            .map(it -> it.switchKey == heir ? new Placed(it.tenant, former, it.rule) : it)
            .collect(Collectors.toSet());
    assertThat(impact.added()).isEqualTo(after.stream().filter(it -> !before.contains(it)).count());
    assertThat(impact.removed())
        .isEqualTo(before.stream().filter(it -> !after.contains(it)).count());
  }

  @Test
  void aChangeCountsForAtLeastWhatItDoesToTheTables() {
    int checked = 0;
    for (int seed = 0; seed < 10; seed++) {
      var changes = new RandomChanges(seed, new Shape(8, 2, 40, true));
      var machine = new ConfigMachine();
      machine.found(1);
      machine.replay(changes.nextGroup(1).changes());
      for (int step = 0; step < 300; step++) {
        Change change = changes.nextGroup(1).changes().getFirst();
        var run = dryRun(machine, change);
        // Without the switches' records, their own base rules are left out.
        var records =
            run.records().stream().filter(it -> it.tenant() != Resource.SYSTEM_TENANT).toList();
        RuleImpact impact =
            RuleImpact.of(
                new DryRun(
                    run.answer(),
                    run.before(),
                    records,
                    List.of(),
                    List.of(),
                    List.of(),
                    List.of(),
                    run.revoking()));
        List<Cost> costs = new ArrayList<>();
        machine.apply(0, List.of(new Command.Submit(Caller.OPERATOR, change).encode()), costs::add);
        assertThat(costs.getFirst().rules())
            .as(change.toJson())
            .isGreaterThanOrEqualTo(impact.added() + impact.removed());
        checked += run.records().size() > 2 ? 1 : 0;
        machine.apply(
            0, List.of(new Command.Settle(machine.position().group(), List.of()).encode()));
      }
    }
    assertThat(checked).isGreaterThan(300);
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
