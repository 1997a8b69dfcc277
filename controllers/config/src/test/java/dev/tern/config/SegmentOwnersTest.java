package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.command.Caller;
import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Access;
import dev.tern.config.schema.Operation;
import dev.tern.model.Kind;
import dev.tern.node.FeatureLevel;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A segment, and each address on it, has one owner. The tenant acme has a guest on hv-2 and VLAN
 * 100, whose pool is 192.0.2.8 to 192.0.2.11.
 */
class SegmentOwnersTest {
  private static final String DELETE_ACME = "delete tenant acme {cascade: true}";
  private static final String BOLTS_NETWORK = "put network bolt/lan {external_network: '%s'}";
  private static final Caller.Token BOLT = Caller.Token.of("bolt");

  private Driver driver;

  @BeforeEach
  void declare() {
    declareAt(FeatureLevel.TOP);
  }

  private void declareAt(int level) {
    driver = Driver.atLevel(level).addTenants();
    driver.accept(vlan("first", 100, ""));
    join("acme", "first");
    driver.accept("put port acme/a {subnet: 'lan', switch: 'hv-2', ip: '192.0.2.8'}");
    driver.apply(new Command.IssueToken("bolt", BOLT));
    driver.settle();
  }

  private static String vlan(String name, int vlan, String more) {
    return "put external_network %s {cidr: '192.0.2.0/24', pool: '192.0.2.8/30', cidr6: '2001:db8::/64', switches: ['hv-1'], physical_network: 'rack', vlan: %d%s}"
        .formatted(name, vlan, more);
  }

  private void join(String tenant, String network) {
    driver.accept(
        "put network %s/lan {external_network: '%s'}".formatted(tenant, network),
        "put subnet %s/lan {network: 'lan', cidr: '192.0.2.0/24', cidr6: '2001:db8::/64'}"
            .formatted(tenant));
  }

  private void list(String port, String range) {
    driver.accept("patch port %s {allowed_address_pairs: [{ip: '%s'}]}".formatted(port, range));
  }

  private void lag(String name) {
    driver.settle(driver.key("switch " + name));
    driver.reload();
  }

  private void assertWaitsFor(String lagging, String... ops) {
    lag(lagging);
    assertThat(driver.refuse(ops)).startsWith("503").contains("waits for switch " + lagging);
    driver.settle();
    driver.accept(ops);
  }

  /** The addresses that bolt is allocated, until it is refused. */
  private List<String> allocated() {
    ConfigMachine replay = driver.copy().machine;
    return IntStream.range(0, 4)
        .mapToObj(i -> "port bolt/p" + i)
        .takeWhile(
            port ->
                driver.send(BOLT, null, "put " + port + " {subnet: 'lan'}")
                    instanceof Result.Accepted)
        .map(
            port -> {
              assertThat(replay.replay(driver.lastGroup.changes()).group().records())
                  .isEqualTo(driver.lastGroup.records());
              return driver.field(port, "ip");
            })
        .toList();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        DELETE_ACME + ";delete external_network first",
        "patch external_network first {vlan: 200}",
        "patch external_network first {physical_network: 'other'}"
      })
  void aVlanPassesOnOnlyOnceItsGuestsHaveLeftIt(String leaving) {
    driver.accept(leaving.split(";", -1));
    driver.accept(vlan("second", 100, ""));
    lag("hv-2");
    assertThat(driver.refuse("put router bolt/r {external_network: 'second'}")).startsWith("503");
    assertWaitsFor("hv-2", BOLTS_NETWORK.formatted("second"));
  }

  @Test
  void andItsRouters() {
    driver.accept("put router acme/r {external_network: 'first'}");
    driver.accept("patch external_network first {vlan: 200}", vlan("second", 100, ""));
    assertWaitsFor("hv-1", BOLTS_NETWORK.formatted("second"));
  }

  @Test
  void aNetworkWithGuestsWaitsAsOneWithout() {
    driver.accept(vlan("second", 200, ""));
    join("bolt", "second");
    String leave = "patch external_network first {vlan: 300}";
    String take = "patch external_network second {vlan: 100}";
    assertThat(driver.refuse(leave, take))
        .startsWith("409")
        .contains("release it in an earlier change");
    driver.accept(leave);
    assertWaitsFor("hv-2", take);
  }

  @ParameterizedTest
  @ValueSource(strings = {"['bolt']", "null"})
  void aTenantThatTakesAnothersPlaceAmongTheTenantsWaits(String tenants) {
    driver.accept("patch external_network first {tenants: ['acme']}");
    driver.accept(DELETE_ACME);
    driver.accept("patch external_network first {tenants: %s}".formatted(tenants));
    assertWaitsFor("hv-2", BOLTS_NETWORK.formatted("first"));
  }

  @Test
  void theSameTenantAndOtherVlansNeedNotWait() {
    driver.accept("patch external_network first {vlan: 200}");
    lag("hv-2");
    driver.accept(vlan("second", 100, ""), "put network acme/again {external_network: 'second'}");
    driver.accept(vlan("third", 300, ""), BOLTS_NETWORK.formatted("third"));
  }

  @Test
  void nobodyWaitsOnANetworkThatStaysOpenToAll() {
    driver.accept(DELETE_ACME);
    lag("hv-2");
    join("bolt", "first");
  }

  @Test
  void norDoesATenantThatHasSharedTheSegment() {
    driver.accept("patch external_network first {tenants: ['acme', 'bolt']}");
    join("bolt", "first");
    driver.accept(DELETE_ACME);
    lag("hv-2");
    driver.accept(
        "put port bolt/b {subnet: 'lan'}", "put router bolt/r {external_network: 'first'}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"192.0.2.10", "192.0.2.10/31"})
  void whatAPairListsIsItsTenants(String pair) {
    join("bolt", "first");
    list("acme/a", pair);
    driver.reload();

    for (String take :
        List.of(
            "put port bolt/b {subnet: 'lan', ip: '192.0.2.10'}",
            "put floating_ip bolt/f {external_network: 'first', ip: '192.0.2.10'}",
            "put router bolt/r {external_network: 'first', external_ip: '192.0.2.10'}",
            "put port bolt/b {subnet: 'lan', allowed_address_pairs: [{ip: '192.0.2.10'}]}")) {
      assertThat(driver.refuse(take)).contains("409", "is taken by an address pair of port acme/a");
    }
    assertThat(
            Driver.refused(
                driver.send(BOLT, null, "put port bolt/b {subnet: 'lan', ip: '192.0.2.10'}")))
        .contains("another tenant")
        .doesNotContain("acme");
    assertThat(allocated()).isNotEmpty().doesNotContain("192.0.2.10");
    driver.accept("put port acme/vip {subnet: 'lan', ip: '192.0.2.10'}");
  }

  @Test
  void itsOwnTenantIsAllocatedSuchAnAddressLast() {
    list("acme/a", "192.0.2.10/31");
    driver.accept("put port acme/b {subnet: 'lan'}");
    assertThat(driver.field("port acme/b", "ip")).isEqualTo("192.0.2.9");
    driver.accept("put port acme/c {subnet: 'lan'}");
  }

  @Test
  void noAllocationTakesWhatTheSameChangeLists() {
    join("bolt", "first");
    driver.accept(
        "put port bolt/b {subnet: 'lan'}",
        "patch port acme/a {allowed_address_pairs: [{ip: '192.0.2.9'}, {ip: '192.0.2.11'}]}");
    assertThat(driver.field("port bolt/b", "ip")).isEqualTo("192.0.2.10");
  }

  @ParameterizedTest
  @ValueSource(strings = {"192.0.2.8", "192.0.2.8/31", "192.0.2.0/25", "2001:db8::/65"})
  void aPairCannotTakeAnotherTenantsAddress(String pair) {
    join("bolt", "first");
    driver.accept("put port bolt/b {subnet: 'lan', ip: '192.0.2.11'}");
    assertThat(
            driver.refuse(
                "patch port bolt/b {allowed_address_pairs: [{ip: '%s'}]}".formatted(pair)))
        .contains("409", "is taken by port acme/a");
  }

  @Test
  void anAppliancesRangeTakesNoAddress() {
    join("bolt", "first");
    list("acme/a", "0.0.0.0/0");
    assertThat(allocated()).hasSize(3);
    list("bolt/p0", "192.0.2.0/24");
  }

  @ParameterizedTest
  @ValueSource(strings = {DELETE_ACME, "patch port acme/a {allowed_address_pairs: null}"})
  void aPairWaitsForTheSwitchesOfItsPort(String leave) {
    join("bolt", "first");
    list("acme/a", "192.0.2.10/31");
    String take = "put floating_ip bolt/f {external_network: 'first', ip: '192.0.2.11'}";
    assertThat(driver.refuse(leave, take)).contains("release it in an earlier change");
    driver.accept(leave);
    lag("hv-2");
    assertThat(allocated()).containsExactly("192.0.2.9");
    assertWaitsFor("hv-2", take);
  }

  @Test
  void aPairWaitsForTheGatewayOfAnAddressInIt() {
    driver.accept("put router bolt/r {external_network: 'first', external_ip: '192.0.2.11'}");
    driver.accept("delete router bolt/r");
    assertWaitsFor("hv-1", "patch port acme/a {allowed_address_pairs: [{ip: '192.0.2.10/31'}]}");
  }

  @Test
  void theListOfAddressesShowsWhatAChangeWouldMeet() {
    list("acme/a", "192.0.2.11");
    driver.accept("put port acme/b {subnet: 'lan', switch: 'hv-2', ip: '192.0.2.10'}");
    driver.accept("delete port acme/b");
    lag("hv-2");

    assertThat(
            driver.machine.addressesOf(
                Access.OPERATOR, new ResourceName(Kind.EXTERNAL_NETWORK, "", "first")))
        .map(use -> use.count() + " " + use.status() + " " + use.holder())
        .containsExactly("1 used port acme/a", "1 free null", "1 held null", "1 used port acme/a");
  }

  @Test
  void aMacWaitsToo() {
    join("bolt", "first");
    String mac = driver.field("port acme/a", "mac");
    driver.accept("delete port acme/a");
    assertWaitsFor(
        "hv-2", "put port bolt/b {subnet: 'lan', ip6: '2001:db8::7', mac: '%s'}".formatted(mac));
  }

  @Test
  void aTenantChoosesNoMacThatLooksAllocated() {
    join("bolt", "first");
    String mac = driver.field("port acme/a", "mac");
    driver.accept("delete port acme/a", "put port bolt/b {subnet: 'lan'}");
    driver.settle();
    Driver.accepted(
        driver.send(
            BOLT,
            null,
            "put port bolt/own {subnet: 'web'}",
            "put port bolt/c {subnet: 'web', mac: '%s'}".formatted(mac)));

    for (String take :
        List.of(
            "patch port bolt/b {mac: '%s'}",
            "put port bolt/d {subnet: 'lan', mac: '%s'}", "patch port bolt/c {subnet: 'lan'}")) {
      assertThat(Driver.refused(driver.send(BOLT, null, take.formatted(mac))))
          .contains("only an operator may choose a MAC");
    }
    Driver.accepted(driver.send(BOLT, null, "patch port bolt/own {subnet: 'lan'}"));
  }

  @Test
  void aTenantsExportOfADeletedPortComesBackWithAMacOfItsOwn() {
    join("bolt", "first");
    driver.accept("put port bolt/b {subnet: 'lan'}");
    String mac = driver.field("port bolt/b", "mac");
    String ip6 = driver.field("port bolt/b", "ip6");
    driver.accept("delete port bolt/b");
    ConfigMachine replay = driver.copy().machine;

    String export =
        "put port bolt/b {subnet: 'lan', mac: '%s', ip6: '%s', revision: %d}"
            .formatted(mac, ip6, Operation.ANY_READ);
    Driver.accepted(driver.send(BOLT, null, export));
    assertThat(driver.field("port bolt/b", "mac")).isNotEqualTo(mac);
    assertThat(driver.field("port bolt/b", "ip6")).isNotEqualTo(ip6);
    assertThat(replay.replay(driver.lastGroup.changes()).group().records())
        .isEqualTo(driver.lastGroup.records());
  }

  @Test
  void afterARestoreOnlyWhatAnOperatorNamesPasses() {
    join("bolt", "first");
    driver.accept("put router bolt/r");
    driver.restore();

    assertThat(driver.refuse("put port bolt/b {subnet: 'lan'}")).contains("503", "since a restore");
    assertThat(driver.refuse("patch subnet bolt/lan {router: 'r'}")).startsWith("503");
    driver.accept(
        "put port bolt/b {subnet: 'lan', ip: '192.0.2.9'}",
        "patch subnet bolt/lan {router: 'r', gateway_ip: '192.0.2.10'}");
    driver.accept("patch external_network first {vlan: 300}");
    driver.settle();
    driver.accept("put port bolt/c {subnet: 'lan'}");
  }

  @Test
  void theRiseFindsThePairsThatAreListed() {
    declareAt(FeatureLevel.STEADY);
    join("bolt", "first");
    list("acme/a", "192.0.2.10/31");
    driver.reload();
    driver.apply(new Command.RaiseLevel(FeatureLevel.STRICT));

    assertThat(allocated()).containsExactly("192.0.2.9");
  }

  @Test
  void aSwitchThatLagsAtTheRiseMayHoldAnyPairOfAPortThatIsGone() {
    declareAt(FeatureLevel.STEADY);
    join("bolt", "first");
    driver.accept(vlan("far", 300, ""), "put floating_ip bolt/f {external_network: 'far'}");
    list("acme/a", "192.0.2.10");
    driver.accept(DELETE_ACME);
    lag("hv-2");
    driver.apply(new Command.RaiseLevel(FeatureLevel.STRICT));

    driver.accept("put floating_ip bolt/g {external_network: 'far'}");
    assertWaitsFor("hv-2", "put port bolt/b {subnet: 'lan', ip: '192.0.2.10'}");
  }

  @Test
  void butOnlyItsOwnOfOneThatHasMoved() {
    declareAt(FeatureLevel.STEADY);
    join("bolt", "first");
    list("acme/a", "192.0.2.10");
    driver.accept("patch port acme/a {switch: 'hv-1'}");
    lag("hv-2");
    driver.apply(new Command.RaiseLevel(FeatureLevel.STRICT));
    driver.accept(DELETE_ACME);
    lag("hv-2");

    assertThat(allocated()).containsExactlyInAnyOrder("192.0.2.9", "192.0.2.11");
  }

  @Test
  void andItMayServeAnySegmentThatIsGone() {
    declareAt(FeatureLevel.STEADY);
    driver.accept(DELETE_ACME, "delete external_network first", vlan("far", 300, ""));
    lag("hv-2");
    driver.apply(new Command.RaiseLevel(FeatureLevel.STRICT));

    driver.accept("patch external_network far {switches: ['hv-1', 'hv-2'], tenants: ['bolt']}");
    assertWaitsFor("hv-2", vlan("second", 100, ""));
  }

  @Test
  void anOlderLogReplaysAsItRan() {
    declareAt(FeatureLevel.STEADY);
    list("acme/a", "192.0.2.10");
    join("bolt", "first");
    assertThat(allocated()).contains("192.0.2.10");
    driver.accept("patch external_network first {vlan: 200}");
    driver.accept("put tenant cove", vlan("second", 100, ""));
    join("cove", "second");
  }
}
