package dev.tern.input.http;

import static dev.tern.input.api.CheckedApi.body;
import static dev.tern.input.api.CheckedApi.put;
import static dev.tern.input.api.CheckedApi.strings;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.input.Inputs;
import dev.tern.input.api.CheckedApi;
import dev.tern.input.api.CheckedApi.Reply;
import dev.tern.launcher.Waiting;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** An operator's calls, on three input controllers. */
@Timeout(120)
class ApiTest {
  private static Inputs inputs;
  private static CheckedApi api;

  @BeforeAll
  static void start(@TempDir Path dir) {
    inputs = new Inputs(dir, 3, Map.of("election_timeout_ms", 1000L));
    api = inputs.api(0);
  }

  @AfterAll
  static void stop() throws IOException {
    inputs.close();
  }

  @Test
  void theDocumentListsExactlyTheRoutesAndTheirParameters() {
    JsonNode document = api.as("").get("/v1/openapi.json").ok();
    var documented = new TreeSet<String>();
    for (var path : document.get("paths").properties()) {
      for (var method : path.getValue().properties()) {
        var query = new TreeSet<String>();
        for (JsonNode reference : method.getValue().path("parameters")) {
          JsonNode parameter =
              reference.has("$ref")
                  ? document.at(reference.get("$ref").asString().substring(1))
                  : reference;
          if (parameter.get("in").asString().equals("query")) {
            query.add(parameter.get("name").asString());
          }
        }
        if (method.getValue().isObject()) {
          documented.add(method.getKey().toUpperCase(Locale.ROOT) + " " + path.getKey() + query);
        }
      }
    }
    assertThat(inputs.controller(0).routes().all())
        .map(route -> route.method() + " " + route.path() + new TreeSet<>(route.parameters()))
        .containsExactlyInAnyOrderElementsOf(documented);
  }

  @Test
  void everyKindIsWrittenReadListedAndDeletedAtItsUrl() {
    List<List<String>> resources =
        List.of(
            List.of(
                "/v1/switches/hv-a",
                "{'address': 'tcp:127.0.0.1:1', 'datapath_id': '00000000000000aa',"
                    + " 'tunnel_ip': '192.168.0.1'}"),
            List.of("/v1/tenants/kinds", "{'quota': {'ports': 5}}"),
            List.of("/v1/tenants/kinds/networks/net", ""),
            List.of(
                "/v1/tenants/kinds/routers/r",
                "{'routes': [{'destination': '0.0.0.0/0', 'nexthop': '10.0.0.9'}]}"),
            List.of(
                "/v1/tenants/kinds/subnets/web",
                "{'network': 'net', 'cidr': '10.0.0.0/24', 'router': 'r'}"),
            List.of(
                "/v1/tenants/kinds/security-groups/caf%C3%A9",
                "{'rules': [{'direction': 'ingress', 'protocol': 'tcp', 'port_min': 80,"
                    + " 'port_max': 81, 'remote_group': 'café'}]}"),
            List.of(
                "/v1/tenants/kinds/ports/p",
                "{'subnet': 'web', 'switch': 'hv-a', 'security_groups': ['café']}"));
    for (List<String> resource : resources) {
      String url = resource.getFirst();
      JsonNode saved = api.send("PUT", url, resource.getLast()).ok().at("/resources/0");
      assertThat(inputs.api(1).get(url).ok()).isEqualTo(saved);
      assertThat(inputs.api(2).get(url.replaceFirst("[^/]+$", "")).ok().get("items"))
          .contains(saved);
      api.send("PUT", url + "?if_revision=0", resource.getLast()).expect(412);
      api.send("PATCH", url + "?if_revision=" + saved.get("revision"), "{}").ok();
    }
    assertThat(strings(api.get("/v1/switches/hv-a/ports").ok().get("items"), "/name"))
        .containsExactly("p");
    api.send("DELETE", "/v1/tenants/kinds", "").expect(409);
    for (List<String> resource : resources.reversed()) {
      api.send("DELETE", resource.getFirst(), "").ok();
      inputs.api(1).get(resource.getFirst()).expect(404);
    }
  }

  @Test
  void aReadAnywhereSeesEachAcknowledgedChange() {
    api.addTenant("reads");
    for (int i = 0; i < 60; i++) {
      String url = "/v1/tenants/reads/ports/p";
      JsonNode saved = inputs.api(i % 3).send("PUT", url, "{'subnet': 'web'}").ok();
      assertThat(inputs.api((i + 1 + i / 30) % 3).get(url).ok())
          .isEqualTo(saved.at("/resources/0"));
    }
  }

  @Test
  void oneKeySentToEveryNodeAtOnceAppliesOnce() {
    long before = api.addTenant("keys").get("group").asLong();
    for (int i = 0; i < 20; i++) {
      String change = body(put("port", "keys/p" + i, "'subnet': 'web', 'if_revision': 0"));
      String key = "key-" + i;
      List<CompletableFuture<Reply>> replies =
          IntStream.range(0, 6)
              .mapToObj(
                  n ->
                      inputs
                          .api(n % 3)
                          .start("POST", "/v1/changes", change, "Idempotency-Key", key))
              .toList();
      // A retry works "installed" out afresh.
      assertThat(
              replies.stream()
                  .map(reply -> ((ObjectNode) reply.join().ok()).without("installed"))
                  .distinct())
          .hasSize(1);
    }
    api.send("DELETE", "/v1/tenants/keys/ports/p0", "", "Idempotency-Key", "key-0").expect(409);
    JsonNode groups = inputs.api(2).get("/v1/groups?from=" + (before + 1)).ok().get("groups");
    assertThat(groups).allMatch(group -> group.get("changes").size() == 1);
    assertThat(strings(groups, "/changes/0/idempotency_key"))
        .isEqualTo(IntStream.range(0, 20).mapToObj(i -> "key-" + i).toList());
  }

  @Test
  void aLargeChangeIsSavedWholeAndListedInPages() {
    api.addTenant("large");
    String[] ops =
        IntStream.range(0, 10_000)
            .mapToObj(i -> put("port", "large/p%05d".formatted(i), "'subnet': 'web'"))
            .toArray(String[]::new);
    assertThat(api.change("", ops).ok().get("resources")).hasSize(10_000);
    List<String> names = new ArrayList<>();
    for (String after = ""; after != null; ) {
      JsonNode page = inputs.api(1).get("/v1/tenants/large/ports?after=" + after).ok();
      assertThat(page.get("items")).hasSize(1000);
      names.addAll(strings(page.get("items"), "/name"));
      after = page.path("next").stringValue(null);
    }
    assertThat(names).hasSize(10_000).isSorted().doesNotHaveDuplicates();
    api.send("DELETE", "/v1/tenants/large?cascade", "").ok();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "dryrun=true",
        "dry_run=maybe",
        "wait=true",
        "wait=installed&timeout=soon",
        "timeout=11m",
        "if_revision=-1"
      })
  void aBadParameterIsNamedAndNothingIsApplied(String query) {
    JsonNode problem = api.send("PUT", "/v1/tenants/never?" + query, "").expect(400);
    assertThat(problem.get("detail").asString())
        .contains(query.replaceFirst(".*&", "").replaceFirst("=.*", ""));
    api.get("/v1/tenants/never").expect(404);
  }

  @Test
  void anEmptyNameOrOneWithASlashReachesNoOtherResource() {
    api.addTenant("ports");
    api.send("DELETE", "/v1/tenants//ports/", "").expect(405);
    api.send("DELETE", "/v1/tenants/ports%2Fsubnets%2Fweb", "").expect(400);
    api.get("/v1/tenants/ports/subnets/web").ok();
  }

  @Test
  void aRefusalNamesTheOperationFieldAndCause() {
    JsonNode problem =
        api.change(
                "",
                put("tenant", "never", ""),
                put("subnet", "never/s", "'network': 'n', 'cidr': '::/64'"))
            .expect(400);
    assertThat(problem.get("op").asInt()).isEqualTo(1);
    assertThat(problem.get("field").asString()).isEqualTo("cidr");
    assertThat(problem.get("cause").asString()).contains("IPv6");
    api.get("/v1/tenants/never").expect(404);
    api.send("POST", "/v1/changes", "{'ops': [").expect(400);
    api.send("POST", "/v1/changes", "[".repeat(100_000)).expect(400);
    api.send("POST", "/v1/changes", " ".repeat((8 << 20) + 1)).expect(413);
    assertThat(api.get("/v1/changes").headers().firstValue("Allow")).hasValue("POST");
    api.get("/v1/ports").expect(404);
  }

  @ParameterizedTest
  @ValueSource(strings = {"50ms", "0.05s", "0.05", "50%20MS"})
  void aWaitThatRunsOutStillSavesAndNamesTheSwitch(String timeout) {
    api.addTenant("waits");
    JsonNode answer =
        api.change(
                "?wait=installed&timeout=" + timeout,
                put(
                    "switch",
                    "hv-w",
                    "'address': 'tcp:127.0.0.1:2', 'datapath_id': '00000000000000bb',"
                        + " 'tunnel_ip': '192.168.0.2'"),
                put("port", "waits/p", "'subnet': 'web', 'switch': 'hv-w'"))
            .ok();
    assertThat(answer.get("installed").asBoolean()).isFalse();
    assertThat(strings(answer.get("pending_switches"), "")).containsExactly("hv-w");
    JsonNode group = inputs.api(1).get("/v1/groups/" + answer.get("group")).ok();
    assertThat(group.get("pending_switches")).isEqualTo(answer.get("pending_switches"));
    assertThat(strings(group.at("/changes/0/ops"), "/name")).containsExactly("hv-w", "p");
  }

  private static String node(String name, int number) {
    return put(
        "switch",
        name,
        "'address': 'tcp:127.0.0.1:%d', 'datapath_id': '%016x', 'tunnel_ip': '192.168.1.%d'"
            .formatted(number, number, number));
  }

  private static String port(String name, String node) {
    return put("port", name, "'subnet': 'web', 'switch': '" + node + "'");
  }

  private static List<String> pending(JsonNode saved) {
    return strings(api.get("/v1/groups/" + saved.get("group")).ok().get("pending_switches"), "");
  }

  @Test
  void aChangeThatNoSwitchLacksIsInstalledThoughNoChassisControllerIsHeard() {
    api.addTenant("nowhere");
    JsonNode answer =
        api.change("?wait=installed&timeout=1ms", put("port", "nowhere/p", "'subnet': 'web'")).ok();
    assertThat(answer.get("installed").asBoolean()).isTrue();
    assertThat(answer.has("pending_switches")).isFalse();
  }

  @Test
  void aSwitchThatATenantLeavesOrThatIsDeletedIsPendingToo() {
    api.addTenant("leaves");
    api.change("", node("from", 11), node("to", 12), node("other", 13)).ok();
    JsonNode plugged = api.change("", port("leaves/p", "from")).ok();
    JsonNode moved = api.change("?wait=installed&timeout=1ms", port("leaves/p", "to")).ok();
    assertThat(strings(moved.get("pending_switches"), "")).containsExactly("from", "to");
    assertThat(pending(plugged)).contains("from").doesNotContain("other");
    assertThat(pending(api.send("DELETE", "/v1/switches/from", "").ok())).containsExactly("from");
    assertThat(pending(api.send("DELETE", "/v1/tenants/leaves?cascade=true", "").ok()))
        .containsExactly("from", "to");
  }

  @Test
  void aSwitchsPortsAreListedByName() {
    api.addTenant("order-b");
    api.addTenant("order-a");
    api.change("", node("ordered", 14)).ok();
    for (String name : List.of("order-a/z", "order-b/x", "order-b/y", "order-a/y")) {
      api.change("", port(name, "ordered")).ok();
    }
    assertThat(api.get("/v1/switches/ordered/ports").ok().get("items"))
        .map(port -> port.get("tenant").asString() + "/" + port.get("name").asString())
        .containsExactly("order-b/x", "order-a/y", "order-b/y", "order-a/z");
  }

  @Test
  void aFollowerIsHeldUntilTheNextGroup() {
    long next = api.addTenant("follow").get("group").asLong() + 1;
    assertThat(api.get("/v1/groups?from=" + next).ok().get("groups")).isEmpty();
    api.get("/v1/groups/" + next).expect(404);
    CompletableFuture<Reply> held =
        inputs.api(1).start("GET", "/v1/groups?wait=1m&from=" + next, "");
    api.send("PUT", "/v1/tenants/follow/networks/other", "").ok();
    assertThat(strings(held.join().ok().get("groups"), "/changes/0/ops/0/name"))
        .containsExactly("other");
  }

  @Test
  void aGroupThatHasLeftTheHistoryIsGoneAndNotMissing(@TempDir Path dir) throws IOException {
    try (var one = new Inputs(dir, 1, Map.of("group_history_bytes", 1024L))) {
      IntStream.range(0, 30).forEach(i -> one.api(0).addTenant("t" + i));
      one.api(0).get("/v1/groups?from=1").expect(410);
      one.api(0).get("/v1/groups/1").expect(410);
      one.api(0).get("/v1/groups/0").expect(404);
    }
  }

  @Test
  void groupsWithoutFromBeginAtTheOldestWhileAFullHistoryMovesOn(@TempDir Path dir)
      throws IOException {
    var tuning = Map.of("group_history_bytes", 1024L, "election_timeout_ms", 1000L);
    try (var three = new Inputs(dir, 3, tuning)) {
      three.api(0).addTenant("first");
      var writing =
          CompletableFuture.runAsync(
              () -> IntStream.range(0, 300).forEach(i -> three.api(0).addTenant("t" + i)),
              Thread.ofPlatform()::start);
      while (!writing.isDone()) {
        assertThat(three.api(1).get("/v1/groups").ok().get("groups")).isNotEmpty();
      }
      writing.join();
    }
  }

  @Test
  void withoutAMajorityCallsAreRefusedButStatusAnswers(@TempDir Path dir) throws IOException {
    try (var three = new Inputs(dir, 3, Map.of())) {
      CheckedApi last = three.api(0);
      String fields =
          "'address': 'tcp:127.0.0.1:1', 'datapath_id': '00000000000000b1', 'tunnel_ip': '192.0.2.1'";
      last.change("", put("switch", "b", fields)).ok();
      String group = "/v1/groups/" + last.send("PUT", "/v1/tenants/b", "").ok().get("group");
      var held =
          Stream.of("/v1/events?wait=10m", "/v1/groups?wait=10m&from=99")
              .map(path -> last.start("GET", path, ""))
              .toList();
      last.get("/v1/tenants").ok();
      three.controller(1).close();
      three.controller(2).close();
      assertThat(Waiting.until(Duration.ofSeconds(60), () -> last.get("/readyz").status() == 503))
          .isTrue();
      for (String method : List.of("PUT", "GET")) {
        Reply refused = last.send(method, "/v1/tenants/a", "");
        assertThat(refused.expect(503).get("detail").asString()).contains("majority");
        assertThat(refused.headers().firstValue("Retry-After")).isPresent();
      }
      last.get(group).expect(503);
      // Only a majority can show that an answer lacks no acknowledged change.
      assertThat(three.controller(0).routes().all())
          .filteredOn(route -> route.method().equals("GET"))
          .map(route -> route.path().replace("{n}", "1").replaceAll("\\{\\w+}", "b"))
          .filteredOn(
              path ->
                  last.get(
                              path
                                  + (path.endsWith("trace")
                                      ? "?to=10.0.0.1"
                                      : path.endsWith("resources") ? "?kind=port" : ""))
                          .status()
                      != 503)
          .containsOnly(
              "/v1/members",
              "/v1/status",
              "/v1/status/switches",
              "/v1/status/switches/b",
              "/v1/status/timing");
      last.get("/v1/status/switches/b").ok();
      last.get("/v1/status/switches/unheard-of").expect(503);
      held.forEach(poll -> poll.orTimeout(10, TimeUnit.SECONDS).join().expect(503));
      assertThat(last.get("/healthz").status()).isEqualTo(200);
      assertThat(last.get("/v1/status").ok().get("nodes"))
          .hasSize(5)
          .noneMatch(node -> node.get("healthy").asBoolean());
    }
  }
}
