package dev.tern.system;

import static dev.tern.input.api.CheckedApi.put;
import static dev.tern.input.api.CheckedApi.strings;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tern.input.api.CheckedApi;
import dev.tern.launcher.Fault;
import dev.tern.launcher.Node;
import dev.tern.launcher.Waiting;
import dev.tern.node.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.interactions.Actions;
import tools.jackson.databind.JsonNode;

/** What waits, dry runs, events, metrics and the status page say of a real cluster is true. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ObservationTest {
  private static final String WAIT = "?wait=installed&timeout=60s";
  private static final Path ROOT = Path.of(System.getProperty("tern.root"));
  private static TestCluster cluster;
  private static CheckedApi api;

  @BeforeAll
  static void start(@TempDir Path dir) {
    cluster = TestCluster.start(dir, 3, "--logical=2", "--chassis=1", "--set=backlog_floor=50");
    api = api(0);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  private static CheckedApi api(int input) {
    return new CheckedApi(
        cluster.local().access().api().get(input), cluster.local().access().token());
  }

  private static String port(String name, String host) {
    return put("port", name, "'subnet': 'web', 'filtered': false, 'switch': '" + host + "'");
  }

  /** Every switch's rules according to its own log, each after the switch's name. */
  private static Set<String> tables() throws IOException {
    Set<String> rules = new TreeSet<>();
    for (var log : cluster.local().switchLogs().entrySet()) {
      String prefix = log.getKey() + " ";
      for (String line : Files.readAllLines(log.getValue())) {
        JsonNode bundle = Json.MAPPER.readTree(line);
        List<String> added = strings(bundle.path("add"), "");
        Set<String> gone = new TreeSet<>(strings(bundle.path("del"), ""));
        added.forEach(rule -> gone.add(rule.substring(0, rule.indexOf(" actions="))));
        gone.forEach(match -> rules.removeIf(rule -> rule.startsWith(prefix + match + " ")));
        added.forEach(rule -> rules.add(prefix + rule));
      }
    }
    return rules;
  }

  private static List<String> minus(Set<String> all, Set<String> others) {
    return all.stream().filter(rule -> !others.contains(rule)).toList();
  }

  @Test
  @Order(1)
  void aDryRunForetellsWhatTheSwitchesHoldWhenTheWaitEnds() throws IOException {
    api.addTenant("dry");
    for (List<String> change :
        List.of(
            List.of(port("dry/a", "hv-0"), port("dry/b", "hv-1")),
            List.of(port("dry/c", "hv-1")),
            List.of(port("dry/a", "hv-2")),
            List.of(put("subnet", "dry/web", "'network': 'net', 'cidr': '10.9.0.0/16'")),
            List.of(put("network", "dry/unused", "")),
            List.of("{'op': 'delete', 'kind': 'tenant', 'name': 'dry', 'cascade': true}"))) {
      String[] ops = change.toArray(String[]::new);
      Set<String> before = tables();
      JsonNode forecast = api(1).change("?dry_run=true", ops).ok();
      JsonNode answer = api(2).change(WAIT, ops).ok();
      Set<String> after = tables();
      assertThat(answer.get("installed").asBoolean()).isTrue();
      assertThat(forecast.get("resources")).isEqualTo(answer.get("resources"));
      List<String> changed = new ArrayList<>(minus(after, before));
      assertThat(changed).hasSize(forecast.at("/dry_run/rules_added").asInt());
      assertThat(minus(before, after)).hasSize(forecast.at("/dry_run/rules_removed").asInt());
      changed.addAll(minus(before, after));
      assertThat(changed.stream().map(rule -> rule.substring(0, rule.indexOf(' '))).distinct())
          .hasSize(forecast.at("/dry_run/switches").asInt());
      assertThat(strings(api.get("/v1/switches/hv-1/rules").ok().get("rules"), ""))
          .map(rule -> "hv-1 " + rule)
          .containsExactlyInAnyOrderElementsOf(
              after.stream().filter(rule -> rule.startsWith("hv-1 ")).toList());
    }
  }

  @Test
  @Order(2)
  void aPausedSwitchHoldsUpOnlyItsOwnTenantsWaitsAndEvents() {
    api.addTenant("stuck");
    api.addTenant("free");
    CheckedApi stuck = api.as(api.issueToken("stuck"));
    List<Node> paused = cluster.select("hv-2");
    cluster.chaos().inflict(Fault.PAUSE, paused);
    JsonNode held = api.change("", port("stuck/a", "hv-2"), port("free/shared", "hv-0")).ok();
    long first = held.get("group").asLong();
    assertThat(held.get("installed").asBoolean()).isFalse();
    assertThat(api.change(WAIT, port("free/b", "hv-1")).ok().get("installed").asBoolean()).isTrue();
    await(
        () ->
            strings(api.get("/v1/groups/" + first).ok().get("pending_switches"), "")
                    .equals(List.of("hv-2"))
                && strings(api.get("/v1/status").ok().get("lagging_switches"), "/name")
                    .equals(List.of("hv-2")));
    assertThat(api.get("/v1/status").ok().get("installed").asLong()).isLessThan(first);

    JsonNode passed = api.get("/v1/events?wait=60s&from=" + first).ok();
    assertThat(strings(passed.get("events"), "/ops/0/name")).containsExactly("b");
    JsonNode quiet = stuck.get("/v1/events?from=" + first).ok();
    assertThat(quiet.get("events")).isEmpty();

    var resumed = api(1).start("GET", "/v1/events?wait=60s&cursor=" + cursor(passed), "");
    cluster.chaos().mend(paused);
    JsonNode events = resumed.join().ok().get("events");
    assertThat(events).hasSize(1);
    assertThat(events.at("/0/installed").asBoolean()).isTrue();
    assertThat(events.at("/0/revision")).isEqualTo(held.at("/resources/0/revision"));
    assertThat(strings(events.at("/0/ops"), "/name")).containsExactly("a", "shared");

    CheckedApi.Reply own =
        api(2).as(stuck.token()).get("/v1/events?wait=60s&cursor=" + cursor(quiet));
    assertThat(strings(own.ok().at("/events/0/ops"), "/name")).containsExactly("a");
    assertThat(own.text()).doesNotContain("free", "hv-");
    api.get("/v1/events?cursor=1.0000000000000001.1-0").expect(410);
    api.get("/v1/events?cursor=yesterday").expect(400);
  }

  @Test
  @Order(3)
  void changesAreRefusedUnappliedWhileNoLogicalControllerComputes() {
    api.addTenant("flood");
    List<Node> paused = cluster.select("logical:all");
    cluster.chaos().inflict(Fault.PAUSE, paused);
    int saved = 0;
    CheckedApi.Reply reply = api.change("", port("flood/p0", "hv-0"));
    while (reply.status() == 200) {
      assertThat(++saved).isLessThan(1000);
      reply = api.change("", port("flood/p" + saved, "hv-0"));
    }
    assertThat(reply.expect(429).get("detail").asString())
        .contains("have yet to reach the switches");
    assertThat(api.get("/v1/tenants/flood/ports").ok().get("items")).hasSize(saved);
    assertThat(api.get("/v1/status").ok().get("nodes").findValues("admission"))
        .hasSameSizeAs(cluster.select("input:all"))
        .allMatch(limit -> limit.get("stage").asString().equals("switches"))
        .allMatch(limit -> limit.get("changes").asInt() == 50);
    assertThat(cluster.cli("status").ok().out())
        .contains("50 changes may now be on their way to the switches");
    assertThat(cluster.metric(cluster.select("leader"), "tern_input_admission_limit"))
        .isEqualTo(50);
    cluster.chaos().mend(paused);
    await(() -> api.change(WAIT, port("flood/last", "hv-0")).text().contains("\"installed\":true"));
  }

  private static String cursor(JsonNode page) {
    return page.get("cursor").asString();
  }

  private static void await(BooleanSupplier condition) {
    assertThat(Waiting.until(Duration.ofSeconds(60), condition)).isTrue();
  }

  @Test
  @Order(4)
  void promtoolAcceptsTheMetricsAndAlertsAndTheManualNamesThem() throws Exception {
    assumeTrue(Browser.installed("promtool"), "needs promtool, from Debian's prometheus");
    Node input = cluster.local().controllers().getFirst();
    // That gauge has no value until the first roll call.
    assertThat(
            Waiting.until(
                Duration.ofSeconds(60),
                () ->
                    cluster
                        .local()
                        .page(input, "/metrics")
                        .orElseThrow()
                        .text()
                        .contains("tern_input_fatal_losses{")))
        .isTrue();
    var served = new StringBuilder();
    for (Node node : cluster.local().controllers()) {
      String metrics = cluster.local().page(node, "/metrics").orElseThrow().text();
      promtool(metrics, "check", "metrics");
      served.append(metrics);
    }
    promtool("", "test", "rules", ROOT.resolve("packaging/alerts/alerts-test.yml").toString());
    String alerts = Files.readString(ROOT.resolve("packaging/alerts/alerts.yml"));
    String manual = Files.readString(ROOT.resolve("docs/monitoring.md"));
    // The agent serves the counts of traffic, so GatewayTest checks those names.
    String ofControllers = manual.replaceAll("\\btern_(port|outside)_\\w+", "");
    assertThat(matches("\\btern_\\w+", alerts + ofControllers))
        .isSubsetOf(matches("\\btern_\\w+", served.toString()));
    assertThat(manual).contains(matches("(?<=alert: )\\w+", alerts));
  }

  private static List<String> matches(String pattern, String text) {
    return Pattern.compile(pattern)
        .matcher(text)
        .results()
        .map(MatchResult::group)
        .distinct()
        .toList();
  }

  private static void promtool(String input, String... arguments) throws Exception {
    var command = new ProcessBuilder("promtool").redirectErrorStream(true);
    command.command().addAll(List.of(arguments));
    Process process = command.start();
    try (var in = process.getOutputStream()) {
      in.write(input.getBytes(UTF_8));
    }
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  @Test
  @Order(5)
  void theStatusPageFollowsFailuresAndFourThousandSwitches() throws IOException {
    assumeTrue(
        Browser.installed("chromium") && Browser.installed("chromedriver"),
        "needs Debian's chromium and chromium-driver");
    try (var browser = new Browser()) {
      browser.driver.get(api.base().toString());
      browser.enter("#token", "wrong");
      browser.awaitText("#sign-in-error", "not valid");
      assertThat(browser.text("body")).doesNotContain("input-0");
      browser.enter("#token", " " + api.token() + " ");
      browser.awaitText("#verdict", "All controllers are serving");
      browser.awaitText("#layers", "leader", "follower", "logical-1 ready", "chassis-0 ready");

      cluster.chaos().inflict(Fault.KILL, cluster.select("logical-1"));
      browser.awaitText("#logical", "logical-1 unreachable");
      browser.awaitText("#verdict", "1 controller not serving");
      JsonNode installed = api.change(WAIT, put("tenant", "shown", "")).ok();
      browser.enter("#group", installed.get("group").asString());
      browser.awaitText("#progress", "put tenant shown", "on every affected switch");
      assertThat(api.get("/v1/status/timing").ok().get("seconds"))
          .anyMatch(second -> second.has("install_p99_ms"));

      browser.enter("#group", "1o");
      browser.awaitText("#progress", "is not a group number");

      JsonNode saved = api.change("", absentSwitches(3997)).ok();
      browser.enter("#group", saved.get("group").asString());
      browser.awaitText("#progress", "3,997 operations", "waiting for 3,997 switches");
      browser.awaitText("#fleet-count", "4,000");
      browser.awaitText("#laggards", "Show all 3,997", "unplugged-");
      var pending = browser.driver.findElement(By.id("pending"));
      assertThat(
              Waiting.until(
                  Duration.ofSeconds(60),
                  () -> pending.getDomProperty("textContent").split(", ", -1).length == 3997))
          .as("all 3,997 pending switches are named")
          .isTrue();
      browser.driver.findElement(By.id("show-all")).click();
      assertThat(
              Waiting.until(
                  Duration.ofSeconds(60),
                  () -> browser.driver.findElements(By.cssSelector("#lagging tr")).size() == 3997))
          .isTrue();
      var map = browser.driver.findElement(By.id("map"));
      new Actions(browser.driver).moveToElement(map).perform();
      assertThat(browser.text("#pointed")).matches("unplugged-\\d+: lags since .*");

      assertThat(
              (List<?>)
                  browser.driver.executeScript(
                      "return performance.getEntriesByType('resource').map(entry => entry.name)"))
          .isNotEmpty()
          .allMatch(url -> url.toString().startsWith(api.base().toString()));
      cluster.chaos().inflict(Fault.KILL, cluster.select("input-0"));
      browser.awaitText("#verdict", "not answering");
      browser.awaitText("#others", "input-1", "input-2");
    }
  }

  /** Switches at one of this test's own ports, where nothing listens. */
  private static String[] absentSwitches(int count) {
    return IntStream.range(0, count)
        .mapToObj(
            i ->
                put(
                    "switch",
                    "unplugged-" + i,
                    "'address': 'tcp:127.0.0.1:%d', 'datapath_id': '%016x', 'tunnel_ip': '10.7.%d.%d'"
                        .formatted(cluster.sparePort(), 0xabc0000 + i, i / 250, 1 + i % 250)))
        .toArray(String[]::new);
  }
}
