package dev.tern.config;

import static java.util.Objects.requireNonNull;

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
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The live resources, with the indexes that keep a change's work proportional to the change. The
 * indexes follow from the resources alone, so {@link #remove} undoes {@link #add} exactly. It
 * checks nothing, but a resource's tenant, and a port's subnet, must be present when it is added or
 * removed.
 *
 * <p>A look-up in a large store costs what its cache misses cost. So the indexes hold numbers
 * rather than objects, and the resource of each kind that was used last is at hand without one.
 */
final class Store {
  private static final Holdings NOTHING = new Holdings();

  /** Stands for a subnet as the owner of its gateway's address. */
  private static final int GATEWAY = -1;

  private final List<Int2ObjectOpenHashMap<Resource>> byKey =
      Operation.KINDS.stream().map(_ -> new Int2ObjectOpenHashMap<Resource>()).toList();
  private final Holdings system = new Holdings();
  private final Int2ObjectOpenHashMap<Holdings> byTenant = new Int2ObjectOpenHashMap<>();

  /**
   * For networks, routers and groups. A subnet's ports are in its ips, a switch's in its ofports.
   */
  private final Long2ObjectOpenHashMap<LongOpenHashSet> referrers = new Long2ObjectOpenHashMap<>();

  private final Claims ips = new Claims();
  private final Claims macs = new Claims();
  private final Claims ofports = new Claims();
  private final Claims datapaths = new Claims();
  private final Claims tunnelIps = new Claims();

  /** By kind, the key that was used last, and its resource or null if it has none. */
  private final @Nullable Resource[] recent = new Resource[Operation.KINDS.size()];

  private final int[] recentKeys = new int[recent.length];

  @SuppressWarnings("EnumOrdinal")
  static int index(Kind kind) {
    return kind.ordinal();
  }

  /** A number for a kind and key, which sorts by both. */
  static long id(Kind kind, int key) {
    return (long) index(kind) << Integer.SIZE | key;
  }

  static long id(Resource resource) {
    return id(resource.kind(), resource.key());
  }

  @Nullable Resource find(Kind kind, int key) {
    return recentKeys[index(kind)] == key ? recent[index(kind)] : keep(keyed(kind).get(key));
  }

  Resource get(Kind kind, int key) {
    return requireNonNull(find(kind, key));
  }

  @Nullable Resource find(ResourceName name) {
    return keep(around(name).find(name.kind(), name.name()));
  }

  private @Nullable Resource keep(@Nullable Resource resource) {
    if (resource != null) {
      int index = index(resource.kind());
      recent[index] = resource;
      recentKeys[index] = resource.key();
    }
    return resource;
  }

  /** The holdings that the name is, or would be, among. */
  Holdings around(ResourceName name) {
    if (!name.kind().inTenant()) {
      return system;
    }
    Resource tenant =
        recent[index(Kind.TENANT)] instanceof Tenant last && last.name().equals(name.tenant())
            ? last
            : keep(system.find(Kind.TENANT, name.tenant()));
    return tenant == null ? NOTHING : holdings(tenant.key());
  }

  long placedFilters(int tenant) {
    return holdings(tenant).estimate().placedFilters();
  }

  int count(Kind kind) {
    return keyed(kind).size();
  }

  Holdings holdings(int tenant) {
    return tenant == Resource.SYSTEM_TENANT ? system : byTenant.getOrDefault(tenant, NOTHING);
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
    long[] sorted =
        switch (resource) {
          case Subnet _ -> portIds(ips, resource.key());
          case Switch _ -> portIds(ofports, resource.key());
          case Port _ -> new long[0];
          default -> {
            LongOpenHashSet ids = referrers.get(id(resource));
            yield ids == null ? new long[0] : ids.toLongArray();
          }
        };
    Arrays.sort(sorted);
    List<Resource> found = new ArrayList<>(sorted.length);
    for (long id : sorted) {
      found.add(get(Operation.KINDS.get((int) (id >>> Integer.SIZE)), (int) id));
    }
    return found;
  }

  private static long[] portIds(Claims claims, int scope) {
    return claims
        .owners(scope)
        .intStream()
        .filter(owner -> owner != GATEWAY)
        .mapToLong(port -> id(Kind.PORT, port))
        .toArray();
  }

  /** For a resource that is in the store and in a tenant. */
  int countReferrers(Resource resource) {
    if (resource instanceof Subnet) {
      return ips.owners(resource.key()).size() - 1;
    }
    LongOpenHashSet ids = referrers.get(id(resource));
    return ids == null ? 0 : ids.size();
  }

  boolean isTaken(Claim claim) {
    return claims(claim).owner(claim.scope(), claim.value()) != Resource.NO_KEY;
  }

  /** Who has a claim that is taken. */
  Resource owner(Claim claim) {
    int owner = claims(claim).owner(claim.scope(), claim.value());
    return owner == GATEWAY
        ? get(Kind.SUBNET, claim.scope())
        : get(claim.scope() == 0 ? Kind.SWITCH : Kind.PORT, owner);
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
    keep(resource);
    int holder = holder(resource);
    (holder == Resource.SYSTEM_TENANT
            ? system
            : byTenant.computeIfAbsent(holder, _ -> new Holdings()))
        .add(resource);
    forEachReference(
        resource, to -> referrers.computeIfAbsent(to, _ -> new LongOpenHashSet(8)).add(id));
    int owner = resource instanceof Subnet ? GATEWAY : resource.key();
    for (Claim claim : claimsOf(resource)) {
      claims(claim).add(claim.scope(), claim.value(), owner);
    }
  }

  /** Takes out the very object that was added. */
  void remove(Resource resource) {
    long id = id(resource);
    keyed(resource.kind()).remove(resource.key());
    recent[index(resource.kind())] = null;
    recentKeys[index(resource.kind())] = resource.key();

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
    for (Claim claim : claimsOf(resource)) {
      claims(claim).remove(claim.scope(), claim.value());
    }
  }

  /** Every resource, in no order. It costs two array copies for each kind. */
  List<Collection<Resource>> copy() {
    List<Collection<Resource>> copy = new ArrayList<>();
    byKey.forEach(keyed -> copy.add(keyed.clone().values()));
    return copy;
  }

  private Int2ObjectOpenHashMap<Resource> keyed(Kind kind) {
    return byKey.get(index(kind));
  }

  private Claims claims(Claim claim) {
    Field<?> field = claim.field();
    if (claim.scope() == 0) {
      return field == Field.DATAPATH_ID ? datapaths : tunnelIps;
    }
    return field == Field.IP ? ips : field == Field.MAC ? macs : ofports;
  }

  static int holder(Resource resource) {
    return resource.kind().inTenant() ? resource.tenant() : Resource.SYSTEM_TENANT;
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
        for (int group : port.securityGroups()) {
          action.accept(id(Kind.SECURITY_GROUP, group));
        }
      }
      case Switch _, Tenant _, Network _, Router _ -> {}
    }
  }
}
