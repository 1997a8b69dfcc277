package dev.tern.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Tuning;
import java.util.Map;
import org.junit.jupiter.api.Test;

class GroupPaceTest {
  private static final long MILLI = 1_000_000;

  private long nowNanos;

  /** The rest after three seconds of one entry a millisecond. */
  private long restAt(int changesPerSecond, GroupPace pace) {
    long rest = 0;
    for (int i = 0; i < 3000; i++) {
      nowNanos += MILLI;
      rest = pace.restNanos(changesPerSecond / 1000, false, nowNanos);
    }
    return rest;
  }

  @Test
  void aSmallClusterRestsOnlyUnderHeavyLoad() {
    var pace = new GroupPace(Tuning.DEFAULTS, 6, 0);
    assertThat(restAt(2000, pace)).isZero();
    assertThat(restAt(10_000, pace)).isBetween(4 * MILLI, 6 * MILLI);
    assertThat(restAt(50_000, pace)).isEqualTo(10 * MILLI);
    assertThat(pace.restNanos(1024, true, nowNanos)).isZero();
    assertThat(restAt(2000, pace)).isZero();
  }

  @Test
  void manyShardsRestAtAnyLoad() {
    assertThat(restAt(1000, new GroupPace(Tuning.DEFAULTS, 38, 0))).isEqualTo(4 * MILLI);
  }

  @Test
  void aNumberInTheClusterFileIsTakenAsItIs() {
    var tuning = new Tuning(Map.of("min_group_interval_us", 1000L));
    assertThat(restAt(50_000, new GroupPace(tuning, 100, 0))).isEqualTo(MILLI);
  }
}
