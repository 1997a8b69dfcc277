package dev.tern.input;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Holds a follower's request until there is something to tell. It looks again after a pause, rather
 * than being woken, so followers cost the path of a change nothing.
 */
final class LongPoll {
  private static final long OPERATOR_PAUSE_MILLIS = 10;

  /** Longer, since thousands of tenants may follow at once. */
  private static final long TENANT_PAUSE_MILLIS = 50;

  private LongPoll() {}

  /** Gives the first result that is enough, or the last one once the wait is over. */
  static <T> CompletableFuture<T> until(
      Call call,
      Duration wait,
      Executor where,
      Supplier<CompletableFuture<T>> look,
      Predicate<T> enough) {
    long deadlineNanos = call.request().arrivedNanos() + wait.toNanos();
    long pause = call.access().isOperator() ? OPERATOR_PAUSE_MILLIS : TENANT_PAUSE_MILLIS;
    var result = new CompletableFuture<T>();
    Executor later = CompletableFuture.delayedExecutor(pause, TimeUnit.MILLISECONDS, where);
    where.execute(
        new Runnable() {
          @Override
          public void run() {
            CompletableFuture.completedFuture(look)
                .thenCompose(Supplier::get)
                .whenComplete(
                    (found, cause) -> {
                      if (cause != null) {
                        result.completeExceptionally(cause);
                      } else if (enough.test(found) || System.nanoTime() - deadlineNanos >= 0) {
                        result.complete(found);
                      } else {
                        later.execute(this);
                      }
                    });
          }
        });
    return result;
  }
}
