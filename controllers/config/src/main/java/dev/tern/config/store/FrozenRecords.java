package dev.tern.config.store;

import dev.tern.model.Resource;
import dev.tern.model.ResourceCodec;
import dev.tern.node.Wire;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** A store's resources at one moment, as bytes. Any thread may read them. */
public final class FrozenRecords {
  private final Directory<TenantResources> tenants;
  private final Directory<SwitchHoldings> switches;

  FrozenRecords(Directory<TenantResources> tenants, Directory<SwitchHoldings> switches) {
    this.tenants = tenants;
    this.switches = switches;
  }

  public int size() {
    return switches.size()
        + tenants.size()
        + tenants.all().stream().mapToInt(holdings -> holdings.records.size()).sum();
  }

  /** The switches, and then each tenant with what it owns. Within each it goes by kind and key. */
  public void byTenant(Records.Sink sink) {
    switches.all().forEach(host -> passOwner(host, sink));
    var sorter = new Sorter();
    for (TenantResources holdings : tenants.all()) {
      passOwner(holdings, sink);
      sorter.add(holdings.records);
      sorter.pass(sink);
    }
  }

  /**
   * Those of some tenants, by kind and then key.
   *
   * @param tombstones taken as if they were among the switches
   */
  public void byKind(IntPredicate wanted, List<? extends Resource> tombstones, Records.Sink sink) {
    var owners = new Records();
    Records.Sink toOwners = owners::add;
    if (wanted.test(Resource.SYSTEM_TENANT)) {
      switches.all().forEach(host -> passOwner(host, toOwners));
      tombstones.forEach(each -> pass(each, toOwners));
    }
    var sorter = new Sorter();
    for (TenantResources holdings : tenants.all()) {
      if (wanted.test(holdings.key)) {
        passOwner(holdings, toOwners);
        sorter.add(holdings.records);
      }
    }
    sorter.add(owners);
    sorter.pass(sink);
  }

  private static void passOwner(Holder holder, Records.Sink sink) {
    if (holder.owner != null) {
      pass(holder.owner, sink);
    }
  }

  public static void pass(Resource resource, Records.Sink sink) {
    byte[] bytes = Wire.toBytes(out -> ResourceCodec.write(out, resource));
    sink.accept(bytes, 0, bytes.length);
  }

  /** It sorts numbers, since a comparator would miss the cache at each step. */
  private static final class Sorter {
    private final LongArrayList ids = new LongArrayList();
    private final IntArrayList rows = new IntArrayList();
    private final List<Records> sources = new ArrayList<>();

    void add(Records records) {
      records.forEach(
          row -> {
            ids.add(Store.id(records.kind(row), records.key(row)));
            rows.add(row);
            sources.add(records);
          });
    }

    /** Leaves it empty. */
    void pass(Records.Sink sink) {
      int[] places = IntStream.range(0, ids.size()).toArray();
      LongArrays.radixSortIndirect(places, ids.elements(), 0, places.length, false);
      for (int place : places) {
        sources.get(place).pass(rows.getInt(place), sink);
      }
      ids.clear();
      rows.clear();
      sources.clear();
    }
  }
}
