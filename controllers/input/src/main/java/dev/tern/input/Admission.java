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
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether there is room for a request's {@link Work}, before the log has it: in its
 * tenant's budget, and in the cluster's. Where there is none, it answers with a 429, or throws what
 * becomes one. One thread calls {@link #update}, and any calls the rest.
 */
final class Admission {
  /** How often to call {@link #update}. */
  static final long TICK_NANOS = MILLISECONDS.toNanos(50);

  private static final String RETRY_AFTER = "Retry-After";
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

  /**
   * A change that is taken costs its HTTP thread far more than one that is refused. So while those
   * threads are this far behind on operators' flood, they take no more of it.
   */
  private static final long STALE_IN_FLOOD_NANOS = MILLISECONDS.toNanos(200);

  /** Operators flood when more of their changes than this are refused in a tick. */
  private static final int FEW_REFUSALS = 50;

  /** The end of a turn takes a tick and a commit to be heard, so the next change waits a little. */
  private static final int TICKS_FOR_TURN = 5;

  /** What a tenant has just spent elsewhere takes a tick and a commit to be heard, too. */
  private static final long HEARD_NANOS = 3 * TICK_NANOS;

  /** From about here a change holds up only its own switches, so the median one tells nothing. */
  private static final long BULKY = 16 * Work.UNIT;

  /** Past this, such a change is taken to be waiting for a few slow or dead switches. */
  private static final long PATIENCE_NANOS = SECONDS.toNanos(5);

  /** Runs the action once: when the change is installed, or the time has run out. */
  interface Installing {
    void await(Reach change, long timeoutNanos, Runnable action);
  }

  /** Ends a tenant's request. How long it must wait is known once the request has been charged. */
  private static final class OverBudget extends RuntimeException {
    private static final long serialVersionUID = 1;

    final long work;

    OverBudget(long work) {
      super(null, null, false, false);
      this.work = work;
    }
  }

  private final String self;
  private final TenantBudgets tenants;
  private final ClusterBudget cluster;
  private final Turns turns;
  private final Function<Usage, CompletableFuture<?>> log;
  private final LongSupplier nanoTime;
  private final Installing installs;
  private final LongAdder operatorsRefused = new LongAdder();
  private volatile boolean operatorsFlood;
  private volatile boolean nobodyHeard = true;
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
    long body = Work.ofBody(bodyBytes);
    if (tenants.enter(tenant.tenant()) > 0) {
      return completedFuture(overBudget(tenant, body));
    }
    return completedFuture(request)
        .thenCompose(Supplier::get)
        .handle(
            (answer, failure) -> {
              tenants.leave(
                  tenant.tenant(),
                  (units - 1) * Work.UNIT
                      + beyondAUnit(body)
                      + beyondAUnit(answer == null ? 0 : Work.ofAnswer(answer.body().length)));
              if (failure != null && causeOf(failure) instanceof OverBudget over) {
                return overBudget(tenant, Math.max(body, over.work));
              }
              Response response = failure == null ? answer : Responses.failure(failure);
              return response.status() == 429 ? untilPaid(response, tenant, body) : response;
            });
  }

  /** A request that was refused for another reason has still been charged. */
  private Response untilPaid(Response refusal, Access tenant, long work) {
    long told = SECONDS.toNanos(Long.parseLong(refusal.headers().getOrDefault(RETRY_AFTER, "1")));
    long waitNanos = tenants.retryAfter(tenant.tenant(), work);
    return waitNanos > told ? retryAfter(refusal, waitNanos) : refusal;
  }

  private static long beyondAUnit(long work) {
    return work - work % Work.UNIT;
  }

  /** Charges a request that is being {@link #serve served}, or ends it. */
  void spend(Access caller, long work) {
    if (!caller.isOperator() && tenants.spend(caller.tenant(), work) > 0) {
      throw new OverBudget(work);
    }
  }

  /**
   * Refuses a long body before it is read, if its tenant would have to wait to pay for it. The
   * refusal waits for word of the tenant's last request, which may have cost seconds elsewhere.
   */
  CompletableFuture<Optional<Response>> screenBody(Access caller, long bytes, Executor later) {
    long work = Work.ofBody(bytes);
    if (caller.isOperator() || tenants.waitFor(caller.tenant(), work) == 0) {
      return completedFuture(Optional.empty());
    }
    return CompletableFuture.supplyAsync(
        () -> Optional.of(overBudget(caller, work)),
        delayedExecutor(HEARD_NANOS, NANOSECONDS, later));
  }

  /**
   * The answer for a change that no price could get in, or null. A flood is refused here, so this
   * throws nothing and costs little more than reading the request.
   *
   * @param tenant whose resources it names, or null if that is not known yet
   */
  @Nullable Response screen(Access caller, @Nullable String tenant, long unreadNanos) {
    boolean operator = caller.isOperator();
    boolean stale = unreadNanos > (operator && operatorsFlood ? STALE_IN_FLOOD_NANOS : STALE_NANOS);
    if (!stale && cluster.hasRoom(operator ? tenant : caller.tenant(), Work.UNIT, operator)) {
      return null;
    }
    if (operator) {
      operatorsRefused.increment();
    }
    if (!stale) {
      return overloaded();
    }
    cluster.strain();
    InputMetrics.STALE.inc();
    return STALE;
  }

  /**
   * Saves a change if there is room for it.
   *
   * @param later where to go on if it has to wait for a turn
   */
  CompletableFuture<Result> admit(
      Access caller, Work work, Executor later, Supplier<CompletableFuture<Result>> save) {
    if (!cluster.hasRoom(work.tenant(), work.total(), caller.isOperator())) {
      throw new ApiException(overloaded());
    }
    if (tenants.isLarge(work.total())) {
      if (!caller.isOperator() && tenants.waitFor(caller.tenant(), work.total()) > 0) {
        throw new OverBudget(work.total());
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
            ? log.apply(usage(work.toApply(), List.of()))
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
            InputMetrics.TURN.inc();
            throw new ApiException(retryAfter(NOT_ITS_TURN, turns.refuse(work.tenant())));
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
    if (nobodyHeard) {
      action.run();
    } else {
      installs.await(Reach.of(change), PATIENCE_NANOS, action);
    }
  }

  /** The log has bounds of its own, which a sudden flood meets first. */
  private static boolean refusedByLog(Throwable failure) {
    return causeOf(failure) instanceof RejectedException refused
        && refused.refusal().kind() == Rejection.Kind.OVERLOADED;
  }

  private static @Nullable Throwable causeOf(Throwable failure) {
    return failure instanceof CompletionException ? failure.getCause() : failure;
  }

  /** Takes a report from the log, which stands at this group. */
  void heard(Usage usage, long group) {
    turns.heard(usage.node(), usage.turn(), group);
    if (!usage.node().equals(self)) {
      cluster.heard(usage, group);
      usage.spent().forEach(tenants::heard);
    }
  }

  /**
   * Takes the switches' progress, and tells the other controllers if there is anything to tell.
   * Returns the units of work that are saved but not written.
   *
   * @param outOfDate whether this controller has stopped hearing of that progress
   */
  long update(long written, boolean outOfDate) {
    operatorsFlood = operatorsRefused.sumThenReset() > FEW_REFUSALS;
    nobodyHeard = outOfDate || written == ChassisProgress.NOBODY;
    cluster.update(written, outOfDate || turns.busy());
    if (reporting.isDone()) {
      // Under the lock, so that a claim's own report cannot pass this one on the way to the log.
      synchronized (turns) {
        Usage usage = usage(turns.wanted(), tenants.report());
        if (cluster.takeNews()
            || usage.unwritten() > 0
            || turns.needsReport()
            || !usage.spent().isEmpty()) {
          reporting = log.apply(usage);
        }
      }
    }
    return cluster.backlog() / Work.UNIT;
  }

  private Usage usage(long turn, List<Usage.Spent> spent) {
    return new Usage(self, cluster.report(), cluster.written(), turn, spent);
  }

  private Response overBudget(Access tenant, long work) {
    InputMetrics.RATE_LIMITED.inc();
    var problem = Response.problem(429, "tenant " + tenant.tenant() + " is over its budget");
    return untilPaid(problem, tenant, work);
  }

  /** Room may come at any moment, so these keep the shortest {@code Retry-After}. */
  private Response overloaded() {
    boolean forLog = cluster.waitsForLog();
    (forLog ? InputMetrics.LOG_FULL : InputMetrics.BACKLOGGED).inc();
    return forLog ? LOG_FULL : BACKLOGGED;
  }

  private static Response retryAfter(Response refusal, long waitNanos) {
    return refusal.withHeader(
        RETRY_AFTER, Long.toString(Math.ceilDiv(waitNanos, SECONDS.toNanos(1))));
  }
}
