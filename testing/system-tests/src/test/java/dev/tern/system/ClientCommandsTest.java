package dev.tern.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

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
    cluster.cli("delete", "tenant", "shop", "--cascade", "--wait", PATIENCE).ok();
    cluster.cli("apply", "-f", file(saved)).ok();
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
