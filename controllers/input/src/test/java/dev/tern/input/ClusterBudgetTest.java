package dev.tern.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.Usage;
import dev.tern.config.Work;
import dev.tern.confirm.InstallStatus.Reporter;
import dev.tern.node.Tuning;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClusterBudgetTest {
  private static final long SECOND = 1_000_000_000L;

  private long now;
  private long group;
  private final ClusterBudget budget =
      new ClusterBudget(new Tuning(Map.of("backlog_floor", 100L)), () -> now);

  /** Each change is a group of its own. */
  private void save(String tenant, int changes, int units) {
    var work = new Work(tenant, units * Work.UNIT, 0);
    for (int i = 0; i < changes; i++) {
      budget.enter(work);
      budget.saved(work, 0);
      budget.whenWritten(work, ++group);
    }
  }

  /** No switch ever confirms anything. */
  private static Reporter replica(int shard, long computed) {
    return new Reporter("chassis", shard, 2, true, false, computed, 0);
  }

  private boolean fullAt(long nanos, Reporter... reporters) {
    now = nanos;
    budget.update(new ChassisProgress(List.of(reporters)).written(), false);
    return !budget.hasRoom("t", Work.UNIT, false);
  }

  @Test
  void refusesOnlyWhenBothReplicasOfAShardAreFarBehind() {
    save("t", 1000, 1);
    assertThat(fullAt(0, replica(0, 1000), replica(1, 900), replica(1, 5))).isFalse();
    save("t", 1, 1);
    assertThat(fullAt(0, replica(0, 1001), replica(1, 900), replica(1, 5))).isTrue();
    assertThat(fullAt(0, replica(0, 1001), replica(1, 1001), replica(1, 5))).isFalse();
  }

  @Test
  void theSameHoldsAtAnEighthOfTheFloorOnceWorkHasWaitedLong() {
    save("t", 1000, 1);
    assertThat(fullAt(4 * SECOND, replica(0, 1000), replica(1, 986), replica(1, 5))).isTrue();
    assertThat(fullAt(6 * SECOND, replica(0, 1000), replica(1, 987), replica(1, 5))).isFalse();
  }

  @Test
  void allowsWhatTheLowerLayersClearInASecond() {
    save("t", 1000, 1);
    assertThat(fullAt(0, replica(0, 100))).isTrue();
    assertThat(fullAt(SECOND, replica(0, 600))).isFalse();
    assertThat(fullAt(3 * SECOND, replica(0, 600))).isTrue();
  }

  @Test
  void theFloorIsCutOnceWorkHasWaitedLongAndUntilRefusalsEnd() {
    save("t", 90, 1);
    assertThat(fullAt(SECOND, replica(0, 0))).isFalse();
    assertThat(fullAt(2 * SECOND, replica(0, 0))).isTrue();

    // A flood goes on. Its work is fresh, but would refill the whole floor at once.
    for (int step = 0; step < 5; step++) {
      long written = group;
      now += 2 * SECOND - 1;
      save("t", 91 + step, 1);
      assertThat(fullAt(now, replica(0, written))).isTrue();
    }

    long written = group;
    assertThat(fullAt(13 * SECOND, replica(0, written))).isFalse();
    assertThat(fullAt(15 * SECOND, replica(0, written))).isFalse();
    save("t", 90, 1);
    assertThat(fullAt(16 * SECOND, replica(0, written))).isFalse();
  }

  @Test
  void coldShardsAndATierThatIsCatchingUpRefuseNothing() {
    save("t", 1000, 1);
    assertThat(fullAt(0)).isFalse();
    save("t", 1000, 1);
    assertThat(fullAt(2 * SECOND, new Reporter("cold", 0, 2, false, false, 0, 0))).isFalse();
    save("t", 1000, 1);
    assertThat(fullAt(4 * SECOND, replica(0, 3000), new Reporter("new", 0, 3, true, false, 5, 0)))
        .isFalse();
  }

  @Test
  void aFewCostlyChangesFillItAndOnlyTheirTenantIsRefusedWhoeverAsks() {
    save("calm", 10, 1);
    save("t", 3, 40);
    assertThat(budget.hasRoom("t", Work.UNIT, true)).isFalse();
    assertThat(budget.hasRoom("calm", Work.UNIT, true)).isTrue();
    assertThat(budget.hasRoom("calm", Work.UNIT, false)).isTrue();
    assertThat(budget.hasRoom("t", Work.UNIT, false)).isFalse();
    assertThat(budget.hasRoom("new", 100 * Work.UNIT, false)).isFalse();
  }

  @Test
  void anOperatorsFloodIsSoonRefusedUnparsedButATokensDoesNotShutOperatorsOut() {
    save("t", 110, 1);
    for (int i = 0; i < 100; i++) {
      assertThat(budget.hasRoom("t", Work.UNIT, false)).isFalse();
    }
    int parsed = 0;
    for (int i = 0; i < 100; i++) {
      if (budget.hasRoom(null, Work.UNIT, true)) {
        parsed++;
        assertThat(budget.hasRoom("t", Work.UNIT, true)).isFalse();
      }
    }
    assertThat(parsed).isEqualTo(10);
    assertThat(budget.hasRoom("calm", Work.UNIT, false)).isTrue();
    budget.update(0, false);
    assertThat(budget.hasRoom(null, Work.UNIT, true)).isTrue();
  }

  @Test
  void theFloorIsForAllControllersTogether() {
    save("t", 50, 1);
    assertThat(fullAt(0, replica(0, 0))).isFalse();
    budget.heard(new Usage("other", 60 * Work.UNIT, 0, 0, List.of()), 20);
    assertThat(fullAt(0, replica(0, 0))).isTrue();
    budget.update(20, false);
    assertThat(budget.backlog()).isEqualTo(30 * Work.UNIT);
  }

  @Test
  void aLoadBelowTheFloorIsNotRefusedWhileTheLayersTakeSecondsButKeepUp() {
    int lag = 40;
    long[] sent = new long[600];
    for (int tick = 0; tick < sent.length; tick++) {
      // They slow down until they take two seconds, and report in lumps.
      int seen = tick - tick % 10 - Math.min(tick / 4, lag - 10);
      assertThat(fullAt(tick * SECOND / 20, replica(0, sent[Math.max(0, seen)])))
          .as("at tick %d", tick)
          .isFalse();
      save("t", 2, 1);
      sent[tick] = group;
    }
  }

  @Test
  void progressIsOutOfDateOnlyIfSilentReplicasHoldItBack() {
    var silent = new Reporter("chassis", 1, 2, true, true, 0, 0);
    assertThat(new ChassisProgress(List.of(replica(0, 9), silent)).outOfDate()).isTrue();
    assertThat(new ChassisProgress(List.of(replica(1, 9), silent)).outOfDate()).isFalse();
    assertThat(new ChassisProgress(List.of(replica(0, 0), silent)).outOfDate()).isFalse();
  }

  @Test
  void waitingBehindALargeChangeDoesNotCutTheFloor() {
    save("t", 90, 1);
    now = 3 * SECOND;
    budget.update(0, true);
    assertThat(budget.hasRoom("t", Work.UNIT, false)).isTrue();
  }
}
