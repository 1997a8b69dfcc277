package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.field.Limits;
import dev.tern.model.AddressPair;
import dev.tern.model.LinkLayer;
import dev.tern.model.Port;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The tenant acme has a network with broadcast beside its plain one. */
class FloodsTest {
  private static final String OPEN = "filtered: false, anti_spoofing: false";

  private final Driver driver = Driver.withTenants();

  @BeforeEach
  void declare() {
    driver.accept(
        "put network acme/lan {broadcast: true}",
        "put subnet acme/lan {network: 'lan', cidr: '10.8.0.0/16', cidr6: 'fd00::/64'}",
        "put port acme/a {subnet: 'lan', switch: 'hv-1', allowed_address_pairs: [{ip: '10.8.9.9'}]}");
    driver.reload();
  }

  @Test
  void portsRepeatTheBroadcastOfTheirNetwork() {
    driver.accept("put port acme/b {subnet: 'lan', switch: 'hv-2', %s}".formatted(OPEN));
    assertThat(port("b").link()).isEqualTo(new LinkLayer(true, true));
    assertThat(driver.field("port acme/b", "anti_spoofing")).isEqualTo("false");

    driver.accept("patch network acme/lan {broadcast: false}");
    assertThat(port("a").link()).isEqualTo(LinkLayer.NONE);
    assertThat(port("b").link()).isEqualTo(new LinkLayer(true, false));
  }

  @Test
  void portsFollowTheirSubnetToAnotherNetwork() {
    driver.accept("patch port acme/a {allowed_address_pairs: []}");
    driver.accept("patch subnet acme/lan {network: 'net'}");
    assertThat(port("a").link()).isEqualTo(LinkLayer.NONE);
    driver.accept("patch subnet acme/lan {network: 'lan'}");
    assertThat(port("a").link().broadcast()).isTrue();
  }

  @Test
  void manyPortsListOneAddressOnlyWhileThereIsBroadcast() {
    accept(
        250,
        "put port acme/p%d {subnet: 'lan', allowed_address_pairs: [{ip: '10.8.9.9'}]}"::formatted);
    assertThat(port("p249").pairs())
        .extracting(AddressPair::slot)
        .containsExactly(AddressPair.NO_SLOT);
    assertThat(driver.refuse("patch network acme/lan {broadcast: false}"))
        .contains("at most 16 ports");
  }

  @Test
  void aSingleIpv6AddressNeedsBroadcast() {
    driver.accept("patch port acme/a {allowed_address_pairs: [{ip: 'fd00::9'}]}");
    assertThat(driver.refuse("patch network acme/lan {broadcast: false}"))
        .contains("needs a network with broadcast");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      put port acme/b {subnet: 'lan', anti_spoofing: false}                      | cannot be filtered
      patch port acme/a {filtered: false, anti_spoofing: false}                  | so it has no pairs
      patch network acme/lab {broadcast: true}                                   | cannot have broadcast yet
      put port acme/b {subnet: 'lab', filtered: false, anti_spoofing: false}     | cannot have a port with no anti-spoofing yet
      """)
  void whatIsRefused(String change, String reason) {
    driver.accept(
        "put external_network v {cidr: '192.0.2.0/24', switches: ['hv-1'], mtu: 1450}",
        "put network acme/lab {external_network: 'v'}",
        "put subnet acme/lab {network: 'lab', cidr: '192.0.2.0/24'}");
    assertThat(driver.refuse(change)).contains(reason);
  }

  @Test
  void aSwitchHasALimitedNumberOfListeners() {
    driver.accept(
        "put subnet acme/plain {network: 'net', cidr: '10.9.0.0/24'}",
        "put port acme/deaf {subnet: 'plain', switch: 'hv-1'}");
    accept(
        Limits.PORTS_ON_A_SWITCH_WITH_FLOODS - 1,
        "put port acme/p%d {subnet: 'lan', switch: 'hv-1'}"::formatted);
    assertThat(driver.refuse("put port acme/more {subnet: 'lan', switch: 'hv-1'}"))
        .contains("at most 256 such ports on one switch");
    driver.accept(
        "put port acme/more {subnet: 'lan', switch: 'hv-2'}", "patch port acme/a {enabled: false}");
  }

  /** Takes acme to its limit, and gives what would bind a port to any of those switches. */
  private IntFunction<String> spread() {
    int most = Limits.SWITCHES_WITH_FLOODS;
    accept(
        most,
        i ->
            "put switch s%d {datapath_id: '%016x', tunnel_ip: '172.17.%d.%d', address: 'tcp:172.17.%3$d.%4$d:6653'}"
                .formatted(i, 0x1000 + i, i / 200, 1 + i % 200));
    IntFunction<String> bind =
        i -> "put port acme/p%1$d {subnet: 'lan', switch: 's%1$d'}".formatted(i);
    accept(most - 1, bind);
    return bind;
  }

  @Test
  void aRouterCannotTakeTheTenantPastItsSpan() {
    var _ = spread();
    driver.accept("put external_network public {cidr: '203.0.113.0/24', switches: ['hv-2']}");
    String router = "put router acme/r {external_network: 'public'}";
    assertThat(driver.refuse(router)).contains("at most 320 switches");
    driver.accept("patch external_network public {switches: ['hv-1']}", router);
  }

  @ParameterizedTest
  @ValueSource(strings = {"down_switches: ['hv-1']", "switches: ['hv-2']"})
  void aTenantThatANewGatewayHasTakenPastItMayDoAllButSpread(String move) {
    IntFunction<String> bind = spread();
    driver.accept(
        "put external_network public {cidr: '203.0.113.0/24', switches: ['hv-1', 'hv-2'], down_switches: ['hv-2']}",
        "put router acme/r {external_network: 'public'}");
    driver.accept("patch external_network public {%s}".formatted(move));
    assertThat(driver.field("router acme/r", "gateway_switch")).isEqualTo("hv-2");

    driver.accept("patch port acme/p1 {migrating_to: 's2'}");
    driver.accept("put port acme/more {subnet: 'lan', switch: 's3'}");
    assertThat(driver.refuse(bind.apply(Limits.SWITCHES_WITH_FLOODS - 1)))
        .contains("at most 320 switches");
  }

  @Test
  void theSpanIsLimitedOnlyWhileThereAreFloods() {
    int most = Limits.SWITCHES_WITH_FLOODS;
    IntFunction<String> bind = spread();
    assertThat(driver.refuse(bind.apply(most - 1))).contains("at most 320 switches");

    driver.accept("patch network acme/lan {broadcast: false}", bind.apply(most - 1));
    assertThat(driver.refuse("patch network acme/lan {broadcast: true}"))
        .contains("at most 320 switches");
    assertThat(driver.refuse("patch port acme/p0 {%s}".formatted(OPEN)))
        .contains("at most 320 switches");
  }

  private void accept(int count, IntFunction<String> each) {
    driver.accept(IntStream.range(0, count).mapToObj(each).toArray(String[]::new));
  }

  private Port port(String name) {
    return (Port) driver.saved("port acme/" + name);
  }
}
