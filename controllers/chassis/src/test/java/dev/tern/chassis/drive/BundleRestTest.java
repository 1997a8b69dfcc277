package dev.tern.chassis.drive;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BundleRestTest {
  private final BundleRest rest = new BundleRest();
  private long now;

  private long millisAfter(int ticks, int updatesPerTick) {
    for (int tick = 0; tick < ticks; tick++) {
      for (int i = 0; i < updatesPerTick; i++) {
        rest.countUpdate();
      }
      now += ChassisTimings.TICK_NANOS;
      rest.tick(now);
    }
    return rest.nanos() / 1_000_000;
  }

  @Test
  void onlyALoadThatLastsBringsARestWhichEndsWithIt() {
    assertThat(millisAfter(1000, 70)).isZero();
    assertThat(millisAfter(1, 5000)).isZero();
    assertThat(millisAfter(1000, 400)).isEqualTo(20);
    assertThat(millisAfter(1000, 1000)).isEqualTo(40);
    assertThat(millisAfter(250, 70)).isZero();
  }
}
