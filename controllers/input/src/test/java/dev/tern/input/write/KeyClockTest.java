package dev.tern.input.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.Driver;
import dev.tern.config.command.Caller;
import dev.tern.config.schema.Access;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class KeyClockTest {
  @Test
  void aKeyExpiresOnTimeInAQuietClusterWhichThenLogsNothing() {
    var driver = new Driver();
    List<Long> logged = new ArrayList<>();
    var clock =
        new KeyClock(
            driver.machine,
            command -> {
              logged.add(driver.now);
              return CompletableFuture.completedFuture(driver.apply(command));
            });
    long group = Driver.accepted(driver.send(Caller.OPERATOR, "key", "put tenant acme")).group();
    for (; driver.now < 1_000_000; driver.now += 4000) {
      clock.windIfStopped();
    }
    assertThat(driver.machine.hasAnswer(Access.OPERATOR, "key")).isFalse();
    assertThat(logged.getLast()).isBetween(600_000L, 640_000L);
    assertThat(driver.machine.position().group()).isEqualTo(group);
  }
}
