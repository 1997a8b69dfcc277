package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.node.map.Rollout;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LoggedRolloutTest {
  private static byte[] after(Rollout seen, Rollout next) {
    return new Command.Roll(seen.began(), seen.step(), next).encode();
  }

  @Test
  void ofTwoStepsFromOneTheSecondIsRefusedAndTheFirstOutlivesASnapshot() throws IOException {
    Rollout begun = Rollout.begin(null, 5, 8, 9);
    Rollout wave =
        begun.with(Set.of(7), new Rollout.Wave(1, Set.of(1, 2), Set.of(1), Set.of(2), true));
    var machine = new ConfigMachine();
    machine.found(1);
    var applied =
        machine.apply(
            0,
            List.of(
                new Command.Roll(-1, 0, begun).encode(),
                after(begun, wave),
                after(begun, begun.stop("late"))));
    assertThat(applied.results())
        .map(Result.Done.class::isInstance)
        .containsExactly(true, true, false);

    var image = new ByteArrayOutputStream();
    machine.capture().writeTo(image);
    var loaded = new ConfigMachine();
    loaded.load(new ByteArrayInputStream(image.toByteArray()));
    assertThat(loaded.rollout()).isEqualTo(wave);

    loaded.takeId(2);
    assertThat(loaded.rollout()).isNull();
  }
}
