package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The client commands and the examples, each test starting from the three-tier tenant. */
class ClientCommandsTest {
  private static final String THREE_TIER = Cli.ROOT.resolve("examples/three-tier.yaml").toString();
  private static final String SUBNET_MOVE =
      Cli.ROOT.resolve("examples/subnet-move.yaml").toString();
  private static final String PATIENCE = "--timeout=60s";

  @TempDir static Path dir;
  private static TestCluster cluster;

  @BeforeAll
  static void start() {
    cluster = TestCluster.start(dir.resolve("cluster"), 4);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @BeforeEach
  void applyExample() {
    assertThat(cluster.cli("apply", "-f", THREE_TIER, "--wait", PATIENCE).ok().out())
        .contains("ip=10.0.3.10", "and installed.");
  }

  @AfterEach
  void deleteExample() {
    cluster.cli("delete", "-f", THREE_TIER, "--wait", PATIENCE).ok();
    assertThat(cluster.cli("get", "all", "-o", "json").json().get("items")).isEmpty();
  }

  @Test
  void aDryRunForetellsTheSubnetMove() {
    JsonNode effect =
        cluster.cli("apply", "-f", SUBNET_MOVE, "--dry-run", "-o", "json").json().get("dry_run");
    assertThat(effect.get("switches").asInt()).isEqualTo(4);
    assertThat(cluster.cli("rules", "hv-0").ok().out())
        .contains("10.0.2.0/24")
        .doesNotContain("10.8.2.");
    cluster.cli("apply", "-f", SUBNET_MOVE, "--wait", PATIENCE).ok();
    assertThat(cluster.cli("get", "port", "shop/app-1").ok().out()).contains("10.8.2.2");
    assertThat(cluster.cli("rules", "hv-0").ok().out())
        .contains("10.8.2.0/24")
        .doesNotContain("10.0.2.");
  }

  @Test
  void whatGetPrintsApplyTakesBack() throws IOException {
    String saved = cluster.cli("get", "all", "-t", "shop", "-o", "yaml").ok().out();
    assertThat(cluster.cli("delete", "tenant", "shop").err()).contains("; --cascade deletes all");
    cluster.cli("delete", "tenant", "shop", "--cascade", "--wait", PATIENCE).ok();
    assertThat(cluster.cli("apply", "-f", file(saved)).err())
        .contains("deleted since", "--overwrite");
    cluster.cli("apply", "-f", file(saved), "--overwrite").ok();
    assertThat(cluster.cli("get", "all", "-o", "yaml").ok().out().replaceAll("revision: \\d+", ""))
        .isEqualTo(saved.replaceAll("revision: \\d+", ""));
  }

  @Test
  void aRefusalGivesFileLineAndCauseAndAppliesNothing() throws IOException {
    String file = file("- {kind: network, name: extra}\n- kind: port\n  name: p\n  subnet: wbe\n");
    Cli.Result missing = cluster.cli("apply", "-f", file, "-t", "shop");
    assertThat(missing.exitCode()).isEqualTo(1);
    assertThat(missing.err())
        .isEqualToIgnoringNewLines(
            "tern: "
                + file
                + ":4: port shop/p: subnet: there is no subnet shop/wbe; did you mean \"web\"?");
    assertThat(cluster.cli("get", "network", "shop/extra").exitCode()).isEqualTo(1);
    Cli.Result invalid =
        cluster.cli("apply", "-f", file("kind: tenant\nname: t\nqouta: {}"), "-o", "json");
    assertThat(invalid.exitCode()).isEqualTo(2);
    assertThat(invalid.out()).contains("\"line\" : 3", "did you mean");
  }

  @Test
  void anExportAppliesBackAtAnySizeAndChangesNothing() throws IOException {
    String token = "--token=" + cluster.cli("token", "issue", "shop").ok().out().strip();
    String before = cluster.cli("get", "all", "-o", "yaml").ok().out();
    cluster
        .cli("apply", "-f", file(cluster.cli("get", "all", token, "-o", "yaml").ok().out()))
        .ok();
    assertThat(cluster.cli("get", "all", "-o", "yaml").ok().out()).isEqualTo(before);
    assertThat(cluster.cli("apply", "-f", file("items: []")).ok().out())
        .contains("nothing to apply");

    // The first and the last group name each other, and no change can hold both.
    var export = new StringBuilder("- {kind: tenant, name: big, revision: 1}\n");
    for (int i = 0; i < 10_000; i++) {
      export.append("- {kind: network, tenant: big, name: n%d, revision: 1}\n".formatted(i));
      export.append(
          "- {kind: security_group, tenant: big, name: g%d, revision: 1, rules: [{direction: ingress, remote_group: g%d}]}\n"
              .formatted(i, 9999 - i));
    }
    assertThat(
            cluster.cli("apply", "-f", file(export.toString()), "-o", "json").json().get("changes"))
        .hasSizeGreaterThan(1);
    assertThat(cluster.cli("get", "security_group", "big/g9999").ok().out()).contains("from g0");
    cluster.cli("delete", "tenant", "big", "--cascade").ok();
  }

  @Test
  void aLargeExportThatStoppedHalfwayIsFinishedByRunningItAgain() throws IOException {
    for (String tenant : List.of("keyed", "plain")) {
      cluster
          .cli("apply", "-f", file("{kind: tenant, name: %s, quota: {ports: 0}}".formatted(tenant)))
          .ok();
      String export = file(largeExport(tenant, "", ""));
      Cli.Result stopped = cluster.cli("apply", "-f", export);
      assertThat(stopped.exitCode()).isEqualTo(1);
      assertThat(stopped.err()).contains("quota", "run the command again");
      String key = stopped.err().replaceFirst("(?s).*--idempotency-key (\\S+).*", "$1");
      cluster
          .client()
          .change(
              List.of(Map.of("op", "put", "kind", "tenant", "name", tenant, "quota", Map.of())));

      (tenant.equals("keyed")
              ? cluster.cli("apply", "-f", export, "--idempotency-key", key)
              : cluster.cli("apply", "-f", export))
          .ok();
      assertThat(cluster.cli("get", "security_group", tenant + "/a").ok().out()).contains("from z");
      assertThat(cluster.cli("get", "security_group", tenant + "/z").ok().out()).contains("egress");
      cluster.cli("get", "port", tenant + "/vm").ok();
      cluster.cli("delete", "tenant", tenant, "--cascade").ok();
    }
  }

  @Test
  void anEditedExportGoesOnOverWhatItsEarlierPartRevised() throws IOException {
    var tenant =
        new StringBuilder(
            """
            - {kind: tenant, name: edited}
            - {kind: network, name: n}
            - {kind: subnet, name: s, network: n, cidr: 10.0.0.0/16}
            - {kind: port, name: vm, subnet: s}
            """);
    for (int i = 0; i < 9_999; i++) {
      tenant.append(
          "- {kind: network, name: n%d}\n- {kind: security_group, name: g%<d}\n".formatted(i));
    }
    cluster.cli("apply", "-f", file(tenant.toString()), "-t", "edited", "--in-parts").ok();
    JsonNode export = cluster.cli("get", "all", "-t", "edited", "-o", "json").json();
    Function<String, ObjectNode> named =
        name ->
            (ObjectNode)
                export
                    .get("items")
                    .valueStream()
                    .filter(it -> it.get("name").asString().equals(name))
                    .findFirst()
                    .orElseThrow();
    named.apply("s").put("cidr6", "fd00:64::/64");
    JsonNode ip = named.apply("vm").get("ip");
    named.apply("vm").put("description", "mine").put("ip", "192.0.2.1");
    String err = cluster.cli("apply", "-f", file(export.toString())).err();
    assertThat(err).contains("run the command again");

    named.apply("vm").set("ip", ip);
    String key = err.replaceFirst("(?s).*--idempotency-key (\\S+).*", "$1");
    cluster.cli("apply", "-f", file(export.toString()), "--idempotency-key", key).ok();
    JsonNode port = cluster.client().get("/v1/tenants/edited/ports/vm");
    assertThat(port.path("description").asString()).isEqualTo("mine");
    String ip6 = port.get("ip6").asString();
    assertThat(
            cluster
                .cli("get", "ports", "-t", "edited", "--ip", ip6, "-o", "json")
                .json()
                .get("items"))
        .containsExactly(port);
    cluster.cli("delete", "tenant", "edited", "--cascade").ok();
  }

  @Test
  void aLargeExportRebuildsATenantThatIsOverItsQuotaAndHasLostItsWayOut() throws IOException {
    cluster
        .cli(
            "apply",
            "-f",
            file("{kind: external_network, name: far, cidr: 192.0.2.0/24, switches: [hv-0]}"))
        .ok();
    String floatingIp =
        "- {kind: floating_ip, tenant: over, name: f, revision: 1, external_network: far, ip: 192.0.2.9, port: vm}\n";
    String export =
        file(largeExport("over", ", quota: {ports: 0, networks: 5, routers: 1}", floatingIp));
    assertThat(cluster.cli("apply", "-f", export, "--overwrite", "--diff").ok().out())
        .contains(
            "+ tenant over", "+ security_group over/g9997", "+ floating_ip over/f", "ports=0");
    assertThat(
            cluster.cli("apply", "-f", export, "--overwrite", "-o", "json").json().get("changes"))
        .hasSizeGreaterThan(1);
    assertThat(cluster.client().get("/v1/tenants/over").get("quota").toString())
        .isEqualTo("{\"networks\":5,\"routers\":1,\"ports\":0}");
    assertThat(cluster.client().get("/v1/tenants/over/floating-ips/f").get("port").asString())
        .isEqualTo("vm");

    cluster.cli("delete", "floating_ip", "over/f").ok();
    cluster.cli("delete", "port", "over/vm").ok();
    assertThat(cluster.cli("apply", "-f", export, "--overwrite").err())
        .as("a tenant that exists keeps to its quota")
        .contains("its quota is 0");
    cluster.cli("delete", "tenant", "over", "--cascade").ok();
    cluster.cli("delete", "external_network", "far").ok();
  }

  @Test
  void aTenantEndsWithItsOwnQuotaThoughTheFileWasMendedHalfway() throws IOException {
    for (String tenant : List.of("keyed", "plain")) {
      String quota = ", quota: {ports: 0}";
      String bad =
          "- {kind: port, tenant: %s, name: bad, revision: 1, subnet: none}\n".formatted(tenant);
      String err =
          cluster.cli("apply", "-f", file(largeExport(tenant, quota, bad)), "--overwrite").err();
      assertThat(err).contains("higher quota", "run the command again");
      String key =
          tenant.equals("keyed")
              ? err.replaceFirst("(?s).*--idempotency-key (\\S+).*", "$1")
              : "another";
      cluster
          .cli(
              "apply",
              "-f",
              file(largeExport(tenant, quota, "")),
              "--overwrite",
              "--idempotency-key",
              key)
          .ok();
      assertThat(cluster.client().get("/v1/tenants/" + tenant).at("/quota/ports").asInt()).isZero();
      cluster.cli("get", "port", tenant + "/vm").ok();
      cluster.cli("delete", "tenant", tenant, "--cascade").ok();
    }
  }

  /** The first tenant is given one of 64 addresses, and the second names all but the last. */
  @Test
  void noPartIsGivenAnOutsideAddressThatALaterTenantNames() throws IOException {
    cluster
        .cli(
            "apply",
            "-f",
            file(
                "{kind: external_network, name: few, cidr: 198.51.100.0/24, pool: 198.51.100.64/26, switches: [hv-0]}"))
        .ok();
    var more = new StringBuilder("- {kind: tenant, name: early}\n");
    more.append("- {kind: floating_ip, tenant: early, name: f, external_network: few}\n");
    for (int i = 64; i < 127; i++) {
      more.append(
          "- {kind: floating_ip, tenant: late, name: f%d, external_network: few, ip: 198.51.100.%1$d}\n"
              .formatted(i));
    }
    Cli.Result result =
        cluster.cli("apply", "-f", file(largeExport("late", "", more.toString())), "--in-parts");
    cluster.cli("delete", "tenant", "early", "--cascade").ok();
    cluster.cli("delete", "tenant", "late", "--cascade").ok();
    cluster.cli("delete", "external_network", "few").ok();
    result.ok();
  }

  /** It has too many operations for one change. Its port comes last, and group a names group z. */
  private static String largeExport(String tenant, String tenantFields, String more) {
    var export =
        new StringBuilder(
            "- {kind: tenant, name: %s, revision: 1%s}\n".formatted(tenant, tenantFields));
    String line = "- {kind: %s, tenant: " + tenant + ", name: %s, revision: 1%s}\n";
    export.append(
        line.formatted("security_group", "a", ", rules: [{direction: ingress, remote_group: z}]"));
    for (int i = 0; i < 9_998; i++) {
      export.append(line.formatted("network", "n" + i, ""));
      export.append(line.formatted("security_group", "g" + i, ""));
    }
    export.append(line.formatted("security_group", "z", ", rules: [{direction: egress}]"));
    export.append(line.formatted("subnet", "web", ", network: n0, cidr: 10.0.0.0/24"));
    export.append(line.formatted("port", "vm", ", subnet: web"));
    return export + more;
  }

  @Test
  void aTenantsRepeatOfAPruningApplyLearnsThatItIsInstalled() throws IOException {
    String token = "--token=" + cluster.cli("token", "issue", "shop").ok().out().strip();
    String network = "{kind: network, tenant: shop, name: %s, labels: {by: own}}";
    cluster.cli("apply", "-f", file(network.formatted("own-old"))).ok();
    String kept = file(network.formatted("own-new"));
    for (int run = 0; run < 2; run++) {
      Cli.Result said =
          cluster.cli(
              "apply",
              "-f",
              kept,
              "--prune=by=own",
              "--idempotency-key=own",
              token,
              "--wait",
              PATIENCE);
      assertThat(said.ok().out()).contains("and installed");
    }
    cluster.cli("delete", "network", "shop/own-new").ok();
  }

  @Test
  void aPruningApplyCanBeRepeatedUnderItsKey() throws IOException {
    String network = "- {kind: network, tenant: shop, name: %s, labels: {by: key}}\n";
    cluster.cli("apply", "-f", file(network.formatted("old"))).ok();
    String[] command = {
      "apply",
      "-f",
      file(network.formatted("new")),
      "--prune=by=key",
      "--idempotency-key=pruning",
      "--wait",
      PATIENCE,
      "-o",
      "json"
    };
    JsonNode first = cluster.cli(command).json();
    assertThat(cluster.cli(command).json().get("group")).isEqualTo(first.get("group"));
    cluster.cli("delete", "network", "shop/new").ok();
  }

  @Test
  void aRepeatedPruningApplyLooksWhetherItsPortsAreUp() throws IOException {
    String old = file("{kind: network, tenant: shop, name: old, labels: {by: up}}");
    for (String kind : List.of("router", "port, subnet: web")) {
      cluster.cli("apply", "-f", old).ok();
      String kept = file("{tenant: shop, name: kept, kind: " + kind + "}");
      String timeout = kind.equals("router") ? PATIENCE : "--timeout=500ms";
      String[] command = {
        "apply", "-f", kept, "--prune=by=up", "--idempotency-key=up", "--wait-up", timeout
      };
      for (int run = 0; run < 2; run++) {
        assertThat(cluster.cli(command).exitCode())
            .as(kind)
            .isEqualTo(kind.equals("router") ? 0 : 5);
      }
      cluster.cli("delete", "-f", kept).ok();
    }
  }

  @Test
  void aRepeatedPruningApplyWaitsForNoPortThatItDeleted() throws IOException {
    cluster
        .cli("apply", "-f", file("{kind: network, tenant: shop, name: o, labels: {by: x}}"))
        .ok();
    String port = "- {op: %s, kind: port, tenant: shop, name: brief%s}\n";
    String both = file(port.formatted("put", ", subnet: web") + port.formatted("delete", ""));
    String[] command = {
      "apply", "-f", both, "--prune=by=x", "--idempotency-key=brief", "--wait-up", PATIENCE
    };
    cluster.cli(command).ok();
    cluster.cli(command).ok();
  }

  @Test
  void aPruningApplyUnderAUsedKeyReportsOnlyWhatItDeletes() throws IOException {
    String network = "- {kind: network, tenant: shop, name: %s, labels: {by: %s}}\n";
    cluster.cli("apply", "-f", file(network.formatted(1, "a") + network.formatted(2, "b"))).ok();
    String kept = file("{kind: tenant, name: shop}");
    for (String label : List.of("a", "b")) {
      cluster.cli("apply", "-f", kept, "--prune=by=" + label, "--idempotency-key=same").ok();
      assertThat(
              cluster.cli("get", "networks", "-l", "by=" + label, "-o", "json").json().get("items"))
          .isEmpty();
    }
    cluster.cli("apply", "-f", file(network.formatted(3, "a"))).ok();
    var again = cluster.cli("apply", "-f", kept, "--prune=by=a", "--idempotency-key=same").ok();
    assertThat(again.out()).doesNotContain("delete");
    assertThat(again.err()).contains("saved before");
    cluster.cli("delete", "network", "shop/3").ok();
  }

  @Test
  void applyShowsADiffAndPrunesByLabel() throws IOException {
    String a =
        "- {kind: security_group, name: a, labels: {by: git}, rules: [{direction: egress}]}\n";
    String both = file(a + "- {kind: network, name: b, labels: {by: git, n: 007}}");
    cluster.cli("apply", "-t", "shop", "-f", both).ok();
    assertThat(
            cluster
                .cli("get", "all", "-l", "n=007", "-o", "json")
                .json()
                .findValuesAsString("name"))
        .containsExactly("b");
    assertThat(cluster.cli("apply", "-t", "shop", "-f", both, "--diff").ok().out())
        .contains("Nothing would change");
    String one = file(a.replace("egress", "ingress"));
    assertThat(
            cluster
                .cli("apply", "-t", "shop", "-f", one, "--prune", "by=git", "--diff")
                .ok()
                .out()
                .lines())
        .startsWith(
            "~ security_group shop/a",
            "    rules: - egress all",
            "    rules: + ingress all",
            "- network shop/b");
    cluster.cli("get", "network", "shop/b").ok();
    cluster.cli("apply", "-t", "shop", "-f", one, "--prune", "by=git").ok();
    assertThat(cluster.cli("delete", "-t", "shop", "-f", both).ok().err())
        .contains("skipped 1 of 2");
    assertThat(cluster.cli("delete", "-t", "shop", "-f", both).ok().out())
        .contains("nothing to delete");
  }

  @Test
  void aDiffShowsATenantThatIsDeletedAndMadeAgain() throws IOException {
    String put = "- {kind: tenant, name: anew}\n";
    cluster.cli("apply", "-f", file(put)).ok();
    String replace = file("- {op: delete, kind: tenant, name: anew}\n" + put);
    assertThat(cluster.cli("apply", "-f", replace, "--diff").ok().out().lines())
        .startsWith("- tenant anew", "+ tenant anew");
    cluster.cli("delete", "tenant", "anew").ok();
  }

  @Test
  void aFileDeletesNothingThatHasChangedSinceItsRevision() throws IOException {
    String export = cluster.cli("get", "port", "shop/db-1", "shop/web-1", "-o", "yaml").ok().out();
    String patch = "{op: patch, kind: port, tenant: shop, name: db-1, description: new}";
    cluster.cli("apply", "-f", file(patch)).ok();
    cluster.cli("delete", "port", "shop/web-1", "--force").ok();
    for (String stale : List.of(export, export.replace("revision:", "if_revision:"))) {
      assertThat(cluster.cli("delete", "-f", file(stale), "--force").exitCode()).isEqualTo(1);
      cluster.cli("get", "port", "shop/db-1").ok();
    }
    cluster.cli("delete", "-f", file(export), "--force", "--overwrite").ok();
    cluster.cli("delete", "-f", file(export)).ok();

    String createOnly = file("{kind: network, tenant: shop, name: once, if_revision: 0}");
    cluster.cli("apply", "-f", createOnly).ok();
    cluster.cli("delete", "-f", createOnly).ok();
  }

  @Test
  void aForcedDrainEndsAMigrationToItsSwitch() throws IOException {
    String patch = "{op: patch, kind: port, tenant: shop, name: web-1, migrating_to: hv-3}";
    cluster.cli("apply", "-f", file(patch)).ok();
    assertThat(cluster.cli("drain", "hv-3", "--to", "hv-1", "--force").ok().out())
        .contains("shop/web-1 stays on hv-0")
        .containsOnlyOnce("shop/web-1");
    JsonNode port = cluster.cli("get", "port", "shop/web-1", "-o", "json").json();
    assertThat(port.has("migrating_to")).isFalse();
    assertThat(port.get("switch").asString()).isEqualTo("hv-0");
  }

  @Test
  void listsAreFiltered() {
    JsonNode port = cluster.cli("get", "port", "shop/db-1", "-o", "json").json();
    for (String field : List.of("subnet", "ip", "mac", "iface_id")) {
      assertThat(
              cluster
                  .cli(
                      "get",
                      "ports",
                      "--" + field.replace('_', '-'),
                      port.get(field).asString(),
                      "-o",
                      "json")
                  .json()
                  .get("items"))
          .containsExactly(port);
    }
  }

  @Test
  void anOperatorRotatesTheTokenThatItUses() {
    String old = "--token=" + cluster.cli("token", "issue", "--operator", "ann").ok().out().strip();
    String now =
        "--token=" + cluster.cli("token", "rotate", "--operator", "ann", old).ok().out().strip();
    cluster.cli("apply", "-f", SUBNET_MOVE, now).ok();
    assertThat(
            cluster
                .cli("audit", "port", "shop/app-1", "--caller", "operator:ann", "--since", "1h")
                .ok()
                .out())
        .contains("operator:ann", "cidr=10.8.2.0/24", "also patch");
    assertThat(cluster.cli("get", "switches", old).err()).contains("revoked");
    JsonNode held = cluster.cli("token", "list", now, "-o", "json").json().get("items");
    assertThat(held).hasSize(1);
    cluster.cli("token", "revoke", "--operator", "ann", held.at("/0/id").asString()).ok();
    assertThat(cluster.cli("get", "switches", now).exitCode()).isEqualTo(1);
  }

  @Test
  void aTraceSaysThatPortsAreNotUpAndNamesStayText() {
    assertThat(cluster.cli("trace", "shop/app-1", "db-1", "--tcp", "5432").ok().out())
        .contains("app-1 and db-1 are not up");
    assertThat(cluster.cli("get", "port", "shop/a\u001b[2J\nb").err())
        .contains("a\\u001b[2J\\u000ab");
  }

  @Test
  void drainEmptiesSwitches() {
    assertThat(cluster.cli("drain", "hv-1", "hv-9").exitCode()).isEqualTo(1);
    cluster.cli("drain", "hv-1", "--dry-run").ok();
    assertThat(portsOn("hv-1")).hasSize(2);
    cluster.cli("drain", "hv-1", "hv-2", "--to", "hv-3", "--wait", PATIENCE).ok();
    assertThat(portsOn("hv-3")).hasSize(4);
    cluster.cli("drain", "hv-3").ok();
    assertThat(portsOn("hv-3")).isEmpty();
    assertThat(cluster.cli("get", "ports", "-o", "json").json().findValues("switch")).hasSize(5);
  }

  @Test
  void aTenantWorksWithinItsTokenAndQuota() throws IOException {
    JsonNode issued = cluster.cli("token", "issue", "shop", "-o", "json").json();
    String token = "--token=" + issued.get("token").asString();
    String own = cluster.cli("get", "all", token, "-o", "yaml").ok().out();
    assertThat(own).contains("web-1").doesNotContain("hv-");
    cluster.cli("apply", "-f", file(own), token).ok();
    assertThat(portsOn("hv-1")).hasSize(2);

    assertThat(
            cluster.cli("quota", "shop", "ports=5", "-o", "json").json().at("/ports/used").asInt())
        .isEqualTo(5);
    assertThat(
            cluster
                .cli("apply", "-f", file("{kind: port, tenant: shop, name: p, subnet: web}"), token)
                .err())
        .contains("its quota is 5");
    assertThat(cluster.cli("quota", "shop", "ports=none", token).err()).contains("only operators");

    assertThat(cluster.cli("token", "list", "shop").ok().out())
        .isEqualToIgnoringNewLines(issued.get("id").asString());
    cluster.cli("token", "revoke", "shop", issued.get("id").asString()).ok();
    assertThat(cluster.cli("get", "ports", token).exitCode()).isEqualTo(1);
  }

  @Test
  void adoptNeedsAClusterToTakeFrom() {
    assertThat(cluster.cli("adopt", "hv-0").err())
        .contains("does not report another cluster's rules");
    assertThat(
            cluster
                .cli("adopt", "hv-0", "--from", "00000000000000ab", "-o", "json")
                .json()
                .at("/resources/0/adopt_from")
                .asString())
        .isEqualTo("00000000000000ab");
  }

  private static JsonNode portsOn(String name) {
    return cluster.cli("get", "ports", "--switch", name, "-o", "json").json().get("items");
  }

  private static String file(String text) throws IOException {
    return Files.writeString(Files.createTempFile(dir, "in", ".yaml"), text).toString();
  }
}
