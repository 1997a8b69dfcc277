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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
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
final class Store implements Resources {
  private static final Holdings NOTHING = new Holdings();
  private static final Claims NO_CLAIMS = new Claims();

  /** Stands for a subnet as the owner of its gateway's address. */
  private static final int GATEWAY = -1;

  private final List<KeyTable> byKey = Operation.KINDS.stream().map(_ -> new KeyTable()).toList();
  private final Holdings system = new Holdings();
  private final Int2ObjectOpenHashMap<Holdings> byTenant = new Int2ObjectOpenHashMap<>();

  /** These also say which ports are in a subnet, and which on a switch. */
  final Claims ips = new Claims();

  final Claims ofports = new Claims();
  final Claims macs = new Claims();
  final Claims seats = new Claims();
  private final Claims ifaceIds = new Claims();

  /** By network or router, the keys of its subnets. */
  private final Claims subnets = new Claims();

  /** By group, the keys of its ports, and the negated keys of the groups whose rules name it. */
  final Claims groupUsers = new Claims();

  private final Claims datapaths = new Claims();
  private final Claims tunnelIps = new Claims();

  /** By kind, the key that was used last, and its resource or null if it has none. */
  private final @Nullable Resource[] recent = new Resource[Operation.KINDS.size()];

  private final int[] recentKeys = new int[recent.length];
  private final int[] recentHolders = new int[recent.length];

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

  @Override
  public Resource get(Kind kind, int key) {
    return requireNonNull(find(kind, key));
  }

  @Nullable Resource find(ResourceName name) {
    if (!name.kind().inTenant()) {
      return find(Resource.SYSTEM_TENANT, name.kind(), name.name());
    }
    Resource tenant = find(Resource.SYSTEM_TENANT, Kind.TENANT, name.tenant());
    return tenant == null ? null : find(tenant.key(), name.kind(), name.name());
  }

  private @Nullable Resource find(int holder, Kind kind, String name) {
    Resource last = recent[index(kind)];
    return last != null && recentHolders[index(kind)] == holder && last.name().equals(name)
        ? last
        : keep(holdings(holder).find(kind, name));
  }

  private @Nullable Resource keep(@Nullable Resource resource) {
    if (resource != null) {
      int index = index(resource.kind());
      recent[index] = resource;
      recentKeys[index] = resource.key();
      recentHolders[index] = holder(resource);
    }
    return resource;
  }

  /** The holdings that the name is, or would be, among. */
  Holdings around(ResourceName name) {
    if (!name.kind().inTenant()) {
      return system;
    }
    Resource tenant = find(Resource.SYSTEM_TENANT, Kind.TENANT, name.tenant());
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

  /** What refers to the resource, by kind and then key. For a tenant, all that it owns. */
  List<Resource> referrers(Resource resource) {
    if (resource instanceof Tenant) {
      return holdings(resource.key()).all();
    }
    if (referring(resource).count(resource.key()) == 0) {
      return List.of();
    }
    long[] sorted = referrerIds(resource).toArray();
    Arrays.sort(sorted);
    List<Resource> found = new ArrayList<>(sorted.length);
    for (long id : sorted) {
      found.add(get(id));
    }
    return found;
  }

  /** The first of the {@link #referrers}, found without sorting or fetching the rest. */
  Optional<Resource> firstReferrer(Resource resource) {
    if (resource instanceof Tenant) {
      return referrers(resource).stream().findFirst();
    }
    return referring(resource).count(resource.key()) == 0
        ? Optional.empty()
        : referrerIds(resource).min().stream().mapToObj(this::get).findFirst();
  }

  private LongStream referrerIds(Resource resource) {
    return referring(resource)
        .owners(resource.key())
        .intStream()
        .filter(owner -> !(resource instanceof Subnet && owner == GATEWAY))
        .mapToLong(owner -> referrer(resource, owner));
  }

  private Resource get(long id) {
    return get(Operation.KINDS.get((int) (id >>> Integer.SIZE)), (int) id);
  }

  private static long referrer(Resource to, int owner) {
    if (to instanceof Network || to instanceof Router) {
      return id(Kind.SUBNET, owner);
    }
    return owner < 0 ? id(Kind.SECURITY_GROUP, -owner) : id(Kind.PORT, owner);
  }

  private Claims referring(Resource resource) {
    return switch (resource.kind()) {
      case SWITCH -> ofports;
      case NETWORK, ROUTER -> subnets;
      case SUBNET -> ips;
      case SECURITY_GROUP -> groupUsers;
      case TENANT, PORT -> NO_CLAIMS;
    };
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
        List<Claim> claims = new ArrayList<>(6);
        claims.add(Claim.ip(port.subnet(), port.ip()));
        claims.add(Claim.mac(((Subnet) get(Kind.SUBNET, port.subnet())).network(), port.mac()));
        Port.Binding at = port.binding();
        if (at != null) {
          claims.add(Claim.ofport(at.switchKey(), at.ofport()));
          claims.add(Claim.seat(at.switchKey(), at.seat()));
          if (at.zone() != at.seat()) {
            claims.add(Claim.seat(at.switchKey(), at.zone()));
          }
        }
        if (port.ifaceId() != null) {
          claims.add(Claim.ifaceId(port.ifaceId()));
        }
        yield claims;
      }
      case Tenant _, Network _, Router _, SecurityGroup _ -> List.of();
    };
  }

  void add(Resource resource) {
    keyed(resource.kind()).add(resource);
    keep(resource);
    int holder = holder(resource);
    (holder == Resource.SYSTEM_TENANT
            ? system
            : byTenant.computeIfAbsent(holder, _ -> new Holdings()))
        .add(resource);
    link(resource, true);
  }

  /** Takes out the very object that was added. */
  void remove(Resource resource) {
    keyed(resource.kind()).remove(resource.key());
    recent[index(resource.kind())] = null;
    recentKeys[index(resource.kind())] = resource.key();

    Holdings holdings = holdings(holder(resource));
    holdings.remove(resource);
    if (holdings.isEmpty()) {
      byTenant.remove(holder(resource));
    }
    link(resource, false);
  }

  /** Every resource, in no order. Later changes leave the collections alone. */
  List<Collection<Resource>> copy() {
    List<Collection<Resource>> copy = new ArrayList<>();
    byKey.forEach(keyed -> copy.addAll(keyed.capture()));
    return copy;
  }

  KeyTable keyed(Kind kind) {
    return byKey.get(index(kind));
  }

  private Claims claims(Claim claim) {
    Field<?> field = claim.field();
    if (claim.scope() == 0) {
      return field == Field.DATAPATH_ID ? datapaths : tunnelIps;
    }
    if (field == Field.IP || field == Field.MAC) {
      return field == Field.IP ? ips : macs;
    }
    return field == Field.OFPORT ? ofports : field == Field.SWITCH ? seats : ifaceIds;
  }

  static int holder(Resource resource) {
    return resource.kind().inTenant() ? resource.tenant() : Resource.SYSTEM_TENANT;
  }

  /** Enters the resource's claims and references, or takes them out. */
  private void link(Resource resource, boolean present) {
    int key = resource.key();
    for (Claim claim : claimsOf(resource)) {
      int owner = resource instanceof Subnet ? GATEWAY : key;
      claims(claim).set(claim.scope(), claim.value(), owner, present);
    }
    switch (resource) {
      case Subnet subnet -> {
        subnets.set(subnet.network(), key, key, present);
        if (subnet.routed()) {
          subnets.set(subnet.router(), key, key, present);
        }
      }
      case SecurityGroup group -> {
        for (SecurityGroup.Rule rule : group.rules()) {
          if (rule.remoteGroup() != Resource.NO_KEY) {
            groupUsers.set(rule.remoteGroup(), -key, -key, present);
          }
        }
      }
      case Port port -> {
        for (int group : port.securityGroups()) {
          groupUsers.set(group, key, key, present);
        }
      }
      case Switch _, Tenant _, Network _, Router _ -> {}
    }
  }
}
