package dev.tern.input.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.input.Inputs;
import dev.tern.launcher.Waiting;
import dev.tern.node.Member;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeProbesTest {
  @Test
  void aNodeDoesNotAnswerForAFormerOneAtItsAddress(@TempDir Path dir) throws IOException {
    try (var inputs = new Inputs(dir, 1, Map.of());
        var probes = new NodeProbes(inputs.cluster(), null, Stream::empty)) {
      Member present = inputs.cluster().inputs().getFirst();
      assertThat(
              Waiting.until(Duration.ofSeconds(60), () -> probes.ask(present).join().isPresent()))
          .isTrue();
      assertThat(probes.ask(new Member("former", present.host(), present.port())).join()).isEmpty();
    }
  }
}
