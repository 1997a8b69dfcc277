package dev.tern.confirm.report;

import dev.tern.confirm.log.Departures;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Set;

/**
 * A replica's switches that lack {@link UnconfirmedRange#ANY_TENANT}, by the tenants that have left
 * them. After a restart of all controllers every switch is one, and each wait must look only at its
 * own. A switch is never taken out, so what is found may no longer lag.
 */
final class BlindSwitches {
  final Departures departures;
  private final Int2ObjectMap<IntSet> byTenant = new Int2ObjectOpenHashMap<>(0);

  BlindSwitches(Departures departures) {
    this.departures = departures;
  }

  void add(LaggingSwitch entry) {
    Set<Integer> left = departures.from(entry.key(), entry.blindThrough());
    for (int tenant : left == null ? Set.of(UnconfirmedRange.ANY_TENANT) : left) {
      byTenant.computeIfAbsent(tenant, _ -> new IntOpenHashSet(1)).add(entry.key());
    }
  }

  /** With {@link UnconfirmedRange#ANY_TENANT}, the switches whose departures are not known. */
  IntSet leftBy(int tenant) {
    return byTenant.getOrDefault(tenant, IntSet.of());
  }
}
