package dev.tern.agent.services;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** How much of one service each guest may use, by its alias. Any thread may call it. */
final class GuestLimits {
  private static final long SECOND = SECONDS.toNanos(1);

  /** A guest may be this far ahead of its rate. */
  private static final long BURST = 2 * SECOND;

  /** So many refusals within a second are a flood. */
  private static final int FLOOD = 100;

  private static final class Account {
    long spentUntil;
    int open;
    int aside;
    long refusedSince;
    int refused;

    Account(long now) {
      spentUntil = now;
      refusedSince = now;
    }
  }

  private final LongSupplier nanos;
  private final long price;
  private final int openEach;
  private final int openInAll;
  private final Map<Integer, Account> accounts = new HashMap<>();
  private int open;

  /** Past {@code openInAll}, each guest still has a quarter of its places, so none is shut out. */
  GuestLimits(LongSupplier nanos, int perSecond, int openEach, int openInAll) {
    this.nanos = nanos;
    this.price = SECOND / perSecond;
    this.openEach = openEach;
    this.openInAll = openInAll;
  }

  private Account of(int alias) {
    return accounts.computeIfAbsent(alias, _ -> new Account(nanos.getAsLong()));
  }

  /** Whether the guest may have one more request open. If so, it must {@link #leave}. */
  synchronized boolean enter(int alias) {
    Account account = of(alias);
    if (account.open - account.aside >= places()) {
      return false;
    }
    account.open++;
    open++;
    return true;
  }

  private int places() {
    return open < openInAll ? openEach : openEach / 4;
  }

  /**
   * Whether an open request may wait for a third party. The guest has as many places again for
   * that, so that a silent party takes none from its other requests. If so, it must {@link
   * #stepBack}.
   */
  synchronized boolean stepAside(int alias) {
    Account account = of(alias);
    if (account.aside >= places()) {
      return false;
    }
    account.aside++;
    return true;
  }

  synchronized void stepBack(int alias) {
    of(alias).aside--;
  }

  synchronized void leave(int alias) {
    of(alias).open--;
    open--;
  }

  synchronized void spend(int alias, int requests) {
    Account account = of(alias);
    long now = nanos.getAsLong();
    account.spentUntil = now + Math.max(0, account.spentUntil - now) + requests * price;
  }

  /** How long the guest must wait before it is served again. */
  synchronized Duration debt(int alias) {
    return Duration.ofNanos(Math.max(0, of(alias).spentUntil + price - nanos.getAsLong() - BURST));
  }

  /** Counts a refusal. It is true once a second at most. */
  synchronized boolean floods(int alias) {
    Account account = of(alias);
    long now = nanos.getAsLong();
    if (now - account.refusedSince > SECOND) {
      account.refusedSince = now;
      account.refused = 0;
    }
    return ++account.refused == FLOOD;
  }

  synchronized void forgetIdle() {
    long now = nanos.getAsLong();
    accounts.values().removeIf(account -> account.open == 0 && account.spentUntil - now < 0);
  }
}
