package dev.tern.input.admission;

import dev.tern.config.command.Result;
import dev.tern.input.http.ApiException;
import dev.tern.node.http.Response;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongFunction;

/** A change, until it has a result other than a deferral. */
final class PendingChange extends CompletableFuture<Result> {
  /** A future would wrap any other failure in an exception of its own, with a stack trace. */
  private static final class Refused extends CompletionException {
    private static final long serialVersionUID = 1;

    Refused(Response refusal) {
      super(null, new ApiException(refusal));
    }

    @Override
    public synchronized Throwable fillInStackTrace() {
      return this;
    }
  }

  final Ask ask;
  private final LongFunction<CompletableFuture<Result>> save;

  PendingChange(Ask ask, LongFunction<CompletableFuture<Result>> save) {
    this.ask = ask;
    this.save = save;
  }

  CompletableFuture<Result> save(long ticket) {
    try {
      return save.apply(ticket);
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  void refuse(Response refusal, CounterDataPoint cause) {
    cause.inc(ask.over().isDone() ? 0 : 1);
    completeExceptionally(new Refused(refusal));
  }
}
