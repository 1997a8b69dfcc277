package dev.tern.input;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import dev.tern.node.Tunable;
import dev.tern.node.Tuning;
import java.util.HashMap;
import java.util.Map;

/**
 * The units of work that each payer has lately caused, through any input controller. The count
 * fades, so that it settles at {@code tenant_burst} for a payer that keeps to {@code tenant_rate}.
 */
final class Shares {
  /** A unit is this much of a thread's time, or so many rules. A change costs at least one. */
  static final long UNIT_NANOS = MICROSECONDS.toNanos(500);

  static final long UNIT_RULES = 4000;

  private static final class Account {
    double used;
    long usedNanos;
    long lastGroup;
  }

  private final Map<String, Account> accounts = new HashMap<>();
  private final long burst;
  private final double fadeNanos;

  Shares(Tuning tuning) {
    burst = tuning.get(Tunable.TENANT_BURST);
    fadeNanos = 1e9 * burst / tuning.get(Tunable.TENANT_RATE);
  }

  /** The group is 0 for a change that was refused. */
  void charge(String payer, double units, long group, long nowNanos) {
    Account account = accounts.computeIfAbsent(payer, _ -> new Account());
    account.used = used(account, nowNanos) + units;
    account.usedNanos = nowNanos;
    account.lastGroup = Math.max(account.lastGroup, group);
  }

  double used(String payer, long nowNanos) {
    Account account = accounts.get(payer);
    return account == null ? 0 : used(account, nowNanos);
  }

  private double used(Account account, long nowNanos) {
    return account.used * Math.exp(-Math.abs(nowNanos - account.usedNanos) / fadeNanos);
  }

  boolean isOver(String payer, long nowNanos) {
    return used(payer, nowNanos) > burst;
  }

  /** The group of its newest saved change, or 0 if it has been idle. */
  long lastGroup(String payer) {
    Account account = accounts.get(payer);
    return account == null ? 0 : account.lastGroup;
  }

  void forgetIdle(long written, long nowNanos) {
    accounts.values().removeIf(each -> each.lastGroup <= written && used(each, nowNanos) < 1);
  }
}
