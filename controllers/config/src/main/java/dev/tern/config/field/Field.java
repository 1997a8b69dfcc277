package dev.tern.config.field;

import dev.tern.model.Kind;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Json;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.SerializedString;
import tools.jackson.databind.node.ObjectNode;

/**
 * One member of a {@link FieldSet}. The methods that return the field itself are part of its
 * declaration, and are called only there.
 */
public final class Field<T> {
  /** Every stored id is below this, so that a set of fields is one number. */
  public static final int IDS = 63;

  final FieldSet<?> set;
  private final int id;
  private final String name;

  /** The name, encoded once for all answers. */
  final SerializedString printedName;

  private final ValueType<T> type;

  /** The kind of resource that it names, if any. */
  public @Nullable Kind target;

  /** The fields of the object or objects that it holds, if any. */
  public @Nullable FieldSet<?> inner;

  /** Whether a {@code Unique} finds the resources that name the target in this field. */
  public boolean foundByClaim;

  public boolean required;
  public boolean kept;
  public boolean operatorsOnly;
  public boolean readOnly;
  public boolean echoed;
  boolean sparse;
  public boolean patchOnly;

  /** The CLI sorts its columns by this, and leaves out those below 0. */
  public int column;

  public @Nullable T byDefault;
  String description = "";
  private int level = FeatureLevel.FIRST;

  Field(FieldSet<?> set, int id, String name, ValueType<T> type) {
    this.set = set;
    this.id = Objects.checkIndex(id, IDS);
    this.name = name;
    printedName = new SerializedString(name);
    this.type = type;
  }

  /** A request that mentions it is refused below this {@link FeatureLevel}. */
  public Field<T> since(int featureLevel) {
    level = featureLevel;
    return this;
  }

  public Field<T> required() {
    required = true;
    return this;
  }

  /** Tern chooses it. A write may hold it, to no effect. */
  public Field<T> derived() {
    readOnly = true;
    return this;
  }

  /** An empty list is left out of what is shown, as it was before there was such a field. */
  public Field<T> sparse() {
    sparse = true;
    return this;
  }

  /** A put that leaves it out keeps the saved value. */
  public Field<T> kept() {
    kept = true;
    return this;
  }

  /** A tenant neither sees nor sets it, and a tenant's put keeps it. */
  public Field<T> operatorsOnly() {
    operatorsOnly = true;
    return this;
  }

  /** The CLI prints it after a write, since Tern may have chosen it or the caller needs it next. */
  public Field<T> echoed() {
    echoed = true;
    return this;
  }

  /** Moves its column behind those without a place. */
  public Field<T> column(int place) {
    column = place;
    return this;
  }

  public Field<T> noColumn() {
    return column(-1);
  }

  public Field<T> byDefault(T value) {
    byDefault = value;
    return this;
  }

  /** For the OpenAPI document. */
  public Field<T> about(String text) {
    description = text;
    return this;
  }

  public int id() {
    return id;
  }

  public long bit() {
    return 1L << id;
  }

  public String name() {
    return name;
  }

  int level() {
    return level;
  }

  ValueType<T> type() {
    return type;
  }

  /** Generators of clients make a class of their own for a union, so this avoids one if it can. */
  private static ObjectNode orNull(ObjectNode schema) {
    if (schema.path("type").isString() && !schema.has("enum")) {
      String type = schema.get("type").asString();
      schema.putArray("type").add(type).add("null");
      return schema;
    }
    ObjectNode union = Json.MAPPER.createObjectNode();
    union.putArray("anyOf").add(schema).addObject().put("type", "null");
    return union;
  }

  /** Its JSON Schema. */
  ObjectNode describe(Form form) {
    ObjectNode schema = type.describe().apply(form);
    if (form.clears() && !required) {
      schema = orNull(schema);
    }
    String text = ((operatorsOnly ? "Operators only. " : "") + description).strip();
    if (!text.isEmpty()) {
      schema.put("description", text);
    }
    if (byDefault != null && form == Form.SAVED) {
      schema.set("default", Json.MAPPER.valueToTree(byDefault));
    }
    return readOnly ? schema.put("readOnly", true) : schema;
  }
}
