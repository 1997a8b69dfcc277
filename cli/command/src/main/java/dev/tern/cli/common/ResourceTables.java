package dev.tern.cli.common;

import dev.tern.config.schema.ExternalNetworkSchema;
import dev.tern.config.schema.Schema;
import dev.tern.model.Kind;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Resources as text for people. */
public final class ResourceTables {
  private ResourceTables() {}

  /** One table for each kind that is present. */
  public static void print(PrintWriter out, List<JsonNode> resources) {
    boolean first = true;
    for (Kind kind : Kind.values()) {
      List<JsonNode> rows =
          resources.stream()
              .filter(resource -> resource.path("kind").asString().equals(kind.toString()))
              .toList();
      if (!rows.isEmpty()) {
        out.print(first ? "" : System.lineSeparator());
        table(kind, rows).print(out);
        first = false;
      }
    }
  }

  /** The values that Tern may have chosen, which the caller needs next. */
  public static String allocated(JsonNode resource) {
    return KindName.find(resource.path("kind").asString("")).stream()
        .flatMap(kind -> Schema.of(kind).echoed().stream())
        .filter(resource::has)
        .map(field -> field + "=" + resource.get(field).asString())
        .collect(Collectors.joining(" "));
  }

  private static TextTable table(Kind kind, List<JsonNode> rows) {
    List<String> columns =
        Stream.concat(Stream.of("tenant", "name"), Schema.of(kind).columns().stream())
            .filter(field -> rows.stream().anyMatch(row -> row.has(field)))
            .toList();
    TextTable table =
        new TextTable(
            columns.stream()
                .map(
                    field ->
                        (field.equals("name") ? kind.toString() : field).toUpperCase(Locale.ROOT))
                .toArray(String[]::new));
    rows.forEach(
        row -> table.row(columns.stream().map(field -> cell(field, row.path(field))).toArray()));
    return table;
  }

  /** Whether the field's lack of a value stands for everyone, and so is no empty list. */
  public static boolean meansAll(String field, JsonNode value) {
    return field.equals(ExternalNetworkSchema.TENANTS.name())
        && (value.isMissingNode() || value.isNull());
  }

  public static String cell(String field, JsonNode value) {
    String text;
    if (value.isArray()) {
      text = value.valueStream().map(item -> cell(field, item)).collect(Collectors.joining(", "));
    } else if (value instanceof ObjectNode object) {
      ObjectNode rest = object.deepCopy();
      String brief = field.equals("labels") ? "" : takeShortForm(rest);
      text =
          Stream.concat(
                  Stream.of(brief).filter(words -> !words.isEmpty()),
                  rest.propertyStream()
                      .map(member -> member.getKey() + "=" + cell("", member.getValue())))
              .collect(Collectors.joining(" "));
    } else {
      text = meansAll(field, value) ? "(all)" : value.asString("");
    }
    return text.isEmpty() ? "-" : text;
  }

  /** Removes the members that it puts into words, so that no other can go unprinted. */
  private static String takeShortForm(ObjectNode object) {
    if (object.has("direction")) {
      return takeRule(object);
    }
    if (object.has("nexthop")) {
      return take(object, "", "destination") + take(object, " via ", "nexthop");
    }
    return object.has("target_port")
        ? take(object, "", "protocol")
            + take(object, "/", "port")
            + take(object, " to ", "target_port")
        : "";
  }

  private static String takeRule(ObjectNode rule) {
    String towards = rule.get("direction").asString().equals("ingress") ? " from " : " to ";
    if (rule.path("port_min").equals(rule.path("port_max"))) {
      rule.remove("port_max");
    }
    return take(rule, "", "direction")
        + take(rule, " ", "family")
        + (rule.has("protocol") ? take(rule, " ", "protocol") : " all")
        + take(rule, "/", "port_min")
        + take(rule, "-", "port_max")
        + take(rule, " type ", "icmp_type")
        + take(rule, " code ", "icmp_code")
        + take(rule, towards, "remote_cidr")
        + take(rule, towards, "remote_group");
  }

  private static String take(ObjectNode object, String before, String member) {
    return object.has(member) ? before + object.remove(member).asString() : "";
  }
}
