package dev.tern.system;

import static dev.tern.input.api.CheckedApi.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.input.api.CheckedApi;
import dev.tern.launcher.Fault;
import dev.tern.launcher.Node;
import dev.tern.launcher.Waiting;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A change is old and reaches no switch, but an input controller has only just learned of it. */
@Timeout(180)
class LateNewsTest {
  @Test
  void theStatusListsTheSwitchAsSoonAsItTellsOfTheChange(@TempDir Path dir) throws Exception {
    try (var cluster = TestCluster.start(dir, 1, "--logical=1", "--chassis=1")) {
      api(cluster, 0).addTenant("t");
      save(api(cluster, 0), "?wait=installed&timeout=60s", put("tenant", "other", ""));
      List<Node> follower = cluster.select("follower");
      int late = cluster.select("input:all").indexOf(follower.getFirst());
      api(cluster, late).get("/v1/status").ok();
      cluster.chaos().inflict(Fault.KILL, cluster.select("logical-0"));
      cluster.chaos().inflict(Fault.PAUSE, follower);
      String port = put("port", "t/p", "'subnet': 'web', 'switch': 'hv-0'");
      long group = save(api(cluster, (late + 1) % 3), "", port);
      Thread.sleep(2000);

      Thread resuming = Thread.ofPlatform().start(() -> cluster.chaos().mend(follower));
      expectListed(api(cluster, late), group);
      resuming.join();

      cluster.chaos().inflict(Fault.KILL, cluster.select("input:all"));
      cluster.local().start(cluster.select("input:all"));
      await(() -> cluster.local().page(follower.getFirst(), "/status").isPresent());
      expectListed(api(cluster, late), group);
    }
  }

  private static long save(CheckedApi api, String query, String operation) {
    var reply = new CheckedApi.Reply[1];
    await(
        () -> {
          reply[0] = api.change(query, operation);
          return reply[0].status() == 200;
        });
    return reply[0].ok().get("group").asLong();
  }

  /** Looks until the node has served for so long that it would know by its own clock. */
  private static void expectListed(CheckedApi api, long group) {
    int[] looks = {0};
    await(
        () -> {
          JsonNode status = api.get("/v1/status").ok();
          if (status.path("committed").asLong(0) < group) {
            return false;
          }
          assertThat(status.get("lagging_switches").findValuesAsString("name"))
              .as("%s", status)
              .containsExactly("hv-0");
          return !status.get("at_least").asBoolean() && ++looks[0] == 30;
        });
  }

  private static void await(BooleanSupplier condition) {
    assertThat(Waiting.until(Duration.ofSeconds(60), condition)).isTrue();
  }

  private static CheckedApi api(TestCluster cluster, int input) {
    return new CheckedApi(
        cluster.local().access().api().get(input), cluster.local().access().token());
  }
}
