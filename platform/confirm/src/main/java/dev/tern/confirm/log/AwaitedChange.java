package dev.tern.confirm.log;

/**
 * A saved change, as far as waiting for it goes.
 *
 * @param tenants the key of every tenant with a resource that it wrote or deleted, also indirectly
 * @param switches the key of every switch that it wrote or deleted
 * @param since it stands for all such changes from this group to its own, so it also waits for the
 *     switches that a tenant has left in between. It is 0 if it changed nothing, and so may be the
 *     repeat of any
 * @param effective it is known to have changed something, even where its group is forgotten
 * @param onlyReachable whether the wait ends once only switches that cannot be reached lack it
 */
public record AwaitedChange(
    long group,
    int[] tenants,
    int[] switches,
    long since,
    boolean effective,
    boolean onlyReachable) {
  /** Switch records belong to this tenant, so naming it waits for every switch of the group. */
  public static final int SYSTEM_TENANT = 0;

  public AwaitedChange(long group, int[] tenants, int[] switches) {
    this(group, tenants, switches, false);
  }

  public AwaitedChange(long group, int[] tenants, int[] switches, boolean repeats) {
    this(group, tenants, switches, repeats ? 0 : group, false, false);
  }

  public boolean repeats() {
    return since < group;
  }

  public AwaitedChange asRepeat() {
    return new AwaitedChange(group, tenants, switches, 0, false, onlyReachable);
  }

  public AwaitedChange onReachable() {
    return new AwaitedChange(group, tenants, switches, since, effective, true);
  }

  /** Whether it must wait for a {@code UnconfirmedRange} that ends with this group. */
  public boolean reachesBackTo(long through) {
    return since <= through;
  }

  /** A change that wrote no switch. */
  public AwaitedChange(long group, int... tenants) {
    this(group, tenants, new int[0]);
  }
}
