package dev.tern.input.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.input.status.SurvivalForecast.Fatal;
import dev.tern.input.status.SurvivalForecast.Kind;
import dev.tern.node.ClusterFile;
import dev.tern.node.Json;
import dev.tern.node.Layers;
import dev.tern.node.Member;
import dev.tern.node.Tuning;
import dev.tern.node.map.ShardMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class SurvivalForecastTest {
  private final Map<String, JsonNode> reports = new HashMap<>();

  private ClusterFile cluster(String inputs, String logical, String chassis) {
    var cluster =
        new ClusterFile(
            ClusterFile.FORMAT,
            "",
            null,
            true,
            Layers.inZones("input", inputs),
            Layers.inZones("logical", logical),
            Layers.inZones("chassis", chassis),
            Tuning.DEFAULTS);
    cluster.members().forEach(node -> report(node.name(), "{'ready': true}"));
    return cluster;
  }

  private void report(String node, String json) {
    reports.put(node, Json.MAPPER.readTree(json.replace('\'', '"')));
  }

  private ControllerLayout spread(ClusterFile cluster) {
    return ControllerLayout.of(cluster, ShardMap.of(cluster), cluster.inputs(), List.of(), reports);
  }

  @Test
  void threeSoundZonesSurviveAnyOneLoss() {
    ControllerLayout spread = spread(cluster("abc", "aabbcc", "abcabcabc"));
    assertThat(SurvivalForecast.of(spread))
        .isEqualTo(
            new SurvivalForecast(
                true,
                true,
                true,
                null,
                List.of(),
                "It would survive the loss of any one controller, host or zone."));
    assertThat(OperatorAdvice.onZones(spread, SurvivalForecast.of(spread))).isEmpty();
  }

  @Test
  void aZoneWithMostInputsOrAWholeLayerIsVital() {
    ControllerLayout spread = spread(cluster("aab", "cc", "abc"));
    SurvivalForecast survival = SurvivalForecast.of(spread);
    assertThat(survival.fatal())
        .containsExactly(
            new Fatal(Kind.ZONE, "a", "saving"), new Fatal(Kind.ZONE, "c", "installing"));
    assertThat(survival.summary())
        .endsWith("any one controller or host. It would not survive the loss of zone a or c.");
    assertThat(OperatorAdvice.onZones(spread, survival).orElseThrow()).contains("are in zone a");
  }

  @Test
  void noMajorityCountsOnASlowDisk() {
    ClusterFile cluster = cluster("abc", "abc", "abc");
    report("input-1", "{'ready': true, 'disk': {'detail': 'it is slow', 'unfit': true}}");
    assertThat(SurvivalForecast.of(spread(cluster)).summary())
        .isEqualTo("It would not survive the loss of input-0 or input-2.");
    assertThat(OperatorAdvice.onDisks(spread(cluster)))
        .containsExactly("Look after input-1: it is slow.");
  }

  @Test
  void onlyNodesThatServeNowCount() {
    ClusterFile cluster = cluster("abc", "abcabc", "abc");
    report("logical-1", "{'ready': false}");
    assertThat(SurvivalForecast.of(spread(cluster)).summary())
        .isEqualTo("It would not survive the loss of logical-0 or logical-2.");
    reports.remove("input-1");
    reports.remove("chassis-1");
    assertThat(SurvivalForecast.of(spread(cluster)).summary())
        .endsWith("chassis-0, chassis-2, input-0, input-2 or any of 2 more.");
    reports.remove("logical-2");
    SurvivalForecast broken = SurvivalForecast.of(spread(cluster));
    assertThat(broken.summary()).startsWith("Too few");
    assertThat(List.of(broken.controller(), broken.host(), broken.zone())).containsOnly(false);
  }

  @Test
  void aChassisReplicaThatMissesSwitchesDoesNotStandInForItsTwin() {
    ClusterFile cluster = cluster("abc", "ab", "ab");
    String reaching =
        "{'ready': %b, 'shards': [{'shard': 0, 'connected': %d}, {'shard': 1, 'connected': 2}]}";
    report("chassis-0", reaching.formatted(true, 1));
    report("chassis-1", reaching.formatted(true, 3));
    assertThat(SurvivalForecast.of(spread(cluster)).summary())
        .isEqualTo("It would not survive the loss of chassis-1.");

    // Switches that neither reaches are no fault of the controllers.
    report("chassis-1", reaching.formatted(true, 1));
    assertThat(SurvivalForecast.of(spread(cluster)).fatal()).isEmpty();

    // Nor is it outdone by a twin that cannot serve.
    report("chassis-1", reaching.formatted(false, 3));
    assertThat(SurvivalForecast.of(spread(cluster)).summary())
        .isEqualTo("It would not survive the loss of chassis-0.");
  }

  @Test
  void twinsThatMissDifferentSwitchesAreBothNeeded() {
    ClusterFile cluster = cluster("abc", "ab", "ab");
    String missing =
        "{'ready': true, 'shards': [{'shard': 0, 'connected': 2, 'missed': 1}, {'shard': 1}]}";
    report("chassis-0", missing);
    report("chassis-1", missing);
    assertThat(SurvivalForecast.of(spread(cluster)).summary())
        .isEqualTo("It would not survive the loss of chassis-0 or chassis-1.");
  }

  @Test
  void inputControllersThatDoNotHearEachOtherAreNoMajority() {
    ClusterFile cluster = cluster("abc", "abc", "abc");
    report("input-0", "{'ready': true, 'in_touch': ['input-0', 'input-2']}");
    report("input-1", "{'ready': true, 'in_touch': ['input-1', 'input-2']}");
    report("input-2", "{'ready': true, 'in_touch': ['input-2', 'input-0', 'input-1']}");
    SurvivalForecast survival = SurvivalForecast.of(spread(cluster));
    assertThat(survival.summary()).isEqualTo("It would not survive the loss of input-2.");
    assertThat(survival.fatal()).contains(new Fatal(Kind.ZONE, "c", "saving"));
  }

  @Test
  void anInputControllerThatJoinedLaterNamesItsOwnZone() {
    ClusterFile cluster = cluster("abc", "abc", "abc");
    report("new", "{'ready': true, 'zone': 'a'}");
    List<Member> voters =
        List.of(
            new Member("input-0", "input-0", 1000),
            new Member("input-1", "input-1", 1000),
            new Member("new", "elsewhere", 1000));
    assertThat(
            SurvivalForecast.of(
                    ControllerLayout.of(cluster, ShardMap.of(cluster), voters, List.of(), reports))
                .majorityZone())
        .isEqualTo("a");
  }

  @Test
  void aLogicalReplicaIsNoSpareForChassisControllersThatDoNotHearIt() {
    ClusterFile cluster = cluster("abc", "ab", "ab");
    report("chassis-1", "{'ready': true, 'unheard_logical': ['logical-1']}");
    assertThat(SurvivalForecast.of(spread(cluster)).fatal())
        .containsExactly(new Fatal(Kind.ZONE, "a", "installing"));
    report("chassis-0", "{'ready': true, 'unheard_logical': ['logical-1']}");
    assertThat(SurvivalForecast.of(spread(cluster)).summary())
        .isEqualTo("It would not survive the loss of logical-0.");
  }
}
