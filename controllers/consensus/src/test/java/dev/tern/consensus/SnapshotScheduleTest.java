package dev.tern.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class SnapshotScheduleTest {
  private static final int MB = 1 << 20;
  private static final long SECOND = 1_000_000_000;

  private final SnapshotSchedule schedule = new SnapshotSchedule(MB, new Random(1), 0);

  @Test
  void oneIsDueAfterEnoughLogAndOneAtATime() {
    schedule.applied(MB / 2, 0);
    assertThat(schedule.begin(0, false)).isFalse();
    schedule.applied(MB, 0);
    assertThat(schedule.begin(0, false)).isTrue();
    schedule.applied(2 * MB, 0);
    assertThat(schedule.begin(0, false)).isFalse();
    schedule.ended();
    assertThat(schedule.begin(0, false)).isTrue();
  }

  @Test
  void aShortEntryThatIsSlowToApplyCounts() {
    schedule.applied(100, SECOND);
    assertThat(schedule.begin(0, false)).isTrue();
  }

  @Test
  void aLargeStateWaitsForMoreLogAndRests() {
    schedule.written(400 * MB, SECOND, 0);
    schedule.applied(10 * MB, 0);
    assertThat(schedule.begin(60 * SECOND, false)).isFalse();
    schedule.applied(20 * MB, 0);
    assertThat(schedule.begin(5 * SECOND, false)).isFalse();
    assertThat(schedule.begin(11 * SECOND, false)).isTrue();
  }

  @Test
  void anOfferWaitsForAFreshOneButNotForEver() {
    assertThat(schedule.beginForOffer(0)).as("with nothing to replay").isFalse();
    schedule.applied(MB / 2, 0);
    assertThat(schedule.beginForOffer(0)).isTrue();
    assertThat(schedule.nearlyWritten(SECOND)).isTrue();
    assertThat(schedule.nearlyWritten(4 * SECOND)).isFalse();
    schedule.ended();
    assertThat(schedule.nearlyWritten(SECOND)).isFalse();
  }

  @Test
  void aFollowerPostponesItButNotForEver() {
    schedule.applied(40 * MB, 0);
    assertThat(schedule.begin(0, true)).isFalse();
    schedule.applied(41 * MB, 0);
    assertThat(schedule.begin(0, true)).isTrue();
  }
}
