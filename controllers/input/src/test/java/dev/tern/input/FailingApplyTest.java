package dev.tern.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Precondition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class FailingApplyTest {
  /** Has a controller apply a command that the API never makes: a condition on no operation. */
  public static void main(String[] args) throws IOException {
    try (var inputs = new Inputs(Path.of(args[0]), 1, Map.of())) {
      var empty = new Command.Submit(Caller.OPERATOR, new Change(List.of(), null));
      var command = new Command.Conditional(new Precondition(null, null), empty);
      inputs.controller(0).configuration().submit(command).exceptionally(_ -> null).join();
    }
    System.exit(0);
  }

  @Test
  void anExceptionWhileApplyingStopsTheProcess(@TempDir Path dir) throws Exception {
    Process process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                FailingApplyTest.class.getName(),
                dir.toString())
            .redirectErrorStream(true)
            .start();
    try {
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      assertThat(process.waitFor()).as(output).isEqualTo(70);
      assertThat(output).contains("stopping", "NoSuchElementException");
    } finally {
      process.destroyForcibly();
    }
  }
}
