package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tern.launcher.Namespaces;
import dev.tern.launcher.Node;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code tern chaos delay} and {@code lose}, as seen by connections to the controllers. */
class LinkFaultsTest {
  private static final int TRIES = 40;

  @Test
  void theyHitOnlyTheirTargetUntilMended(@TempDir Path dir) throws Exception {
    assumeTrue(Namespaces.permitted(), "needs root");
    String device;
    try (var cluster =
        TestCluster.start(dir, 2, "--partitionable", "--inputs=1", "--logical=1", "--chassis=1")) {
      Node target = cluster.select("chassis").getFirst();
      Node spared = cluster.select("logical").getFirst();

      cluster.cli("chaos", "delay", "chassis", "--delay=1s").ok();
      cluster.cli("chaos", "delay", "chassis", "--delay=100ms").ok();
      assertThat(connected(target, 5, 90)).isZero();
      assertThat(connected(target, 5, 900)).as("the second delay replaces the first").isPositive();
      assertThat(connected(spared, TRIES, 90)).isPositive();
      var tenant = Map.of("op", "put", "kind", "tenant", "name", "far");
      assertThat(cluster.client().changeAndWait(List.of(tenant)).path("installed").asBoolean())
          .isTrue();

      cluster.cli("chaos", "cut", "chassis").ok();
      assertThat(connected(target, 1, 500)).as("a delay leads round no cut").isZero();
      cluster.cli("chaos", "mend").ok();
      assertThat(connected(target, TRIES, 90)).isPositive();

      // About half of the handshakes lose one of their first two packets.
      cluster.cli("chaos", "lose", "chassis", "--loss=30").ok();
      assertThat(connected(target, TRIES, 100)).isBetween(4, TRIES - 4);
      assertThat(connected(spared, TRIES, 900)).isEqualTo(TRIES);
      cluster.cli("chaos", "mend").ok();
      assertThat(connected(target, TRIES, 900)).isEqualTo(TRIES);

      cluster.cli("chaos", "delay", "chassis").ok();
      device = "late" + target.port();
      assertThat(delayLines(device)).hasSize(1);
    }
    for (int i = 0; i < 300 && !delayLines(device).isEmpty(); i++) {
      Thread.sleep(100);
    }
    assertThat(delayLines(device)).as("none outlives the cluster").isEmpty();
  }

  private static List<ProcessHandle> delayLines(String device) {
    return ProcessHandle.allProcesses()
        .filter(each -> each.info().commandLine().orElse("").contains("tern-delay " + device))
        .toList();
  }

  /** How many of so many handshakes end in time. */
  private static int connected(Node node, int tries, int withinMs) throws IOException {
    int connected = 0;
    for (int i = 0; i < tries; i++) {
      try (var socket = new Socket()) {
        long start = System.nanoTime();
        socket.connect(new InetSocketAddress(node.host(), node.port()), withinMs);
        connected += System.nanoTime() - start < withinMs * 1_000_000L ? 1 : 0;
      } catch (SocketTimeoutException _) {
        // It is not counted.
      }
    }
    return connected;
  }
}
