package dev.tern.input.http;

import dev.tern.config.field.Literals;
import dev.tern.model.Kind;
import dev.tern.node.http.Request;
import dev.tern.node.http.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * The table of authenticated calls, filled at start. A route is written as {@code "GET
 * /v1/groups/{n}?wait&timeout"}, with every query parameter that it takes; any other is refused, so
 * a misspelt {@code dry_run} never applies a change. Each route belongs in {@code openapi.json}.
 */
public final class Routes {
  /**
   * Every name comes after the empty one. Any other parameter that is blank is refused, since an
   * unset variable must not stand for a default.
   */
  public static final String MAY_BE_BLANK = "after";

  /** These need no value, if they have no equals sign either. */
  private static final Set<String> FLAGS =
      Set.of("cascade", "dry_run", "keep_placement", "resources", "spare_enabled", "spare_running");

  private static final Set<String> FOR_COMPUTE =
      Set.of(
          "GET /v1/events",
          "GET /v1/resources",
          "GET /v1/tenants/{tenant}/ports",
          "GET /v1/tenants/{tenant}/ports/{name}",
          "GET /v1/switches/{name}/ports",
          "PATCH /v1/tenants/{tenant}/ports/{name}",
          "POST /v1/changes");

  /** Answers a call without blocking. What it throws or fails with becomes a problem document. */
  public interface Handler {
    CompletableFuture<Response> answer(Call call);
  }

  /** How a member makes sure that a token was not revoked while it lagged. */
  public enum Check {
    /** It catches up first. This is the rule. */
    BARRIER,
    /** It goes by what it has applied, since a change is checked again in the log. */
    OWN_STATE,
    /** It catches up if it can, since the status must work with no majority. */
    OWN_VIEW,
    /** It cannot catch up, and so takes only the token that nobody can revoke. */
    CLUSTER_TOKEN
  }

  /**
   * One call of the API.
   *
   * @param forCompute whether a compute service may call it. The state machine judges what it
   *     writes
   */
  public record Route(
      String method,
      String path,
      List<String> segments,
      List<String> parameters,
      boolean forTenants,
      boolean forCompute,
      Handler handler) {
    /** Whether it writes resources. */
    public boolean isChange() {
      return parameters.contains("dry_run");
    }

    /** What a call must pass before its handler is called. */
    public Check check() {
      if (path().endsWith("/trust-disk")) {
        return Check.CLUSTER_TOKEN;
      }
      if (method.equals("GET")) {
        return path().startsWith("/v1/status") || path().equals("/v1/members")
            ? Check.OWN_VIEW
            : Check.BARRIER;
      }
      return isChange() ? Check.OWN_STATE : Check.BARRIER;
    }

    private boolean matches(List<String> path) {
      if (path.size() != segments.size()) {
        return false;
      }
      for (int i = 0; i < path.size(); i++) {
        if (!segments.get(i).startsWith("{") && !segments.get(i).equals(path.get(i))) {
          return false;
        }
      }
      return true;
    }

    private Map<String, String> variables(List<String> path) {
      Map<String, String> values = new HashMap<>();
      for (int i = 0; i < path.size(); i++) {
        String segment = segments.get(i);
        if (segment.startsWith("{")) {
          String name = segment.substring(1, segment.length() - 1);
          if (path.get(i).isBlank()) {
            throw Call.invalid(name, "a name", path.get(i));
          }
          values.put(name, Literals.composed(path.get(i)));
        }
      }
      return values;
    }
  }

  public record Match(Route route, Map<String, String> variables) {}

  private final List<Route> routes = new ArrayList<>();

  public void forOperators(String route, Handler handler) {
    add(route, false, handler);
  }

  /** Adds a route for tenants and operators. The handler must keep a tenant to what it owns. */
  public void forTenants(String route, Handler handler) {
    add(route, true, handler);
  }

  public void add(String route, boolean forTenants, Handler handler) {
    List<String> parts = List.of(route.split("[ ?&]", -1));
    routes.add(
        new Route(
            parts.get(0),
            parts.get(1),
            segments(parts.get(1)),
            parts.subList(2, parts.size()),
            forTenants,
            FOR_COMPUTE.contains(parts.get(0) + " " + parts.get(1)),
            handler));
  }

  public List<Route> all() {
    return List.copyOf(routes);
  }

  /** Finds the request's route, or throws a 404, a 405, or a 400 for an unknown parameter. */
  public Match match(Request request) {
    List<String> path = segments(request.path());
    String method = request.reads() ? "GET" : request.method();
    var methods = new TreeSet<String>();
    for (Route route : routes) {
      if (route.matches(path)) {
        if (route.method.equals(method)) {
          checkParameters(route, request);
          checkConditions(route, request);
          return new Match(route, route.variables(path));
        }
        methods.add(route.method.equals("GET") ? "GET, HEAD" : route.method);
      }
    }
    if (methods.isEmpty()) {
      throw new ApiException(
          404, "there is nothing at " + request.path() + "; /v1/openapi.json lists the calls");
    }
    throw new ApiException(Response.notAllowed(request.path(), String.join(", ", methods)));
  }

  /**
   * The server applies a read's conditions. A write obeys them only if its route takes {@code
   * if_revision}, and no resource has a date.
   */
  private static void checkConditions(Route route, Request request) {
    if (request.reads()) {
      return;
    }
    if (request.conditions().any() && !route.parameters.contains("if_revision")) {
      throw new ApiException(
          400,
          "If-Match and If-None-Match apply only to one resource at its own URL; in a list of"
              + " operations, use if_revision");
    }
    if (request.conditions().ifMatch() == null && request.header("If-Unmodified-Since") != null) {
      throw new ApiException(400, "If-Unmodified-Since is not supported; use If-Match");
    }
  }

  private static void checkParameters(Route route, Request request) {
    for (Map.Entry<String, List<String>> given : request.query().entrySet()) {
      String name = given.getKey();
      if (!route.parameters.contains(name)) {
        String known = route.parameters.isEmpty() ? "none" : String.join(", ", route.parameters);
        throw Call.invalid("query", "a parameter that this call takes (" + known + ")", name);
      }
      boolean blank =
          given.getValue().isEmpty()
              ? !FLAGS.contains(name)
              : given.getValue().stream().anyMatch(String::isBlank);
      if (blank && !name.equals(MAY_BE_BLANK)) {
        throw Call.invalid(name, "a value", "");
      }
      if (!name.equals("label") && Set.copyOf(given.getValue()).size() > 1) {
        throw Call.invalid(name, "one value", String.join(", ", given.getValue()));
      }
    }
  }

  private static List<String> segments(String path) {
    int end = path.length() - (path.endsWith("/") ? 1 : 0);
    return List.of(path.substring(1, end).split("/", -1));
  }

  public static String collection(Kind kind) {
    return (kind.inTenant() ? "/v1/tenants/{tenant}/" : "/v1/") + kind.collection();
  }

  public static String item(Kind kind) {
    return collection(kind) + "/{name}";
  }
}
