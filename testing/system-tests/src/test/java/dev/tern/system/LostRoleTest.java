package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tern.client.TernClient;
import dev.tern.launcher.Namespaces;
import dev.tern.launcher.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * One controller loses one role and keeps its other links, while a third of the switches are full,
 * a third have restarted, and a third are new. Each third has a switch in every shard.
 */
class LostRoleTest {
  private static final Duration PROMISED = Duration.ofSeconds(10);
  private static final int THIRD = 3;

  private enum Way {
    OUT,
    IN,
    BOTH
  }

  @TempDir Path dir;
  private TestCluster cluster;
  private int round;

  @BeforeEach
  void start() {
    assumeTrue(Namespaces.permitted(), "cuts need root");
    cluster = TestCluster.start(dir, 3 * THIRD, "--partitionable", "--chassis=3");
    cluster
        .client()
        .changeAndWait(
            List.of(
                Ledger.create("t"),
                Map.of("op", "put", "kind", "network", "tenant", "t", "name", "n"),
                Map.of(
                    "op",
                    "put",
                    "kind",
                    "subnet",
                    "tenant",
                    "t",
                    "name",
                    "s",
                    "network",
                    "n",
                    "cidr",
                    "10.0.0.0/16")));
  }

  @AfterEach
  void stop() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void aChassisControllerLosesTheInputLayer() throws IOException {
    lose("chassis-0", "input", Way.BOTH);
  }

  @OnRequest
  @Test
  void anyControllerLosesAnyRoleInAnyDirection() throws IOException {
    for (String node : List.of("input-0", "logical-0", "chassis-0")) {
      for (String role : List.of("input", "logical", "chassis", "switch")) {
        for (Way way : Way.values()) {
          lose(node, role, way);
        }
      }
    }
  }

  private void lose(String name, String role, Way way) throws IOException {
    List<Node> node = cluster.select(name);
    List<Node> lost = new ArrayList<>(cluster.select(role + ":all"));
    lost.removeAll(node);
    List<Node> switches = cluster.select("switch:all");
    List<Map<String, Object>> ops = new ArrayList<>();
    List<Map<String, Object>> deletes = new ArrayList<>();
    for (Node each : switches.subList(2 * THIRD, 3 * THIRD)) {
      JsonNode saved = cluster.client().get("/v1/switches/" + each.name());
      deletes.add(Map.of("op", "delete", "kind", "switch", "name", each.name(), "cascade", true));
      ops.add(
          Map.of(
              "op",
              "put",
              "kind",
              "switch",
              "name",
              each.name(),
              "address",
              saved.get("address"),
              "datapath_id",
              saved.get("datapath_id"),
              "tunnel_ip",
              saved.get("tunnel_ip")));
    }
    cluster.client().changeAndWait(deletes);
    String port = "p" + ++round + "-";
    for (Node each : switches) {
      ops.add(
          Map.of(
              "op",
              "put",
              "kind",
              "port",
              "tenant",
              "t",
              "name",
              port + each.name(),
              "subnet",
              "s",
              "switch",
              each.name()));
    }

    if (way != Way.IN) {
      cluster.chaos().cutOneWay(node, lost);
    }
    if (way != Way.OUT) {
      cluster.chaos().cutOneWay(lost, node);
    }
    cluster.chaos().restart(switches.subList(THIRD, 3 * THIRD));
    try (var client = new TernClient(cluster.local().access().only(1), PROMISED)) {
      long sent = System.nanoTime();
      JsonNode answer = client.changeAndWait(ops);
      Duration took = Duration.ofNanos(System.nanoTime() - sent);
      String story = "%s without %s, %s".formatted(name, role, way);
      System.out.println(story + ": " + took.toMillis() + " ms");
      assertThat(answer.path("installed").asBoolean()).as(story).isTrue();
      assertThat(took).as(story).isLessThan(PROMISED);
      for (JsonNode saved : answer.path("resources")) {
        if (saved.has("mac")) {
          Path log = cluster.local().switchLogs().get(saved.get("switch").asString());
          String text = Files.readString(log);
          assertThat(text.substring(text.lastIndexOf("\"boot\"")))
              .as(story)
              .contains(saved.get("mac").asString());
        }
      }
    }
    cluster.chaos().mend(node);
    cluster.local().awaitReady(cluster.local().controllers());
  }
}
