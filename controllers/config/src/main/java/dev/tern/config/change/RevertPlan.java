package dev.tern.config.change;

import dev.tern.config.command.Reverting;
import dev.tern.config.command.Shortfall;
import dev.tern.config.field.Field;
import dev.tern.config.field.Fields;
import dev.tern.config.field.Limits;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Problem.Code;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.field.Resources;
import dev.tern.config.schema.Access;
import dev.tern.config.schema.ExternalNetworkSchema;
import dev.tern.config.schema.NetworkSchema;
import dev.tern.config.schema.Operation;
import dev.tern.config.schema.Operation.Verb;
import dev.tern.config.schema.PortSchema;
import dev.tern.config.schema.Schema;
import dev.tern.config.schema.TenantSchema;
import dev.tern.config.schema.Views;
import dev.tern.config.store.Catalog;
import dev.tern.config.store.Former;
import dev.tern.config.store.WayBack;
import dev.tern.model.Kind;
import dev.tern.model.Network;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Subnet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The operations that put a tenant back as it was. What operators have imposed since stays: its
 * quota and share, and its guests' locks and limits. Whatever cannot come back beside those, or
 * needs more than the caller may do, is left as it is and named.
 */
public final class RevertPlan {
  static final String RESTRAINED = "its quota, lock or limits stay as an operator left them";

  /** They are kept with the answer. Further ones are only counted. */
  private static final int MOST_NAMED = 10_000;

  /** Each finds one resource to leave. After the last, its refusal stands. */
  private static final int MOST_TRIALS = 100;

  private static final Set<Code> OF_ONE_RESOURCE =
      Set.of(Code.INVALID, Code.FORBIDDEN, Code.NOT_FOUND, Code.CONFLICT, Code.IN_USE);

  private static final Set<Kind> UNDER_PORTS = Set.of(Kind.NETWORK, Kind.ROUTER, Kind.SUBNET);

  private static final List<Field<?>> TENANTS_RESTRAINTS =
      List.of(TenantSchema.QUOTA, TenantSchema.SHARE);

  /** Tern sets these as a migration ends. */
  private static final List<Field<?>> RELAYS =
      List.of(PortSchema.MIGRATED_FROM, PortSchema.EARLIER_SOURCES);

  private final WayBack way;
  private final Catalog now;
  private final Catalog then;
  private final ResourceName tenant;
  private final PortReturns ports;
  private final Map<ResourceName, List<Operation>> steps = new LinkedHashMap<>();
  private final Map<ResourceName, String> causes = new LinkedHashMap<>();

  /** For each name, the resources that referred to it then. It is filled on demand. */
  private final Map<ResourceName, List<ResourceName>> referrers = new HashMap<>();

  private int count;

  /** Whether the caller is a tenant, or a locked port has had to stay. */
  private boolean isHeldBack;

  /**
   * Works it out, or throws a {@link Refusal}.
   *
   * @param old the tenant, as the earlier state has it
   * @param keepsPlacement whether each port stays where it is, or was last. A tenant's always do
   */
  public RevertPlan(WayBack way, Resource old, Access access, boolean keepsPlacement) {
    this.way = way;
    now = way.now();
    then = way.then();
    tenant = ResourceName.ofTenant(old.name());
    Resource present = now.find(tenant);
    if (present != null && !way.isContinuedBy(present)) {
      throw new Refusal(
          Code.CONFLICT,
          tenant + " was deleted since, and another has its name now; delete that one first");
    }
    isHeldBack = !access.isOperator();
    ports = new PortReturns(way, access.isOperator(), keepsPlacement, this::note);
    then.resourcesOf(old.key()).forEach(this::putBack);
    if (present == null) {
      readmit(old);
    } else {
      List<Resource> newer =
          now.resourcesOf(present.key()).reversed().stream()
              .filter(each -> then.find(now.nameOf(each)) == null)
              .toList();
      newer.forEach(each -> add(delete(now.nameOf(each))));
      for (Resource each : now.all(present.key(), Kind.PORT).toList()) {
        if (now.notes(each).getOr(PortSchema.LOCKED, false)) {
          keepLocked(each);
        }
      }
    }
    if (count > Limits.OPERATIONS_PER_CHANGE) {
      throw tooLarge(
          "%d resources differ, and a change takes at most %d"
              .formatted(count, Limits.OPERATIONS_PER_CHANGE));
    }
  }

  private void keepLocked(Resource port) {
    ResourceName name = now.nameOf(port);
    if (then.find(name) == null) {
      isHeldBack = true;
      leave(name, "an operator has locked it, so it is not deleted");
    }
    for (ResourceName each : newerReferents(port)) {
      isHeldBack = true;
      leave(each, name + " still refers to it");
    }
  }

  private List<ResourceName> newerReferents(Resource present) {
    return referents(present, now).stream()
        .filter(each -> each.kind().inTenant() && then.find(each) == null)
        .toList();
  }

  /** The refusal of a revert that no one change can hold. */
  public static Refusal tooLarge(String cause) {
    return new Refusal(
        Code.TOO_LARGE,
        cause + "; export the tenant with 'tern get --at', and apply that with --overwrite");
  }

  /** There is at least one, which gives the caller a group to wait for. */
  public List<Operation> ops() {
    return steps.isEmpty()
        ? List.of(new Operation(Verb.PATCH, tenant, Operation.ANY_REVISION, 0, false, Fields.EMPTY))
        : steps.values().stream().flatMap(List::stream).toList();
  }

  public List<Shortfall> shortfalls() {
    Stream<Shortfall> named =
        causes.entrySet().stream()
            .limit(MOST_NAMED)
            .map(each -> new Shortfall(each.getKey(), each.getValue()));
    int more = causes.size() - MOST_NAMED;
    return Stream.concat(
            named,
            more > 0
                ? Stream.of(new Shortfall(tenant, "nor are " + more + " more of its resources"))
                : Stream.empty())
        .toList();
  }

  /**
   * Leaves out what the state machine would refuse of single resources, so that the rest comes
   * back. It alone knows all its rules, so it is asked.
   *
   * @param trial throws the {@link Refusal} that these operations would get
   * @throws Refusal for the revert as a whole
   */
  public void fit(Consumer<List<Operation>> trial) {
    for (int trials = 1; ; trials++) {
      List<Operation> ops = ops();
      try {
        trial.accept(ops);
        return;
      } catch (Refusal refusal) {
        Problem problem = refusal.problem();
        if (trials == MOST_TRIALS || problem.op() == Problem.NO_OP) {
          throw refusal;
        }
        Operation op = ops.get(problem.op());
        if (PortSchema.OFPORT.name().equals(problem.field())
            && op.fields().get(PortSchema.OFPORT) != null) {
          steps.put(op.target(), List.of(op.withFields(op.fields().with(PortSchema.OFPORT, null))));
        } else if (mayLeave(op.target(), problem)) {
          leave(op.target(), problem.reason());
        } else {
          throw Reverting.orOvertaken(refusal);
        }
      }
    }
  }

  /**
   * What has gone wrong outside the tenant can be mended there, and the revert be sent again. That
   * is better than a tenant without its subnets, for an operator whom no lock holds back.
   */
  private boolean mayLeave(ResourceName name, Problem problem) {
    if (!name.kind().inTenant() || !OF_ONE_RESOURCE.contains(problem.code())) {
      return false;
    }
    boolean carriesPorts = UNDER_PORTS.contains(name.kind()) && now.find(name) == null;
    return problem.code() == Code.FORBIDDEN
        || !(NetworkSchema.EXTERNAL_NETWORK.name().equals(problem.field())
            || (problem.code() == Code.CONFLICT && hasPassedToAnother(name))
            || (carriesPorts && !isHeldBack));
  }

  private boolean hasPassedToAnother(ResourceName name) {
    Resource old = then.find(name);
    Resource own = now.find(tenant);
    return old != null
        && Schema.of(old.kind()).claimsOf(old, then).stream()
            .filter(claim -> claim.unique() != PortSchema.OFPORTS)
            .filter(claim -> claim.unique() != PortSchema.SEATS)
            .flatMap(claim -> Stream.ofNullable(now.owner(claim)))
            .anyMatch(
                owner -> owner.kind().inTenant() && (own == null || owner.tenant() != own.key()));
  }

  /** What it refers to stays with it. What would refer to it stays, if it cannot serve for that. */
  private void leave(ResourceName first, String cause) {
    var next = new ArrayDeque<>(List.of(new Shortfall(first, cause)));
    Set<ResourceName> seen = new HashSet<>();
    while (!next.isEmpty()) {
      Shortfall left = next.remove();
      ResourceName name = left.target();
      if (!seen.add(name)) {
        continue;
      }
      List<Operation> dropped = steps.remove(name);
      if (dropped != null) {
        count -= dropped.size();
        causes.put(name, left.cause());
      }
      Resource present = now.find(name);
      if (present == null || isOnAnotherSegment(present, then.find(name))) {
        referrersOf(name).forEach(each -> next.add(new Shortfall(each, "it needs " + name)));
      }
      if (present != null && dropped != null) {
        newerReferents(present)
            .forEach(each -> next.add(new Shortfall(each, name + " still refers to it")));
      }
    }
  }

  /** The addresses that a tenant chose for a network of its own must not get onto a segment. */
  private boolean isOnAnotherSegment(Resource present, @Nullable Resource old) {
    return old != null && segmentUnder(present, now) != segmentUnder(old, then);
  }

  private static int segmentUnder(Resource resource, Catalog among) {
    return switch (resource) {
      case Subnet subnet -> segmentUnder(among.get(Kind.NETWORK, subnet.network()), among);
      case Network network when network.segment() != null -> network.segment().externalNetwork();
      default -> Resource.NO_KEY;
    };
  }

  private List<ResourceName> referrersOf(ResourceName name) {
    if (referrers.isEmpty()) {
      for (Resource old : then.resourcesOf(Objects.requireNonNull(then.find(tenant)).key())) {
        for (ResourceName referent : referents(old, then)) {
          referrers.computeIfAbsent(referent, _ -> new ArrayList<>()).add(then.nameOf(old));
        }
      }
    }
    return referrers.getOrDefault(name, List.of());
  }

  private static List<ResourceName> referents(Resource resource, Catalog among) {
    List<ResourceName> names = new ArrayList<>();
    Schema.of(resource.kind())
        .findReferences(
            resource,
            (kind, key) ->
                Stream.ofNullable(among.find(kind, key)).map(among::nameOf).forEach(names::add));
    return names;
  }

  private void note(ResourceName name, String cause) {
    causes.merge(name, cause, (first, second) -> first + "; " + second);
  }

  private void add(Operation op) {
    count++;
    steps.merge(
        op.target(), List.of(op), (first, next) -> List.of(first.getFirst(), next.getFirst()));
  }

  private static Operation delete(ResourceName name) {
    return new Operation(Verb.DELETE, name, Operation.ANY_REVISION, 0, false, Fields.EMPTY);
  }

  private void putBack(Resource old) {
    ResourceName name = then.nameOf(old);
    Resource present = now.find(name);
    if (old.equals(present) && then.notes(old).equals(now.notes(old))) {
      return;
    }
    Fields has = present == null ? Fields.EMPTY : writable(present, now, now.notes(present));
    Fields notes = then.notes(old);
    if (old.kind() == Kind.TENANT && Former.areUnkept(notes)) {
      notes = present == null ? Fields.EMPTY : now.notes(present);
      note(name, "its labels and description of that moment were not kept");
    }
    Fields wanted = writable(old, then, notes);
    if (old instanceof Port port) {
      wanted = ports.fieldsOf(name, port, wanted, has);
    } else if (old.kind() == Kind.TENANT) {
      wanted = restrained(wanted, present == null ? lastOfTenant() : has);
    } else if (old.kind() == Kind.NETWORK && present != null) {
      Field<String> segment = NetworkSchema.EXTERNAL_NETWORK;
      if (wanted.sameIn(has, segment)) {
        // Only an operator may name it, and it is kept if left out.
        wanted = wanted.with(segment, null);
        has = has.with(segment, null);
      } else {
        add(delete(name));
        present = null;
        has = Fields.EMPTY;
      }
    }
    if (present == null || !wanted.equals(has)) {
      Fields fields = wanted.inPlaceOf(has);
      add(new Operation(Verb.PUT, name, Operation.ANY_REVISION, Operation.ANY_READ, false, fields));
    }
  }

  private Fields lastOfTenant() {
    Former last = way.lastOfTenant();
    return writable(Objects.requireNonNull(last.resource()), now, last.notes());
  }

  private Fields restrained(Fields was, Fields latest) {
    Fields fields = PortReturns.taking(TENANTS_RESTRAINTS, latest, was);
    if (!fields.equals(was)) {
      note(tenant, RESTRAINED);
    }
    return fields;
  }

  /**
   * A tenant's deletion takes it off the external networks that name their tenants. One that has
   * admitted another since may be meant for that one alone.
   */
  private void readmit(Resource old) {
    Field<List<String>> field = ExternalNetworkSchema.TENANTS;
    for (Map.Entry<Resource, List<String>> each : way.lastNetworks().entrySet()) {
      Resource network = each.getKey();
      List<String> names = new Views(now).fields(network).get(field);
      if (names != null && each.getValue().containsAll(names)) {
        List<String> more = Stream.concat(names.stream(), Stream.of(old.name())).toList();
        Fields fields = Fields.EMPTY.with(field, more);
        add(new Operation(Verb.PATCH, now.nameOf(network), network.revision(), 0, false, fields));
      } else if (names != null) {
        note(now.nameOf(network), "it has admitted others since, so the tenant is not added");
      }
    }
  }

  /** Its fields without those that Tern works out, such as the mtu of a provider network. */
  static Fields writable(Resource resource, Resources among, Fields notes) {
    Fields fields = new Views(among).fields(resource, notes);
    for (Field<?> field : Schema.of(resource.kind()).fields.members()) {
      fields = field.readOnly || RELAYS.contains(field) ? fields.with(field, null) : fields;
    }
    return resource instanceof Network network && network.segment() != null
        ? fields.with(NetworkSchema.MTU, null)
        : fields;
  }
}
