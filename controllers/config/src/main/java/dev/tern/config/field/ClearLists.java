package dev.tern.config.field;

import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Some generated clients cannot send a null, and others send one for every member that their caller
 * left out. So an object may list the fields to clear in {@code clear}. If it has that member, be
 * it null like all the others, its nulls say nothing.
 */
public final class ClearLists {
  public static final String MEMBER = "clear";

  private ClearLists() {}

  /**
   * The object, with a null for just the fields that it clears. It is copied if it must change.
   *
   * @param others the members that are not fields, which stay as they are
   */
  public static JsonNode spelledOut(JsonNode given, List<Field<?>> members, List<String> others) {
    if (!(given instanceof ObjectNode object) || members.isEmpty() || !hasAny(object)) {
      return given;
    }
    ObjectNode plain = object.objectNode().setAll(object);
    for (Field<?> field : members) {
      if (field.inner != null && plain.get(field.name()) instanceof ObjectNode nested) {
        try {
          plain.set(field.name(), spelledOut(nested, field.inner.members(), List.of()));
        } catch (Refusal refusal) {
          throw refusal.in(field.name());
        }
      }
    }
    JsonNode listed = plain.remove(MEMBER);
    if (listed != null) {
      try {
        clearOnly(listed, plain, members, others);
      } catch (Refusal refusal) {
        throw refusal.in(MEMBER);
      }
    }
    return plain;
  }

  private static boolean hasAny(ObjectNode object) {
    for (JsonNode value : object) {
      if (value.has(MEMBER)) {
        return true;
      }
    }
    return object.has(MEMBER);
  }

  private static void clearOnly(
      JsonNode listed, ObjectNode object, List<Field<?>> members, List<String> others) {
    List<String> nulls =
        members.stream().map(Field::name).filter(name -> object.path(name).isNull()).toList();
    object.remove(nulls);
    if (listed.isNull()) {
      // Its caller can only have meant one of the nulls, and must not be told that this worked.
      if (!nulls.isEmpty() && others.containsAll(object.propertyNames()) && isPatch(object)) {
        throw Refusal.invalid("is null, and so is every field; list the ones to clear here");
      }
      return;
    }
    if (!listed.isArray()) {
      throw ValueType.mismatch("a list of fields", listed);
    }
    List<String> clearable = clearable(members);
    for (JsonNode item : listed) {
      String name = clearable.get(ValueType.indexIn(clearable, ValueType.string(item).strip()));
      if (object.hasNonNull(name)) {
        throw Refusal.invalid(name + " is given a value too");
      }
      object.putNull(name);
    }
  }

  private static boolean isPatch(ObjectNode object) {
    return object.path("op").asString("").equalsIgnoreCase("patch");
  }

  private static List<String> clearable(List<Field<?>> members) {
    return members.stream()
        .filter(field -> !field.required && !field.readOnly && !field.patchOnly)
        .map(Field::name)
        .toList();
  }

  /**
   * For a patch's schema. A generated Java client sends an empty list for one that its caller left
   * out, unless it may be null. So one that cannot be cleared may be, where that says nothing.
   */
  static void describeRequired(ObjectNode patch, String field) {
    ObjectNode schema = patch.withObjectProperty("properties").withObjectProperty(field);
    if (schema.path("type").asString("").equals("array")) {
      schema.putArray("type").add("array").add("null");
      var either = patch.withObjectProperty("dependentSchemas").putObject(field).putArray("anyOf");
      either.addObject().putArray("required").add(MEMBER);
      either.addObject().putObject("properties").putObject(field).put("type", "array");
    }
  }

  /** The member's JSON Schema. */
  static void describe(ObjectNode schema, List<Field<?>> members) {
    schema.putArray("type").add("array").add("null");
    var names = schema.putObject("items").put("type", "string").putArray("enum");
    clearable(members).forEach(names::add);
    schema.put(
        "description",
        "The fields to clear. If this is present, even as null, a field that is null counts as left out.");
  }
}
