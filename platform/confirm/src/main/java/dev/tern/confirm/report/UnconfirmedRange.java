package dev.tern.confirm.report;

import dev.tern.confirm.log.AwaitedChange;

/**
 * A run of groups in which changes to one tenant must wait for one switch. It starts at the first
 * update that the switch has not confirmed, and ends where the tenant leaves the switch.
 *
 * @param tenant a tenant's key, or {@link #ANY_TENANT} where the reporter cannot know
 * @param through the last such group, or {@link #OPEN} while the switch carries the tenant
 */
public record UnconfirmedRange(int tenant, long from, long through) {
  public static final int ANY_TENANT = Integer.MAX_VALUE;
  public static final long OPEN = Long.MAX_VALUE;

  boolean covers(int changed, AwaitedChange change) {
    return (tenant == changed || tenant == ANY_TENANT)
        && from <= change.group()
        && change.reachesBackTo(through);
  }
}
