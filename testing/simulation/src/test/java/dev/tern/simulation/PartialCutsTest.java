package dev.tern.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.parse.OperationParser;
import dev.tern.node.Json;
import dev.tern.node.Tuning;
import dev.tern.node.sim.SimWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * One controller loses one role, in one direction or both, and keeps all its other links. Whatever
 * it has lost, it must leave each switch to a twin that can move it forward.
 */
class PartialCutsTest {
  private static final int SWITCHES = 6;

  private enum Way {
    OUT,
    IN,
    BOTH
  }

  private enum Switches {
    FULL,
    EMPTIED,
    NEW
  }

  private record Case(String node, String from, Way way, Switches switches, boolean settled) {}

  @Test
  void changesAreInstalledWhicheverRoleAControllerLoses() {
    List<Case> stalled = new ArrayList<>();
    for (String node : List.of("input-0", "logical-0", "chassis-0")) {
      for (String from : List.of("input", "logical", "chassis", SimulatedCluster.SWITCH_HOST)) {
        for (Way way : Way.values()) {
          for (Switches switches : Switches.values()) {
            Stream.of(false, true)
                .map(settled -> new Case(node, from, way, switches, settled))
                .filter(each -> !installs(each))
                .forEach(stalled::add);
          }
        }
      }
    }
    assertThat(stalled).isEmpty();
  }

  /**
   * The histories move past whatever the cut left behind. Then each controller in turn restarts,
   * and must serve alone in place of its twins.
   */
  @Test
  void aControllerThatRestartsBesideAnyCutServesAgain() {
    List<String> stalled = new ArrayList<>();
    for (String node : List.of("input-0", "logical-0", "logical-1", "logical-2", "chassis-0")) {
      for (String from : List.of("input", "logical", "chassis", SimulatedCluster.SWITCH_HOST)) {
        for (Way way : Way.values()) {
          var story = new Case(node, from, way, Switches.FULL, true);
          Stream.of("input-1", "logical-0", "logical-1", "chassis-0", "chassis-1")
              .filter(restarted -> !servesAfterRestart(story, restarted))
              .forEach(restarted -> stalled.add(story + " and a restart of " + restarted));
        }
      }
    }
    assertThat(stalled).isEmpty();
  }

  private static boolean servesAfterRestart(Case story, String restarted) {
    var world = new SimWorld((story + restarted).hashCode());
    var tuning = new Tuning(Map.of("stream_history_kb", 1L, "stream_history_min_ms", 0L));
    var cluster = new SimulatedCluster(world, 3, 2, SWITCHES, tuning);
    List<String> tenants = List.of("t", "u", "v"); // One for each logical shard.
    tenants.forEach(tenant -> commit(cluster, tenant(tenant) + ports(tenant, SWITCHES, "a")));
    world.run(ofMillis(1500));
    cut(cluster, story);
    for (String round : List.of("b", "c", "d")) {
      for (String tenant : tenants) {
        commit(cluster, ports(tenant, SWITCHES, round));
        world.run(ofMillis(100));
      }
    }
    cluster.restart(restarted);
    if (restarted.startsWith("chassis") && !story.node.startsWith("chassis")) {
      cluster.hosts.get(restarted.equals("chassis-0") ? "chassis-1" : "chassis-0").kill();
    }
    tenants.forEach(tenant -> commit(cluster, ports(tenant, SWITCHES, "e")));
    for (int look = 0; look < 100 && !installed(cluster); look++) {
      world.run(ofMillis(100));
    }
    return installed(cluster);
  }

  /** A settled cut is old enough for its links to have timed out. */
  private static boolean installs(Case story) {
    var world = new SimWorld(story.toString().hashCode());
    var cluster = new SimulatedCluster(world, 2, 3, SWITCHES, Tuning.DEFAULTS);
    int known = story.switches == Switches.NEW ? SWITCHES / 2 : SWITCHES;
    commit(cluster, tenant("t") + ports("t", known, "a"));
    world.run(ofMillis(1500));
    assertThat(cluster.delivered()).isTrue();

    cut(cluster, story);
    world.run(story.settled ? ofSeconds(8) : ofMillis(1));
    if (story.switches == Switches.EMPTIED) {
      cluster.switches.forEach(machine -> machine.restart());
    }
    commit(cluster, ports("t", SWITCHES, "b"));
    world.run(ofSeconds(2));
    return installed(cluster);
  }

  private static void cut(SimulatedCluster cluster, Case story) {
    Stream.concat(cluster.hosts.keySet().stream(), Stream.of(SimulatedCluster.SWITCH_HOST))
        .filter(other -> other.startsWith(story.from) && !other.equals(story.node))
        .forEach(
            other -> {
              if (story.way != Way.IN) {
                cluster.world.cutOneWay(story.node, other);
              }
              if (story.way != Way.OUT) {
                cluster.world.cutOneWay(other, story.node);
              }
            });
    if (story.node.startsWith("input") && story.from.equals("input")) {
      cluster.inputs.get(story.node).cutFromLeader(true);
    }
  }

  private static boolean installed(SimulatedCluster cluster) {
    return cluster.delivered()
        && cluster.inputs.get("input-1").installs.installedThrough() == cluster.log.group();
  }

  private static String tenant(String name) {
    return """
    {"op": "put", "kind": "tenant", "name": "%1$s"},
    {"op": "put", "kind": "network", "tenant": "%1$s", "name": "n"},
    {"op": "put", "kind": "subnet", "tenant": "%1$s", "name": "s", "network": "n",
     "cidr": "10.0.0.0/24"},"""
        .formatted(name);
  }

  /** Puts so many switches, each with a port. */
  private static String ports(String tenant, int count, String prefix) {
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                SwitchChurn.put(index, index)
                    + """
                    ,{"op": "put", "kind": "port", "tenant": "%s", "name": "%s%d", "subnet": "s",
                      "switch": "hv-%3$d"}"""
                        .formatted(tenant, prefix, index))
        .collect(Collectors.joining(","));
  }

  private static void commit(SimulatedCluster cluster, String ops) {
    var change =
        new Change(OperationParser.operations(Json.MAPPER.readTree("[" + ops + "]")), null);
    var applied = cluster.log.commit(List.of(new Command.Submit(Caller.OPERATOR, change)));
    assertThat(applied.results()).singleElement().isInstanceOf(Result.Accepted.class);
    cluster.inputs.values().forEach(SimulatedInput::follow);
  }
}
