package dev.tern.node.http;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers requests. It is called on the server's threads, which it must not block. */
public interface RequestHandler {
  /**
   * Handles one request. {@code respond} may be called from any thread; only its first call counts.
   * An exception thrown here is logged and answered with a 500.
   */
  void handle(Request request, Consumer<Response> respond);

  /** May refuse a request from its head alone, so that a long body is never held in memory. */
  default @Nullable Response screen(Request head) {
    return null;
  }
}
