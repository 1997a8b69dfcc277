package dev.tern.config.state;

import dev.tern.config.numbers.ReleasedOfports;
import dev.tern.config.store.Catalog;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.model.Switch;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The switches that may still hold what the configuration no longer has, at one moment. Any thread
 * may read it.
 */
public final class StaleSwitches {
  private final List<ReleasedOfports> released;
  private final List<Switch> deleted;

  public StaleSwitches(State state) {
    released = state.numbers.released().stream().map(ReleasedOfports::copy).toList();
    deleted = state.tombstones.switches();
  }

  /**
   * The switches that one of the tenants has left from the group on, and the deleted ones among the
   * keys, as far as the log does not show that they have confirmed it.
   */
  public Stream<Switch> of(
      Catalog catalog, long group, List<Integer> tenants, List<Integer> switchKeys) {
    LongSet left = new LongOpenHashSet();
    Set<Integer> wanted = Set.copyOf(tenants);
    released.forEach(table -> table.addLeftBy(group, wanted, left));
    Stream<Resource> live =
        left.isEmpty() ? Stream.of() : catalog.all(Resource.SYSTEM_TENANT, Kind.SWITCH);
    Set<Integer> keys = Set.copyOf(switchKeys);
    return Stream.concat(deleted.stream(), live.map(Switch.class::cast))
        .filter(
            node ->
                keys.contains(node.key())
                    || left.contains(ReleasedOfports.slot(node.datapathId(), 0)));
  }
}
