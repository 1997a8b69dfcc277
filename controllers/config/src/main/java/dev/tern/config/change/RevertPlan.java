package dev.tern.config.change;

import dev.tern.config.field.Field;
import dev.tern.config.field.Fields;
import dev.tern.config.field.Limits;
import dev.tern.config.field.Problem.Code;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.field.Resources;
import dev.tern.config.schema.Access;
import dev.tern.config.schema.Claim;
import dev.tern.config.schema.ExternalNetworkSchema;
import dev.tern.config.schema.Operation;
import dev.tern.config.schema.Operation.Verb;
import dev.tern.config.schema.PortSchema;
import dev.tern.config.schema.Schema;
import dev.tern.config.schema.TenantSchema;
import dev.tern.config.schema.Views;
import dev.tern.config.store.Catalog;
import dev.tern.config.store.Former;
import dev.tern.config.store.Rewind;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The operations that put a tenant back as it was. What operators have imposed since stays: its
 * quota and share, and its ports' locks and limits. What has been deleted comes back with those
 * that it had last.
 */
public final class RevertPlan {
  /** A resource that will not be as it was. */
  public record Shortfall(ResourceName target, String cause) {}

  private static final List<Field<?>> TENANTS_RESTRAINTS =
      List.of(TenantSchema.QUOTA, TenantSchema.SHARE);
  private static final List<Field<?>> PORTS_RESTRAINTS =
      List.of(PortSchema.LOCKED, PortSchema.LIMITS);

  /** Tern sets these as a migration ends. */
  private static final List<Field<?>> RELAYS =
      List.of(PortSchema.MIGRATED_FROM, PortSchema.EARLIER_SOURCES);

  private static final List<Field<?>> PLACEMENT =
      Schema.of(Kind.PORT).fields.members().stream().filter(field -> field.operatorsOnly).toList();

  /** Stands for a name whose resource has been deleted. */
  private static final String GONE = "";

  private final Rewind rewind;
  private final Catalog now;
  private final Catalog then;
  private final Access access;
  private final boolean keepsPlacement;
  private final List<Operation> ops = new ArrayList<>();
  private final List<Shortfall> shortfalls = new ArrayList<>();
  private final Set<Claim> ofports = new HashSet<>();

  /**
   * Works it out, or throws a {@link Refusal}.
   *
   * @param tenant as {@code then} has it
   * @param keepsPlacement whether each port stays where it is, or was last. A tenant's always do
   */
  public RevertPlan(
      Rewind rewind, Catalog then, Resource tenant, Access access, boolean keepsPlacement) {
    this.rewind = rewind;
    this.now = rewind.now();
    this.then = then;
    this.access = access;
    this.keepsPlacement = keepsPlacement || !access.isOperator();
    ResourceName name = ResourceName.ofTenant(tenant.name());
    Resource present = now.find(name);
    then.resourcesOf(tenant.key()).forEach(this::putBack);
    if (present == null) {
      readmit(tenant);
    } else {
      now.resourcesOf(present.key()).reversed().forEach(this::deleteIfNew);
    }
    if (present != null && !rewind.continues(present, tenant) && !ops.isEmpty()) {
      throw new Refusal(
          Code.CONFLICT,
          name + " was deleted since, and another has its name now; delete that one first");
    }
    if (ops.size() > Limits.OPERATIONS_PER_CHANGE) {
      throw new Refusal(
          Code.TOO_LARGE,
          "%d resources differ, and a change takes at most %d; export them with 'tern get --at', and apply that with --overwrite"
              .formatted(ops.size(), Limits.OPERATIONS_PER_CHANGE));
    }
    if (ops.isEmpty()) {
      // It gives the caller a group to wait for.
      ops.add(new Operation(Verb.PATCH, name, Operation.ANY_REVISION, 0, false, Fields.EMPTY));
    }
  }

  /** There is at least one. */
  public List<Operation> ops() {
    return ops;
  }

  public List<Shortfall> shortfalls() {
    return shortfalls;
  }

  private void putBack(Resource old) {
    ResourceName name = then.nameOf(old);
    Resource present = now.find(name);
    Fields has = present == null ? Fields.EMPTY : writable(present, now, now.notes(present));
    Fields wanted = writable(old, then, then.notes(old));
    if (old.kind() == Kind.TENANT || old.kind() == Kind.PORT) {
      Fields latest = present == null ? lastFields(rewind.lastOf(old), name) : has;
      Fields restrained =
          restrained(wanted, present == null ? lastRestraints(old, name, latest) : has, old.kind());
      if (!restrained.equals(wanted)) {
        shortfalls.add(
            new Shortfall(name, "its quota, lock or limits stay as an operator left them"));
      }
      wanted = old instanceof Port port ? placed(name, port, restrained, latest) : restrained;
    }
    if (present == null || !wanted.equals(has)) {
      ops.add(
          new Operation(
              Verb.PUT,
              name,
              Operation.ANY_REVISION,
              Operation.ANY_READ,
              false,
              wanted.inPlaceOf(has)));
    }
  }

  private void deleteIfNew(Resource present) {
    ResourceName name = now.nameOf(present);
    if (then.find(name) != null) {
      return;
    }
    if (now.notes(present).getOr(PortSchema.LOCKED, false)) {
      shortfalls.add(new Shortfall(name, "an operator has locked it, so it is not deleted"));
    } else {
      ops.add(new Operation(Verb.DELETE, name, Operation.ANY_REVISION, 0, false, Fields.EMPTY));
    }
  }

  /** A tenant's deletion takes it off the external networks that name their tenants. */
  private void readmit(Resource tenant) {
    for (Resource old : then.all(Resource.SYSTEM_TENANT, Kind.EXTERNAL_NETWORK).toList()) {
      Resource network = now.find(Kind.EXTERNAL_NETWORK, old.key());
      Field<List<String>> field = ExternalNetworkSchema.TENANTS;
      List<String> names = network == null ? null : new Views(now).fields(network).get(field);
      if (network != null && names != null && names(old, tenant)) {
        List<String> more = Stream.concat(names.stream(), Stream.of(tenant.name())).toList();
        ops.add(
            new Operation(
                Verb.PATCH,
                now.nameOf(network),
                network.revision(),
                0,
                false,
                Fields.EMPTY.with(field, more)));
      }
    }
  }

  private static boolean names(Resource network, Resource tenant) {
    Set<Integer> keys = new HashSet<>();
    Schema.of(network.kind())
        .findReferences(
            network,
            (kind, key) -> {
              if (kind == Kind.TENANT) {
                keys.add(key);
              }
            });
    return keys.contains(tenant.key());
  }

  private static Fields writable(Resource resource, Resources among, Fields notes) {
    Fields fields = new Views(among).fields(resource, notes);
    for (Field<?> field : Schema.of(resource.kind()).fields.members()) {
      fields = field.readOnly || RELAYS.contains(field) ? fields.with(field, null) : fields;
    }
    return fields;
  }

  /**
   * What was put back may have been restrained, and deleted again. A port's own restraints count
   * too, since the later one of its name may be any that the tenant has made.
   */
  private Fields lastRestraints(Resource old, ResourceName name, Fields own) {
    Fields later = lastFields(rewind.lastInPlaceOf(old), name);
    if (old.kind() == Kind.TENANT) {
      return later;
    }
    Fields locked = later.getOr(PortSchema.LOCKED, false) ? later : own;
    return taking(
        List.of(PortSchema.LIMITS), later.get(PortSchema.LIMITS) == null ? own : later, locked);
  }

  /** How a resource was when it was deleted, with today's names for what it refers to. */
  private Fields lastFields(@Nullable Former deletion, ResourceName name) {
    Former last = Objects.requireNonNull(deletion);
    if (last.writer() == Former.Writer.UNSEEN) {
      throw new Refusal(
          Code.GONE, "this input controller was away when " + name + " was deleted; ask another");
    }
    var stillThere =
        new Resources() {
          @Override
          public Resource get(Kind kind, int key) {
            return now.get(kind, key);
          }

          @Override
          public String name(Kind kind, int key) {
            return now.find(kind, key) == null ? GONE : now.name(kind, key);
          }
        };
    return writable(Objects.requireNonNull(last.resource()), stillThere, last.notes());
  }

  private static Fields restrained(Fields wanted, Fields latest, Kind kind) {
    Fields fields =
        taking(kind == Kind.PORT ? PORTS_RESTRAINTS : TENANTS_RESTRAINTS, latest, wanted);
    return latest.getOr(PortSchema.LOCKED, false) && !latest.getOr(PortSchema.ENABLED, true)
        ? fields.with(PortSchema.ENABLED, false)
        : fields;
  }

  private Fields placed(ResourceName name, Port old, Fields wanted, Fields latest) {
    Resource present = now.find(name);
    Fields place = keepsPlacement ? latest : wanted;
    if (present == null && !access.isOperator() && !mayPlugAgain(old)) {
      place = Fields.EMPTY;
      if (wanted.get(PortSchema.SWITCH) != null) {
        shortfalls.add(new Shortfall(name, "only an operator can bind it again"));
      }
    } else if (isGone(place.get(PortSchema.SWITCH))) {
      shortfalls.add(new Shortfall(name, "its switch has been deleted"));
      place =
          present != null
              ? latest
              : taking(List.of(PortSchema.SWITCH, PortSchema.OFPORT), Fields.EMPTY, place);
    }
    Fields fields = taking(PLACEMENT, place, wanted);
    // A migration is the hypervisors' doing: an old one is over, and a present one goes on.
    String destination = latest.get(PortSchema.MIGRATING_TO);
    boolean stays =
        fields.get(PortSchema.SWITCH) != null && fields.sameIn(latest, PortSchema.SWITCH);
    fields =
        fields.with(PortSchema.MIGRATING_TO, stays && !isGone(destination) ? destination : null);
    return hasItsOfport(fields, present)
        ? fields
        : fields.with(
            PortSchema.OFPORT, present != null && stays ? latest.get(PortSchema.OFPORT) : null);
  }

  /** A tenant undoes only its own delete, and takes no interface from a later port. */
  private boolean mayPlugAgain(Port old) {
    Former last = Objects.requireNonNull(rewind.lastOf(old));
    return last.writer() == Former.Writer.TENANT
        && last.resource() instanceof Port port
        && port.ifaceId() != null
        && !rewind.passedOn(port)
        && now.portsWithId(port.ifaceId()).isEmpty();
  }

  private boolean isGone(@Nullable String switchName) {
    return switchName != null && now.find(ResourceName.ofSwitch(switchName)) == null;
  }

  /** No guest knows its ofport, so one that another port has taken is no reason to refuse. */
  private boolean hasItsOfport(Fields port, @Nullable Resource present) {
    String switchName = port.get(PortSchema.SWITCH);
    Integer ofport = port.get(PortSchema.OFPORT);
    if (switchName == null || ofport == null) {
      return true;
    }
    Resource node = Objects.requireNonNull(now.find(ResourceName.ofSwitch(switchName)));
    Claim claim = PortSchema.OFPORTS.claim(node.key(), ofport);
    Resource owner = now.owner(claim);
    return (owner == null || owner.equals(present)) && ofports.add(claim);
  }

  private static Fields taking(List<Field<?>> some, Fields from, Fields into) {
    Fields fields = into;
    for (Field<?> field : some) {
      fields = fields.with(field, null).orFrom(from, field);
    }
    return fields;
  }
}
