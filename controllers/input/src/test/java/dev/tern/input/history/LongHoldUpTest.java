package dev.tern.input.history;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LongHoldUpTest {
  private final LongHoldUp holdUp = new LongHoldUp();

  @Test
  void aBusyClusterHasNone() {
    for (long millis = 1; millis < 20_000; millis++) {
      assertThat(holdUp.begins(Math.max(0, millis - 1000), millis)).isFalse();
      holdUp.saved(millis, 20, millis);
    }
  }

  @Test
  void norHasOneInWhichFewChangesWait() {
    holdUp.saved(1, 4000, 0);
    assertThat(holdUp.begins(0, 1_000_000)).isFalse();
  }

  @Test
  void eachIsNoticedOnceAndBeforeItsChangesAreLate() {
    holdUp.saved(1, 5000, 0);
    assertThat(holdUp.begins(0, 1999)).isTrue();
    holdUp.saved(2, 5000, 2000);
    assertThat(holdUp.begins(0, 9000)).isFalse();
    assertThat(holdUp.begins(2, 9000)).isFalse();
    holdUp.saved(3, 5000, 9000);
    assertThat(holdUp.begins(2, 10_999)).isTrue();
  }
}
