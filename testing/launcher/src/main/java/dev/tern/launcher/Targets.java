package dev.tern.launcher;

import dev.tern.client.TernClient;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** Chooses nodes by words: a name, {@code leader}, {@code follower}, or a role with a count. */
public record Targets(LocalCluster cluster, RandomGenerator random) {
  public List<Node> select(List<String> targets) {
    return targets.stream().flatMap(target -> select(target).stream()).distinct().toList();
  }

  public List<Node> select(String... targets) {
    return select(List.of(targets));
  }

  private List<Node> select(String target) {
    String[] parts = target.split(":", 2);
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
