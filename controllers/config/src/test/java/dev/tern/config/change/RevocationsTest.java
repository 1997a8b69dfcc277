package dev.tern.config.change;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.Driver;
import dev.tern.config.command.Caller;
import dev.tern.config.parse.OperationParser;
import dev.tern.config.schema.Operation;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which changes do nothing but take access away. A semicolon parts the operations of one. */
class RevocationsTest {
  private static final String SSH = "{direction: 'ingress', protocol: 'tcp', port_min: 22}";
  private static final String WEB =
      "{direction: 'ingress', protocol: 'tcp', port_min: 80, port_max: 90, remote_cidr: '10.0.0.0/8'}";

  private final Driver driver = Driver.withWayOut();

  @BeforeEach
  void fill() {
    driver.accept(
        "patch tenant acme {labels: {fence: 'a'}}",
        "put security_group acme/g {rules: [" + SSH + ", " + WEB + "]}",
        "put security_group acme/other",
        "patch router acme/edge {routes: [{destination: '8.0.0.0/8', nexthop: '10.0.0.99'}]}",
        "put port acme/p {subnet: 'web', switch: 'hv-1', security_groups: ['g'], labels: {x: 'y'},"
            + " allowed_address_pairs: [{ip: '10.9.0.0/24'}], limits: {egress_kbps: 1000}}",
        "put port acme/open {subnet: 'web', switch: 'hv-1', filtered: false}",
        "put port acme/off {subnet: 'web', enabled: false, locked: true}",
        "put port acme/vip {subnet: 'web'}",
        "put load_balancer acme/lb {port: 'vip', members: ['p', 'open'], draining_members: ['open'],"
            + " listeners: [{protocol: 'tcp', port: 80}]}",
        "put floating_ip acme/f {external_network: 'public', port: 'p'}");
  }

  private static List<Operation> ops(String change) {
    return OperationParser.change(Driver.body(change.split("; ")));
  }

  private Revoking judge(String change) {
    return driver.dryRun(Caller.OPERATOR, ops(change)).revoking();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "put security_group acme/g {rules: [" + WEB + "]}",
        "patch security_group acme/g {remove_rules: [" + SSH + "]}",
        "put security_group acme/g {rules: ["
            + SSH
            + ", {direction: 'ingress', protocol: 'tcp', port_min: 80, remote_cidr: '10.1.0.0/16'}]}",
        "delete floating_ip acme/f",
        "patch floating_ip acme/f {port: null}",
        "delete port acme/off",
        "delete tenant acme {cascade: true}",
        "patch port acme/p {switch: null}",
        "patch port acme/p {security_groups: []}",
        "patch port acme/p {allowed_address_pairs: [{ip: '10.9.0.0/28'}]}",
        "patch port acme/p {limits: {egress_kbps: 500}}",
        "patch port acme/p {enabled: false, locked: true}",
        "put port acme/p {subnet: 'web', switch: 'hv-1', enabled: false}",
        "patch port acme/open {filtered: true}",
        "patch load_balancer acme/lb {remove_members: ['open']}",
        "patch router bolt/edge {external_network: null}",
        "patch external_network public {tenants: ['acme', 'bolt']}",
        "put security_group acme/other; patch port acme/p {enabled: false}",
        "patch tenant acme {labels: {fence: 'b'}}; delete floating_ip acme/f"
      })
  void theseOnlyTakeAway(String change) {
    assertThat(judge(change)).isEqualTo(new Revoking(1, null));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "patch security_group acme/g {remove_rules: ["
            + SSH
            + "], add_rules: [{direction: 'ingress'}]}",
        "put security_group acme/g {rules: [{direction: 'ingress', protocol: 'tcp', port_min: 80}]}",
        "put security_group acme/g {rules: [{direction: 'egress', protocol: 'tcp', port_min: 22}]}",
        "patch port acme/p {enabled: false, labels: {more: 'text'}}",
        "patch port acme/p {enabled: false, description: 'text'}",
        "patch port acme/p {enabled: false, filtered: false, security_groups: []}",
        "patch port acme/p {enabled: false, limits: null}",
        "patch port acme/off {enabled: false, locked: false}",
        "patch port acme/p {security_groups: ['other']}",
        "patch port acme/p {allowed_address_pairs: [{ip: '10.9.0.0/16'}]}",
        "patch port acme/p {limits: {egress_kbps: 2000}}",
        "patch port acme/p {switch: 'hv-2'}",
        "patch port acme/p {allowed_address_pairs: [{ip: '10.9.0.7'}]}",
        "patch router acme/edge {routes: []}",
        "patch load_balancer acme/lb {draining_members: []}",
        "put port acme/new {subnet: 'web', enabled: false}",
        "delete port acme/off; put port acme/off {subnet: 'web', enabled: false}",
        "delete floating_ip acme/f; put network acme/new",
        "patch tenant acme {labels: {fence: 'b'}}",
        "patch tenant acme {labels: {fence: 'longer'}}; delete floating_ip acme/f"
      })
  void theseDoMore(String change) {
    assertThat(judge(change).otherwise()).isNotNull();
    assertThat(ops(change).stream().allMatch(Operation::plainlyRevokes)).isFalse();
  }

  @Test
  void aRepeatIsOneThatTakesNothing() {
    assertThat(judge("patch port acme/off {enabled: false}")).isEqualTo(new Revoking(0, null));
  }
}
