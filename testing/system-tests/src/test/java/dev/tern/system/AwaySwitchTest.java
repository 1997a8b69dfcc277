package dev.tern.system;

import static dev.tern.input.api.CheckedApi.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.input.api.CheckedApi;
import dev.tern.launcher.Fault;
import dev.tern.launcher.Waiting;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What the API says of changes while hv-0 stays away, and controllers come and go. */
@Timeout(240)
class AwaySwitchTest {
  @Test
  void answersStayTrue(@TempDir Path dir) throws Exception {
    try (var cluster = TestCluster.start(dir, 2, "--logical=1", "--chassis=1")) {
      var api =
          new CheckedApi(
              cluster.local().access().api().getFirst(), cluster.local().access().token());
      api.addTenant("t");
      api.addTenant("other");
      JsonNode calm = plug(api, "t/a", "hv-1", "reachable");
      assertThat(calm.get("installed").asBoolean() && calm.get("reached").asBoolean()).isTrue();
      assertThat(api.change("?wait=reachable,installed", put("tenant", "x", "")).status())
          .isEqualTo(400);

      cluster.chaos().inflict(Fault.KILL, cluster.select("hv-0"));
      expectOnlyItAway(plug(api, "other/a", "hv-0", "reachable"));
      String installed = "/v1/groups/" + plug(api, "t/b", "hv-1", "installed").get("group");
      long lacked = plug(api, "t/c", "hv-0", "reachable").get("group").asLong();
      expectOnlyItAway(api.get("/v1/groups/" + lacked + "?wait=reachable").ok());
      var command =
          cluster.cli("delete", "port", "t/a", "--force", "--wait-reachable", "--timeout=60s");
      assertThat(command.out()).contains("installed, except on hv-0, which cannot be reached");
      assertThat(command.exitCode()).isZero();
      JsonNode since = entry(api).get("since");
      assertThat(since).isNotNull();
      Runnable expectAsBefore =
          () -> {
            assertThat(api.get(installed).ok().get("installed").asBoolean()).isTrue();
            assertThat(api.get("/v1/groups/" + lacked).ok().get("pending_switches"))
                .extracting(JsonNode::asString)
                .containsExactly("hv-0");
            assertThat(entry(api).get("since")).isEqualTo(since);
          };

      cluster.chaos().inflict(Fault.KILL, cluster.select("chassis:all"));
      await(() -> entry(api).get("reason").asString().startsWith("unknown"));
      expectAsBefore.run();
      JsonNode sound = api.get("/v1/status/switches/hv-1").ok();
      assertThat(sound.get("count").asInt()).as("%s", sound).isZero();
      assertThat(sound.get("unknown").asBoolean()).isTrue();
      JsonNode unheard = api.get("/v1/groups/" + lacked + "?wait=reachable&timeout=1s").ok();
      assertThat(unheard.get("reached").asBoolean()).as("unknown is not away").isFalse();

      cluster.chaos().mend(cluster.select("chassis:all"));
      await(() -> entry(api).get("reason").asString().startsWith("not connected"));
      expectAsBefore.run();

      assertThat(cluster.select("input:all"))
          .hasSize(3)
          .allSatisfy(input -> assertThat(Path.of(input.data(), "confirmed")).exists());
      cluster.chaos().inflict(Fault.KILL, cluster.select("input:all", "chassis:all"));
      cluster.chaos().mend(cluster.select("input:all", "chassis:all"));
      await(
          () -> cluster.local().page(cluster.select("input-0").getFirst(), "/status").isPresent());
      await(() -> api.get(installed).status() == 200);
      await(() -> entry(api).path("reason").asString("").startsWith("not connected"));
      expectAsBefore.run();

      expectFormerDatapathIsNoDeletedSwitch(api, cluster);
    }
  }

  /** Back at hv-0's address is another datapath than the former one. */
  private static void expectFormerDatapathIsNoDeletedSwitch(CheckedApi api, TestCluster cluster) {
    String real = api.get("/v1/switches/hv-0").ok().get("datapath_id").asString();
    String former = "00000000000000ab";
    for (String id : List.of(former, real)) {
      api.change(
              "", "{'op': 'patch', 'kind': 'switch', 'name': 'hv-0', 'datapath_id': '" + id + "'}")
          .ok();
    }
    await(() -> api.get("/v1/status").ok().toString().contains("its former datapath " + former));
    cluster.chaos().mend(cluster.select("hv-0"));
    await(() -> api.get("/v1/status").ok().get("lagging_switches").isEmpty());
    assertThat(cluster.cli("status").out())
        .contains("The former datapath " + former + " of hv-0")
        .doesNotContain("deleted");
  }

  private static JsonNode plug(CheckedApi api, String port, String on, String until) {
    String op = put("port", port, "'subnet': 'web', 'switch': '" + on + "'");
    return api.change("?timeout=60s&wait=" + until, op).ok();
  }

  private static void expectOnlyItAway(JsonNode answer) {
    assertThat(answer.get("reached").asBoolean()).isTrue();
    assertThat(answer.get("installed").asBoolean()).isFalse();
    assertThat(answer.get("pending_switches"))
        .extracting(JsonNode::asString)
        .containsExactly("hv-0");
  }

  private static JsonNode entry(CheckedApi api) {
    return api.get("/v1/status").ok().get("lagging_switches").path(0);
  }

  private static void await(BooleanSupplier condition) {
    assertThat(Waiting.until(Duration.ofSeconds(60), condition)).isTrue();
  }
}
