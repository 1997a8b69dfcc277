package dev.tern.input.http;

import dev.tern.node.http.Response;

/**
 * Notices when this process has stood still, as in a pause. What it then cannot serve in time says
 * nothing of the cluster's load: the client is to try another controller at once, and not to wait.
 */
public final class Standstills {
  private volatile long tickedNanos;
  private volatile long wokeNanos;

  public Standstills(long nowNanos) {
    tickedNanos = nowNanos;
    wokeNanos = nowNanos - Deadlines.LASTING;
  }

  /** Call every {@link Deadlines#TICK}, on one thread. */
  public void tick(long nowNanos) {
    wokeNanos = lastNanos(nowNanos);
    tickedNanos = nowNanos;
  }

  /** The last moment at which it stood still. For any thread. */
  public long lastNanos(long nowNanos) {
    return overdue(nowNanos) ? nowNanos : wokeNanos;
  }

  private boolean overdue(long nowNanos) {
    return nowNanos - tickedNanos > Deadlines.VERDICT;
  }

  /**
   * A 503 in place of a 429, for a request that met a standstill or the rush after it. For any
   * thread, which may wake before the one that ticks.
   */
  public Response excuse(Response answer, long reachedNanos, long nowNanos) {
    return answer.status() == 429
            && (overdue(nowNanos) || reachedNanos - wokeNanos < Deadlines.LASTING)
        ? ApiException.waitedTooLong().response()
        : answer;
  }
}
