package dev.tern.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.command.Caller;
import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.parse.OperationParser;
import dev.tern.confirm.log.AwaitedChange;
import dev.tern.node.Json;
import dev.tern.node.Tuning;
import dev.tern.node.map.Layer;
import dev.tern.node.map.ShardMap;
import dev.tern.node.map.ShardNodes;
import dev.tern.node.sim.SimHost;
import dev.tern.node.sim.SimWorld;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A change holds up only the switches that it writes. Tenant "big" has 400 ports on switches 0 and
 * 1, and "near" has one on switch 0. Two "far" tenants, one in each logical shard, are on switches
 * 2 and 3, one in each chassis shard. Pausing the builders makes a large change as slow as we like.
 */
class LargeChangeTest {
  private static final List<String> FAR = List.of("far0", "far1");

  private final SimWorld world = new SimWorld(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          world,
          2,
          2,
          4,
          new Tuning(Map.of("stream_history_kb", 512L, "stream_history_min_ms", 0L)),
          2048);
  private int edits;
  private int moves;

  @BeforeEach
  void fill() {
    commit(
        each(
            4,
            i ->
                "{'op':'put','kind':'switch','name':'hv-%d','address':'tcp:127.0.0.1:%d','datapath_id':'%016x','tunnel_ip':'172.16.0.%d'}"
                    .formatted(i, 6000 + i, i + 1, i + 1)));
    createTenant("big", 400, 0, 2);
    createTenant("near", 1, 0, 1);
    FAR.forEach(far -> createTenant(far, 2, 2, 2));
    assertThat(world.runUntil(cluster::delivered, ofSeconds(5))).isTrue();
    world.run(ofSeconds(1));
  }

  @Test
  void tenantsOnOtherSwitchesPassALargeChangeAndThoseOnItsSwitchesWait() {
    cluster.builders.values().forEach(SimHost::pause);
    List<AtomicBoolean> held = List.of(moveBig(), edit("near"), edit("big"));

    for (int round = 0; round < 20; round++) {
      expectFarTenantsToBePrompt();
      world.run(ofMillis(100));
    }
    assertThat(held).noneMatch(AtomicBoolean::get);

    cluster.builders.values().forEach(SimHost::resume);
    world.run(ofMillis(200));
    assertThat(held).allMatch(AtomicBoolean::get);
    assertThat(cluster.delivered()).isTrue();
  }

  @Test
  void aPeerSendsThePartThatADeadReplicaAnnounced() {
    cluster.hosts.get("logical-1").pause();
    cluster.builders.get("logical-0").pause();
    AtomicBoolean moved = moveBig();
    expectFarTenantsToBePrompt();
    assertThat(moved).isFalse();

    cluster.hosts.get("logical-0").kill();
    cluster.hosts.get("logical-1").resume();
    world.run(ofMillis(200));
    assertThat(moved).isTrue();
    assertThat(cluster.delivered()).isTrue();
  }

  @Test
  void aTwinTakesOverFromAReplicaThatGetsSmallGroupsButNoLargeParts() {
    world.limitFrames("chassis-0", 8 << 10);
    AtomicBoolean moved = moveBig();
    expectFarTenantsToBePrompt();

    assertThat(world.runUntil(moved::get, ofSeconds(2))).isTrue();
    expectFarTenantsToBePrompt();
  }

  @Test
  void aHeldSwitchThatRestartsIsFilledOnlyWithAWholePrefix() {
    cluster.builders.values().forEach(SimHost::pause);
    moveBig();
    edit("near");
    cluster.switches.getFirst().restart();
    world.run(ofSeconds(2));
    assertThat(cluster.switches.getFirst().rules()).as("behind the commit point").isEmpty();

    cluster.builders.values().forEach(SimHost::resume);
    assertThat(world.runUntil(cluster::delivered, ofSeconds(1))).isTrue();
  }

  /** The records of these moves are several times the history, and so cannot be what it keeps. */
  @Test
  void aChassisLayerFarBehindOnLargeChangesCatchesUpWithoutLoadingAgain() {
    List<SimHost> chassis = List.of(cluster.hosts.get("chassis-0"), cluster.hosts.get("chassis-1"));
    chassis.forEach(SimHost::pause);
    List<AtomicBoolean> moves = IntStream.range(0, 4).mapToObj(_ -> moveBig()).toList();
    world.run(ofMillis(300));
    double before = reloads();

    chassis.forEach(SimHost::resume);
    world.run(ofSeconds(3));
    assertThat(moves).allMatch(AtomicBoolean::get);
    assertThat(reloads()).isEqualTo(before);
  }

  /** The builders take longer over each part than there is between two, so one is always held. */
  @Test
  void aShardIsHealedAmongLargeChangesThatNeverLetUp() {
    ShardMap apart =
        ShardMap.of(cluster.file).with(Layer.CHASSIS, 1, new ShardNodes("chassis-1", null, null));
    cluster.posts.values().forEach(post -> post.deliver(apart));
    world.run(ofSeconds(11));
    cluster.builders.values().forEach(host -> host.cost(ofMillis(35)));
    cluster.hosts.get("chassis-1").kill();
    AtomicBoolean orphaned = edit("far0");
    moveBig();
    double before = reloads();

    cluster
        .posts
        .get("chassis-0")
        .deliver(apart.with(Layer.CHASSIS, 1, new ShardNodes("chassis-0", null, null)));
    for (int tenths = 0; tenths < 30 && !orphaned.get(); tenths++) {
      moveBig();
      world.run(ofMillis(100));
    }

    assertThat(orphaned).isTrue();
    assertThat(reloads()).isEqualTo(before);
  }

  private static double reloads() {
    var counter = PrometheusRegistry.defaultRegistry.scrape("tern_stream_reloads"::equals);
    return ((CounterSnapshot) counter.get(0)).getDataPoints().getFirst().getValue();
  }

  private void expectFarTenantsToBePrompt() {
    List<AtomicBoolean> changes = FAR.stream().map(this::edit).toList();
    world.run(ofMillis(20));
    assertThat(changes).as("far tenants' changes, after 20 ms").allMatch(AtomicBoolean::get);
  }

  private void createTenant(String name, int ports, int firstSwitch, int switches) {
    commit(
        """
        {'op':'put','kind':'tenant','name':'T'},
        {'op':'put','kind':'network','tenant':'T','name':'n0'},
        {'op':'put','kind':'network','tenant':'T','name':'n1'},
        {'op':'put','kind':'subnet','tenant':'T','name':'s','network':'n0','cidr':'10.0.0.0/16'},
        """
            .concat(
                each(
                    ports,
                    i ->
                        "{'op':'put','kind':'port','tenant':'T','name':'p%d','subnet':'s','switch':'hv-%d'}"
                            .formatted(i, firstSwitch + i % switches)))
            .replace("'T'", "'" + name + "'"));
  }

  private AtomicBoolean moveBig() {
    return commit(
        "{'op':'patch','kind':'subnet','tenant':'big','name':'s','network':'n%d'}"
            .formatted(++moves % 2));
  }

  private AtomicBoolean edit(String tenant) {
    return commit(
        "{'op':'patch','kind':'port','tenant':'%s','name':'p0','ip':'10.0.9.%d'}"
            .formatted(tenant, ++edits));
  }

  private static String each(int count, IntFunction<String> op) {
    return IntStream.range(0, count).mapToObj(op).collect(joining(","));
  }

  /** Returns a flag that is set once an input controller calls the change installed. */
  private AtomicBoolean commit(String ops) {
    var json = Json.MAPPER.readTree("[" + ops.replace('\'', '"') + "]");
    var change = new dev.tern.config.command.Change(OperationParser.operations(json), null);
    var accepted =
        (Result.Accepted)
            cluster
                .log
                .commit(List.of(new Command.Submit(Caller.OPERATOR, change)))
                .results()
                .getFirst();
    cluster.inputs.values().forEach(SimulatedInput::follow);
    var installed = new AtomicBoolean();
    cluster
        .inputs
        .get("input-0")
        .installs
        .await(
            new AwaitedChange(
                accepted.group(), keys(accepted.tenants()), keys(accepted.switches())),
            ofSeconds(30).toNanos(),
            pending -> {
              if (pending.installed()) {
                cluster.promises.calledInstalled(accepted);
                installed.set(true);
              }
            });
    return installed;
  }

  private static int[] keys(List<Integer> keys) {
    return keys.stream().mapToInt(key -> key).toArray();
  }
}
