package dev.tern.confirm;

/**
 * A saved change, as far as waiting for it goes.
 *
 * @param tenants the key of every tenant with a resource that it wrote or deleted, also indirectly
 * @param switches the key of every switch that it wrote or deleted
 */
public record AwaitedChange(long group, int[] tenants, int[] switches) {
  /** Switch records belong to this tenant, so naming it waits for every switch of the group. */
  static final int SYSTEM_TENANT = 0;

  /** A change that wrote no switch. */
  public AwaitedChange(long group, int... tenants) {
    this(group, tenants, new int[0]);
  }
}
