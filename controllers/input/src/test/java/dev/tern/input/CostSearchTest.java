package dev.tern.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.ConfigMachine;
import dev.tern.config.ExtremeTenant;
import dev.tern.config.ExtremeTenant.Request;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Cost;
import dev.tern.config.command.Group;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Operation;
import dev.tern.pipeline.CompiledTenant;
import dev.tern.pipeline.PlainCompiler;
import dev.tern.universal.UniversalRule;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * Looks for changes that write more rules than they are counted for, going by the plain compiler.
 * The count is both the charge and what the limit on one change bounds, so a kind or a field that
 * it overlooks shows here. For a longer search, set {@code -Dtern.search.seeds}, {@code .seed} and
 * {@code .ports}.
 */
class CostSearchTest {
  private static final int REQUESTS = 20;

  private int accepted;

  @Test
  void noChangeWritesMoreRulesThanItIsCountedFor() {
    long first = Long.getLong("tern.search.seed", 0);
    int seeds = Integer.getInteger("tern.search.seeds", 12);
    for (long seed = first; seed < first + seeds; seed++) {
      search(seed);
    }
    assertThat(accepted).isGreaterThan(seeds * REQUESTS / 3);
  }

  private void search(long seed) {
    var tenant = new ExtremeTenant(seed, Integer.getInteger("tern.search.ports", 1000));
    var machine = new ConfigMachine();
    machine.found(1);
    machine.apply(0, submit(ExtremeTenant.switches().parsed(), "switches"));
    CompiledTenant rules = compile(machine);
    for (int i = 0; i <= REQUESTS; i++) {
      Request request = i == 0 ? tenant.create() : tenant.next();
      List<Cost> costs = new ArrayList<>();
      Group group = machine.apply(0, submit(request.parsed(), "k" + i), costs::add).group();
      if (group == null) {
        assertThat(costs.getFirst().rules()).as("a refused change").isZero();
        continue;
      }
      accepted++;
      CompiledTenant before = rules;
      rules = compile(machine);
      machine.apply(0, List.of(new Command.Settle(group.position().group(), List.of()).encode()));
      assertThat(writes(before, rules) + writes(rules, before))
          .as("seed %d, %s: %s", seed, request.kind(), tenant)
          .isLessThanOrEqualTo(costs.getFirst().rules());
    }
  }

  private static List<byte[]> submit(List<Operation> ops, String key) {
    return List.of(new Command.Submit(Caller.OPERATOR, new Change(ops, key)).encode());
  }

  private static CompiledTenant compile(ConfigMachine machine) {
    try {
      int tenant = machine.resource(Caller.OPERATOR, ResourceName.ofTenant("t")).key();
      return PlainCompiler.compile(machine.resourcesOf(tenant));
    } catch (Refusal _) {
      return PlainCompiler.compile(List.of());
    }
  }

  /** The rules that {@code to} has and {@code from} lacks, counted on each switch. */
  private static long writes(CompiledTenant from, CompiledTenant to) {
    Set<UniversalRule> had = new HashSet<>(from.rules());
    long joined = to.span().stream().filter(key -> !from.span().contains(key)).count();
    long writes = 0;
    for (UniversalRule rule : to.rules()) {
      if (rule instanceof UniversalRule.Local) {
        writes += had.contains(rule) ? 0 : 1;
      } else {
        writes += had.contains(rule) ? joined : to.span().size();
      }
    }
    return writes;
  }
}
