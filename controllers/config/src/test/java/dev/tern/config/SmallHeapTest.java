package dev.tern.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.command.Caller;
import dev.tern.config.command.Result;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Runs a machine in a JVM of its own, which has little memory. */
class SmallHeapTest {
  @Test
  void keptAnswersAreRefusedBeforeTheyFillIt() throws IOException {
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx48m",
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                Child.class.getName())
            .redirectErrorStream(true)
            .start();
    String said = new String(child.getInputStream().readAllBytes(), UTF_8);
    assertThat(said).contains("refused: 429");
  }

  /** Repeats a write with a long answer, each time under a new key, until one is refused. */
  static final class Child {
    private Child() {}

    public static void main(String[] args) {
      Driver driver = Driver.withTenants();
      long heap = Runtime.getRuntime().maxMemory();
      driver.apply(
          Objects.requireNonNull(driver.machine.answerRooms().due("a", heap, List.of("a"))));
      String rule = "{direction: 'ingress', remote_group: '" + "g".repeat(128) + "'}";
      driver.accept(
          "put security_group acme/" + "g".repeat(128),
          "put security_group acme/wide {rules: [" + (rule + ",").repeat(999) + rule + "]}");
      Result last;
      int tries = 0;
      do {
        last = driver.send(Caller.OPERATOR, "k" + tries++, "patch security_group acme/wide");
      } while (last instanceof Result.Accepted);
      System.out.println("refused: " + Driver.refused(last));
    }
  }
}
