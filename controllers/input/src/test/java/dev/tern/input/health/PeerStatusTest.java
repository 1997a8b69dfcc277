package dev.tern.input.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Json;
import dev.tern.node.map.Attendance;
import dev.tern.node.map.Readiness;
import dev.tern.node.map.WorkState;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class PeerStatusTest {
  /** The fields that an input controller of release 0.7.0 reads from a peer, as it writes them. */
  private static final String READ_BY_0_7_0 =
      """
      "ready": true, "group": 12, "installed": 11, "state": "follower", "deaf": true,
      "hears_ports": true, "trusted_history": 5, "last_heard_ms": {"chassis-0": 100},
      "attendance": {"chassis-0": {
        "silent_nanos": 100000000, "steady_nanos": 11300000000, "unsteady_nanos": 200000000,
        "absences": 2, "work_nanos": 8900000000,
        "readiness": {"map": 1, "loaded": [3], "yielded": [], "rules": 7, "work": "DELIVERING"}}},
      "hears_chassis": ["chassis-0"], "top_feature_level": 8
      """;

  private static final Attendance SEEN =
      new Attendance(
          100_000_000,
          11_300_000_000L,
          200_000_000,
          2,
          new Readiness(1, Set.of(3), Set.of(), 7, WorkState.DELIVERING),
          8_900_000_000L);

  private static PeerStatus input(boolean wrongTables) {
    return new PeerStatus(
        true,
        "follower",
        12,
        11,
        true,
        true,
        5,
        Map.of("chassis-0", SEEN),
        Set.of("chassis-0"),
        wrongTables,
        8);
  }

  private static Optional<PeerStatus> read(String json) {
    return PeerStatus.read(Json.MAPPER.readTree(json));
  }

  @Test
  void itReadsAnInputControllerOfTheLastRelease() {
    assertThat(read("{\"name\": \"input-0\", \"term\": 1, " + READ_BY_0_7_0 + "}"))
        .contains(input(false));
  }

  @Test
  void itWritesWhatTheLastReleaseReads() {
    JsonNode written = input(true).writeTo(Json.MAPPER.createObjectNode());
    assertThat(Json.MAPPER.readTree(written.toString()))
        .isEqualTo(Json.MAPPER.readTree("{\"wrong_tables\": true, " + READ_BY_0_7_0 + "}"));
    assertThat(PeerStatus.read(written)).contains(input(true));
  }

  @Test
  void aChassisControllerGivesFewerFields() {
    assertThat(read("{\"ready\": true, \"group\": 3, \"shards\": [], \"top_feature_level\": 8}"))
        .contains(new PeerStatus(true, null, 3, 0, false, false, 0, Map.of(), Set.of(), false, 8));
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "[]", "{\"group\": \"admins\"}", "{\"attendance\": {\"a\": 1}}"})
  void anotherProgramsAnswerIsNone(String json) {
    assertThat(read(json)).isEmpty();
  }
}
