package dev.tern.input.http;

import dev.tern.config.schema.View;
import dev.tern.model.Resource;
import dev.tern.node.Tunable;
import dev.tern.node.Tuning;
import dev.tern.node.http.RequestMemory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;

/**
 * Threads for work that would stall other changes, shared fairly among callers. A tenant gets one
 * thread of each pool at a time. Their queues are bounded from outside: by the limits on
 * connections and memory, and by one snapshot for each logical replica.
 */
public final class Workers implements AutoCloseable {
  /** Up to this many resources and rules are quicker to print than to hand to another thread. */
  private static final int FEW_ITEMS = 100;

  private static final int BULK_THREADS = 4;
  private static final int HOUSEKEEPING = -1;
  private static final int FOLLOWERS = -2;

  private final FairPool bulk;
  private final FairPool compilers;

  public Workers(Tuning tuning, IntUnaryOperator shares) {
    long rate = tuning.get(Tunable.TENANT_RATE);
    IntToDoubleFunction share = tenant -> shares.applyAsInt(tenant) * rate * Deadlines.UNIT / 1e9;
    long creditNanos = tuning.get(Tunable.TENANT_BURST) * 1_000_000_000 / rate;
    bulk = new FairPool("bulk", BULK_THREADS, share, creditNanos);
    compilers = new FairPool("compile", 2, share, creditNanos);
  }

  /** For parsing, printing and encoding at length, on behalf of operators. */
  public Executor bulk() {
    return job -> bulk.execute(Resource.SYSTEM_TENANT, BULK_THREADS - 1, job);
  }

  /** The same, on behalf of whoever made the call. */
  public Executor bulk(Call call) {
    return call.access().isOperator()
        ? lane(bulk, Resource.SYSTEM_TENANT, BULK_THREADS - 1, call)
        : lane(bulk, call.access().key(), 1, call);
  }

  /** All of a call's jobs share one {@link Deadlines#WAIT}. */
  private static Executor lane(FairPool pool, int caller, int width, Call call) {
    return job -> {
      long sinceNanos = System.nanoTime();
      pool.execute(
          caller,
          width,
          sinceNanos + Deadlines.WAIT - call.queuedNanos().get(),
          () -> {
            call.queuedNanos().addAndGet(System.nanoTime() - sinceNanos);
            job.run();
          });
    };
  }

  /**
   * For following events, which thousands of hypervisors do. No operator's work waits behind it.
   */
  public Executor following(Call call) {
    return call.access().isOperator() ? lane(bulk, FOLLOWERS, BULK_THREADS - 1, call) : bulk(call);
  }

  /** For the controller's own periodic work. */
  public Executor housekeeping() {
    return job -> bulk.execute(HOUSEKEEPING, 1, job);
  }

  /** For work that may compile whole tenants. */
  public Executor compiler(Call call) {
    return lane(compilers, call.access().key(), 1, call);
  }

  /** Whether these are quicker to print on the connection's thread. */
  public static boolean few(List<View> resources) {
    int items = 0;
    for (int i = 0; i < resources.size() && items <= FEW_ITEMS; i++) {
      items += resources.get(i).items();
    }
    return items <= FEW_ITEMS;
  }

  /**
   * Runs a job that saves nothing, if its answer is still wanted when its turn comes and the caller
   * has room for it. One that has waited too long behind its caller's others is refused.
   */
  public static <T> CompletableFuture<T> ifWanted(Call call, Executor where, Supplier<T> job) {
    return CompletableFuture.supplyAsync(
        () -> {
          if (call.request().over().isDone() || call.request().lease().crowded()) {
            throw new ApiException(RequestMemory.FULL);
          }
          refuseIfOverdue(call);
          return job.get();
        },
        where);
  }

  /** Throws the 429 for a tenant's call that has waited too long behind its others. */
  public static void refuseIfOverdue(Call call) {
    if (!call.access().isOperator() && call.queuedNanos().get() >= Deadlines.WAIT) {
      InputMetrics.RATE_LIMITED.inc();
      throw new ApiException(429, "the request waited too long behind this tenant's others");
    }
  }

  @Override
  public void close() {
    bulk.close();
    compilers.close();
  }
}
