package dev.tern.config.command;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.Driver;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The room for kept answers is small, and acme has sent nothing. */
class RevocationRoomTest {
  private static final long ROOM = 1 << 20;
  private static final String LONG_NAME = "g".repeat(128);
  private static final String MANY_RULES =
      ("{direction: 'ingress', remote_group: '" + LONG_NAME + "'},").repeat(100)
          + "{direction: 'egress'}";
  private static final String REMOVE = " {remove_rules: [{direction: 'egress'}]}";

  private final Driver driver = Driver.withWayOut();
  private Caller acme;
  private int keys;

  @BeforeEach
  void setScene() {
    acme = withLargeGroups("acme");
    driver.accept(
        "put network acme/other",
        "put router acme/inner",
        "put subnet acme/spare {network: 'net', cidr: '10.0.1.0/24', router: 'edge'}",
        "patch router acme/edge {routes: [{destination: '10.9.0.0/16', nexthop: '10.0.0.9'}]}",
        "patch subnet acme/web {dns_servers: ['10.0.0.53'], host_routes: [{destination: '10.9.0.0/16', nexthop: '10.0.0.9'}]}",
        "patch port acme/vm {security_groups: ['a'], allowed_address_pairs: [{ip: '0.0.0.0/0'}]}",
        "put port acme/open {subnet: 'web', filtered: false}",
        "put floating_ip acme/f {external_network: 'public', ip: '203.0.113.77', port: 'vm'}");
    driver.apply(new Command.LimitAnswers("small", ROOM));
  }

  private Caller withLargeGroups(String tenant) {
    driver.accept("put tenant " + tenant, "put security_group " + tenant + "/" + LONG_NAME);
    refill(tenant);
    Caller.Token token = Caller.Token.of(tenant);
    driver.apply(new Command.IssueToken(tenant, token));
    return token;
  }

  private void refill(String tenant) {
    for (String group : List.of("/a", "/b")) {
      driver.accept("put security_group " + tenant + group + " {rules: [" + MANY_RULES + "]}");
    }
  }

  private Result revokeInBoth(Caller caller, String tenant) {
    return send(
        caller,
        "patch security_group " + tenant + "/a" + REMOVE,
        "patch security_group " + tenant + "/b" + REMOVE);
  }

  private Result send(Caller caller, String... ops) {
    return driver.send(caller, "k" + keys++, ops);
  }

  /** Returns how many changes that took. */
  private int fillOwnRoom(Caller caller, String tenant) {
    for (int sent = 0; sent < 100; sent++) {
      Result last = revokeInBoth(caller, tenant);
      if (!(last instanceof Result.Accepted)) {
        assertThat(Driver.refused(last)).startsWith("429").contains("one resource at a time");
        return sent;
      }
      refill(tenant);
    }
    throw new AssertionError("its room has no bound");
  }

  private void strangersFillTheRoom() {
    var sent = new HashSet<Integer>();
    for (int i = 0; i < 20; i++) {
      sent.add(fillOwnRoom(withLargeGroups("busy" + i), "busy" + i));
    }
    assertThat(sent).as("the last could send as many as the first").hasSize(1);
    assertThat(driver.machine.rememberedBytes()).isBetween(ROOM, ROOM + ROOM / 8);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "delete floating_ip acme/f",
        "patch floating_ip acme/f {port: null}",
        "patch floating_ip acme/f {port: 'open'}",
        "patch floating_ip acme/f {ip: '203.0.113.78'}",
        "patch port acme/vm {allowed_address_pairs: []}",
        "patch port acme/vm {allowed_address_pairs: [{ip: '10.0.0.0/24'}]}",
        "patch port acme/vm {security_groups: ['b']}",
        "patch port acme/vm {enabled: false}",
        "patch port acme/vm {ip: '10.0.0.99'}",
        "patch port acme/vm {mac: '52:54:00:00:00:01'}",
        "patch port acme/vm {subnet: 'spare'}",
        "patch port acme/open {filtered: true}",
        "patch router acme/edge {external_network: null}",
        "patch router acme/edge {external_ip: '203.0.113.78'}",
        "patch router acme/edge {routes: []}",
        "patch router acme/inner {routes: [{destination: '0.0.0.0/0', nexthop: '10.0.0.250'}]}",
        "patch subnet acme/web {router: null}",
        "patch subnet acme/web {router: 'inner'}",
        "patch subnet acme/web {network: 'other'}",
        "patch subnet acme/web {cidr: '10.7.0.0/24'}",
        "patch subnet acme/web {gateway_ip: '10.0.0.254'}",
        "patch subnet acme/web {dhcp: false}",
        "patch subnet acme/web {dns_servers: []}",
        "patch subnet acme/web {host_routes: []}",
        "patch security_group acme/a" + REMOVE,
        "put security_group acme/closed; patch port acme/open {filtered: true, security_groups: ['closed']}",
        "delete router acme/inner; put router acme/inner"
      })
  void everyWayToTakeAccessAwayPassesEvenWithNoRoomOfItsOwn(String change) {
    fillOwnRoom(acme, "acme");
    assertThat(Driver.refused(send(acme, "patch port acme/open {description: 'no'}")))
        .startsWith("429");
    Driver.accepted(send(acme, change.split("; ")));
  }

  @Test
  void strangersKeepNobodyFromOrdinaryChanges() {
    strangersFillTheRoom();
    assertThat(Driver.refused(send(acme, "delete port acme/missing"))).startsWith("404");
    for (int i = 0; i < 100; i++) {
      assertThat(
              Driver.accepted(send(acme, "put port acme/p" + i + " {subnet: 'web'}")).resources())
          .hasSize(1);
    }
    assertThat(Driver.refused(send(acme, "patch security_group acme/a"))).startsWith("429");
    assertThat(Driver.accepted(send(Caller.OPERATOR, "patch security_group acme/a")).resources())
        .hasSize(1);
  }

  @Test
  void anAnswerThatFindsNoRoomLosesItsResourcesAndStaysTheSame() {
    strangersFillTheRoom();
    Result.Accepted first = Driver.accepted(revokeInBoth(acme, "acme"));
    assertThat(first.resources()).isEmpty();
    assertThat(first.tenants()).containsExactly(driver.key("tenant acme"));
    assertThat(driver.get("security_group acme/b").path("rules")).hasSize(100);

    driver.reload();
    keys--;
    assertThat(revokeInBoth(acme, "acme")).isEqualTo(first);
    keys--;
    assertThat(((Result.Refused) send(acme, "put network acme/n")).problem().more())
        .containsEntry("group", first.group());
    assertThat(Driver.refused(send(Caller.Token.of("busy19"), "put network busy19/n")))
        .startsWith("429");
  }

  @Test
  void aRevocationCanBeRepeatedToWaitForIt() {
    driver.accept("patch port acme/vm {description: '" + "d".repeat(250) + "'}");
    strangersFillTheRoom();
    Driver.accepted(send(acme, "patch port acme/vm {enabled: false}"));
    Driver.accepted(send(acme, "patch port acme/vm {enabled: false}"));
  }

  @Test
  void labelsCountBeforeTheyAreSaved() {
    driver.accept("patch network acme/other {description: '" + "d".repeat(250) + "'}");
    strangersFillTheRoom();
    assertThat(Driver.refused(send(acme, "patch network acme/other {labels: {a: 'b'}}")))
        .startsWith("429");
    Driver.accepted(send(acme, "patch network acme/other {description: null}"));
  }
}
