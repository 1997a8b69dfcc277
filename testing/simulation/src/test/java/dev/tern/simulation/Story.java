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
import dev.tern.node.Endpoint;
import dev.tern.node.Member;
import dev.tern.node.Tuning;
import dev.tern.node.sim.SimHost;
import dev.tern.node.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** One seed's run: random changes on a cluster of random shape, among faults. */
final class Story {
  private static final int STEPS = 90;
  private static final RandomChanges.Shape SHAPE = new RandomChanges.Shape(4, 3, 6, true);

  private final SimWorld world;
  private final Random random;
  private final RandomChanges changes;
  private final SimulatedCluster cluster;

  /** Nodes that take no question, because the story keeps them out of reach. */
  private final List<String> away = new ArrayList<>();

  Story(long seed) {
    this(seed, new CommittedLog(false));
  }

  Story(long seed, CommittedLog log) {
    world = new SimWorld(seed);
    random = world.random();
    changes = new RandomChanges(seed, SHAPE);
    var tuning =
        new Tuning(
            Map.of(
                "chassis_drivers",
                1L + random.nextInt(2),
                "chassis_audit_period_ms",
                1000L,
                "stream_history_kb",
                random.nextBoolean() ? 8L : 1024L,
                "stream_history_min_ms",
                0L));
    cluster =
        new SimulatedCluster(
            world, log, 2 + random.nextInt(2), 2 + random.nextInt(3), SHAPE.switches(), tuning);
    commit(1);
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

  private void amongFaults(Runnable change) {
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
    expectInstalled(ofSeconds(20));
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
        takeAway(pick(layers.remove(random.nextInt(layers.size()))).name());
      }
    }
    expectInstalled(ofSeconds(10));
  }

  private void expectInstalled(Duration limit) {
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

  private void takeAway(String node) {
    away.add(node);
    int how = random.nextInt(5);
    if (how == 0) {
      cluster.hosts.get(node).kill();
    } else if (how == 1) {
      cluster.hosts.get(node).pause();
    } else {
      var others = new ArrayList<>(cluster.hosts.keySet());
      others.remove(node);
      others.add(SimulatedCluster.SWITCH_HOST);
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

  /** Only group streams promise to bear frames out of order; other links rest on TCP's. */
  private boolean carriesGroups(Endpoint server) {
    Member input = cluster.file.inputs().getFirst();
    return server.host().startsWith("logical")
        || (server.host().startsWith("input")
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

  private <T> T pick(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  private static int[] keys(List<Integer> keys) {
    return keys.stream().mapToInt(key -> key).toArray();
  }
}
