package dev.tern.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.Caller;
import dev.tern.config.Change;
import dev.tern.config.Command;
import dev.tern.config.OperationParser;
import dev.tern.config.Result;
import dev.tern.node.Json;
import dev.tern.node.Tuning;
import dev.tern.node.sim.SimWorld;
import java.util.ArrayList;
import java.util.List;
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

  /** A settled cut is old enough for its links to have timed out. */
  private static boolean installs(Case story) {
    var world = new SimWorld(story.toString().hashCode());
    var cluster = new SimulatedCluster(world, 2, 3, SWITCHES, Tuning.DEFAULTS);
    int known = story.switches == Switches.NEW ? SWITCHES / 2 : SWITCHES;
    commit(
        cluster,
        """
        {"op": "put", "kind": "tenant", "name": "t"},
        {"op": "put", "kind": "network", "tenant": "t", "name": "n"},
        {"op": "put", "kind": "subnet", "tenant": "t", "name": "s", "network": "n",
         "cidr": "10.0.0.0/24"},"""
            + switchesWithPorts(known, "a"));
    world.run(ofMillis(1500));
    assertThat(cluster.delivered()).isTrue();

    Stream.concat(cluster.hosts.keySet().stream(), Stream.of(SimulatedCluster.SWITCH_HOST))
        .filter(other -> other.startsWith(story.from) && !other.equals(story.node))
        .forEach(
            other -> {
              if (story.way != Way.IN) {
                world.cutOneWay(story.node, other);
              }
              if (story.way != Way.OUT) {
                world.cutOneWay(other, story.node);
              }
            });
    if (story.node.startsWith("input") && story.from.equals("input")) {
      cluster.inputs.get(story.node).cutFromLeader(true);
    }
    world.run(story.settled ? ofSeconds(8) : ofMillis(1));
    if (story.switches == Switches.EMPTIED) {
      cluster.switches.forEach(machine -> machine.restart());
    }
    commit(cluster, switchesWithPorts(SWITCHES, "b"));
    world.run(ofSeconds(2));

    return cluster.delivered()
        && cluster.inputs.get("input-1").installs.installedThrough() == cluster.log.group();
  }

  private static String switchesWithPorts(int count, String prefix) {
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                SwitchChurn.put(index, index)
                    + """
                    ,{"op": "put", "kind": "port", "tenant": "t", "name": "%s%d", "subnet": "s",
                      "switch": "hv-%2$d"}"""
                        .formatted(prefix, index))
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
