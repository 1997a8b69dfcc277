package dev.tern.input.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.input.health.NodeProbes;
import dev.tern.node.ClusterFile;
import dev.tern.node.Json;
import dev.tern.node.Member;
import dev.tern.node.Sha256;
import dev.tern.node.Tuning;
import dev.tern.node.map.ShardMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class StatusRoutesTest {
  private static boolean lacksShard(ClusterFile cluster, Map<String, JsonNode> reports) {
    return !ControllerLayout.of(cluster, ShardMap.of(cluster), cluster.inputs(), List.of(), reports)
        .installs(_ -> true);
  }

  @Test
  void aNodeThatIsStalledOrWhoseCertificateHasEndedServesNoShard() {
    var cluster =
        new ClusterFile(
            ClusterFile.FORMAT,
            Sha256.hex("token"),
            null,
            false,
            List.of(new Member("input", "127.0.0.1", 1000)),
            List.of(new Member("logical", "127.0.0.1", 1010)),
            List.of(new Member("chassis", "127.0.0.1", 1020)),
            new Tuning(Map.of()));
    JsonNode ready = Json.MAPPER.createObjectNode().put("ready", true);
    JsonNode ended = NodeProbes.unreachable("its certificate has expired");
    assertThat(lacksShard(cluster, Map.of("logical", ready, "chassis", ready))).isFalse();
    assertThat(lacksShard(cluster, Map.of("logical", ready, "chassis", ended))).isTrue();

    JsonNode stalled = Json.MAPPER.createObjectNode().put("ready", false).put("group", 7);
    assertThat(lacksShard(cluster, Map.of("logical", ready, "chassis", stalled))).isTrue();
    JsonNode loading = Json.MAPPER.createObjectNode().put("ready", false);
    assertThat(lacksShard(cluster, Map.of("logical", ready, "chassis", loading))).isTrue();
    var node =
        new StatusRoutes.Node(
            "chassis", "chassis", null, "stalled", false, false, 7L, null, null, null, null);
    assertThat(String.join(" ", OperatorAdvice.on(List.of(node), false, true, false, false)))
        .contains("not being installed", "Check that chassis can reach");
  }

  @Test
  void aDrainedNodeThatWasStoppedNeedNotBeStarted() {
    var node =
        new StatusRoutes.Node(
            "old", "chassis", null, "unreachable", false, true, null, null, null, null, null);
    assertThat(OperatorAdvice.on(List.of(node), false, false, false, false))
        .singleElement()
        .asString()
        .contains("old", "tern node remove")
        .doesNotContain("Start");
  }
}
