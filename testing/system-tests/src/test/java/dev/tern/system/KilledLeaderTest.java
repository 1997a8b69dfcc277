package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.Fault;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KilledLeaderTest {
  /** Heartbeats are 500 ms apart, so silence alone starts no election for 2.5 s. */
  @Test
  void itsClosedLinksStartAnElectionBeforeItsSilenceWould(@TempDir Path dir) {
    try (var cluster = TestCluster.start(dir, 1, "--set=election_timeout_ms=3000")) {
      cluster.client().change(putTenant("before"));
      cluster.chaos().inflict(Fault.KILL, cluster.select("leader"));
      long killedNanos = System.nanoTime();
      cluster.client().change(putTenant("after"));
      assertThat(Duration.ofNanos(System.nanoTime() - killedNanos))
          .isLessThan(Duration.ofMillis(2400));
    }
  }

  private static List<Map<String, String>> putTenant(String name) {
    return List.of(Map.of("op", "put", "kind", "tenant", "name", name));
  }
}
