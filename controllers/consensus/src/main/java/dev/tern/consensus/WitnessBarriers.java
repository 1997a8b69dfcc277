package dev.tern.consensus;

import dev.tern.consensus.Rejection.Kind;
import dev.tern.node.receipt.Receipt;
import dev.tern.node.receipt.WitnessLinks;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds answers back until a witness has this member's newest receipt, and the log has every entry
 * that the witness knows of. So a machine that resumes from an image answers nothing from its old
 * state, though it cannot tell that it has resumed. Answers that wait together share one question.
 */
final class WitnessBarriers {
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A follower may just be behind. */
  private record Behind(List<Receipt> lacked, long sinceNanos, CompletableFuture<Void> passed) {}

  private final WitnessLinks witnesses;
  private final Executor witnessesLoop;
  private final Executor loop;
  private final Supplier<List<Receipt>> lacked;
  private final Predicate<List<Receipt>> hasAll;
  private final List<Behind> behind = new ArrayList<>();
  private final AtomicReference<@Nullable CompletableFuture<Void>> next = new AtomicReference<>();

  /** The last two are asked on the member's loop, which also gets what witnesses show. */
  WitnessBarriers(
      WitnessLinks witnesses,
      Executor witnessesLoop,
      Executor loop,
      Supplier<List<Receipt>> lacked,
      Predicate<List<Receipt>> hasAll) {
    this.witnesses = witnesses;
    this.witnessesLoop = witnessesLoop;
    this.loop = loop;
    this.lacked = lacked;
    this.hasAll = hasAll;
  }

  /** May be called from any thread. */
  CompletableFuture<Void> add() {
    var passed = new CompletableFuture<Void>();
    CompletableFuture<Void> shared = next.compareAndExchange(null, passed);
    if (shared != null) {
      return shared;
    }
    witnessesLoop.execute(
        () -> {
          next.set(null);
          witnesses.consult(() -> loop.execute(() -> consulted(passed)));
        });
    return passed;
  }

  private void consulted(CompletableFuture<Void> passed) {
    behind.add(new Behind(lacked.get(), System.nanoTime(), passed));
    review();
  }

  /** Call on the member's loop, at each tick and when the log may have grown. */
  void review() {
    behind.removeIf(this::settle);
  }

  private boolean settle(Behind waiting) {
    if (waiting.lacked.isEmpty() || hasAll.test(waiting.lacked)) {
      witnessesLoop.execute(() -> waiting.passed.complete(null));
      return true;
    }
    return System.nanoTime() - waiting.sinceNanos > PATIENCE_NANOS
        && waiting.passed.completeExceptionally(
            new RejectedException(
                Kind.UNAVAILABLE, "this input controller lacks changes that were saved"));
  }

  /** Call on the member's loop. */
  void refuseAll(String reason) {
    var refusal = new RejectedException(Kind.UNAVAILABLE, reason);
    behind.forEach(waiting -> waiting.passed.completeExceptionally(refusal));
    behind.clear();
  }
}
