package dev.tern.system;

import static dev.tern.input.api.CheckedApi.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.input.api.CheckedApi;
import dev.tern.launcher.Fault;
import dev.tern.launcher.Waiting;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What input controllers say after they restart, while a dead switch holds up one change. */
@Timeout(300)
class RestartedInputTest {
  private TestCluster cluster;
  private long stuck;
  private int made;

  @BeforeEach
  void start(@TempDir Path dir) {
    cluster =
        TestCluster.start(dir, 2, "--logical=1", "--chassis=1", "--set=snapshot_after_bytes=1024");
    api(0).addTenant("t");
    long before = changes(0, 1);
    awaitStatus(1, status -> status.path("installed").asLong(0) == before);
    kill("hv-1");
    String port = put("port", "t/stuck", "'subnet': 'web', 'switch': 'hv-1'");
    stuck = api(0).change("", port).ok().get("group").asLong();
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  private CheckedApi api(int input) {
    return new CheckedApi(
        cluster.local().access().api().get(input), cluster.local().access().token());
  }

  private void kill(String... nodes) {
    cluster.chaos().inflict(Fault.KILL, cluster.select(nodes));
  }

  private void restart(String node) {
    kill(node);
    cluster.local().start(cluster.select(node));
    cluster.local().awaitReady(cluster.select(node));
  }

  /** Installs changes that no switch holds up, and returns the last one's group. */
  private long changes(int input, int count) {
    var last = new JsonNode[1];
    for (int i = 0; i < count; i++) {
      String tenant = put("tenant", "other-" + made++, "");
      await(
          () -> {
            CheckedApi.Reply reply = api(input).change("?wait=installed&timeout=60s", tenant);
            last[0] = reply.status() == 200 ? reply.ok() : null;
            return last[0] != null;
          });
    }
    return last[0].get("group").asLong();
  }

  private static void await(BooleanSupplier condition) {
    assertThat(Waiting.until(Duration.ofSeconds(60), condition)).isTrue();
  }

  private JsonNode awaitStatus(int input, Predicate<JsonNode> wanted) {
    await(
        () -> cluster.local().page(cluster.local().node("input-" + input), "/status").isPresent());
    await(() -> wanted.test(api(input).get("/v1/status").ok()));
    return api(input).get("/v1/status").ok();
  }

  @Test
  void inAnOutageTheStatusGivesWhatOthersKnowOrNothing() throws IOException {
    changes(0, 20);
    kill("input-0");
    long saved = changes(1, 20);
    kill("input-1", "input-2");
    cluster.local().start(cluster.select("input-0"));
    JsonNode status =
        awaitStatus(0, it -> it.at("/lagging_switches/0/name").asString("").equals("hv-1"));
    assertThat(status.get("committed").asLong()).isEqualTo(saved);
    assertThat(status.get("at_least").asBoolean()).isTrue();
    assertThat(status.path("installed").asLong(stuck - 1)).isEqualTo(stuck - 1);
    assertThat(status.at("/lagging_switches/0/lag").asLong()).isEqualTo(saved - stuck + 1);
    assertThat(status.get("nodes")).noneMatch(node -> node.has("lag"));
    assertThat(cluster.cli("status").ok().out())
        .contains("through group " + saved + " at least", "input-0 has not caught up");

    kill("chassis-0");
    status = awaitStatus(0, it -> !it.has("committed"));
    assertThat(status.findValues("lag")).isEmpty();
    assertThat(cluster.cli("status").ok().out()).contains("How far the log has come is not known");
    if (Browser.installed("chromium") && Browser.installed("chromedriver")) {
      try (var browser = new Browser()) {
        browser.driver.get(api(0).base().toString());
        browser.enter("#token", api(0).token());
        browser.awaitText("#progress", "The newest group is not known");
        assertThat(browser.text("#committed")).isEqualTo("–");
        assertThat(browser.text("#fleet-count")).isEqualTo("not known");
        assertThat(browser.text("#layers")).doesNotContain("behind");
      }
    }
  }

  @Test
  void aSwitchIsBehindByWhatHasNotReachedTheChassisLayer() {
    changes(0, 1);
    kill("logical-0", "hv-0");
    api(0).change("", put("port", "t/unseen", "'subnet': 'web', 'switch': 'hv-0'")).ok();
    JsonNode status = awaitStatus(0, it -> it.get("lagging_switches").size() == 2);
    assertThat(status.get("lagging_switches")).allMatch(each -> each.get("lag").asLong() > 0);
  }

  @Test
  void whatOnlyItsPeersRememberIsStillCalledInstalled() {
    restart("chassis-0");
    restart("input-0");
    JsonNode status = awaitStatus(0, it -> it.get("lagging_switches").size() == 1);
    assertThat(status.get("installed").asLong()).isEqualTo(stuck - 1);
    assertThat(status.at("/lagging_switches/0/unknown").asBoolean()).isTrue();
  }

  @Test
  void aFollowerGetsTheHeldChangeOnceAndKeepsItsPlaceThroughARollingRestart() {
    String cursor = api(0).get("/v1/events?from=" + stuck).ok().get("cursor").asString();
    List<String> told = new ArrayList<>();
    for (int input = 0; input < 3; input++) {
      changes(input, 40);
      cursor = follow(cursor, told);
      restart("input-" + input);
      changes(input, 1);
      cursor = follow(cursor, told);
    }
    assertThat(told).containsOnlyOnce("stuck, late").hasSize(made).doesNotHaveDuplicates();
  }

  @Test
  void theCursorAndTheInstalledGroupOutlastARestartOfEveryController() {
    String cursor = api(0).get("/v1/events?from=" + stuck).ok().get("cursor").asString();
    List<String> told = new ArrayList<>();
    changes(0, 40);
    cursor = follow(cursor, told);
    assertThat(told).doesNotContain("stuck");
    String[] all = {"input-0", "input-1", "input-2", "chassis-0"};
    kill(all);
    cluster.local().start(cluster.select(all));
    cluster.local().awaitReady(cluster.select(all));
    awaitStatus(0, it -> it.path("installed").asLong(0) == stuck - 1);
    cursor = followUntil("stuck, late", cursor, told);
    assertThat(told).doesNotContain("stuck").hasSize(made).doesNotHaveDuplicates();
    cluster.local().start(cluster.select("hv-1"));
    followUntil("stuck", cursor, told);
    assertThat(told).hasSize(made + 1).doesNotHaveDuplicates();
  }

  private String followUntil(String wanted, String cursor, List<String> told) {
    String next = follow(cursor, told);
    for (int tries = 60; tries > 0 && !told.contains(wanted); tries--) {
      next = follow(next, told);
    }
    assertThat(told).contains(wanted);
    return next;
  }

  /** Reads the feed to its end, at the first controller that has the history. */
  private String follow(String cursor, List<String> told) {
    CheckedApi.Reply reply =
        IntStream.range(0, 3)
            .mapToObj(input -> api(input).get("/v1/events?wait=1s&cursor=" + cursor))
            .filter(each -> each.status() == 200)
            .findFirst()
            .orElseThrow(() -> new AssertionError("no controller knows the cursor"));
    String next = reply.ok().get("cursor").asString();
    return told.addAll(
            reply
                .ok()
                .get("events")
                .valueStream()
                .map(
                    event ->
                        event.at("/ops/0/name").asString("")
                            + (event.get("installed").asBoolean() ? "" : ", late"))
                .toList())
        ? follow(next, told)
        : next;
  }
}
