package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.command.Caller;
import dev.tern.config.command.Command;
import dev.tern.model.OutsideAddress;
import dev.tern.model.Subnet;
import dev.tern.node.FeatureLevel;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DualStackTest {
  private static final String TAKE = "patch subnet %s/web {cidr6: '2001:db8:1:1::/64'}";
  private static final String VM = "port acme/vm";
  private final Driver driver = Driver.withWayOut();

  @BeforeEach
  void acmeHasAPublicPrefix() {
    driver.accept(
        "patch external_network public {cidr6: '2001:db8::/64', pool6: '2001:db8:1::/63'}");
    driver.accept("patch port acme/vm {mac: '52:54:00:12:34:56'}", TAKE.formatted("acme"));
  }

  @Test
  void anAddressIsMadeFromTheMacAndFollowsIt() {
    assertThat(driver.field(VM, "ip6")).isEqualTo("2001:db8:1:1:5054:ff:fe12:3456");
    driver.accept("put port acme/vm {subnet: 'web', mac: '52:54:00:00:00:01'}");
    assertThat(driver.field(VM, "ip6")).isEqualTo("2001:db8:1:1:5054:ff:fe00:1");
    assertThat(driver.get("port bolt/vm").has("ip6")).isFalse();
  }

  @Test
  void aGivenAddressKeepsItsLowHalfAndGoesWithThePrefix() {
    driver.accept("patch port acme/vm {ip6: ' 2001:0DB8:1:1:0:0:0.0.0.5 '}");
    driver.accept("put port acme/vm {subnet: 'web', mac: '52:54:00:00:00:01'}");
    assertThat(driver.field(VM, "ip6")).isEqualTo("2001:db8:1:1::5");
    driver.reload();
    assertThat(driver.refuse("put port acme/twin {subnet: 'web', ip6: '2001:db8:1:1:0::5'}"))
        .startsWith("409")
        .contains("taken by port acme/vm");
    driver.accept("patch subnet acme/web {cidr6: 'fd00::/64', cidr: '10.9.0.0/24'}");
    assertThat(driver.field(VM, "ip6")).isEqualTo("fd00::5");
    assertThat(driver.get("subnet acme/web").has("public6")).isFalse();
    driver.accept("patch subnet acme/web {cidr6: null}");
    assertThat(driver.get(VM).has("ip6")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {FeatureLevel.SOUND, FeatureLevel.STEADY})
  void aNewPrefixGivesNoResidentsAddressToANewcomer(int level) {
    Driver driver = Driver.atLevel(level).addTenants();
    driver.accept(
        "patch subnet acme/web {cidr6: 'fd00:1::/64'}",
        "put network acme/far {}",
        "put subnet acme/far {network: 'far', cidr: '10.9.0.0/24', cidr6: 'fd00:9::/64'}",
        "put port acme/db {subnet: 'web', ip6: 'fd00:1::10'}",
        "put port acme/guest {subnet: 'far', ip6: 'fd00:9::10'}");
    String renumber = "patch subnet acme/web {cidr6: 'fd00:2::/64'}";
    boolean sound = level >= FeatureLevel.STEADY;
    if (sound) {
      assertThat(driver.refuse(renumber, "put port acme/new {subnet: 'web', ip6: 'fd00:2::10'}"))
          .startsWith("409");
    }

    driver.accept(renumber, "patch port acme/guest {subnet: 'web'}");
    // Old logs replay as they did.
    assertThat(driver.field(sound ? "port acme/db" : "port acme/guest", "ip6"))
        .isEqualTo("fd00:2::10");
    assertThat(driver.field(sound ? "port acme/guest" : "port acme/db", "ip6"))
        .startsWith("fd00:2:")
        .isNotEqualTo("fd00:2::10");
  }

  @Test
  void aPrefixDoesNotWaitForItsLikeInAnotherPool() {
    driver.accept(
        "put external_network other {cidr: '198.51.100.0/24', switches: ['hv-2'], cidr6: '2001:db8:2000::/64', pool6: '2001:db8:2001::/63'}",
        "patch router bolt/edge {external_network: 'other'}");
    driver.settle();
    driver.accept(
        "patch subnet acme/web {cidr6: null}",
        "patch subnet bolt/web {cidr6: '2001:db8:2001:1::/64'}");
    driver.accept("patch subnet bolt/web {cidr6: null}");
    driver.accept(TAKE.formatted("acme"));
  }

  @Test
  void aPrefixThatWasReleasedBeforeAnUpgradeStillWaits() {
    Driver old = Driver.atLevel(FeatureLevel.SOUND).addTenants().addWayOut();
    old.accept("patch external_network public {cidr6: '2001:db8::/64', pool6: '2001:db8:1::/63'}");
    old.accept(TAKE.formatted("acme"));
    old.accept("patch subnet acme/web {cidr6: null}");
    old.apply(new Command.RaiseLevel(FeatureLevel.STEADY));

    assertThat(old.refuse(TAKE.formatted("bolt"))).contains("another tenant had");
    old.accept("patch subnet bolt/web {cidr6: 'auto'}");
    assertThat(old.field("subnet bolt/web", "cidr6")).isEqualTo("2001:db8:1::/64");
    old.settle();
    old.accept(TAKE.formatted("bolt"));
  }

  @Test
  void anAddressThatIsAskedForBeatsOneThatIsMade() {
    driver.accept(
        "put port acme/made {subnet: 'web', mac: '52:54:00:00:00:01'}",
        "put port acme/asked {subnet: 'web', ip6: '2001:db8:1:1:5054:ff:fe00:1'}");
    assertThat(driver.field("port acme/made", "ip6"))
        .startsWith("2001:db8:1:1:")
        .isNotEqualTo(driver.field("port acme/asked", "ip6"));
  }

  @Test
  void everySpellingOfARuleIsOneRule() {
    driver.accept(
        "put security_group acme/g {rules: [{direction: 'ingress', protocol: 'icmp', remote_cidr: 'fd00::/8'}, {direction: 'egress'}]}");
    driver.accept(
        "patch security_group acme/g {add_rules: [{direction: 'ingress', family: 'IPv6', protocol: 58, remote_cidr: 'FD00:0::/8'}, {direction: 'egress', family: 'ipv4'}, {direction: 'egress', family: 'ipv6'}]}");
    driver.reload();
    assertThat(
            driver
                .get("security_group acme/g")
                .get("rules")
                .valueStream()
                .map(rule -> rule.path("family").asString("")))
        .containsExactly("ipv6", "", "ipv6");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          patch subnet acme/web {cidr6: 'fd00::/48'}                   | is /64, not /48
          patch subnet acme/web {cidr6: 'fd00::1/64'}                  | did you mean fd00::/64
          patch subnet acme/web {cidr6: 'fe80::/64'}                   | is reserved
          patch subnet acme/web {cidr6: '10.0.0.0/24'}                 | is not an IPv6 range
          patch subnet acme/web {cidr: 'fd00::/64'}                    | only IPv4 is supported here
          put subnet acme/six {network: 'net', cidr6: 'fd00::/64'}     | cidr: is required
          patch subnet acme/web {cidr6: 'auto', router: null}          | auto needs a router
          patch subnet bolt/web {cidr6: '2001:db8:1:1::/64'}           | taken by subnet acme/web
          patch network acme/net {mtu: 1279}                           | IPv6 needs an mtu of at least 1280
          patch port acme/vm {ip6: 'fd00::5'}                          | is outside 2001:db8:1:1::/64
          patch port acme/vm {ip6: '2001:db8:1:1::1'}                  | kept for the gateway
          patch port acme/vm {ip6: '2001:db8:1:1::5%eth0'}             | is not an IPv6 address
          patch port bolt/vm {ip6: 'fd00::5'}                          | subnet web has no cidr6
          patch port acme/vm {allowed_address_pairs: [{ip: 'fd00::5'}]} | a single IPv6 address in a pair needs a network with broadcast
          patch port bolt/vm {allowed_address_pairs: [{ip: '::/0'}]}   | subnet web has no cidr6
          patch external_network public {cidr6: null}                  | needs both cidr6 and pool6
          patch external_network public {pool6: null}                  | would lose 2001:db8:1:1::/64
          patch external_network public {pool6: '2001:db8:2::/48'}     | would lose 2001:db8:1:1::/64
          patch external_network public {gateway_ip6: 'fd00::1'}       | nor link-local
          patch external_network public {mtu: 1200}                    | IPv6 needs at least 1280
          put subnet acme/b {network: 'net', cidr: '10.1.0.0/24', cidr6: '2001:db8:1:1::/64'}   | taken by subnet acme/web
          patch router acme/edge {routes: [{destination: '::/0', nexthop: '10.0.0.9'}]}         | both be IPv4, or both IPv6
          patch subnet acme/web {host_routes: [{destination: '::/0', nexthop: 'fd00::9'}]}      | only IPv4 routes
          put security_group acme/g {rules: [{direction: 'egress', family: 'ipv4', remote_cidr: '::/0'}]} | not of the rule's family
          put security_group acme/g {rules: [{direction: 'egress', family: 'ipv6', protocol: 'ah'}]}      | extension header
          put security_group acme/g {rules: [{direction: 'egress', protocol: 'ICMPv6'}]}                  | protocol icmp and family ipv6
          """)
  void aRefusalNamesItsCause(String op, String cause) {
    assertThat(driver.refuse(op)).startsWith("4").contains(cause);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "patch subnet acme/web {cidr6: 'fd00::/64'}",
        "put router acme/r {routes: [{destination: '::/0', nexthop: 'fd00::9'}]}",
        "put port acme/p {subnet: 'web', allowed_address_pairs: [{ip: '::/0'}]}",
        "put security_group acme/g {rules: [{direction: 'egress', remote_cidr: '::/0'}]}"
      })
  void itWaitsForEveryControllerToBeUpgraded(String op) {
    assertThat(Driver.atLevel(FeatureLevel.MENDED).addTenants().refuse(op)).contains("level");
  }

  @ParameterizedTest
  @CsvSource({
    "2001:db8::/32, 2001:db8::/33",
    "2001:db8::/32, 2001:db8:8000::/33",
    "3fff::/20, 3fff::/34"
  })
  void autoJumpsOverAWideLink(String pool, String link) {
    driver.accept(
        "patch subnet acme/web {cidr6: null}",
        "patch external_network public {pool6: '%s', cidr6: '%s', gateway_ip6: 'fe80::1'}"
            .formatted(pool, link));
    for (int i = 0; i < 20; i++) {
      driver.accept(
          "put subnet bolt/s%d {network: 'net', router: 'edge', cidr: '10.1.%1$d.0/24', cidr6: 'auto'}"
              .formatted(i));
      assertThat(driver.field("subnet bolt/s" + i, "public6")).isEqualTo("true");
    }
  }

  @Test
  void autoFindsNothingIfTheLinkCoversAllThatItSearches() {
    driver.accept(
        "patch subnet acme/web {cidr6: null}",
        "patch external_network public {pool6: '3fff::/20', cidr6: '3fff::/24', gateway_ip6: 'fe80::1'}");
    assertThat(driver.refuse("patch subnet bolt/web {cidr6: 'auto'}"))
        .contains("no free IPv6 prefix");
  }

  @Test
  void autoWaitsForTheLastPrefixWhileItsReleaseIsUnconfirmed() {
    String auto = "patch subnet bolt/web {cidr6: 'auto'}";
    driver.accept(
        "put subnet acme/more {network: 'net', router: 'edge', cidr: '10.1.0.0/24', cidr6: 'auto'}");
    driver.accept("patch subnet acme/web {cidr6: null}");
    assertThat(Driver.refused(driver.send(Caller.OPERATOR, "key", auto))).startsWith("503");
    driver.copy().accept("patch subnet acme/web {cidr6: 'auto'}");
    driver.settle();
    Driver.accepted(driver.send(Caller.OPERATOR, "key", auto));
  }

  @Test
  void autoTakesAFreePrefixAndKeepsIt() {
    for (int i = 0; i < 2; i++) {
      driver.accept("patch subnet bolt/web {cidr6: 'auto'}");
      assertThat(driver.field("subnet bolt/web", "cidr6")).isEqualTo("2001:db8:1::/64");
      assertThat(driver.field("subnet bolt/web", "public6")).isEqualTo("true");
    }
    assertThat(
            driver.refuse(
                "put subnet bolt/more {network: 'net', router: 'edge', cidr: '10.1.0.0/24', cidr6: 'auto'}"))
        .contains("no free IPv6 prefix");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "patch subnet acme/web {cidr6: null}",
        "patch subnet acme/web {cidr6: '2001:db8:1::/64'}",
        "patch subnet acme/web {router: null}",
        "patch router acme/edge {external_network: null}",
        "delete tenant acme {cascade: true}"
      })
  void aPrefixPassesOnlyWhenEveryGatewayThatHadItHasConfirmed(String release) {
    int first = driver.key("switch hv-1");
    driver.accept("patch external_network public {switches: ['hv-1', 'hv-2']}");
    driver.accept("patch external_network public {down_switches: ['hv-1']}");
    assertThat(((Subnet) driver.saved("subnet acme/web")).outside().outsideAddress())
        .isEqualTo(OutsideAddress.of(driver.saved("router acme/edge")));
    assertThat(driver.refuse(release, TAKE.formatted("bolt"))).contains("in an earlier change");
    driver.accept(release);
    driver.settle(first);
    driver.reload();
    assertThat(driver.refuse(TAKE.formatted("bolt")))
        .startsWith("503")
        .contains("another tenant had 2001:db8:1:1::/64");
    driver.settle();
    driver.accept(TAKE.formatted("bolt"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void autoComesBackToItsPrefixUnlessThatWasTaken(boolean taken) {
    driver.accept("patch subnet acme/web {router: null}");
    driver.settle();
    if (taken) {
      driver.accept(TAKE.formatted("bolt"));
    }
    driver.accept("patch subnet acme/web {router: 'edge', cidr6: 'auto'}");
    assertThat(driver.field("subnet acme/web", "cidr6"))
        .isEqualTo(taken ? "2001:db8:1::/64" : "2001:db8:1:1::/64");
  }

  @Test
  void afterARestoreNoPrefixIsGivenOutUntilTheGatewaysHaveConfirmed() {
    driver.restore();
    assertThat(driver.refuse("patch subnet bolt/web {cidr6: 'auto'}")).contains("since a restore");
  }
}
