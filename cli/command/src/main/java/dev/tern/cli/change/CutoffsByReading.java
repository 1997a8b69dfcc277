package dev.tern.cli.change;

import dev.tern.cli.common.ResourceFinder;
import dev.tern.client.TernClient;
import dev.tern.config.field.ResourceName;
import dev.tern.model.Kind;
import dev.tern.node.Json;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.MissingNode;

/**
 * Stands in for {@code spare_running} at an input controller of 0.3.0, by comparing a dry run with
 * the saved ports. It misses a port that comes up after it was read.
 */
final class CutoffsByReading {
  private static final List<String> BINDING = List.of("switch", "ip", "mac", "iface_id");

  private final ResourceFinder finder;

  /** What the change leaves of each port that it touches; nothing, if it deletes or moves it. */
  private final Map<ResourceName, JsonNode> after = new LinkedHashMap<>();

  private CutoffsByReading(TernClient api) {
    finder = new ResourceFinder(api);
  }

  /** In the form of the API's {@code cuts_off}, for operations whose dry run has passed. */
  static JsonNode of(TernClient api, List<?> ops, JsonNode dryRun) {
    var reading = new CutoffsByReading(api);
    Json.MAPPER
        .<JsonNode>valueToTree(ops)
        .valueStream()
        .filter(op -> ResourceFinder.is("delete", op))
        .forEach(reading::deleted);
    reading.written(dryRun.path("resources").valueStream().toList());
    return reading.cutoffs();
  }

  private void deleted(JsonNode op) {
    ResourceName name = ResourceFinder.nameOf(op);
    if (name.kind() == Kind.PORT) {
      after.put(name, MissingNode.getInstance());
    } else if (op.path("cascade").asBoolean(false)) {
      lose(name);
    }
  }

  private void written(List<JsonNode> resources) {
    List<JsonNode> subnets = ofKind(Kind.SUBNET, resources);
    Map<ResourceName, JsonNode> saved = finder.saved(subnets);
    for (JsonNode subnet : subnets) {
      ResourceName name = ResourceFinder.nameOf(subnet);
      if (!saved.getOrDefault(name, subnet).path("cidr").equals(subnet.path("cidr"))) {
        lose(name);
      }
    }
    ofKind(Kind.PORT, resources).forEach(port -> after.put(ResourceFinder.nameOf(port), port));
  }

  private static List<JsonNode> ofKind(Kind kind, List<JsonNode> resources) {
    return resources.stream().filter(each -> ResourceFinder.nameOf(each).kind() == kind).toList();
  }

  private void lose(ResourceName holder) {
    ResourceFinder.ifThere(() -> portsOf(holder))
        .forEach(port -> after.put(ResourceFinder.nameOf(port), MissingNode.getInstance()));
  }

  private List<JsonNode> portsOf(ResourceName holder) {
    return switch (holder.kind()) {
      case SWITCH -> finder.portsOn(holder.name());
      case TENANT -> finder.list(Kind.PORT, holder.name());
      case SUBNET ->
          finder.list(Kind.PORT, holder.tenant()).stream()
              .filter(port -> port.path("subnet").asString("").equals(holder.name()))
              .toList();
      default -> List.of();
    };
  }

  private JsonNode cutoffs() {
    Map<ResourceName, JsonNode> saved =
        finder.saved(after.keySet().stream().map(name -> ResourceFinder.op("put", name)).toList());
    ArrayNode cut = Json.MAPPER.createArrayNode();
    after.forEach(
        (name, port) -> {
          JsonNode was = saved.getOrDefault(name, MissingNode.getInstance());
          if (was.path("up").asBoolean(false)
              && BINDING.stream().anyMatch(field -> !was.path(field).equals(port.path(field)))) {
            cut.addObject()
                .put("tenant", name.tenant())
                .put("name", name.name())
                .put("reason", "it would be deleted, moved, or given another address or interface");
          }
        });
    return cut;
  }
}
