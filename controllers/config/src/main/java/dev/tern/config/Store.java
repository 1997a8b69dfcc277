package dev.tern.config;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.model.Tenant;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The live resources, with the indexes that keep a change's work proportional to the change. The
 * indexes follow from the resources alone, so {@link #remove} undoes {@link #add} exactly. It
 * checks nothing, but a resource's tenant, and a port's subnet, must be present when it is added or
 * removed.
 *
 * <p>A look-up in a large store costs what its cache misses cost. So the indexes hold numbers
 * rather than objects, and the resource of each kind that was used last is at hand without one.
 * Thus even look-ups write: only a {@link Catalog} may share a store between threads.
 */
final class Store implements Resources {
  private static final int FILLED_AT_ONCE = 50_000;
  static final Holdings NOTHING = new Holdings();

  private final List<SharedTable<Resource>> byKey;
  private SharedTable<Holdings> byHolder = SharedTable.ofObjects();

  /** By {@link #id}, and of {@link #keysEdition}. */
  private SharedTable<Notes> notes = SharedTable.ofObjects();

  /** By {@link Unique#index}. */
  private final Claims[] claims;

  /** By the kind and key that are referred to. A referrer is both the value and its owner. */
  private final Claims[] references;

  private long edition = SharedTable.newEdition();

  /** That of {@link #byKey}, which is its own, so that it can be frozen alone. */
  private long keysEdition = SharedTable.newEdition();

  /** By kind, the key that was used last, and its resource or null if it has none. */
  private final @Nullable Resource[] recent = new Resource[Operation.KINDS.size()];

  private final int[] recentKeys = new int[recent.length];
  private final int[] recentHolders = new int[recent.length];

  Store() {
    byKey = new ArrayList<>(Collections.nCopies(recent.length, SharedTable.ofObjects()));
    claims = Stream.generate(Claims::new).limit(Unique.all().size()).toArray(Claims[]::new);
    references = Stream.generate(Claims::new).limit(recent.length).toArray(Claims[]::new);
  }

  private Store(Store other) {
    byKey = new ArrayList<>(other.byKey);
    byHolder = other.byHolder;
    notes = other.notes;
    claims = copies(other.claims);
    references = copies(other.references);
  }

  private static Claims[] copies(Claims[] originals) {
    Claims[] copies = new Claims[originals.length];
    Arrays.setAll(copies, i -> originals[i].copy());
    return copies;
  }

  /** It takes the same short time at any size. Each of the two then copies what it writes to. */
  Store copy() {
    edition = SharedTable.newEdition();
    keysEdition = SharedTable.newEdition();
    return new Store(this);
  }

  /** The resources as they are now. Unlike a {@link #copy}, it shares none of the indexes. */
  Function<Kind, List<Resource>> freezeResources() {
    keysEdition = SharedTable.newEdition();
    List<SharedTable<Resource>> frozen = List.copyOf(byKey);
    return kind -> frozen.get(index(kind)).inOrder();
  }

  /** The same for their notes. */
  Supplier<List<Notes>> freezeNotes() {
    keysEdition = SharedTable.newEdition();
    return notes::inOrder;
  }

  @Override
  public Fields notes(Resource resource) {
    Notes found = notes.size() == 0 ? null : notes.get(id(resource));
    return found == null ? Fields.EMPTY : found.fields();
  }

  /** Neither {@link #add} nor {@link #remove} touches a resource's notes. */
  void note(Kind kind, int key, Fields fields) {
    if (!fields.isEmpty()) {
      notes = notes.with(keysEdition, id(kind, key), new Notes(kind, key, fields));
    } else if (notes.size() > 0 && notes.get(id(kind, key)) != null) {
      notes = notes.with(keysEdition, id(kind, key), null);
    }
  }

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

  static Kind kindOf(long id) {
    return Operation.KINDS.get((int) (id >>> Integer.SIZE));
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
      return holdings(Resource.SYSTEM_TENANT);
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
    return requireNonNullElse(byHolder.get(tenant), NOTHING);
  }

  private Holdings toWrite(int holder) {
    Holdings holdings = holdings(holder);
    if (!holdings.writableBy(edition)) {
      holdings = new Holdings(holdings, edition);
      byHolder = byHolder.with(edition, holder, holdings);
    }
    return holdings;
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
  LongList referrerIds(Resource to) {
    LongList ids = new LongArrayList();
    for (Unique unique : Unique.all()) {
      if (unique.refersTo == to.kind()) {
        claims[unique.index].forEachOwner(to.key(), ids::add);
      }
    }
    ids.rem(id(to));
    references[index(to.kind())].forEachOwner(to.key(), ids::add);
    return ids;
  }

  private Resource get(long id) {
    return get(kindOf(id), (int) id);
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
    key(resource, resource);
    toWrite(holder(resource)).add(resource);
    link(resource, claimed, true);
  }

  /**
   * Fills an empty store, several indexes at a time. One tenant's resources should follow
   * another's, so that its tables are in the cache meanwhile.
   */
  void fill(List<Resource> resources) {
    resources.forEach(each -> key(each, each));
    Resources others = (kind, key) -> requireNonNull(keyed(kind).get(key));
    for (int from = 0; from < resources.size(); from += FILLED_AT_ONCE) {
      var some = resources.subList(from, Math.min(resources.size(), from + FILLED_AT_ONCE));
      List<List<Claim>> claimed =
          some.parallelStream().map(each -> Schema.of(each.kind()).claimsOf(each, others)).toList();
      List<Runnable> indexes = new ArrayList<>();
      indexes.add(() -> some.forEach(each -> toWrite(holder(each)).add(each)));
      indexes.add(() -> some.forEach(each -> refer(each, true)));
      Unique.all().forEach(unique -> indexes.add(() -> holdAll(unique, some, claimed)));
      indexes.parallelStream().forEach(Runnable::run);
    }
  }

  private void holdAll(Unique unique, List<Resource> owners, List<List<Claim>> claimed) {
    for (int i = 0; i < owners.size(); i++) {
      for (Claim claim : claimed.get(i)) {
        if (claim.unique() == unique) {
          hold(claim, owners.get(i), true);
        }
      }
    }
  }

  /** Takes out the very object that was added. */
  void remove(Resource resource) {
    key(resource, null);
    Holdings holdings = toWrite(holder(resource));
    holdings.remove(resource);
    if (holdings.isEmpty()) {
      byHolder = byHolder.with(edition, holder(resource), null);
    }
    link(resource, claimsOf(resource), false);
  }

  /**
   * Exchanges two forms of a port that differ at most in revision and claims; see {@link #hold}.
   */
  void swap(Resource old, Resource now) {
    key(old, now);
    toWrite(holder(old)).name(old, now);
  }

  /** Lets a resource's key stand for a form of it, or for nothing. */
  private void key(Resource resource, @Nullable Resource now) {
    int index = index(resource.kind());
    byKey.set(index, byKey.get(index).with(keysEdition, resource.key(), now));
    recent[index] = now;
    recentKeys[index] = resource.key();
    recentHolders[index] = holder(resource);
  }

  /** Enters one claim or takes it out. The caller must leave them as {@link #add} would. */
  void hold(Claim claim, Resource owner, boolean held) {
    claims(claim).set(edition, claim.scope(), claim.value(), held ? id(owner) : Resource.NO_KEY);
  }

  /** In the order of keys. */
  List<Resource> all(Kind kind) {
    return keyed(kind).inOrder();
  }

  SharedTable<Resource> keyed(Kind kind) {
    return byKey.get(index(kind));
  }

  private Claims claims(Claim claim) {
    return claims[claim.unique().index];
  }

  static int holder(Resource resource) {
    return resource.kind().inTenant() ? resource.tenant() : Resource.SYSTEM_TENANT;
  }

  /** Enters the resource's claims and references, or takes them out. */
  private void link(Resource resource, List<Claim> claimed, boolean present) {
    for (Claim claim : claimed) {
      hold(claim, resource, present);
    }
    refer(resource, present);
  }

  private void refer(Resource resource, boolean present) {
    long id = id(resource);
    long owner = present ? id : Resource.NO_KEY;
    Schema.of(resource.kind())
        .findReferences(
            resource, (kind, key) -> references[index(kind)].set(edition, key, id, owner));
  }
}
