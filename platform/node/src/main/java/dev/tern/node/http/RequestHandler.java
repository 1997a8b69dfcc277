package dev.tern.node.http;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Answers requests. It is called on the server's threads, which it must not block. */
public interface RequestHandler {
  /**
   * Handles one request. {@code respond} may be called from any thread; only its first call counts.
   * An exception thrown here is logged and answered with a 500.
   */
  void handle(Request request, Consumer<Response> respond);

  /**
   * May refuse a request with a long body from its head alone, so that the body is never held in
   * memory, and may say whose {@link Request#lease} it is. Reading pauses until this completes.
   */
  default CompletableFuture<Optional<Response>> screen(Request head) {
    return CompletableFuture.completedFuture(Optional.empty());
  }
}
