package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.command.Caller;
import dev.tern.config.command.Command;
import dev.tern.model.OutsideAddress;
import dev.tern.model.Port;
import dev.tern.node.FeatureLevel;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The tenant acme has guests on VLAN 100, whose pool has two addresses. VLAN 200 is free. */
class ProviderNetworksTest {
  private static final String VLAN =
      "put external_network v%1$d {cidr: '192.0.2.0/24', gateway_ip: '192.0.2.254', pool: '192.0.2.8/31', switches: ['hv-1'], mtu: 1450, physical_network: 'rack', vlan: %1$d}";

  private final Driver driver = Driver.withTenants();

  @BeforeEach
  void declare() {
    driver.accept(
        VLAN.formatted(100),
        VLAN.formatted(200),
        "put network acme/lan {external_network: 'v100'}",
        "put subnet acme/lan {network: 'lan', cidr: '192.0.2.0/24'}",
        "put port acme/a {subnet: 'lan', switch: 'hv-2', ip: '192.0.2.8'}");
    driver.reload();
  }

  @Test
  void portsGetTheirAddressesFromThePoolAndRepeatTheirSegment() {
    driver.accept(
        "put port acme/b {subnet: 'lan'}", "patch external_network v100 {tenants: ['acme']}");

    assertThat(driver.field("subnet acme/lan", "gateway_ip")).isEqualTo("192.0.2.254");
    assertThat(List.of("a", "b"))
        .map(name -> driver.field("port acme/" + name, "ip"))
        .containsExactlyInAnyOrder("192.0.2.8", "192.0.2.9");
    assertThat(driver.refuse("put port acme/c {subnet: 'lan'}"))
        .contains("v100 has no free address");
    assertThat(((Port) driver.saved("port acme/a")).segment())
        .extracting("label", "vlan")
        .containsExactly("uplink/rack", 100);
  }

  @Test
  void portsFollowTheirSubnetOffItsSegmentAndOntoAnother() {
    driver.accept("patch subnet acme/lan {network: 'net'}");
    assertThat(((Port) driver.saved("port acme/a")).segment()).isNull();

    driver.accept("put network acme/other {external_network: 'v200'}");
    driver.accept("patch subnet acme/lan {network: 'other'}");
    assertThat(((Port) driver.saved("port acme/a")).segment().vlan()).isEqualTo(200);
  }

  @Test
  void portsFollowTheirExternalNetworkToAnotherVlan() {
    driver.accept("patch external_network v100 {vlan: 101, physical_network: 'other'}");
    assertThat(((Port) driver.saved("port acme/a")).segment())
        .extracting("label", "vlan")
        .containsExactly("uplink/other", 101);

    driver.accept("patch external_network v200 {vlan: 100, tenants: ['acme', 'bolt']}");
    driver.settle(driver.key("switch hv-2"));
    assertThat(driver.refuse("put floating_ip bolt/f {external_network: 'v200', ip: '192.0.2.8'}"))
        .contains("another tenant had 192.0.2.8");
  }

  @Test
  void aRouterFollowsItsNetworkToAnotherVlan() {
    driver.accept("put router bolt/edge {external_network: 'v200'}");
    driver.accept("patch external_network v200 {vlan: 201}");
    driver.reload();

    assertThat(OutsideAddress.of(driver.saved("router bolt/edge")))
        .extracting("label", "vlan")
        .containsExactly("uplink/rack", 201);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      patch external_network v200 {vlan: 100}                    | this segment of the physical network
      patch external_network v200 {vlan: 4095}                   | 4094
      patch external_network v100 {cidr: '192.0.2.0/23'}         | is no range of its physical segment
      patch external_network v100 {gateway_ip: '192.0.2.1'}      | must be its physical router
      patch external_network v100 {pool: '192.0.2.16/28'}        | would lose 192.0.2.8, which port acme/a still uses
      delete external_network v100                               | still refers to it
      patch network acme/lan {external_network: null}            | cannot change
      patch network acme/net {external_network: 'v200'}          | cannot change
      patch subnet acme/web {network: 'lan'}                     | is no range of its physical segment
      patch subnet acme/lan {cidr6: '2001:db8::/64'}             | must be that of its physical segment
      put port acme/b {subnet: 'lan', ip: '192.0.2.7'}           | is not in the pool
      put network bolt/lan {external_network: 'v100', mtu: 1400} | needs the mtu of its physical segment, 1450
      put floating_ip bolt/f {external_network: 'v100', ip: '192.0.2.8'} | 192.0.2.8
      patch subnet acme/lan {gateway_ip: '192.0.2.9'}            | must be its physical router
      patch port acme/a {allowed_address_pairs: [{ip: '192.0.2.9', mac: '00:00:5e:00:01:01'}]} | cannot have an address pair with a MAC of its own yet
      """)
  void whatCannotWorkIsRefusedWithItsReason(String op, String reason) {
    assertThat(driver.refuse(op)).contains(reason);
  }

  @Test
  void oneChangeFillsThePoolsOfTwoVlansThatHaveTheSameAddresses() {
    driver.accept(
        "put network bolt/far {external_network: 'v200'}",
        "put subnet bolt/far {network: 'far', cidr: '192.0.2.0/24'}",
        "put port acme/b {subnet: 'lan'}",
        "patch port acme/a {description: 'saved again'}",
        "put port bolt/a {subnet: 'far'}",
        "put floating_ip bolt/f {external_network: 'v200'}");
  }

  @Test
  void aPortIsNotAllocatedWhatItIsToAvoid() {
    String port = "put port acme/b {subnet: 'lan', avoid: [7, '192.0.2.9']}";
    assertThat(driver.refuse(port)).contains("no free address");
    assertThat(Driver.atLevel(FeatureLevel.STEADY).refuse(port)).contains("avoid", "level 10");
  }

  @Test
  void aNetworkHasTheMtuOfItsSegment() {
    driver.accept(
        "patch external_network v100 {mtu: 9000}", "patch external_network v200 {mtu: 1500}");
    driver.accept("put network bolt/lan {external_network: 'v200'}");

    assertThat(driver.field("network acme/lan", "mtu")).isEqualTo("9000");
    assertThat(driver.field("network bolt/lan", "mtu")).isEqualTo("1500");
  }

  @Test
  void allThatShareASegmentHaveDifferentAddresses() {
    share();
    driver.accept(
        "patch external_network v100 {pool: '192.0.2.8/30', cidr6: '2001:db8::/64'}",
        "patch subnet acme/lan {cidr6: '2001:db8::/64'}",
        "patch subnet bolt/lan {cidr6: '2001:db8::/64'}");
    for (String field : List.of("ip", "mac", "ip6")) {
      String taken = driver.field("port acme/a", field);
      assertThat(driver.refuse("put port bolt/b {subnet: 'lan', %s: '%s'}".formatted(field, taken)))
          .contains("is taken by port acme/a");
    }

    driver.accept(
        "put router bolt/edge {external_network: 'v100'}",
        "put port bolt/b {subnet: 'lan'}",
        "put floating_ip bolt/f {external_network: 'v100'}");
    driver.reload();
    assertThat(
            List.of(
                driver.field("router bolt/edge", "external_ip"),
                driver.field("port bolt/b", "ip"),
                driver.field("floating_ip bolt/f", "ip")))
        .containsExactlyInAnyOrder("192.0.2.9", "192.0.2.10", "192.0.2.11");
  }

  @ParameterizedTest
  @ValueSource(strings = {"hv-1", "hv-2"})
  void anAddressPassesToAnotherTenantOnlyOnceItHasLeftEverySwitch(String lagging) {
    share();
    driver.accept("patch port acme/a {migrating_to: 'hv-1'}");
    String leave = "delete port acme/a";
    String take = "put port bolt/b {subnet: 'lan', ip: '192.0.2.8'}";
    assertThat(driver.refuse(leave, take)).contains("release it in an earlier change");

    driver.accept(leave);
    driver.settle(driver.key("switch " + lagging));
    assertThat(driver.refuse(take)).contains("another tenant had 192.0.2.8");
    assertThat(driver.refuse("put floating_ip bolt/f {external_network: 'v100', ip: '192.0.2.8'}"))
        .contains("another tenant had 192.0.2.8");
    driver.accept(
        "put network bolt/far {external_network: 'v200'}",
        "put subnet bolt/far {network: 'far', cidr: '192.0.2.0/24'}",
        "put port bolt/far {subnet: 'far', ip: '192.0.2.8'}");
    driver.accept("put port bolt/c {subnet: 'lan'}");
    assertThat(driver.field("port bolt/c", "ip")).isEqualTo("192.0.2.9");

    driver.settle();
    driver.accept(take);
  }

  @Test
  void aRouterTakesTheSubnetsGatewayOnAGatewaySwitchAndFollowsAFailover() {
    share();
    driver.accept("put router acme/r", "patch subnet acme/lan {router: 'r'}");
    assertThat(driver.field("subnet acme/lan", "gateway_switch")).isEqualTo("hv-1");
    assertThat(driver.refuse("put router bolt/r", "patch subnet bolt/lan {router: 'r'}"))
        .contains("192.0.2.254");
    assertThat(
            driver.refuse(
                "put router bolt/r",
                "patch subnet bolt/lan {router: 'r', gateway_ip: '192.0.2.8'}"))
        .contains("192.0.2.8");
    driver.accept(
        "put router bolt/r", "patch subnet bolt/lan {router: 'r', gateway_ip: '192.0.2.9'}");

    driver.accept(
        "patch external_network v100 {switches: ['hv-1', 'hv-2'], down_switches: ['hv-1']}");
    driver.accept("patch switch hv-2 {tunnel_ip: '10.9.9.9'}");
    driver.reload();
    assertThat(driver.field("subnet bolt/lan", "gateway_switch")).isEqualTo("hv-2");
    assertThat(driver.saved("subnet acme/lan").bindings())
        .extracting(Port.Binding::tunnelIp)
        .containsExactly(0x0a09_0909);
  }

  @Test
  void balancersAreRefused() {
    assertThat(
            driver.refuse(
                "put port acme/vip {subnet: 'lan'}", "put load_balancer acme/lb {port: 'vip'}"))
        .contains("cannot have a load balancer");
  }

  private void share() {
    driver.accept(
        "put network bolt/lan {external_network: 'v100'}",
        "put subnet bolt/lan {network: 'lan', cidr: '192.0.2.0/24'}");
  }

  @Test
  void aTenantChoosesNeitherItsSegmentNorAPhysicalMachinesAddress() {
    driver.accept(
        "patch external_network v100 {cidr6: '2001:db8::/64', pool6: '2001:db8:1::/48', gateway_ip6: 'fe80::1'}",
        "patch subnet acme/lan {cidr6: '2001:db8::/64'}");
    var acme = Caller.Token.of("secret");
    driver.apply(new Command.IssueToken("acme", acme));

    assertThat(
            Driver.refused(
                driver.send(acme, null, "put network acme/x {external_network: 'v200'}")))
        .startsWith("403");
    assertThat(
            Driver.refused(driver.send(acme, null, "patch port acme/a {mac: '52:54:00:00:00:01'}")))
        .contains("only an operator");
    assertThat(Driver.refused(driver.send(acme, null, "patch port acme/a {ip6: '2001:db8::1:1'}")))
        .contains("only an operator");
    assertThat(
            Driver.refused(
                driver.send(
                    acme, null, "patch port acme/a {allowed_address_pairs: [{ip: '192.0.2.1'}]}")))
        .contains("only an operator");
    assertThat(
            Driver.refused(
                driver.send(
                    acme, null, "put router acme/r", "patch subnet acme/lan {router: 'r'}")))
        .contains("only an operator");
    String pooled = "patch subnet acme/lan {router: 'r', gateway_ip: '192.0.2.9'}";
    assertThat(Driver.refused(driver.send(acme, null, "put router acme/r", pooled)))
        .contains("only an operator");
    share();
    driver.accept("put port bolt/secret {subnet: 'lan'}");
    assertThat(
            Driver.refused(
                driver.send(acme, null, "put port acme/b {subnet: 'lan', ip: '192.0.2.9'}")))
        .startsWith("409")
        .doesNotContain("secret");
    driver.accept("delete port bolt/secret");
    Driver.accepted(
        driver.send(acme, null, "put network acme/lan", "put port acme/b {subnet: 'lan'}"));
    assertThat(driver.field("network acme/lan", "external_network")).isEqualTo("v100");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "put external_network x {cidr: '192.0.2.0/24', switches: ['hv-1'], vlan: 1}",
        "put external_network x {cidr: '192.0.2.0/24', switches: ['hv-1'], physical_network: 'y'}",
        "put network acme/lan {external_network: 'x'}"
      })
  void theFieldsWaitForTheirLevel(String op) {
    assertThat(Driver.atLevel(FeatureLevel.SOUND).addTenants().refuse(op)).contains("level");
  }
}
