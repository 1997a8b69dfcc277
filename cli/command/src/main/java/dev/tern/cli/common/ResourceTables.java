package dev.tern.cli.common;

import dev.tern.config.schema.Schema;
import dev.tern.model.Kind;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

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

  public static String cell(String field, JsonNode value) {
    boolean labels = field.equals("labels");
    String text;
    if (value.isArray()) {
      text = value.valueStream().map(item -> cell(field, item)).collect(Collectors.joining(", "));
    } else if (!labels && value.has("direction")) {
      text = rule(value);
    } else if (!labels && value.has("nexthop")) {
      text = value.path("destination").asString() + " via " + value.get("nexthop").asString();
    } else if (!labels && value.has("target_port")) {
      text =
          "%s/%s to %s"
              .formatted(
                  value.path("protocol").asString(), value.get("port"), value.get("target_port"));
    } else if (value.isObject()) {
      text =
          value
              .propertyStream()
              .map(member -> member.getKey() + "=" + cell("", member.getValue()))
              .collect(Collectors.joining(" "));
    } else {
      text = value.asString("");
    }
    return text.isEmpty() ? "-" : text;
  }

  private static String rule(JsonNode rule) {
    String direction = rule.get("direction").asString();
    String ports =
        !rule.has("port_min")
            ? ""
            : rule.get("port_min").equals(rule.path("port_max"))
                ? "/" + rule.get("port_min")
                : "/" + rule.get("port_min") + "-" + rule.path("port_max");
    String remote = rule.path("remote_cidr").asString(rule.path("remote_group").asString(""));
    return direction
        + " "
        + rule.path("protocol").asString("all")
        + ports
        + (rule.has("icmp_type") ? " type " + rule.get("icmp_type") : "")
        + (rule.has("icmp_code") ? " code " + rule.get("icmp_code") : "")
        + (remote.isEmpty() ? "" : (direction.equals("ingress") ? " from " : " to ") + remote);
  }
}
