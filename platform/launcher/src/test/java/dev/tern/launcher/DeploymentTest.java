package dev.tern.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeploymentTest {
  private static final String FILE =
      """
      {"format": 1, "plaintext": true,
       "inputs": [{"name": "input-0", "host": "ctl1", "port": 8400}],
       "logical": [{"name": "logical-0", "host": "ctl2", "port": 8410}],
       "chassis": [{"name": "chassis-0", "host": "ctl3", "port": 8420}],
       "operator_token_sha256": "%s"}"""
          .formatted("0".repeat(64));

  @Test
  void anEditThatBeginsDuringAnotherIsNotLost(@TempDir Path dir) throws Exception {
    Path file = Files.writeString(dir.resolve(Deployment.FILE), FILE);
    var second = new Thread(() -> Deployment.edit(file, text -> text.replace("ctl2", "b")));
    var halted = Set.of(Thread.State.BLOCKED, Thread.State.TERMINATED);
    Deployment.edit(
        file,
        text -> {
          second.start();
          assertThat(Waiting.until(Duration.ofMinutes(1), () -> halted.contains(second.getState())))
              .isTrue();
          return text.replace("ctl1", "a");
        });
    second.join();
    assertThat(Files.readString(file)).doesNotContain("ctl1", "ctl2");
  }
}
