package dev.tern.input;

import dev.tern.config.Caller;
import dev.tern.config.Image;
import dev.tern.config.Operation;
import dev.tern.config.Precondition;
import dev.tern.config.Sandbox;
import dev.tern.config.Sandbox.DryRun;
import dev.tern.config.Sandbox.Step;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs dry runs in a {@link Sandbox}, one at a time. The first makes it, and it follows the log
 * until none has come for a while. So a controller that gets no dry runs pays nothing for them.
 */
final class DryRuns {
  private static final long KEPT_NANOS = TimeUnit.MINUTES.toNanos(5);

  private final Supplier<Image> capture;
  private final Executor applyThread;
  private final Lock turn = new ReentrantLock(true);

  /** What the sandbox has yet to follow, or null if there is none to go on with. */
  private volatile @Nullable Queue<Step> steps;

  private @Nullable Sandbox sandbox;
  private long usedNanos;

  DryRuns(Supplier<Image> capture, Executor applyThread) {
    this.capture = capture;
    this.applyThread = applyThread;
  }

  /** The machine was founded or loaded. Call on the apply thread. */
  void restart() {
    steps = null;
  }

  /** Call on the apply thread, after each entry. */
  void add(Supplier<Step> step) {
    Queue<Step> followed = steps;
    if (followed != null) {
      followed.add(step.get());
    }
  }

  /** Tries a change after all that this node has applied. It blocks, so call it on a worker. */
  DryRun run(Caller caller, List<Operation> ops, @Nullable Precondition precondition) {
    turn.lock();
    try {
      usedNanos = System.nanoTime();
      follow();
      if (sandbox == null) {
        sandbox = new Sandbox(CompletableFuture.supplyAsync(this::begin, applyThread).join());
      }
      return sandbox.dryRun(caller, ops, precondition);
    } finally {
      turn.unlock();
    }
  }

  /** Call often, on a worker. */
  void keepUp() {
    if (turn.tryLock()) {
      try {
        if (System.nanoTime() - usedNanos > KEPT_NANOS) {
          steps = null;
        }
        follow();
      } finally {
        turn.unlock();
      }
    }
  }

  private Image begin() {
    steps = new ConcurrentLinkedQueue<>();
    return capture.get();
  }

  private void follow() {
    Queue<Step> due = steps;
    if (due != null && sandbox != null) {
      for (int left = due.size(); left > 0; left--) {
        sandbox.follow(due.remove());
      }
    }
    if (due == null || sandbox == null || !sandbox.sound()) {
      sandbox = null;
      steps = null;
    }
  }
}
