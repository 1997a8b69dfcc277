package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.config.command.Caller;
import dev.tern.config.command.Result;
import dev.tern.config.field.Literals;
import dev.tern.model.ConfigRecord;
import dev.tern.model.Kind;
import dev.tern.model.Port;
import dev.tern.model.Switch;
import dev.tern.node.FeatureLevel;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChangesTest {
  private final Driver driver = Driver.withTenants();

  @Test
  void fillsInDefaults() {
    assertThat(
            driver
                .accept("put port acme/a {subnet: 'web', switch: 'hv-1'}")
                .resources()
                .getFirst()
                .toJson())
        .isEqualTo(
            """
        {"kind":"port","tenant":"acme","name":"a","subnet":"web","ip":"10.0.0.2","mac":"06:74:00:00:00:01","switch":"hv-1",\
        "ofport":1,"iface_id":"3b0daa1d-10fd-4c5a-8dfe-82de7dcdbab2",\
        "security_groups":[],"filtered":true,"enabled":true,"revision":4}""");
    assertThat(driver.field("subnet acme/web", "gateway_ip")).isEqualTo("10.0.0.1");
  }

  @Test
  void putReplacesAndPatchMerges() {
    driver.accept(
        "put port acme/a {subnet: 'web', switch: 'hv-1', ip: '10.0.0.9', filtered: false, enabled: false}");
    driver.accept("patch port acme/a {enabled: null}");
    assertThat(driver.get("port acme/a").toString())
        .contains("\"switch\":\"hv-1\"", "\"filtered\":false", "\"enabled\":true");
    driver.accept("put port acme/a {subnet: 'web'}");
    assertThat(driver.get("port acme/a").toString())
        .contains("10.0.0.9", "\"filtered\":true")
        .contains("\"switch\":\"hv-1");
  }

  @Test
  void checksTheEndStateOnly() {
    driver.accept(
        "put port new/a {subnet: 's', ip: '10.1.0.5'}",
        "put port new/b {subnet: 's', ip: '10.1.0.6'}",
        "put subnet new/s {network: 'n', cidr: '10.1.0.0/24'}",
        "put network new/n",
        "put tenant new");
    driver.accept("patch port new/a {ip: '10.1.0.6'}", "patch port new/b {ip: '10.1.0.5'}");
    driver.accept("put port new/c {subnet: 's', ip: '10.1.0.6'}", "delete port new/a");
    assertThat(driver.refuse("patch port new/b {ip: '10.1.0.6'}"))
        .isEqualTo("409 ops[0] (port new/b): ip: 10.1.0.6 is taken by port new/c");
    assertThat(driver.refuse("patch port new/b {ip: '10.1.0.1'}"))
        .endsWith("is taken by the gateway of subnet new/s");
    assertThat(driver.refuse("patch port new/b {ip: '10.1.0.255'}"))
        .startsWith("400")
        .endsWith("is the first or last address of 10.1.0.0/24");
  }

  @Test
  void namesWhatIsMissingAndTheNearestName() {
    assertThat(driver.refuse("put port acme/a {subnet: 'wbe'}"))
        .isEqualTo(
            "404 ops[0] (port acme/a): subnet: there is no subnet acme/wbe; did you mean \"web\"?");
    assertThat(driver.refuse("put network acne/n"))
        .isEqualTo(
            "404 ops[0] (network acne/n): tenant: there is no tenant acne; did you mean \"acme\"?");
    assertThat(driver.refuse("delete network acme/nett")).endsWith("did you mean \"net\"?");
    driver.accept("put security_group bolt/g");
    assertThat(driver.refuse("put port acme/a {subnet: 'web', security_groups: ['g']}"))
        .endsWith("there is no security_group acme/g");
  }

  @Test
  void checksRevisions() {
    long revision =
        driver.accept("put network acme/n {if_revision: 0}").resources().getFirst().revision();
    assertThat(driver.refuse("put network acme/n {if_revision: 0}"))
        .isEqualTo("412 ops[0] (network acme/n): if_revision: it exists already");
    driver.accept("put network acme/n {description: 'new', if_revision: " + revision + "}");
    assertThat(driver.refuse("delete network acme/n {if_revision: " + revision + "}"))
        .startsWith("412");
  }

  @Test
  void aMovedSubnetTakesItsPortsAndGatewayAlong() {
    driver.accept(
        "patch subnet acme/web {gateway_ip: '10.0.0.3'}",
        "put port acme/a {subnet: 'web', ip: '10.0.0.77'}",
        "put port acme/b {subnet: 'web', ip: '10.0.0.9'}");
    long revision =
        driver
            .accept(
                "put port acme/b {subnet: 'web'}",
                "put subnet acme/web {network: 'net', cidr: '10.5.0.128/25'}")
            .resources()
            .getFirst()
            .revision();
    assertThat(driver.field("subnet acme/web", "gateway_ip")).isEqualTo("10.5.0.131");
    assertThat(driver.field("port acme/a", "ip")).isEqualTo("10.5.0.205");
    assertThat(driver.field("port acme/b", "ip")).isEqualTo("10.5.0.137");
    assertThat(driver.get("port acme/a").get("revision").asLong()).isEqualTo(revision);
    assertThat(driver.refuse("patch subnet acme/web {cidr: '10.6.0.0/26'}"))
        .isEqualTo(
            "409 ops[0] (subnet acme/web): cidr: port acme/a is at offset 77, which does not fit in 10.6.0.0/26");
    driver.accept(
        "patch subnet acme/web {cidr: '10.6.0.0/26'}", "patch port acme/a {ip: '10.6.0.2'}");
  }

  @Test
  void subnetsAndMacsMayNotClashOnANetworkOrRouter() {
    assertThat(driver.refuse("put subnet acme/s {network: 'net', cidr: '10.0.0.0/8'}"))
        .endsWith("overlaps subnet web (10.0.0.0/24) on network net");
    driver.accept(
        "put network acme/n2",
        "put router acme/r",
        "put subnet acme/s {network: 'n2', cidr: '10.0.0.128/25', router: 'r'}",
        "put port acme/a {subnet: 'web', mac: 'fa:00:00:00:00:01'}",
        "put port acme/b {subnet: 's', mac: 'fa:00:00:00:00:01'}");
    assertThat(driver.refuse("patch subnet acme/web {router: 'r'}")).endsWith("on router r");
    assertThat(driver.refuse("patch subnet acme/s {network: 'net', cidr: '10.1.0.0/24'}"))
        .startsWith("409")
        .contains("fa:00:00:00:00:01 is taken by port acme/a");
  }

  @Test
  void aDeleteNamesTheReferrerOrCascades() {
    driver.accept(
        "put port acme/a {subnet: 'web', switch: 'hv-1'}",
        "put security_group acme/g {rules: [{direction: 'ingress', remote_group: 'g'}]}");
    assertThat(driver.refuse("delete subnet acme/web"))
        .isEqualTo("409 ops[0] (subnet acme/web): port acme/a still refers to it");
    assertThat(driver.refuse("delete switch hv-1")).contains("port acme/a still refers to it");
    assertThat(driver.refuse("delete tenant acme")).contains("network acme/net still refers to it");
    assertThat(driver.refuse("delete tenant acme", "put tenant acme"))
        .contains("still refers to it");
    driver.accept("delete security_group acme/g", "delete switch hv-1 {cascade: true}");
    assertThat(driver.field("port acme/a", "switch")).isEmpty();
    driver.accept("put port acme/b {subnet: 'web'}", "delete tenant acme {cascade: true}");
    assertThat(driver.lastGroup.records())
        .extracting(ConfigRecord::kind)
        .containsExactlyInAnyOrder(Kind.TENANT, Kind.NETWORK, Kind.SUBNET, Kind.PORT);
  }

  @Test
  void aChangeTouchesOnlyWhatItMust() {
    driver.accept(
        IntStream.range(0, 50)
            .mapToObj(
                i -> "put port acme/p" + i + " {subnet: 'web', switch: 'hv-" + (1 + i % 2) + "'}")
            .toArray(String[]::new));
    driver.accept("put router acme/r", "patch subnet acme/web {router: 'r'}", "put tenant acme");
    assertThat(driver.lastGroup.records()).hasSize(2);
    Result.Accepted moved = driver.accept("patch switch hv-1 {tunnel_ip: '172.16.9.9'}");
    assertThat(driver.lastGroup.records())
        .hasSize(26)
        .filteredOn(record -> record.kind() == Kind.PORT)
        .allMatch(
            record ->
                ((Port) ((ConfigRecord.Put) record).resource()).binding().tunnelIp()
                    == Literals.ip("172.16.9.9"));
    assertThat(List.of(moved.tenants(), moved.switches()))
        .isEqualTo(List.of(List.of(1), List.of(1)));
  }

  @Test
  void aTombstoneStaysUntilItsSwitchHasSettledOrReturned() {
    driver.accept("delete switch hv-1", "delete switch hv-2");
    driver.settle(1, 2);
    driver.accept(
        "put switch again {address: 'tcp:h:1', datapath_id: '0000000000000001', tunnel_ip: '172.16.0.1'}");
    assertThat(switches()).containsExactly("hv-2 deleted", "again");
    driver.settle();
    assertThat(switches()).as("only a group changes records").hasSize(2);
    driver.accept("put tenant acme");
    assertThat(driver.lastGroup.records()).contains(new ConfigRecord.Delete(Kind.SWITCH, 0, 2));
    driver.accept("patch switch again {datapath_id: '00000000000000ff'}");
    assertThat(switches()).containsExactly("again deleted", "again");
  }

  @Test
  void listsInTheOrderOfNames() {
    driver.accept("put network acme/c", "put network acme/a", "put network acme/b");
    assertThat(driver.list(Caller.OPERATOR, Kind.NETWORK, "acme", null))
        .extracting(view -> view.id().name())
        .containsExactly("a", "b", "c", "net");
    assertThat(driver.list(Caller.OPERATOR, Kind.NETWORK, "acme", "b"))
        .extracting(view -> view.id().name())
        .containsExactly("c", "net");
  }

  @Test
  void aRestoredStateCountsOnUnderANewId() {
    driver.reload();
    driver.machine.found(7);
    assertThat(driver.accept("put tenant acme").group()).isEqualTo(4);
    assertThat(driver.lastGroup.position().cluster()).isEqualTo(7);
  }

  @Test
  void aSnapshotThatIsCutShortChangesNothing() {
    byte[] image = driver.image();
    for (int length = 0; length < image.length; length++) {
      var cut = new ByteArrayInputStream(Arrays.copyOf(image, length));
      assertThatThrownBy(() -> driver.machine.load(cut)).isInstanceOf(IOException.class);
    }
    assertThat(driver.image()).isEqualTo(image);
  }

  @Test
  void refusesATenantThatWouldNeedTooManyRules() {
    assertThat(driver.refuse(fullGroups(15)))
        .startsWith("413")
        .contains("rules on a switch, and the limit is 400000");
    assertThat(Driver.atLevel(FeatureLevel.MENDED).addTenants().refuse(fullGroups(9)))
        .as("an older log replays to the same refusal")
        .startsWith("413")
        .contains("rules on a switch, and the limit is 250000");
  }

  private static String[] fullGroups(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> rangesIn("acme/g" + i, 1_000))
        .toArray(String[]::new);
  }

  @Test
  void boundsSecurityGroupRulesTimesSwitches() {
    driver.accept(
        IntStream.range(3, 41)
            .mapToObj(
                i ->
                    "put switch hv-%d {address: 'tcp:h:1', datapath_id: '%016x', tunnel_ip: '172.16.0.%d'}"
                        .formatted(i, i, i))
            .toArray(String[]::new));
    List<String> tenants = List.of("x", "y", "z");
    for (String tenant : tenants) {
      driver.accept(
          "put tenant " + tenant,
          "put network " + tenant + "/n",
          "put subnet " + tenant + "/s {network: 'n', cidr: '10.0.0.0/24'}",
          "put security_group " + tenant + "/g");
      driver.accept(
          IntStream.rangeClosed(1, 40)
              .mapToObj(
                  i ->
                      "put port %s/p%d {subnet: 's', switch: 'hv-%d', security_groups: ['g']}"
                          .formatted(tenant, i, i))
              .toArray(String[]::new));
    }
    assertThat(driver.refuse(rangesIn("x/g", 1_000)))
        .startsWith("413")
        .contains("1280000 security group rules");
    assertThat(
            driver.refuse(
                tenants.stream()
                    .map(tenant -> rangesIn(tenant + "/g", 700))
                    .toArray(String[]::new)))
        .startsWith("413 ops[2]");
    tenants.forEach(tenant -> driver.accept(rangesIn(tenant + "/g", 700)));
    driver.accept(
        tenants.stream()
            .map(tenant -> "patch port " + tenant + "/p1 {switch: 'hv-2'}")
            .toArray(String[]::new));
  }

  private static String rangesIn(String group, int count) {
    return "put security_group "
        + group
        + " {rules: ["
        + String.join(
            ",",
            Collections.nCopies(
                count, "{direction: 'ingress', protocol: 'tcp', port_min: 1, port_max: 65534}"))
        + "]}";
  }

  private List<String> switches() {
    return driver.machine.capture().resources().stream()
        .filter(Switch.class::isInstance)
        .map(node -> node.name() + (((Switch) node).deleted() ? " deleted" : ""))
        .toList();
  }
}
