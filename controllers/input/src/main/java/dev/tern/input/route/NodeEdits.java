package dev.tern.input.route;

import dev.tern.input.http.ApiException;
import dev.tern.node.ClusterFile;
import dev.tern.node.Member;
import dev.tern.node.Suggestions;
import dev.tern.node.map.Attendance;
import dev.tern.node.map.Layer;
import dev.tern.node.map.ShardMap;
import dev.tern.node.map.ShardMap.Node;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * What an operator may do to a map. Each edit gives the new one, or throws an {@link ApiException}.
 */
record NodeEdits(ShardMap map, ClusterFile file, List<Member> inputs) {
  private static final int MOST_NODES = 1000;

  /** A certificate holds no longer name. */
  private static final int LONGEST_WORD = 64;

  static Node parse(String name, JsonNode body) {
    String role = body.path("role").stringValue("").strip();
    String host = body.path("host").stringValue("").strip();
    Layer layer =
        Stream.of(Layer.values())
            .filter(it -> it.name().equalsIgnoreCase(role))
            .findAny()
            .orElseThrow(() -> new ApiException(400, "role must be logical or chassis"));
    require(
        Set.of("role", "host", "port", "zone").containsAll(body.propertyNames()),
        400,
        "a node has only a role, a host, a port and a zone");
    require(
        host.matches("[A-Za-z0-9._:-]{1,254}") && isHost(host),
        400,
        "host must be a name or an address, with no port");
    require(body.path("port").isInt(), 400, "port must be a number");
    require(!body.hasNonNull("zone") || body.get("zone").isString(), 400, "zone must be a name");
    String zone = body.hasNonNull("zone") ? body.get("zone").asString().strip() : null;
    require(
        name.length() <= LONGEST_WORD && (zone == null || zone.length() <= LONGEST_WORD),
        400,
        "a name or a zone has at most " + LONGEST_WORD + " characters");
    return new Node(new Member(name, host, body.get("port").asInt(), zone), layer, false, false);
  }

  /** The status must be able to ask it. */
  private static boolean isHost(String host) {
    try {
      return new URI("http", null, host, 1, "/", null, null).getHost() != null;
    } catch (URISyntaxException _) {
      return false;
    }
  }

  private static void require(boolean condition, int status, String otherwise) {
    if (!condition) {
      throw new ApiException(status, otherwise);
    }
  }

  /** A node that is there already stops draining, and keeps its zone unless it is given another. */
  ShardMap add(Node wanted) {
    Node old = map.node(wanted.name()).orElse(null);
    if (old == null) {
      require(
          map.nodes().size() < MOST_NODES, 409, "a cluster has at most " + MOST_NODES + " nodes");
    } else {
      require(
          old.standsLike(wanted),
          409,
          old.name() + " is " + old.whereabouts() + "; remove it first, or choose another name");
      String zone = wanted.member().zone();
      if (zone == null || zone.equals(old.member().zoneOrHost())) {
        return map.with(old.draining(false));
      }
    }
    ShardMap next = map.with(wanted);
    try {
      file.with(inputs, next.members(Layer.LOGICAL), next.members(Layer.CHASSIS))
          .requireDistinctPorts();
    } catch (IllegalArgumentException e) {
      throw new ApiException(400, String.valueOf(e.getMessage()));
    }
    return next;
  }

  /** Unless the node is lost, it needs an heir that is heard. */
  ShardMap drain(String name, Function<String, Attendance> seen) {
    boolean lost = seen.apply(name).lost();
    Node node = named(name);
    ShardMap next = map.with(node.draining(true));
    require(
        next.nodes(node.layer()).stream()
            .anyMatch(it -> !it.draining() && (lost || seen.apply(it.name()).heard())),
        409,
        "no other " + node.layer() + " controller could take its shards; start or add one first");
    return next;
  }

  /** A name that is not there is no error, so that a call can be repeated. */
  ShardMap remove(String name) {
    require(
        Stream.of(Layer.values()).allMatch(layer -> map.wanted(layer, name).isEmpty()),
        409,
        name + " still has shards; drain it first");
    return map.node(name).isEmpty()
        ? map
        : drain(name, _ -> Attendance.silentFor(Attendance.LOST_NANOS)).without(name);
  }

  private Node named(String name) {
    List<String> names = map.nodes().stream().map(Node::name).toList();
    return map.node(name)
        .orElseThrow(
            () ->
                new ApiException(
                    404,
                    "no logical or chassis controller is named "
                        + Suggestions.quote(name)
                        + Suggestions.choices(name, names)));
  }
}
