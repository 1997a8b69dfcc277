package dev.tern.input.http;

import dev.tern.config.field.Problem.Code;
import dev.tern.config.field.Refusal;
import dev.tern.node.http.RequestMemory;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Shares time and memory among the searches of the past, which may take minutes. The tenants'
 * searches take short turns on one processor, and the operators' on another, so a long one holds up
 * none. A tenant has one at a time. Thread-safe.
 */
public final class PastSearches {
  /** Each holds on to the state from which it set out, which later changes then have to copy. */
  private static final int MOST_AT_ONCE = 16;

  static final int MOST_LONG = 4;
  private static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long COUNTED_BYTES = 1 << 16;

  /** What the operators have, or the tenants together. */
  private static final class Side {
    final Semaphore places = new Semaphore(MOST_AT_ONCE, true);
    final Semaphore longPlaces = new Semaphore(MOST_LONG);
    final Semaphore processor = new Semaphore(1, true);
  }

  private final long mostBytes;
  private final long longNanos;
  private final Side operators = new Side();
  private final Side tenants = new Side();
  private final Set<Search> running = ConcurrentHashMap.newKeySet();

  /** For each tenant, done once all its searches so far have ended. */
  private final Map<Integer, CompletableFuture<Void>> lines = new ConcurrentHashMap<>();

  /** They may fill a quarter of the heap together. */
  public PastSearches() {
    this(Runtime.getRuntime().maxMemory() / 4, TimeUnit.SECONDS.toNanos(2));
  }

  /**
   * @param longNanos a search that has had so much time goes on only as one of the few long ones
   */
  PastSearches(long mostBytes, long longNanos) {
    this.mostBytes = mostBytes;
    this.longNanos = longNanos;
  }

  public long mostBytes() {
    return mostBytes;
  }

  /** Runs a job on a thread of its own, unless it would wait too long to begin. */
  public <T> CompletableFuture<T> run(Call call, Function<Search, T> job) {
    return run(
        call.access().key(),
        call.access().isOperator(),
        Deadlines.WAIT - call.queuedNanos().get(),
        call.request().over()::isDone,
        search -> {
          if (call.request().lease().crowded()) {
            throw new ApiException(RequestMemory.FULL);
          }
          return job.apply(search);
        });
  }

  <T> CompletableFuture<T> run(
      int caller,
      boolean operator,
      long waitNanos,
      BooleanSupplier abandoned,
      Function<Search, T> job) {
    long deadline = System.nanoTime() + waitNanos;
    var ended = new CompletableFuture<Void>();
    CompletableFuture<Void> ahead = operator ? null : lines.put(caller, ended);
    CompletableFuture<Void> turn = ahead == null ? CompletableFuture.completedFuture(null) : ahead;
    CompletableFuture<T> result =
        turn.thenApply(_ -> true)
            .completeOnTimeout(false, waitNanos, TimeUnit.NANOSECONDS)
            .thenApplyAsync(
                inTime -> {
                  if (!inTime) {
                    throw busy("the request waited too long behind this tenant's others");
                  }
                  return new Search(operator ? operators : tenants, abandoned).run(deadline, job);
                },
                Thread::startVirtualThread);
    var _ =
        CompletableFuture.allOf(turn, result)
            .whenComplete(
                (_, _) -> {
                  lines.remove(caller, ended);
                  ended.complete(null);
                });
    return result;
  }

  private static ApiException busy(String cause) {
    InputMetrics.RATE_LIMITED.inc();
    return new ApiException(429, cause);
  }

  /** One that is under way. Its methods throw when it is to end. */
  public final class Search {
    private final Side side;
    private final BooleanSupplier abandoned;
    private long bytes;
    private volatile long countedBytes;
    private volatile boolean ousted;
    private long turnBegan;
    private long spentNanos;
    private boolean isLong;

    private Search(Side side, BooleanSupplier abandoned) {
      this.side = side;
      this.abandoned = abandoned;
    }

    private <T> T run(long deadline, Function<Search, T> job) {
      try {
        if (!side.places.tryAcquire(deadline - System.nanoTime(), TimeUnit.NANOSECONDS)) {
          throw busy("too many reads of the past are under way; retry");
        }
      } catch (InterruptedException _) {
        throw ApiException.waitedTooLong();
      }
      running.add(this);
      side.processor.acquireUninterruptibly();
      try {
        beginTurn();
        return job.apply(this);
      } finally {
        running.remove(this);
        side.processor.release();
        side.longPlaces.release(isLong ? 1 : 0);
        side.places.release();
      }
    }

    private void beginTurn() {
      turnBegan = System.nanoTime();
      if (abandoned.getAsBoolean()) {
        throw ApiException.waitedTooLong();
      }
      if (ousted) {
        throw busy("the reads of the past that are under way need too much memory; retry");
      }
    }

    /** Call it often. It lets the others have their turns. */
    public void pause() {
      long took = System.nanoTime() - turnBegan;
      if (took < TURN_NANOS) {
        return;
      }
      spentNanos += took;
      if (spentNanos > longNanos && !isLong) {
        isLong = side.longPlaces.tryAcquire();
        if (!isLong) {
          throw busy("too many reads from far back are under way; retry");
        }
      }
      giveWay();
    }

    @SuppressWarnings("ThreadPriorityCheck") // Nothing else takes a virtual thread off its carrier.
    private void giveWay() {
      side.processor.release();
      Thread.yield();
      side.processor.acquireUninterruptibly();
      beginTurn();
    }

    /** Counts memory that it takes or gives up. If all have too much, the largest ends. */
    public void hold(long more) {
      bytes += more;
      if (Math.abs(bytes - countedBytes) < COUNTED_BYTES) {
        return;
      }
      countedBytes = bytes;
      if (bytes > mostBytes) {
        throw new Refusal(
            Code.TOO_LARGE,
            "that past takes more than the %d MiB that this input controller has for reading it; name a later moment, or give it a larger heap"
                .formatted(mostBytes >> 20));
      }
      if (running.stream().mapToLong(each -> each.countedBytes).sum() > mostBytes) {
        running.stream()
            .max(Comparator.comparingLong(each -> each.countedBytes))
            .ifPresent(largest -> largest.ousted = true);
        giveWay();
      }
      pause();
    }

    public long bytes() {
      return bytes;
    }
  }
}
