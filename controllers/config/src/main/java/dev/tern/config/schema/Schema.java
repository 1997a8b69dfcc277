package dev.tern.config.schema;

import dev.tern.config.field.Allocation;
import dev.tern.config.field.Allocation.Pool;
import dev.tern.config.field.Dependants;
import dev.tern.config.field.Field;
import dev.tern.config.field.FieldSet;
import dev.tern.config.field.Fields;
import dev.tern.config.field.Form;
import dev.tern.config.field.KindFields;
import dev.tern.config.field.KindFields.Declared;
import dev.tern.config.field.Labels;
import dev.tern.config.field.Loss;
import dev.tern.config.field.Resources;
import dev.tern.config.field.ValueType;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * What the API and the state machine know of one {@link Kind}. Parsing, the log's bytes, views, the
 * indexes of references and claims, the CLI's columns and the OpenAPI document all follow from it.
 */
public abstract class Schema<R extends Resource> {

  /** Where a kind's keys come from. */
  public enum Keys {
    OWN,

    /** They travel in tunnels, so all such kinds share one space of 24 bits. */
    TUNNEL
  }

  /** When a write saves again all that refers to the resource. One that replaces it always does. */
  public enum Referrers {
    /** As its fields' {@link Dependants} say. */
    FOLLOW_FIELDS,
    FOLLOW_EVERY_WRITE,

    /** Never: they are what it owns, and do not outlive it. */
    ARE_OWNED
  }

  /** A field whose value Tern may choose. */
  public record Allocated(Field<?> field, Allocation from) {
    /** The reference that names whose pool it is. There must be one. */
    public Field<String> scope() {
      return Objects.requireNonNull(from.scope());
    }
  }

  public final Class<R> type;
  public final FieldSet<R> fields;
  public final Field<Labels> labels;
  public final Field<String> description;
  public final Keys keys;
  public final Referrers referrers;
  private final Loss<R> loss;
  private final List<Declared<R, ?>> declared;
  private final EnumMap<Dependants, ArrayList<Field<?>>> byDependants =
      new EnumMap<>(Dependants.class);
  private final EnumMap<Pool, ArrayList<Allocated>> byPool = new EnumMap<>(Pool.class);

  /**
   * @param loss whether making or deleting one takes access away. Its fields speak for other
   *     changes
   */
  Schema(Class<R> type, KindFields<R> own, Referrers referrers, Keys keys, Loss<R> loss) {
    this.type = type;
    this.fields = own.set();
    this.referrers = referrers;
    this.keys = keys;
    this.loss = loss;
    labels =
        own.note(60, "labels", Labels.TYPE, Loss.clearable(Loss.never()))
            .column(8)
            .about("For selecting resources. A patch merges them, and null removes one.");
    description =
        own.note(61, "description", ValueType.DESCRIPTION, Loss.clearable(Loss.never())).noColumn();
    declared = List.copyOf(own.declared());
    Stream.of(Dependants.values()).forEach(each -> byDependants.put(each, new ArrayList<>()));
    Stream.of(Pool.values()).forEach(each -> byPool.put(each, new ArrayList<>()));
    for (Declared<R, ?> each : declared) {
      fieldsWith(each.dependants()).add(each.field());
      allocatedFrom(each.allocation().pool()).add(new Allocated(each.field(), each.allocation()));
    }
  }

  public static Schema<?> of(Kind kind) {
    return switch (kind) {
      case SWITCH -> SwitchSchema.INSTANCE;
      case TENANT -> TenantSchema.INSTANCE;
      case EXTERNAL_NETWORK -> ExternalNetworkSchema.INSTANCE;
      case FLOATING_IP -> FloatingIpSchema.INSTANCE;
      case LOAD_BALANCER -> LoadBalancerSchema.INSTANCE;
      case NETWORK -> NetworkSchema.INSTANCE;
      case ROUTER -> RouterSchema.INSTANCE;
      case SUBNET -> SubnetSchema.INSTANCE;
      case SECURITY_GROUP -> SecurityGroupSchema.INSTANCE;
      case PORT -> PortSchema.INSTANCE;
    };
  }

  /** The resource to save, or a {@code Refusal}. */
  public abstract R build(Written written);

  /** The values that no other resource may have meanwhile. */
  abstract List<Claim> claims(R resource, Resources others);

  /** Refuses a resource that clashes with others in a way that no claim shows. */
  void checkBeside(R resource, Written written) {}

  /** The field in which a clash over the claim is reported. */
  public String fieldOf(Claim claim) {
    return claim.unique().field;
  }

  /** Carries out the fields that say how to change others, after each operation. */
  public Fields edited(Fields written, Fields given) {
    return written;
  }

  /** The fields that were declared with such dependants. */
  public final List<Field<?>> fieldsWith(Dependants dependants) {
    return Objects.requireNonNull(byDependants.get(dependants));
  }

  public final List<Allocated> allocatedFrom(Pool pool) {
    return Objects.requireNonNull(byPool.get(pool));
  }

  /** The fields whose values all tenants compete for. Each has a scope. */
  public final List<Allocated> shared() {
    return Stream.of(Pool.values())
        .filter(pool -> pool.shared)
        .flatMap(pool -> allocatedFrom(pool).stream())
        .toList();
  }

  /** Whether making or deleting a resource takes access away. The other of the two is null. */
  public final boolean takesAway(@Nullable Resource old, @Nullable Resource now) {
    return loss.between(type.cast(old), type.cast(now));
  }

  /** Whether some field takes access away as the resource goes from one form to the other. */
  public final boolean takesAway(Resource old, Fields oldNotes, Resource now, Fields notes) {
    for (int i = 0; i < declared.size(); i++) {
      if (declared.get(i).takesAway(type.cast(old), oldNotes, type.cast(now), notes)) {
        return true;
      }
    }
    return false;
  }

  /** The fields that do more than take access away in such a step. */
  public final List<Field<?>> giving(Resource old, Fields oldNotes, Resource now, Fields notes) {
    return declared.stream()
        .filter(each -> each.gives(type.cast(old), oldNotes, type.cast(now), notes))
        .<Field<?>>map(Declared::field)
        .filter(field -> !givesNothingBeside(field, type.cast(old), type.cast(now)))
        .toList();
  }

  /** Whether a field's change gives nothing after all, in view of the other fields. */
  boolean givesNothingBeside(Field<?> field, R old, R now) {
    return false;
  }

  /** What the field reads as. */
  public final <T> @Nullable T valueOf(Field<T> field, Resource resource, Resources others) {
    return fields.valueOf(field, type.cast(resource), others);
  }

  public final void check(Resource resource, Written written) {
    checkBeside(type.cast(resource), written);
  }

  /** The JSON Schema of the kind's own fields. It allows other members. */
  public final ObjectNode describe(Form form) {
    return fields.describe(form);
  }

  /** The fields that a table shows. */
  public final List<String> columns() {
    return fields.members().stream()
        .filter(field -> field.column >= 0)
        .sorted(Comparator.comparingInt(field -> field.column))
        .map(Field::name)
        .toList();
  }

  /** The fields that a caller needs to see after a write. */
  public final List<String> echoed() {
    return fields.members().stream().filter(field -> field.echoed).map(Field::name).toList();
  }

  /** The kind that each field names, also inside a list of objects, and that of the tenant. */
  public final Map<String, Kind> references() {
    Map<String, Kind> found = new TreeMap<>(Map.of("tenant", Kind.TENANT));
    addReferences(fields, found);
    return found;
  }

  private static void addReferences(FieldSet<?> set, Map<String, Kind> found) {
    for (Field<?> field : set.members()) {
      if (field.target != null) {
        found.put(field.name(), field.target);
      } else if (field.inner != null) {
        addReferences(field.inner, found);
      }
    }
  }

  final Fields ownFieldsOf(Resource resource, Resources others) {
    return fields.of(type.cast(resource), others);
  }

  public final List<Claim> claimsOf(Resource resource, Resources others) {
    return claims(type.cast(resource), others);
  }

  public final void findReferences(Resource resource, FieldSet.References references) {
    fields.findReferences(type.cast(resource), references);
  }

  /** For a text that is saved as empty while it is not set. */
  static @Nullable String ifSet(String saved) {
    return saved.isEmpty() ? null : saved;
  }
}
