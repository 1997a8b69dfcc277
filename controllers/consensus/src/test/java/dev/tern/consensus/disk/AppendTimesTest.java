package dev.tern.consensus.disk;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AppendTimesTest {
  private static final long SLOW = 600_000_000_000L;

  @Test
  void aDiskIsSlowAfterThreeSlowAppendsAndUntilAQuickOne() {
    var times = new AppendTimes();
    for (int append = 0; append < 3; append++) {
      assertThat(times.latelyAtLeast()).isZero();
      times.ended(System.nanoTime() - SLOW);
    }
    assertThat(times.latelyAtLeast()).isGreaterThanOrEqualTo(SLOW);
    times.ended(System.nanoTime());
    assertThat(times.latelyAtLeast()).isLessThan(SLOW);
  }
}
