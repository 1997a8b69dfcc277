package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.command.Command;
import dev.tern.config.field.ResourceName;
import dev.tern.model.AddressPair;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.node.FeatureLevel;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Ways out, migrations, address pairs and protocols, as the state machine judges them. */
class GuestsTest {
  private final Driver driver = Driver.withTenants();

  GuestsTest() {
    driver.accept(
        "put external_network public {cidr: '203.0.113.0/24', pool: '203.0.113.0/30', switches: ['hv-1', 'hv-2']}");
    for (String tenant : List.of("acme", "bolt")) {
      driver.accept(
          "put router " + tenant + "/edge",
          "patch subnet " + tenant + "/web {router: 'edge'}",
          "put port " + tenant + "/vm {subnet: 'web', switch: 'hv-1'}");
    }
  }

  @Test
  void namesAreSavedAsDnsComparesThemAndTheServicesTakeNoPortsAddress() {
    driver.accept(
        "patch subnet acme/web {dns_domain: 'Shop.Internal.', metadata: false}",
        "patch port acme/vm {hostname: 'Web-1'}");
    driver.reload();
    assertThat(driver.field("subnet acme/web", "dns_domain")).isEqualTo("shop.internal");
    assertThat(driver.field("subnet acme/web", "metadata")).isEmpty();
    assertThat(driver.field("port acme/vm", "hostname")).isEqualTo("web-1");
    String taken = driver.field("port acme/vm", "ip");
    assertThat(driver.refuse("patch subnet acme/web {service_ip: '" + taken + "'}"))
        .contains("where a port could have it");
    assertThat(driver.refuse("patch subnet acme/web {service_ip: '127.0.0.53'}"))
        .contains("loopback");
  }

  @Test
  void aPortKeepsToItsNetworksNamesThroughAReloadAndAnotherInstance() {
    driver.accept("patch port acme/vm {network_names_only: true, instance_id: 'first'}");
    driver.accept("patch port acme/vm {instance_id: 'second'}");
    driver.reload();
    assertThat(driver.field("port acme/vm", "network_names_only")).isEqualTo("true");
    driver.accept("patch port acme/vm {network_names_only: false}");
    assertThat(driver.field("port acme/vm", "network_names_only")).isEmpty();
  }

  @Test
  void keepingToANetworksNamesWaitsForItsLevel() {
    Driver old = Driver.atLevel(FeatureLevel.SOUND).addTenants();
    assertThat(old.refuse("put port acme/vm {subnet: 'web', network_names_only: true}"))
        .contains("needs feature level 9");
  }

  @Test
  void tenantsShareAPoolAndNoAddress() {
    driver.accept(
        "patch router acme/edge {external_network: 'public', external_ip: '203.0.113.3'}",
        "patch router bolt/edge {external_network: 'public'}");
    assertThat(driver.field("router bolt/edge", "external_ip")).isEqualTo("203.0.113.2");
    String put = "put floating_ip acme/f {external_network: 'public'";
    assertThat(driver.refuse(put + "}")).contains("has no free address");
    assertThat(driver.refuse(put + ", ip: '203.0.113.1'}")).contains("taken by the gateway of");
    assertThat(driver.refuse(put + ", ip: '203.0.113.2'}")).contains("taken by router bolt/edge");
    assertThat(driver.refuse(put + ", ip: '203.0.113.9'}")).contains("the pool of public");
    assertThat(driver.refuse("delete external_network public")).contains("still refers to it");
    driver.accept("patch router bolt/edge {external_network: null}");
    driver.settle();
    driver.accept(put + ", port: 'vm'}");
    assertThat(driver.field("floating_ip acme/f", "ip")).isEqualTo("203.0.113.2");
  }

  @Test
  void aFloatingIpNeedsAWayOutAndAPortOfItsOwn() {
    String put = " {external_network: 'public', port: 'vm'}";
    assertThat(driver.refuse("put floating_ip acme/f" + put))
        .contains("subnet web has no router with external network public");
    driver.accept(
        "patch external_network public {pool: null}",
        "patch router acme/edge {external_network: 'public'}",
        "put floating_ip acme/f" + put);
    assertThat(driver.refuse("put floating_ip acme/g" + put))
        .contains("taken by floating_ip acme/f");
  }

  @Test
  void whatIsInUseCannotBeDeletedBesideAWriteThatLeadsToIt() {
    driver.accept(
        "patch external_network public {switches: ['hv-2']}",
        "patch router acme/edge {external_network: 'public'}");
    String put = "put floating_ip acme/f {external_network: 'public', port: 'vm'}";
    assertThat(driver.refuse("delete router acme/edge", put))
        .contains("subnet acme/web still refers to it");
    assertThat(driver.refuse("delete subnet acme/web", put))
        .contains("port acme/vm still refers to it");
    assertThat(driver.refuse("delete switch hv-2", "patch router acme/edge {description: 'x'}"))
        .contains("external_network public still refers to it");
    driver.accept(put);
  }

  @Test
  void aTenantLeavesAGatewayThatIsDownAndKeepsItsAddresses() {
    driver.accept(
        "patch router acme/edge {external_network: 'public'}",
        "put floating_ip acme/f {external_network: 'public', port: 'vm'}");
    String first = driver.field("router acme/edge", "gateway_switch");
    String ip = driver.field("router acme/edge", "external_ip");
    driver.accept("patch external_network public {down_switches: ['" + first + "']}");
    String second = driver.field("router acme/edge", "gateway_switch");
    assertThat(second)
        .isNotEqualTo(first)
        .isEqualTo(driver.field("floating_ip acme/f", "gateway_switch"));
    assertThat(driver.field("router acme/edge", "external_ip")).isEqualTo(ip);
    driver.accept("delete switch " + second + " {cascade: true}");
    assertThat(driver.field("floating_ip acme/f", "gateway_switch")).isEqualTo(first);
  }

  @Test
  void aMigrationEndsAtTheSeatThatWasReadyAndStaysUp() {
    assertThat(driver.refuse("patch port acme/vm {migrating_to: 'hv-1'}"))
        .contains("on that switch already");
    driver.accept("patch port acme/vm {migrating_to: 'hv-2'}");
    Port.Binding ready = port().migratingTo();
    driver.apply(new Command.ReportUp(Map.of(ready.switchKey(), IntSet.of(ready.seat()))));
    var name = new ResourceName(Kind.PORT, "acme", "vm");
    assertThat(driver.machine.upPorts().isUp(name)).isFalse();
    driver.accept("patch port acme/vm {switch: 'hv-2'}");
    assertThat(driver.machine.upPorts().isUp(name)).isTrue();
    assertThat(port().binding().seat()).isEqualTo(ready.seat());
    assertThat(port().migratingTo()).isNull();
    assertThat(driver.field("port acme/vm", "migrated_from")).isEqualTo("hv-1");
    driver.accept("patch port acme/vm {migrated_from: null}");
    assertThat(port().bindings()).hasSize(1);
  }

  @Test
  void everySourceStaysUntilItIsClearedOrDeletedOrReturnedTo() {
    driver.accept(
        "put switch hv-8 {address: 'tcp:192.0.2.8:6653', datapath_id: '00000000000000f8', tunnel_ip: '192.0.2.8'}",
        "put switch hv-9 {address: 'tcp:192.0.2.9:6653', datapath_id: '00000000000000f9', tunnel_ip: '192.0.2.9'}");
    for (String next : List.of("hv-2", "hv-8", "hv-9")) {
      driver.accept("patch port acme/vm {migrating_to: '" + next + "'}");
      driver.accept("patch port acme/vm {switch: '" + next + "'}");
    }
    List<Port.Binding> sources = port().sources();
    assertThat(sources).hasSize(3);
    assertThat(driver.field("port acme/vm", "migrated_from")).isEqualTo("hv-8");
    assertThat(driver.refuse("patch port acme/vm {earlier_sources: ['nowhere']}"))
        .contains("nowhere");

    driver.accept("patch port acme/vm {migrating_to: 'hv-2'}");
    assertThat(port().sources()).containsExactly(sources.getFirst(), sources.getLast());
    assertThat(driver.refuse("delete switch hv-8")).contains("still refers to it");
    driver.accept("delete switch hv-8 {cascade: true}");
    assertThat(port().sources()).containsExactly(sources.getLast());
    driver.accept("patch port acme/vm {switch: 'hv-2'}");
    assertThat(port().sources()).hasSize(2);
    driver.accept("patch port acme/vm {migrated_from: null}");
    assertThat(port().bindings()).hasSize(1);
  }

  @Test
  void anAbandonedMigrationLeavesThePortAsItWas() {
    Port.Binding before = port().binding();
    driver.accept("patch port acme/vm {migrating_to: 'hv-2'}");
    driver.accept("patch port acme/vm {migrating_to: null}");
    assertThat(port().bindings()).containsExactly(before);
  }

  @Test
  void whoeverCameToAPairLastHasTheHighestTenure() {
    String pair = "allowed_address_pairs: [{ip: '10.0.0.200'}]";
    driver.accept(
        "put port acme/first {subnet: 'web', " + pair + "}",
        "put port bolt/first {subnet: 'web', " + pair + "}");
    driver.accept("patch port acme/vm {instance_id: 'a', " + pair + "}");
    driver.accept("patch port acme/vm {switch: 'hv-2'}");
    driver.reload();
    assertThat(port().tenure()).isEqualTo(2);
    driver.accept("patch port acme/vm {instance_id: 'b'}");
    assertThat(port().tenure()).isEqualTo(3);
    driver.accept("patch port acme/vm {allowed_address_pairs: [{ip: '10.9.0.0/24'}]}");
    assertThat(port().tenure()).isEqualTo(4);
  }

  @Test
  void onlySoManyPortsShareAnAddress() {
    String fields = " {subnet: 'web', allowed_address_pairs: [{ip: '10.0.0.200'}]}";
    driver.accept(
        IntStream.range(0, AddressPair.SLOTS)
            .mapToObj(i -> "put port acme/p" + i + fields)
            .toArray(String[]::new));
    assertThat(driver.refuse("put port acme/more" + fields)).startsWith("413");
    driver.accept("put port bolt/more" + fields);
  }

  @Test
  void aProtocolIsANameOrANumber() {
    driver.accept(
        "put security_group acme/g {rules: [{direction: 'egress', protocol: 112}, {direction: 'egress', protocol: ' 6', port_min: 1},"
            + " {direction: 'egress', protocol: 253}, {direction: 'egress', protocol: 'ICMP', icmp_type: 0}]}");
    assertThat(driver.get("security_group acme/g").findValuesAsString("protocol"))
        .containsExactly("vrrp", "tcp", "253", "icmp");
    assertThat(
            driver.refuse(
                "put security_group acme/g {rules: [{direction: 'egress', icmp_type: 8}]}"))
        .contains("needs a protocol of icmp");
    assertThat(
            driver.refuse(
                "put security_group acme/g {rules: [{direction: 'egress', protocol: 256}]}"))
        .contains("from 1 to 255");
  }

  private Port port() {
    return (Port) driver.catalog().find(new ResourceName(Kind.PORT, "acme", "vm"));
  }
}
