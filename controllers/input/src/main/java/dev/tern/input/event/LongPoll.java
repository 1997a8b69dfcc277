package dev.tern.input.event;

import dev.tern.input.http.Call;
import dev.tern.input.replica.Configuration;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Holds a follower's request until there is something to tell.
 *
 * @param where the threads on which it looks
 */
record LongPoll(Call call, Configuration configuration, Duration longest, Executor where) {
  private static final long OPERATOR_PAUSE_MILLIS = 10;

  /** Longer, since thousands of tenants may follow at once. */
  private static final long TENANT_PAUSE_MILLIS = 50;

  /** Whether the wait is over, or the client has left. */
  boolean over() {
    return call.request().over().isDone() || nanosLeft() <= 0;
  }

  long nanosLeft() {
    return longest.toNanos() - (System.nanoTime() - call.request().arrivedNanos());
  }

  /** Gives its argument back in a moment. */
  <T> CompletableFuture<T> pause(T last) {
    long millis = call.access().isOperator() ? OPERATOR_PAUSE_MILLIS : TENANT_PAUSE_MILLIS;
    return new CompletableFuture<T>().completeOnTimeout(last, millis, TimeUnit.MILLISECONDS);
  }

  /**
   * Gives the first result that is enough, or the last one once it is {@link #over}. It fails, as a
   * new request would, once this node may be missing changes.
   *
   * @param look gets what the look before found
   * @param rest comes between two looks
   */
  <T> CompletableFuture<T> until(
      T initial,
      Function<T, CompletableFuture<T>> look,
      Predicate<T> enough,
      Function<T, CompletableFuture<T>> rest) {
    var result = new CompletableFuture<T>();
    new Object() {
      void lookAfter(CompletableFuture<T> rested) {
        rested
            .thenCompose(
                last ->
                    configuration.ready() ? rested : configuration.caughtUp().thenApply(_ -> last))
            .thenComposeAsync(look, where)
            .whenComplete(
                (found, cause) -> {
                  if (cause != null) {
                    result.completeExceptionally(cause);
                  } else if (enough.test(found) || over()) {
                    result.complete(found);
                  } else {
                    lookAfter(rest.apply(found));
                  }
                });
      }
    }.lookAfter(CompletableFuture.completedFuture(initial));
    return result;
  }
}
