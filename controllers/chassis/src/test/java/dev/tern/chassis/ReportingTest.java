package dev.tern.chassis;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Chassis nodes report and tick seldom while nobody waits, which must delay nobody who does. */
class ReportingTest {
  /** Few waits are named one by one, and many are not. */
  @ParameterizedTest
  @ValueSource(ints = {0, 7, 333})
  void aWaitEndsWithItsLastBundle(int millisApart) {
    var bed = new Bed(1, 8, Map.of("chassis_drivers", 4L));
    bed.world.maxDelay(Duration.ofNanos(50_000));
    for (int key = 1; key <= 8; key++) {
      bed.plug(1 + key % 3, key, 1);
    }
    bed.converge();
    bed.world.run(ofSeconds(3));
    for (int step = 0; step < 60; step++) {
      int tenant = 1 + step % 3;
      long group = bed.plug(tenant, 1 + step % 8, 2 + step);
      assertThat(bed.install(group, tenant)).as("step %d", step).isLessThan(ofMillis(3));
      bed.world.run(ofMillis(millisApart));
      assertThat(bed.status().knowsAll()).isTrue();
    }
  }
}
