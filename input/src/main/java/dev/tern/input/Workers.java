package dev.tern.input;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/**
 * Threads for work that would stall other changes. Their queues are bounded from outside: by the
 * limits on connections, bodies and reads, and by one snapshot for each logical replica.
 */
final class Workers implements AutoCloseable {
  /** Up to this many resources are quicker to print than to hand to another thread. */
  private static final int FEW_RESOURCES = 50;

  private static final int COMPILATIONS = 16;

  private final ExecutorService bulk = pool("bulk", 4);
  private final ExecutorService compilers = pool("compile", 2);
  private final Semaphore compilations = new Semaphore(COMPILATIONS);

  private static ExecutorService pool(String name, int threads) {
    return Executors.newFixedThreadPool(
        threads, Thread.ofPlatform().daemon().name(name + "-", 0).factory());
  }

  /** For parsing, printing and encoding at length. */
  Executor bulk() {
    return bulk;
  }

  /** Where to print an answer with this many resources. */
  Executor printer(Call call, int resources) {
    return resources <= FEW_RESOURCES ? call.request().thread() : bulk;
  }

  /** Runs a job that compiles whole tenants on the given executor, or throws a 429 if many wait. */
  <T> CompletableFuture<T> compiling(Function<Executor, CompletableFuture<T>> job) {
    if (!compilations.tryAcquire()) {
      throw new ApiException(429, "too many dry runs and traces are under way");
    }
    return completedFuture((Executor) compilers)
        .thenCompose(job)
        .whenComplete((_, _) -> compilations.release());
  }

  @Override
  public void close() {
    bulk.shutdownNow();
    compilers.shutdownNow();
  }
}
