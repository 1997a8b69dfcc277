package dev.tern.input.http;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Threads that callers share by time. A caller's jobs wait in a lane of their own, and only so many
 * of them are in the common queue or running. After a long job, the lane's next one queues as if it
 * had come that much later for each caller that waits. A tenant that keeps its lane busy is also
 * held to its share of a processor. One that asks for one thing at a time is never slowed.
 */
final class FairPool implements AutoCloseable {
  private static final ThreadMXBean CLOCK = ManagementFactory.getThreadMXBean();

  private static final class Lane {
    final ArrayDeque<Runnable> waiting = new ArrayDeque<>(2);
    int turns;

    /** Until when its share of a processor is spent. */
    long paidNanos = System.nanoTime();
  }

  private record Turn(long dueNanos, Runnable job) implements Runnable, Comparable<Turn> {
    @Override
    public void run() {
      job.run();
    }

    @Override
    public int compareTo(Turn other) {
      return Long.signum(dueNanos - other.dueNanos);
    }
  }

  private final ThreadPoolExecutor threads;
  private final Map<Integer, Lane> lanes = new HashMap<>();

  private final double share;
  private final long creditNanos;

  /**
   * @param share the part of a processor that a tenant may go on using
   * @param creditNanos how far it may get ahead of that
   */
  FairPool(String name, int count, double share, long creditNanos) {
    this.share = share;
    this.creditNanos = creditNanos;
    threads =
        new ThreadPoolExecutor(
            count,
            count,
            0,
            TimeUnit.SECONDS,
            new PriorityBlockingQueue<>(),
            Thread.ofPlatform().daemon().name(name + "-", 0).factory(),
            // Timers may still hand in jobs while the controller closes.
            new ThreadPoolExecutor.DiscardPolicy());
  }

  /** Runs the job in its turn, on one of {@code width} threads at most. Tenants are above 0. */
  synchronized void execute(int caller, int width, Runnable job) {
    Lane lane = lanes.computeIfAbsent(caller, _ -> new Lane());
    if (lane.turns < width) {
      queue(caller, lane, job, System.nanoTime());
      lane.turns++;
    } else {
      lane.waiting.add(job);
    }
  }

  private void queue(int caller, Lane lane, Runnable job, long dueNanos) {
    threads.execute(
        new Turn(
            dueNanos,
            () -> {
              long startNanos = CLOCK.getCurrentThreadCpuTime();
              try {
                job.run();
              } finally {
                next(caller, lane, CLOCK.getCurrentThreadCpuTime() - startNanos);
              }
            }));
  }

  private synchronized void next(int caller, Lane lane, long tookNanos) {
    long now = System.nanoTime();
    long aheadNanos = Math.max(0, lane.paidNanos - now) + (long) (tookNanos / share);
    long restNanos = Math.min(aheadNanos - creditNanos, Deadlines.WAIT / 2);
    lane.paidNanos = now + creditNanos + restNanos;
    if (caller > 0 && restNanos > 0 && !lane.waiting.isEmpty()) {
      CompletableFuture.delayedExecutor(restNanos, TimeUnit.NANOSECONDS, Runnable::run)
          .execute(() -> advance(caller, lane, 0));
    } else {
      advance(caller, lane, tookNanos);
    }
  }

  private synchronized void advance(int caller, Lane lane, long tookNanos) {
    Runnable job = lane.waiting.poll();
    if (job != null && !threads.isShutdown()) {
      queue(caller, lane, job, System.nanoTime() + tookNanos * threads.getQueue().size());
    } else if (--lane.turns == 0) {
      lanes.remove(caller);
    }
  }

  @Override
  public synchronized void close() {
    threads.shutdownNow();
  }
}
