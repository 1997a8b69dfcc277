package dev.tern.cli;

import dev.tern.client.RefusedException;
import dev.tern.client.TernClient;
import dev.tern.config.ResourceName;
import dev.tern.model.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Reads resources through the API, and works out which one a typed name means. */
record ResourceFinder(TernClient client) {
  private static final int PAGE = 1_000;

  /** The start of an operation. */
  static ObjectNode op(String verb, ResourceName target) {
    ObjectNode op =
        JsonNodeFactory.instance.objectNode().put("op", verb).put("kind", target.kind().toString());
    return (target.kind().inTenant() ? op.put("tenant", target.tenant()) : op)
        .put("name", target.name());
  }

  static ResourceName nameOf(JsonNode resource) {
    return new ResourceName(
        KindName.parse(resource.path("kind").asString("")),
        resource.path("tenant").asString(""),
        resource.path("name").asString(""));
  }

  JsonNode get(ResourceName name) {
    return get(name, "");
  }

  JsonNode get(ResourceName name, String query) {
    return client.get(KindName.path(name.kind(), name.tenant(), name.name()) + query);
  }

  List<JsonNode> list(Kind kind, String tenant) {
    return pages(KindName.path(kind, tenant) + "?");
  }

  /** All tenants' resources of a kind. Nothing if the token is a tenant's, or the release older. */
  Optional<List<JsonNode>> listEverywhere(Kind kind) {
    try {
      return Optional.of(pages("/v1/resources?kind=" + kind + "&"));
    } catch (RefusedException refused) {
      if (refused.status() == 403 || refused.status() == 404) {
        return Optional.empty();
      }
      throw refused;
    }
  }

  List<String> names(Kind kind) {
    return list(kind, "").stream().map(resource -> resource.path("name").asString()).toList();
  }

  List<JsonNode> portsOn(String switchName) {
    return client
        .get(KindName.path(Kind.SWITCH, "", switchName) + "/ports")
        .path("items")
        .valueStream()
        .toList();
  }

  /** Takes NAME or TENANT/NAME. A caller who can see just one tenant need not name it. */
  ResourceName resolve(Kind kind, String typed, @Nullable String tenant) {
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
      JsonNode page = client.get(query + "limit=" + PAGE + after);
      page.path("items").forEach(all::add);
      if (!page.hasNonNull("next")) {
        return all;
      }
      after = "&after=" + TernClient.escape(page.get("next").asString());
    }
  }
}
