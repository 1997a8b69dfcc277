package dev.tern.consensus;

import dev.tern.consensus.Rejection.Kind;
import dev.tern.node.Loop;
import dev.tern.node.receipt.Receipt;
import dev.tern.node.receipt.SharedConsultations;
import dev.tern.node.receipt.WitnessLinks;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Holds answers back until a witness has this member's newest receipt, and the log has every entry
 * that the witness knows of. So a machine that resumes from an image answers nothing from its old
 * state, though it cannot tell that it has resumed. Answers that wait together share one question.
 */
final class WitnessBarriers {
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A follower may just be behind. */
  private record Behind(List<Receipt> lacked, long sinceNanos, CompletableFuture<Void> passed) {}

  private final SharedConsultations consultations;
  private final Executor witnessesLoop;
  private final Supplier<List<Receipt>> lacked;
  private final Predicate<List<Receipt>> hasAll;
  private final List<Behind> behind = new ArrayList<>();

  /** The last two are asked on the member's loop, which also gets what witnesses show. */
  WitnessBarriers(
      WitnessLinks witnesses,
      Loop witnessesLoop,
      Executor loop,
      Supplier<List<Receipt>> lacked,
      Predicate<List<Receipt>> hasAll) {
    consultations =
        new SharedConsultations(
            witnessesLoop, witnesses, passed -> loop.execute(() -> consulted(passed)));
    this.witnessesLoop = witnessesLoop;
    this.lacked = lacked;
    this.hasAll = hasAll;
  }

  /** May be called from any thread. One that is not urgent may wait for others to share it. */
  CompletableFuture<Void> add(boolean urgent) {
    return consultations.join(urgent);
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
