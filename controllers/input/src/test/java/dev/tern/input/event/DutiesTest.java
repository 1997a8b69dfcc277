package dev.tern.input.event;

import static dev.tern.input.api.CheckedApi.put;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.field.Problem;
import dev.tern.config.field.ResourceName;
import dev.tern.confirm.log.LostRules;
import dev.tern.confirm.log.Stay;
import dev.tern.confirm.report.Adoption;
import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.report.Progress;
import dev.tern.confirm.report.SwitchRules;
import dev.tern.confirm.report.UnconfirmedRange;
import dev.tern.confirm.uplink.InputLinks;
import dev.tern.input.Inputs;
import dev.tern.input.api.CheckedApi;
import dev.tern.input.history.ChangePlace;
import dev.tern.input.replica.Configuration;
import dev.tern.input.replica.OwnChanges;
import dev.tern.launcher.Waiting;
import dev.tern.node.Endpoint;
import dev.tern.node.Framing;
import dev.tern.node.LinkHandler;
import dev.tern.node.Loop;
import dev.tern.node.Member;
import dev.tern.node.NettyHost;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * What input controllers do and say by themselves, on the word of a stand-in chassis controller.
 */
@Timeout(180)
class DutiesTest {
  private Inputs inputs;
  private CheckedApi api;
  private Chassis chassis;

  @BeforeEach
  void start(@TempDir Path dir) {
    inputs = new Inputs(dir, 3, Map.of("election_timeout_ms", 1000L));
    api = inputs.api(0);
    for (int i = 0; i < 3; i++) {
      String fields =
          "'address': 'tcp:127.0.0.1:1', 'datapath_id': '%016x', 'tunnel_ip': '172.16.0.%1$d'"
              .formatted(i + 1);
      api.change("", put("switch", "hv-" + i, fields)).ok();
    }
    api.addTenant("acme");
    chassis = new Chassis(inputs.cluster().chassis().getFirst().name());
  }

  @AfterEach
  void stop() throws IOException {
    chassis.host.close();
    inputs.close();
  }

  private static void eventually(BooleanSupplier condition) {
    assertThat(Waiting.until(Duration.ofSeconds(20), condition)).isTrue();
  }

  private List<Member> followers() {
    String leader = api.get("/v1/status").ok().get("leader").asString();
    return inputs.cluster().inputs().stream().filter(it -> !it.name().equals(leader)).toList();
  }

  @Test
  void followersReplaceADeadGatewayWhileTheLeaderHearsNoChassisController() {
    String path = "/v1/external-networks/out";
    api.send("PUT", path, "{'cidr': '192.0.2.0/24', 'switches': ['hv-0', 'hv-1']}").ok();
    chassis.reportTo(followers());
    chassis.lost("hv-0");
    eventually(() -> api.get(path).ok().path("down_switches").toString().equals("[\"hv-0\"]"));
  }

  @Test
  void migrationsThatWaitForADeadSwitchKeepNoOtherFromEnding() {
    api.addTenant("bolt");
    chassis.reportTo(followers());
    chassis.lost(
        "hv-2", new UnconfirmedRange(key(ResourceName.ofTenant("acme")), 1, UnconfirmedRange.OPEN));
    migrate("acme", 150);
    migrate("bolt", 1);
    eventually(() -> !api.get("/v1/tenants/bolt/ports/p0").ok().hasNonNull("migrated_from"));
    assertThat(api.get("/v1/tenants/acme/ports/p0").ok().hasNonNull("migrated_from")).isTrue();
  }

  @Test
  void thousandsOfMigrationsEndTogetherButNoneAtOnce() {
    IntStream.range(0, 24).forEach(i -> api.addTenant("t" + i));
    IntStream.range(0, 24).forEach(i -> migrate("t" + i, 250));
    IntSupplier left =
        () ->
            api.get("/v1/resources?kind=port&limit=1&migrated_from=hv-0").ok().path("items").size();
    assertThat(left.getAsInt()).isOne();
    chassis.reportTo(inputs.cluster().inputs());
    eventually(() -> left.getAsInt() == 0);

    long began = System.nanoTime();
    migrate("acme", 1);
    eventually(() -> left.getAsInt() == 0);
    assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThan(Duration.ofMillis(500));
  }

  @Test
  void whatOneMemberCalledInstalledIsSoAtThoseThatNeverHeardTheSwitches() {
    api.addTenant("bolt");
    String port =
        put("port", "acme/p", "'subnet': 'web', 'switch': 'hv-%d', 'labels': {'n': '%d'}");
    long held = api.change("", port.formatted(2, 0)).ok().get("group").asLong();
    long left = api.change("", port.formatted(0, 0)).ok().get("group").asLong();
    int acme = key(ResourceName.ofTenant("acme"));
    chassis.lost("hv-2", new UnconfirmedRange(acme, held, left));
    chassis.reportTo(inputs.cluster().inputs().subList(0, 1));
    List<JsonNode> answers =
        IntStream.range(1, 20)
            .mapToObj(
                n -> {
                  api.change("", put("network", "bolt/n" + n, "'labels': {}")).ok();
                  return api.change("?wait=installed&timeout=60s", port.formatted(0, n)).ok();
                })
            .toList();
    for (JsonNode answer : answers) {
      assertThat(answer.get("installed").asBoolean()).isTrue();
      assertThat(
              inputs
                  .api(1)
                  .get("/v1/groups/" + answer.get("group"))
                  .ok()
                  .get("installed")
                  .asBoolean())
          .isTrue();
    }
    assertThat(inputs.api(1).get("/v1/groups/" + left).ok().get("installed").asBoolean()).isFalse();
    assertThat(inputs.controller(1).configuration().installed().spansOf(acme)).hasSizeBetween(1, 4);
  }

  @Test
  void aSwitchIsNotOutOfReachWhileAnotherMemberHearsTheTwinOfTheReplicaThatLostIt() {
    var twin = new Chassis("twin");
    String path =
        "/v1/groups/"
            + api.change("", put("port", "acme/p", "'subnet': 'web', 'switch': 'hv-0'"))
                .ok()
                .get("group")
            + "?wait=reachable&timeout=";
    try {
      twin.lacking("hv-0", LaggingSwitch.Contact.REACHED);
      twin.reportTo(inputs.cluster().inputs().subList(1, 3));
      eventually(
          () ->
              IntStream.of(1, 2)
                  .allMatch(i -> inputs.api(i).get("/status").text().contains("twin")));
      chassis.lacking("hv-0", LaggingSwitch.Contact.LOST);
      chassis.reportTo(inputs.cluster().inputs());
      assertThat(api.get(path + "1s").text()).doesNotContain("\"reached\":true");
    } finally {
      twin.host.close();
    }
    assertThat(api.get(path + "60s").text()).contains("\"reached\":true");
  }

  @Test
  void aMemberThatStartsAfterATenantHasLeftAWrongTableKnowsThatItLostRules() throws IOException {
    api.addTenant("bolt");
    chassis.reportTo(inputs.cluster().inputs());
    String port = put("port", "%s/p", "'subnet': 'web', 'switch': 'hv-%d'");
    String wait = "?wait=installed&timeout=60s";
    String lost = "/v1/groups/" + api.change(wait, port.formatted("acme", 0)).ok().get("group");
    api.change(wait, port.formatted("bolt", 0)).ok();
    int acme = key(ResourceName.ofTenant("acme"));
    int bolt = key(ResourceName.ofTenant("bolt"));
    chassis.findsWrong("hv-0", List.of(acme, bolt));
    eventually(() -> !api.get(lost).ok().get("installed").asBoolean());
    long left = api.change("", port.formatted("acme", 1)).ok().get("group").asLong();
    chassis.findsWrong("hv-0", List.of(bolt), new UnconfirmedRange(acme, left, left));
    String later =
        "/v1/groups/" + api.change(wait, put("network", "acme/later", "")).ok().get("group");
    var blind = new UnconfirmedRange(UnconfirmedRange.ANY_TENANT, 0, left + 1);
    chassis.findsWrong("hv-0", List.of(bolt), blind);
    int hv0 = key(ResourceName.ofSwitch("hv-0"));
    LostRules logged = inputs.controller(0).configuration().installed().lost;
    eventually(() -> logged.on(hv0).contains(new Stay(acme, left, left)));

    inputs.restart(2);
    CheckedApi restarted = inputs.api(2);
    eventually(() -> restarted.get("/v1/status").text().contains("is empty"));
    assertThat(restarted.get(lost).ok().get("installed").asBoolean()).isFalse();
    assertThat(restarted.get(later).ok().get("installed").asBoolean()).isTrue();

    chassis.mended(hv0);
    eventually(() -> restarted.get(lost).ok().get("installed").asBoolean());
    eventually(() -> logged.switches().isEmpty());
  }

  private void migrate(String tenant, int ports) {
    for (String place :
        List.of("'hv-0'", "'hv-0', 'migrating_to': 'hv-1'", "'hv-1', 'migrating_to': null")) {
      String fields = "'subnet': 'web', 'switch': " + place;
      api.change(
              "",
              IntStream.range(0, ports)
                  .mapToObj(i -> put("port", tenant + "/p" + i, fields))
                  .toArray(String[]::new))
          .ok();
    }
  }

  @Test
  void aSwitchsStatusNamesJustWhatWaitsForItAfterTheChassisControllersHaveRestarted() {
    api.change("", put("port", "acme/a", "'subnet': 'web', 'switch': 'hv-0'")).ok();
    long confirmed = inputs.controller(0).configuration().group();
    chassis.stuckAt = confirmed;
    chassis.reportTo(inputs.cluster().inputs());
    eventually(() -> api.get("/v1/status").ok().path("installed").asLong(0) == confirmed);
    api.send("DELETE", "/v1/tenants/acme/ports/a", "").ok();
    api.addTenant("bolt");
    chassis.lost(
        "hv-0",
        new UnconfirmedRange(
            UnconfirmedRange.ANY_TENANT, 0, inputs.controller(0).configuration().group()));
    eventually(() -> api.get("/v1/status/switches/hv-0").ok().get("count").asInt() == 1);
    JsonNode waiting = api.get("/v1/status/switches/hv-0").ok();
    assertThat(waiting.get("tenants").toString()).isEqualTo("[\"acme\"]");
    assertThat(waiting.get("changes").get(0).get("group").asLong()).isEqualTo(confirmed + 1);
  }

  @Test
  void aRepeatedWriteOfASwitchWaitsForTheSwitchesThatTheFirstOneDid() {
    api.change(
            "",
            put("port", "acme/a", "'subnet': 'web', 'switch': 'hv-0'"),
            put("port", "acme/b", "'subnet': 'web', 'switch': 'hv-1'"))
        .ok();
    long next = inputs.controller(0).configuration().group() + 1;
    chassis.lost(
        "hv-1",
        new UnconfirmedRange(key(ResourceName.ofTenant("acme")), next, UnconfirmedRange.OPEN));
    chassis.reportTo(inputs.cluster().inputs());
    String move = "{'op': 'patch', 'kind': 'switch', 'name': 'hv-0', 'tunnel_ip': '172.16.9.9'}";
    Supplier<Boolean> installed =
        () -> api.change("?wait=installed&timeout=2s", move).ok().get("installed").asBoolean();
    assertThat(installed.get()).isFalse();
    assertThat(installed.get()).as("again").isFalse();
  }

  @Test
  void theStatusPassesNoGroupThatWaitsForADeletedSwitchUntilThatIsGone() {
    long next = inputs.controller(0).configuration().group() + 1;
    int key = key(ResourceName.ofSwitch("hv-1"));
    chassis.lost(
        key,
        "hv-1",
        true,
        LaggingSwitch.Condition.DOUBTFUL,
        new UnconfirmedRange(0, next, UnconfirmedRange.OPEN));
    chassis.reportTo(inputs.cluster().inputs());
    api.change("", "{'op': 'delete', 'kind': 'switch', 'name': 'hv-1'}").ok();
    JsonNode later = api.change("?wait=installed&timeout=60s", put("network", "acme/b", "")).ok();
    assertThat(later.get("installed").asBoolean()).isTrue();
    assertThat(api.get("/v1/groups/" + next).ok().get("installed").asBoolean()).isFalse();
    LongSupplier installed = () -> api.get("/v1/status").ok().get("installed").asLong();
    assertThat(installed.getAsLong()).isLessThan(next);

    chassis.lost(
        key,
        "hv-1",
        true,
        LaggingSwitch.Condition.GONE,
        new UnconfirmedRange(0, next, UnconfirmedRange.OPEN));
    eventually(() -> installed.getAsLong() > next);
  }

  @Test
  void aRepeatWaitsForTheSwitchThatItsTenantLeftThoughNoChassisControllerIsHeard() {
    api.change("", put("port", "acme/a", "'subnet': 'web', 'switch': 'hv-1'")).ok();
    String unbind = put("port", "acme/a", "'subnet': 'web', 'switch': null");
    for (int i = 0; i < 2; i++) {
      var answer = api.change("?wait=installed&timeout=1s", unbind).ok();
      assertThat(answer.get("installed").asBoolean()).as("write %d", i).isFalse();
    }
  }

  @Test
  void onlyAChangeThatTakesAccessAwayWaitsForASwitchThatItsTenantHasLeft() {
    String port = put("port", "acme/a", "'subnet': 'web', 'switch': 'hv-%d', 'enabled': %b");
    api.change("", port.formatted(2, true)).ok();
    long left = api.change("", port.formatted(0, true)).ok().get("group").asLong();
    chassis.lacking("hv-2", LaggingSwitch.Contact.LOST_BY_BOTH, left);
    chassis.reportTo(inputs.cluster().inputs());
    String deletion = "{'op': 'delete', 'kind': 'tenant', 'name': 'acme', 'cascade': true}";
    for (String op : List.of(port.formatted(0, false), port.formatted(0, true), deletion)) {
      boolean grants = op.contains("'enabled': true");
      String path = "/v1/changes?wait=reachable&timeout=60s";
      String body = "{'ops': [" + op + "]}";
      String key = "key" + op.hashCode();
      JsonNode first = api.send("POST", path, body, "Idempotency-Key", key).ok();
      JsonNode retry = inputs.api(1).send("POST", path, body, "Idempotency-Key", key).ok();
      JsonNode group = api.get("/v1/groups/" + first.get("group")).ok();
      assertThat(List.of(first, retry, group))
          .as(op)
          .map(answer -> answer.get("installed") + " " + answer.path("pending_switches"))
          .containsOnly(grants ? "true " : "false [\"hv-2\"]");
    }
  }

  /** As when a zone that was cut off returns. */
  @Test
  void aReplicaThatIsBehindMakesNoSwitchLookCurrent() {
    int key = key(ResourceName.ofSwitch("hv-2"));
    var behind = new Chassis("behind");
    try {
      long group =
          api.change("", put("port", "acme/a", "'subnet': 'web', 'switch': 'hv-2'"))
              .ok()
              .get("group")
              .asLong();
      behind.tell(
          new LaggingSwitch(
              key,
              "hv-2",
              "edited",
              List.of(),
              0,
              false,
              true,
              List.of(),
              LaggingSwitch.Condition.MENDING));
      chassis.lacking("hv-2", LaggingSwitch.Contact.LOST);
      chassis.reportTo(inputs.cluster().inputs());
      api.change("?wait=installed&timeout=60s", put("tenant", "other", "'description': 'heard'"))
          .ok();
      behind.loop.execute(() -> behind.stuckAt = group - 1);
      behind.reportTo(inputs.cluster().inputs());
      Supplier<JsonNode> listed = () -> api.get("/v1/status").ok().at("/lagging_switches/0");
      eventually(() -> listed.get().toString().contains("edited"));
      assertThat(listed.get().path("lag").asLong(1)).isPositive();
    } finally {
      behind.host.close();
    }
  }

  @Test
  void aSwitchOfWhichNothingIsHeardLacksTheDeletionOfItsTenantsLastPort() {
    api.change("", put("port", "acme/a", "'subnet': 'web', 'switch': 'hv-0'")).ok();
    api.send("DELETE", "/v1/tenants/acme/ports/a", "").ok();
    JsonNode waiting = api.get("/v1/status/switches/hv-0").ok();
    assertThat(waiting.get("tenants").toString()).isEqualTo("[\"acme\"]");
    assertThat(waiting.toString()).contains("delete port acme/a");
  }

  @Test
  void aDeletionWaitsForTheSwitchsHeirThoughNoChassisControllerIsHeard() {
    api.change("", put("port", "acme/a", "'subnet': 'web', 'switch': 'hv-1'")).ok();
    api.change("", put("port", "acme/a", "'subnet': 'web', 'switch': null")).ok();
    var was = api.get("/v1/switches/hv-1").ok();
    String delete = "{'op': 'delete', 'kind': 'switch', 'name': 'hv-1'}";
    long group = api.change("", delete).ok().get("group").asLong();
    String fields =
        "'address': %s, 'datapath_id': %s, 'tunnel_ip': %s"
            .formatted(was.get("address"), was.get("datapath_id"), was.get("tunnel_ip"));
    api.change("", put("switch", "hv-1", fields)).ok();
    assertThat(api.get("/v1/groups/" + group).ok().get("installed").asBoolean()).isFalse();
  }

  @Test
  void aRepeatedWriteOfADatapathIdWaitsForAFormerMachineWithNoPort() {
    long next = inputs.controller(0).configuration().group() + 1;
    int key = key(ResourceName.ofSwitch("hv-1"));
    chassis.lost(
        key, "hv-1", true, LaggingSwitch.Condition.DOUBTFUL, new UnconfirmedRange(0, next, next));
    chassis.reportTo(inputs.cluster().inputs());
    api.change(
            "",
            "{'op': 'patch', 'kind': 'switch', 'name': 'hv-1', 'datapath_id': '00000000000000aa'}")
        .ok();
    JsonNode again =
        api.change(
                "?wait=installed&timeout=2s",
                "{'op': 'patch', 'kind': 'switch', 'name': 'hv-1', 'datapath_id': '00000000000000aa'}")
            .ok();
    assertThat(api.get("/v1/groups/" + next).ok().get("installed").asBoolean()).isFalse();
    assertThat(again.get("installed").asBoolean()).isFalse();
    assertThat(again.get("pending_switches").toString()).isEqualTo("[\"hv-1\"]");
    JsonNode other =
        api.send("PATCH", "/v1/switches/hv-1?wait=installed&timeout=60s", "{'description': 'x'}")
            .ok();
    assertThat(other.get("installed").asBoolean()).as("no repeat").isTrue();
  }

  @Test
  void aTenantsEventWithNoOpsSpeaksForAllGroupsThroughItsOwn() {
    api.addTenant("bolt");
    long group =
        api.change(
                "",
                put("port", "acme/a", "'subnet': 'web', 'switch': 'hv-0'"),
                put("port", "bolt/b", "'subnet': 'web', 'switch': 'hv-1'"))
            .ok()
            .get("group")
            .asLong();
    int bolt = key(ResourceName.ofTenant("bolt"));
    CheckedApi tenant = api.as(api.issueToken("bolt"));
    chassis.lost(
        "hv-0", new UnconfirmedRange(key(ResourceName.ofTenant("acme")), 1, UnconfirmedRange.OPEN));
    chassis.lost("hv-1", new UnconfirmedRange(bolt, group, group));
    chassis.reportTo(inputs.cluster().inputs());
    api.change("?wait=installed&timeout=60s", put("network", "bolt/later", "")).ok();
    var now = inputs.controller(0).configuration().current().position();
    var summed = new EventCursor.Awaited(new ChangePlace(now.group(), 0), EventCursor.Debt.SUMMED);
    String feed =
        "/v1/events?cursor="
            + new EventCursor(now.cluster(), EventCursor.after(now).next(), List.of(summed));
    assertThat(tenant.get(feed).ok().get("events")).as("the switch that it left").isEmpty();

    chassis.lost("hv-1");
    JsonNode own =
        tenant.change("?wait=installed&timeout=60s", put("network", "bolt/later", "")).ok();
    assertThat(own.get("installed").asBoolean()).as("its own rules").isTrue();
    assertThat(tenant.get(feed).ok().get("events")).as("another tenant's switch").isEmpty();
    assertThat(api.get(feed).ok().get("events")).as("an operator's feed").isEmpty();

    chassis.lost("hv-0");
    assertThat(tenant.get(feed + "&wait=60s").ok().get("events").toString())
        .isEqualTo("[{\"group\":%d,\"installed\":true,\"ops\":[]}]".formatted(now.group()));
  }

  @Test
  void aMemberThatHasNotHeardOfASwitchCannotTellThatNothingRunsThere() {
    String port = "/v1/tenants/acme/ports/a?spare_running=true";
    String bound = "{'subnet': 'web', 'switch': 'hv-0'}";
    api.send("PUT", port, bound).ok();
    assertThat(api.send("DELETE", port, "").expect(409).get("cuts_off").toString())
        .contains("has heard of its switch");
    String ifEnabled = port.replace("running", "enabled");
    api.send("DELETE", ifEnabled, "").expect(409);
    api.send("PATCH", ifEnabled, "{'enabled': false}").ok();
    api.send("PATCH", ifEnabled, "{'enabled': true}").ok();
    assertThat(api.send("DELETE", port + "&dry_run=true", "").ok().get("dry_run").has("cuts_off"))
        .isTrue();

    chassis.reportTo(inputs.cluster().inputs());
    api.send("DELETE", port, "").ok();
  }

  @Test
  void theGuestsOfAnUnadoptedSwitchStayGuardedWhenItsShardFallsSilent() {
    api.change("", put("port", "acme/a", "'subnet': 'web', 'switch': 'hv-0'")).ok();
    String port = "/v1/tenants/acme/ports/a?spare_running=true";
    int key = key(ResourceName.ofSwitch("hv-0"));
    chassis.tell(
        new LaggingSwitch(
            key,
            "hv-0",
            "foreign",
            List.of(),
            7,
            false,
            true,
            List.of(),
            LaggingSwitch.Condition.DOUBTFUL));
    chassis.reportTo(inputs.cluster().inputs());
    eventually(() -> api.send("DELETE", port + "&dry_run=true", "").text().contains("adopted"));
    eventually(() -> !api.get("/status").ok().get("deaf").asBoolean());

    chassis.host.close();
    eventually(() -> api.get("/status").ok().get("deaf").asBoolean());
    api.send("DELETE", port, "").expect(409);
    api.send("PATCH", "/v1/switches/hv-0", "{'adopt_from': '0000000000000007'}").ok();
    api.send("DELETE", port, "").expect(409);
  }

  @Test
  void aRefusalOfTernsOwnChangeIsLoggedAndNotRepeatedAtOnce() {
    var now = new AtomicLong();
    var problem = new Problem(Problem.Code.TOO_LARGE, "it is vast", Problem.NO_OP, null, null);
    var changes = new OwnChanges(_ -> completedFuture(new Result.Refused(problem)), now::get);
    PrintStream original = System.err;
    var log = new ByteArrayOutputStream();
    System.setErr(new PrintStream(log, true, UTF_8));
    try {
      changes.submit("the failover", new Command.Settle(1, List.of())).join();
    } finally {
      System.setErr(original);
    }
    assertThat(log.toString(UTF_8)).contains("the failover was refused: it is vast");
    assertThat(changes.resting("the failover")).isTrue();
    now.set(Duration.ofSeconds(2).toNanos());
    assertThat(changes.resting("the failover")).isFalse();
  }

  private int key(ResourceName name) {
    return inputs.controller(0).configuration().current().find(name).key();
  }

  /** Confirms every group at once, but for the switches that it has lost. */
  private final class Chassis implements InputLinks.Reporter {
    final NettyHost host;
    final Loop loop;
    final InputLinks links;
    final Int2ObjectMap<LaggingSwitch> lagging = new Int2ObjectOpenHashMap<>();
    volatile long stuckAt = Long.MAX_VALUE;

    private List<Endpoint> reachable = List.of();

    Chassis(String name) {
      host = new NettyHost(inputs.cluster(), inputs.cluster().chassis().getFirst().name());
      loop = host.newLoop("chassis");
      links = new InputLinks(new CutLoop(), name, 1, 1);
    }

    void lacking(String switchName, LaggingSwitch.Contact contact) {
      lacking(switchName, contact, UnconfirmedRange.OPEN);
    }

    void lacking(String switchName, LaggingSwitch.Contact contact, long through) {
      var lack = new UnconfirmedRange(key(ResourceName.ofTenant("acme")), 1, through);
      tell(
          new LaggingSwitch(
              key(ResourceName.ofSwitch(switchName)),
              switchName,
              "in trouble",
              List.of(lack),
              0,
              false,
              false,
              List.of(),
              LaggingSwitch.Condition.DOUBTFUL,
              contact,
              0,
              0));
    }

    /** Its calls to any other input controller go nowhere. */
    private final class CutLoop implements Loop {
      @Override
      public void connect(Endpoint remote, Framing framing, LinkHandler handler) {
        if (reachable.contains(remote)) {
          loop.connect(remote, framing, handler);
        }
      }

      @Override
      public long nanoTime() {
        return loop.nanoTime();
      }

      @Override
      public Handle schedule(long delayNanos, Runnable task) {
        return loop.schedule(delayNanos, task);
      }

      @Override
      public Handle listen(Endpoint local, Framing framing, Supplier<LinkHandler> handlers) {
        return loop.listen(local, framing, handlers);
      }

      @Override
      public void execute(Runnable task) {
        loop.execute(task);
      }
    }

    void reportTo(List<Member> members) {
      links.add(0, this);
      reachable =
          members.stream()
              .map(input -> inputs.cluster().endpoint(input, Member.Service.CONFIRMATIONS))
              .toList();
      loop.execute(
          () -> {
            links.start(reachable);
            loop.every(Duration.ofMillis(20).toNanos(), () -> links.report(true));
          });
    }

    void lost(String switchName, UnconfirmedRange... lacks) {
      int key = key(ResourceName.ofSwitch(switchName));
      lost(key, switchName, false, LaggingSwitch.Condition.DOUBTFUL, lacks);
    }

    void lost(
        int key,
        String switchName,
        boolean deleted,
        LaggingSwitch.Condition condition,
        UnconfirmedRange... lacks) {
      tell(
          new LaggingSwitch(
              key,
              switchName,
              "not connected",
              List.of(lacks),
              0,
              deleted,
              false,
              List.of(),
              condition,
              condition == LaggingSwitch.Condition.DOUBTFUL
                  ? LaggingSwitch.Contact.LOST
                  : LaggingSwitch.Contact.REACHED,
              0,
              0));
    }

    void findsWrong(String switchName, List<Integer> tenants, UnconfirmedRange... lacks) {
      tell(
          new LaggingSwitch(
              key(ResourceName.ofSwitch(switchName)),
              switchName,
              "is empty",
              List.of(lacks),
              0,
              false,
              true,
              tenants,
              LaggingSwitch.Condition.DOUBTFUL));
    }

    void mended(int key) {
      loop.execute(
          () -> {
            lagging.remove(key);
            links.changed(key);
          });
    }

    void tell(LaggingSwitch entry) {
      int key = entry.key();
      loop.execute(
          () -> {
            lagging.put(key, entry);
            links.changed(key);
            stuckAt = Long.MAX_VALUE;
          });
    }

    @Override
    public Progress progress() {
      Configuration applied = inputs.controller(0).configuration();
      long head = Math.min(stuckAt, applied.group());
      return new Progress(applied.cluster(), head, head, Int2LongMaps.EMPTY_MAP, 0);
    }

    @Override
    public Int2ObjectMap<LaggingSwitch> lagging() {
      return lagging;
    }

    @Override
    public void rules(int switchKey, Consumer<Optional<SwitchRules>> answer) {
      answer.accept(Optional.empty());
    }

    @Override
    public void consider(Adoption question) {}
  }
}
