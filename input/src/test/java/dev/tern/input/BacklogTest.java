package dev.tern.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.confirm.InstallStatus.Reporter;
import java.util.List;
import org.junit.jupiter.api.Test;

class BacklogTest {
  private static final long SECOND = 1_000_000_000L;

  private long now;
  private final Groups groups = new Groups(1 << 20, () -> now);
  private final Backlog backlog = new Backlog(groups.history, 100);

  BacklogTest() {
    save(1000);
  }

  private void save(int count) {
    for (int i = 0; i < count; i++) {
      groups.add("t");
    }
  }

  /** No switch ever confirms anything. */
  private static Reporter replica(int shard, long computed) {
    return new Reporter("chassis", shard, 2, true, computed, 0);
  }

  private boolean fullAt(long nanos, Reporter... reporters) {
    now = nanos;
    backlog.update(List.of(reporters), nanos);
    return backlog.holds(1);
  }

  @Test
  void refusesOnlyWhenBothReplicasOfAShardAreFarBehind() {
    assertThat(fullAt(0, replica(0, 1000), replica(1, 1000), replica(1, 5))).isFalse();
    assertThat(fullAt(0, replica(0, 1000), replica(1, 899), replica(1, 5))).isTrue();
    assertThat(fullAt(0, replica(0, 1000), replica(1, 900), replica(1, 5))).isFalse();
  }

  @Test
  void theSameHoldsAtAnEighthOfTheFloorOnceWorkHasWaitedLong() {
    assertThat(fullAt(2 * SECOND, replica(0, 1000), replica(1, 1000), replica(1, 5))).isFalse();
    assertThat(fullAt(4 * SECOND, replica(0, 1000), replica(1, 986), replica(1, 5))).isTrue();
    assertThat(fullAt(6 * SECOND, replica(0, 1000), replica(1, 987), replica(1, 5))).isFalse();
  }

  @Test
  void allowsWhatTheLowerLayersClearInASecond() {
    assertThat(fullAt(0, replica(0, 100))).isTrue();
    assertThat(fullAt(SECOND, replica(0, 600))).isFalse();
    assertThat(fullAt(3 * SECOND, replica(0, 600))).isTrue();
  }

  @Test
  void theFloorIsCutOnceWorkHasWaitedLongAndUntilRefusalsEnd() {
    assertThat(fullAt(0, replica(0, 1000))).isFalse();
    save(90);
    assertThat(fullAt(SECOND, replica(0, 1000))).isFalse();
    assertThat(fullAt(2 * SECOND, replica(0, 1000))).isTrue();

    // A flood goes on. Its work is fresh, but would refill the whole floor at once.
    for (int second = 4; second <= 12; second += 2) {
      long written = groups.history.newest();
      now = second * SECOND;
      save(90);
      assertThat(fullAt(now, replica(0, written))).isTrue();
    }

    long written = groups.history.newest();
    assertThat(fullAt(13 * SECOND, replica(0, written))).isFalse();
    assertThat(fullAt(15 * SECOND, replica(0, written))).isFalse();
    save(90);
    assertThat(fullAt(16 * SECOND, replica(0, written))).isFalse();
  }

  @Test
  void coldShardsAndATierThatIsCatchingUpRefuseNothing() {
    assertThat(fullAt(0)).isFalse();
    assertThat(fullAt(2 * SECOND, new Reporter("cold", 0, 2, false, 0, 0))).isFalse();
    assertThat(fullAt(4 * SECOND, replica(0, 1000), new Reporter("new", 0, 3, true, 5, 0)))
        .isFalse();
  }
}
