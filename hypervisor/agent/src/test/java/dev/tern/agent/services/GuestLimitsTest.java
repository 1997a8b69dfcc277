package dev.tern.agent.services;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GuestLimitsTest {
  private long now = Long.MAX_VALUE - 1000;
  private final GuestLimits guestLimits = new GuestLimits(() -> now, 100, 4, 6);

  @Test
  void aGuestGetsItsBurstAndThenItsRateWhateverOthersOwe() {
    guestLimits.spend(2, 1_000_000);
    int served = 0;
    for (int millis = 0; millis <= 10_000; millis++, now += 1_000_000) {
      for (; guestLimits.debt(1).isZero(); served++) {
        guestLimits.spend(1, 1);
      }
      guestLimits.forgetIdle();
    }
    assertThat(served).isEqualTo(200 + 1000);
    assertThat(guestLimits.debt(2)).isGreaterThan(Duration.ofHours(2));
  }

  @Test
  void whenAllPlacesAreTakenEachFurtherGuestStillHasOne() {
    assertThat(IntStream.of(1, 2, 3, 4).mapToLong(this::enterTenTimes))
        .containsExactly(4L, 2L, 1L, 1L);
    guestLimits.leave(3);
    guestLimits.forgetIdle();
    assertThat(enterTenTimes(1)).isZero();
    assertThat(enterTenTimes(3)).isOne();
  }

  @Test
  void aFloodIsToldOnceASecondAndAFewRefusalsNever() {
    for (int second = 0; second < 3; second++, now += 1_000_000_001) {
      assertThat(IntStream.range(0, 5000).filter(_ -> guestLimits.floods(1)).count()).isOne();
      assertThat(IntStream.range(0, 99).filter(_ -> guestLimits.floods(2)).count()).isZero();
    }
  }

  private long enterTenTimes(int alias) {
    return IntStream.range(0, 10).filter(_ -> guestLimits.enter(alias)).count();
  }
}
