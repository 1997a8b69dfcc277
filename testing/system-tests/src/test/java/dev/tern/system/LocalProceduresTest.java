package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.launcher.LocalCluster;
import dev.tern.launcher.Node;
import dev.tern.launcher.Processes;
import dev.tern.launcher.Role;
import dev.tern.node.Pause;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands for a local cluster end only when their work is done, and spoil nothing. */
class LocalProceduresTest {
  @TempDir Path dir;

  @Test
  void upReturnsOnlyWhenTheSwitchesThatItStartedAreFilled() throws IOException {
    try (var cluster = TestCluster.start(dir, 8)) {
      for (int turn = 0; turn < 3; turn++) {
        Processes.kill(LocalCluster.open(dir).nodes(Role.SWITCH));
        Pause.sleep(Duration.ofSeconds(2));
        cluster.cli("up").ok();
        for (Path log : LocalCluster.open(dir).switchLogs().values()) {
          assertThat(Files.readAllLines(log).getLast()).doesNotContain("\"boot\"");
        }
      }
    }
  }

  @Test
  void anotherInstallationDoesNotResizeTheCluster() {
    try (var cluster = TestCluster.start(dir, 2)) {
      String classes = System.getProperty("tern.classpath");
      System.setProperty("tern.classpath", classes + ":another");
      try {
        assertThat(cluster.cli("resize", "--logical=2", "--chassis=3").err())
            .contains("tern upgrade");
      } finally {
        System.setProperty("tern.classpath", classes);
      }
      assertThat(LocalCluster.open(dir).nodes(Role.CHASSIS))
          .map(Node::name)
          .containsExactly("chassis-0", "chassis-1");
    }
  }
}
