package dev.tern.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.chassis.model.ModelSwitch;
import dev.tern.config.RandomChanges;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.confirm.log.AwaitedChange;
import dev.tern.confirm.tier.Settled;
import dev.tern.model.Kind;
import dev.tern.node.ClusterFile;
import dev.tern.node.Endpoint;
import dev.tern.node.Member;
import dev.tern.node.Replica;
import dev.tern.node.Tuning;
import dev.tern.node.map.Layer;
import dev.tern.node.map.MapPost;
import dev.tern.node.map.ShardMap;
import dev.tern.node.sim.SimHost;
import dev.tern.node.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One seed's run: random changes on a cluster of random shape, among faults. */
final class Story {
  private static final int STEPS = 90;
  private static final RandomChanges.Shape SHAPE = new RandomChanges.Shape(4, 3, 6, true);

  private final SimWorld world;
  private final Random random;
  private final RandomChanges changes;
  final SimulatedCluster cluster;

  /** Nodes that take no question, because the story keeps them out of reach. */
  final List<String> away = new ArrayList<>();

  Story(long seed) {
    this(seed, new CommittedLog(false));
  }

  Story(long seed, CommittedLog log) {
    this(
        seed,
        log,
        random -> {
          Tuning tuning = tuning(1 + random.nextInt(2), random.nextBoolean() ? 8 : 1024);
          return SimulatedCluster.file(2 + random.nextInt(2), 2 + random.nextInt(3), tuning);
        });
  }

  private Story(long seed, CommittedLog log, Function<Random, ClusterFile> shape) {
    world = new SimWorld(seed);
    random = world.random();
    changes = new RandomChanges(seed, SHAPE);
    cluster = new SimulatedCluster(world, log, shape.apply(random), SHAPE.switches());
    commit(1);
  }

  /** On two or three zones of any sizes, so that a logical node may run many shards. */
  static Story inZones(long seed, long historyKb) {
    return new Story(
        seed,
        new CommittedLog(false),
        random -> SimulatedCluster.file(zones(random), zones(random), tuning(1, historyKb)));
  }

  /** With a planner, and three to five nodes in each layer. */
  static Story planned(long seed) {
    var log = new CommittedLog(false);
    List<String> shapes = List.of("abc", "aab", "abca", "abab", "abcab");
    return new Story(
        seed,
        log,
        random -> {
          ClusterFile file =
              SimulatedCluster.file(
                  shapes.get(random.nextInt(5)), shapes.get(random.nextInt(4)), tuning(1, 1024));
          log.map = ShardMap.of(file).numbered(1);
          return file;
        });
  }

  private static String zones(Random random) {
    var zones = new StringBuilder(List.of("ab", "ac", "bc").get(random.nextInt(3)));
    for (int more = random.nextInt(4); more > 0; more--) {
      zones.insert(random.nextInt(zones.length() + 1), "abc".charAt(random.nextInt(3)));
    }
    return zones.toString();
  }

  private static Tuning tuning(long drivers, long historyKb) {
    return new Tuning(
        Map.of(
            "chassis_drivers",
            drivers,
            "chassis_audit_period_ms",
            1000L,
            "stream_history_kb",
            historyKb,
            "stream_history_min_ms",
            0L));
  }

  /** Any faults, any number at once: no promise breaks, and all is installed once they end. */
  void withAnyFaults() {
    amongFaults(() -> commit(1 + random.nextInt(3)));
  }

  /** The same, while datapaths keep passing from key to key. */
  void withSwitchesRegisteredAgain() {
    amongFaults(
        () -> {
          if (random.nextInt(3) == 0) {
            commit(() -> SwitchChurn.next(random, SHAPE.switches()), 1 + random.nextInt(3));
          } else {
            commit(1 + random.nextInt(3));
          }
        });
  }

  /** The same, while shards move at random, and each node acts on a map of its own. */
  void withAnyMaps() {
    var maps = new ArrayList<>(List.of(ShardMap.of(cluster.file)));
    playFaults(
        () -> {
          commit(1 + random.nextInt(3));
          if (random.nextInt(4) == 0) {
            maps.add(
                WildMaps.next(
                    maps.getLast(),
                    random.nextInt(4) == 0 ? Layer.LOGICAL : Layer.CHASSIS,
                    random));
          }
          for (MapPost post : cluster.posts.values()) {
            if (random.nextBoolean()) {
              post.deliver(random.nextInt(20) == 0 ? pick(maps) : maps.getLast());
            }
          }
        });
    cluster.posts.values().forEach(post -> post.deliver(maps.getLast()));
    expectInstalled(ofSeconds(20));
  }

  private void amongFaults(Runnable change) {
    playFaults(change);
    expectInstalled(ofSeconds(20));
  }

  void playFaults(Runnable change) {
    world.maxDelay(ofNanos(50_000L << random.nextInt(7)));
    world.scramble(this::carriesGroups, random.nextInt(3) * 0.02);
    cluster.switches.forEach(machine -> machine.bundleIdleLimit(ofMillis(60)));
    world.run(ofMillis(random.nextInt(400)));
    for (int step = 0; step < STEPS; step++) {
      if (random.nextInt(4) == 0) {
        anyFault();
      } else {
        change.run();
      }
      if (random.nextInt(4) == 0) {
        cluster.builders.values().forEach(random.nextBoolean() ? SimHost::pause : SimHost::resume);
      }
      world.run(ofNanos(random.nextLong(50_000L << random.nextInt(13))));
    }
    cluster.mend();
    world.scramble(_ -> false, 0);
  }

  /** One controller in each layer fails and stays away: changes are installed all the same. */
  void withOneFaultInEachLayer() {
    expectInstalled(ofSeconds(5));
    var layers =
        new ArrayList<>(
            List.of(cluster.file.inputs(), cluster.file.logical(), cluster.file.chassis()));
    for (int step = 0; step < STEPS / 2; step++) {
      commit(1 + random.nextInt(3));
      world.run(ofNanos(random.nextLong(50_000L << random.nextInt(8))));
      if (!layers.isEmpty() && random.nextInt(8) == 0) {
        takeAway(List.of(pick(layers.remove(random.nextInt(layers.size()))).name()));
      }
    }
    expectInstalled(ofSeconds(10));
  }

  /** Each zone in turn fails whole, and stays away until changes are installed without it. */
  void withEachZoneLost() {
    for (String zone : List.of("a", "b", "c")) {
      expectInstalled(ofSeconds(20));
      world.run(ofSeconds(3));
      trickle(5);
      takeAwayZone(zone);
      trickle(8);
      expectInstalled(ofSeconds(2));
      away.clear();
      cluster.mend();
    }
  }

  /**
   * Both replicas of a logical shard, or all, keep restarting among changes. A chassis node may be
   * the last to hear of it, and an input controller may be down. No chassis node ever loads again.
   */
  void withLogicalShardsRestarted() {
    expectInstalled(ofSeconds(5));
    world.run(ofSeconds(1));
    world.afterEachStep(this::forbidReloads);
    if (random.nextBoolean()) {
      takeAway(List.of(pick(cluster.file.inputs()).name()));
    }
    for (int round = 0; round < 4; round++) {
      List<Member> dead =
          random.nextInt(4) == 0
              ? cluster.file.logical()
              : pick(cluster.file.shards(cluster.file.logical())).stream()
                  .map(Replica::member)
                  .toList();
      trickle(8);
      dead.forEach(node -> cluster.hosts.get(node.name()).kill());
      trickle(random.nextInt(4));
      SimHost late = cluster.hosts.get(pick(cluster.file.chassis()).name());
      if (random.nextBoolean()) {
        late.pause();
      }
      for (Member node : dead) {
        cluster.restart(node.name());
        world.run(ofMillis(random.nextInt(100)));
      }
      trickle(random.nextInt(3));
      world.run(ofMillis(random.nextInt(500)));
      late.resume();
      expectInstalled(ofSeconds(5));
      world.run(ofSeconds(3));
    }
  }

  private void forbidReloads() {
    cluster.chassis.forEach(
        (name, node) -> {
          if (!node.status().shards().getFirst().loaded()) {
            throw new AssertionError(name + " loads again");
          }
        });
  }

  void trickle(int groups) {
    trickle(groups, changes::next);
  }

  /** The same with no change of a switch, which can call for a resync. */
  void trickleInTenants(int groups) {
    trickle(
        groups,
        () ->
            Stream.generate(changes::next)
                .filter(
                    change ->
                        change.ops().stream().noneMatch(op -> op.target().kind() == Kind.SWITCH))
                .findFirst()
                .orElseThrow());
  }

  private void trickle(int groups, Supplier<dev.tern.config.command.Change> source) {
    for (int group = 0; group < groups; group++) {
      commit(source, 1 + random.nextInt(3));
      world.run(ofNanos(random.nextLong(50_000L << random.nextInt(11))));
    }
  }

  void expectInstalled(Duration limit) {
    var installs = pickInput().installs;
    long end = world.nanoTime() + limit.toNanos();
    while (world.nanoTime() < end
        && !(installs.installedThrough() == cluster.log.group() && cluster.delivered())) {
      world.run(ofMillis(20));
    }
    assertThat(cluster.delivered()).as("Delivered within %s", limit).isTrue();
    assertThat(installs.installedThrough()).as("Confirmed").isEqualTo(cluster.log.group());
  }

  private void commit(int count) {
    commit(changes::next, count);
  }

  private void commit(Supplier<dev.tern.config.command.Change> source, int count) {
    List<Command> commands =
        IntStream.range(0, count)
            .<Command>mapToObj(_ -> new Command.Submit(Caller.OPERATOR, source.get()))
            .toList();
    for (Result result : commit(commands)) {
      if (result instanceof Result.Accepted change) {
        await(change);
      }
    }
    if (random.nextInt(5) == 0) {
      pickInput()
          .installs
          .settled(
              settled -> {
                Command.Settle settle = cluster.log.settling(settled);
                cluster.promises.calledSettled(new Settled(settle.group(), settle.lagging()));
                for (long group : Set.copyOf(settle.confirmed().values())) {
                  List<Integer> behind =
                      settle.lagging().stream()
                          .filter(key -> settle.confirmed().getOrDefault(key, 0L) < group)
                          .toList();
                  cluster.promises.calledSettled(new Settled(group, behind));
                }
                commit(List.of(settle));
              });
    }
  }

  private List<Result> commit(List<Command> commands) {
    List<Result> results = cluster.log.commit(commands).results();
    cluster.inputs.values().forEach(SimulatedInput::follow);
    return results;
  }

  private void await(Result.Accepted change) {
    pickInput()
        .installs
        .await(
            new AwaitedChange(change.group(), keys(change.tenants()), keys(change.switches())),
            ofSeconds(30).toNanos(),
            pending -> {
              if (pending.installed()) {
                cluster.promises.calledInstalled(change);
              }
            });
  }

  private void anyFault() {
    String node = pickNode();
    SimHost host = cluster.hosts.get(node);
    ModelSwitch machine = pick(cluster.switches);
    switch (random.nextInt(18)) {
      case 0, 1, 2 -> host.pause();
      case 3 -> host.kill();
      case 4, 5 -> cluster.restart(node);
      case 6 -> world.cutOneWay(node, pickNode());
      case 7 -> world.cutOneWay(node, SimulatedCluster.SWITCH_HOST);
      case 8 -> world.cutOneWay(SimulatedCluster.SWITCH_HOST, node);
      case 9 -> machine.restart();
      case 10 -> {
        machine.host().pause();
        machine.stallAfter((int) (world.nanoTime() % 16));
      }
      case 11 -> world.resetAnyLink();
      case 12 -> {
        int kind = random.nextInt(4);
        machine.reject(rule -> rule.table() < 250 && (rule.hashCode() & 3) == kind);
      }
      case 13 -> pickInput().cutFromLeader(true);
      default -> cluster.mend();
    }
  }

  void takeAwayZone(String zone) {
    takeAway(
        cluster.file.members().stream()
            .filter(node -> zone.equals(node.zone()))
            .map(Member::name)
            .toList());
  }

  /** Nodes that are cut off together still reach each other. */
  private void takeAway(List<String> nodes) {
    away.addAll(nodes);
    int how = random.nextInt(5);
    var others = new ArrayList<>(cluster.hosts.keySet());
    others.removeAll(nodes);
    others.add(SimulatedCluster.SWITCH_HOST);
    for (String node : nodes) {
      if (how == 0) {
        cluster.hosts.get(node).kill();
      } else if (how == 1) {
        cluster.hosts.get(node).pause();
      } else {
        for (String other : others) {
          if (how != 2) {
            world.cutOneWay(node, other);
          }
          if (how != 3) {
            world.cutOneWay(other, node);
          }
        }
      }
    }
  }

  /**
   * Only group streams promise to bear frames out of order; other links, such as those for maps,
   * rest on TCP's.
   */
  private boolean carriesGroups(Endpoint server) {
    Member input = cluster.file.inputs().getFirst();
    return server.host().startsWith("logical")
        || (cluster.log.map == null
            && server.host().startsWith("input")
            && server.port() == cluster.file.endpoint(input, Member.Service.GROUPS).port());
  }

  private SimulatedInput pickInput() {
    var names = new ArrayList<>(cluster.inputs.keySet());
    names.removeAll(away);
    return cluster.inputs.get(pick(names));
  }

  private String pickNode() {
    return pick(List.copyOf(cluster.hosts.keySet()));
  }

  <T> T pick(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  private static int[] keys(List<Integer> keys) {
    return keys.stream().mapToInt(key -> key).toArray();
  }
}
