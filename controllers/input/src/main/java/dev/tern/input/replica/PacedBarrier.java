package dev.tern.input.replica;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A read barrier that is taken at once after a quiet while, and otherwise once for all who ask
 * within a pause. Thousands of readers then ask the leader no more often than a few. Thread-safe.
 */
final class PacedBarrier {
  private final Supplier<CompletableFuture<Void>> barrier;
  private final Executor afterPause;
  private boolean pausing;

  /** For those who have asked since the last was begun. */
  private @Nullable CompletableFuture<Void> next;

  PacedBarrier(Supplier<CompletableFuture<Void>> barrier, Executor afterPause) {
    this.barrier = barrier;
    this.afterPause = afterPause;
  }

  CompletableFuture<Void> pass() {
    CompletableFuture<Void> passed;
    synchronized (this) {
      passed = next == null ? new CompletableFuture<>() : next;
      next = passed;
      if (pausing) {
        return passed;
      }
      pausing = true;
    }
    begin();
    return passed;
  }

  private void begin() {
    CompletableFuture<Void> passed;
    synchronized (this) {
      passed = next;
      next = null;
      pausing = passed != null;
    }
    if (passed != null) {
      afterPause.execute(this::begin);
      var _ =
          CompletableFuture.completedFuture(barrier)
              .thenCompose(Supplier::get)
              .handle(
                  (_, cause) ->
                      cause == null ? passed.complete(null) : passed.completeExceptionally(cause));
    }
  }
}
