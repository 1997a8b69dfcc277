package dev.tern.consensus;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import com.alipay.sofa.jraft.core.NodeImpl;
import dev.tern.consensus.Rejection.Kind;
import dev.tern.consensus.jraft.CorrectedReplies;
import dev.tern.node.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;

/**
 * Linearizable reads by Raft's read index, on the loop. Readers that arrive while one question to
 * the leader is open share the next.
 */
final class ReadBarriers {
  private static final int MAX_WAITING = 16_384;

  private record Reader(long number, long deadlineNanos, CompletableFuture<Void> passed) {}

  private final Loop loop;
  private final NodeImpl node;
  private final Executor applyThread;
  private final BooleanSupplier historyStarted;
  private final Semaphore room = new Semaphore(MAX_WAITING);
  private final Queue<Reader> waiting = new ArrayDeque<>();
  private long lastReader;
  private long lastQuestion;
  private boolean asking;

  ReadBarriers(Loop loop, NodeImpl node, Executor applyThread, BooleanSupplier historyStarted) {
    this.historyStarted = historyStarted;
    this.loop = loop;
    this.node = node;
    this.applyThread = applyThread;
  }

  /** May be called from any thread. */
  CompletableFuture<Void> add() {
    if (!room.tryAcquire()) {
      return RejectedException.future(Kind.OVERLOADED, "too many reads are waiting");
    }
    var passed = new CompletableFuture<Void>();
    loop.execute(
        () -> {
          waiting.add(new Reader(++lastReader, loop.nanoTime() + Settings.DEADLINE_NANOS, passed));
          ask();
        });
    return passed;
  }

  /** The open question went to a leader that may never answer. */
  void leaderChanged() {
    asking = false;
    ask();
  }

  void tick(long nowNanos) {
    while (!waiting.isEmpty() && nowNanos - waiting.element().deadlineNanos > 0) {
      refuseOldest("a majority of input controllers did not answer in time");
    }
    ask();
  }

  void refuseAll(String reason) {
    while (!waiting.isEmpty()) {
      refuseOldest(reason);
    }
  }

  private void refuseOldest(String reason) {
    room.release();
    waiting.remove().passed.completeExceptionally(new RejectedException(Kind.UNAVAILABLE, reason));
  }

  private void ask() {
    if (asking || waiting.isEmpty() || !node.getNodeState().isActive()) {
      return;
    }
    asking = true;
    long question = ++lastQuestion;
    long upTo = lastReader;
    node.readIndex(
        new byte[0],
        new ReadIndexClosure(-1) {
          @Override
          public void run(Status status, long index, byte[] context) {
            loop.execute(() -> answered(question, upTo, status.isOk()));
          }
        });
  }

  /** After a failure, the next tick asks again. */
  private void answered(long question, long upTo, boolean applied) {
    asking &= question != lastQuestion;
    if (!applied || !CorrectedReplies.mayConfirmRead(node) || !historyStarted.getAsBoolean()) {
      return;
    }
    List<Reader> passed = new ArrayList<>();
    while (!waiting.isEmpty() && waiting.element().number <= upTo) {
      passed.add(waiting.remove());
    }
    if (!passed.isEmpty()) {
      applyThread.execute(
          () -> {
            room.release(passed.size());
            passed.forEach(reader -> reader.passed.complete(null));
          });
    }
    ask();
  }
}
