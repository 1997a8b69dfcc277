package dev.tern.daemon;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class HeapPlanTest {
  private static final long MB = 1 << 20;

  private HeapPlan plan = plan(16, 8000);
  private Duration now = Duration.ZERO;
  private long allocated;

  @Test
  void theTargetFollowsTheStateAndTheWork() {
    settle(20, 1);
    assertThat(plan.target()).isBetween(30 * MB, 40 * MB);
    settle(20, 500);
    assertThat(plan.target()).isEqualTo((20 + 100 + 200) * MB);
    settle(1000, 500);
    assertThat(plan.target()).isEqualTo((1500 + 200) * MB);
  }

  @Test
  void theOldGenerationIsCollectedOnceItHasGrownByHalfOfWhatLives() {
    settle(1000, 50);
    run(1, 600, 50); // G1 has freed the garbage that the collection found.
    run(10, 890, 50);
    assertThat(plan.isCollectionDue(1100 * MB)).isFalse();
    run(1, 910, 50);
    assertThat(plan.isCollectionDue(1100 * MB)).isTrue();
  }

  @Test
  void aHeapThatIsFarTooSmallOrTooLargeIsCollectedToResizeIt() {
    settle(100, 100);
    run(1, 100, 100);
    assertThat(plan.isCollectionDue(150 * MB)).isTrue();
    assertThat(plan.isCollectionDue(2000 * MB)).isFalse();
    run(15, 100, 100);
    assertThat(plan.isCollectionDue(2000 * MB)).isTrue();
    assertThat(plan.isCollectionDue(plan.target())).isFalse();
    run(300, 100, 100);
    assertThat(plan.isCollectionDue(plan.target())).isTrue();
  }

  @Test
  void aSlowCollectorRestsUnlessTheHeapNearsItsLimit() {
    settle(1000, 500);
    now = now.plusSeconds(10);
    plan.collected(now, 1000 * MB);
    run(5, 4000, 500);
    assertThat(plan.isCollectionDue(5000 * MB)).isFalse();
    run(1, 4600, 500);
    assertThat(plan.isCollectionDue(5000 * MB)).isTrue();
  }

  @Test
  void aHeapWithAFloorIsFilledBeforeItIsCollected() {
    plan = plan(4000, 8000);
    settle(100, 500);
    run(20, 3700, 500);
    assertThat(plan.target()).isEqualTo(4000 * MB);
    assertThat(plan.isCollectionDue(4000 * MB)).isFalse();
    run(1, 3900, 500);
    assertThat(plan.isCollectionDue(4000 * MB)).isTrue();
  }

  private static HeapPlan plan(long leastMb, long mostMb) {
    return new HeapPlan(new HeapPlan.Bounds(leastMb * MB, mostMb * MB, 200 * MB, mostMb * MB));
  }

  private void settle(long liveMb, long mbPerSecond) {
    run(100, liveMb, mbPerSecond);
    plan.collected(now, liveMb * MB);
  }

  private void run(int seconds, long oldMb, long mbPerSecond) {
    for (int i = 0; i < seconds; i++) {
      now = now.plusSeconds(1);
      allocated += mbPerSecond * MB;
      plan.observe(now, oldMb * MB, allocated);
    }
  }
}
