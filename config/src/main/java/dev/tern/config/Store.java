package dev.tern.config;

import static java.util.Objects.requireNonNull;

import dev.tern.model.Cidr;
import dev.tern.model.Kind;
import dev.tern.model.Network;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Router;
import dev.tern.model.SecurityGroup;
import dev.tern.model.Subnet;
import dev.tern.model.Switch;
import dev.tern.model.Tenant;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The live resources, with the indexes that keep a change's work proportional to the change. The
 * indexes follow from the resources alone, so {@link #remove} undoes {@link #add} exactly. It
 * checks nothing, but a resource's tenant, and a port's subnet, must be present when it is added or
 * removed.
 */
final class Store {
  private static final Holdings NOTHING = new Holdings();

  private final Map<Kind, Int2ObjectOpenHashMap<Resource>> byKey = new EnumMap<>(Kind.class);
  private final Int2ObjectOpenHashMap<Holdings> byTenant = new Int2ObjectOpenHashMap<>();
  private final Long2ObjectOpenHashMap<LongOpenHashSet> referrers = new Long2ObjectOpenHashMap<>();

  private final Map<Claim, Resource> claims = new HashMap<>();

  /** Subnets by the key of their network or router, and then by first address. */
  private final TreeMap<Long, Subnet> ranges = new TreeMap<>();

  /** A number for a kind and key, which sorts by both. */
  static long id(Kind kind, int key) {
    return (long) Operation.KINDS.indexOf(kind) << Integer.SIZE | key;
  }

  static long id(Resource resource) {
    return id(resource.kind(), resource.key());
  }

  @Nullable Resource find(Kind kind, int key) {
    return keyed(kind).get(key);
  }

  Resource get(Kind kind, int key) {
    return requireNonNull(find(kind, key));
  }

  @Nullable Resource find(ResourceName name) {
    return around(name).find(name.kind(), name.name());
  }

  /** The holdings that the name is, or would be, among. */
  Holdings around(ResourceName name) {
    if (!name.kind().inTenant()) {
      return holdings(Resource.SYSTEM_TENANT);
    }
    Resource tenant = holdings(Resource.SYSTEM_TENANT).find(Kind.TENANT, name.tenant());
    return tenant == null ? NOTHING : holdings(tenant.key());
  }

  long placedFilters(int tenant) {
    return holdings(tenant).estimate().placedFilters();
  }

  int count(Kind kind) {
    return keyed(kind).size();
  }

  Holdings holdings(int tenant) {
    return byTenant.getOrDefault(tenant, NOTHING);
  }

  ResourceName nameOf(Resource resource) {
    String tenant = resource.kind().inTenant() ? get(Kind.TENANT, resource.tenant()).name() : "";
    return new ResourceName(resource.kind(), tenant, resource.name());
  }

  /** What refers to the resource, by kind and then key. For a tenant, all that it owns. */
  List<Resource> referrers(Resource resource) {
    if (resource instanceof Tenant) {
      return holdings(resource.key()).all();
    }
    LongOpenHashSet ids = referrers.get(id(resource));
    if (ids == null) {
      return List.of();
    }
    long[] sorted = ids.toLongArray();
    Arrays.sort(sorted);
    return Arrays.stream(sorted)
        .mapToObj(id -> get(Operation.KINDS.get((int) (id >>> Integer.SIZE)), (int) id))
        .toList();
  }

  /** Not for a tenant. */
  int countReferrers(Resource resource) {
    LongOpenHashSet ids = referrers.get(id(resource));
    return ids == null ? 0 : ids.size();
  }

  @Nullable Resource owner(Claim claim) {
    return claims.get(claim);
  }

  /** A subnet of the network or router that overlaps the range. */
  @Nullable Subnet overlapping(int parent, Cidr cidr) {
    Map.Entry<Long, Subnet> last = ranges.floorEntry(range(parent, cidr.base() | ~cidr.mask()));
    return last != null
            && last.getKey() >>> Integer.SIZE == parent
            && last.getValue().cidr().overlaps(cidr)
        ? last.getValue()
        : null;
  }

  List<Claim> claimsOf(Resource resource) {
    return switch (resource) {
      case Switch node ->
          List.of(
              new Claim(Field.DATAPATH_ID, 0, node.datapathId()),
              new Claim(Field.TUNNEL_IP, 0, node.tunnelIp()));
      case Subnet subnet -> List.of(Claim.ip(subnet.key(), subnet.gatewayIp()));
      case Port port -> {
        Claim ip = Claim.ip(port.subnet(), port.ip());
        Claim mac = Claim.mac(((Subnet) get(Kind.SUBNET, port.subnet())).network(), port.mac());
        Port.Binding at = port.binding();
        yield at == null
            ? List.of(ip, mac)
            : List.of(ip, mac, Claim.ofport(at.switchKey(), at.ofport()));
      }
      case Tenant _, Network _, Router _, SecurityGroup _ -> List.of();
    };
  }

  void add(Resource resource) {
    long id = id(resource);
    keyed(resource.kind()).put(resource.key(), resource);

    byTenant.computeIfAbsent(holder(resource), _ -> new Holdings()).add(resource);
    forEachReference(
        resource, to -> referrers.computeIfAbsent(to, _ -> new LongOpenHashSet(2)).add(id));
    claimsOf(resource).forEach(claim -> claims.put(claim, resource));
    if (resource instanceof Subnet subnet) {
      forEachRange(subnet, range -> ranges.put(range, subnet));
    }
  }

  void remove(Resource resource) {
    long id = id(resource);
    keyed(resource.kind()).remove(resource.key());

    Holdings holdings = holdings(holder(resource));
    holdings.remove(resource);
    if (holdings.isEmpty()) {
      byTenant.remove(holder(resource));
    }
    forEachReference(
        resource,
        to -> {
          LongOpenHashSet ids = referrers.get(to);
          if (ids != null && ids.remove(id) && ids.isEmpty()) {
            referrers.remove(to);
          }
        });
    claimsOf(resource).forEach(claims::remove);
    if (resource instanceof Subnet subnet) {
      forEachRange(subnet, ranges::remove);
    }
  }

  /** Every resource, in no order. It costs two array copies for each kind. */
  List<Collection<Resource>> copy() {
    List<Collection<Resource>> copy = new ArrayList<>();
    byKey.values().forEach(keyed -> copy.add(keyed.clone().values()));
    return copy;
  }

  private Int2ObjectOpenHashMap<Resource> keyed(Kind kind) {
    return byKey.computeIfAbsent(kind, _ -> new Int2ObjectOpenHashMap<>());
  }

  static int holder(Resource resource) {
    return resource.kind().inTenant() ? resource.tenant() : Resource.SYSTEM_TENANT;
  }

  private static long range(int parent, int ip) {
    return (long) parent << Integer.SIZE | Integer.toUnsignedLong(ip);
  }

  private static void forEachRange(Subnet subnet, LongConsumer action) {
    action.accept(range(subnet.network(), subnet.cidr().base()));
    if (subnet.routed()) {
      action.accept(range(subnet.router(), subnet.cidr().base()));
    }
  }

  private static void forEachReference(Resource resource, LongConsumer action) {
    switch (resource) {
      case Subnet subnet -> {
        action.accept(id(Kind.NETWORK, subnet.network()));
        if (subnet.routed()) {
          action.accept(id(Kind.ROUTER, subnet.router()));
        }
      }
      case SecurityGroup group -> {
        for (SecurityGroup.Rule rule : group.rules()) {
          if (rule.remoteGroup() != Resource.NO_KEY) {
            action.accept(id(Kind.SECURITY_GROUP, rule.remoteGroup()));
          }
        }
      }
      case Port port -> {
        action.accept(id(Kind.SUBNET, port.subnet()));
        port.securityGroups().forEach(group -> action.accept(id(Kind.SECURITY_GROUP, group)));
        if (port.binding() != null) {
          action.accept(id(Kind.SWITCH, port.binding().switchKey()));
        }
      }
      case Switch _, Tenant _, Network _, Router _ -> {}
    }
  }
}
