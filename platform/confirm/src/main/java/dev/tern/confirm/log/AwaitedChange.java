package dev.tern.confirm.log;

/**
 * A saved change, as far as waiting for it goes.
 *
 * @param tenants the key of every tenant with a resource that it wrote or deleted, also indirectly
 * @param switches the key of every switch that it wrote or deleted
 * @param repeats whether it changed nothing. It may then be a repeat of one that took a tenant off
 *     a switch, so it also waits for the switches that have yet to confirm such a leaving
 * @param onlyReachable whether the wait ends once only switches that cannot be reached lack it
 */
public record AwaitedChange(
    long group, int[] tenants, int[] switches, boolean repeats, boolean onlyReachable) {
  /** Switch records belong to this tenant, so naming it waits for every switch of the group. */
  public static final int SYSTEM_TENANT = 0;

  public AwaitedChange(long group, int[] tenants, int[] switches) {
    this(group, tenants, switches, false);
  }

  public AwaitedChange(long group, int[] tenants, int[] switches, boolean repeats) {
    this(group, tenants, switches, repeats, false);
  }

  public AwaitedChange asRepeat() {
    return new AwaitedChange(group, tenants, switches, true, onlyReachable);
  }

  public AwaitedChange onReachable() {
    return new AwaitedChange(group, tenants, switches, repeats, true);
  }

  /** Whether it must wait for a {@code Lack} that ends with this group. */
  public boolean reachesBackTo(long through) {
    return repeats || group <= through;
  }

  /** A change that wrote no switch. */
  public AwaitedChange(long group, int... tenants) {
    this(group, tenants, new int[0]);
  }
}
