package dev.tern.input;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Threads that callers share by time. A caller's jobs wait in a lane of their own, and only so many
 * of them are in the common queue or running. After a long job, the lane's next one queues as if it
 * had come that much later for each caller that waits.
 */
final class FairPool implements AutoCloseable {
  private static final class Lane {
    final ArrayDeque<Runnable> waiting = new ArrayDeque<>(2);
    int turns;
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

  FairPool(String name, int count) {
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

  /** Runs the job in its turn. The caller has at most {@code width} threads at once. */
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
              long startNanos = System.nanoTime();
              try {
                job.run();
              } finally {
                next(caller, lane, System.nanoTime() - startNanos);
              }
            }));
  }

  private synchronized void next(int caller, Lane lane, long tookNanos) {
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
