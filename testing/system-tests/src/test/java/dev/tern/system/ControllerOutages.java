package dev.tern.system;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tern.launcher.Fault;
import dev.tern.launcher.Namespaces;
import dev.tern.launcher.Node;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;

/**
 * What the tests of failing controllers share. They are two classes, so that they run side by side.
 */
abstract class ControllerOutages {
  /** Longer than the promised delay, so that waiting for the node's return cannot pass. */
  static final Duration OUTAGE = Duration.ofSeconds(12);

  @TempDir Path dir;

  LoadedCluster threePerLayer(Fault fault) {
    if (!fault.cuts()) {
      return new LoadedCluster(dir, "--logical=3", "--chassis=3");
    }
    assumeTrue(Namespaces.permitted(), "cuts need root");
    return new LoadedCluster(dir, "--logical=3", "--chassis=3", "--partitionable");
  }

  static void outage(LoadedCluster run, Fault fault, List<Node> nodes) {
    run.cluster.chaos().inflict(fault, nodes, OUTAGE);
    run.cluster.local().awaitReady(nodes);
    run.awaitProgress();
  }
}
