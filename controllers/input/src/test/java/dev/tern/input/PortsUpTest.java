package dev.tern.input;

import static dev.tern.input.api.CheckedApi.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.field.ResourceName;
import dev.tern.config.store.Catalog;
import dev.tern.confirm.report.Adoption;
import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.report.Progress;
import dev.tern.confirm.report.SeatReport;
import dev.tern.confirm.report.SwitchRules;
import dev.tern.confirm.report.UnconfirmedRange;
import dev.tern.confirm.uplink.InputLinks;
import dev.tern.input.api.CheckedApi;
import dev.tern.launcher.Waiting;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.node.Endpoint;
import dev.tern.node.Loop;
import dev.tern.node.Member;
import dev.tern.node.NettyHost;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Three input controllers, and a stand-in for a chassis controller that tells them of seats. */
@Timeout(180)
class PortsUpTest {
  /** More than one command to the log holds. 60,000 is full size. */
  private static final int MANY = Integer.getInteger("tern.ports", 6_000);

  private static final String ON_0 = "'subnet': 'web', 'switch': 'hv-0'";

  private Inputs inputs;
  private Chassis chassis;
  private CheckedApi api;
  private volatile @Nullable Endpoint cutOff;

  @BeforeEach
  void start(@TempDir Path dir) {
    inputs = new Inputs(dir, 3, Map.of("election_timeout_ms", 1000L));
    api = inputs.api(0);
    chassis = new Chassis(0, 1, 2);
  }

  @AfterEach
  void stop() throws IOException {
    chassis.host.close();
    inputs.close();
  }

  @Test
  void theStatusListsTheSwitchesOfATenantWhoseChangeStaysInFlight() throws InterruptedException {
    addSwitches(3);
    api.addTenant("acme");
    api.addTenant("bolt");
    api.change("", put("port", "acme/a", ON_0)).ok();
    api.change("", put("port", "bolt/b", "'subnet': 'web', 'switch': 'hv-2'")).ok();
    Catalog before = chassis.catalog();
    int acme = Objects.requireNonNull(before.find(ResourceName.ofTenant("acme"))).key();
    chassis.inFlight = Int2LongMaps.singleton(acme, before.position().group() + 1);
    api.send("PATCH", "/v1/tenants/acme/ports/a", "{'switch': 'hv-1'}").ok();

    awaitLagging("hv-0 waiting", "hv-1 waiting");
    chassis.inFlight = Int2LongMaps.EMPTY_MAP;
    awaitLagging();
  }

  private void awaitLagging(String... expected) throws InterruptedException {
    List<String> listed = List.of("nothing was asked");
    for (int i = 0; i < 300 && !listed.equals(List.of(expected)); i++) {
      Thread.sleep(50);
      listed =
          api.get("/v1/status")
              .ok()
              .get("lagging_switches")
              .valueStream()
              .map(
                  it ->
                      it.get("name").asString()
                          + " "
                          + it.get("reason").asString().split(":", 2)[0])
              .sorted()
              .toList();
    }
    assertThat(listed).containsExactly(expected);
  }

  @Test
  void aPortIsUpFromWhenAChassisControllerSaysSoUntilOneSaysOtherwise() {
    addSwitches(2);
    api.addTenant("acme");
    api.addTenant("bolt");
    CheckedApi bolt = inputs.api(1).as(api.issueToken("bolt"));
    var all = new Follower();
    String boltsCursor = bolt.get("/v1/events").ok().get("cursor").asString();
    JsonNode early = api.change("?wait=up&timeout=100ms", put("port", "acme/a", ON_0)).ok();
    assertThat(List.of(early.get("up"), early.at("/resources/0/up")))
        .noneMatch(JsonNode::asBoolean);
    api.change("", put("port", "bolt/b", ON_0)).ok();

    var reading = inputs.api(2).start("GET", "/v1/tenants/acme/ports/a?wait=up&timeout=60s", "");
    var writing = api.start("PATCH", "/v1/tenants/acme/ports/a?wait=up&timeout=60s", "{}");
    api.get("/v1/tenants/acme/ports/a?wait=up&timeout=300ms").ok();
    assertThat(List.of(reading, writing)).noneMatch(CompletableFuture::isDone);
    chassis.plugAll();
    assertThat(reading.join().ok().get("up").asBoolean()).isTrue();
    assertThat(writing.join().ok().findValuesAsString("up")).containsExactly("true", "true");
    assertThat(all.take(2)).containsExactlyInAnyOrder("acme/a true", "bolt/b true");
    assertThat(
            bolt.get("/v1/events?cursor=" + boltsCursor)
                .ok()
                .get("ports")
                .findValuesAsString("name"))
        .containsExactly("b");

    JsonNode moved = api.send("PATCH", "/v1/tenants/acme/ports/a", "{'switch': 'hv-1'}").ok();
    assertThat(moved.findValuesAsString("up")).containsExactly("false");
    JsonNode back = api.send("PATCH", "/v1/tenants/acme/ports/a", "{'switch': 'hv-0'}").ok();
    assertThat(back.findValuesAsString("up")).as("at a new seat").containsExactly("false");
    assertThat(api.get("/v1/switches/hv-0/ports").ok().findValuesAsString("up"))
        .containsExactly("false", "true");
    assertThat(all.take(1)).containsExactly("acme/a false");

    chassis.host.close();
    assertThat(all.page("2s")).as("silence").isEmpty();
    assertThat(bolt.get("/v1/tenants/bolt/ports/b").ok().get("up").asBoolean()).isTrue();
    chassis = new Chassis(0, 1, 2);
    assertThat(all.take(1)).as("a replica that lacks the switch").containsExactly("bolt/b false");
    assertThat(bolt.get("/v1/tenants/bolt/ports/b").ok().get("up").asBoolean()).isFalse();
  }

  @Test
  void theFeedOfASwitchHasItsOwnPortsAndThoseThatArriveOrLeave() {
    addSwitches(3);
    api.addTenant("acme");
    JsonNode issued = api.send("POST", "/v1/tokens?role=compute&name=nova", "").ok();
    var first = new SwitchFollower("hv-0", issued.get("token").asString());
    var second = new SwitchFollower("hv-1", issued.get("token").asString());
    String port = "/v1/tenants/acme/ports/a";
    api.change(
            "",
            put("network", "acme/other", ""),
            put("port", "acme/far", "'subnet': 'web', 'switch': 'hv-2'"),
            put("port", "acme/a", ON_0))
        .ok();
    assertThat(first.take(1)).containsExactly("put a hv-0");
    chassis.plugAll();
    assertThat(first.take(1)).containsExactly("a true");
    api.send("PATCH", "/v1/tenants/acme/subnets/web", "{'cidr': '10.9.0.0/16'}").ok();
    assertThat(first.take(1)).containsExactly("patch a hv-0");
    chassis.unplugAll();
    assertThat(first.take(1)).containsExactly("a false");

    api.send("PATCH", port, "{'migrating_to': 'hv-1'}").ok();
    assertThat(List.of(first.take(1), second.take(1))).containsOnly(List.of("patch a hv-0"));
    chassis.plugOnHv1("a");
    api.send("PATCH", port + "?wait=up&timeout=60s", "{'switch': 'hv-1'}").ok();
    assertThat(first.take(1)).startsWith("patch a hv-1").doesNotContain("a true");
    assertThat(second.take(2)).contains("patch a hv-1", "a true");
    api.send("DELETE", "/v1/tenants/acme?cascade", "").ok();
    second.until("delete a gone");
  }

  @Test
  void itIsRefusedToTenantsAndEndsWithItsSwitch() {
    addSwitches(1);
    api.addTenant("acme");
    api.as(api.issueToken("acme")).get("/v1/events?switch=hv-0").expect(403);
    api.get("/v1/events?switch=hv-9").expect(404);
    api.get(
            "/v1/events?switch=hv-0&cursor="
                + api.get("/v1/events?switch=hv-0&from=1").ok().get("cursor").asString())
        .ok();
    String next =
        "/v1/events?switch=hv-0&wait=60s&cursor=" + new SwitchFollower("hv-0", Inputs.TOKEN).cursor;
    var waiting = inputs.api(1).start("GET", next, "");
    ObjectNode same = ((ObjectNode) api.get("/v1/switches/hv-0").ok()).without("revision");
    api.change(
            "",
            "{'op': 'delete', 'kind': 'switch', 'name': 'hv-0'}",
            same.put("op", "put").toString())
        .ok();
    waiting.join().expect(410);
    api.get(next).expect(410);
  }

  /** Lists a switch's ports, and then follows them at each controller in turn. */
  private final class SwitchFollower {
    private final String name;
    private final String token;
    private String cursor;
    private int asked;

    SwitchFollower(String name, String token) {
      this.name = name;
      this.token = token;
      cursor = api.as(token).get("/v1/switches/" + name + "/ports").ok().get("cursor").asString();
    }

    void until(String told) {
      while (!take(1).contains(told)) {}
    }

    List<String> take(int count) {
      List<String> told = new ArrayList<>();
      while (told.size() < count) {
        String path = "/v1/events?resources&wait=60s&switch=" + name + "&cursor=" + cursor;
        JsonNode page = inputs.api(asked++ % 3).as(token).get(path).ok();
        cursor = page.get("cursor").asString();
        for (JsonNode event : page.get("events")) {
          for (JsonNode op :
              event.get("installed").asBoolean() ? event.get("ops") : List.<JsonNode>of()) {
            told.add(
                op.get("op").asString()
                    + " "
                    + op.get("name").asString()
                    + " "
                    + op.at("/resource/switch").asString("gone"));
          }
        }
        page.get("ports")
            .forEach(port -> told.add(port.get("name").asString() + " " + port.get("up")));
      }
      return told;
    }
  }

  @Test
  void aChangeThatWouldCutOffARunningGuestSaysSoAndCanBeRefused() {
    addSwitches(2);
    api.addTenant("acme");
    api.change("", put("port", "acme/runs", ON_0)).ok();
    chassis.plugAll();
    String port = "/v1/tenants/acme/ports/runs";
    assertThat(api.get(port + "?wait=up&timeout=60s").ok().get("up").asBoolean()).isTrue();
    api.change("?spare_running", put("port", "acme/stopped", ON_0)).ok();
    for (String call :
        List.of(
            "DELETE /v1/tenants/acme?cascade& ",
            "DELETE /v1/switches/hv-0?cascade& ",
            "DELETE " + port + "? ",
            "PATCH /v1/tenants/acme/subnets/web? {'cidr':'10.9.0.0/16'}",
            "PATCH /v1/switches/hv-0? {'datapath_id':'00000000000fffff'}",
            "PATCH " + port + "? {'switch':'hv-1'}",
            "PATCH " + port + "? {'enabled':false}",
            "PATCH " + port + "? {'iface_id':'x'}",
            "PATCH " + port + "? {'mac':'02:00:00:00:00:01'}")) {
      String[] parts = call.split(" ", 3);
      JsonNode cut =
          api.send(parts[0], parts[1] + "spare_running", parts[2]).expect(409).get("cuts_off");
      assertThat(cut.findValuesAsString("name")).as(call).containsExactly("runs");
      assertThat(api.send(parts[0], parts[1] + "dry_run", parts[2]).ok().at("/dry_run/cuts_off"))
          .isEqualTo(cut);
    }
    for (String harmless : List.of("{'description': 'x'}", "{'migrating_to': 'hv-1'}")) {
      api.send("PATCH", port + "?spare_running", harmless).ok();
    }
    api.send("PATCH", port + "?spare_running", "{'switch': 'hv-1'}").expect(409);
    chassis.plugOnHv1("runs");
    assertThat(
            Waiting.until(
                Duration.ofSeconds(60),
                () ->
                    api.send("PATCH", port + "?spare_running", "{'switch': 'hv-1'}").status()
                        == 200))
        .isTrue();
  }

  @Test
  void aRetryGetsItsFirstAnswerThoughThePortHasComeUpSince() {
    addSwitches(2);
    api.addTenant("acme");
    String port = "/v1/tenants/acme/ports/a";
    String unbind = "{'switch': null}";
    api.send("PUT", port, "{" + ON_0 + "}").ok();
    JsonNode first =
        api.send("PATCH", port + "?spare_running", unbind, "Idempotency-Key", "k").ok();
    api.send("PUT", port, "{" + ON_0 + "}").ok();
    chassis.plugAll();
    assertThat(api.get(port + "?wait=up&timeout=60s").ok().get("up").asBoolean()).isTrue();

    JsonNode again =
        api.send("PATCH", port + "?spare_running", unbind, "Idempotency-Key", "k").ok();
    assertThat(again.get("group")).isEqualTo(first.get("group"));
    assertThat(api.get(port).ok().get("up").asBoolean()).isTrue();
    assertThat(
            api.send("PATCH", port + "?spare_running", unbind, "Idempotency-Key", "new")
                .expect(409)
                .get("cuts_off"))
        .hasSize(1);
    api.send("PATCH", port, unbind, "Idempotency-Key", "new").ok();
  }

  @Test
  void whileNoChassisControllerIsHeardEveryAnswerSaysThatUpIsStale() {
    addSwitches(1);
    api.addTenant("acme");
    String[] ports =
        IntStream.range(0, 200)
            .mapToObj(i -> put("port", "acme/p" + i, i % 2 == 0 ? ON_0 : "'subnet': 'web'"))
            .toArray(String[]::new);
    api.change("", ports).ok();
    CheckedApi tenant = api.as(api.issueToken("acme"));
    chassis.plugAll();
    String port = "/v1/tenants/acme/ports/p0";
    JsonNode heard = api.get(port + "?wait=up&timeout=60s").ok();
    assertThat(heard.get("up").asBoolean()).isTrue();
    assertThat(heard.has("up_stale")).isFalse();

    chassis.host.close();
    IntStream.range(0, 3).forEach(asked -> awaitStale(inputs.api(asked), port, true));
    JsonNode stale = tenant.get(port + "?wait=up&timeout=100ms").ok();
    assertThat(List.of(stale.get("up"), stale.get("up_stale"))).allMatch(JsonNode::asBoolean);
    for (JsonNode all :
        List.of(
            tenant.get("/v1/tenants/acme/ports").ok().get("items"),
            api.change("", ports).ok().get("resources"),
            api.change("?dry_run", ports).ok().get("resources"))) {
      assertThat(all).hasSize(200).allMatch(it -> it.has("up_stale") == it.get("up").asBoolean());
    }
    JsonNode page = api.get("/v1/events?from=1&resources=true").ok();
    assertThat(page.get("up_stale").asBoolean()).isTrue();
    assertThat(page.get("events").findValues("up_stale")).as("a copy would keep it").isEmpty();

    JsonNode back = tenant.send("PUT", port + "?wait=up&timeout=100ms", stale.toString()).ok();
    assertThat(back.get("up").asBoolean()).isFalse();
    assertThat(back.at("/resources/0")).isEqualTo(stale);
    api.send("DELETE", port + "?spare_running", "").expect(409);

    var waiting = api.start("GET", port + "?wait=up&timeout=60s", "");
    chassis = new Chassis(0, 1, 2);
    chassis.plugAll();
    assertThat(waiting.join().ok()).isEqualTo(heard);
    assertThat(api.get("/v1/events").ok().has("up_stale")).isFalse();
  }

  @Test
  void aPortIsStaleUntilANewChassisControllerHasLookedAtItsOwnSwitch() {
    addSwitches(2);
    api.addTenant("acme");
    String stays = "/v1/tenants/acme/ports/stays";
    String moves = "/v1/tenants/acme/ports/moves";
    api.send("PUT", stays, "{" + ON_0 + "}").ok();
    api.send("PUT", moves, "{" + ON_0 + "}").ok();
    api.send("PATCH", moves, "{'migrating_to': 'hv-1'}").ok();
    chassis.plugAll();
    chassis.plugOnHv1("moves");
    api.get(stays + "?wait=up&timeout=60s").ok();
    assertThat(
            api.send("PATCH", moves + "?wait=up&timeout=60s", "{'switch': 'hv-1'}")
                .ok()
                .get("up")
                .asBoolean())
        .isTrue();
    chassis.host.close();
    awaitStale(api, moves, true);

    chassis = new Chassis(0, 1, 2);
    chassis.plugOnHv1("moves");
    awaitStale(api, moves, false);
    assertThat(api.get(moves).ok().get("up").asBoolean()).isTrue();
    JsonNode unseen = api.get(stays).ok();
    assertThat(unseen.has("up_stale")).isEqualTo(unseen.get("up").asBoolean());
  }

  private static void awaitStale(CheckedApi reader, String port, boolean stale) {
    assertThat(
            Waiting.until(
                Duration.ofSeconds(20), () -> reader.get(port).ok().has("up_stale") == stale))
        .isTrue();
  }

  @Test
  void oneControllerThatHearsIsEnoughForAll() {
    addSwitches(1);
    api.addTenant("acme");
    var follower = new Follower();
    for (int hearing = 0; hearing < 3; hearing++) {
      api.change("", put("port", "acme/p" + hearing, ON_0)).ok();
      chassis.host.close();
      chassis = new Chassis(hearing);
      chassis.plugAll();
      for (int asked = 0; asked < 3; asked++) {
        String path = "/v1/tenants/acme/ports/p" + hearing + "?wait=up&timeout=60s";
        JsonNode port = inputs.api(asked).get(path).ok();
        assertThat(port.get("up").asBoolean()).isTrue();
        assertThat(port.has("up_stale")).isFalse();
      }
      assertThat(follower.take(1)).containsExactly("acme/p" + hearing + " true");
    }
    assertThat(follower.page("2s")).isEmpty();
  }

  @Test
  void whileAPortFlapsNoWaitEndsEarlyAndEachChangeThatIsReadHasItsEvent() {
    addSwitches(1);
    api.addTenant("acme");
    api.change("", put("port", "acme/a", ON_0)).ok();
    var follower = new Follower();
    String port = "/v1/tenants/acme/ports/a";
    for (int round = 0; round < 30; round++) {
      var waiting = inputs.api(round % 3).start("GET", port + "?wait=up&timeout=60s", "");
      chassis.plugAll();
      assertThat(waiting.join().ok().get("up").asBoolean()).isTrue();
      chassis.unplugAll();
      CheckedApi other = inputs.api((round + 1) % 3);
      assertThat(
              Waiting.until(
                  Duration.ofSeconds(60), () -> !other.get(port).ok().get("up").asBoolean()))
          .isTrue();
      assertThat(follower.page("0s")).containsExactly("acme/a true", "acme/a false");
    }
  }

  @Test
  void aWaitEndsWithItsPortAndOtherWordsAreRefused() {
    api.addTenant("acme");
    String port = "/v1/tenants/acme/ports/a";
    api.send("PUT", port + "?wait=upp", "{'subnet': 'web'}").expect(400);
    api.get(port).expect(404);
    api.send("PUT", port, "{'subnet': 'web', 'up': true}").ok();
    assertThat(api.get(port).ok().get("up").asBoolean()).isFalse();
    api.get(port + "?wait=installed").expect(400);
    api.get("/v1/events?cursor=" + new Follower().cursor + "x").expect(400);

    var waiting = api.start("GET", port + "?wait=up&timeout=10m", "");
    api.send("DELETE", port, "").ok();
    waiting.join().expect(404);
  }

  @Test
  void aWaitIsNotMetByAPortThatHasTakenTheName() {
    addSwitches(1);
    api.addTenant("acme");
    String ports = "/v1/tenants/acme/ports/";
    Function<String, JsonNode> write =
        name ->
            api.send(
                    "PUT",
                    ports + name + "?wait=up&timeout=60s",
                    "{" + ON_0 + "}",
                    "Idempotency-Key",
                    name)
                .ok();
    for (String name : List.of("a", "b", "c")) {
      api.send("PUT", ports + name, "{" + ON_0 + "}", "Idempotency-Key", name).ok();
    }
    String delete = "{'op': 'delete', 'kind': 'port', 'tenant': 'acme', 'name': 'a'}";
    api.change("", delete, put("port", "acme/a", ON_0)).ok();
    api.send("DELETE", ports + "b", "").ok();
    api.send("PUT", ports + "b", "{" + ON_0 + "}").ok();
    api.addTenant("bolt");
    String cascade = "{'op': 'delete', 'kind': 'tenant', 'name': 'bolt', 'cascade': true}";
    api.change("", cascade, put("port", "acme/c", ON_0 + ", 'description': 'the same port'")).ok();
    chassis.plugAll();
    assertThat(Stream.of("a", "b", "c").map(name -> write.apply(name).get("up").asBoolean()))
        .containsExactly(false, false, true);
  }

  @Test
  void aMemberThatHasLostTheOthersDoesNotSayThatAPortStayedDown() throws IOException {
    api.addTenant("acme");
    String port = "/v1/tenants/acme/ports/a";
    CheckedApi acme = api.as(api.issueToken("acme"));
    var writing =
        api.start(
            "PUT", port + "?wait=up&timeout=10m", "{'subnet': 'web'}", "Idempotency-Key", "k");
    assertThat(Waiting.until(Duration.ofSeconds(60), () -> api.get(port).status() == 200)).isTrue();
    var reading = acme.start("GET", port + "?wait=up&timeout=10m", "");
    api.get(port + "?wait=up&timeout=300ms").ok();
    inputs.controller(1).close();
    inputs.controller(2).close();
    reading.orTimeout(60, TimeUnit.SECONDS).join().expect(503);
    assertThat(writing.orTimeout(60, TimeUnit.SECONDS).join().status()).isIn(503, 504);
  }

  @Test
  void aMemberThatAloneHearsNoChassisControllerSendsItsClientsElsewhere() {
    addSwitches(1);
    api.addTenant("acme");
    JsonNode group =
        api.change("?wait=installed&timeout=60s", put("port", "acme/a", ON_0)).ok().get("group");
    Catalog catalog = chassis.catalog();
    int acme = Objects.requireNonNull(catalog.find(ResourceName.ofTenant("acme"))).key();
    int key = Objects.requireNonNull(catalog.find(ResourceName.ofSwitch("hv-0"))).key();
    chassis.host.close();
    cutOff =
        inputs
            .cluster()
            .endpoint(inputs.cluster().inputs().getFirst(), Member.Service.CONFIRMATIONS);
    chassis = new Chassis(1, 2);
    chassis.lists(
        new LaggingSwitch(
            key,
            "hv-0",
            "is empty",
            List.of(),
            0,
            false,
            true,
            List.of(acme),
            LaggingSwitch.Condition.DOUBTFUL));
    for (String path :
        List.of(
            "/v1/groups/%s?wait=installed&timeout=1s",
            "/v1/groups/%s", "/v1/events?from=%s&wait=5s")) {
      assertThat(
              Waiting.until(
                  Duration.ofSeconds(60), () -> api.get(path.formatted(group)).status() == 503))
          .as(path)
          .isTrue();
    }

    // With no table wrong, a change that the log does not record still ends the feed.
    chassis.lists(
        new LaggingSwitch(
            key,
            "hv-0",
            "is late",
            List.of(new UnconfirmedRange(acme, group.asLong() + 1, UnconfirmedRange.OPEN)),
            0,
            false,
            true,
            List.of(),
            LaggingSwitch.Condition.SOUND));
    assertThat(
            Waiting.until(
                Duration.ofSeconds(60), () -> api.get("/v1/groups/" + group).status() == 200))
        .isTrue();
    String feed =
        "/v1/events?wait=5s&from=" + api.change("", put("port", "acme/b", ON_0)).ok().get("group");
    assertThat(Waiting.until(Duration.ofSeconds(60), () -> api.get(feed).status() == 503)).isTrue();
  }

  @Test
  void manyPortsComeUpAtOnceAndEachHasOneEvent() {
    addSwitches(MANY / 15);
    for (int first = 0; first < MANY; first += 300) {
      String tenant = "t" + first;
      api.addTenant(tenant);
      api.change(
              "",
              IntStream.range(first, first + 300)
                  .mapToObj(
                      i ->
                          put(
                              "port",
                              tenant + "/p" + i,
                              "'subnet': 'web', 'switch': 'hv-%d'".formatted(i / 15)))
                  .toArray(String[]::new))
          .ok();
    }
    var follower = new Follower();
    chassis.plugAll();
    assertThat(follower.take(MANY))
        .hasSize(MANY)
        .doesNotHaveDuplicates()
        .allMatch(event -> event.endsWith("true"));
  }

  @Test
  void aLongAnswerSaysOfEachPortWhetherItIsUpNowWithOrWithoutAWait() {
    addSwitches(1);
    api.addTenant("acme");
    String[] ports =
        IntStream.range(0, 200)
            .mapToObj(i -> put("port", "acme/p" + i, i % 2 == 0 ? ON_0 : "'subnet': 'web'"))
            .toArray(String[]::new);
    JsonNode first = api.change("?wait=installed", ports).ok().get("resources");
    assertThat(first.findValuesAsString("up")).hasSize(200).containsOnly("false");

    chassis.plugAll();
    api.get("/v1/tenants/acme/ports/p0?wait=up&timeout=60s").ok();
    for (String query : List.of("", "?wait=installed")) {
      assertThat(api.change(query, ports).ok().get("resources"))
          .hasSize(200)
          .allMatch(port -> port.get("up").asBoolean() == port.hasNonNull("switch"));
    }
  }

  @Test
  void aDryRunNamesTheSwitchesToAdoptThatNobodyCanRead() {
    addSwitches(1);
    String adopt = "{'adopt_from': '00000000000000aa'}";
    JsonNode answer = api.send("PATCH", "/v1/switches/hv-0?dry_run=true", adopt).ok();
    assertThat(CheckedApi.strings(answer.at("/dry_run/uncounted_switches"), ""))
        .containsExactly("hv-0");
  }

  private void addSwitches(int count) {
    for (int first = 0; first < count; first += 200) {
      api.change(
              "",
              IntStream.range(first, Math.min(count, first + 200))
                  .mapToObj(
                      i ->
                          put(
                              "switch",
                              "hv-" + i,
                              "'address': 'tcp:127.0.0.1:1', 'datapath_id': '%016x', 'tunnel_ip': '172.16.%d.%d'"
                                  .formatted(i + 1, i / 200, i % 200 + 1)))
                  .toArray(String[]::new))
          .ok();
    }
  }

  /** Asks another input controller each time. */
  private final class Follower {
    String cursor = api.get("/v1/events").ok().get("cursor").asString();
    private int asked;

    List<String> take(int count) {
      List<String> events = new ArrayList<>();
      while (events.size() < count) {
        events.addAll(page("1s"));
      }
      return events;
    }

    /** Waits for a port's event, past those of changes. */
    List<String> page(String wait) {
      List<String> events = new ArrayList<>();
      JsonNode page;
      do {
        page = inputs.api(asked++ % 3).get("/v1/events?wait=" + wait + "&cursor=" + cursor).ok();
        cursor = page.get("cursor").asString();
        for (JsonNode port : page.get("ports")) {
          events.add(
              port.get("tenant").asString()
                  + "/"
                  + port.get("name").asString()
                  + " "
                  + port.get("up"));
        }
      } while (events.isEmpty() && !page.get("events").isEmpty());
      return events;
    }
  }

  /** Confirms every group at once. */
  private final class Chassis implements InputLinks.Reporter {
    final String name = inputs.cluster().chassis().getFirst().name();
    final NettyHost host = new NettyHost(inputs.cluster(), name);
    final Loop loop = host.newLoop("chassis");
    final InputLinks links = new InputLinks(withoutTheCut(), name, 1, 1);

    Chassis(int... heardBy) {
      links.add(0, this);
      loop.execute(
          () -> {
            links.start(
                IntStream.of(heardBy)
                    .mapToObj(inputs.cluster().inputs()::get)
                    .map(input -> inputs.cluster().endpoint(input, Member.Service.CONFIRMATIONS))
                    .toList());
            loop.every(Duration.ofMillis(20).toNanos(), () -> links.report(true));
          });
    }

    /** It would else dial every member that the others name. */
    private Loop withoutTheCut() {
      return (Loop)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {Loop.class},
              (_, method, arguments) ->
                  method.getName().equals("connect") && arguments[0].equals(cutOff)
                      ? null
                      : method.invoke(loop, arguments));
    }

    volatile Int2LongMap inFlight = Int2LongMaps.EMPTY_MAP;

    private final Int2ObjectMap<LaggingSwitch> lagging = new Int2ObjectOpenHashMap<>();

    void lists(LaggingSwitch entry) {
      loop.execute(
          () -> {
            lagging.put(entry.key(), entry);
            links.changed(entry.key());
          });
    }

    Catalog catalog() {
      return inputs.controller(0).configuration().current();
    }

    void plugAll() {
      Catalog catalog = catalog();
      for (Resource node : catalog.all(Resource.SYSTEM_TENANT, Kind.SWITCH).toList()) {
        var seats =
            IntOpenHashSet.toSet(
                catalog.portsOn(node.key()).mapToInt(port -> ((Port) port).binding().seat()));
        var report = new SeatReport(catalog.position().cluster(), true, seats);
        loop.execute(() -> links.seats(node.key(), report));
      }
    }

    /** Tells of hv-1 alone, with this port there. */
    void plugOnHv1(String name) {
      Catalog catalog = catalog();
      Port.Binding at =
          Objects.requireNonNull(catalog.find(new ResourceName(Kind.PORT, "acme", name)))
              .bindings()
              .stream()
              .filter(each -> catalog.get(Kind.SWITCH, each.switchKey()).name().equals("hv-1"))
              .findAny()
              .orElseThrow();
      var report = new SeatReport(catalog.position().cluster(), true, IntSet.of(at.seat()));
      loop.execute(() -> links.seats(at.switchKey(), report));
    }

    void unplugAll() {
      Catalog catalog = catalog();
      var report = new SeatReport(catalog.position().cluster(), true, IntSet.of());
      catalog
          .all(Resource.SYSTEM_TENANT, Kind.SWITCH)
          .forEach(node -> loop.execute(() -> links.seats(node.key(), report)));
    }

    @Override
    public Progress progress() {
      var at = catalog().position();
      return new Progress(at.cluster(), at.group(), at.group(), inFlight, 0);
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
