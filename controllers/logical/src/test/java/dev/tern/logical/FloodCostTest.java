package dev.tern.logical;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tern.config.command.Group;
import dev.tern.node.Shard;
import dev.tern.pipeline.PlainCompiler;
import dev.tern.pipeline.Saved;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Broadcast costs what a change touches. Work is counted as the bytes that it allocates, which do
 * not depend on the machine's load.
 */
class FloodCostTest {
  private static final int FEW = 100;
  private static final int TIMES = 16;

  @Test
  void aPortOfOneNetworkCostsTheSameBesideManyOthers() {
    assertGrowsAtMost(2, FloodCostTest::manyNetworks, tenant -> tenant.workOf(delete(0)));
  }

  @Test
  void soDoesOneThatBringsANewSwitch() {
    assertGrowsAtMost(
        2,
        FloodCostTest::manyNetworks,
        tenant ->
            tenant
                .sentFor("{'op':'patch','kind':'port','tenant':'t','name':'p0','switch':'hv-20'}")
                .stream()
                .filter(record -> record.length > 20 * 16)
                .count());
  }

  @Test
  void aPortCostsTheSameInAWideNetworkHoweverManyOtherSwitchesHavePorts() {
    assertGrowsAtMost(3, FloodCostTest::oneNetwork, tenant -> tenant.workOf(delete(0)));
  }

  @Test
  void aSnapshotCostsAsMuchAsTheTenantHas() {
    assertGrowsAtMost(
        2 * TIMES,
        FloodCostTest::manyNetworks,
        tenant -> work(() -> tenant.compiler.snapshot(Lanes.ALL).forEachRemaining(_ -> {})));
  }

  @Test
  void soDoesTheStartOfATraceOrADryRun() {
    assertGrowsAtMost(
        2 * TIMES,
        FloodCostTest::manyNetworks,
        tenant -> work(() -> new PlainCompiler(tenant.saved.resourcesOf("t"))));
  }

  private static void assertGrowsAtMost(
      int factor, IntFunction<Tenant> ofSize, ToLongFunction<Tenant> cost) {
    var _ = cost.applyAsLong(ofSize.apply(FEW)); // It loads the classes.
    long small = cost.applyAsLong(ofSize.apply(FEW));
    assertThat(small).isPositive();
    assertThat(cost.applyAsLong(ofSize.apply(TIMES * FEW))).isLessThanOrEqualTo(factor * small);
  }

  /** Each has one port with a virtual IP. They are on 20 switches. */
  private static Tenant manyNetworks(int networks) {
    var tenant = new Tenant(21);
    tenant.add(
        networks,
        i ->
            network(i)
                + ",{'op':'put','kind':'port','tenant':'t','name':'p%d','subnet':'s%d','switch':'hv-%d','allowed_address_pairs':[{'ip':'10.0.255.0/24'}]}"
                    .formatted(i, i, i % 20));
    return tenant;
  }

  /** Each switch has 50 of its ports. */
  private static Tenant oneNetwork(int ports) {
    var tenant = new Tenant(ports / 50);
    tenant.add(1, FloodCostTest::network);
    tenant.add(
        ports,
        i ->
            "{'op':'put','kind':'port','tenant':'t','name':'p%d','subnet':'s0','switch':'hv-%d'}"
                .formatted(i, i / 50));
    return tenant;
  }

  private static String network(int i) {
    return """
    {'op':'put','kind':'network','tenant':'t','name':'n%d','broadcast':true},
    {'op':'put','kind':'subnet','tenant':'t','name':'s%d','network':'n%d','cidr':'10.0.0.0/16'}"""
        .formatted(i, i, i);
  }

  private static String delete(int port) {
    return "{'op':'delete','kind':'port','tenant':'t','name':'p%d'}".formatted(port);
  }

  private static long work(Runnable job) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    job.run();
    return threads.getCurrentThreadAllocatedBytes() - before;
  }

  private static final class Tenant {
    final Saved saved = new Saved();
    final IncrementalCompiler compiler =
        new IncrementalCompiler(new Shard(0, 1), 1, LogicalController.PROMPT_RULES);

    Tenant(int switches) {
      var _ = compiler.apply(saved.accept(Saved.putSwitches(switches)).records());
      add(1, _ -> "{'op':'put','kind':'tenant','name':'t'}");
    }

    void add(int count, IntFunction<String> ops) {
      String all = IntStream.range(0, count).mapToObj(ops).collect(joining(",", "[", "]"));
      var _ = compiler.apply(saved.accept(all).records());
    }

    long workOf(String op) {
      Group group = saved.accept("[" + op + "]");
      return work(() -> Lanes.of(compiler, group.records()).both(Lanes.ALL));
    }

    List<byte[]> sentFor(String op) {
      return Lanes.of(compiler, saved.accept("[" + op + "]").records()).both(Lanes.ALL);
    }
  }
}
