package dev.tern.input.http;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToDoubleFunction;

/**
 * Threads that callers share by time. A caller's jobs wait in a lane of their own, and only so many
 * of them are in the common queue or running. After a long job, the lane's next one queues as if it
 * had come that much later for each caller that waits. A tenant that keeps its lane busy is also
 * held to its share of a processor. One that asks for one thing at a time is never slowed, and no
 * job is held back past its deadline, by which its request must be refused.
 */
final class FairPool implements AutoCloseable {
  private static final ThreadMXBean CLOCK = ManagementFactory.getThreadMXBean();

  private static final class Lane {
    /** By their deadlines. */
    final PriorityQueue<Turn> waiting = new PriorityQueue<>(2);

    int turns;

    /** Done unless the lane is being held to its share. */
    CompletableFuture<Boolean> rest = CompletableFuture.completedFuture(true);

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

  private final IntToDoubleFunction share;
  private final long creditNanos;

  /**
   * @param share the part of a processor that a tenant may go on using
   * @param creditNanos how far it may get ahead of that
   */
  FairPool(String name, int count, IntToDoubleFunction share, long creditNanos) {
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
  void execute(int caller, int width, Runnable job) {
    execute(caller, width, System.nanoTime() + Deadlines.WAIT, job);
  }

  synchronized void execute(int caller, int width, long deadlineNanos, Runnable job) {
    Lane lane = lanes.computeIfAbsent(caller, _ -> new Lane());
    if (lane.turns < width) {
      queue(caller, lane, job, System.nanoTime());
      lane.turns++;
    } else {
      lane.waiting.add(new Turn(deadlineNanos, job));
      lane.rest.completeOnTimeout(true, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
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
    long aheadNanos =
        Math.max(0, lane.paidNanos - now) + (long) (tookNanos / share.applyAsDouble(caller));
    long restNanos = Math.min(aheadNanos - creditNanos, Deadlines.WAIT / 2);
    lane.paidNanos = now + creditNanos + restNanos;
    Turn first = lane.waiting.peek();
    long pauseNanos = first == null ? 0 : Math.min(restNanos, first.dueNanos - now);
    if (caller > 0 && pauseNanos > 0) {
      lane.rest = new CompletableFuture<>();
      lane.rest.thenRun(() -> advance(caller, lane, 0));
      lane.rest.completeOnTimeout(true, pauseNanos, TimeUnit.NANOSECONDS);
    } else {
      advance(caller, lane, tookNanos);
    }
  }

  private synchronized void advance(int caller, Lane lane, long tookNanos) {
    Turn first = lane.waiting.poll();
    if (first != null && !threads.isShutdown()) {
      queue(caller, lane, first.job, System.nanoTime() + tookNanos * threads.getQueue().size());
    } else if (--lane.turns == 0) {
      lanes.remove(caller);
    }
  }

  @Override
  public synchronized void close() {
    threads.shutdownNow();
  }
}
