package dev.tern.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.ConfigMachine;
import dev.tern.input.replica.Configuration;
import dev.tern.launcher.Waiting;
import dev.tern.node.Member;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoggedRoomTest {
  @TempDir Path dir;

  /** The tests' heap is too small for the usual room. */
  @Test
  void eachMemberTellsTheLogHowManyAnswersItsHeapHolds() throws IOException {
    try (var inputs = new Inputs(dir, 3, Map.of())) {
      List<String> names = inputs.cluster().inputs().stream().map(Member::name).toList();
      Configuration first = inputs.controller(0).configuration();
      assertThat(
              Waiting.until(
                  Duration.ofSeconds(60), () -> first.peek(it -> knowsAll(it, names)).join()))
          .isTrue();
    }
  }

  private static boolean knowsAll(ConfigMachine machine, List<String> names) {
    long heap = Runtime.getRuntime().maxMemory();
    return names.stream().allMatch(name -> machine.answerRooms().due(name, heap, names) == null);
  }
}
