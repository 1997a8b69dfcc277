package dev.tern.input;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tern.config.Caller;
import dev.tern.config.Catalog;
import dev.tern.config.Change;
import dev.tern.config.Command;
import dev.tern.config.ConfigMachine;
import dev.tern.config.ExtremeTenant;
import dev.tern.config.ExtremeTenant.Request;
import dev.tern.config.Group;
import dev.tern.config.Operation;
import dev.tern.config.Prices;
import dev.tern.config.ResourceName;
import dev.tern.config.Work;
import dev.tern.model.Resource;
import dev.tern.pipeline.CompiledTenant;
import dev.tern.pipeline.Pipeline;
import dev.tern.pipeline.PlainCompiler;
import dev.tern.pipeline.RuleCensus;
import dev.tern.universal.UniversalRule;
import java.lang.management.ManagementFactory;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.junit.jupiter.api.Test;

/**
 * Looks for requests that cost far more than their price. It sets each price against the rules that
 * switches must write, by the plain compiler, and against what applying the request allocates and
 * takes. Time is only reported, since it differs from run to run. For a longer search, set {@code
 * -Dtern.search.seeds}, {@code .seed} and {@code .ports}.
 */
class PriceSearchTest {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final int REQUESTS = 20;

  /** Applying an ordinary resource takes about this much for each part of its price. */
  private static final double BYTES_PER_WORK = 10;

  private static final double NANOS_PER_WORK = 20;

  /** What loading a class may take. */
  private static final long NOISE_NANOS = 2_000_000;

  private static final long NOISE_BYTES = 200_000;
  private static final double FAR_MORE = 5;

  /** Costs are in times the price. */
  private record Finding(String where, double writes, double memory, double time) {}

  private final Map<String, Map<String, Finding>> worst = new TreeMap<>();
  private int accepted;

  @Test
  void nothingCostsFarMoreThanItsPrice() {
    long first = Long.getLong("tern.search.seed", 0);
    int seeds = Integer.getInteger("tern.search.seeds", 12);
    search(-1); // Loading classes costs memory too.
    worst.clear();
    for (long seed = first; seed < first + seeds; seed++) {
      search(seed);
    }
    assertThat(accepted).isGreaterThan(seeds * REQUESTS / 3);
    report("time", Finding::time);
    Finding memory = report("memory", Finding::memory);
    Finding writes = report("writes", Finding::writes);
    assertThat(memory.memory).as(memory.where).isLessThan(FAR_MORE);
    assertThat(writes.writes).as(writes.where).isBetween(0.2, 1.0);
  }

  private void search(long seed) {
    var tenant = new ExtremeTenant(seed, Integer.getInteger("tern.search.ports", 1000));
    var machine = new ConfigMachine();
    machine.found(1);
    machine.apply(0, submit(ExtremeTenant.switches().parsed(), "switches"));
    Catalog catalog = Catalog.of(machine.capture());
    Prices prices = measured(catalog);
    CompiledTenant rules = compile(catalog);
    for (int i = 0; i <= REQUESTS; i++) {
      Request request = i == 0 ? tenant.create() : tenant.next();
      List<Operation> ops = request.parsed();
      var operator = machine.accessOf(Caller.OPERATOR);
      Work work = prices.ofChange(catalog, operator, ops);
      assertThat(work)
          .as("a running price")
          .isEqualTo(measured(catalog).ofChange(catalog, operator, ops));
      double price = work.total();
      List<byte[]> command = submit(ops, "k" + i);

      long bytes = THREADS.getCurrentThreadAllocatedBytes();
      long nanos = THREADS.getCurrentThreadCpuTime();
      Group group = machine.apply(0, command).group();
      nanos = THREADS.getCurrentThreadCpuTime() - nanos;
      bytes = THREADS.getCurrentThreadAllocatedBytes() - bytes;

      CompiledTenant before = rules;
      if (group != null) {
        accepted++;
        prices.follow(catalog, group.records());
        catalog = catalog.after(group.position(), group.records());
        rules = compile(catalog);
        machine.apply(0, List.of(new Command.Settle(group.position().group(), List.of()).encode()));
      }
      String where =
          "seed %d, %d operations, %.0f units: %s"
              .formatted(seed, ops.size(), price / Work.UNIT, tenant);
      long writes = group == null ? 0 : writes(before, rules) + writes(rules, before);
      var found =
          new Finding(
              where,
              writes / price,
              (bytes - NOISE_BYTES) / BYTES_PER_WORK / price,
              (nanos - NOISE_NANOS) / NANOS_PER_WORK / price);
      keep("writes", request, found, Finding::writes);
      keep("memory", request, found, Finding::memory);
      keep("time", request, found, Finding::time);
    }
  }

  private static Prices measured(Catalog catalog) {
    var prices = new Prices(RuleCensus.COUNTS, Pipeline::recipe);
    prices.restart(catalog);
    return prices;
  }

  private static List<byte[]> submit(List<Operation> ops, String key) {
    return List.of(new Command.Submit(Caller.OPERATOR, new Change(ops, key)).encode());
  }

  private static CompiledTenant compile(Catalog catalog) {
    Resource tenant = catalog.find(ResourceName.ofTenant("t"));
    return PlainCompiler.compile(tenant == null ? List.of() : catalog.resourcesOf(tenant.key()));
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

  private void keep(String what, Request request, Finding found, ToDoubleFunction<Finding> cost) {
    worst
        .computeIfAbsent(what, _ -> new TreeMap<>())
        .merge(
            request.kind(), found, (a, b) -> cost.applyAsDouble(a) < cost.applyAsDouble(b) ? b : a);
  }

  /** Prints the five worst kinds of request, and returns the worst finding. */
  private Finding report(String what, ToDoubleFunction<Finding> cost) {
    List<Map.Entry<String, Finding>> top =
        worst.get(what).entrySet().stream()
            .sorted(Map.Entry.comparingByValue(Comparator.comparingDouble(cost).reversed()))
            .limit(5)
            .toList();
    for (Map.Entry<String, Finding> each : top) {
      System.out.printf(
          "%-6s %6.2f times the price: %s (%s)%n",
          what, cost.applyAsDouble(each.getValue()), each.getKey(), each.getValue().where);
    }
    return top.getFirst().getValue();
  }
}
