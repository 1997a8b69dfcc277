package dev.tern.input;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.config.Access;
import dev.tern.config.Result;
import dev.tern.config.Usage;
import dev.tern.config.Work;
import dev.tern.consensus.RejectedException;
import dev.tern.consensus.Rejection;
import dev.tern.node.Tuning;
import dev.tern.node.http.Response;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether there is room for a request's {@link Work}, before the log has it: in its
 * tenant's budget, and in the cluster's. Where there is none, it answers with a 429, or throws one
 * in an {@link ApiException}. One thread calls {@link #update}, and any calls the rest.
 */
final class Admission {
  /** How often to call {@link #update}. */
  static final long TICK_NANOS = MILLISECONDS.toNanos(50);

  private static final Response LOG_FULL =
      Response.problem(429, "too many changes are waiting to be saved");
  private static final Response BACKLOGGED =
      Response.problem(429, "too many saved changes have yet to reach the switches");
  private static final Response NOT_ITS_TURN =
      Response.problem(429, "this change is large, and must wait its turn");
  private static final Response STALE =
      Response.problem(429, "this input controller reads requests too late");

  /** A change that lay unread for this long may not be installed within the promised time. */
  private static final long STALE_NANOS = SECONDS.toNanos(2);

  /** The end of a turn takes a tick and a commit to be heard, so the next change waits a little. */
  private static final int TICKS_FOR_TURN = 5;

  /** From about here a change holds up only its own switches, so the median one tells nothing. */
  private static final long BULKY = 16 * Work.UNIT;

  /** Past this, such a change is taken to be waiting for a few slow or dead switches. */
  private static final long PATIENCE_NANOS = SECONDS.toNanos(5);

  /** Runs the action once: when the change is installed, or the time has run out. */
  interface Installing {
    void await(Reach change, long timeoutNanos, Runnable action);
  }

  private final String self;
  private final TenantBudgets tenants;
  private final ClusterBudget cluster;
  private final Turns turns;
  private final Function<Usage, CompletableFuture<?>> log;
  private final LongSupplier nanoTime;
  private final Installing installs;
  private volatile boolean nobodyWrites = true;
  private CompletableFuture<?> reporting = completedFuture(true);

  /**
   * {@code log} has every controller {@link #heard hear} a report, this one before it completes.
   */
  Admission(
      String self,
      Tuning tuning,
      Function<Usage, CompletableFuture<?>> log,
      Installing installs,
      LongSupplier nanoTime) {
    this.self = self;
    this.tenants = new TenantBudgets(tuning, nanoTime);
    this.cluster = new ClusterBudget(tuning, nanoTime);
    this.turns = new Turns(self, nanoTime);
    this.log = log;
    this.installs = installs;
    this.nanoTime = nanoTime;
  }

  /** Runs a tenant's request, and charges it the call's units, its body and its answer. */
  CompletableFuture<Response> serve(
      Access tenant, int units, int bodyBytes, Supplier<CompletableFuture<Response>> request) {
    long waitNanos = tenants.enter(tenant.tenant());
    if (waitNanos > 0) {
      return completedFuture(overBudget(tenant, waitNanos));
    }
    return completedFuture(request)
        .thenCompose(Supplier::get)
        .whenComplete(
            (answer, _) ->
                tenants.leave(
                    tenant.tenant(),
                    (units - 1) * Work.UNIT
                        + beyondAUnit(Work.ofBody(bodyBytes))
                        + beyondAUnit(answer == null ? 0 : Work.ofAnswer(answer.body().length))));
  }

  private static long beyondAUnit(long work) {
    return work - work % Work.UNIT;
  }

  /** Charges for work that saves nothing. */
  void spend(Access caller, long work) {
    if (!caller.isOperator()) {
      refuseTenant(caller, tenants.spend(caller.tenant(), work));
    }
  }

  /** Refuses a long body before it is read, if its tenant would have to wait to pay for it. */
  void screenBody(Access caller, long bytes) {
    if (!caller.isOperator()) {
      refuseTenant(caller, tenants.waitFor(caller.tenant(), Work.ofBody(bytes)));
    }
  }

  /**
   * The answer for a change that no price could get in, or null. A flood is refused here, so this
   * throws nothing and costs little more than reading the request.
   *
   * @param tenant whose resources it names, or null if that is not known yet
   */
  @Nullable Response screen(Access caller, @Nullable String tenant, long unreadNanos) {
    if (unreadNanos > STALE_NANOS) {
      cluster.strain();
      return refusal(InputMetrics.STALE, STALE, 1);
    }
    boolean operator = caller.isOperator();
    long waitNanos = cluster.waitFor(operator ? tenant : caller.tenant(), Work.UNIT, operator);
    return waitNanos == 0 ? null : overloaded(waitNanos);
  }

  /**
   * Saves a change if there is room for it.
   *
   * @param later where to go on if it has to wait for a turn
   */
  CompletableFuture<Result> admit(
      Access caller, Work work, Executor later, Supplier<CompletableFuture<Result>> save) {
    long waitNanos = cluster.waitFor(work.tenant(), work.total(), caller.isOperator());
    if (waitNanos > 0) {
      throw new ApiException(overloaded(waitNanos));
    }
    if (tenants.isLarge(work.total())) {
      if (!caller.isOperator()) {
        refuseTenant(caller, tenants.waitFor(caller.tenant(), work.total()));
      }
      return turn(work, TICKS_FOR_TURN, later)
          .thenComposeAsync(_ -> saveLarge(caller, work, save), later);
    }
    spend(caller, work.total());
    long sinceNanos = nanoTime.getAsLong();
    cluster.enter(work);
    return completedFuture(save)
        .thenCompose(Supplier::get)
        .whenComplete(
            (result, failure) -> {
              if (result instanceof Result.Accepted accepted) {
                cluster.saved(work, nanoTime.getAsLong() - sinceNanos);
                if (work.total() > BULKY) {
                  whenInstalled(accepted, () -> cluster.done(work));
                } else {
                  cluster.whenWritten(work, accepted.group());
                }
              } else {
                cluster.dropped(work, failure == null);
              }
              if (failure != null && refusedByLog(failure)) {
                InputMetrics.LOG_FULL.inc();
                cluster.strain();
              }
            });
  }

  private CompletableFuture<Boolean> turn(Work work, int ticksLeft, Executor later) {
    CompletableFuture<Boolean> won =
        turns.claim(work)
            ? log.apply(new Usage(self, cluster.report(), work.toApply(), List.of()))
                .whenComplete(
                    (_, failure) -> {
                      if (failure != null) {
                        turns.end();
                      }
                    })
                .thenApply(_ -> turns.won())
            : completedFuture(false);
    return won.thenCompose(
        yes -> {
          if (yes) {
            return completedFuture(true);
          }
          if (ticksLeft == 0 || turns.resting(work.tenant()) > 0) {
            throw new ApiException(
                refusal(InputMetrics.TURN, NOT_ITS_TURN, turns.refuse(work.tenant())));
          }
          return completedFuture(work)
              .thenComposeAsync(
                  _ -> turn(work, ticksLeft - 1, later),
                  delayedExecutor(TICK_NANOS, NANOSECONDS, later));
        });
  }

  private CompletableFuture<Result> saveLarge(
      Access caller, Work work, Supplier<CompletableFuture<Result>> save) {
    return completedFuture(work.total())
        .thenAccept(total -> spend(caller, total))
        .thenCompose(_ -> save.get())
        .whenComplete(
            (result, _) -> {
              if (result instanceof Result.Accepted accepted) {
                whenInstalled(accepted, turns::end);
              } else {
                turns.end();
              }
            });
  }

  private void whenInstalled(Result.Accepted change, Runnable action) {
    if (nobodyWrites) {
      action.run();
    } else {
      installs.await(Reach.of(change), PATIENCE_NANOS, action);
    }
  }

  /** The log has bounds of its own, which a sudden flood meets first. */
  private static boolean refusedByLog(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof RejectedException refused
        && refused.refusal().kind() == Rejection.Kind.OVERLOADED;
  }

  /** Takes a report from the log, which stands at this group. */
  void heard(Usage usage, long group) {
    turns.heard(usage.node(), usage.turn(), group);
    if (!usage.node().equals(self)) {
      cluster.heard(usage.node(), group, usage.unwritten());
      usage.spent().forEach(tenants::heard);
    }
  }

  /**
   * Takes the switches' progress, and tells the other controllers if there is anything to tell.
   * Returns the units of work that are saved but not written.
   */
  long update(long written) {
    nobodyWrites = written == ChassisProgress.NOBODY;
    cluster.update(written, turns.busy());
    if (reporting.isDone()) {
      // Under the lock, so that a claim's own report cannot pass this one on the way to the log.
      synchronized (turns) {
        var usage = new Usage(self, cluster.report(), turns.wanted(), tenants.report());
        if (usage.unwritten() > 0 || turns.needsReport() || !usage.spent().isEmpty()) {
          reporting = log.apply(usage);
        }
      }
    }
    return cluster.backlog() / Work.UNIT;
  }

  private static void refuseTenant(Access tenant, long waitNanos) {
    if (waitNanos > 0) {
      throw new ApiException(overBudget(tenant, waitNanos));
    }
  }

  private static Response overBudget(Access tenant, long waitNanos) {
    var problem = Response.problem(429, "tenant " + tenant.tenant() + " is over its budget");
    return refusal(InputMetrics.RATE_LIMITED, problem, waitNanos);
  }

  private Response overloaded(long waitNanos) {
    return cluster.waitsForLog()
        ? refusal(InputMetrics.LOG_FULL, LOG_FULL, waitNanos)
        : refusal(InputMetrics.BACKLOGGED, BACKLOGGED, waitNanos);
  }

  private static Response refusal(CounterDataPoint cause, Response problem, long waitNanos) {
    cause.inc();
    return problem.withHeader(
        "Retry-After", Long.toString(Math.ceilDiv(waitNanos, SECONDS.toNanos(1))));
  }
}
