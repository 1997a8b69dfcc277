package dev.tern.input.waits;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.input.health.ClusterHealth;
import dev.tern.input.health.Controllers;
import dev.tern.input.waits.ChassisInquiry.Hearing;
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
import tools.jackson.databind.JsonNode;

/** Each other member says that it hears a chassis controller of its own name. */
class ChassisInquiryTest {
  /** A first probe is given up after this long. */
  private static final Duration SILENT = ofSeconds(2);

  private final SimWorld world = new SimWorld(1);
  private final Map<String, Duration> delays =
      new HashMap<>(Map.of("input-1", ofMillis(5), "input-2", SILENT));
  private final Map<String, Hearing> notes = new HashMap<>();
  private long toldNanos = Long.MIN_VALUE;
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
  private final ChassisInquiry inquiry =
      new ChassisInquiry(
          new ClusterHealth(
              new Controllers(file, "input-0", file::inputs, () -> "input-0"),
              this::probe,
              world::nanoTime),
          (member, since) ->
              Optional.ofNullable(notes.get(member))
                  .filter(_ -> toldNanos >= since)
                  .map(it -> it.toNote(new byte[0])),
          world.host("input-0").newLoop("installs"),
          () -> List.of("input-0", "input-1", "input-2"));

  private CompletableFuture<Optional<JsonNode>> probe(Member peer) {
    Duration delay = delays.get(peer.name());
    JsonNode status =
        Json.MAPPER.valueToTree(Map.of("ready", true, "hears_chassis", List.of(peer.name())));
    var answer = new CompletableFuture<Optional<JsonNode>>();
    world.after(
        delay, () -> answer.complete(Optional.of(status).filter(_ -> !delay.equals(SILENT))));
    return answer;
  }

  private Optional<Set<String>> ask(Duration within) {
    var answer = new CompletableFuture<Optional<Set<String>>>();
    inquiry.ask(answer::complete);
    world.run(within);
    assertThat(answer).isDone();
    return answer.join();
  }

  @Test
  void aSilentMemberIsWaitedForOnceAndCountsAgainWhenItIsBack() {
    assertThat(ask(ofMillis(510))).contains(Set.of("input-1"));
    for (int round = 0; round < 20; round++) {
      assertThat(ask(ofMillis(10))).contains(Set.of("input-1"));
      world.run(ofMillis(240));
    }
    delays.put("input-2", ofMillis(400));
    ask(ofMillis(410));
    assertThat(ask(ofMillis(410))).contains(Set.of("input-1", "input-2"));
  }

  @Test
  void aSilenceOfLongAgoIsForgotten() {
    ask(ofSeconds(5));
    delays.put("input-2", ofMillis(400));
    assertThat(ask(ofMillis(410))).contains(Set.of("input-1", "input-2"));
  }

  @Test
  void aMemberWhoseApiIsCrowdedCountsByANoteFromAfterTheQuestionIfItIsReady() {
    delays.put("input-1", SILENT);
    notes.put("input-1", new Hearing(true, Set.of("chassis-0", "chassis-3")));
    world.after(ofMillis(40), () -> toldNanos = world.nanoTime());
    assertThat(ask(ofMillis(510))).contains(Set.of("chassis-0", "chassis-3"));
    world.after(ofMillis(40), () -> toldNanos = world.nanoTime());
    assertThat(ask(ofMillis(70))).contains(Set.of("chassis-0", "chassis-3"));
    assertThat(ask(ofMillis(510))).isEmpty();

    notes.put("input-1", new Hearing(false, Set.of()));
    world.after(ofMillis(40), () -> toldNanos = world.nanoTime());
    assertThat(ask(ofMillis(510))).isEmpty();
  }

  @Test
  void nothingIsKnownWithoutAMajority() {
    delays.put("input-1", SILENT);
    assertThat(ask(ofMillis(510))).isEmpty();
    assertThat(ask(ofMillis(510))).isEmpty();
  }
}
