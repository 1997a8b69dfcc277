package dev.tern.chassis;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Chassis nodes report and tick seldom while nobody waits, and write seldom under heavy load. */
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

  @Test
  void underHeavyLoadUpdatesShareBundlesAndTheLastOneStillGoes() {
    var bed = new Bed(1, 200, Map.of("chassis_drivers", 1L));
    bed.hosts.get("chassis-1").kill();
    bed.world.maxDelay(Duration.ofNanos(20_000));
    for (int key = 1; key <= 200; key++) {
      bed.cloud.ports.put(new Cloud.Slot(key, 1), 1 + key % 50);
    }
    bed.commit();
    bed.converge();
    int before = 0;
    for (int step = 0; step < 300; step++) {
      before = step == 200 ? bed.commits : before;
      for (int tenant = 1; tenant <= 50; tenant++) {
        bed.cloud.policies.put(tenant, 1 + step % 7);
      }
      bed.commit();
      bed.world.run(ofMillis(3));
    }
    assertThat(bed.commits - before).as("bundles for 20,000 updates").isLessThan(7000);
    assertThat(bed.install(bed.group(), 1)).isLessThan(ofMillis(60));
  }
}
