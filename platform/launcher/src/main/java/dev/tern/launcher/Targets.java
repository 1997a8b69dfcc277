package dev.tern.launcher;

import dev.tern.client.TernClient;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/**
 * Chooses nodes by words: a name, {@code leader}, {@code follower}, a role with a count, a zone, or
 * a shard.
 */
public record Targets(LocalCluster cluster, RandomGenerator random) {
  private static final Pattern SHARD = Pattern.compile("(logical|chassis)-shard-([0-9]{1,9})");

  public List<Node> select(List<String> targets) {
    return targets.stream().flatMap(target -> select(target).stream()).distinct().toList();
  }

  public List<Node> select(String... targets) {
    return select(List.of(targets));
  }

  private List<Node> select(String target) {
    String[] parts = target.split(":", 2);
    if (parts[0].startsWith("zone-") || parts[0].equals("leader-zone")) {
      return zone(parts);
    }
    Matcher shard = SHARD.matcher(target);
    if (shard.matches()) {
      return replicas(shard.group(1), Integer.parseInt(shard.group(2)));
    }
    List<Node> among =
        switch (parts[0]) {
          case "all" -> cluster.nodes();
          case "controllers" -> cluster.controllers();
          case "leader" -> List.of(leader());
          case "follower" -> followers();
          case "input" -> cluster.nodes(Role.INPUT);
          case "logical" -> cluster.nodes(Role.LOGICAL);
          case "chassis" -> cluster.nodes(Role.CHASSIS);
          case "switch" -> cluster.nodes(Role.SWITCH);
          default -> List.of(cluster.node(target));
        };
    boolean plural = parts[0].equals("all") || parts[0].equals("controllers");
    String count = parts.length == 2 ? parts[1] : plural ? "all" : "1";
    if (count.equals("all")) {
      return among;
    }
    if (!count.matches("[0-9]{1,9}") || Integer.parseInt(count) > among.size()) {
      throw new IllegalArgumentException(
          "'%s' needs a count of 'all' or at most %d".formatted(target, among.size()));
    }
    var shuffled = new ArrayList<>(among);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, Integer.parseInt(count));
  }

  private List<Node> zone(String[] parts) {
    int zones = cluster.spec().zones();
    if (zones == 0) {
      throw new IllegalArgumentException(
          "the cluster has no zones; 'tern up --zones 3' makes some");
    }
    if (parts.length == 2 && !parts[1].equals("controllers")) {
      throw new IllegalArgumentException("only ':controllers' can follow " + parts[0]);
    }
    String zone = parts[0].equals("leader-zone") ? leader().zone() : parts[0];
    List<Node> inside =
        cluster.nodes().stream().filter(node -> Objects.equals(node.zone(), zone)).toList();
    if (inside.isEmpty()) {
      throw new IllegalArgumentException(
          "no node is in %s; the zones are zone-0 to zone-%d".formatted(zone, zones - 1));
    }
    return inside.stream().filter(node -> parts.length == 1 || node.isController()).toList();
  }

  private List<Node> replicas(String role, int shard) {
    List<JsonNode> shards;
    try (var client = new TernClient(cluster.access())) {
      shards =
          client
              .get("/v1/status")
              .path("shards")
              .valueStream()
              .filter(it -> it.path("role").asString().equals(role))
              .toList();
    }
    if (shard >= shards.size()) {
      throw new IllegalArgumentException(
          "the %s shards go from 0 to %d".formatted(role, shards.size() - 1));
    }
    return shards.get(shard).findValuesAsString("node").stream().map(cluster::node).toList();
  }

  public Node leader() {
    try (var client = new TernClient(cluster.access())) {
      var name = new AtomicReference<>("");
      BooleanSupplier elected =
          () -> {
            name.set(client.get("/v1/status").path("leader").asString(""));
            return !"".equals(name.get());
          };
      if (!Waiting.until(TernClient.DEFAULT_PATIENCE, elected)) {
        throw new IllegalStateException("the input controllers have no leader");
      }
      return cluster.node(Objects.requireNonNull(name.get()));
    }
  }

  private List<Node> followers() {
    String leader = leader().name();
    return cluster.nodes(Role.INPUT).stream().filter(node -> !node.name().equals(leader)).toList();
  }
}
