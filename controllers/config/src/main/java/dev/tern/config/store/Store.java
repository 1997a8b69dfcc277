package dev.tern.config.store;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tern.config.field.Fields;
import dev.tern.config.field.ResourceName;
import dev.tern.config.field.Resources;
import dev.tern.config.schema.Claim;
import dev.tern.config.schema.Operation;
import dev.tern.config.schema.Schema;
import dev.tern.config.schema.Unique;
import dev.tern.config.table.SharedTable;
import dev.tern.model.Cidr;
import dev.tern.model.ConfigRecord;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.Kind;
import dev.tern.model.LoadBalancer;
import dev.tern.model.Network;
import dev.tern.model.PhysicalSegment;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.ResourceCodec;
import dev.tern.model.Subnet;
import dev.tern.model.Tenant;
import dev.tern.node.ArrayBuf;
import dev.tern.node.Digests;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * The live resources, with the indexes that keep a change's work proportional to the change. The
 * indexes follow from the resources alone, so {@link #remove} undoes {@link #add} exactly. It
 * checks nothing, but a port's subnet must be present when the port is added or removed.
 *
 * <p>A look-up in a large store costs what its cache misses cost. So each tenant is in one piece,
 * its {@link TenantResources}, and so is each switch, its {@link SwitchHoldings}. What a tenant
 * owns is held as bytes and decoded on demand: equal resources need not be the same object.
 *
 * <p>Threads may share a store that nobody writes to, and {@link #referrers} counts as writing.
 */
public final class Store implements Resources {
  /** A copy of such a name takes little more than a reference does. */
  private static final int SHORT_NAME = 16;

  private static final TenantResources NOTHING = new TenantResources(Resource.NO_KEY, null, 0);

  private static final int RECENT_BITS = 8;

  public final Directory<TenantResources> tenants;
  public final Directory<SwitchHoldings> switches;

  /** By kind and key, one more than the tenant's key. */
  private final List<SharedTable<Void>> tenantByKey;

  final NoteTable noteTable;

  /** By {@link Unique#index}, for those that are neither in a tenant nor on a switch. */
  private final Claims[] claims;

  /** To what is in no tenant, by its {@link #id}. A referrer is both the value and its owner. */
  private final Claims references;

  /** By key, for the few tenants whose share is not 1. */
  private TreePMap<Integer, Integer> shares = TreePMap.empty();

  /** That of the indexes. */
  private long edition = SharedTable.newEdition();

  /** That of the resources themselves, which can be frozen alone. */
  private long recordsEdition = SharedTable.newEdition();

  /** Resources that were decoded or added lately, by {@link #slot}. Readers may race to set it. */
  private final @Nullable Resource[] recent = new Resource[1 << RECENT_BITS];

  /** Their keys, so that a miss need not fetch the resource that it finds. */
  private final int[] recentKeys = new int[recent.length];

  /** The tenant that was used last, where a key is looked for first. */
  private int current;

  private final ArrayBuf scratch = ArrayBuf.empty(0);

  public Store() {
    tenants = new Directory<>(TenantResources::new);
    switches = new Directory<>(SwitchHoldings::new);
    tenantByKey =
        new ArrayList<>(Collections.nCopies(Operation.KINDS.size(), SharedTable.ofNumbers()));
    claims = Stream.generate(Claims::new).limit(Unique.all().size()).toArray(Claims[]::new);
    references = new Claims();
    noteTable = new NoteTable();
  }

  private Store(Store other) {
    tenants = other.tenants.copy();
    switches = other.switches.copy();
    tenantByKey = new ArrayList<>(other.tenantByKey);
    noteTable = other.noteTable.copy();
    shares = other.shares;
    claims = Arrays.stream(other.claims).map(Claims::copy).toArray(Claims[]::new);
    references = other.references.copy();
  }

  /** It takes the same short time at any size. Each of the two then copies what it writes to. */
  public Store copy() {
    edition = SharedTable.newEdition();
    recordsEdition = SharedTable.newEdition();
    return new Store(this);
  }

  /** The resources as they are now. Unlike a {@link #copy}, it shares none of the indexes. */
  public FrozenRecords freezeResources() {
    recordsEdition = SharedTable.newEdition();
    return new FrozenRecords(tenants.copy(), switches.copy());
  }

  @Override
  public Fields notes(Resource resource) {
    return noteTable.of(resource);
  }

  /** After a load, once both the notes and the resources are there. */
  public void weighLoadedNotes() {
    noteTable.weighLoaded(each -> holdingsWith(each.kind(), each.key()).key);
  }

  /** A kind's place in memory, after the kinds that it refers to. It is never stored. */
  @SuppressWarnings("EnumOrdinal")
  public static int index(Kind kind) {
    return kind.ordinal();
  }

  /** A number for a kind and key, which sorts by both. */
  static long id(Kind kind, int key) {
    return (long) index(kind) << Integer.SIZE | key;
  }

  public static long id(Resource resource) {
    // Most are ports, and a call that ten kinds share is dear.
    return resource instanceof Port port
        ? id(Kind.PORT, port.key())
        : id(resource.kind(), resource.key());
  }

  public static Kind kindOf(long id) {
    return Operation.KINDS.get((int) (id >>> Integer.SIZE));
  }

  /** Null for the kinds that are held as records. */
  @Nullable Directory<?> directory(Kind kind) {
    return kind == Kind.SWITCH ? switches : kind == Kind.TENANT ? tenants : null;
  }

  public @Nullable Resource find(Kind kind, int key) {
    Directory<?> directory = directory(kind);
    if (directory != null) {
      return ownerOf(directory.find(key));
    }
    Resource known = known(id(kind, key));
    if (known != null) {
      return known;
    }
    TenantResources holdings = holdings(current);
    int row = holdings.row(kind, key);
    if (row == Records.NONE) {
      holdings = holdingsWith(kind, key);
      row = holdings.row(kind, key);
    }
    return row == Records.NONE ? null : keep(id(kind, key), holdings.records.resource(row));
  }

  @Override
  public Resource get(Kind kind, int key) {
    return requireNonNull(find(kind, key));
  }

  public Resource get(long id) {
    return get(kindOf(id), (int) id);
  }

  @Override
  public String name(Kind kind, int key) {
    TenantResources holdings =
        directory(kind) == null && known(id(kind, key)) == null ? holdings(current) : NOTHING;
    int row = holdings.isEmpty() ? Records.NONE : holdings.row(kind, key);
    String name = row == Records.NONE ? get(kind, key).name() : holdings.records.name(row);
    // Each of a change's 100,000 ports may name the same 16 groups.
    return name.length() > SHORT_NAME ? name.intern() : name;
  }

  public boolean has(Kind kind, int key) {
    return directory(kind) != null
        ? find(kind, key) != null
        : tenantByKey.get(index(kind)).number(key) != 0;
  }

  /** For a {@code LookAhead}, as is the next. */
  public long touch(Kind kind, int key) {
    return tenantByKey.get(index(kind)).touch(key);
  }

  public long touch(Claim claim) {
    return claims[claim.unique().index].touch(claim.scope(), claim.value());
  }

  /** Whose the resource with this {@link #id} is. It decodes nothing. */
  public int tenantOf(long id) {
    return holdingsWith(kindOf(id), (int) id).key;
  }

  private TenantResources holdingsWith(Kind kind, int key) {
    long tenant = tenantByKey.get(index(kind)).number(key);
    return tenant == 0 ? NOTHING : holdings((int) (tenant - 1));
  }

  public @Nullable Resource find(ResourceName name) {
    Directory<?> directory = directory(name.kind());
    if (directory != null) {
      return ownerOf(directory.find(name.name()));
    }
    return find(around(name), name.kind(), name.name());
  }

  public @Nullable Resource find(TenantResources holdings, Kind kind, String name) {
    int row = holdings.row(kind, name);
    if (row == Records.NONE) {
      return null;
    }
    long id = id(kind, holdings.records.key(row));
    Resource known = known(id);
    return known != null ? known : keep(id, holdings.records.resource(row));
  }

  /** Or {@link Resource#NO_KEY}. It decodes nothing. */
  public int keyOf(ResourceName name) {
    Directory<?> directory = directory(name.kind());
    if (directory != null) {
      Holder holder = directory.find(name.name());
      return holder == null ? Resource.NO_KEY : holder.key;
    }
    TenantResources holdings = around(name);
    int row = holdings.row(name.kind(), name.name());
    return row == Records.NONE ? Resource.NO_KEY : holdings.records.key(row);
  }

  private static @Nullable Resource ownerOf(@Nullable Holder holder) {
    return holder == null ? null : holder.owner;
  }

  private @Nullable Resource known(long id) {
    Resource known = recentKeys[slot(id)] == (int) id ? recent[slot(id)] : null;
    return known != null && id(known) == id ? known : null;
  }

  private Resource keep(long id, Resource resource) {
    recentKeys[slot(id)] = (int) id;
    recent[slot(id)] = resource;
    return resource;
  }

  private static int slot(long id) {
    return (int) ((id * 0x9e3779b97f4a7c15L) >>> (Long.SIZE - RECENT_BITS));
  }

  /** The holdings that the name is, or would be, among. */
  private TenantResources around(ResourceName name) {
    TenantResources holdings =
        name.kind().inTenant() ? tenants.find(name.tenant()) : tenants.find(Resource.SYSTEM_TENANT);
    if (holdings == null) {
      return NOTHING;
    }
    current = holdings.key;
    return holdings;
  }

  /** How many of its kind there are where the name is, or would be. */
  public int countAround(ResourceName name) {
    Directory<?> directory = directory(name.kind());
    return directory != null ? directory.size() : around(name).count(name.kind());
  }

  /**
   * Their names as they are now, or at least the nearest. The store may be written to before they
   * are asked for.
   */
  public Supplier<NavigableSet<String>> namesAround(ResourceName name) {
    Directory<?> directory = directory(name.kind());
    if (directory != null) {
      return directory.inOrder()::navigableKeySet;
    }
    TenantResources holdings = around(name).frozen();
    return () -> holdings.namesAround(name.kind(), name.name(), Catalog.NEIGHBOURS);
  }

  /** A tenant's resources of one kind, or the system tenant's, by name from after this one. */
  public Stream<Resource> after(int tenant, Kind kind, String name) {
    Directory<?> directory = directory(kind);
    if (directory != null) {
      return directory.inOrder().tailMap(name, false).values().stream();
    }
    TenantResources holdings = holdings(tenant);
    return holdings.count(kind) == 0
        ? Stream.empty()
        : NameOrder.after(holdings.records, kind, name).mapToObj(holdings.records::resource);
  }

  /** Every tenant's resources of one kind, in no order. */
  public List<Resource> everywhere(Kind kind) {
    List<Resource> all = new ArrayList<>();
    tenantByKey.get(index(kind)).forEachNumber((key, _) -> all.add(get(kind, (int) key)));
    return all;
  }

  /**
   * A number that is another once any of a tenant's resources reads otherwise: a write gives a
   * higher revision, and a delete alone a lower count. It is 0 if there is no such tenant.
   */
  public long stampOf(String tenant) {
    TenantResources holdings = tenants.find(tenant);
    if (holdings == null || holdings.owner == null) {
      return 0;
    }
    long newest = Math.max(holdings.owner.revision(), holdings.records.newestRevision());
    return Digests.HASH.hashLongLongToLong(newest, holdings.records.size());
  }

  public long placedFilters(int tenant) {
    return holdings(tenant).estimate().placedFilters();
  }

  public int count(Kind kind) {
    Directory<?> directory = directory(kind);
    return directory != null ? directory.size() : tenantByKey.get(index(kind)).size();
  }

  /** In a tenant, or in the system tenant. */
  public int count(int tenant, Kind kind) {
    return directory(kind) != null ? count(kind) : holdings(tenant).count(kind);
  }

  public TenantResources holdings(int tenant) {
    return requireNonNullElse(tenants.find(tenant), NOTHING);
  }

  TenantResources toWrite(int tenant) {
    current = tenant;
    return tenants.toWrite(tenant, recordsEdition).prepare(edition);
  }

  /** Another subnet of the network or router that overlaps the range. */
  public @Nullable Subnet overlapping(int tenant, int parent, Cidr cidr) {
    return toWrite(tenant).overlapping(parent, cidr);
  }

  /** The external network that a network's guests are on. Null also while either is taken out. */
  public @Nullable ExternalNetwork segmentUnder(int network) {
    PhysicalSegment segment =
        has(Kind.NETWORK, network) ? ((Network) get(Kind.NETWORK, network)).segment() : null;
    return segment != null && has(Kind.EXTERNAL_NETWORK, segment.externalNetwork())
        ? (ExternalNetwork) get(Kind.EXTERNAL_NETWORK, segment.externalNetwork())
        : null;
  }

  /** False also while the network is taken out. */
  public boolean broadcasts(int network) {
    return has(Kind.NETWORK, network) && ((Network) get(Kind.NETWORK, network)).broadcast();
  }

  /** What refers to the resource, by kind and then key. For a tenant, all that it owns. */
  public List<Resource> referrers(Resource resource) {
    if (resource instanceof Tenant) {
      return holdings(resource.key()).all(true);
    }
    return referrerIdsInOrder(resource).mapToObj(this::get).toList();
  }

  /** Not for a tenant. */
  public LongStream referrerIdsInOrder(Resource resource) {
    return referrerIds(resource).longStream().sorted().distinct();
  }

  /** How many {@link #referrers} there are, without fetching them. */
  public int countReferrers(Resource resource) {
    if (resource.kind().inTenant()) {
      return holdings(resource.tenant()).refersTo(resource.kind())
          ? toWrite(resource.tenant()).countReferrers(resource)
          : 0;
    }
    return resource instanceof Tenant
        ? holdings(resource.key()).records.size()
        : new LongOpenHashSet(referrerIds(resource)).size();
  }

  /** The first of the {@link #referrers}, found without sorting or fetching the rest. */
  public Optional<Resource> firstReferrer(Resource resource) {
    if (resource instanceof Tenant) {
      return holdings(resource.key()).isEmpty()
          ? Optional.empty()
          : Operation.KINDS.stream()
              .filter(Kind::inTenant)
              .flatMap(kind -> after(resource.key(), kind, ""))
              .findFirst();
    }
    LongList ids = referrerIds(resource);
    return ids.isEmpty()
        ? Optional.empty()
        : Optional.of(get(ids.longStream().min().orElseThrow()));
  }

  /** In no order, and perhaps twice. It only reads if the resource is in no tenant. */
  public LongList referrerIds(Resource to) {
    LongList ids = new LongArrayList();
    if (to.kind().inTenant()) {
      if (holdings(to.tenant()).refersTo(to.kind())) {
        toWrite(to.tenant()).forEachReferrer(to, ids::add);
      }
      return ids;
    }
    SwitchHoldings host = to.kind() == Kind.SWITCH ? switches.find(to.key()) : null;
    if (host != null) {
      for (Unique unique : Unique.all()) {
        if (unique.isReference) {
          host.forEachOwner(unique, ids::add);
        }
      }
    }
    references.forEachOwner(id(to), ids::add);
    return ids;
  }

  /** What refers to a resource in no tenant, other than by a claim. */
  LongList namersOf(Kind kind, int key) {
    LongList ids = new LongArrayList();
    references.forEachOwner(id(kind, key), ids::add);
    return ids;
  }

  public boolean isTaken(Claim claim) {
    return claim.unique().valueInTenant != null
        ? owner(claim) != null
        : ownerId(claim) != Resource.NO_KEY;
  }

  public @Nullable Resource owner(Claim claim) {
    if (claim.unique().valueInTenant != null) {
      return holdings(claim.tenant()).owner(claim);
    }
    long owner = ownerId(claim);
    return owner == Resource.NO_KEY ? null : get(owner);
  }

  /** The values that are taken in a scope, which is neither a switch nor in a tenant. */
  public LongStream claimed(Unique unique, int scope) {
    return claims[unique.index].values(scope);
  }

  public int countClaims(Unique unique, int scope) {
    return claims[unique.index].count(scope);
  }

  private long ownerId(Claim claim) {
    if (!claim.unique().onSwitch) {
      return claims[claim.unique().index].owner(claim.scope(), claim.value());
    }
    SwitchHoldings host = switches.find(claim.scope());
    return host == null ? Resource.NO_KEY : host.owner(claim);
  }

  public List<Claim> claimsOf(Resource resource) {
    return Schema.of(resource.kind()).claimsOf(resource, this);
  }

  public void add(Resource resource) {
    add(resource, claimsOf(resource));
  }

  /**
   * For a caller that has the {@link #claimsOf} the resource at hand.
   *
   * @return the record that puts it, if it is held as bytes
   */
  public byte @Nullable [] add(Resource resource, List<Claim> claimed) {
    long id = id(resource);
    Directory<?> directory = directory(kindOf(id));
    if (directory != null) {
      enter(resource);
      directory.sort(resource);
      return null;
    }
    TenantResources holdings = toWrite(resource.tenant());
    ResourceCodec.write(scratch.clear(), resource);
    int row = holdings.records.add(scratch.array(), 0, scratch.writerIndex());
    holdings.index(row, resource, true);
    key(id, holdings.key, true);
    link(holdings, row, id, resource, claimed, true);
    holdings.growIfLarge();
    var _ = keep(id, resource);
    return ConfigRecord.Put.encode(scratch.array(), 0, scratch.writerIndex());
  }

  /** Adds a switch or a tenant, but for {@link Directory#sort}. */
  void enter(Resource owner) {
    requireNonNull(directory(owner.kind())).add(owner, recordsEdition);
    link(NOTHING, Records.NONE, id(owner), owner, claimsOf(owner), true);
    if (owner instanceof Tenant tenant && tenant.share() != 1) {
      shares = shares.plus(tenant.key(), tenant.share());
    }
  }

  /** The shares that are not 1, by tenant. It never changes. */
  public Map<Integer, Integer> shares() {
    return shares;
  }

  /** Takes out a resource that is equal to this one. */
  public void remove(Resource resource) {
    long id = id(resource);
    Directory<?> directory = directory(kindOf(id));
    if (directory != null) {
      directory.remove(resource, recordsEdition);
      shares = resource instanceof Tenant ? shares.minus(resource.key()) : shares;
      link(NOTHING, Records.NONE, id, resource, claimsOf(resource), false);
      return;
    }
    TenantResources holdings = toWrite(resource.tenant());
    int row = holdings.row(kindOf(id), (int) id);
    link(holdings, row, id, resource, claimsOf(resource), false);
    key(id, holdings.key, false);
    holdings.index(row, resource, false);
    holdings.records.remove(row);
    tenants.dropIfUnused(holdings, recordsEdition);
    recent[slot(id)] = null;
  }

  /** Leaves the tenant with nothing. The indexes that span tenants are the caller's to clear. */
  void dropHoldings(int tenant) {
    tenants.empty(tenant, recordsEdition);
    Arrays.fill(recent, null);
  }

  /** Whether two forms of a resource differ at most in revision. It counts as writing. */
  public boolean sameFields(Resource one, Resource other) {
    if (one instanceof LoadBalancer old
        && other instanceof LoadBalancer now
        && !old.members().equals(now.members())) {
      return false; // It spares writing up to 128 members.
    }
    one.writeFields(scratch.clear());
    int middle = scratch.writerIndex();
    other.writeFields(scratch);
    byte[] both = scratch.array();
    return Arrays.equals(both, 0, middle, both, middle, scratch.writerIndex());
  }

  /**
   * Rewrites a tenant's resource or an external network that differs at most in revision and
   * claims; see {@link #hold}.
   */
  public void swap(Resource now) {
    TenantResources holdings = toWrite(now.tenant());
    ResourceCodec.write(scratch.clear(), now);
    int row = holdings.row(now.kind(), now.key());
    holdings.records.set(row, scratch.array(), 0, scratch.writerIndex());
    var _ = keep(id(now), now);
  }

  /** Enters one claim or takes it out. The caller must leave them as {@link #add} would. */
  public void hold(Claim claim, Resource owner, boolean held) {
    if (claim.unique().valueInTenant == null) {
      hold(claim, held ? id(owner) : Resource.NO_KEY);
    } else {
      TenantResources holdings = toWrite(owner.tenant());
      holdings.hold(claim, holdings.row(owner.kind(), owner.key()), held);
    }
  }

  /** For a claim that is not in a tenant. */
  void hold(Claim claim, long owner) {
    if (claim.unique().onSwitch) {
      SwitchHoldings host = switches.toWrite(claim.scope(), recordsEdition);
      host.set(edition, claim, owner);
      switches.dropIfUnused(host, recordsEdition);
    } else {
      claims[claim.unique().index].set(edition, claim.scope(), claim.value(), owner);
    }
  }

  /** Notes whether a key is in use, and in which tenant. */
  @SuppressWarnings("ReferenceEquality")
  void key(long id, int tenant, boolean present) {
    int index = index(kindOf(id));
    SharedTable<Void> before = tenantByKey.get(index);
    SharedTable<Void> after =
        before.withNumber(edition, id & Integer.MAX_VALUE, present ? tenant + 1L : 0);
    if (after != before) {
      tenantByKey.set(index, after);
    }
  }

  /** Notes a reference to a resource that is in no tenant. */
  void refer(long from, long to, boolean present) {
    references.set(edition, to, from, present ? from : Resource.NO_KEY);
  }

  /** Enters the resource's claims and references, or takes them out. */
  private void link(
      TenantResources holdings,
      int row,
      long id,
      Resource resource,
      List<Claim> claimed,
      boolean present) {
    for (int i = 0; i < claimed.size(); i++) {
      Claim claim = claimed.get(i);
      if (claim.unique().valueInTenant == null) {
        hold(claim, present ? id : Resource.NO_KEY);
      } else {
        holdings.hold(claim, row, present);
      }
    }
    Schema.of(kindOf(id))
        .findReferences(
            resource,
            (kind, key) -> {
              if (kind.inTenant()) {
                holdings.refer(id, kind, key, present);
              } else {
                refer(id, id(kind, key), present);
              }
            });
  }
}
