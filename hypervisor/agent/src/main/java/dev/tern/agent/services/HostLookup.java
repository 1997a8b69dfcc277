package dev.tern.agent.services;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.UnknownHostException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;

/**
 * Brings one host's address into Java's cache, since a connection's time limit does not cover that.
 * A look-up cannot be called off, so all callers share the one that is under way.
 */
final class HostLookup {
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("look-up").daemon().factory());
  private final Callable<?> lookUp;
  private Future<?> latest = CompletableFuture.completedFuture(true);

  HostLookup(Callable<?> lookUp) {
    this.lookUp = lookUp;
  }

  void await(int millis) throws IOException {
    try {
      underWay().get(millis, MILLISECONDS);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    } catch (TimeoutException _) {
      throw new UnknownHostException("the host's name servers do not answer");
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private synchronized Future<?> underWay() {
    if (latest.isDone()) {
      latest = thread.submit(lookUp);
    }
    return latest;
  }
}
