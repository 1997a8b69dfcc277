package dev.tern.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.consensus.GroupPace.Rest;
import dev.tern.node.Tuning;
import java.util.Map;
import org.junit.jupiter.api.Test;

class GroupPaceTest {
  private static final long MILLI = 1_000_000;

  private long nowNanos;

  /** The rest after three seconds of one entry in each 5 ms. */
  private Rest restAt(int changesPerSecond, GroupPace pace) {
    for (int i = 0; i < 600; i++) {
      nowNanos += 5 * MILLI;
      var _ = pace.after(changesPerSecond / 200, false, nowNanos);
    }
    return pace.after(0, false, nowNanos);
  }

  @Test
  void aSmallClusterRestsOnlyUnderLoad() {
    var pace = new GroupPace(Tuning.DEFAULTS, () -> 6, 0);
    assertThat(restAt(200, pace)).isEqualTo(new Rest(0, 0));
    assertThat(restAt(2000, pace)).isEqualTo(new Rest(500_000, 0));
    assertThat(restAt(10_000, pace).urgentNanos()).isBetween(4 * MILLI, 6 * MILLI);
    assertThat(restAt(50_000, pace)).isEqualTo(new Rest(10_500_000, 10 * MILLI));
    assertThat(pace.after(1024, true, nowNanos)).isEqualTo(new Rest(0, 0));
    assertThat(restAt(200, pace)).isEqualTo(new Rest(0, 0));
  }

  @Test
  void manyShardsRestAtAnyLoad() {
    assertThat(restAt(200, new GroupPace(Tuning.DEFAULTS, () -> 38, 0)))
        .isEqualTo(new Rest(4 * MILLI, 4 * MILLI));
  }

  @Test
  void theRestFollowsNodesThatJoin() {
    int[] nodes = {6};
    var pace = new GroupPace(Tuning.DEFAULTS, () -> nodes[0], 0);
    assertThat(restAt(200, pace).nanos()).isZero();
    nodes[0] = 38;
    assertThat(restAt(200, pace).nanos()).isEqualTo(4 * MILLI);
  }

  @Test
  void aNumberInTheClusterFileIsTakenAsItIs() {
    var tuning = new Tuning(Map.of("min_group_interval_us", 1000L));
    assertThat(restAt(50_000, new GroupPace(tuning, () -> 100, 0)))
        .isEqualTo(new Rest(MILLI, MILLI));
  }
}
