package dev.tern.input.rollout;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import dev.tern.input.http.ApiException;
import dev.tern.input.http.Call;
import dev.tern.input.replica.Configuration;
import dev.tern.node.Feature;
import dev.tern.node.map.Rollout;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Where the last {@link Rollout} is kept: in the log, or as an {@link UnloggedOrder} while the
 * feature level is too low for that. One thread calls {@link #tick}, and any may call the rest.
 */
final class RolloutStore {
  private static final long PATIENCE_NANOS = SECONDS.toNanos(3);

  /** A call that waits for the other members. */
  private record Wait(BooleanSupplier over, long sinceNanos, CompletableFuture<Boolean> inTime) {}

  private final Configuration configuration;
  private final UnloggedOrder unlogged;
  private final Supplier<@Nullable Rollout> atChassis;
  private final LongFunction<Poll> pollSince;
  private final LongSupplier clockNanos;
  private final Queue<Wait> waits = new ConcurrentLinkedQueue<>();

  /**
   * @param atChassis the newest that a chassis node has. The log may have lost it, as by a restore
   */
  RolloutStore(
      Configuration configuration,
      UnloggedOrder unlogged,
      Supplier<@Nullable Rollout> atChassis,
      LongFunction<Poll> pollSince,
      LongSupplier clockNanos) {
    this.configuration = configuration;
    this.unlogged = unlogged;
    this.atChassis = atChassis;
    this.pollSince = pollSince;
    this.clockNanos = clockNanos;
  }

  private boolean logs() {
    return configuration.levels().has(Feature.LOGGED_ROLLOUTS);
  }

  @Nullable Rollout get() {
    Rollout logged = configuration.rollout();
    Rollout kept = logged != null ? logged : unlogged.agreed();
    Rollout theirs = atChassis.get();
    return theirs != null && theirs.newerThan(kept) ? theirs : kept;
  }

  /** The last order, if the log could take it by now, and lacks it. */
  @Nullable Rollout toLog() {
    Rollout last = get();
    return logs() && last != null && last.newerThan(configuration.rollout()) ? last : null;
  }

  Poll poll() {
    return pollSince.apply(clockNanos.getAsLong() - Poll.FRESH_NANOS);
  }

  /** Whether {@link #get} misses no order, if this member has caught up with the log. */
  boolean sure() {
    return sure(poll());
  }

  private boolean sure(Poll poll) {
    return configuration.rollout() != null
        || (logs() && unlogged.endsWith(null))
        || unlogged.confirmedBy(poll);
  }

  /** Completes once {@link #get} has every step that was confirmed before the call. */
  CompletableFuture<Void> caughtUp() {
    long now = clockNanos.getAsLong();
    return configuration
        .caughtUp()
        .thenCompose(_ -> await(() -> sure(pollSince.apply(now))))
        .thenAccept(
            inTime -> {
              if (!inTime) {
                throw new ApiException(
                    503, "most input controllers must answer, and run this release, to tell");
              }
            });
  }

  /**
   * Says whether it was kept, which it is not if another came first.
   *
   * @param by the operator's call, if it is not the cluster's own step
   */
  CompletableFuture<Boolean> replace(@Nullable Rollout seen, Rollout next, @Nullable Call by) {
    if (!sure() || !Objects.equals(seen, get())) {
      return completedFuture(false);
    }
    return logs() ? log(seen, next, by) : settle(next);
  }

  private CompletableFuture<Boolean> log(@Nullable Rollout seen, Rollout next, @Nullable Call by) {
    Command command =
        seen == null
            ? new Command.Roll(-1, 0, next)
            : new Command.Roll(seen.began(), seen.step(), next);
    return configuration
        .submit(by == null ? command : new Command.OnBehalf(by.caller(), null, command))
        .thenApply(
            result -> {
              if (result instanceof Result.Refused(Problem problem)
                  && problem.code() != Problem.Code.CONFLICT) {
                throw new Refusal(problem);
              }
              return result instanceof Result.Done;
            });
  }

  /**
   * Another member may hold a step that nobody has heard of, and offer it at any time. So an order
   * that is to stay is filed again, until no such step can outrank it.
   */
  private CompletableFuture<Boolean> settle(Rollout next) {
    return file(next)
        .thenCompose(
            kept ->
                kept && next.phase() != Rollout.Phase.FORWARD
                    ? seal(next.again())
                    : completedFuture(kept));
  }

  private CompletableFuture<Boolean> seal(Rollout order) {
    return file(order)
        .thenCompose(
            kept -> kept && !unlogged.unrivalled() ? seal(order.again()) : completedFuture(kept));
  }

  private CompletableFuture<Boolean> file(Rollout next) {
    unlogged.propose(next);
    return await(() -> next.equals(unlogged.agreed()) || !unlogged.endsWith(next))
        .thenApply(
            inTime -> {
              if (!inTime) {
                throw new ApiException(
                    504, "most input controllers have yet to save the step; send it again");
              }
              return next.equals(unlogged.agreed());
            });
  }

  private CompletableFuture<Boolean> await(BooleanSupplier over) {
    if (over.getAsBoolean()) {
      return completedFuture(true);
    }
    var wait = new Wait(over, clockNanos.getAsLong(), new CompletableFuture<>());
    waits.add(wait);
    return wait.inTime;
  }

  /** Hears the other members, and gives what to tell them, beside these rules versions. */
  Word tick(Set<Integer> heard, Set<Integer> fit) {
    long now = clockNanos.getAsLong();
    Rollout offered = null;
    if (configuration.rollout() == null) {
      Poll poll = poll();
      unlogged.propose(atChassis.get());
      unlogged.hear(poll, now);
      offered = unlogged.offerTo(poll);
    }
    for (Wait wait : List.copyOf(waits)) {
      boolean over = wait.over.getAsBoolean();
      if (over || now - wait.sinceNanos > PATIENCE_NANOS) {
        waits.remove(wait);
        wait.inTime.complete(over);
      }
    }
    return unlogged.word(heard, fit, offered);
  }
}
