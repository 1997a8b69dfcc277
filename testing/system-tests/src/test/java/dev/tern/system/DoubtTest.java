package dev.tern.system;

import static dev.tern.input.api.CheckedApi.put;
import static dev.tern.input.api.CheckedApi.strings;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tern.input.api.CheckedApi;
import dev.tern.launcher.Fault;
import dev.tern.launcher.Node;
import dev.tern.launcher.OpenVSwitch;
import dev.tern.launcher.Processes;
import dev.tern.launcher.Waiting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Nothing calls a switch good unless that is known. Tenant t is on hv-0 and hv-1; hv-3 is Open
 * vSwitch.
 */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DoubtTest {
  private static final String WAIT = "?wait=installed&timeout=60s";
  private static TestCluster cluster;
  private static CheckedApi api;
  private static long plugged;

  @BeforeAll
  static void start(@TempDir Path dir) {
    cluster =
        TestCluster.start(
            dir,
            3,
            "--ovs=1",
            "--logical=1",
            "--chassis=1",
            "--set=chassis_audit_rules_per_second=0");
    api =
        new CheckedApi(cluster.local().access().api().getFirst(), cluster.local().access().token());
    api.addTenant("t");
    plugged = group(api.change(WAIT, port("t/a", "hv-0"), port("t/b", "hv-1")).ok());
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  private static String port(String name, String host) {
    return put("port", name, "'subnet': 'web', 'filtered': false, 'switch': '" + host + "'");
  }

  private static long group(JsonNode answer) {
    return answer.get("group").asLong();
  }

  private static boolean installed(long group) {
    return api.get("/v1/groups/" + group).ok().get("installed").asBoolean();
  }

  private static JsonNode trace() {
    return api.get("/v1/tenants/t/ports/a/trace?to=b").ok();
  }

  private static List<String> lagging() {
    return strings(api.get("/v1/status").ok().get("lagging_switches"), "/name");
  }

  private static void await(BooleanSupplier condition) {
    assertThat(Waiting.until(Duration.ofSeconds(60), condition))
        .as(() -> api.get("/v1/status").ok().toString())
        .isTrue();
  }

  private static String ofctl(Node node, String command, String... arguments) {
    var words = new ArrayList<>(List.of("ovs-ofctl", "-O", "OpenFlow15", command));
    words.add("tcp:" + node.host() + ":" + node.port());
    words.addAll(List.of(arguments));
    try {
      Process process = new ProcessBuilder(words).redirectErrorStream(true).start();
      String output = process.inputReader().readAllAsString();
      assertThat(process.onExit().join().exitValue()).as(output).isZero();
      return output;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<String> rules(Node node) {
    return ofctl(node, "dump-flows", "--no-stats").lines().sorted().toList();
  }

  private static void restart(List<Node> nodes) {
    cluster.local().start(nodes);
    cluster.local().awaitReady(nodes);
  }

  @Test
  @Order(0)
  void editsByHandAreRepairedWithNoRoutineAudit(@TempDir Path dir) throws IOException {
    api.addTenant("edited");
    for (String name : List.of("hv-1", "hv-3")) {
      Node node = cluster.local().node(name);
      Path old = Files.write(dir.resolve(name), rules(node));
      api.change(WAIT, port("edited/" + name, name)).ok();
      if (OpenVSwitch.is(node)) {
        // Its agent writes these by itself, some time after the controllers' rules have come.
        await(() -> inTable(node, 242) > 0 && inTable(node, 244) == 2);
      }
      List<String> good = rules(node);
      for (List<String> edit :
          List.of(
              List.of("add-flow", "priority=60000,actions=drop"),
              List.of("add-flow", "table=250,priority=0,actions=drop"),
              List.of("mod-flows", "table=0,actions=output:9"),
              List.of("del-flows", "table=0"),
              List.of("replace-flows", old.toString(), "--bundle"),
              List.of("add-flows", old.toString()),
              List.of("del-flows"))) {
        ofctl(node, edit.getFirst(), edit.stream().skip(1).toArray(String[]::new));
        await(
            () ->
                withoutVersion(rules(node)).equals(withoutVersion(good))
                    && rules(node).size() == good.size());
      }
    }
    api.change(WAIT, "{'op': 'delete', 'kind': 'tenant', 'name': 'edited', 'cascade': true}").ok();
  }

  private static long inTable(Node node, int table) {
    return rules(node).stream().filter(rule -> rule.contains("table=" + table + ", ")).count();
  }

  private static List<String> withoutVersion(List<String> rules) {
    return rules.stream().filter(rule -> !rule.contains("table=250")).toList();
  }

  @Test
  @Order(1)
  void aFlushedSwitchThatRefusesItsRepairHoldsBackWhatItOnceConfirmed() {
    Node node = cluster.local().node("hv-1");
    cluster.chaos().inflict(Fault.PAUSE, cluster.select("chassis-0"));
    ofctl(node, "del-flows");
    Processes.signal("USR1", List.of(node));
    cluster.chaos().mend(cluster.select("chassis-0"));
    await(() -> lagging().equals(List.of("hv-1")) && !installed(plugged));
    assertThat(strings(trace().get("pending_switches"), "")).containsExactly("hv-1");
    Processes.signal("USR2", List.of(node));
    await(() -> lagging().isEmpty() && installed(plugged));
  }

  @Test
  @Order(2)
  void withNoChassisControllerNothingIsKnownOfAnySwitch() {
    List<Node> chassis = cluster.select("chassis-0");
    for (Fault fault : List.of(Fault.PAUSE, Fault.KILL)) {
      cluster.chaos().inflict(fault, chassis);
      await(() -> lagging().size() == 4);
      assertThat(api.get("/v1/status").ok().get("lagging_switches"))
          .allMatch(each -> each.get("unknown").asBoolean());
      assertThat(strings(trace().get("pending_switches"), "")).containsExactly("hv-0", "hv-1");
      assertThat(cluster.cli("status").ok().out())
          .contains("Of 4 switches, 4 are not known to be up to date");
      cluster.chaos().mend(chassis);
      await(() -> lagging().isEmpty() && trace().get("installed").asBoolean());
    }
  }

  @Test
  @Order(3)
  void switchesAreNotUpToDateWhileNoLogicalControllerComputes() {
    List<Node> logical = cluster.select("logical-0");
    cluster.chaos().inflict(Fault.KILL, logical);
    api.change("", port("t/c", "hv-0")).ok();
    await(() -> lagging().size() == 4);
    await(
        () ->
            api.get("/v1/status/timing")
                .ok()
                .get("seconds")
                .valueStream()
                .anyMatch(second -> second.get("overdue").asInt() > 0));
    assertThat(api.get("/v1/status/timing").ok().get("seconds"))
        .filteredOn(second -> second.get("overdue").asInt() > 0)
        .noneMatch(second -> second.has("install_p50_ms"));
    restart(logical);
    await(() -> lagging().isEmpty());
  }

  @Test
  @Order(4)
  void afterARestartADeadSwitchHoldsUpOnlyTenantsThatItCarriedUntilItIsForgotten() {
    api.addTenant("left");
    api.change(WAIT, port("left/a", "hv-2")).ok();
    List<Node> chassis = cluster.select("chassis-0");
    cluster.chaos().inflict(Fault.KILL, cluster.select("hv-2", "chassis-0"));
    long leaving = group(api.change("", port("left/a", "hv-1")).ok());
    long unrelated = group(api.change("", port("t/d", "hv-0")).ok());
    restart(chassis);
    await(() -> installed(unrelated));
    assertThat(installed(leaving)).isFalse();

    assertThat(cluster.cli("forget", "hv-2").err()).contains("delete a switch before");
    api.change("", "{'op': 'delete', 'kind': 'switch', 'name': 'hv-2'}").ok();
    await(() -> lagging().equals(List.of("hv-2")));
    assertThat(installed(leaving)).isFalse();
    cluster.cli("forget", "hv-2").ok();
    await(() -> installed(leaving) && lagging().isEmpty());
  }

  @Test
  @Order(5)
  void aDeletedDatapathThatAnotherHasReplacedHoldsUpNothing() {
    String fields =
        "'address': 'tcp:127.0.0.1:%d', 'datapath_id': '00000000000000ff', 'tunnel_ip': '10.7.0.1'"
            .formatted(cluster.local().node("hv-0").port());
    api.change("", put("switch", "typo", fields)).ok();
    JsonNode deleted = api.change(WAIT, "{'op': 'delete', 'kind': 'switch', 'name': 'typo'}").ok();
    assertThat(deleted.get("installed").asBoolean()).isTrue();
    assertThat(lagging()).isEmpty();
    assertThat(cluster.cli("status").ok().out()).contains("tern forget typo");
    cluster.cli("forget", "typo").ok();
    await(() -> api.get("/v1/status").ok().get("gone_switches").isEmpty());
  }

  @Test
  @Order(6)
  void thePageShowsWhatIsKnownWithoutAMajority() throws IOException {
    assumeTrue(
        Browser.installed("chromium") && Browser.installed("chromedriver"),
        "needs Debian's chromium and chromium-driver");
    cluster.chaos().inflict(Fault.KILL, cluster.select("input-1", "input-2", "chassis-0"));
    try (var browser = new Browser()) {
      browser.driver.get(api.base().toString());
      browser.enter("#token", api.token());
      browser.awaitText("#verdict", "No leader", "nothing known of 3 switches");
      assertThat(browser.text("#fleet-count")).isEqualTo("3");
    }
  }
}
