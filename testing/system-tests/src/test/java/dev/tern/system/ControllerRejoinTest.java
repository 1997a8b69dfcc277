package dev.tern.system;

import dev.tern.launcher.Fault;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One controller of each layer meets each fault, and rejoins. */
class ControllerRejoinTest extends ControllerOutages {
  /** The second round hits the twins of the first, so it also shows that those have rejoined. */
  @OnRequest
  @ParameterizedTest
  @EnumSource(names = {"KILL", "WIPE", "PAUSE", "SLOW", "CUT", "CUT_OUT", "CUT_IN"})
  void oneControllerPerLayerFailsAndRejoins(Fault fault) throws IOException {
    try (var run = threePerLayer(fault)) {
      run.survive(
          () -> {
            outage(run, fault, run.cluster.select("leader", "logical-0", "chassis-0"));
            outage(run, fault, run.cluster.select("follower", "logical-1", "chassis-1"));
          });
    }
  }
}
