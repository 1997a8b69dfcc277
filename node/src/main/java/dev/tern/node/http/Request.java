package dev.tern.node.http;

import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/**
 * One whole HTTP request. It may be read from any thread.
 *
 * @param path the decoded path, without the query
 * @param arrivedNanos when its first line was read, on {@link System#nanoTime}
 * @param unreadNanos how long it had lain in the kernel by then, to within a few milliseconds
 * @param thread its connection's thread, where an answer is sent without a further hop
 * @param over completes with true once it is answered, or with false if its client leaves first
 */
public record Request(
    String method,
    String path,
    Map<String, List<String>> query,
    HttpHeaders headers,
    byte[] body,
    long arrivedNanos,
    long unreadNanos,
    ScheduledExecutorService thread,
    CompletableFuture<Boolean> over) {

  public @Nullable String header(CharSequence name) {
    return headers.get(name);
  }

  /** The last value given for a query parameter. */
  public @Nullable String parameter(String name) {
    List<String> values = query.get(name);
    return values == null ? null : values.getLast();
  }

  Request withBody(byte[] whole) {
    return new Request(
        method, path, query, headers, whole, arrivedNanos, unreadNanos, thread, over);
  }
}
