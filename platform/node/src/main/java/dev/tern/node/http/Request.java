package dev.tern.node.http;

import static java.util.Objects.requireNonNull;

import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One whole HTTP request. It may be read from any thread.
 *
 * @param path the decoded path, without the query
 * @param content its body, until that is taken
 * @param lease the memory that is counted for it
 * @param arrivedNanos when its first line was read, on {@link System#nanoTime}
 * @param unreadNanos how long it had lain in the kernel by then, to within a few milliseconds
 * @param reachedNanos when it reached this machine, which may be long before that if it was
 *     pipelined
 * @param thread its connection's thread, where an answer is sent without a further hop
 * @param over completes with true once it is answered, or with false if its client leaves first
 */
public record Request(
    String method,
    String path,
    Map<String, List<String>> query,
    HttpHeaders headers,
    Conditions conditions,
    AtomicReference<byte[]> content,
    RequestMemory.Lease lease,
    long arrivedNanos,
    long unreadNanos,
    long reachedNanos,
    ScheduledExecutorService thread,
    CompletableFuture<Boolean> over) {

  public @Nullable String header(CharSequence name) {
    return headers.get(name);
  }

  /** The last value given for a query parameter. */
  public @Nullable String parameter(String name) {
    List<String> values = query.get(name);
    return values == null ? null : values.isEmpty() ? "" : values.getLast();
  }

  /** Whether it is a GET or a HEAD, which a handler answers alike. */
  public boolean reads() {
    return method.equals("GET") || method.equals("HEAD");
  }

  /** How long it has been at this server, read or not. */
  public long ageNanos() {
    return System.nanoTime() - reachedNanos;
  }

  public byte[] body() {
    return requireNonNull(content.get());
  }

  /** Gives the body and keeps none, so that a request that waits does not hold it. */
  public byte[] takeBody() {
    return requireNonNull(content.getAndSet(new byte[0]));
  }
}
