package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.Waiting;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HeapTargetTest {
  private static final long MB = 1 << 20;

  @TempDir Path dir;

  @Test
  void anIdleHeapShrinksFromItsLimitUnlessTheOperatorChoseItsSize() {
    try (var cluster =
        TestCluster.start(
            dir,
            1,
            "--inputs=1",
            "--logical=1",
            "--chassis=1",
            "--no-small",
            "--jvm=-Xmx2g",
            "--jvm=input:-XX:InitialHeapSize=1g",
            "--jvm=logical:-Xms900m",
            "--jvm=chassis:-XX:SoftMaxHeapSize=1500m")) {
      assertThat(
              Waiting.until(
                  Duration.ofSeconds(60),
                  () ->
                      target(cluster, "input-0") < 300 * MB
                          && heap(cluster, "input-0") < 300 * MB
                          && target(cluster, "logical-0") == 900 * MB))
          .isTrue();
      assertThat(target(cluster, "input-0")).isGreaterThanOrEqualTo(16 * MB);
      assertThat(heap(cluster, "logical-0")).isGreaterThanOrEqualTo(900 * MB);
      assertThat(target(cluster, "chassis-0")).isEqualTo(1500 * MB);
    }
  }

  private static long heap(TestCluster cluster, String node) {
    return cluster.metric(cluster.select(node), "jvm_memory_committed_bytes{area=\"heap\"}");
  }

  private static long target(TestCluster cluster, String node) {
    return cluster.metric(cluster.select(node), "tern_heap_target_bytes");
  }
}
