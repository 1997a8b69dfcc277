package dev.tern.input.clock;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The attempts at one duty, of which one runs at a time. No client waits for them, so a failure is
 * logged, and one that never ends is given up. Thread-safe.
 */
public final class Attempts {
  /** About a minute of a duty's turns. They stand still with a process that is paused. */
  static final int MOST_TURNS = 300;

  private static final Logger LOG = LoggerFactory.getLogger(Attempts.class);

  private final BiConsumer<String, @Nullable Throwable> log;
  private CompletableFuture<?> underWay = CompletableFuture.completedFuture(true);
  private int turns;
  private @Nullable String lastFailure;

  /**
   * @param duty in words that can start a sentence of the log
   */
  public Attempts(String duty) {
    this(
        (what, cause) -> {
          // The log's refusals have no trace, and come with any election.
          if (cause != null && cause.getStackTrace().length == 0) {
            LOG.info("{} {}: {}", duty, what, cause.getMessage());
          } else {
            LOG.error("{} {}", duty, what, cause);
          }
        });
  }

  Attempts(BiConsumer<String, @Nullable Throwable> log) {
    this.log = log;
  }

  /** Whether the next may begin. Ask once in each turn. */
  public synchronized boolean idle() {
    if (!underWay.isDone() && ++turns == MOST_TURNS) {
      log.accept("does not end, and begins again", null);
      underWay = CompletableFuture.completedFuture(false);
    }
    return underWay.isDone();
  }

  /** What it gives ends once the next may begin. */
  public synchronized CompletableFuture<?> add(CompletableFuture<?> attempt) {
    turns = 0;
    underWay = attempt.whenComplete((_, failure) -> ended(failure));
    return underWay;
  }

  /** A failure that repeats is logged once. */
  private synchronized void ended(@Nullable Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    String now = cause == null ? null : cause.toString();
    if (now != null && !now.equals(lastFailure)) {
      log.accept("failed, and is tried again", cause);
    }
    lastFailure = now;
  }
}
