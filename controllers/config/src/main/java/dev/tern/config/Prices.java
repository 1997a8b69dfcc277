package dev.tern.config;

import dev.tern.config.Operation.Verb;
import dev.tern.model.ConfigRecord;
import dev.tern.model.Extent;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.RuleCounts;
import dev.tern.model.Switch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Says what {@link Work} a request is, before anything is saved. It goes by a recent {@link
 * Catalog}, and assumes that the change is valid, so one that fails late has paid for failing.
 * Thread-safe.
 */
public final class Prices {
  private static final Footprint NOTHING = new Footprint();

  private final RuleCounts counts;
  private final Function<Resource, ? extends Extent> extents;

  /** By the tenant's key. */
  private volatile Map<Integer, Footprint> footprints = new ConcurrentHashMap<>();

  /** The counts price what operations ask for, and the extents what is saved. */
  public Prices(RuleCounts counts, Function<Resource, ? extends Extent> extents) {
    this.counts = counts;
    this.extents = extents;
  }

  /** Measures every tenant. One thread at a time may call this and {@link #follow}. */
  public void restart(Catalog catalog) {
    Map<Integer, Footprint> measured = new ConcurrentHashMap<>();
    catalog
        .all(Resource.SYSTEM_TENANT, Kind.TENANT)
        .flatMap(tenant -> catalog.resourcesOf(tenant.key()).stream())
        .forEach(resource -> count(measured, resource, 1));
    footprints = measured;
  }

  /** Takes in the records of the group after {@code before}, so that no price scans a tenant. */
  public void follow(Catalog before, List<ConfigRecord> records) {
    for (ConfigRecord record : records) {
      if (record instanceof ConfigRecord.Put(Resource resource)) {
        count(footprints, resource, 1);
      }
      Resource old = before.find(record.kind(), record.key());
      if (old != null) {
        count(footprints, old, -1);
      }
    }
  }

  private void count(Map<Integer, Footprint> all, Resource resource, int sign) {
    if (resource.tenant() != Resource.SYSTEM_TENANT) {
      Footprint footprint = all.computeIfAbsent(resource.tenant(), _ -> new Footprint());
      footprint.count(resource, extents.apply(resource), sign);
      if (footprint.resources() == 0) {
        all.remove(resource.tenant());
      }
    }
  }

  /** Another tenant's resources count for nothing, so that a price does not show their size. */
  public Work ofChange(Catalog catalog, Access caller, List<Operation> ops) {
    Map<String, Bill> bills = new HashMap<>(2);
    for (Operation op : ops) {
      if (!caller.isOperator() && !op.target().owner().equals(caller.tenant())) {
        bill(catalog, bills, caller.tenant()).touch();
      } else if (op.target().kind() == Kind.SWITCH) {
        bill(catalog, bills, "").writeSwitch();
        portsRewritten(catalog, op)
            .forEach(port -> bill(catalog, bills, owner(catalog, port)).unseat(port));
      } else {
        bill(catalog, bills, op.target().owner()).add(op);
      }
    }
    String heaviest = caller.tenant();
    long most = 0;
    long total = 0;
    long toApply = 0;
    for (Map.Entry<String, Bill> each : bills.entrySet()) {
      long work = each.getValue().total();
      heaviest = work > most ? each.getKey() : heaviest;
      most = Math.max(most, work);
      total += work;
      toApply += each.getValue().toApply();
    }
    return new Work(heaviest, Math.max(Work.UNIT, total), toApply);
  }

  /** The work of compiling all that a tenant has, as a trace does. */
  public long ofCompiling(int tenant) {
    Footprint footprint = footprint(tenant);
    return footprint.resources() * Work.ENTRY + footprint.toCompile();
  }

  private Bill bill(Catalog catalog, Map<String, Bill> bills, String tenant) {
    return bills.computeIfAbsent(
        tenant,
        _ -> {
          Resource saved = catalog.find(ResourceName.ofTenant(tenant));
          return new Bill(
              counts, extents, catalog, saved == null ? NOTHING : footprint(saved.key()));
        });
  }

  private Footprint footprint(int tenant) {
    return footprints.getOrDefault(tenant, NOTHING);
  }

  private static List<Port> portsRewritten(Catalog catalog, Operation op) {
    if (catalog.find(op.target()) instanceof Switch old
        && (op.verb() == Verb.DELETE
            || op.fields().getOr(SwitchSchema.TUNNEL_IP, old.tunnelIp()) != old.tunnelIp()
            || op.fields().getOr(SwitchSchema.DATAPATH_ID, old.datapathId()) != old.datapathId())) {
      return catalog.portsOn(old.key()).map(Port.class::cast).toList();
    }
    return List.of();
  }

  private static String owner(Catalog catalog, Port port) {
    return Objects.requireNonNull(catalog.find(Kind.TENANT, port.tenant())).name();
  }
}
