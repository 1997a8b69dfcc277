package dev.tern.input.health;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.ClusterFile;
import dev.tern.node.Json;
import dev.tern.node.Layers;
import dev.tern.node.Member;
import dev.tern.node.Tuning;
import dev.tern.node.sim.SimWorld;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Whether input-0 acts. Each member answers after 100 ms, or is silent if it has no status. */
class OnDutyTest {
  private static final Map<String, Object> WELL =
      Map.of("ready", true, "deaf", false, "hears_chassis", List.of("chassis-0"));

  private final SimWorld world = new SimWorld(1);
  private final Map<String, Map<String, Object>> statuses =
      new HashMap<>(Map.of("input-1", WELL, "input-2", WELL));
  private final ClusterFile file =
      new ClusterFile(
          ClusterFile.FORMAT,
          "",
          null,
          true,
          Layers.inZones("input", "abc"),
          Layers.inZones("logical", "a"),
          Layers.inZones("chassis", "a"),
          Tuning.DEFAULTS);
  private String leader = "input-1";
  private boolean caughtUp = true;
  private final ClusterHealth health =
      new ClusterHealth(
          new Controllers(file, "input-0", file::inputs, () -> leader),
          this::probe,
          world::nanoTime);

  private CompletableFuture<Optional<JsonNode>> probe(Member peer) {
    Optional<JsonNode> said =
        Optional.ofNullable(statuses.get(peer.name())).map(Json.MAPPER::valueToTree);
    var answer = new CompletableFuture<Optional<JsonNode>>();
    world.after(ofMillis(100), () -> answer.complete(said));
    return answer;
  }

  private boolean actsWithin(Duration time) {
    var acted = new CompletableFuture<Boolean>();
    for (long i = 0; i < time.toMillis() / 10; i++) {
      health.tick(caughtUp, false);
      var _ =
          health.ifOnDuty(
              Set.of("chassis-0"), () -> CompletableFuture.completedFuture(acted.complete(true)));
      world.run(ofMillis(10));
    }
    return acted.isDone();
  }

  @Test
  void aFollowerStepsInForALeaderThatCannotWrite() {
    assertThat(actsWithin(ofSeconds(5))).isFalse();
    statuses.put(
        leader, Map.of("ready", false, "deaf", false, "hears_chassis", List.of("chassis-0")));
    assertThat(actsWithin(ofMillis(300))).isTrue();
  }

  @Test
  void andForOneThatMissesAWitness() {
    statuses.put(leader, Map.of("ready", true, "hears_chassis", List.of()));
    assertThat(actsWithin(ofSeconds(2))).isTrue();
  }

  @Test
  void butNotForOneThatCannotBeAskedForItsCertificate() {
    statuses.put(leader, Map.of("state", NodeProbes.UNREACHABLE));
    assertThat(actsWithin(ofSeconds(5))).isFalse();
  }

  @Test
  void aSilentLeaderCountsOnlyWhileAMajorityAnswers() {
    statuses.clear();
    assertThat(actsWithin(ofSeconds(5))).isFalse();
    statuses.put("input-2", WELL);
    health.votersAre(5);
    assertThat(actsWithin(ofSeconds(5))).isFalse();
    health.votersAre(3);
    assertThat(actsWithin(ofMillis(500))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"input-0", "input-1"})
  void aMemberThatReturnsListensBeforeItActs(String leading) {
    leader = leading;
    statuses.remove("input-1");
    caughtUp = false;
    assertThat(actsWithin(ofSeconds(5))).isFalse();
    caughtUp = true;
    assertThat(actsWithin(ofMillis(950))).isFalse();
    assertThat(actsWithin(ofMillis(500))).isTrue();
  }
}
