package dev.tern.input;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Holds a follower's request until there is something to tell. It looks again after a pause, rather
 * than being woken, so followers add nothing to the path of a change.
 */
final class LongPoll<T> {
  private static final long OPERATOR_PAUSE_MILLIS = 10;

  /** Longer, since thousands of tenants may follow at once. */
  private static final long TENANT_PAUSE_MILLIS = 50;

  private final CompletableFuture<T> result = new CompletableFuture<>();
  private final BooleanSupplier over;
  private final Executor later;
  private final Function<T, CompletableFuture<T>> look;
  private final Predicate<T> enough;

  private LongPoll(
      BooleanSupplier over,
      Executor later,
      Function<T, CompletableFuture<T>> look,
      Predicate<T> enough) {
    this.over = over;
    this.later = later;
    this.look = look;
    this.enough = enough;
  }

  /**
   * Gives the first result that is enough, or the last one once the wait is over or the client has
   * left. It fails, as a new request would, once this node may be missing changes.
   *
   * @param look runs on {@code where}, and gets what the look before found
   */
  static <T> CompletableFuture<T> until(
      Call call,
      Configuration configuration,
      Duration wait,
      Executor where,
      T initial,
      Function<T, CompletableFuture<T>> look,
      Predicate<T> enough) {
    long pause = call.access().isOperator() ? OPERATOR_PAUSE_MILLIS : TENANT_PAUSE_MILLIS;
    Executor later = CompletableFuture.delayedExecutor(pause, TimeUnit.MILLISECONDS, where);
    long deadline = call.request().arrivedNanos() + wait.toNanos();
    BooleanSupplier over =
        () -> call.request().over().isDone() || System.nanoTime() - deadline >= 0;
    Function<T, CompletableFuture<T>> whileReady =
        last ->
            configuration.ready()
                ? look.apply(last)
                : configuration.caughtUp().thenComposeAsync(_ -> look.apply(last), where);
    var poll = new LongPoll<>(over, later, whileReady, enough);
    poll.lookAfter(initial, where);
    return poll.result;
  }

  private void lookAfter(T last, Executor when) {
    CompletableFuture.completedFuture(last)
        .thenComposeAsync(look, when)
        .whenComplete(
            (found, cause) -> {
              if (cause != null) {
                result.completeExceptionally(cause);
              } else if (enough.test(found) || over.getAsBoolean()) {
                result.complete(found);
              } else {
                lookAfter(found, later);
              }
            });
  }
}
