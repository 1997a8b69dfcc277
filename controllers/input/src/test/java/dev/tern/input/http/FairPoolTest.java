package dev.tern.input.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class FairPoolTest {
  private final CompletableFuture<Void> released = new CompletableFuture<>();

  @Test
  void aCallerWithStuckJobsLeavesThreadsForOthers() throws InterruptedException {
    try (var pool = new FairPool("test", 2, _ -> 1, Long.MAX_VALUE / 2)) {
      var done = new CountDownLatch(1);
      for (int i = 0; i < 10; i++) {
        pool.execute(1, 1, released::join);
      }
      pool.execute(2, 1, done::countDown);
      done.await();
      assertThat(released.complete(null)).isTrue();
    }
  }

  @Test
  void aTenantThatKeepsItsLaneBusyIsHeldToItsShare() throws InterruptedException {
    try (var pool = new FairPool("test", 1, _ -> 0.1, 0)) {
      var done = new CountDownLatch(6);
      var clock = ManagementFactory.getThreadMXBean();
      long start = System.nanoTime();
      for (int i = 0; i < 6; i++) {
        pool.execute(
            1,
            1,
            () -> {
              released.join();
              long until = clock.getCurrentThreadCpuTime() + 10_000_000;
              while (clock.getCurrentThreadCpuTime() < until) {
                Thread.onSpinWait();
              }
              done.countDown();
            });
      }
      released.complete(null);
      done.await();
      assertThat(System.nanoTime() - start).isGreaterThan(5 * 100_000_000L);
    }
  }

  @Test
  void noJobIsHeldBackPastItsDeadline() throws InterruptedException {
    // With so small a share, each job earns a rest of two seconds.
    try (var pool = new FairPool("test", 1, _ -> 1e-9, 0)) {
      var done = new CountDownLatch(100);
      long deadline = System.nanoTime() + 100_000_000;
      pool.execute(1, 1, released::join);
      for (int i = 0; i < 100; i++) {
        pool.execute(1, 1, deadline + 3_600_000_000_000L, () -> {});
        pool.execute(1, 1, deadline, done::countDown);
      }
      released.complete(null);
      assertThat(done.await(20, TimeUnit.SECONDS)).isTrue();
    }
  }

  @Test
  void aNewcomerWaitsForOneJobOfEachCallerAtMost() throws InterruptedException {
    try (var pool = new FairPool("test", 1, _ -> 1, Long.MAX_VALUE / 2)) {
      List<Integer> order = new CopyOnWriteArrayList<>();
      var done = new CountDownLatch(41);
      pool.execute(0, 1, released::join);
      for (int i = 0; i <= 40; i++) {
        int caller = i == 40 ? 3 : 1 + i % 2;
        pool.execute(
            caller,
            1,
            () -> {
              order.add(caller);
              done.countDown();
            });
      }
      released.complete(null);
      done.await();
      assertThat(order.subList(0, 3)).containsExactlyInAnyOrder(1, 2, 3);
    }
  }
}
