package dev.tern.config.schema;

import dev.tern.config.field.Field;
import dev.tern.config.field.FieldSet;
import dev.tern.config.field.Fields;
import dev.tern.config.field.Form;
import dev.tern.config.field.Labels;
import dev.tern.config.field.Resources;
import dev.tern.config.field.ValueType;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.node.ObjectNode;

/**
 * What the API and the state machine know of one {@link Kind}. Parsing, the log's bytes, views, the
 * indexes of references and claims, the CLI's columns and the OpenAPI document all follow from it.
 */
public abstract class Schema<R extends Resource> {

  public final Class<R> type;
  public final FieldSet<R> fields;
  public final Field<Labels> labels;
  public final Field<String> description;

  Schema(Class<R> type, FieldSet<R> fields) {
    this.type = type;
    this.fields = fields;
    labels =
        fields
            .note(60, "labels", Labels.TYPE)
            .column(8)
            .about("For selecting resources. A patch merges them, and null removes one.");
    description = fields.note(61, "description", ValueType.DESCRIPTION).noColumn();
  }

  public static Schema<?> of(Kind kind) {
    return switch (kind) {
      case SWITCH -> SwitchSchema.INSTANCE;
      case TENANT -> TenantSchema.INSTANCE;
      case EXTERNAL_NETWORK -> ExternalNetworkSchema.INSTANCE;
      case FLOATING_IP -> FloatingIpSchema.INSTANCE;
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

  final Fields fieldsOf(Resource resource, Resources others) {
    Fields own = ownFieldsOf(resource, others);
    Fields notes = others.notes(resource);
    return notes.isEmpty() ? own : own.withChanges(notes);
  }

  public final List<Claim> claimsOf(Resource resource, Resources others) {
    return claims(type.cast(resource), others);
  }

  public final void findReferences(Resource resource, FieldSet.References references) {
    fields.findReferences(type.cast(resource), references);
  }
}
