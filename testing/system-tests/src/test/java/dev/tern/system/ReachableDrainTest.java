package dev.tern.system;

import static dev.tern.input.api.CheckedApi.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.daemon.ExitCode;
import dev.tern.input.api.CheckedApi;
import dev.tern.launcher.Fault;
import dev.tern.launcher.Waiting;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A drain that finds a switch empty also waits for earlier changes, but not on dead switches. */
@Timeout(240)
class ReachableDrainTest {
  @Test
  void itWaitsForAllButThoseThatAreKnownToBeAway(@TempDir Path dir) throws Exception {
    try (var cluster = TestCluster.start(dir, 4, "--inputs=1", "--logical=1", "--chassis=1")) {
      var api =
          new CheckedApi(
              cluster.local().access().api().getFirst(), cluster.local().access().token());
      api.addTenant("t");
      api.change(
              "?wait=installed&timeout=60s",
              put("port", "t/a", "'subnet': 'web', 'switch': 'hv-0'"))
          .ok();
      cluster.chaos().inflict(Fault.KILL, cluster.select("hv-0", "hv-3"));
      cluster.cli("delete", "switch", "hv-3").ok();
      assertThat(drain(cluster, "hv-0,hv-1", "hv-2", "60s")).isZero();
      assertThat(drain(cluster, "hv-0,hv-1", "hv-2", "60s")).as("the repeat").isZero();
      assertThat(
              Waiting.until(
                  Duration.ofMinutes(1),
                  () -> cluster.cli("status").out().contains("Of 3 switches and 1 deleted, 2 are")))
          .isTrue();

      cluster.chaos().inflict(Fault.KILL, cluster.select("chassis:all"));
      assertThat(drain(cluster, "hv-2", "hv-1", "1s")).isEqualTo(ExitCode.NOT_INSTALLED);
      assertThat(drain(cluster, "hv-2", "hv-1", "1s"))
          .as("the repeat")
          .isEqualTo(ExitCode.NOT_INSTALLED);
    }
  }

  private static int drain(TestCluster cluster, String from, String to, String timeout) {
    return cluster
        .cli("drain", from, "--to=" + to, "--force", "--wait-reachable", "--timeout=" + timeout)
        .exitCode();
  }
}
