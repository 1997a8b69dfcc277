package dev.tern.input;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.config.Usage.Spent;
import dev.tern.config.Work;
import dev.tern.node.Tunable;
import dev.tern.node.Tuning;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * The {@link Work} that each tenant's tokens may ask for, at all input controllers together: a
 * bucket that fills at a steady rate. A request may cost more than is left, which puts the tenant
 * in debt, so even the largest can be made. Only large requests wait for the debt of large ones.
 * Thread-safe.
 */
final class TenantBudgets {
  /** A request is large if it costs more than this part of a full bucket at the default size. */
  private static final int LARGE_PART = 8;

  /** A large change also waits its {@link Turns turn}, so its debt need not be long. */
  private static final long LONGEST_DEBT_NANOS = SECONDS.toNanos(10);

  /** Less than this part of a bucket is not worth a place in the log. */
  private static final int REPORTED_PART = 50;

  private static final class Account {
    /** When the bucket will be full again, and when it would be but for large requests. */
    long fullAt;

    long smallFullAt;
    long unreported;
    long smallUnreported;
    int open;

    Account(long now) {
      fullAt = now;
      smallFullAt = now;
    }
  }

  private final Map<String, Account> accounts = new HashMap<>();
  private final LongSupplier nanoTime;
  private final double nanosPerWork;
  private final long burst;
  private final long large;
  private final long maxOpen;

  TenantBudgets(Tuning tuning, LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    long units = tuning.get(Tunable.TENANT_BURST);
    nanosPerWork = 1e9 / tuning.get(Tunable.TENANT_RATE) / Work.UNIT;
    burst = units * Work.UNIT;
    large = Math.min(units, Tuning.DEFAULTS.get(Tunable.TENANT_BURST) / LARGE_PART) * Work.UNIT;
    maxOpen = tuning.get(Tunable.TENANT_OPEN_REQUESTS);
  }

  boolean isLarge(long work) {
    return work > large;
  }

  /**
   * Charges one unit for a request. Returns 0 if it may go ahead, and must then {@link #leave};
   * otherwise the nanoseconds after which to try again.
   */
  synchronized long enter(String tenant) {
    Account account = account(tenant);
    long wait = Math.max(overdrawn(account.smallFullAt), account.open >= maxOpen ? 1 : 0);
    if (wait == 0) {
      account.open++;
      charge(account, Work.UNIT, Work.UNIT);
    }
    return wait;
  }

  /** Ends a request, and charges what only its end could show. */
  synchronized void leave(String tenant, long work) {
    Account account = account(tenant);
    account.open--;
    charge(account, work, work);
  }

  /** How long a request that has entered must wait to spend this much, in nanoseconds. */
  synchronized long waitFor(String tenant, long work) {
    Account account = account(tenant);
    long fullAt = isLarge(work) ? account.fullAt : account.smallFullAt;
    return work <= Work.UNIT ? 0 : overdrawn(fullAt - nanos(Work.UNIT));
  }

  /** How long until a request of this price could both enter and spend, in nanoseconds. */
  synchronized long retryAfter(String tenant, long work) {
    Account account = account(tenant);
    return overdrawn(isLarge(work) ? account.fullAt : account.smallFullAt);
  }

  /** Charges a request that has entered the rest of its price, or returns {@link #waitFor}. */
  synchronized long spend(String tenant, long work) {
    long wait = waitFor(tenant, work);
    if (wait == 0 && isLarge(work)) {
      long most = burst + (long) (LONGEST_DEBT_NANOS / nanosPerWork);
      charge(account(tenant), Math.min(work, most), 0);
    } else if (wait == 0 && work > Work.UNIT) {
      charge(account(tenant), work - Work.UNIT, work - Work.UNIT);
    }
    return wait;
  }

  /** Takes what the other controllers should hear of, and forgets tenants that owe nothing. */
  synchronized List<Spent> report() {
    long now = nanoTime.getAsLong();
    List<Spent> spent = new ArrayList<>();
    accounts.forEach(
        (tenant, account) -> {
          if (account.unreported > burst / REPORTED_PART) {
            spent.add(new Spent(tenant, account.unreported, account.smallUnreported));
            account.unreported = 0;
            account.smallUnreported = 0;
          }
        });
    accounts.values().removeIf(idle -> idle.open == 0 && now - idle.fullAt > SECONDS.toNanos(1));
    return spent;
  }

  /** Counts what a tenant spent at another controller. */
  synchronized void heard(Spent spent) {
    drain(account(spent.tenant()), spent.total(), spent.small());
  }

  private void charge(Account account, long total, long small) {
    drain(account, total, small);
    account.unreported += total;
    account.smallUnreported += small;
  }

  private void drain(Account account, long total, long small) {
    long now = nanoTime.getAsLong();
    account.fullAt = now + Math.max(0, account.fullAt - now) + nanos(total);
    account.smallFullAt = now + Math.max(0, account.smallFullAt - now) + nanos(small);
  }

  private long overdrawn(long fullAt) {
    return Math.max(0, fullAt - nanoTime.getAsLong() - nanos(burst) + 1);
  }

  private long nanos(long work) {
    return Math.round(work * nanosPerWork);
  }

  private Account account(String tenant) {
    return accounts.computeIfAbsent(tenant, _ -> new Account(nanoTime.getAsLong()));
  }
}
