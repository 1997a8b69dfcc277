package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpServer;
import dev.tern.launcher.Fault;
import dev.tern.launcher.Waiting;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import tools.jackson.databind.JsonNode;

/** The status page in a browser says what is so, and keeps up. Tenant tN has a port on hv-N. */
class StatusPageTruthTest {
  private static final String GREEN = "169,217,195,255";

  private static TestCluster cluster;
  private static Browser browser;
  private static int changes;

  @BeforeAll
  static void start(@TempDir Path dir) throws IOException {
    assumeTrue(
        Browser.installed("chromium") && Browser.installed("chromedriver"), "needs chromium");
    cluster = TestCluster.start(dir, 3);
    browser = new Browser();
    for (int i = 0; i < 2; i++) {
      String ops =
          """
          {'op':'put','kind':'tenant','name':'tN'},
          {'op':'put','kind':'network','tenant':'tN','name':'n'},
          {'op':'put','kind':'subnet','tenant':'tN','name':'s','network':'n','cidr':'10.0.0.0/16'},
          {'op':'put','kind':'port','tenant':'tN','name':'p','subnet':'s','switch':'hv-N'}
          """;
      change("?wait=installed", ops.replace("N", "" + i));
    }
    browser.driver.get(cluster.local().access().api().getFirst().toString());
    browser.enter("#token", cluster.local().access().token());
  }

  @AfterAll
  static void stop() {
    if (cluster != null) {
      cluster.close();
    }
    if (browser != null) {
      browser.close();
    }
  }

  @BeforeEach
  void awaitCalm() {
    browser.driver.executeScript(
        "window.fetch = window.plainFetch ?? fetch; getSelection().removeAllRanges()");
    browser.awaitText("#verdict", "All controllers are serving and no switch is lagging");
  }

  private static JsonNode change(String query, String ops) {
    String body = ("{'ops':[" + ops + "]}").replace('\'', '"');
    return cluster
        .client()
        .send("POST", "/v1/changes" + query, body, "k" + changes++)
        .orThrow()
        .json();
  }

  private static JsonNode renumber(String tenant, String query) {
    return change(
        query,
        "{'op':'patch','kind':'port','tenant':'%s','name':'p','ip':'10.0.%d.%d'}"
            .formatted(tenant, 1 + changes / 200, 1 + changes % 200));
  }

  private static void choose(CharSequence... keys) {
    browser.driver.findElement(By.id("map")).sendKeys(keys);
  }

  @Test
  void aChosenSwitchsLabelFollowsItAndItLacksOnlyWhatItLacks() {
    choose(Keys.HOME);
    browser.awaitText("#pointed", "hv-0: up to date");
    IntStream.range(0, 20).forEach(_ -> renumber("t0", "?wait=installed"));
    cluster.chaos().inflict(Fault.PAUSE, cluster.select("hv-0"));
    try {
      for (int i = 0; i < 108; i++) {
        renumber("t0", "");
        renumber("t1", "");
      }
      browser.awaitText("#pointed", "hv-0: lags since");
      browser.awaitText("#chosen", "1 tenant: t0", "108 changes", "and 8 more");
      cluster.chaos().inflict(Fault.KILL, cluster.select("chassis:all"));
      browser.awaitText("#pointed", "hv-0: unknown");
      cluster.chaos().mend(cluster.select("chassis:all"));
      browser.awaitText(
          "#chosen", "hv-0 lags since", "not connected", "1 tenant: t0", "108 changes");
    } finally {
      cluster.chaos().mend(cluster.select("hv-0", "chassis:all"));
    }
    browser.awaitText("#pointed", "hv-0: up to date");
  }

  @Test
  void aSwitchThatIsGoneIsNotUpToDate() {
    choose(Keys.END);
    browser.awaitText("#chosen", "hv-2 is up to date");
    cluster.client().call("DELETE", "/v1/switches/hv-2?wait=installed", null);
    browser.awaitText("#chosen", "hv-2 is no longer registered");
    browser.awaitText("#pointed", "hv-2: no longer registered");
  }

  @ParameterizedTest
  @ValueSource(strings = {"logical", "chassis"})
  void withALayerDeadChangesAreSaidToWait(String layer) {
    choose(Keys.HOME);
    cluster.chaos().inflict(Fault.KILL, cluster.select(layer + ":all"));
    try {
      browser.awaitText("#verdict", "Changes are not being installed");
      assertThat(cluster.cli("status").out()).contains("Changes are not being installed");
      String gauge = "tern_input_unserved_" + layer + "_shards";
      assertThat(
              Waiting.until(
                  Duration.ofSeconds(30),
                  () -> cluster.metric(cluster.select("input-0"), gauge) > 0))
          .isTrue();
      renumber("t1", "");
      renumber("t0", "");
      browser.awaitText("#chosen", "1 tenant: t0", "1 change,", "patch port t0/p");
    } finally {
      cluster.chaos().mend(cluster.select(layer + ":all"));
    }
  }

  @Test
  void aPageThatIsNotAnsweredKnowsNothingAndARefreshKeepsSelectedText() {
    choose(Keys.HOME);
    browser.awaitText("#chosen", "hv-0 is up to date");
    browser.awaitText("#stages", "on every affected switch");
    select("#logical .name");
    awaitRefresh();
    assertThat(selection()).isEqualTo("logical-0");

    assertThat(Waiting.until(Duration.ofSeconds(60), () -> firstSquare().equals(GREEN))).isTrue();
    browser.driver.executeCdpCommand("Network.enable", Map.of());
    browser.driver.executeCdpCommand("Network.setBlockedURLs", Map.of("urls", List.of("*/v1/*")));
    try {
      browser.awaitText("#chosen", "hv-0 is not known");
      assertThat(browser.text("#stages")).isEmpty();
      assertThat(firstSquare()).isNotEqualTo(GREEN);
    } finally {
      browser.driver.executeCdpCommand("Network.setBlockedURLs", Map.of("urls", List.of()));
    }
  }

  @Test
  void selectedTextStaysWhileLaggingSwitchesChangePlaces() {
    String lagging = "status.lagging_switches = [{name: 'hv-0', lag: 5, reason: 'first'}, %s]";
    editStatus(lagging.formatted("{name: 'hv-1', lag: 1, reason: 'second'}"));
    browser.awaitText("#lagging", "first hv-1");
    select("#lagging td:last-child");
    editStatus(lagging.formatted("{name: 'hv-1', lag: 9, reason: 'second'}"));
    browser.awaitText("#lagging", "second hv-0");
    assertThat(selection()).isEqualTo("first");
  }

  @Test
  void aGroupStaysWhileItsTextIsSelected() {
    String network = "{'op':'put','kind':'network','tenant':'t0','name':'%s'}";
    long read = change("", network.formatted("read")).get("group").asLong();
    long next = change("", network.formatted("next")).get("group").asLong();
    editStatus("status.committed = status.installed = " + read);
    browser.awaitText("#operations", "t0/read");
    select("#operations li");
    editStatus("status.committed = status.installed = " + next);
    browser.awaitText("#installed", "" + next);
    awaitRefresh();
    assertThat(selection()).isEqualTo("put network t0/read");
    browser.driver.executeScript("getSelection().removeAllRanges()");
    browser.awaitText("#operations", "t0/next");
  }

  /** The controller catches up, or every chassis controller has only just frozen. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "Object.assign(status.nodes.find(node => node.name === status.node), {healthy: false, group: 0})",
        "status.nodes.filter(node => node.role === 'chassis').forEach(node => node.state = 'unreachable')",
        "status.nodes.filter(node => node.role === 'chassis').forEach((node, i) => i ? node.state = 'unreachable' : node.drained = true)"
      })
  void theMapIsGreenOnlyIfTheSwitchesAreKnownToBeWell(String trouble) {
    choose(Keys.HOME);
    editStatus("status.installing = false; status.lagging_switches = []; " + trouble);
    browser.awaitText("#chosen", "hv-0 is not known");
    assertThat(firstSquare()).isNotEqualTo(GREEN);
  }

  @Test
  void itTellsOfADrainedNodeAndUnknownSwitchesAndOfNoZoneOnceItIsNotAnswered() {
    editStatus(
        """
        status.nodes.find(node => node.role === 'logical').drained = true;
        status.zones = ['a', 'b'].map(name => ({name, switches: 3, lagging: 3, unknown: 2}))""");
    browser.awaitText("#logical", "drained");
    assertThat(browser.text("#verdict")).isEqualTo("1 controller drained");
    browser.awaitText("#zones", "1 lagging, nothing known of 2");
    editStatus("throw new TypeError('Failed to fetch')");
    browser.awaitText("#survives", "Not known");
    assertThat(browser.text("#zones")).isEmpty();
    assertThat(browser.text("#input"))
        .contains("input-0 unreachable", "input-1 not known")
        .doesNotContain("behind");
  }

  @Test
  void aNodeThatTakesOnAShardStillServes() {
    editStatus(
        """
        Object.assign(status.nodes.find(node => node.role === 'logical'), {healthy: false, state: 'loading'});
        status.lagging_switches = [{name: 'hv-0', unknown: true, reason: 'edited'}]""");
    browser.awaitText("#lagging", "edited");
    assertThat(browser.text("#verdict")).isEqualTo("nothing known of 1 switch");
    assertThat(browser.text("#lagging-count")).isEqualTo("nothing known of 1");
  }

  @Test
  void aLeaderWithoutAMajorityIsNotSaidToSave() {
    editStatus("status.saving = false");
    browser.awaitText("#verdict", "changes are not being saved");
  }

  @Test
  void aChangeThatASwitchLacksDoesNotMoveTheTimeAtWhichItWentAway() {
    editStatus(
        """
        status.lagging_switches = [{name: 'hv-0', reason: 'away',
          noticed: '2001-06-15T12:00:00Z', since: '2002-06-15T12:00:00Z'}]""");
    browser.awaitText("#lagging", "hv-0 2001-06-1");
  }

  @Test
  void aNarrowScreenShowsTheListsWhole() {
    browser.driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 320, "height", 800, "deviceScaleFactor", 1, "mobile", false));
    Object cut =
        browser.driver.executeScript(
            "const zones = document.getElementById('zones'); return zones.scrollWidth > zones.clientWidth");
    browser.driver.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
    assertThat(cut).isEqualTo(false);
  }

  @Test
  void noTextMovesTheMapOrWidensThePage() {
    editStatus("status.lagging_switches = [{name: 'hv-0', reason: 'a long reason '.repeat(20)}]");
    choose(Keys.HOME, Keys.RIGHT);
    browser.awaitText("#lagging", "a long reason");
    var map = browser.driver.findElement(By.id("map"));
    int top = map.getRect().y;
    choose(Keys.HOME);
    browser.awaitText("#pointed", "hv-0: a long");
    assertThat(map.getRect().y).isEqualTo(top);

    browser.enter("#group", "x".repeat(300));
    browser.awaitText("#group-title", "is not a group number");
    Object wide =
        browser.driver.executeScript("return document.documentElement.scrollWidth > innerWidth");
    browser.enter("#group", "");
    assertThat(wide).isEqualTo(false);
  }

  @Test
  void aQuietClusterTellsItsLastInstallTimeAndWhenASwitchWentAway() {
    renumber("t0", "?wait=installed");
    browser.awaitText("#p50", " ms", " s ago");
    cluster.chaos().inflict(Fault.KILL, cluster.select("hv-1"));
    try {
      browser.awaitText("#lagging", "hv-1");
      assertThat(
              Waiting.until(
                  Duration.ofSeconds(30),
                  () -> browser.text("#lagging").matches("hv-1 .*\\d:\\d\\d:\\d\\d .*")))
          .isTrue();
    } finally {
      cluster.chaos().mend(cluster.select("hv-1"));
    }
  }

  @Test
  void aLateAnswerDoesNotReplaceTheGroupThatWasAskedForSince() {
    browser.driver.executeScript(
        """
        window.plainFetch ??= fetch;
        window.held = [];
        window.fetch = (path, options) => path !== 'v1/groups/900001' ? plainFetch(path, options)
          : new Promise(answer => held.push(answer));
        """);
    browser.enter("#group", "900001");
    assertThat(
            Waiting.until(
                Duration.ofSeconds(30),
                () -> (Boolean) browser.driver.executeScript("return held.length > 0")))
        .isTrue();
    browser.enter("#group", "900002");
    browser.awaitText("#group-title", "900002");
    Object title =
        browser.driver.executeAsyncScript(
            """
            held.forEach(answer => answer({ok: false, status: 404, json: () => ({detail: 'late'})}));
            setTimeout(() => arguments[0](document.getElementById('group-title').textContent));
            """);
    browser.enter("#group", "");
    assertThat(title).asString().contains("900002");
  }

  @Test
  void itWorksUnderAProxysPrefix() throws IOException {
    URI api = cluster.local().access().api().getFirst();
    var proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    proxy.createContext(
        "/tern/",
        exchange -> {
          String path = exchange.getRequestURI().toString().substring("/tern".length());
          var link = api.resolve(path).toURL().openConnection(Proxy.NO_PROXY);
          link.setRequestProperty(
              "Authorization", exchange.getRequestHeaders().getFirst("Authorization"));
          try (exchange;
              var body = link.getInputStream()) {
            exchange.getResponseHeaders().add("Content-Type", link.getContentType());
            exchange.sendResponseHeaders(200, 0);
            body.transferTo(exchange.getResponseBody());
          }
        });
    proxy.start();
    try {
      browser.driver.get("http://127.0.0.1:" + proxy.getAddress().getPort() + "/tern/");
      browser.enter("#token", cluster.local().access().token());
      browser.awaitText("#stages", "Saved");
      assertThat(browser.driver.findElement(By.id("board")).getCssValue("display"))
          .isEqualTo("grid");
    } finally {
      proxy.stop(0);
      browser.driver.get(api.toString());
    }
  }

  /** Alters each status as the page gets it, for states that a real cluster holds too briefly. */
  private static void editStatus(String script) {
    browser.driver.executeScript(
        """
        window.plainFetch ??= fetch;
        window.fetch = async (path, options) => {
          const response = await plainFetch(path, options);
          if (path !== 'v1/status' || !response.ok) return response;
          const status = await response.json();
          %s;
          return Response.json(status);
        };
        """
            .formatted(script));
  }

  private static void select(String selector) {
    browser.driver.executeScript(
        "getSelection().selectAllChildren(document.querySelector(arguments[0]))", selector);
  }

  private static Object selection() {
    return browser.driver.executeScript("return getSelection().toString()");
  }

  private static void awaitRefresh() {
    String shownAt = browser.text("#source");
    assertThat(
            Waiting.until(Duration.ofSeconds(30), () -> !browser.text("#source").equals(shownAt)))
        .isTrue();
  }

  private static Object firstSquare() {
    return browser.driver.executeScript(
        "return document.getElementById('map').getContext('2d').getImageData(10, 10, 1, 1).data.join()");
  }

  @Test
  void aTokenOfBlanksGetsAMessage() {
    browser.driver.findElement(By.id("sign-out")).click();
    browser.enter("#token", "   ");
    browser.awaitText("#sign-in-error", "That is no token");
    browser.enter("#token", cluster.local().access().token());
  }

  @Test
  void itLinksToNoDeadController() {
    cluster.chaos().inflict(Fault.KILL, cluster.select("input-1", "input-2"));
    try {
      browser.awaitText("#advice", "No change can be saved", "Start input-1, input-2 again");
      assertThat(browser.text("#others")).isEmpty();
    } finally {
      cluster.chaos().mend(cluster.select("input-1", "input-2"));
    }
  }

  @Test
  void aFailedRequestInAReloadKeepsTheToken() {
    browser.driver.executeCdpCommand("Network.enable", Map.of());
    browser.driver.executeCdpCommand("Network.setBlockedURLs", Map.of("urls", List.of("*/v1/*")));
    try {
      browser.awaitText("#survives", "Not known");
      browser.driver.navigate().refresh();
      browser.awaitText("#verdict", "not answering");
    } finally {
      browser.driver.executeCdpCommand("Network.setBlockedURLs", Map.of("urls", List.of()));
    }
    awaitCalm();
  }

  @Test
  void aLongListSaysWhatItLeavesOutAndAGroupIsOneNumber() {
    String networks =
        IntStream.range(0, 105)
            .mapToObj("{'op':'put','kind':'network','tenant':'t1','name':'n%d'}"::formatted)
            .collect(Collectors.joining(","));
    browser.enter("#group", " " + change("", networks).get("group"));
    browser.awaitText("#operations", "and 5 more");
    browser.driver.executeScript("document.getElementById('open-group').click()");
    browser.awaitText("#operations", "t1/n104");
    browser.enter("#group", "1 2");
    browser.awaitText("#group-title", "“1 2” is not a group number");
    browser.enter("#group", "900,000");
    browser.awaitText("#group-title", "there is no group 900000");
    browser.enter("#group", "");
  }

  @Test
  void theChartShowsInstallsThatTookOverTenSeconds() {
    Object differs =
        browser.driver.executeAsyncScript(
            """
            const done = arguments[0];
            import('/charts.js').then(({drawChart}) => {
              const drawn = overdue => {
                const canvas = document.getElementById('chart');
                drawChart(canvas, [0, 1000, 2000].map(time_ms => ({time_ms, changes: 1, overdue})));
                return canvas.getContext('2d').getImageData(0, 0, canvas.width, 12 * devicePixelRatio).data.join();
              };
              done(drawn(0) !== drawn(1));
            });
            """);
    assertThat(differs).isEqualTo(true);
  }
}
