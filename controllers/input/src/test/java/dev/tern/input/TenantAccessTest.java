package dev.tern.input;

import static dev.tern.input.api.CheckedApi.body;
import static dev.tern.input.api.CheckedApi.put;
import static dev.tern.input.api.CheckedApi.strings;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.input.api.CheckedApi;
import dev.tern.input.api.CheckedApi.Reply;
import dev.tern.input.http.Routes;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What a tenant's token allows. Every name that a tenant must not learn contains "hidden". */
@Timeout(120)
class TenantAccessTest {
  @TempDir static Path dir;
  private static Inputs inputs;
  private static CheckedApi operator;
  private static CheckedApi acme;

  @BeforeAll
  static void start() {
    inputs = new Inputs(dir, 3, Map.of("election_timeout_ms", 1000L, "tenant_burst", 100_000L));
    operator = inputs.api(0);
    operator.addTenant("acme");
    operator.addTenant("hidden-rival");
    operator
        .change(
            "",
            put(
                "switch",
                "hidden-hv",
                "'address': 'tcp:127.0.0.1:1', 'datapath_id': '00000000000000aa',"
                    + " 'tunnel_ip': '192.168.7.7'"),
            put("port", "acme/p", "'subnet': 'web', 'switch': 'hidden-hv'"),
            put("port", "hidden-rival/hidden-port", "'subnet': 'web', 'switch': 'hidden-hv'"))
        .ok();
    acme = operator.as(operator.issueToken("acme"));
  }

  @AfterAll
  static void stop() throws IOException {
    inputs.close();
  }

  private static Reply call(CheckedApi api, Routes.Route route, String tenant, String name) {
    String path =
        route
            .path()
            .replaceFirst("^/v1/tenants/\\{\\w+}", "/v1/tenants/" + tenant)
            .replaceAll("\\{\\w+}", name);
    return api.send(route.method(), path, route.method().equals("PATCH") ? "{}" : "");
  }

  private static List<Routes.Route> routes() {
    return inputs.controller(0).routes().all();
  }

  @Test
  void aRetriedRequestGetsTheSameTokenAnywhere() {
    for (String path :
        List.of("/v1/tenants/hidden-rival/tokens", "/v1/tokens?name=ann&role=operator")) {
      String list = path.replaceFirst("\\?.*", "");
      int before = operator.get(list).ok().get("items").size();
      JsonNode first = operator.send("POST", path, "", "Idempotency-Key", path).ok();
      assertThat(inputs.api(1).send("POST", path, "", "Idempotency-Key", path).ok())
          .isEqualTo(first);
      assertThat(operator.get(list).ok().get("items")).hasSize(before + 1);
      CheckedApi holder = inputs.api(2).as(first.get("token").asString());
      holder.get("/v1/tenants").ok();
      operator.send("DELETE", list + "/" + first.get("id").asString(), "").ok();
      holder.get("/v1/tenants").expect(401);
      assertThat(operator.send("POST", path, "", "Idempotency-Key", path).ok()).isEqualTo(first);
      assertThat(operator.get(list).ok().get("items")).hasSize(before);
      holder.get("/v1/tenants").expect(401);
    }
  }

  @Test
  void aComputeServiceReachesOnlyPortsAndEvents() {
    CheckedApi nova =
        operator.as(
            operator
                .send("POST", "/v1/tokens?name=nova&role=compute", "")
                .ok()
                .get("token")
                .asString());
    nova.get("/v1/resources?kind=port").ok();
    nova.get("/v1/resources?kind=subnet").expect(403);
    assertThat(routes())
        .filteredOn(route -> call(nova, route, "acme", "p").status() != 403)
        .map(route -> route.method() + " " + route.path())
        .contains("GET /v1/events", "PATCH /v1/tenants/{tenant}/ports/{name}")
        .allMatch(
            route ->
                route.matches(
                    "GET /v1/(events|resources)|POST /v1/changes|(GET|PATCH) .*/ports(/\\{name})?"));
  }

  @Test
  void aComputeServicesDryRunShowsOnlyPorts() {
    operator.addTenant("shop");
    operator
        .change(
            "",
            put("port", "shop/web", "'subnet': 'web', 'switch': 'hidden-hv'"),
            put("port", "shop/vip", "'subnet': 'web'"),
            put(
                "load_balancer",
                "shop/www",
                "'port': 'vip', 'members': ['web'], 'description': 'x'"))
        .ok();
    String token =
        operator
            .send("POST", "/v1/tokens?name=binder&role=compute", "")
            .ok()
            .get("token")
            .asString();
    JsonNode answer =
        operator
            .as(token)
            .send("PATCH", "/v1/tenants/shop/ports/web?dry_run=true", "{'switch': null}")
            .ok();
    assertThat(answer.propertyNames()).containsExactly("dry_run", "resources");
    assertThat(answer.get("dry_run").has("rules_removed")).isFalse();
  }

  @Test
  void everyRouteNeedsAToken() {
    for (Routes.Route route : routes()) {
      for (String token : List.of("", "wrong", Inputs.TOKEN + "x")) {
        Reply reply = call(operator.as(token), route, "acme", "p");
        reply.expect(401);
        assertThat(reply.headers().firstValue("WWW-Authenticate")).hasValue("Bearer");
      }
    }
    operator.as("wrong").send("POST", "/v1/changes", " ".repeat(1 << 20)).expect(401);
  }

  @Test
  void noRouteShowsWhetherAnothersResourceExists() {
    for (Routes.Route route : routes()) {
      boolean open = route.path().matches("/v1/(changes|events|tenants)");
      if (!open) {
        Reply present = call(acme, route, "hidden-rival", "hidden-port");
        Reply absent = call(acme, route, "nobody", "nothing");
        assertThat(present.status()).as(route.path()).isIn(400, 403);
        assertThat(
                present.text().replace("hidden-rival", "nobody").replace("hidden-port", "nothing"))
            .isEqualTo(absent.text());
      }
      if (route.path().matches("/v1/(switches|groups|status).*|.*/tokens.*")) {
        call(acme, route, "acme", "1").expect(403);
      }
    }
    operator.get("/v1/tenants/hidden-rival/ports/hidden-port").ok();
  }

  @Test
  void ownAnswersShowNoPlacementAndNoOtherTenant() {
    String port = "/v1/tenants/acme/ports/p";
    Reply waited = acme.send("PATCH", port + "?wait=installed&timeout=1ms", "{'enabled': false}");
    assertThat(waited.ok().get("pending_switches").asInt()).isEqualTo(1);
    Reply dryRun = acme.send("PATCH", port + "?dry_run", "{'enabled': true}");
    assertThat(dryRun.ok().get("dry_run")).isEmpty();
    Reply tenants = acme.get("/v1/tenants");
    assertThat(strings(tenants.ok().get("items"), "/name")).containsExactly("acme");
    Reply misspelt = acme.get("/v1/tenants/acme/ports/hiden-port");
    misspelt.expect(404);
    Reply replaced = acme.send("PUT", port, "{'subnet': 'web'}");
    replaced.ok();
    Reply trace = acme.get(port + "/trace?to=10.0.0.1");
    assertThat(trace.ok().at("/trace/steps")).isNotEmpty();
    assertThat(operator.get(port).ok().get("switch").asString()).isEqualTo("hidden-hv");
    assertThat(
            List.of(
                waited,
                dryRun,
                tenants,
                misspelt,
                replaced,
                acme.get(port),
                trace,
                acme.get("/v1/tenants/acme/ports"),
                acme.send("DELETE", "/v1/tenants/acme/subnets/web", "")))
        .allSatisfy(
            reply -> assertThat(reply.text()).doesNotContain("hidden", "ofport", "192.168"));
    assertThat(List.of("/metrics", "/status", "/readyz", "/"))
        .allSatisfy(
            path -> assertThat(acme.as("").get(path).text()).doesNotContain("hidden-", "acme"));
  }

  @Test
  void aTenantCannotPlacePortsRaiseItsQuotaOrReachOut() {
    acme.send("PATCH", "/v1/tenants/acme/ports/p", "{'switch': 'hidden-hv'}").expect(403);
    acme.send("PATCH", "/v1/tenants/acme/ports/p", "{'ofport': 9}").expect(403);
    acme.send("PATCH", "/v1/tenants/acme", "{'quota': {'ports': 9}}").expect(403);
    for (String query : List.of("", "?dry_run")) {
      acme.change(query, put("network", "acme/n2", ""), put("network", "hidden-rival/n2", ""))
          .expect(403);
    }
    acme.get("/v1/tenants/acme/networks/n2").expect(404);
  }

  @Test
  void idempotencyKeysAreTheCallersOwn() {
    String change = body(put("port", "acme/keyed", "'subnet': 'web'"));
    JsonNode first = operator.send("POST", "/v1/changes", change, "Idempotency-Key", "k").ok();
    JsonNode second = acme.send("POST", "/v1/changes", change, "Idempotency-Key", "k").ok();
    assertThat(second.get("group").asLong()).isGreaterThan(first.get("group").asLong());
  }

  @Test
  void aTokenWorksEverywhereAtOnceAndUntilItIsRevoked() throws IOException {
    operator.addTenant("brief");
    String padded = body(put("network", "brief/net", "")) + " ".repeat(20_000);
    String secret = "";
    for (int i = 0; i < 12; i++) {
      JsonNode issued = inputs.api(i % 3).send("POST", "/v1/tenants/brief/tokens", "").ok();
      secret = issued.get("token").asString();
      String id = issued.get("id").asString();
      CheckedApi elsewhere = inputs.api((i + 1) % 3).as(secret);
      elsewhere.send("POST", "/v1/changes", padded).ok();
      assertThat(strings(operator.get("/v1/tenants/brief/tokens").ok().get("items"), "/id"))
          .containsExactly(id);
      inputs.api(i % 3).send("DELETE", "/v1/tenants/brief/tokens/" + id, "").ok();
      elsewhere.get(i % 2 == 0 ? "/v1/tenants/brief" : "/v1/events").expect(401);
      elsewhere.send("POST", "/v1/changes", padded).expect(401);
    }
    try (Stream<Path> files = Files.walk(dir)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        assertThat(Files.readString(file, StandardCharsets.ISO_8859_1).contains(secret)).isFalse();
      }
    }
  }

  @Test
  void aTokenDiesWithItsTenant() {
    operator.addTenant("reborn");
    CheckedApi old = operator.as(operator.issueToken("reborn"));
    operator.send("DELETE", "/v1/tenants/reborn?cascade=true", "").ok();
    operator.addTenant("reborn");
    old.get("/v1/tenants/reborn").expect(401);
  }

  @Test
  void aTenantThatIsMadeAgainInOneChangeHearsNothingOfTheFormer() {
    operator.addTenant("twice");
    JsonNode answer =
        operator
            .change(
                "",
                put("network", "twice/last", ""),
                "{'op': 'delete', 'kind': 'tenant', 'name': 'twice', 'cascade': true}",
                put("tenant", "twice", ""),
                put("network", "twice/first", ""))
            .ok();
    String feed = "/v1/events?wait=30s&from=" + answer.get("group");
    JsonNode page = operator.as(operator.issueToken("twice")).get(feed).ok();
    assertThat(strings(page.at("/events/0/ops"), "/name")).containsExactly("twice", "first");
  }

  @Test
  void aReadThatWaitsTellsNothingOnceItsTokenIsRevoked() throws InterruptedException {
    JsonNode issued = operator.send("POST", "/v1/tokens?name=leaver&role=operator", "").ok();
    long next = inputs.controller(0).configuration().group() + 1;
    var poll =
        operator
            .as(issued.get("token").asString())
            .start("GET", "/v1/groups?wait=60s&from=" + next, "");
    Thread.sleep(500);
    operator.send("DELETE", "/v1/tokens/" + issued.get("id").asString(), "").ok();
    operator.addTenant("hidden-later");
    poll.join().expect(401);
  }

  @Test
  void onlyTheClusterFilesTokenVouchesForADisk() {
    JsonNode issued = operator.send("POST", "/v1/tokens?name=trusting&role=operator", "").ok();
    String path = "/v1/members/" + inputs.cluster().inputs().getFirst().name() + "/trust-disk";
    operator.as(issued.get("token").asString()).send("POST", path, "").expect(403);
  }
}
