package dev.tern.input;

import static dev.tern.input.api.CheckedApi.put;
import static dev.tern.input.api.CheckedApi.strings;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.parse.OperationParser;
import dev.tern.input.api.CheckedApi;
import dev.tern.input.http.Routes;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What is printed is taken back, and events, hints, traces and the trail say what is so. */
@Timeout(120)
class TrueAnswersTest {
  private static Inputs inputs;
  private static CheckedApi api;

  @BeforeAll
  static void start(@TempDir Path dir) {
    inputs = new Inputs(dir, 1, Map.of());
    api = inputs.api(0);
    String fields =
        "'address': 'tcp:127.0.0.1:2', 'datapath_id': '00000000000000bb', 'tunnel_ip': '192.168.0.2'";
    api.change("", put("switch", "hv-0", fields)).ok();
  }

  @AfterAll
  static void stop() throws IOException {
    inputs.close();
  }

  private static String escaped(String name) {
    return URLEncoder.encode(name, UTF_8);
  }

  @ParameterizedTest
  @ValueSource(strings = {"e\u0301", "\u0958", "\ufb2c", "\u212b", "\ud801\udc00"})
  void aNameWorksAsItWasTypedAndAsItIsShown(String letter) {
    String typed = letter.repeat(128);
    String tenant = "/v1/tenants/" + escaped(letter);
    api.send("PUT", tenant, "").ok();
    String path = tenant + "/networks/" + escaped(typed);
    String shown = api.send("PUT", path, "").ok().at("/resources/0/name").asString();
    api.send("PUT", path, api.get(path).ok().toString()).ok();
    assertThat(api.get(tenant + "/networks?after=" + escaped(typed)).ok().get("items")).isEmpty();
    api.send("DELETE", tenant + "/networks/" + escaped(shown), "").ok();
    api.send("PUT", path + "x", "").expect(400);
  }

  @ParameterizedTest
  @ValueSource(strings = {"224.0.0.18/32", "0.0.0.0/32", "10.0.9.9/32"})
  void anAddressPairIsWrittenBackAsItWasRead(String range) {
    api.addTenant("pairs");
    String path = "/v1/tenants/pairs/ports/p";
    api.send("PUT", path, "{'subnet': 'web', 'allowed_address_pairs': [{'ip': '" + range + "'}]}")
        .ok();
    JsonNode read = api.get(path).ok();
    assertThat(api.send("PUT", path, read.toString()).ok().at("/resources/0")).isEqualTo(read);
  }

  @Test
  void aTenantGetsNoEventOfAChangeThatAltersOnlyOthers() {
    api.addTenant("quiet");
    api.addTenant("busy");
    CheckedApi quiet = api.as(api.issueToken("quiet"));
    long from =
        api.change("", put("network", "quiet/net", ""), put("network", "busy/new", ""))
            .ok()
            .get("group")
            .asLong();
    api.change("", put("network", "quiet/own", "")).ok();
    JsonNode events = quiet.get("/v1/events?wait=30s&from=" + from).ok().get("events");
    assertThat(strings(events, "/ops/0/name")).containsExactly("own");
  }

  @Test
  void onlyAnOperatorIsToldWhichExternalNetworkItMayHaveMeant() {
    api.addTenant("curious");
    String fields = "'cidr': '192.0.2.0/24', 'gateway_ip': '192.0.2.1', 'switches': ['hv-0']";
    api.change("", put("external_network", "backbone-7", fields)).ok();
    String router = put("router", "curious/r", "'external_network': 'backbone-1'");
    assertThat(api.change("", router).expect(404).toString()).contains("backbone-7");
    assertThat(api.as(api.issueToken("curious")).change("", router).expect(404).toString())
        .doesNotContain("backbone-7");
  }

  @Test
  void aTraceToAPortIsNotDeliveredToAnotherOfItsAddress() {
    api.addTenant("twins");
    api.change(
            "",
            put("network", "twins/far", ""),
            put("subnet", "twins/far", "'network': 'far', 'cidr': '10.0.0.0/16'"),
            put("port", "twins/a", "'filtered': false, 'subnet': 'web', 'switch': 'hv-0'"),
            put(
                "port",
                "twins/near",
                "'filtered': false, 'subnet': 'web', 'switch': 'hv-0', 'ip': '10.0.0.9'"),
            put("port", "twins/far", "'subnet': 'far', 'switch': 'hv-0', 'ip': '10.0.0.9'"))
        .ok();
    String trace = "/v1/tenants/twins/ports/a/trace?to=";
    assertThat(api.get(trace + "near").ok().at("/trace/port").asString()).isEqualTo("near");
    assertThat(api.get(trace + "far").ok().at("/trace/verdict").asString()).isEqualTo("dropped");
  }

  @Test
  void aTraceFromOutsideGivesNoVerdictOnArp() {
    api.addTenant("inward");
    api.change("", put("port", "inward/a", "'subnet': 'web'")).ok();
    String trace = "/v1/tenants/inward/ports/a/trace?from=192.0.2.1&protocol=";
    api.get(trace + "icmp").ok();
    api.get(trace + "arp").expect(400);
  }

  @Test
  void theTrailTellsWhoIssuedAndRevokedEachTokenOnce() {
    api.addTenant("audited");
    CheckedApi alice =
        api.as(
            api.send("POST", "/v1/tokens?role=operator&name=alice", "")
                .ok()
                .get("token")
                .asString());
    String id = "";
    for (int retry = 0; retry < 2; retry++) {
      String path = "/v1/tenants/audited/tokens";
      id = alice.send("POST", path, "", "Idempotency-Key", "a").ok().get("id").asString();
      alice.send("DELETE", path + "/" + id, "", "Idempotency-Key", "b").ok();
    }
    for (String filter : List.of("", "&tenant=audited")) {
      JsonNode items = api.get("/v1/audit?caller=operator:alice" + filter).ok().get("items");
      assertThat(strings(items, "/token/op")).containsExactly("issue", "revoke");
      assertThat(strings(items, "/token/holder")).containsOnly("tenant:audited/" + id);
      assertThat(api.get("/v1/groups/" + items.at("/0/group")).ok().get("changes")).isEmpty();
    }
    assertThat(api.get("/v1/audit?caller=operator:alice&kind=port").ok().get("items")).isEmpty();
  }

  @Test
  void theTrailTellsTernsOwnChangesFromAnOperators() {
    String body = CheckedApi.body(put("tenant", "own", "")).replace('\'', '"');
    var change = new Change(OperationParser.change(body.getBytes(UTF_8)), null);
    var submit = new Command.Submit(Caller.OPERATOR, change);
    inputs
        .controller(0)
        .configuration()
        .submit(new Command.Resubmit(Command.Resubmit.AT_ONCE, submit))
        .join();
    assertThat(strings(api.get("/v1/audit?tenant=own").ok().get("items"), "/caller"))
        .containsExactly("operator:(tern)");
  }

  @Test
  void operatorsListThePortsThatAreMigratingToASwitch() {
    api.addTenant("moving");
    String fields =
        "'address': 'tcp:127.0.0.1:3', 'datapath_id': '00000000000000cc', 'tunnel_ip': '192.168.0.3'";
    api.change(
            "",
            put("switch", "hv-1", fields),
            put("port", "moving/stays", "'subnet': 'web', 'switch': 'hv-1'"),
            put("port", "moving/goes", "'subnet': 'web', 'switch': 'hv-0'"))
        .ok();
    api.send("PATCH", "/v1/tenants/moving/ports/goes", "{'migrating_to': 'hv-1'}").ok();
    JsonNode items = api.get("/v1/resources?kind=port&migrating_to=hv-1").ok().get("items");
    assertThat(strings(items, "/name")).containsExactly("goes");
    api.as(api.issueToken("moving")).get("/v1/tenants/moving/ports?migrating_to=hv-1").expect(403);

    api.send("PATCH", "/v1/tenants/moving/ports/goes", "{'switch': 'hv-1'}").ok();
    String left = "/v1/resources?kind=port&migrated_from=";
    assertThat(strings(api.get(left + "hv-0").ok().get("items"), "/name")).containsExactly("goes");
    assertThat(api.get(left + "hv-1").ok().get("items")).isEmpty();
    api.as(api.issueToken("moving")).get("/v1/tenants/moving/ports?migrated_from=hv-0").expect(403);
  }

  @Test
  void anOutsideAddressWithNoNetworkIsRefusedTheFirstTimeToo() {
    api.addTenant("stray");
    api.change("", put("external_network", "x", "'cidr': '203.0.113.0/24', 'switches': ['hv-0']"))
        .ok();
    String path = "/v1/tenants/stray/routers/r";
    api.send("PUT", path, "{'external_network': 'x', 'external_ip': '203.0.113.7'}").ok();
    for (String method : List.of("PUT", "PATCH")) {
      String body = "{'external_network': null, 'external_ip': '203.0.113.7'}";
      assertThat(api.send(method, path, body).expect(400).get("field").asString())
          .isEqualTo("external_ip");
      api.send(method, path + "?dry_run=true", body).expect(400);
    }
    api.send("PUT", path, "{'external_ip': '203.0.113.7'}").expect(400);
    api.send("PATCH", path, "{'external_ip': '203.0.113.8'}").ok();
    String named = put("router", "stray/r", "'external_ip': '203.0.113.9'");
    api.change("", named, put("router", "stray/r", "'external_network': 'x'")).ok();
    assertThat(api.get(path).ok().get("external_ip").asString()).isEqualTo("203.0.113.9");
    for (int i = 0; i < 2; i++) {
      assertThat(api.send("PUT", path, "{}").ok().at("/resources/0").has("external_ip")).isFalse();
    }
  }

  @ParameterizedTest
  @CsvSource({"routers, external_ip", "floating-ips, ip"})
  void anOutsideAddressThatIsNamedIsNotReplacedInAnotherNetwork(String kinds, String field) {
    api.addTenant("strays");
    api.change(
            "",
            put("external_network", "old", "'cidr': '192.0.2.0/25', 'switches': ['hv-0']"),
            put("external_network", "new", "'cidr': '192.0.2.128/25', 'switches': ['hv-0']"))
        .ok();
    String path = "/v1/tenants/strays/" + kinds + "/it";
    JsonNode ip =
        api.send("PUT", path, "{'external_network': 'old'}").ok().at("/resources/0/" + field);
    String named = "{'external_network': 'new', '%s': '%s'}".formatted(field, ip.asString());
    for (String method : List.of("PUT", "PATCH")) {
      assertThat(api.send(method, path, named).expect(400).get("field").asString())
          .isEqualTo(field);
    }
    JsonNode moved = api.send("PUT", path, "{'external_network': 'new'}").ok().at("/resources/0");
    assertThat(moved.get(field)).isNotEqualTo(ip);
  }

  @Test
  void aDeleteWithAStaleRevisionDeletesNothing() {
    api.addTenant("careful");
    String path = "/v1/tenants/careful/networks/spare";
    JsonNode read = api.send("PUT", path, "").ok().at("/resources/0/revision");
    JsonNode now = api.send("PATCH", path, "{'mtu': 1400}").ok().at("/resources/0/revision");
    api.send("DELETE", path, "{'revision': " + read + "}").expect(412);
    api.send("DELETE", path, "{'revision': " + now + "}").ok();
  }

  @Test
  void aRequestThatSaysTwoThingsDoesNeither() {
    long revision = api.addTenant("torn").at("/resources/0/revision").asLong();
    String path = "/v1/tenants/torn";
    api.send("DELETE", path + "?cascade&dry_run=true&dry_run=false", "").expect(400);
    api.send("DELETE", path + "?cascade=false", "{'cascade': true}").expect(400);
    api.send("DELETE", path + "?cascade&if_revision=" + revision, "{'if_revision': 0}").expect(400);
    api.send(
            "DELETE",
            path + "?cascade&cascade&if_revision=" + revision,
            "{'cascade': true, 'if_revision': " + revision + "}")
        .ok();
  }

  @Test
  void aNullThatWidensARuleIsRefusedUnlessAnEarlierReleaseSavedItUnderThatKey() {
    api.addTenant("nulls");
    String body =
        CheckedApi.body(
            put(
                "security_group",
                "nulls/g",
                "'rules': [{'direction': 'ingress', 'remote_cidr': null}]"));
    api.send("POST", "/v1/changes", body).expect(400);
    api.send("POST", "/v1/changes?dry_run", body).expect(400);
    api.send("POST", "/v1/changes", body, "Idempotency-Key", "null").expect(400);
    api.get("/v1/tenants/nulls/security-groups/g").expect(404);

    var change =
        new Change(OperationParser.change(body.replace('\'', '"').getBytes(UTF_8)), "null");
    inputs.controller(0).configuration().submit(new Command.Submit(Caller.OPERATOR, change)).join();
    JsonNode saved = api.send("POST", "/v1/changes", body, "Idempotency-Key", "null").ok();
    assertThat(api.get("/v1/groups/" + saved.get("group")).ok().findValues("remote_cidr"))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"if_revision", "revision", "cascade"})
  void soIsAGuardThatIsNull(String guard) {
    String path = "/v1/tenants/" + guard;
    api.send("PUT", path, "").ok();
    String members = "'%s': null".formatted(guard);
    String body = CheckedApi.body(put("tenant", guard, "'description': 'new', " + members));
    api.send("POST", "/v1/changes?dry_run", body).expect(400);
    assertThat(api.send("POST", "/v1/changes", body).expect(400).get("field").asString())
        .isEqualTo(guard);
    api.send("POST", "/v1/changes", body, "Idempotency-Key", guard).expect(400);
    api.send("DELETE", path, "{" + members + "}").expect(400);
    assertThat(api.get(path).ok().has("description")).isFalse();

    var ops = OperationParser.change(body.replace('\'', '"').getBytes(UTF_8), _ -> {});
    var earlier = new Command.Submit(Caller.OPERATOR, new Change(ops, guard));
    inputs.controller(0).configuration().submit(earlier).join();
    api.send("POST", "/v1/changes", body, "Idempotency-Key", guard).ok();
  }

  @Test
  void aRevisionOfZeroIsAGuardToo() {
    api.send("PUT", "/v1/tenants/zero", "{'revision': 0}").ok();
    api.send("PUT", "/v1/tenants/zero", "{'revision': 0, 'description': 'again'}").expect(412);
  }

  @Test
  void noParameterOfAnyCallStandsForItsDefaultWhenItIsBlank() {
    for (Routes.Route route : inputs.controller(0).routes().all()) {
      String path = route.path().replaceAll("\\{\\w+}", "1");
      for (String name : route.parameters()) {
        for (String blank :
            name.equals(Routes.MAY_BE_BLANK) ? List.<String>of() : List.of("=", "=%20")) {
          JsonNode problem = api.send(route.method(), path + "?" + name + blank, "").expect(400);
          assertThat(problem.path("field").asString("")).as(path).isEqualTo(name);
        }
      }
    }
    api.get("/v1/events?cursor").expect(400);
  }

  @Test
  void aPatchWithAListToClearClearsNothingElse() {
    api.addTenant("listed");
    String path = "/v1/tenants/listed/ports/p";
    api.send(
            "PUT",
            path,
            "{'subnet': 'web', 'switch': 'hv-0', 'enabled': false, 'description': 'd'}")
        .ok();
    String unnamed = "'switch': null, 'enabled': null, 'ip': null, 'up': null";
    api.send("PATCH", path, "{'labels': {'a': 'b'}, 'clear': null, " + unnamed + "}").ok();
    api.send("PATCH", path, "{'clear': ['description'], " + unnamed + "}").ok();
    api.send("PATCH", path, "{'clear': null, " + unnamed + "}").expect(400);
    api.send("PATCH", path, "{'clear': ['switch'], 'switch': 'hv-0'}").expect(400);
    JsonNode port = api.get(path).ok();
    assertThat(port.has("description")).isFalse();
    assertThat(port.toString()).contains("\"switch\":\"hv-0\"", "\"enabled\":false", "\"a\":\"b\"");

    api.send("PATCH", "/v1/tenants/listed", "{'quota': {'networks': 5, 'routers': 1}}").ok();
    String quota = "{'quota': {'ports': 3, 'networks': null, 'clear': ['routers']}}";
    assertThat(
            api.send("PATCH", "/v1/tenants/listed", quota)
                .ok()
                .at("/resources/0/quota")
                .propertyNames())
        .containsExactlyInAnyOrder("ports", "networks");
  }

  @Test
  void aBlankTenantDoesNotStandForTheCluster() {
    JsonNode issued = api.send("POST", "/v1/tokens?role=operator&name=ann", "").ok();
    for (String blank : List.of("", "%20")) {
      api.send("DELETE", "/v1/tenants/" + blank + "/tokens/" + issued.get("id").asString(), "")
          .expect(400);
    }
    api.as(issued.get("token").asString()).get("/v1/tenants").ok();
  }
}
