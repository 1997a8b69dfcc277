package dev.tern.client;

import static java.util.Map.entry;

import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * The fields by which a route's success is known. A gateway may answer 200 in the cluster's place,
 * with JSON of its own. Every release that can run beside this one must send these fields.
 */
public record Proof(List<String> fields) {
  /** For what is no route of the API, such as a node's health. */
  static final Proof NONE = new Proof(List.of());

  private static final String COLLECTION = "(tenants|switches|external-networks|tenants/*/*)";

  /** The first that matches counts. A star stands for one segment. */
  private static final List<Map.Entry<Pattern, Proof>> ROUTES =
      Stream.of(
              entry("GET (tenants/*/)?tokens", "items"),
              entry("POST (tenants/*/)?tokens", "id token"),
              entry("DELETE (tenants/*/)?tokens/*", "id"),
              entry("GET (resources|switches/*/ports|" + COLLECTION + ")", "items cursor"),
              entry("GET " + COLLECTION + "/*", "kind name"),
              entry("\\w+ (changes|" + COLLECTION + "(/*)?)[?].*dry_run=true", "resources dry_run"),
              entry("\\w+ (changes|" + COLLECTION + "(/*)?)", "group resources"),
              entry("GET tenants/*/ports/*/trace", "group installed trace"),
              entry("GET external-networks/*/addresses", "used held free items"),
              entry("GET datapaths", "items"),
              entry("GET switches/*/rules", "group rules"),
              entry("POST switches/*/forget", "forgotten"),
              entry("GET groups", "groups"),
              entry("GET groups/*", "group changes"),
              entry("GET events", "events cursor"),
              entry("GET audit", "items gaps"),
              entry("GET members", "name term members"),
              entry("PUT members", "members"),
              entry("POST members/*/trust-disk", "trusted"),
              entry("\\w+ nodes(/*(/drain)?)?", "map items"),
              entry("\\w+ rollout(/*)?", "state summary"),
              entry("GET status", "node nodes lagging_switches"),
              entry("GET status/switches", "names"),
              entry("GET status/switches/*", "name count changes"),
              entry("GET status/timing", "seconds"))
          .map(route -> entry(pattern(route.getKey()), of(route.getValue())))
          .toList();

  /** The path may have a query. */
  public static Proof of(String method, String path) {
    String request = method + " " + path;
    return ROUTES.stream()
        .filter(route -> route.getKey().matcher(request).matches())
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(NONE);
  }

  private static Proof of(String fields) {
    return new Proof(List.of(fields.split(" ")));
  }

  private static Pattern pattern(String route) {
    return Pattern.compile(route.replace("/*", "/[^/?]+").replace(" ", " /v1/") + "([?&].*)?");
  }

  boolean isIn(JsonNode answer) {
    return answer.isObject() && fields.stream().allMatch(answer::hasNonNull);
  }
}
