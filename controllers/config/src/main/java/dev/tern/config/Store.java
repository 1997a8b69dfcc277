package dev.tern.config;

import static java.util.Objects.requireNonNull;

import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.model.Tenant;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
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

  private final List<KeyTable> byKey = Operation.KINDS.stream().map(_ -> new KeyTable()).toList();
  private final Holdings system = new Holdings();
  private final Int2ObjectOpenHashMap<Holdings> byTenant = new Int2ObjectOpenHashMap<>();

  /** By {@link Unique#index}, each made on first use. */
  private @Nullable Claims[] claims = new Claims[0];

  /** By kind, those of the {@link #claims} that also count as references to it. */
  private final List<List<Claims>> referringClaims =
      Operation.KINDS.stream().<List<Claims>>map(_ -> new ArrayList<>()).toList();

  /** By the kind and key that are referred to. A referrer is both the value and its owner. */
  private final List<Claims> references = Operation.KINDS.stream().map(_ -> new Claims()).toList();

  /** By kind, the key that was used last, and its resource or null if it has none. */
  private final @Nullable Resource[] recent = new Resource[Operation.KINDS.size()];

  private final int[] recentKeys = new int[recent.length];
  private final int[] recentHolders = new int[recent.length];

  /** A kind's place in memory, after the kinds that it refers to. It is never stored. */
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
    return referrerIds(resource).longStream().sorted().distinct().mapToObj(this::get).toList();
  }

  /** The first of the {@link #referrers}, found without sorting or fetching the rest. */
  Optional<Resource> firstReferrer(Resource resource) {
    if (resource instanceof Tenant) {
      return referrers(resource).stream().findFirst();
    }
    LongList ids = referrerIds(resource);
    return ids.isEmpty()
        ? Optional.empty()
        : Optional.of(get(ids.longStream().min().orElseThrow()));
  }

  /** In no order. A claim in a resource's own scope, as a subnet has, is no reference. */
  private LongList referrerIds(Resource to) {
    LongList ids = new LongArrayList();
    for (Claims scopes : referringClaims.get(index(to.kind()))) {
      scopes.forEachOwner(to.key(), ids::add);
    }
    ids.rem(id(to));
    references.get(index(to.kind())).forEachOwner(to.key(), ids::add);
    return ids;
  }

  private Resource get(long id) {
    return get(Operation.KINDS.get((int) (id >>> Integer.SIZE)), (int) id);
  }

  boolean isTaken(Claim claim) {
    return claims(claim).owner(claim.scope(), claim.value()) != Resource.NO_KEY;
  }

  @Nullable Resource owner(Claim claim) {
    long owner = claims(claim).owner(claim.scope(), claim.value());
    return owner == Resource.NO_KEY ? null : get(owner);
  }

  List<Claim> claimsOf(Resource resource) {
    return Schema.of(resource.kind()).claimsOf(resource, this);
  }

  void add(Resource resource) {
    add(resource, claimsOf(resource));
  }

  /** For a caller that has the {@link #claimsOf} the resource at hand. */
  void add(Resource resource, List<Claim> claimed) {
    keyed(resource.kind()).add(resource);
    keep(resource);
    int holder = holder(resource);
    (holder == Resource.SYSTEM_TENANT
            ? system
            : byTenant.computeIfAbsent(holder, _ -> new Holdings()))
        .add(resource);
    link(resource, claimed, true);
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
    link(resource, claimsOf(resource), false);
  }

  /**
   * Exchanges two forms of a port that differ at most in revision and claims; see {@link #hold}.
   */
  void swap(Resource old, Resource now) {
    keyed(old.kind()).remove(old.key());
    keyed(old.kind()).add(now);
    keep(now);
    NameTable names = holdings(holder(old)).table(old.kind());
    names.remove(old);
    names.add(now);
  }

  /** Enters one claim or takes it out. The caller must leave them as {@link #add} would. */
  void hold(Claim claim, Resource owner, boolean held) {
    claims(claim).set(claim.scope(), claim.value(), id(owner), held);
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
    Unique unique = claim.unique();
    Claims table = unique.index < claims.length ? claims[unique.index] : null;
    if (table == null) {
      table = new Claims();
      claims = Arrays.copyOf(claims, Math.max(claims.length, unique.index + 1));
      claims[unique.index] = table;
      if (unique.refersTo != null) {
        referringClaims.get(index(unique.refersTo)).add(table);
      }
    }
    return table;
  }

  static int holder(Resource resource) {
    return resource.kind().inTenant() ? resource.tenant() : Resource.SYSTEM_TENANT;
  }

  /** Enters the resource's claims and references, or takes them out. */
  private void link(Resource resource, List<Claim> claimed, boolean present) {
    long id = id(resource);
    for (Claim claim : claimed) {
      claims(claim).set(claim.scope(), claim.value(), id, present);
    }
    Schema.of(resource.kind())
        .findReferences(
            resource, (kind, key) -> references.get(index(kind)).set(key, id, id, present));
  }
}
