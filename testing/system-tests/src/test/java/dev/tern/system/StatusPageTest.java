package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tern.client.ApiAccess;
import dev.tern.launcher.Fault;
import dev.tern.launcher.Namespaces;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.Keys;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.interactions.PointerInput;
import tools.jackson.databind.JsonNode;

/** What the status page, the events and the audit trail tell in trouble, over TLS and with cuts. */
@OnRequest
class StatusPageTest {
  @TempDir Path dir;

  @Test
  void anOperatorLearnsWhatIsWrongAndWhatToDo() throws IOException {
    assumeTrue(Browser.installed("chromium") && Namespaces.permitted(), "needs chromium and root");
    try (var cluster = TestCluster.start(dir, 12, "--tls", "--partitionable", "--zones=3");
        var browser = new Browser()) {
      cluster
          .cli("apply", "-f", Cli.ROOT.resolve("examples/three-tier.yaml").toString(), "-w")
          .ok();
      ApiAccess access = cluster.local().access();
      browser.driver.get(access.api().getFirst().toString());
      browser.enter("#token", access.token());
      browser.awaitText("#verdict", "All controllers are serving");

      browser.awaitText("#spread", "any one controller, host or zone", "zone-2", "4 switches");
      browser.driver.findElement(By.id("shard-count")).click();
      browser.photograph("zones");
      cluster.chaos().inflict(Fault.CUT, cluster.select("zone-1"));
      browser.awaitText(
          "#spread",
          "not survive the loss of",
          "0 of 3 controllers",
          "4 lagging",
          "needed for saving",
          "4 with one replica");
      assertThat(cluster.cli("status", "--shards").ok().out()).contains("chassis-1 (not serving)");
      browser.photograph("zone-lost");
      cluster.chaos().mend(cluster.select("zone-1"));
      browser.awaitText("#verdict", "All controllers are serving");

      String cursor = cluster.client().get("/v1/tenants/shop/ports").get("cursor").asString();
      cluster.chaos().inflict(Fault.PAUSE, cluster.select("hv-1"));
      cluster.client().call("PATCH", "/v1/tenants/shop/ports/db-1", Map.of("enabled", false));
      browser.awaitText(
          "#chosen", "hv-1 lags since", "1 tenant: shop", "patch port shop/db-1", "by operator");
      assertThat(cluster.cli("status", "hv-1").ok().out()).contains("shop", "patch port shop/db-1");
      JsonNode late = events(cluster, cursor);
      assertThat(late.at("/events/0/installed").asBoolean()).isFalse();
      assertThat(late.at("/events/0/ops/0/resource/enabled").asBoolean()).isFalse();
      browser.photograph("lagging");

      var map = browser.driver.findElement(By.id("map"));
      map.sendKeys(Keys.HOME, Keys.RIGHT, Keys.RIGHT);
      browser.awaitText("#chosen", "hv-2 is up to date");
      new Actions(browser.driver)
          .setActivePointer(PointerInput.Kind.TOUCH, "finger")
          .moveToElement(map, 42 - map.getSize().width / 2, 0)
          .click()
          .perform();
      browser.awaitText("#chosen", "hv-1 lags since");
      cluster.chaos().mend(cluster.select("hv-1"));
      assertThat(
              events(cluster, late.get("cursor").asString()).at("/events/0/installed").asBoolean())
          .isTrue();

      cluster.chaos().inflict(Fault.PAUSE, cluster.select("input-0"));
      browser.awaitText("#others", "input-1", "input-2");
      cluster.chaos().mend(cluster.select("input-0"));
      cluster.chaos().inflict(Fault.CUT, cluster.select("input-1", "input-2"));
      browser.awaitText("#advice", "No change can be saved", "Start input-1, input-2 again");
      browser.photograph("outage");
      browser.driver.manage().window().setSize(new Dimension(400, 1600));
      browser.photograph("narrow");
      browser.driver.findElement(By.id("sign-out")).click();
      browser.enter("#token", "wrong");
      browser.awaitText("#sign-in-error", "could not be checked");
      browser.enter("#token", access.token());
      browser.awaitText("#verdict", "No leader");

      cluster.chaos().mend(cluster.select("input-1", "input-2"));
      cluster.chaos().inflict(Fault.KILL, cluster.select("input:all"));
      cluster.chaos().restart(cluster.select("input:all"));
      browser.awaitText("#verdict", "All controllers are serving");
      Cli.Result audit = cluster.cli("audit", "port", "shop/db-1", "--since", "1d").ok();
      assertThat(audit.out().lines())
          .hasSize(3)
          .last()
          .asString()
          .contains("operator", "patch", "enabled=false");
      assertThat(audit.err()).isEmpty();
    }
  }

  private static JsonNode events(TestCluster cluster, String cursor) {
    return cluster.client().get("/v1/events?resources=true&wait=20s&cursor=" + cursor);
  }
}
