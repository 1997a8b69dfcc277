package dev.tern.system.switches;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.LocalCluster;
import dev.tern.launcher.Node;
import dev.tern.launcher.Processes;
import dev.tern.launcher.Waiting;
import dev.tern.system.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An upgrade of a local cluster gives Open vSwitch a new agent, and leaves it running. */
class UpgradeOfRealSwitchTest {
  @TempDir Path dir;

  @Test
  void theSwitchRunsOnAndItsNewAgentEndsWithIt() throws IOException {
    try (var cluster =
        TestCluster.start(dir, 0, "--ovs=1", "--inputs=1", "--logical=1", "--chassis=1")) {
      Node before = Processes.running(cluster.select("hv-0")).getFirst();
      Path pidFile = Path.of(before.data(), "tern-agent-br-int.pid");
      ProcessHandle.of(Long.parseLong(Files.readString(pidFile).strip()))
          .orElseThrow()
          .destroyForcibly();
      Path manifest = dir.resolve("cluster.json");
      Files.writeString(
          manifest,
          Files.readString(manifest).replace("/libexec/ovs-switch", "/older/libexec/ovs-switch"));

      cluster.cli("upgrade").ok();
      assertThat(Processes.running(List.of(LocalCluster.open(dir).node("hv-0"))))
          .map(Node::pid)
          .containsExactly(before.pid());
      Path agent = Path.of("/proc", Files.readString(pidFile).strip(), "cwd");
      assertThat(agent).exists();

      cluster.cli("down").ok();
      assertThat(Waiting.until(Duration.ofSeconds(10), () -> !Files.exists(agent))).isTrue();
    }
  }
}
