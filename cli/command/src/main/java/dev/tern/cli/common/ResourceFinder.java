package dev.tern.cli.common;

import dev.tern.client.RefusedException;
import dev.tern.client.TernClient;
import dev.tern.config.field.ResourceName;
import dev.tern.model.Kind;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reads resources through the API, and works out which one a typed name means.
 *
 * @param at the group or time of which it reads, or null for now
 */
public record ResourceFinder(TernClient client, String filter, @Nullable String at) {
  private static final int PAGE = 1_000;

  public ResourceFinder(TernClient client) {
    this(client, "", null);
  }

  /** The start of an operation. */
  public static ObjectNode op(String verb, ResourceName target) {
    ObjectNode op =
        JsonNodeFactory.instance.objectNode().put("op", verb).put("kind", target.kind().toString());
    return (target.kind().inTenant() ? op.put("tenant", target.tenant()) : op)
        .put("name", target.name());
  }

  public static boolean is(String verb, JsonNode op) {
    return op.path("op").asString("").equalsIgnoreCase(verb);
  }

  public static ResourceName nameOf(JsonNode resource) {
    return new ResourceName(
        KindName.parse(resource.path("kind").asString("")),
        composed(resource.path("tenant")),
        composed(resource.path("name")));
  }

  /** As the cluster reads a name. */
  public static String composed(JsonNode name) {
    return composed(name.asString(""));
  }

  public static String composed(String name) {
    return Normalizer.normalize(name.strip(), Normalizer.Form.NFC);
  }

  /** The same for an argument. A blank one stays, to be refused, since "" may mean all. */
  public static String typed(String name) {
    return name.isBlank() ? name : composed(name);
  }

  public JsonNode get(ResourceName name) {
    return get(name, at == null ? "" : "?at=" + TernClient.escape(at));
  }

  public JsonNode get(ResourceName name, String query) {
    return client.get(KindName.path(name.kind(), name.tenant(), name.name()) + query);
  }

  /** Those of the named resources that exist. */
  public Map<ResourceName, JsonNode> saved(Collection<? extends JsonNode> named) {
    Map<String, List<ResourceName>> byList =
        named.stream()
            .map(ResourceFinder::nameOf)
            .collect(Collectors.groupingBy(name -> KindName.path(name.kind(), name.tenant())));
    Map<ResourceName, JsonNode> saved = new HashMap<>();
    Parallel.map(
            List.copyOf(byList.values()),
            names ->
                names.size() == 1
                    ? ifThere(() -> List.of(get(names.getFirst())))
                    : ifThere(() -> list(names.getFirst().kind(), names.getFirst().tenant())))
        .forEach(found -> found.forEach(resource -> saved.put(nameOf(resource), resource)));
    saved
        .keySet()
        .retainAll(byList.values().stream().flatMap(List::stream).collect(Collectors.toSet()));
    return saved;
  }

  /** What the read gives, or nothing if there is no such resource. */
  public static List<JsonNode> ifThere(Supplier<List<JsonNode>> read) {
    try {
      return read.get();
    } catch (RefusedException refused) {
      if (refused.missing()) {
        return List.of();
      }
      throw refused;
    }
  }

  /** The same, with lists that hold only what a query parameter selects. */
  public ResourceFinder where(String parameter, @Nullable String value) {
    return value == null
        ? this
        : new ResourceFinder(client, filter + parameter + "=" + TernClient.escape(value) + "&", at);
  }

  public ResourceFinder unfiltered() {
    return new ResourceFinder(client, "", at);
  }

  public List<JsonNode> list(Kind kind, String tenant) {
    return pages(KindName.path(kind, tenant) + "?");
  }

  /** All tenants' resources of a kind. Nothing if the token is a tenant's, or for the past. */
  public Optional<List<JsonNode>> listEverywhere(Kind kind) {
    if (at != null) {
      return Optional.empty();
    }
    try {
      return Optional.of(pages("/v1/resources?kind=" + kind + "&"));
    } catch (RefusedException refused) {
      if (refused.status() == 403) {
        return Optional.empty();
      }
      throw refused;
    }
  }

  public List<String> names(Kind kind) {
    return list(kind, "").stream().map(resource -> resource.path("name").asString()).toList();
  }

  public List<JsonNode> portsOn(String switchName) {
    return client
        .get(
            KindName.path(Kind.SWITCH, "", switchName)
                + "/ports"
                + (filter.isEmpty() ? "" : "?" + filter))
        .path("items")
        .valueStream()
        .toList();
  }

  public List<JsonNode> portsMigratingTo(String switchName) {
    return portsNaming("migrating_to", switchName);
  }

  /** Those that have left the switch, and whose packets it still passes on. */
  public List<JsonNode> portsRelayedBy(String switchName) {
    return portsNaming("migrated_from", switchName);
  }

  private List<JsonNode> portsNaming(String field, String switchName) {
    return where(field, switchName).listEverywhere(Kind.PORT).orElse(List.of());
  }

  /** Takes NAME or TENANT/NAME. A caller who can see just one tenant need not name it. */
  public ResourceName resolve(Kind kind, String typed, @Nullable String tenant) {
    int slash = typed.indexOf('/');
    if (typed.isEmpty() || slash == 0 || slash == typed.length() - 1) {
      throw new IllegalArgumentException("'" + typed + "' is not NAME or TENANT/NAME");
    }
    if (!kind.inTenant()) {
      return new ResourceName(kind, "", typed);
    }
    if (slash > 0) {
      return new ResourceName(kind, typed.substring(0, slash), typed.substring(slash + 1));
    }
    if (tenant != null) {
      return new ResourceName(kind, tenant, typed);
    }
    JsonNode visible = client.get("/v1/tenants?limit=2").path("items");
    if (visible.size() != 1) {
      throw new IllegalArgumentException(
          "which tenant's " + kind + "? Give TENANT/" + typed + ", or --tenant");
    }
    return new ResourceName(kind, visible.get(0).path("name").asString(), typed);
  }

  private List<JsonNode> pages(String query) {
    List<JsonNode> all = new ArrayList<>();
    String after = "";
    while (true) {
      JsonNode page = client.get(query + where("at", at).filter + "limit=" + PAGE + after);
      page.path("items").forEach(all::add);
      if (!page.hasNonNull("next")) {
        return all;
      }
      after = "&after=" + TernClient.escape(page.get("next").asString());
    }
  }
}
