package dev.tern.config.store;

import static java.util.Objects.requireNonNull;

import dev.tern.config.field.Fields;
import dev.tern.config.field.Labels;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Problem.Code;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.field.Resources;
import dev.tern.config.schema.Access;
import dev.tern.config.schema.Claim;
import dev.tern.config.schema.Operation;
import dev.tern.config.schema.Operation.Verb;
import dev.tern.config.schema.PortSchema;
import dev.tern.config.schema.Schema;
import dev.tern.config.schema.View;
import dev.tern.config.schema.Views;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Router;
import dev.tern.model.SecurityGroup;
import dev.tern.node.Suggestions;
import dev.tern.stream.Position;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The resources after one group. It never changes, so any thread may read it for as long as it
 * likes, and it shares with the live state all that has not changed since. The methods that take an
 * {@link Access} throw {@link Refusal}.
 */
public final class Catalog implements Resources {
  private static final int SHORT_LIST = 64;

  /** How many names on each side of a missing one are compared with it. */
  static final int NEIGHBOURS = 100;

  private final Position position;

  private final Store store;

  public Catalog(Position position, Store store) {
    this.position = position;
    this.store = store;
  }

  public Position position() {
    return position;
  }

  public @Nullable Resource find(Kind kind, int key) {
    return store.find(kind, key);
  }

  @Override
  public Resource get(Kind kind, int key) {
    return requireNonNull(find(kind, key));
  }

  @Override
  public String name(Kind kind, int key) {
    return store.name(kind, key);
  }

  @Override
  public Fields notes(Resource resource) {
    return store.notes(resource);
  }

  public Labels labels(Resource resource) {
    return notes(resource).getOr(Schema.of(resource.kind()).labels, Labels.NONE);
  }

  public @Nullable Resource find(ResourceName name) {
    return store.find(name);
  }

  /** A tenant's resources of one kind, or the system tenant's, in the order of names. */
  public Stream<Resource> all(int tenant, Kind kind) {
    return store.after(tenant, kind, "");
  }

  /** See {@link Store#stampOf}. */
  public long stampOf(String tenant) {
    return store.stampOf(tenant);
  }

  public @Nullable Resource owner(Claim claim) {
    return store.owner(claim);
  }

  public int count(int tenant, Kind kind) {
    return store.count(tenant, kind);
  }

  /** A tenant and all that it owns, or nothing if there is no such tenant. */
  public List<Resource> resourcesOf(int tenant) {
    Resource owner = find(Kind.TENANT, tenant);
    return owner == null
        ? List.of()
        : Stream.concat(Stream.of(owner), store.holdings(tenant).all(false).stream()).toList();
  }

  /** Passes on the key of each switch on which the tenant has a seat. It reads no resource. */
  public void forEachSwitchOf(int tenant, IntConsumer action) {
    store.holdings(tenant).estimate().forEachSwitch(RuleEstimate.ANY_GROUP, action);
  }

  /** The ports that are bound to a switch, in the order of their keys. */
  public Stream<Resource> portsOn(int switchKey) {
    Resource node = find(Kind.SWITCH, switchKey);
    return node == null
        ? Stream.empty()
        : store
            .referrerIds(node)
            .longStream()
            .sorted()
            .mapToObj(id -> get(Store.kindOf(id), (int) id))
            .filter(
                each ->
                    each instanceof Port port
                        && port.binding() != null
                        && port.binding().switchKey() == switchKey);
  }

  /** The ports whose {@code migrated_from} is a switch. */
  public Stream<Port> portsThatLeft(int switchKey) {
    return store
        .namersOf(Kind.SWITCH, switchKey)
        .longStream()
        .mapToObj(store::get)
        .flatMap(
            each ->
                each instanceof Port port
                        && port.migratedFrom() != null
                        && port.migratedFrom().switchKey() == switchKey
                    ? Stream.of(port)
                    : Stream.empty());
  }

  /** The saved form, which holds placement: not for showing to a tenant. */
  public Resource resource(Access access, ResourceName name) {
    checkRead(access, name);
    Resource resource = find(name);
    if (resource == null) {
      throw absence(name).get();
    }
    return resource;
  }

  /**
   * Does the part of reading one resource that needs the store, which is short. What it returns
   * does the rest, and may do so while the store is written to. It is null for a long resource.
   */
  public @Nullable Supplier<View> glance(Access access, ResourceName name) {
    checkRead(access, name);
    Resource resource = find(name);
    if (resource == null) {
      Supplier<Refusal> absence = absence(name);
      return () -> {
        throw absence.get();
      };
    }
    if ((resource instanceof SecurityGroup group && group.rules().size() > SHORT_LIST)
        || (resource instanceof Router router && router.routes().size() > SHORT_LIST)) {
      return null;
    }
    View view = view(access, resource);
    return () -> view;
  }

  private Supplier<Refusal> absence(ResourceName name) {
    ResourceName tenant = ResourceName.ofTenant(name.tenant());
    ResourceName missing = name.kind().inTenant() && find(tenant) == null ? tenant : name;
    Supplier<NavigableSet<String>> names = store.namesAround(missing);
    return () ->
        new Refusal(
            Code.NOT_FOUND,
            "there is no "
                + missing
                + Suggestions.hint(missing.name(), near(names.get(), missing)));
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
    return store.after(holder, kind, after == null ? "" : after).iterator();
  }

  /** The tenant's ports with an address, by name. Each subnet may have one. */
  public List<Resource> portsWithIp(int tenant, int ip) {
    return ports(all(tenant, Kind.SUBNET).map(in -> PortSchema.IPS.claim(tenant, in.key(), ip)));
  }

  /** The same for a MAC, of which each network may have one. */
  public List<Resource> portsWithMac(int tenant, long mac) {
    return ports(all(tenant, Kind.NETWORK).map(in -> PortSchema.MACS.claim(tenant, in.key(), mac)));
  }

  /** The port of any tenant that may have the id, or none. */
  public List<Resource> portsWithId(String ifaceId) {
    return ports(Stream.of(PortSchema.claimOf(ifaceId)));
  }

  private List<Resource> ports(Stream<Claim> claims) {
    return claims
        .flatMap(claim -> Stream.ofNullable(store.owner(claim)))
        .filter(Port.class::isInstance)
        .sorted(Comparator.comparing(Resource::name))
        .toList();
  }

  /**
   * Every tenant's resources of one kind, in the order of tenants and then names. For operators.
   *
   * @param after where to start after; empty names come before all others
   */
  public Iterator<Resource> listEverywhere(ResourceName after) {
    Kind kind = after.kind();
    return store.tenants.inOrder().tailMap(after.tenant(), true).values().stream()
        .flatMap(
            tenant -> {
              String start = tenant.name().equals(after.tenant()) ? after.name() : "";
              return store.after(tenant.key(), kind, start);
            })
        .iterator();
  }

  /**
   * The refusal of these operations, with the nearest that the caller may see to a missing name.
   */
  public Problem explain(Access access, Problem problem, List<Operation> ops) {
    ResourceName missing = problem.missing();
    return problem.explained(
        missing != null && knows(access) && (access.isOperator() || missing.kind().inTenant())
            ? hint(missing, ops)
            : "");
  }

  private String hint(ResourceName missing, List<Operation> ops) {
    Set<String> near = near(store.namesAround(missing).get(), missing);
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

  /** The names before this one, nearest first, and then those after it. */
  public static Set<String> near(NavigableSet<String> names, ResourceName missing) {
    Set<String> near = new LinkedHashSet<>();
    for (var side :
        List.of(
            names.headSet(missing.name(), false).descendingSet(),
            names.tailSet(missing.name(), false))) {
      side.stream().limit(NEIGHBOURS).forEach(near::add);
    }
    return near;
  }
}
