package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.config.command.Caller;
import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Operation;
import dev.tern.model.Kind;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TenantAccessTest {
  private static final String SECRET = "tern_secret";

  private final Driver driver = Driver.withTenants();
  private final Caller.Token acme = Caller.Token.of(SECRET);

  @BeforeEach
  void issue() {
    assertThat(driver.apply(new Command.IssueToken("acme", acme)))
        .isInstanceOf(Result.Granted.class);
    driver.accept("put port acme/a {subnet: 'web', switch: 'hv-1'}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "put network bolt/net",
        "delete network bolt/none",
        "put network bolk/net",
        "put tenant new",
        "delete switch hv-1",
        "delete switch hv-3",
        "patch port acme/a {switch: 'hv-2'}",
        "patch port acme/a {switch: null}",
        "patch port acme/a {ofport: 1}",
        "patch tenant acme {quota: {ports: 9}}",
        "delete tenant acme {cascade: true}"
      })
  void isRefusedWithNoHintOfWhatExists(String op) {
    assertThat(Driver.refused(driver.send(acme, null, op)))
        .startsWith("403")
        .doesNotContain("did you mean");
  }

  @Test
  void neitherSeesNorDisturbsPlacement() {
    Result.Accepted answer =
        Driver.accepted(
            driver.send(
                acme, "k", "put tenant acme", "put port acme/a {subnet: 'web', enabled: false}"));
    assertThat(driver.lastGroup.changes().getFirst().toJson())
        .as("what an operator would replay")
        .contains("\"switch\":\"hv-1\"");
    assertThat(driver.field("port acme/a", "switch")).isEqualTo("hv-1");
    assertThat(answer.resources())
        .containsAll(driver.list(acme, Kind.PORT, "acme", null))
        .allSatisfy(view -> assertThat(view.toJson()).doesNotContain("switch", "ofport"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"router acme/r {", "floating_ip acme/f {port: 'a', ip: '192.0.2.9', "})
  void cannotTellAnExternalNetworkThatItMayNotUseFromNone(String start) {
    String op = "put " + start + "external_network: 'private'}";
    String ofNone = Driver.refused(driver.send(acme, null, op));
    driver.accept(
        "put external_network private {cidr: '203.0.113.0/24', switches: ['hv-1'], tenants: ['bolt']}");

    assertThat(Driver.refused(driver.send(acme, null, op))).isEqualTo(ofNone);
  }

  @Test
  void seesItsPortsLimitsAndCannotLiftThem() {
    driver.accept("patch port acme/a {limits: {egress_kbps: 500}}");
    driver.accept("patch port acme/a {limits: {egress_kpps: 2}}");
    for (String limits :
        List.of("null", "{egress_kpps: null}", "{egress_kbps: 501, egress_kpps: 2}")) {
      assertThat(
              Driver.refused(driver.send(acme, null, "patch port acme/a {limits: " + limits + "}")))
          .startsWith("403");
    }
    Driver.accepted(
        driver.send(
            acme,
            null,
            "put port acme/a {subnet: 'web', limits: {egress_kpps: 2, egress_kbps: 500}}",
            "put port acme/a {subnet: 'web'}"));
    driver.reload();

    assertThat(driver.list(acme, Kind.PORT, "acme", null).getFirst().toJson())
        .contains("\"limits\":{\"egress_kbps\":500,\"egress_kpps\":2}");
  }

  @Test
  void readsOnlyItsOwn() {
    assertThat(driver.list(acme, Kind.TENANT, "", null))
        .extracting(view -> view.id().name())
        .containsExactly("acme");
    assertThatThrownBy(() -> driver.list(acme, Kind.SWITCH, "acme", null))
        .hasMessageContaining("operators only");
    assertThatThrownBy(() -> driver.list(acme, Kind.PORT, "bolt", null))
        .hasMessageContaining("for tenant acme only");
    assertThatThrownBy(
            () ->
                driver
                    .catalog()
                    .resource(driver.machine.accessOf(acme), ResourceName.ofSwitch("hv-1")))
        .hasMessageContaining("operators only");
  }

  @Test
  void aTokenIsStoredHashedAndEndsWhenRevoked() {
    assertThat(new String(driver.image(), StandardCharsets.ISO_8859_1)).doesNotContain(SECRET);
    assertThat(driver.machine.grants(driver.machine.accessOf(acme).key()))
        .map(grant -> grant.token().id())
        .containsExactly(acme.id());
    assertThat(Driver.refused(driver.apply(new Command.RevokeToken("bolt", acme.id()))))
        .startsWith("404");
    driver.apply(new Command.RevokeToken("acme", acme.id()));
    assertThat(Driver.refused(driver.send(acme, null, "put network acme/n"))).startsWith("401");
  }

  @Test
  void aTokenDoesNotPassToANewTenantOfTheSameName() {
    driver.accept("delete tenant acme {cascade: true}", "put tenant acme");
    assertThat(driver.machine.accessOf(acme)).isNull();
  }

  @Test
  void aQuotaStopsOnlyGrowth() {
    driver.accept(
        "patch tenant acme {quota: {ports: 2}}",
        "put tenant acme",
        "put port acme/b {subnet: 'web'}");
    assertThat(Driver.refused(driver.send(acme, null, "put port acme/c {subnet: 'web'}")))
        .isEqualTo("413 ops[0] (port acme/c): tenant acme would have 3 ports, and its quota is 2");
    driver.accept("patch tenant acme {quota: {ports: 1}}");
    Driver.accepted(
        driver.send(acme, null, "put port acme/c {subnet: 'web'}", "delete port acme/b"));
    driver.accept("patch tenant acme {quota: null}", "put port acme/d {subnet: 'web'}");
  }

  @Test
  void itsExportPutsAPortBackWithoutWhatAnOperatorHadSet() {
    Driver own = Driver.withTenants();
    var token = Caller.Token.of("secret");
    own.apply(new Command.IssueToken("acme", token));
    String port =
        "put port acme/p {subnet: 'web', locked: true, limits: {egress_kbps: %d}, revision: %d}";
    own.accept(port.formatted(1000, Operation.ANY_READ));
    assertThat(Driver.refused(own.send(token, null, port.formatted(2000, Operation.ANY_READ))))
        .startsWith("403");
    own.accept("delete port acme/p");
    for (int tries = 0; tries < 2; tries++) {
      Driver.accepted(own.send(token, null, port.formatted(1000, Operation.ANY_READ)));
      assertThat(own.get("port acme/p").propertyNames()).doesNotContain("limits", "locked");
    }
    String edited = port.formatted(1000, own.saved("port acme/p").revision());
    assertThat(Driver.refused(own.send(token, null, edited))).startsWith("403");
  }
}
