package dev.tern.config.parse;

import static dev.tern.config.field.Refusal.invalid;

import dev.tern.config.field.ClearLists;
import dev.tern.config.field.Field;
import dev.tern.config.field.Fields;
import dev.tern.config.field.Limits;
import dev.tern.config.field.Literals;
import dev.tern.config.field.Problem.Code;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.field.ValueType;
import dev.tern.config.schema.Avoided;
import dev.tern.config.schema.Operation;
import dev.tern.config.schema.Operation.Verb;
import dev.tern.config.schema.Schema;
import dev.tern.model.Kind;
import dev.tern.node.Json;
import dev.tern.node.Suggestions;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Turns request bodies into operations, checking all that needs no state. It runs on any thread,
 * outside the log, and throws {@link Refusal}.
 */
public final class OperationParser {
  private static final List<String> VERBS = Operation.VERBS.stream().map(Verb::toString).toList();
  private static final List<String> KINDS = Operation.KINDS.stream().map(Kind::toString).toList();

  private static final List<String> ENVELOPE =
      List.of("op", "kind", "tenant", "name", "if_revision", "cascade", "revision", Avoided.MEMBER);

  /** The members that say whether, or how far, an operation goes ahead. */
  public static final List<String> GUARDS = List.of("if_revision", "revision", "cascade");

  private OperationParser() {}

  private static void refuse(Refusal refusal) {
    throw refusal;
  }

  public static List<Operation> change(byte[] bytes) {
    return change(bytes, OperationParser::refuse);
  }

  /**
   * Reads {@code {"ops": [...]}}, with only one operation's tree in memory at a time.
   *
   * @param nullGuard is given the refusal of each guard that is null. If it returns, the guard is
   *     left out, as an earlier release saved such a request
   */
  public static List<Operation> change(byte[] bytes, Consumer<Refusal> nullGuard) {
    return JsonBody.read(
        bytes,
        body -> {
          if (!body.isExpectedStartObjectToken()) {
            throw ValueType.mismatch("an object such as {\"ops\": [...]}", body.tree());
          }
          List<Operation> ops = null;
          for (String name = body.nextName(); name != null; name = body.nextName()) {
            if (!name.equals("ops")) {
              Fields.parse(Json.MAPPER.createObjectNode().putNull(name), List.of(), List.of("ops"));
            }
            ops =
                body.nextToken() == JsonToken.START_ARRAY
                    ? operations(
                        () -> body.nextToken() == JsonToken.END_ARRAY ? null : body.tree(),
                        nullGuard)
                    : operations(body.tree());
          }
          return ops == null ? operations(MissingNode.getInstance()) : ops;
        });
  }

  /** Reads the list that is the value of {@code ops}. */
  public static List<Operation> operations(JsonNode list) {
    if (!list.isArray()) {
      throw ValueType.mismatch("a list of operations", list).in("ops");
    }
    Iterator<JsonNode> items = list.iterator();
    return operations(() -> items.hasNext() ? items.next() : null, OperationParser::refuse);
  }

  private static List<Operation> operations(
      Supplier<@Nullable JsonNode> next, Consumer<Refusal> nullGuard) {
    List<Operation> ops = new ArrayList<>();
    while (ops.size() <= Limits.OPERATIONS_PER_CHANGE) {
      JsonNode node;
      try {
        node = next.get();
      } catch (Refusal refusal) {
        throw refusal.at(ops.size(), null);
      }
      if (node == null && ops.isEmpty()) {
        throw invalid("a change needs at least one operation").in("ops");
      }
      if (node == null) {
        return ops;
      }
      ops.add(operation(ops.size(), node, nullGuard));
    }
    throw new Refusal(
            Code.TOO_LARGE,
            "the change has more operations than the limit, " + Limits.OPERATIONS_PER_CHANGE)
        .in("ops");
  }

  /**
   * Reads a one-operation change, whose URL names the resource.
   *
   * @param tenant null or empty for a switch or a tenant
   * @param body the fields, and perhaps {@code if_revision} or {@code cascade}
   */
  public static Operation single(
      Verb verb, Kind kind, @Nullable String tenant, String name, JsonNode body) {
    return single(verb, kind, tenant, name, body, OperationParser::refuse);
  }

  /** The same, with a {@code nullGuard} as for a {@link #change(byte[], Consumer) change}. */
  public static Operation single(
      Verb verb,
      Kind kind,
      @Nullable String tenant,
      String name,
      JsonNode body,
      Consumer<Refusal> nullGuard) {
    if (!(body instanceof ObjectNode object)) {
      throw ValueType.mismatch("an object", body);
    }
    fromUrl(object, "op", verb.toString());
    fromUrl(object, "kind", kind.toString());
    fromUrl(object, "name", name);
    if (tenant != null && kind.inTenant()) {
      fromUrl(object, "tenant", tenant);
    }
    return operation(0, object, nullGuard);
  }

  /**
   * Reads JSON within the limits on nesting and size, and with no member twice. An empty body gives
   * a missing node.
   */
  public static JsonNode read(byte[] body) {
    return JsonBody.read(body, JsonBody::tree);
  }

  private static void fromUrl(ObjectNode body, String field, String value) {
    JsonNode given = body.get(field);
    if (given != null
        && !(given.isString()
            && Literals.composed(given.stringValue()).equals(Literals.composed(value)))) {
      throw invalid("the body disagrees with the request, which says " + Suggestions.quote(value))
          .in(field);
    }
    body.put(field, value);
  }

  private static Operation operation(int index, JsonNode node, Consumer<Refusal> nullGuard) {
    ResourceName target = null;
    try {
      if (!node.isObject()) {
        throw ValueType.mismatch("an object", node);
      }
      Verb verb =
          required(
              node,
              "op",
              value -> Operation.VERBS.get(ValueType.indexIn(VERBS, ValueType.string(value))));
      target = target(node);
      List<Field<?>> members =
          verb == Verb.DELETE ? List.of() : Schema.of(target.kind()).fields.members();
      Fields fields =
          Fields.parse(ClearLists.spelledOut(node, members, ENVELOPE), members, ENVELOPE);
      for (Field<?> field : members) {
        if (field.required && (verb == Verb.PUT || fields.clears(field))) {
          fields.require(field);
        }
        if (field.patchOnly && verb != Verb.PATCH && fields.get(field) != null) {
          throw invalid("goes only in a patch").in(field);
        }
      }
      for (String guard : GUARDS) {
        if (node.path(guard).isNull()) {
          nullGuard.accept(
              invalid("is null; give a value, or leave it out").in(guard).at(index, target));
        }
      }
      boolean cascade = node.hasNonNull("cascade") && required(node, "cascade", ValueType::flag);
      if (cascade && (verb != Verb.DELETE || !target.kind().cascades())) {
        throw invalid("applies only to the delete of a tenant or a switch").in("cascade");
      }
      long ifRevision = revision(node, "if_revision");
      long readAt = revision(node, "revision");
      // Only what does not exist is at revision 0.
      ifRevision = ifRevision == Operation.ANY_REVISION && readAt == 0 ? 0 : ifRevision;
      readAt = ifRevision == Operation.ANY_REVISION ? Math.max(0, readAt) : 0;
      return new Operation(
          verb, target, ifRevision, readAt, cascade, fields, avoided(node, verb, target.kind()));
    } catch (Refusal refusal) {
      throw refusal.at(index, target);
    }
  }

  private static List<Integer> avoided(JsonNode node, Verb verb, Kind kind) {
    if (!node.has(Avoided.MEMBER)) {
      return List.of();
    }
    try {
      if (!Avoided.goesWith(verb, kind)) {
        throw invalid("goes only with a write of a port, a router or a floating IP");
      }
      return Avoided.typeFor(kind).parse().apply(node.get(Avoided.MEMBER));
    } catch (Refusal refusal) {
      throw refusal.in(Avoided.MEMBER);
    }
  }

  private static long revision(JsonNode node, String guard) {
    return node.hasNonNull(guard)
        ? required(node, guard, value -> ValueType.whole(value, 0, Long.MAX_VALUE))
        : Operation.ANY_REVISION;
  }

  private static ResourceName target(JsonNode node) {
    Kind kind =
        required(
            node,
            "kind",
            value -> Operation.KINDS.get(ValueType.indexIn(KINDS, ValueType.string(value))));
    String name = required(node, "name", ValueType.NAME.parse());
    if (kind.inTenant()) {
      return new ResourceName(kind, required(node, "tenant", ValueType.NAME.parse()), name);
    }
    if (node.hasNonNull("tenant")) {
      throw invalid("a " + kind + " belongs to no tenant").in("tenant");
    }
    return new ResourceName(kind, "", name);
  }

  private static <T> T required(JsonNode node, String field, Function<JsonNode, T> parse) {
    try {
      if (!node.hasNonNull(field)) {
        String hint = Suggestions.hint(field, node.propertyNames());
        throw invalid("is required" + hint.replace("did you mean", "did you misspell it as"));
      }
      return parse.apply(node.get(field));
    } catch (Refusal refusal) {
      throw refusal.in(field);
    }
  }
}
