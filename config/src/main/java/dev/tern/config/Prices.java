package dev.tern.config;

import dev.tern.config.Operation.Verb;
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
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Says what {@link Work} a request is, before anything is saved. It goes by a recent {@link
 * Catalog}, and assumes that the change is valid, so one that fails late has paid for failing.
 * Thread-safe.
 */
public final class Prices {
  /** Measuring a tenant takes time in proportion to its size, so it is repeated in proportion. */
  private static final long FRESH_NANOS = 100_000_000;

  private static final long FRESH_NANOS_PER_RESOURCE = 20_000;

  private static final long KEPT_NANOS = 2_000_000_000;

  private record Measured(Footprint footprint, List<?> stamps, int ports, long untilNanos) {}

  private final Map<Integer, Measured> measured = new ConcurrentHashMap<>();
  private final RuleCounts counts;
  private final Function<Resource, ? extends Extent> extents;
  private final Footprint nothing;
  private final LongSupplier nanoTime;

  /** The counts price what operations ask for, and the extents what is saved. */
  public Prices(
      RuleCounts counts, Function<Resource, ? extends Extent> extents, LongSupplier nanoTime) {
    this.counts = counts;
    this.extents = extents;
    this.nothing = new Footprint(extents, List.of());
    this.nanoTime = nanoTime;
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
  public long ofCompiling(Catalog catalog, int tenant) {
    Footprint footprint = footprint(catalog, tenant);
    return footprint.resources * Work.ENTRY + footprint.toCompile();
  }

  /** Forgets the tenants that have stopped asking. */
  public void sweep() {
    long now = nanoTime.getAsLong();
    measured.values().removeIf(old -> now - old.untilNanos > KEPT_NANOS);
  }

  private Bill bill(Catalog catalog, Map<String, Bill> bills, String tenant) {
    return bills.computeIfAbsent(
        tenant,
        _ -> {
          Resource saved = catalog.find(ResourceName.ofTenant(tenant));
          return new Bill(
              counts, extents, catalog, saved == null ? nothing : footprint(catalog, saved.key()));
        });
  }

  private Footprint footprint(Catalog catalog, int tenant) {
    long now = nanoTime.getAsLong();
    int ports = catalog.count(tenant, Kind.PORT);
    Measured known = measured.get(tenant);
    if (known == null || now - known.untilNanos > 0 || ports > known.ports + known.ports / 8 + 8) {
      List<?> stamps = catalog.stamps(tenant);
      Footprint footprint =
          known != null && identical(known.stamps, stamps)
              ? known.footprint
              : new Footprint(extents, catalog.resourcesOf(tenant));
      long fresh = FRESH_NANOS + footprint.resources * FRESH_NANOS_PER_RESOURCE;
      known = new Measured(footprint, stamps, ports, now + fresh);
      measured.put(tenant, known);
    }
    return known.footprint;
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean identical(List<?> some, List<?> others) {
    return IntStream.range(0, some.size()).allMatch(i -> some.get(i) == others.get(i));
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
