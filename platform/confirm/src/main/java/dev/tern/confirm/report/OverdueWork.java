package dev.tern.confirm.report;

import dev.tern.confirm.log.AwaitedChange;
import dev.tern.node.Shard;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.IntCollection;

/**
 * What one replica has yet to confirm of the groups that were saved over a second ago, apart from
 * the switches that the status has as lagging. A replica's head moves on while a tenant's large
 * part is still on its way, and the switches that wait for that part count as prompt.
 *
 * @param tenants for each tenant, its first such group that is in flight
 * @param switches for each switch that lags at this replica but not at its twin, its first group
 */
public record OverdueWork(Shard shard, Int2LongMap tenants, Int2LongMap switches) {
  public static final long NONE = Long.MAX_VALUE;

  public boolean isEmpty() {
    return tenants.isEmpty() && switches.isEmpty();
  }

  /** The first of them that a switch of the shard may lack, if it has to do with these tenants. */
  public long firstGroup(int switchKey, IntCollection carried) {
    long first =
        Math.min(
            switches.getOrDefault(switchKey, NONE),
            tenants.getOrDefault(AwaitedChange.SYSTEM_TENANT, NONE));
    for (var each = carried.iterator(); each.hasNext(); ) {
      first = Math.min(first, tenants.getOrDefault(each.nextInt(), NONE));
    }
    return first;
  }
}
