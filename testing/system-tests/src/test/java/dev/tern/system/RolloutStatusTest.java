package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tern.launcher.Fault;
import dev.tern.launcher.RolloutCalls;
import dev.tern.launcher.SecondTier;
import dev.tern.launcher.Waiting;
import dev.tern.universal.TestRules;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import tools.jackson.databind.JsonNode;

/** The status, its advice, its page and the gauges tell of both tiers. No wave ends by itself. */
class RolloutStatusTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @TempDir Path dir;

  @Test
  void theyTellOfEachTierThatHasSwitches() throws IOException {
    assumeTrue(
        Browser.installed("chromium") && Browser.installed("chromedriver"), "needs chromium");
    try (var cluster = TestCluster.start(dir, 4, "--set=rollout_settle_seconds=3600");
        var browser = new Browser()) {
      browser.driver.get(cluster.local().access().api().getFirst().toString());
      browser.enter("#token", cluster.local().access().token());
      SecondTier.start(cluster.local(), cluster.chaos(), TestRules.HARMLESS.jvmOptions());
      new RolloutCalls(cluster.client(), _ -> {}).until(it -> it.path("on_new_rules").size() == 1);

      browser.awaitText("#verdict", "A rollout is under way", "no switch is lagging");
      browser.driver.findElement(By.id("map")).sendKeys(Keys.HOME);
      browser.awaitText("#pointed", "hv-0: up to date, with the new rules");
      browser.driver.findElement(By.id("map")).sendKeys(Keys.END);
      browser.awaitText("#pointed", "hv-3: up to date, with the old rules");

      browser.awaitText("#chassis", "chassis-3 ready");
      cluster.chaos().inflict(Fault.KILL, cluster.select("chassis-3"));
      browser.awaitText("#verdict", "1 controller not serving");
      browser.awaitText("#advice", "Start chassis-3 again");

      withoutTheOldLogicalLayer(cluster);

      cluster.chaos().inflict(Fault.KILL, cluster.select("chassis-2"));
      browser.awaitText("#verdict", "The rollout has gone back");
      browser.awaitText("#advice", "since no replica of some shard of the new tier is at work");
    }
  }

  private static void withoutTheOldLogicalLayer(TestCluster cluster) {
    var logical = cluster.select("logical-0", "logical-1");
    cluster.chaos().inflict(Fault.KILL, logical);
    assertThat(Waiting.until(PATIENCE, () -> unserved(cluster) > 0)).isTrue();
    JsonNode status = cluster.client().get("/v1/status");
    assertThat(status.path("installing").asBoolean()).isFalse();
    assertThat(status.path("advice").toString())
        .contains("Start logical-0, logical-1")
        .doesNotContain("Another tier has taken over");
    cluster.chaos().mend(logical);
    assertThat(Waiting.until(PATIENCE, () -> unserved(cluster) == 0)).isTrue();
  }

  private static long unserved(TestCluster cluster) {
    return cluster.metric(cluster.select("input-0"), "tern_input_unserved_chassis_shards");
  }
}
