package dev.tern.system;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tern.launcher.Fault;
import dev.tern.launcher.Namespaces;
import dev.tern.launcher.Node;
import dev.tern.launcher.Role;
import dev.tern.node.Pause;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.node.ObjectNode;

/**
 * Overlapping random faults, far past what the delay promise covers, with histories and logs so
 * short that nodes often need snapshots. Time may be lost, but never a right answer. Between storms
 * an operator renumbers a switch's tunnel, or deletes a switch and registers it again.
 */
@OnRequest
class MayhemTest {
  private static final int STORMS = 4;
  private static final int STEPS_PER_STORM = 20;
  private static final List<Fault> FAULTS =
      List.of(Fault.KILL, Fault.PAUSE, Fault.PAUSE, Fault.CUT, Fault.CUT_IN, Fault.CUT_OUT);

  @TempDir Path dir;

  static IntStream seeds() {
    int first = Integer.getInteger("tern.faults.seed", 1);
    return IntStream.range(first, first + Integer.getInteger("tern.faults.seeds", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noStormBreaksAPromiseOfSafety(int seed) throws IOException {
    assumeTrue(Namespaces.permitted(), "cuts need root");
    var random = new Random(seed);
    try (var run =
        new LoadedCluster(
            dir,
            "--partitionable",
            seed % 3 == 0 ? "--inputs=5" : "--inputs=3",
            "--tls=" + (seed % 4 == 0),
            "--logical=3",
            "--chassis=3",
            "--set=stream_history_kb=32",
            "--set=stream_history_min_ms=200",
            "--set=stream_queue_kb=64",
            "--set=snapshot_after_bytes=262144",
            "--set=log_segment_bytes=65536")) {
      run.load.seed = seed;
      run.check.maxDelay = Duration.ofMinutes(5);
      run.judge(
          () -> {
            for (int storm = 0; storm < STORMS; storm++) {
              editASwitch(run, random, storm);
              storm(run, random);
              run.awaitProgress();
            }
          });
    }
  }

  private static void storm(LoadedCluster run, Random random) {
    List<Node> controllers = run.cluster.local().controllers();
    List<Node> switches = run.cluster.local().nodes(Role.SWITCH);
    // The committed order is kept in memory, so one node must stay up for the record to be whole.
    Node spared = run.cluster.select("leader").getFirst();
    var harmed = new ArrayList<Node>();
    if (random.nextInt(3) == 0) {
      harmed.addAll(run.cluster.select("follower"));
      run.cluster.chaos().inflict(Fault.WIPE, harmed);
    }
    for (int step = 0; step < STEPS_PER_STORM; step++) {
      if (random.nextInt(6) < harmed.size()) {
        run.cluster.chaos().mend(List.of(harmed.remove(random.nextInt(harmed.size()))));
      }
      List<Node> among = random.nextInt(4) == 0 ? switches : controllers;
      Node node = among.get(random.nextInt(among.size()));
      Fault fault = FAULTS.get(random.nextInt(node.isController() ? FAULTS.size() : 2));
      if (!harmed.contains(node) && !(fault == Fault.KILL && node.name().equals(spared.name()))) {
        run.cluster.chaos().inflict(fault, List.of(node));
        harmed.add(node);
      }
      Pause.sleep(Duration.ofMillis(random.nextInt(1000)));
    }
    run.cluster.chaos().mend(harmed);
    run.cluster.local().awaitReady(controllers);
  }

  private static void editASwitch(LoadedCluster run, Random random, int storm) {
    var client = run.cluster.client();
    String name = "hv-" + random.nextInt(run.load.switches());
    var put = (ObjectNode) client.get("/v1/switches/" + name);
    put.put("op", "put").put("tunnel_ip", "100.127.0." + (1 + storm)).remove("revision");
    if (random.nextBoolean()) {
      client.change(
          List.of(Map.of("op", "delete", "kind", "switch", "name", name, "cascade", true)));
    }
    client.change(List.of(put));
  }
}
