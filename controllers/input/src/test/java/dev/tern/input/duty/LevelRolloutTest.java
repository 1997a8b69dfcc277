package dev.tern.input.duty;

import static dev.tern.input.api.CheckedApi.put;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.command.Command;
import dev.tern.config.field.Limits;
import dev.tern.input.Inputs;
import dev.tern.input.admission.Limit;
import dev.tern.input.api.CheckedApi;
import dev.tern.input.health.ClusterHealth;
import dev.tern.input.health.Controllers;
import dev.tern.input.health.Monitor;
import dev.tern.node.ClusterFile;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Json;
import dev.tern.node.Member;
import dev.tern.node.Sha256;
import dev.tern.node.Tuning;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Timeout(120)
class LevelRolloutTest {
  private static final List<String> NAMES = List.of("a", "b", "c");
  private static final Monitor.Own LEADER = own("leader", FeatureLevel.FIRST);
  private static final JsonNode NEW =
      Json.MAPPER.valueToTree(Map.of("top_feature_level", FeatureLevel.TOP));
  private static final JsonNode OF_0_2_0 =
      Json.MAPPER.readTree("{\"ready\":true,\"group\":1,\"state\":\"follower\",\"commands\":2}");

  private final Map<String, JsonNode> statuses =
      new HashMap<>(Map.of("b", NEW, "c", NEW, "logical", NEW, "chassis", NEW, "twin", NEW));
  private final List<String> known = new ArrayList<>(NAMES);
  private final List<Command> submitted = new ArrayList<>();
  private long now;
  private boolean wavesLeft;
  private final LevelRollout rollout =
      new LevelRollout(
          new ClusterHealth(
              new Controllers(
                  new ClusterFile(
                      ClusterFile.FORMAT,
                      Sha256.hex("token"),
                      null,
                      false,
                      List.of(member("a", 10)),
                      List.of(member("logical", 20)),
                      List.of(member("chassis", 30), member("twin", 40)),
                      Tuning.DEFAULTS),
                  "a",
                  () -> known.stream().map(name -> member(name, 1)).toList(),
                  () -> "a"),
              member -> completedFuture(Optional.ofNullable(statuses.get(member.name()))),
              () -> now),
          () -> wavesLeft,
          command -> completedFuture(submitted.add(command)));

  @Test
  void theLevelWaitsForTheLastWave() {
    wavesLeft = true;
    advanceForAMinute();
    assertThat(submitted).isEmpty();
    wavesLeft = false;
    rollout.advance(LEADER, NAMES);
    assertThat(submitted).containsExactly(new Command.RaiseLevel(FeatureLevel.TOP));
  }

  @Test
  void theLevelWaitsForANodeThatIsSilentOrOldOrNotInTheClusterFile() {
    for (String node : List.of("c", "chassis")) {
      statuses.remove(node);
      rollout.advance(LEADER, NAMES);
      statuses.put(node, OF_0_2_0);
      rollout.advance(LEADER, NAMES);
      statuses.put(node, NEW);
    }
    rollout.advance(LEADER, List.of("a", "b", "c", "d"));
    assertThat(submitted).isEmpty();

    rollout.advance(LEADER, NAMES);
    assertThat(submitted).containsExactly(new Command.RaiseLevel(FeatureLevel.TOP));
  }

  private void advanceForAMinute() {
    rollout.advance(LEADER, NAMES);
    now += 60_000_000_000L;
    rollout.advance(LEADER, NAMES);
  }

  @Test
  void aLostNodeOfANewTierIsNotAwaitedButAMemberOrAWholeLayerIs() {
    statuses.remove("chassis");
    for (String node : List.of("c", "twin")) {
      statuses.remove(node);
      advanceForAMinute();
      statuses.put(node, NEW);
    }
    assertThat(submitted).isEmpty();
    advanceForAMinute();
    assertThat(submitted).contains(new Command.RaiseLevel(FeatureLevel.TOP));
  }

  @Test
  void aMemberThatWasAddedSinceTheStartIsAskedToo() {
    known.add("d");
    statuses.put("d", NEW);
    rollout.advance(LEADER, List.of("a", "b", "d"));
    assertThat(submitted).containsExactly(new Command.RaiseLevel(FeatureLevel.TOP));
  }

  @Test
  void onlyTheLeaderRaisesItAndOnlyOnce() {
    rollout.advance(own("follower", FeatureLevel.FIRST), NAMES);
    rollout.advance(own("leader", FeatureLevel.TOP), NAMES);
    assertThat(submitted).isEmpty();
  }

  @Test
  void everyNodeOfANewClusterHasTheLimitsFromTheStart(@TempDir Path dir) throws IOException {
    try (var inputs = new Inputs(dir, 3, Map.of("election_timeout_ms", 1000L))) {
      CheckedApi api = inputs.api(0);
      api.change("", IntStream.range(0, 1000).mapToObj(i -> putSwitch(i)).toArray(String[]::new))
          .ok();
      api.addTenant("t");
      api.change("", ports(0, 14_000)).ok();
      api.change("", put("network", "t/other", "")).ok();
      for (int node = 0; node < 3; node++) {
        for (String dryRun : List.of("false", "true")) {
          String path = "/v1/tenants/t/subnets/web?dry_run=" + dryRun;
          assertThat(
                  inputs
                      .api(node)
                      .send("PATCH", path, "{\"network\": \"other\"}")
                      .expect(413)
                      .path("detail")
                      .asString())
              .contains("23822300 rules", "the limit is " + Limits.RULES_PER_CHANGE, "split it");
        }
      }
      api.get("/v1/tenants/t/ports/p0").ok();
    }
  }

  private static String putSwitch(int i) {
    return put(
        "switch",
        "hv-" + i,
        "'address': 'tcp:127.0.0.1:1', 'datapath_id': '%016x', 'tunnel_ip': '172.16.%d.%d'"
            .formatted(i + 1, i / 250, i % 250 + 1));
  }

  private static String[] ports(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(i -> put("port", "t/p" + i, "'subnet': 'web', 'switch': 'hv-" + i % 1000 + "'"))
        .toArray(String[]::new);
  }

  private static Monitor.Own own(String state, int level) {
    return new Monitor.Own(
        true,
        1,
        0,
        state,
        "a",
        1,
        null,
        level,
        null,
        false,
        true,
        0,
        null,
        List.of(),
        new Limit(Limit.Stage.LOG, 128));
  }

  private static Member member(String name, int port) {
    return new Member(name, "127.0.0.1", port);
  }
}
