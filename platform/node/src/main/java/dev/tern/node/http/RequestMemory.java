package dev.tern.node.http;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The memory that a server's requests hold, from the first byte of a head until the last byte of
 * the answer has left. A caller may fill a quarter of it. When it is full, the caller that holds
 * the most loses its oldest idle request, so stalled clients cannot keep others out. Trusted
 * callers have a whole room of the same size to themselves. Thread-safe.
 */
public final class RequestMemory {
  /** The answer to a request for which there is no room. */
  public static final Response FULL =
      Response.problem(
          429, "too many long requests and unread answers are under way; finish some, and retry");

  /** Up to this much is not counted. The limit on connections bounds it. */
  public static final int FREE_BYTES = 8 << 10;

  private static final int SHARES = 4;
  static final int TRUSTED = Integer.MIN_VALUE;
  static final int UNKNOWN = -1;
  private static final Gauge HELD =
      Gauge.builder()
          .name("tern_http_held_bytes")
          .help("Long heads, long bodies and unsent answers in memory.")
          .register();
  private static final Counter EVICTED =
      Counter.builder()
          .name("tern_http_evictions_total")
          .help("Idle requests that were ended to make room for other callers'.")
          .withoutExemplars()
          .register();

  /** What one caller holds. */
  private static final class Account {
    /** Oldest first. */
    final Set<Lease> leases = new LinkedHashSet<>();

    long bytes;

    /** No request counts for over half a share here, so that one alone shuts nothing out. */
    volatile long ofShare;
  }

  private final long size;
  private final Map<Integer, Account> accounts = new ConcurrentHashMap<>();

  /** Without what trusted callers hold. */
  private long used;

  RequestMemory(long size) {
    this.size = size;
  }

  /** Takes what ends the request, which may be called on any thread and must not block. */
  Lease lease(Consumer<Lease> evict) {
    return new Lease(evict);
  }

  /** One request's part of the room. Until it is told whose it is, strangers share one account. */
  public final class Lease {
    private final Consumer<Lease> evict;
    private volatile int caller = UNKNOWN;
    private volatile long bytes;
    private volatile boolean idle;
    private volatile boolean ended;

    private Lease(Consumer<Lease> evict) {
      this.evict = evict;
    }

    /** Says whose request it is, by a number from 0 up. Call before it holds anything. */
    public void chargeTo(int number, boolean trusted) {
      if (bytes == 0) {
        caller = trusted ? TRUSTED : number;
      }
    }

    int caller() {
      return caller;
    }

    /** Whether its caller has used up its share, and so should be given no further work. */
    public boolean crowded() {
      Account account = accounts.get(caller);
      return account != null && account.ofShare - ofShare(bytes) >= share();
    }

    /** From now on it holds this much, whether or not there is room. */
    public void hold(long wanted) {
      if (bytes > 0 || wanted > FREE_BYTES) {
        synchronized (RequestMemory.this) {
          set(wanted);
          clear(0, 0);
        }
      }
    }

    /** From now on it holds this much, if there is room. */
    boolean tryHold(long wanted) {
      synchronized (RequestMemory.this) {
        Account own = accounts.getOrDefault(caller, new Account());
        long more = wanted - bytes;
        if (ended
            || own.ofShare - ofShare(bytes) + ofShare(wanted) > share()
            || (caller != TRUSTED && !clear(more, own.bytes + more))) {
          return false;
        }
        set(wanted);
        return true;
      }
    }

    /** The same, and it passes to this caller. What is not counted always has room. */
    boolean tryHoldFor(int who, long wanted) {
      if (who != caller || wanted <= FREE_BYTES) {
        hold(0);
        caller = who;
      }
      return wanted <= FREE_BYTES || tryHold(wanted);
    }

    /** Says whether it only waits, for its client or for the switches. Only then is it evicted. */
    public void idle(boolean waiting) {
      idle = waiting;
    }

    /** It holds nothing, now or later. */
    void end() {
      ended = true;
      hold(0);
    }

    private long share() {
      return caller == TRUSTED ? size : size / SHARES;
    }

    private long ofShare(long held) {
      return Math.min(held, share() / 2);
    }

    private void set(long wanted) {
      long counted = wanted <= FREE_BYTES || ended ? 0 : wanted;
      Account account = accounts.computeIfAbsent(caller, _ -> new Account());
      account.bytes += counted - bytes;
      account.ofShare = account.ofShare + ofShare(counted) - ofShare(bytes);
      used += caller == TRUSTED ? 0 : counted - bytes;
      HELD.inc((double) (counted - bytes));
      bytes = counted;
      var _ = counted > 0 ? account.leases.add(this) : account.leases.remove(this);
      if (account.leases.isEmpty()) {
        accounts.remove(caller);
      }
    }
  }

  /** Frees so many bytes, if it can, at the cost of callers that hold more than {@code rival}. */
  private boolean clear(long needed, long rival) {
    while (used + needed > size) {
      Lease victim = victim(rival);
      if (victim == null) {
        return false;
      }
      victim.ended = true;
      victim.set(0);
      EVICTED.inc();
      victim.evict.accept(victim);
    }
    return true;
  }

  private @Nullable Lease victim(long rival) {
    Lease victim = null;
    long most = rival;
    for (Account account : accounts.values()) {
      if (account.bytes > most) {
        for (Lease lease : account.leases) {
          if (lease.idle && lease.caller != TRUSTED) {
            victim = lease;
            most = account.bytes;
            break;
          }
        }
      }
    }
    return victim;
  }
}
