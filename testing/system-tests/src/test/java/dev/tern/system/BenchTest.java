package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.bench.BenchReport;
import dev.tern.node.Json;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Operating procedures under a light load, judged by the checker. */
class BenchTest {
  @TempDir Path dir;

  @Test
  void theLowerLayersAreResizedAndTheInputsRestartedInTurn() {
    JsonNode report = bench("--scenario=resize", "--duration=10s", "--logical=1", "--chassis=2");

    assertThat(report.at("/cluster/logical").asInt()).isEqualTo(2);
    assertThat(report.at("/cluster/chassis").asInt()).isEqualTo(3);
    assertThat(report.path("events").findValuesAsString("action"))
        .containsSubsequence("start", "retire", "stop", "ready");
  }

  @Test
  void theOtherSwitchesGetTheirChangesWhileTheLeadersZoneIsDead() {
    JsonNode report =
        bench("--scenario=zone", "--duration=8s", "--hold=4s", "--logical=3", "--chassis=3");

    assertThat(report.at("/events/0/nodes").valueStream().map(JsonNode::asString))
        .anyMatch(name -> name.startsWith("input-"))
        .anyMatch(name -> name.startsWith("hv-"));
    assertThat(report.at("/check/switches/restarts").asInt()).isPositive();
  }

  @Test
  void noChassisControllerReloadsWhenBothReplicasOfALogicalShardRestart() {
    JsonNode report = bench("--scenario=pair", "--duration=8s", "--logical=2", "--chassis=2");

    assertThat(report.at("/events/0/nodes")).hasSize(2);
    assertThat(report.get("reloads").asInt()).isZero();
  }

  @Test
  void aCalmRunOverTlsKeepsTheBound() {
    JsonNode report = bench("--duration=2s", "--tls", "--logical=2", "--chassis=2");

    assertThat(report.at("/check/install/count").asLong()).isPositive();
  }

  @Test
  void theRecordHasTheClustersOwnEndsOfTheLastMigrations() {
    JsonNode report =
        bench("--duration=2s", "--rate=100", "--guests", "--logical=1", "--chassis=1");

    assertThat(report.at("/check/install/count").asLong()).isPositive();
  }

  @Test
  void restartingEveryControllerOverTlsRewritesNoRule() {
    JsonNode report =
        bench(
            "--scenario=restart-all",
            "--duration=2s",
            "--tls",
            "--retry-for=2m",
            "--logical=2",
            "--chassis=2");

    var check = Json.MAPPER.treeToValue(report, BenchReport.class).check();
    assertThat(check.afterOutage().count()).isPositive();
    assertThat(report.at("/recovery/rules_written").asLong()).isZero();
  }

  @Test
  void theChangesOfAnOutageAreAllInstalledOnceAfterIt() {
    JsonNode report =
        bench(
            "--scenario=backlog",
            "--duration=2s",
            "--hold=1s",
            "--peak=1000",
            "--retry-for=2m",
            "--max-delay=2m",
            "--logical=1",
            "--chassis=1");

    var check = Json.MAPPER.treeToValue(report, BenchReport.class).check();
    assertThat(check.afterOutage().count()).isPositive();
  }

  @Test
  void bulliesAreHeldBackAndWhatTheyGetSavedIsInstalled() {
    JsonNode report = bench("--scenario=bully", "--duration=4s", "--logical=1", "--chassis=1");

    // Each sends one change at a time to the same switch, and only the bystander pauses in between.
    long bystander =
        report.at("/honest/changes/revoke, same switches/count").asLong()
            + report.at("/honest/changes/grant, same switches/count").asLong();
    assertThat(report.at("/bullying/answers/toggler/200").asLong())
        .isPositive()
        .isLessThan(bystander);
    assertThat(report.at("/honest/refusals").asLong(-1)).isZero();
    assertThat(report.at("/bullying/reloads").asLong(-1)).isZero();
    assertThat(report.at("/bullying/died")).isEmpty();
    assertThat(report.at("/honest/changes/revoke, same switches/count").asLong()).isPositive();
    assertThat(report.at("/honest/changes/revoke, other switches/count").asLong()).isPositive();
  }

  @Test
  void aCrowdedSwitchHoldsBackNoBystander() {
    JsonNode report = bench("--scenario=crowd", "--duration=2s", "--logical=1", "--chassis=1");

    assertThat(report.at("/bullying/answers/crowd/200").asLong()).isPositive();
    assertThat(report.at("/honest/refusals").asLong(-1)).isZero();
    assertThat(report.at("/honest/changes/revoke, same switches/count").asLong()).isPositive();
  }

  @Test
  void heavyWorkIsTimedWithItsBystanders() {
    JsonNode report = bench("--scenario=heavy", "--duration=4s", "--logical=1", "--chassis=1");

    assertThat(report.at("/honest/job_seconds").propertyNames())
        .containsExactly("moves", "drain", "import");
    assertThat(report.at("/honest/changes/moves, each change/count").asLong()).isEqualTo(10);
    assertThat(report.at("/honest/changes/import, each change/count").asLong()).isEqualTo(4);
    assertThat(report.at("/honest/changes/revoke, other switches/count").asLong()).isPositive();

    assertThat(Json.MAPPER.treeToValue(report, BenchReport.class).passed()).isTrue();
    for (String late : List.of("/honest/changes/drain, each change", "/check/install")) {
      JsonNode copy = report.deepCopy();
      ((ObjectNode) copy.at(late)).put("worst_ms", 10_001);
      assertThat(Json.MAPPER.treeToValue(copy, BenchReport.class).passed()).as(late).isFalse();
    }
  }

  @Test
  void theGiantTakesItsStepsOnSwitchesThatShareRules() {
    JsonNode report =
        bench(
            "--scenario=giant",
            "--giant-steps=refill,change,join,move,grow,delete",
            "--giant-rate=20",
            "--giant-batch=20",
            "--duration=3s",
            "--logical=1",
            "--chassis=1");

    assertThat(report.at("/giant/steps").findValuesAsString("step"))
        .containsExactly("change", "join", "move", "grow", "delete");
    long giantsRules = 2 * 1200 * 11;
    assertThat(report.at("/giant/refill/rules_written").asLong()).isGreaterThan(giantsRules);
    assertThat(report.at("/check/switches/rules_written").asLong()).isGreaterThan(3 * giantsRules);
    assertThat(report.at("/check/switches/rules_installed").asLong()).isLessThan(giantsRules);
  }

  @Test
  void aStutterLastsTheWholeRun() {
    JsonNode report = bench("--scenario=stutter", "--duration=3s", "--logical=1", "--chassis=1");

    JsonNode events = report.path("events");
    assertThat(events.findValuesAsString("action")).containsExactly("stutter", "mend", "ready");
    assertThat(events.at("/1/time_us").asLong() - events.at("/0/time_us").asLong())
        .isGreaterThan(3_000_000);
    assertThat(report.at("/check/install/p90_ms").asDouble())
        .as("it has no twin")
        .isGreaterThan(10);
  }

  @Test
  void inputControllersAloneSaveChangesAndShowThem() {
    JsonNode report =
        Cli.run(
                "bench",
                "--dir=" + dir,
                "--output=json",
                "--small",
                "--scenario=inputs",
                "--scale=0.01",
                "--rate=300",
                "--warm-up=0s",
                "--duration=3s")
            .json();

    assertThat(report.at("/load/saved/count").asLong()).isPositive();
    assertThat(report.at("/load/wrong").toString()).isEqualTo("[]");
    assertThat(report.at("/inputs/cores").asDouble()).isPositive();
    assertThat(dir).isEmptyDirectory();
  }

  private JsonNode bench(String... options) {
    var command = new ArrayList<>(List.of("bench", "--dir=" + dir, "--output=json", "--small"));
    command.addAll(List.of("--scale=0.003", "--warm-up=0s"));
    command.addAll(List.of(options));
    JsonNode report = Cli.run(command.toArray(String[]::new)).json();
    assertThat(report.at("/check/passed").asBoolean()).isTrue();
    assertThat(report.at("/check/switches/bundles").asLong()).isPositive();
    assertThat(report.at("/load/saved").asLong())
        .isPositive()
        .isEqualTo(report.at("/load/changes").asLong());
    assertThat(dir).isEmptyDirectory();
    return report;
  }
}
