package dev.tern.input.admission;

import dev.tern.config.command.Cost;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A change that is to be saved.
 *
 * @param tenant the one that it is {@link Cost#tenantOf laid to}
 * @param key its idempotency key
 * @param revokes whether its request alone shows that it takes access away
 * @param afterOutage whether this controller is still serving the clients that waited for its start
 * @param sinceNanos when its client began to wait
 * @param over done once its client has left
 * @param thread its connection's, which refuses it if it waits too long
 */
public record Ask(
    String tenant,
    boolean byOperator,
    @Nullable String key,
    int operations,
    boolean revokes,
    boolean afterOutage,
    long sinceNanos,
    CompletableFuture<?> over,
    Timer thread) {
  /** Runs a task later. */
  public interface Timer {
    void after(long nanos, Runnable task);
  }
}
