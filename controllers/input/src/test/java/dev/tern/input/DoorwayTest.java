package dev.tern.input;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Tuning;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DoorwayTest {
  private final Doorway doorway = new Doorway(Tuning.DEFAULTS, () -> false);

  @Test
  void theChangesOfAPauseAreTakenAndAFloodIsRefusedUntilItIsReadInTime() {
    assertThat(refused(1000, 1500)).isZero();
    assertThat(refused(1, 0)).isZero();
    assertThat(refused(1000, 1500)).isZero();
    assertThat(refused(5000, 200)).isGreaterThan(4000);
    assertThat(refused(5000, 10)).isZero();
  }

  private long refused(int changes, long unreadMs) {
    return IntStream.range(0, changes)
        .filter(_ -> doorway.staysBehind(MILLISECONDS.toNanos(unreadMs)))
        .count();
  }
}
