package dev.tern.config;

import static java.util.Objects.requireNonNull;

import dev.tern.config.Operation.Verb;
import dev.tern.config.Problem.Code;
import dev.tern.model.ConfigRecord;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Switch;
import dev.tern.node.Suggestions;
import dev.tern.stream.Position;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.TreePMap;

/**
 * The resources after one group. It never changes, so any thread may read it for as long as it
 * likes, and the catalog {@link #after} the next group shares nearly all of it. The methods that
 * take an {@link Access} throw {@link Refusal}.
 */
public final class Catalog implements Resources {
  /** Before any group. */
  public static final Catalog EMPTY = empty(new Position(0, 0, 0));

  /** How many names on each side of a missing one are compared with it. */
  static final int NEIGHBOURS = 100;

  private final Position position;
  private final TreePMap<Long, Resource> byId;

  /** For each {@link #shelf}, its resources by name. */
  private final PMap<Long, TreePMap<String, Resource>> shelves;

  /** By the key of the switch, and then of the port. */
  private final TreePMap<Long, Resource> bound;

  private Catalog(
      Position position,
      TreePMap<Long, Resource> byId,
      PMap<Long, TreePMap<String, Resource>> shelves,
      TreePMap<Long, Resource> bound) {
    this.position = position;
    this.byId = byId;
    this.shelves = shelves;
    this.bound = bound;
  }

  private static Catalog empty(Position position) {
    return new Catalog(position, TreePMap.empty(), HashTreePMap.empty(), TreePMap.empty());
  }

  public static Catalog of(Image image) {
    Catalog catalog = empty(image.position());
    for (Resource resource : image.resources()) {
      catalog = catalog.with(resource);
    }
    return catalog;
  }

  /** The catalog after the next group, which has these records. */
  public Catalog after(Position next, List<ConfigRecord> records) {
    Catalog catalog = new Catalog(next, byId, shelves, bound);
    for (ConfigRecord record : records) {
      catalog = catalog.without(find(record.kind(), record.key()));
    }
    for (ConfigRecord record : records) {
      if (record instanceof ConfigRecord.Put(Resource resource)) {
        catalog = catalog.with(resource);
      }
    }
    return catalog;
  }

  public Position position() {
    return position;
  }

  public @Nullable Resource find(Kind kind, int key) {
    return byId.get(Store.id(kind, key));
  }

  @Override
  public Resource get(Kind kind, int key) {
    return requireNonNull(find(kind, key));
  }

  public @Nullable Resource find(ResourceName name) {
    return around(name).get(name.name());
  }

  /** A tenant's resources of one kind, or the system tenant's, in the order of names. */
  public Stream<Resource> all(int tenant, Kind kind) {
    return named(tenant, kind).values().stream();
  }

  public int count(int tenant, Kind kind) {
    return named(tenant, kind).size();
  }

  /** A tenant and all that it owns, or nothing if there is no such tenant. */
  public List<Resource> resourcesOf(int tenant) {
    return Stream.concat(
            Stream.ofNullable(find(Kind.TENANT, tenant)),
            Operation.KINDS.stream().filter(Kind::inTenant).flatMap(kind -> all(tenant, kind)))
        .toList();
  }

  /** The ports that are bound to a switch, in the order of their keys. */
  public Stream<Resource> portsOn(int switchKey) {
    return bound.subMap(pair(switchKey, 0), pair(switchKey + 1L, 0)).values().stream();
  }

  /** The saved form, which holds placement: not for showing to a tenant. */
  public Resource resource(Access access, ResourceName name) {
    checkRead(access, name);
    Resource resource = find(name);
    if (resource != null) {
      return resource;
    }
    ResourceName tenant = ResourceName.ofTenant(name.tenant());
    ResourceName missing = name.kind().inTenant() && find(tenant) == null ? tenant : name;
    throw new Refusal(Code.NOT_FOUND, "there is no " + missing + hint(missing, List.of()));
  }

  public View view(Access access, Resource resource) {
    return new Views(this).of(resource, access);
  }

  /**
   * Resources of one kind, in the order of names. A tenant that lists tenants sees itself.
   *
   * @param tenant ignored for switches and tenants
   * @param after a name to start after, or null
   */
  public Iterator<Resource> list(Access access, Kind kind, String tenant, @Nullable String after) {
    if (kind == Kind.TENANT && !access.isOperator()) {
      return List.of(resource(access, ResourceName.ofTenant(access.tenant()))).iterator();
    }
    checkRead(access, new ResourceName(kind, kind.inTenant() ? tenant : "", ""));
    int holder =
        kind.inTenant()
            ? resource(access, ResourceName.ofTenant(tenant)).key()
            : Resource.SYSTEM_TENANT;
    return named(holder, kind).tailMap(after == null ? "" : after, false).values().iterator();
  }

  /**
   * Every tenant's resources of one kind, in the order of tenants and then names. For operators.
   *
   * @param after where to start after; empty names come before all others
   */
  public Iterator<Resource> listEverywhere(ResourceName after) {
    Kind kind = after.kind();
    return named(Resource.SYSTEM_TENANT, Kind.TENANT)
        .tailMap(after.tenant(), true)
        .values()
        .stream()
        .flatMap(
            tenant -> {
              String start = tenant.name().equals(after.tenant()) ? after.name() : "";
              return named(tenant.key(), kind).tailMap(start, false).values().stream();
            })
        .iterator();
  }

  /** The refusal of these operations, with the nearest name if one was missing. */
  public Problem explain(Access access, Problem problem, List<Operation> ops) {
    ResourceName missing = problem.missing();
    return problem.explained(missing == null || !knows(access) ? "" : hint(missing, ops));
  }

  private String hint(ResourceName missing, List<Operation> ops) {
    TreePMap<String, Resource> saved = around(missing);
    Set<String> near = new LinkedHashSet<>();
    for (var side :
        List.of(
            saved.headMap(missing.name(), false).descendingMap(),
            saved.tailMap(missing.name(), false))) {
      side.values().stream().limit(NEIGHBOURS).map(Resource::name).forEach(near::add);
    }
    for (Operation op : ops) {
      ResourceName target = op.target();
      if (target.kind() == missing.kind() && target.tenant().equals(missing.tenant())) {
        if (op.verb() == Verb.PUT) {
          near.add(target.name());
        } else if (op.verb() == Verb.DELETE) {
          near.remove(target.name());
        }
      }
    }
    return Suggestions.hint(missing.name(), near);
  }

  /** The token was checked at another moment, when its tenant's name may have been another's. */
  private void checkRead(Access access, ResourceName name) {
    access.checkRead(name);
    if (!knows(access)) {
      throw Access.unknownToken();
    }
  }

  private boolean knows(Access access) {
    return access.isOperator() || find(Kind.TENANT, access.key()) != null;
  }

  private TreePMap<String, Resource> around(ResourceName name) {
    if (!name.kind().inTenant()) {
      return named(Resource.SYSTEM_TENANT, name.kind());
    }
    Resource tenant = find(ResourceName.ofTenant(name.tenant()));
    return tenant == null ? TreePMap.empty() : named(tenant.key(), name.kind());
  }

  private TreePMap<String, Resource> named(int holder, Kind kind) {
    return shelves.getOrDefault(shelf(holder, kind), TreePMap.empty());
  }

  private Catalog with(Resource resource) {
    if (resource instanceof Switch node && node.deleted()) {
      return this;
    }
    int holder = Store.holder(resource);
    Long place = place(resource);
    return new Catalog(
        position,
        byId.plus(Store.id(resource), resource),
        shelves.plus(
            shelf(holder, resource.kind()),
            named(holder, resource.kind()).plus(resource.name(), resource)),
        place == null ? bound : bound.plus(place, resource));
  }

  private Catalog without(@Nullable Resource resource) {
    if (resource == null) {
      return this;
    }
    int holder = Store.holder(resource);
    long shelf = shelf(holder, resource.kind());
    TreePMap<String, Resource> rest = named(holder, resource.kind()).minus(resource.name());
    Long place = place(resource);
    return new Catalog(
        position,
        byId.minus(Store.id(resource)),
        rest.isEmpty() ? shelves.minus(shelf) : shelves.plus(shelf, rest),
        place == null ? bound : bound.minus(place));
  }

  /** A number for a tenant's resources of one kind. */
  private static long shelf(int holder, Kind kind) {
    return (long) holder * Operation.KINDS.size() + Store.index(kind);
  }

  private static @Nullable Long place(Resource resource) {
    return resource instanceof Port port && port.binding() != null
        ? pair(port.binding().switchKey(), port.key())
        : null;
  }

  private static long pair(long switchKey, int portKey) {
    return switchKey << Integer.SIZE | portKey;
  }
}
