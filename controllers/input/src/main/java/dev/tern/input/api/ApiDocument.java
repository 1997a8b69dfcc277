package dev.tern.input.api;

import dev.tern.config.field.Form;
import dev.tern.config.schema.Avoided;
import dev.tern.config.schema.Operation.Verb;
import dev.tern.config.schema.Schema;
import dev.tern.input.http.ListFilter;
import dev.tern.input.http.Routes;
import dev.tern.model.Kind;
import dev.tern.node.Json;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The OpenAPI document: {@code openapi.json}, with the calls and schemas of each kind of resource
 * added from its {@link Schema}.
 */
final class ApiDocument {
  private static final List<String> WRITE_PARAMETERS =
      List.of(
          "changeWait",
          "timeout",
          "dry_run",
          "spare_running",
          "key",
          "if_match",
          "if_none_match",
          "if_revision",
          "spare_enabled");

  private final ObjectNode paths;
  private final ObjectNode schemas;

  private ApiDocument(ObjectNode document) {
    paths = document.withObjectProperty("paths");
    schemas = document.withObject("/components/schemas");
  }

  /** As it is served. An answer may have further members, so that clients outlast an upgrade. */
  static byte[] served(byte[] written) {
    ObjectNode document = strict(written);
    allowMore(document.get("paths"));
    // The usual Java client cannot print a union of a list and a number.
    document.withObject("/components/schemas/PendingSwitches").remove("oneOf");
    document
        .at("/components/schemas")
        .forEachEntry(
            (name, schema) -> {
              if (!name.matches("Change|.*(Fields|Patch|Operation)")) {
                allowMore(schema);
              }
            });
    return Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(document);
  }

  private static void allowMore(JsonNode schema) {
    if (schema instanceof ObjectNode object && object.path("additionalProperties").isBoolean()) {
      object.remove("additionalProperties");
    }
    schema.forEach(ApiDocument::allowMore);
  }

  /** With exactly the members that this release has. */
  static ObjectNode strict(byte[] written) {
    ObjectNode document = (ObjectNode) Json.MAPPER.readTree(written);
    var additions = new ApiDocument(document);
    for (Kind kind : Kind.values()) {
      additions.addSchemas(kind);
      additions.addCalls(kind);
    }
    widenIntegers(document);
    refuseBlanks(document);
    return document;
  }

  private static void refuseBlanks(JsonNode part) {
    if (part.path("in").isString()
        && part.get("schema") instanceof ObjectNode schema
        && schema.path("type").asString("").equals("string")
        && !schema.has("enum")
        && !schema.has("format")
        && !part.path("name").asString("").equals(Routes.MAY_BE_BLANK)) {
      schema.put("minLength", 1);
    }
    part.forEach(ApiDocument::refuseBlanks);
  }

  /** Without a format, generated clients keep a number in 32 bits. */
  private static void widenIntegers(JsonNode schema) {
    JsonNode type = schema.path("type");
    if (schema instanceof ObjectNode object
        && (type.isArray() ? type.get(0) : type).asString("").equals("integer")) {
      object.put("format", object.has("maximum") ? "int32" : "int64");
    }
    schema.forEach(ApiDocument::widenIntegers);
  }

  private void addSchemas(Kind kind) {
    String type = camel(kind.toString());
    schemas
        .withObjectProperty("Kind")
        .put("type", "string")
        .withArrayProperty("enum")
        .add(kind.toString());
    if (kind.inTenant()) {
      schemas
          .withObjectProperty("KindInTenant")
          .put("type", "string")
          .withArrayProperty("enum")
          .add(kind.toString());
    }
    Schema<?> schema = Schema.of(kind);
    schemas.set(type + "Fields", body(kind, schema.describe(Form.PUT)));
    schemas.set(
        type + "Patch",
        body(kind, schema.describe(Form.PATCH))
            .put(
                "description",
                "A JSON merge patch: null clears a field, unless there is a member clear."));

    ObjectNode saved = named(kind, schema.describe(Form.SAVED));
    // A generated Java client reads a missing list as an empty one, unless it may be null.
    for (JsonNode member : saved.get("properties")) {
      if (member.has("items") && !member.has("default")) {
        ((ObjectNode) member).putArray("type").add("array").add("null");
      }
    }
    require(saved, "revision", node().put("type", "integer"));
    addChoice("Resource", type, saved);
    schemas
        .withObject("/Resource/discriminator")
        .put("propertyName", "kind")
        .withObjectProperty("mapping")
        .put(kind.toString(), "#/components/schemas/" + type);

    for (Verb verb : Verb.values()) {
      ObjectNode operation =
          named(
              kind,
              switch (verb) {
                case PUT -> schema.describe(Form.PUT);
                case PATCH -> schema.describe(Form.PATCH);
                case DELETE -> node().put("type", "object");
              });
      require(operation, "op", word(verb.toString()));
      ObjectNode properties = addGuards(operation);
      if (Avoided.goesWith(verb, kind)) {
        properties.set(
            Avoided.MEMBER,
            Avoided.typeFor(kind)
                .describe()
                .apply(Form.ITEM)
                .put(
                    "description",
                    "Values that the change must not allocate, since a later one will name them: outside addresses, and for a port also ofports of its switch."));
      }
      if (verb == Verb.DELETE && kind.cascades()) {
        properties.putObject("cascade").put("type", "boolean");
      }
      addChoice("Operation", camel(verb.toString()) + type + "Operation", operation);
    }
  }

  /**
   * At a resource's own URL, the members that name it are optional, so a read can be written back.
   */
  private static ObjectNode body(Kind kind, ObjectNode fields) {
    addGuards(fields).setAll(named(kind, node()).withObjectProperty("properties"));
    return fields.put("additionalProperties", false);
  }

  /** Gives the schema's properties. */
  private static ObjectNode addGuards(ObjectNode schema) {
    ObjectNode properties = schema.withObjectProperty("properties");
    properties
        .putObject("if_revision")
        .put("type", "integer")
        .put("minimum", 0)
        .put("description", "The revision that the resource must have; 0 if it must not exist.");
    properties
        .putObject("revision")
        .put("type", "integer")
        .put("minimum", 0)
        .put(
            "description",
            "The revision that was read. If the resource has another by now, an operation that would alter or delete it gets a 412.");
    return properties;
  }

  private void addChoice(String union, String name, ObjectNode schema) {
    schemas.set(name, schema);
    schemas.withObjectProperty(union).withArrayProperty("oneOf").add(ref("schemas", name));
  }

  /** Adds the members that say which resource it is, and allows no unknown ones. */
  private static ObjectNode named(Kind kind, ObjectNode schema) {
    require(schema, "kind", word(kind.toString()));
    if (kind.inTenant()) {
      require(schema, "tenant", ref("schemas", "Name"));
    }
    require(schema, "name", ref("schemas", "Name"));
    return schema.put("additionalProperties", false);
  }

  /** Generators check an enum, where they ignore a const. */
  private static ObjectNode word(String only) {
    ObjectNode schema = node().put("type", "string");
    schema.putArray("enum").add(only);
    return schema;
  }

  private static void require(ObjectNode schema, String name, ObjectNode member) {
    schema.withObjectProperty("properties").set(name, member);
    schema.withArrayProperty("required").add(name);
  }

  private void addCalls(Kind kind) {
    String type = camel(kind.toString());
    String one = (kind == Kind.EXTERNAL_NETWORK ? "an " : "a ") + kind.toString().replace('_', ' ');
    ObjectNode collection = paths.putObject(Routes.collection(kind));
    ObjectNode item = paths.putObject(Routes.item(kind));
    if (kind.inTenant()) {
      takes(collection, List.of("tenant"));
      takes(item, List.of("tenant"));
    }
    takes(item, List.of("name"));

    ObjectNode page = node().put("type", "object").put("additionalProperties", false);
    require(page, "items", node().put("type", "array").set("items", ref("schemas", type)));
    page.withObjectProperty("properties").putObject("next").put("type", "string");
    require(page, "cursor", ref("schemas", "ListCursor"));
    schemas.set(type + "List", page);
    String summary = "List " + kind.plural().replace('_', ' ') + " by name";
    ObjectNode list =
        call(
            "list" + camel(kind.plural()),
            summary,
            kind.forOperators(),
            ok(ref("schemas", type + "List")));
    collection.set(
        "get",
        takes(
            takes(takes(list, List.of("limit", "after")), ListFilter.parameters(kind)),
            List.of("at")));

    ObjectNode get =
        call("get" + type, "Read " + one, kind.forOperators(), ok(ref("schemas", type)));
    item.set(
        "get",
        takes(get, kind == Kind.PORT ? List.of("portWait", "timeout", "at") : List.of("at")));

    item.set(
        "put",
        write(Verb.PUT, kind, "Create or replace " + one)
            .set("requestBody", json(ref("schemas", type + "Fields"))));
    item.set(
        "patch",
        write(Verb.PATCH, kind, "Merge a patch into " + one)
            .set("requestBody", json(ref("schemas", type + "Patch"))));
    ObjectNode delete = write(Verb.DELETE, kind, "Delete " + one);
    item.set("delete", kind.cascades() ? takes(delete, List.of("cascade")) : delete);
  }

  private static ObjectNode write(Verb verb, Kind kind, String summary) {
    boolean forOperators = kind.forOperators() || (kind == Kind.TENANT && verb == Verb.DELETE);
    String id = verb + camel(kind.toString());
    return takes(call(id, summary, forOperators, ref("responses", "Changed")), WRITE_PARAMETERS);
  }

  private static ObjectNode call(
      String id, String summary, boolean forOperators, ObjectNode success) {
    ObjectNode call = node().put("operationId", id).put("summary", summary);
    call.putArray("tags").add(forOperators ? "operators" : "tenants");
    call.putObject("responses").set("200", success).set("default", ref("responses", "Problem"));
    return call;
  }

  private static ObjectNode takes(ObjectNode pathOrCall, List<String> parameters) {
    parameters.forEach(
        name -> pathOrCall.withArrayProperty("parameters").add(ref("parameters", name)));
    return pathOrCall;
  }

  private static ObjectNode ok(ObjectNode schema) {
    return json(schema).put("description", "OK");
  }

  private static ObjectNode json(ObjectNode schema) {
    ObjectNode body = node();
    body.putObject("content").putObject("application/json").set("schema", schema);
    return body;
  }

  private static ObjectNode ref(String section, String name) {
    return node().put("$ref", "#/components/" + section + "/" + name);
  }

  private static ObjectNode node() {
    return Json.MAPPER.createObjectNode();
  }

  private static String camel(String words) {
    return Stream.of(words.split("_", -1))
        .map(word -> Character.toUpperCase(word.charAt(0)) + word.substring(1))
        .collect(Collectors.joining());
  }
}
