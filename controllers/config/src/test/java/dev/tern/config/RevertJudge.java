package dev.tern.config;

import dev.tern.config.field.Problem;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Access;
import dev.tern.config.store.Catalog;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.node.Json;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What the manual promises of reverts. It knows only what an operator could have read after each
 * change, and nothing of how a revert is worked out.
 */
final class RevertJudge {
  private static final List<String> TERNS_OWN =
      List.of(
          "revision ofport migrating_to migrated_from earlier_sources gateway_switch down_members public6"
              .split(" "));
  private static final List<String> PLACEMENT =
      List.of("switch", "iface_id", "instance_id", "project_id");

  record Request(Catalog then, String tenant, boolean byTenant, boolean keepsPlacement) {}

  /** How an interface id was last seen. */
  private record Guest(JsonNode port, int tenant, int key, End end) {}

  private enum End {
    NONE,
    UNPLUGGED,
    DELETED_BY_TENANT,
    DELETED_BY_OPERATOR
  }

  /** The first case of each promise that was broken. */
  final Map<String, String> broken = new TreeMap<>();

  final Map<String, Integer> counts = new TreeMap<>();

  private final Map<String, Guest> guests = new HashMap<>();

  /** For each tenant that a revert made, the first of its line. */
  private final Map<Integer, Integer> origins = new HashMap<>();

  /** By the first of each line. */
  private final Map<Integer, JsonNode> lastTenants = new HashMap<>();

  private Catalog now;

  private static ObjectNode json(Catalog catalog, Resource resource) {
    return (ObjectNode) Json.MAPPER.readTree(catalog.view(Access.OPERATOR, resource).toJson());
  }

  private static Map<ResourceName, ObjectNode> shown(Catalog catalog, String name) {
    Map<ResourceName, ObjectNode> shown = new HashMap<>();
    catalog
        .resourcesOf(keyOf(catalog, name))
        .forEach(each -> shown.put(catalog.nameOf(each), json(catalog, each)));
    return shown;
  }

  private static int keyOf(Catalog catalog, String name) {
    Resource tenant = catalog.find(ResourceName.ofTenant(name));
    return tenant == null ? Resource.NO_KEY : tenant.key();
  }

  private int originOf(int tenant) {
    return origins.getOrDefault(tenant, tenant);
  }

  private void demand(boolean kept, String promise, Supplier<Object> seen) {
    if (!kept) {
      broken.computeIfAbsent(
          promise, _ -> "after group " + now.position().group() + ": " + seen.get());
    }
  }

  private void count(String what, boolean happened) {
    if (happened) {
      counts.merge(what, 1, Integer::sum);
    }
  }

  void saw(Catalog next, boolean byTenant) {
    now = next;
    End deleted = byTenant ? End.DELETED_BY_TENANT : End.DELETED_BY_OPERATOR;
    guests.replaceAll(
        (_, it) ->
            it.end != End.NONE
                ? it
                : new Guest(
                    it.port,
                    it.tenant,
                    it.key,
                    next.find(Kind.PORT, it.key) == null ? deleted : End.UNPLUGGED));
    for (Resource tenant : next.all(Resource.SYSTEM_TENANT, Kind.TENANT).toList()) {
      lastTenants.put(originOf(tenant.key()), json(next, tenant));
      for (Resource each : next.all(tenant.key(), Kind.PORT).toList()) {
        JsonNode port = json(next, each);
        guests.put(
            port.get("iface_id").asString(), new Guest(port, tenant.key(), each.key(), End.NONE));
      }
    }
  }

  void compare(Reverts.Planned whole, Reverts.Planned away) {
    boolean gone = away.refusal() != null && away.refusal().problem().status() == 410;
    count("gone", gone);
    demand(
        gone || whole.equals(away),
        "a member that was away answers as the others do, or 410",
        () -> away + " and not " + whole);
  }

  void refused(Request request, Problem problem, boolean afterItsDryRun) {
    count("refused", true);
    demand(!afterItsDryRun, "the dry run agrees", problem::detail);
    int present = keyOf(now, request.tenant);
    boolean stranger =
        present != Resource.NO_KEY
            && originOf(present) != originOf(keyOf(request.then, request.tenant));
    String other = request.tenant.equals("tenant0") ? "tenant1" : "tenant0";
    demand(
        stranger
            || problem.code() == Problem.Code.QUOTA
            || (problem.reason().contains(" passes from one tenant to another")
                && shown(now, other)
                    .toString()
                    .contains('"' + problem.reason().split(" ", 2)[0] + '"'))
            || problem.reason().matches(".* (is taken by (another tenant|.* " + other + "/.*))")
            || (problem.detail().matches(".*(external_network|physical segment).*")
                && haveOutsidesChanged(request.then)),
        "it is refused only as the manual says: " + problem.code() + " " + problem.field(),
        problem::detail);
  }

  private boolean haveOutsidesChanged(Catalog then) {
    return then.all(Resource.SYSTEM_TENANT, Kind.EXTERNAL_NETWORK)
        .anyMatch(old -> !old.equals(now.find(Kind.EXTERNAL_NETWORK, old.key())));
  }

  void retried(Set<ResourceName> first, Set<ResourceName> second) {
    demand(first.equals(second), "a retry names the same", () -> first + " and then " + second);
  }

  void saved(Request request, Catalog next, Set<ResourceName> named) {
    count("saved", true);
    count("named", !named.isEmpty());
    count("by a tenant", request.byTenant);
    int origin = originOf(keyOf(request.then, request.tenant));
    int present = keyOf(now, request.tenant);
    demand(
        present == Resource.NO_KEY || originOf(present) == origin,
        "another tenant of the name is left alone",
        () -> request.tenant);
    origins.put(keyOf(next, request.tenant), origin);
    Map<ResourceName, ObjectNode> then = shown(request.then, request.tenant);
    Map<ResourceName, ObjectNode> before = shown(now, request.tenant);
    Map<ResourceName, ObjectNode> after = shown(next, request.tenant);
    Set<ResourceName> names = new HashSet<>(then.keySet());
    names.addAll(before.keySet());
    for (ResourceName name : names) {
      JsonNode was = then.get(name);
      JsonNode had = before.get(name);
      JsonNode is = after.get(name);
      Supplier<Object> seen = () -> "was " + was + ", had " + had + ", is " + is + ", " + request;
      demand(
          named.contains(name) || restorable(was, request).equals(restorable(is, request)),
          "each difference is named: " + name.kind(),
          seen);
      if (name.kind() == Kind.PORT) {
        demand(
            had == null || !had.has("locked") || (is != null && keepsRestraints(had, is)),
            "a locked port is neither enabled nor deleted",
            seen);
        demand(
            had == null
                || !had.has("locked")
                || is == null
                || same(had, is, List.of("subnet", "security_groups")),
            "a locked port stays in its subnet and groups",
            seen);
        demand(
            named.contains(name) || was == null || !isLeftUnplugged(was, is, origin),
            "a guest that stays unplugged is named",
            seen);
        if (is != null) {
          judgeGuest(request, origin, had, is, seen);
        }
      } else if (name.kind() == Kind.TENANT) {
        demand(
            same(is, lastTenants.get(origin), List.of("quota", "share")),
            "a quota and a share stay",
            seen);
      } else if (name.kind() == Kind.NETWORK && request.byTenant && is != null) {
        demand(
            !is.has("external_network")
                || (had != null && same(is, had, List.of("external_network"))),
            "a tenant makes no provider network",
            seen);
      }
    }
    saw(next, request.byTenant);
  }

  private static JsonNode restorable(JsonNode resource, Request request) {
    if (resource == null) {
      return Json.MAPPER.nullNode();
    }
    ObjectNode rest = ((ObjectNode) resource).deepCopy().remove(TERNS_OWN);
    if (rest.has("external_network")) {
      rest.remove("mtu");
    }
    return request.keepsPlacement ? rest.remove(PLACEMENT) : rest;
  }

  private boolean isLeftUnplugged(JsonNode was, JsonNode is, int origin) {
    Guest guest = guests.get(was.get("iface_id").asString());
    return was.has("switch")
        && guest.port.has("switch")
        && guest.end.compareTo(End.UNPLUGGED) > 0
        && originOf(guest.tenant) == origin
        && same(was, guest.port, List.of("name"))
        && !is.has("switch");
  }

  private void judgeGuest(
      Request request, int origin, JsonNode had, JsonNode is, Supplier<Object> port) {
    Guest guest = guests.get(is.get("iface_id").asString());
    Supplier<Object> seen = () -> port.get() + ", " + guest;
    boolean own = guest != null && originOf(guest.tenant) == origin;
    if (own) {
      count("restrained guest returned", guest.end != End.NONE && guest.port.has("locked"));
      demand(keepsRestraints(guest.port, is), "a guest keeps its lock and limits", seen);
    }
    if (!is.has("switch")) {
      return;
    }
    demand(own || guest == null, "no guest is bound that was another tenant's last", seen);
    if (own && guest.port.has("switch")) {
      demand(
          same(guest.port, is, List.of("instance_id", "project_id")),
          "a guest gets no other instance's metadata",
          seen);
    }
    if (request.keepsPlacement && own) {
      demand(same(guest.port, is, PLACEMENT), "a guest is where it was last", seen);
    }
    demand(
        !request.byTenant
            || (had != null && same(had, is, PLACEMENT))
            || (own && guest.end == End.DELETED_BY_TENANT),
        "a tenant binds only what it deleted itself",
        seen);
  }

  private static boolean keepsRestraints(JsonNode earlier, JsonNode later) {
    boolean quarantined = earlier.has("locked") && !earlier.get("enabled").asBoolean();
    return (!earlier.has("locked") || later.has("locked"))
        && !(quarantined && later.get("enabled").asBoolean())
        && earlier.path("limits").properties().stream()
            .allMatch(
                limit ->
                    later.path("limits").path(limit.getKey()).asInt(Integer.MAX_VALUE)
                        <= limit.getValue().asInt());
  }

  private static boolean same(JsonNode one, JsonNode other, List<String> fields) {
    return fields.stream().allMatch(field -> one.path(field).equals(other.path(field)));
  }
}
