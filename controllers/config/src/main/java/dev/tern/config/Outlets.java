package dev.tern.config;

import dev.tern.model.Addresses;
import dev.tern.model.Cidr;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.FloatingIp;
import dev.tern.model.Kind;
import dev.tern.model.Outlet;
import dev.tern.model.Port.Binding;
import dev.tern.model.Resource;
import dev.tern.model.Router;
import dev.tern.node.Digests;
import dev.tern.node.FeatureLevel;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Settles the outside addresses of one change's routers and floating IPs, and their gateways.
 *
 * <p>A tenant has one gateway for each external network: the working switch that scores highest for
 * it. So a router and its floating IPs agree without knowing of each other, tenants spread over the
 * switches, and a switch that fails moves only its own.
 */
final class Outlets {
  private final Store store;
  private final Drafts drafts;
  private final @Nullable Seating seating;

  /** What the change's drafts have or ask for, since some of them are not yet in the store. */
  private @Nullable IntSet spokenFor;

  /** By external network, the offsets in its pool. Null until an address is allocated. */
  private @Nullable Map<Integer, FillingRing> rings;

  Outlets(Store store, Drafts drafts, @Nullable Seating seating) {
    this.store = store;
    this.drafts = drafts;
    this.seating = seating;
  }

  static <R extends Resource> Field<String> gatewaySwitch(FieldSet<R> in, int id) {
    return in.reference(
            id,
            "gateway_switch",
            Kind.SWITCH,
            saved ->
                saved.bindings().isEmpty()
                    ? Resource.NO_KEY
                    : saved.bindings().getFirst().switchKey())
        .since(FeatureLevel.GUESTS)
        .derived()
        .operatorsOnly()
        .about("The switch that translates its addresses.");
  }

  /** The list may be added to. */
  static List<Claim> claims(Outlet outlet) {
    List<Claim> claims = new ArrayList<>(3);
    claims.add(FloatingIpSchema.ADDRESSES.claim(outlet.network(), outlet.ip()));
    outlet.bindings().forEach(at -> claims.add(PortSchema.SEATS.claim(at.switchKey(), at.seat())));
    return claims;
  }

  /**
   * An address that comes to another use gets another zone, so that no connection outlives that.
   *
   * @param used whether it leads anywhere
   * @param sameUse whether it leads where it did
   */
  Outlet of(
      Written it, Field<String> reference, Field<Integer> address, boolean used, boolean sameUse) {
    var network = (ExternalNetwork) store.get(Kind.EXTERNAL_NETWORK, it.keyOf(reference));
    Outlet old = outletOf(it.draft().continued());
    Integer ip = it.fields().get(address);
    boolean had = old != null && ip != null && old.ip() == ip;
    boolean moved = old != null && old.network() != network.key();
    if (ip == null || (had && moved && !serves(network, ip))) {
      ip = allocate(it, network, reference);
    } else if (!serves(network, ip)) {
      throw Refusal.invalid(
              Addresses.ip(ip)
                  + " is not a host in "
                  + network.pool()
                  + ", the pool of "
                  + network.name())
          .in(address);
    }
    return outlet(
        network, ip, used ? place(it, network, sameUse && had && !moved ? old : null) : null);
  }

  private static Outlet outlet(ExternalNetwork network, int ip, @Nullable Binding at) {
    return new Outlet(
        network.key(), network.label(), network.cidr(), network.gatewayIp(), network.mtu(), ip, at);
  }

  private static boolean serves(ExternalNetwork network, int ip) {
    return network.cidr().hasHost(ip) && network.pool().contains(ip);
  }

  private static @Nullable Outlet outletOf(@Nullable Resource resource) {
    return resource instanceof FloatingIp floating
        ? floating.outlet()
        : resource instanceof Router router ? router.outlet() : null;
  }

  private @Nullable Binding place(Written it, ExternalNetwork network, @Nullable Outlet old) {
    return network.switches().stream()
        .max(
            Comparator.comparing((Integer key) -> !network.downSwitches().contains(key))
                .thenComparingLong(key -> Digests.HASH.hashLongLongToLong(it.tenant(), key)))
        .map(
            key ->
                it.resolver()
                    .referent(
                        it.draft().name.referent(Kind.EXTERNAL_NETWORK, network.name()),
                        Kind.SWITCH,
                        key))
        .map(
            gateway ->
                Objects.requireNonNull(seating)
                    .besides(gateway.key(), it.tenant(), old == null ? null : old.at()))
        .orElse(null);
  }

  /**
   * It starts at a place that the change decides, so that a released address seldom returns soon.
   */
  private int allocate(Written it, ExternalNetwork network, Field<?> field) {
    Cidr pool = network.pool();
    long start = Digests.HASH.hashLongLongToLong(it.revision(), it.key());
    rings = rings == null ? new HashMap<>() : rings;
    long offset =
        rings
            .computeIfAbsent(network.key(), _ -> new FillingRing(pool.size()))
            .firstFree(start & (pool.size() - 1), at -> isFree(network, pool.base() | (int) at));
    if (offset != FillingRing.FULL) {
      return pool.base() | (int) offset;
    }
    throw new Refusal(
            Problem.Code.EXHAUSTED, "external network " + network.name() + " has no free address")
        .in(field);
  }

  private boolean isFree(ExternalNetwork network, int ip) {
    return serves(network, ip)
        && !store.isTaken(FloatingIpSchema.ADDRESSES.claim(network.key(), ip))
        && !spokenFor().contains(ip);
  }

  private IntSet spokenFor() {
    if (spokenFor == null) {
      spokenFor = new IntOpenHashSet();
      for (Draft draft : drafts.all()) {
        Integer ip =
            !draft.live
                ? null
                : draft
                    .fields()
                    .get(
                        draft.fields().get(RouterSchema.EXTERNAL_NETWORK) != null
                            ? RouterSchema.EXTERNAL_IP
                            : FloatingIpSchema.IP);
        if (ip != null) {
          spokenFor.add(ip.intValue());
        }
      }
    }
    return spokenFor;
  }
}
