package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Access;
import dev.tern.model.Addresses;
import dev.tern.model.Kind;
import dev.tern.model.OutsideAddress;
import dev.tern.node.FeatureLevel;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The network's first range has one address to give, and its second has two. */
class ExternalNetworksTest {
  private static final String NETWORK =
      "put external_network public {cidr: '203.0.113.0/30', switches: ['hv-1'], %s}";

  private final Driver driver = Driver.withTenants();

  @BeforeEach
  void declare() {
    driver.accept(
        NETWORK.formatted(
            "ranges: [{cidr: '192.0.2.0/24', gateway_ip: '192.0.2.254', pool: '192.0.2.8/31'}]"));
  }

  private static String router(String name) {
    return "put router " + name + " {external_network: 'public'}";
  }

  @Test
  void eachRangeGivesAddressesOnceThoseBeforeItAreUsedUp() {
    driver.accept(router("acme/a"), router("acme/b"), router("bolt/c"));
    driver.reload();

    assertThat(driver.field("router acme/a", "external_ip")).isEqualTo("203.0.113.2");
    assertThat(List.of("acme/b", "bolt/c"))
        .map(name -> driver.field("router " + name, "external_ip"))
        .containsExactlyInAnyOrder("192.0.2.8", "192.0.2.9");
    assertThat(Addresses.ip(OutsideAddress.of(driver.saved("router bolt/c")).gatewayIp()))
        .isEqualTo("192.0.2.254");
    assertThat(driver.refuse(router("bolt/d"))).contains("has no free address");
    assertThat(driver.refuse("patch external_network public {ranges: []}"))
        .contains("is not a host in");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {cidr: '203.0.0.0/16'}                          | ranges[0].cidr: 203.0.0.0/16 overlaps 203.0.113.0/30
          {cidr: '192.0.2.0/24'}, {cidr: '192.0.2.8/29'}  | ranges[1].cidr: 192.0.2.8/29 overlaps 192.0.2.0/24
          {cidr: '192.0.2.0/24', pool: '192.0.3.0/25'}    | ranges[0].pool: 192.0.3.0/25 is not within
          {cidr: '192.0.2.0/24', gateway_ip: '192.0.3.1'} | ranges[0].gateway_ip: 192.0.3.1 is not a host
          {pool: '192.0.2.0/24'}                          | ranges[0].cidr
          """)
  void aRangeThatMakesNoSenseIsNamed(String ranges, String reason) {
    assertThat(driver.refuse(NETWORK.formatted("ranges: [" + ranges + "]"))).contains(reason);
  }

  @ParameterizedTest
  @ValueSource(strings = {"tenants: []", "ranges: [{cidr: '192.0.2.0/24'}]"})
  void bothFieldsWaitForTheirLevel(String field) {
    assertThat(Driver.atLevel(FeatureLevel.MENDED).addTenants().refuse(NETWORK.formatted(field)))
        .contains("level");
  }

  @Test
  void onlyItsTenantsUseItAndNoneIsTakenOffWhileItDoes() {
    driver.accept("patch external_network public {tenants: ['acme']}", router("acme/a"));
    driver.accept(NETWORK.formatted("mtu: 1400"));
    driver.reload();

    assertThat(driver.refuse(router("bolt/b")))
        .startsWith("409")
        .contains("bolt is not among the tenants");
    assertThat(driver.refuse("patch external_network public {tenants: ['bolt']}"))
        .startsWith("409")
        .contains("router acme/a still uses");
    assertThat(driver.refuse("patch external_network public {tenants: ['acme', 'blot']}"))
        .contains("there is no tenant blot");
  }

  @Test
  void itsLastTenantsDeletionOpensItToNobody() {
    driver.accept("put tenant lone", "patch external_network public {tenants: ['lone']}");
    driver.reload();
    assertThat(driver.refuse("delete tenant lone")).startsWith("409").contains("public");

    driver.accept("delete tenant lone {cascade: true}", "put tenant lone");

    assertThat(driver.get("external_network public").get("tenants")).hasToString("[]");
    assertThat(List.of("lone/a", "acme/a"))
        .allMatch(name -> driver.refuse(router(name)).contains("is not among the tenants"));
  }

  @Test
  void aReleasedAddressIsHeldUntilItsGatewayHasConfirmed() {
    driver.accept(
        router("acme/a"),
        "put router bolt/b {external_network: 'public', external_ip: '192.0.2.9'}");
    driver.accept("delete router bolt/b");

    assertThat(addresses())
        .containsExactly(
            "192.0.2.8 +1 free",
            "192.0.2.9 +1 held",
            "203.0.113.1 +1 used public",
            "203.0.113.2 +1 used a");
    driver.settle();
    assertThat(addresses()).startsWith("192.0.2.8 +2 free");
  }

  @Test
  void afterARestoreEveryRangeIsHeld() {
    driver.accept(router("acme/a"), NETWORK.formatted("ranges: [{cidr: '100.0.0.0/8'}]"));
    driver.restore();

    assertThat(addresses()).startsWith("100.0.0.1 +1 used public", "100.0.0.2 +16777213 held");
    assertThat(driver.refuse(router("bolt/b"))).startsWith("503");
    driver.settle();
    driver.accept(router("bolt/b"));
  }

  private List<String> addresses() {
    return driver
        .machine
        .addressesOf(Access.OPERATOR, new ResourceName(Kind.EXTERNAL_NETWORK, "", "public"))
        .stream()
        .map(
            run ->
                "%s +%d %s %s"
                    .formatted(
                        Addresses.ip((int) run.first()),
                        run.count(),
                        run.status(),
                        run.holder() == null ? "" : run.holder().name())
                    .strip())
        .toList();
  }
}
