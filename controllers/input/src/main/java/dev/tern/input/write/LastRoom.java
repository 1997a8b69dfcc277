package dev.tern.input.write;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.config.change.DryRun;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.field.Refusal;
import dev.tern.input.http.ApiException;
import dev.tern.input.http.Call;
import dev.tern.input.http.Workers;
import dev.tern.input.replica.Configuration;
import dev.tern.input.replica.ForeignSwitches;
import dev.tern.node.Wire;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the reserves of full disks for revocations. Each change is tried first, and enters the log
 * only if it does nothing but take access away. Thread-safe.
 *
 * <p>The log keeps each answer, and a tenant could repeat itself, or narrow a rule, almost without
 * end. So it has an allowance, of which only half may go to what its revocations do not need.
 */
public final class LastRoom {
  private static final int NEEDED_BYTES_PER_RESOURCE = 1024;
  private static final int ALLOWED_BYTES = 2 << 20;

  /** What a change takes beside its command and its resources. */
  private static final int OVERHEAD_BYTES = 128;

  /** As long as an answer is kept. */
  private static final long PERIOD_NANOS = TimeUnit.MINUTES.toNanos(10);

  private record Spent(long all, long needless) {}

  private final Configuration configuration;
  private final ForeignSwitches foreign;
  private final Workers workers;
  private final Map<Integer, Spent> spent = new HashMap<>();
  private long periodBegan = System.nanoTime();

  public LastRoom(Configuration configuration, ForeignSwitches foreign, Workers workers) {
    this.configuration = configuration;
    this.foreign = foreign;
    this.workers = workers;
  }

  /** Runs {@code save} if the disks have room, or the change is a revocation. */
  CompletableFuture<Result> admit(
      Call call, Change change, Command command, Supplier<CompletableFuture<Result>> save) {
    String lack = configuration.lackOfRoom();
    if (lack == null) {
      return save.get();
    }
    return configuration
        .caughtUp()
        .thenCompose(
            _ ->
                Workers.ifWanted(
                    call, workers.bulk(call), () -> tryOut(call, change, command, lack)))
        .thenCompose(
            verdict -> verdict == null ? save.get() : keptOr(call, change, command, verdict));
  }

  /** What to do in place of saving the change, or null. */
  private @Nullable Supplier<CompletableFuture<Result>> tryOut(
      Call call, Change change, Command command, String lack) {
    int bytes = command.encode().length;
    try {
      DryRun run =
          configuration.dryRun(
              call,
              change.ops(),
              command instanceof Command.Revert revert ? revert.reverting() : null,
              foreign,
              false);
      if (run.revoking().otherwise() != null) {
        return refusing(lack, "this is none, since " + run.revoking().otherwise());
      }
      long answered =
          run.answer().resources().stream()
              .mapToLong(view -> Wire.toBytes(view.fields()::encode).length)
              .sum();
      long needed = (long) NEEDED_BYTES_PER_RESOURCE * run.revoking().resources();
      return spend(call, bytes + answered, needed) ? null : overspent(lack);
    } catch (Refusal refusal) {
      Result refused = new Result.Refused(refusal.problem());
      if (change.idempotencyKey() == null || refusal.problem().temporary()) {
        return () -> completedFuture(refused);
      }
      // The log must keep it, or another try with that key could still be saved.
      return spend(call, bytes + NEEDED_BYTES_PER_RESOURCE, 0)
          ? () ->
              configuration
                  .submit(new Command.Refuse(refusal.problem(), command))
                  .thenApplyAsync(result -> result, workers.bulk(call))
          : overspent(lack);
    }
  }

  /** A retry gets its first answer, whatever the change would do now. */
  private CompletableFuture<Result> keptOr(
      Call call, Change change, Command command, Supplier<CompletableFuture<Result>> otherwise) {
    String key = change.idempotencyKey();
    return key == null
        ? otherwise.get()
        : configuration
            .keptAnswer(call, key, command.encode(), workers.bulk(call))
            .thenCompose(
                kept ->
                    kept.map(it -> configuration.witnessed(it, true))
                        .map(it -> it.thenApplyAsync(same -> same, workers.bulk(call)))
                        .orElseGet(otherwise));
  }

  /** Comes before a refused change is sent to the log, to ask for an earlier answer. */
  void spendOn(Call call, Command command) {
    String lack = configuration.lackOfRoom();
    if (lack != null && call.idempotencyKey() != null && !spend(call, command.encode().length, 0)) {
      var _ = overspent(lack).get();
    }
  }

  private synchronized boolean spend(Call call, long bytes, long needed) {
    if (call.access().isOperator()) {
      return true;
    }
    if (System.nanoTime() - periodBegan > PERIOD_NANOS) {
      periodBegan = System.nanoTime();
      spent.clear();
    }
    Spent before = spent.getOrDefault(call.access().key(), new Spent(0, 0));
    long more = bytes + OVERHEAD_BYTES;
    var after = new Spent(before.all + more, before.needless + Math.max(0, more - needed));
    boolean fits = after.all <= ALLOWED_BYTES && after.needless <= ALLOWED_BYTES / 2;
    if (fits) {
      spent.put(call.access().key(), after);
    }
    return fits;
  }

  private static Supplier<CompletableFuture<Result>> overspent(String lack) {
    return refusing(
        lack,
        "this tenant has used its share of the last room; leave out what changes nothing, wait 10 minutes, or ask an operator");
  }

  private static Supplier<CompletableFuture<Result>> refusing(String lack, String reason) {
    return () -> {
      throw new ApiException(503, lack + "; " + reason);
    };
  }
}
