package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.command.Budget;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.numbers.Seats;
import dev.tern.confirm.log.Departures;
import dev.tern.model.ConfigRecord;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.Switch;
import dev.tern.node.FeatureLevel;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GatewaysTest {
  private Driver driver = Driver.withWayOut();

  private static String[] ops(int count, IntFunction<String> each) {
    return IntStream.range(0, count).mapToObj(each).toArray(String[]::new);
  }

  private void addSpare() {
    driver.accept(
        "patch external_network public {switches: ['hv-1', 'hv-2'], down_switches: ['hv-2']}");
  }

  @Test
  void aFailoverIsNeverTooLarge() {
    addSpare();
    driver.apply(new Command.LimitRules(100));
    assertThat(driver.refuse("patch external_network public {down_switches: ['hv-1'], mtu: 1400}"))
        .startsWith("413");
    driver.accept("patch external_network public {down_switches: ['hv-1']}");
    assertThat(driver.field("router acme/edge", "gateway_switch")).isEqualTo("hv-2");
  }

  private List<String> gateways() {
    return IntStream.range(0, 24)
        .mapToObj(i -> driver.field("router t" + i + "/out", "gateway_switch"))
        .toList();
  }

  @Test
  void aTenantsNextGatewayIsInAnotherZoneWhileOneWorksThere() {
    for (String name : List.of("a1", "a2", "b1")) {
      int number = Integer.parseInt(name, 16);
      driver.accept(
          "put switch %s {address: 'tcp:%1$s:1', datapath_id: '%016x', tunnel_ip: '192.0.2.%2$d', zone: '%s'}"
              .formatted(name, number, name.equals("a2") ? "A" : name.substring(0, 1)));
    }
    driver.accept("patch external_network public {switches: ['a1', 'a2', 'b1']}");
    driver.accept(ops(24, i -> "put tenant t" + i));
    driver.accept(ops(24, i -> "put router t" + i + "/out {external_network: 'public'}"));
    List<String> atHome = gateways();
    assertThat(atHome).contains("a1", "a2", "b1");

    driver.accept("patch external_network public {down_switches: ['a1']}");
    assertThat(gateways())
        .isEqualTo(atHome.stream().map(home -> home.replace("a1", "b1")).toList());
    driver.accept("patch external_network public {down_switches: ['a1', 'b1']}");
    assertThat(gateways()).containsOnly("a2");

    // What is placed later must find the tenant's other addresses where it goes itself.
    driver.accept("patch external_network public {down_switches: ['a1']}");
    driver.accept("patch switch a2 {zone: 'b'}", "patch switch b1 {zone: 'a'}");
    assertThat(gateways())
        .isEqualTo(atHome.stream().map(home -> home.replace("a1", "a2")).toList());
    driver.accept("patch external_network public {down_switches: []}");
    assertThat(gateways()).isEqualTo(atHome);
  }

  @Test
  void aSwitchKeepsItsZoneUntilThatIsSetToNull() {
    String put =
        "put switch z {address: 'tcp:z:1', datapath_id: '00000000000000ff', tunnel_ip: '192.0.2.99'%s}";
    driver.accept(put.formatted(", zone: 'east'"));
    driver.accept(put.formatted(""));
    assertThat(driver.field("switch z", "zone")).isEqualTo("east");
    assertThat(driver.refuse("patch switch z {zone: 'far east'}")).contains("is not a name");
    driver.accept("patch switch z {zone: null}");
    assertThat(((Switch) driver.saved("switch z")).zone()).isNull();
  }

  @Test
  void onlyWhatFindsNoSeatStaysBehind() {
    driver.apply(new Command.LimitRules(Long.MAX_VALUE));
    addSpare();
    // With the two ports that it has, hv-2 is left with one seat.
    for (int part = 0; part < 2; part++) {
      String tenant = "crowd" + part;
      driver.accept(
          "put tenant " + tenant,
          "put network " + tenant + "/net",
          "put subnet " + tenant + "/s {network: 'net', cidr: '10.0.0.0/16'}");
      driver.accept(
          ops(
              (Seats.COUNT - 3 + part) / 2,
              i -> "put port " + tenant + "/p" + i + " {subnet: 's', switch: 'hv-2'}"));
    }
    driver.accept("patch external_network public {down_switches: ['hv-1']}");
    assertThat(
            Stream.of("acme", "bolt")
                .map(tenant -> driver.field("router " + tenant + "/edge", "gateway_switch")))
        .containsExactly("hv-2", "hv-1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "patch port acme/vm {ip: '10.0.0.99'}",
        "patch subnet acme/web {cidr: '10.7.0.0/24'}",
        "patch port acme/vm {subnet: 'other'}"
      })
  void aFloatingIpGetsANewZoneWhenItsPortGetsAnotherAddress(String change) {
    driver.accept(
        "put floating_ip acme/f {external_network: 'public', port: 'vm'}",
        "put subnet acme/other {network: 'net', router: 'edge', cidr: '10.9.0.0/24'}");
    Resource before = driver.saved("floating_ip acme/f");
    driver.accept(
        "patch port acme/vm {enabled: false}", "patch subnet acme/web {cidr: '10.0.0.0/23'}");
    assertThat(driver.saved("floating_ip acme/f")).isEqualTo(before);
    driver.accept(change);
    Resource after = driver.saved("floating_ip acme/f");
    assertThat(after.bindings().getFirst().zone())
        .isNotEqualTo(before.bindings().getFirst().zone());
    assertThat(after.revision()).isEqualTo(before.revision());
    assertThat(driver.lastGroup.records()).contains(new ConfigRecord.Put(after));
  }

  @Test
  void floatingIpsCountAgainstTheirGateway() {
    driver.accept(ops(100, i -> "put port acme/p" + i + " {subnet: 'web'}"));
    driver.apply(
        new Command.Allow(
            new Budget(
                0,
                Integer.MAX_VALUE,
                500,
                Int2LongMaps.EMPTY_MAP,
                0,
                Long.MAX_VALUE,
                false,
                IntSet.of(),
                new Budget.Notice("input-0", false, 0, List.of()))));
    IntFunction<String> attach =
        i -> "put floating_ip acme/f" + i + " {external_network: 'public', port: 'p" + i + "'}";
    driver.accept(ops(70, attach));
    assertThat(driver.send(Caller.OPERATOR, null, ops(30, i -> attach.apply(70 + i))))
        .isInstanceOf(Result.Deferred.class);
  }

  @Test
  void aSeatAndAnEqualOfportDoNotHideEachOthersRelease() {
    Port.Binding at = driver.saved("router acme/edge").bindings().getFirst();
    driver.accept("patch port bolt/vm {switch: 'hv-1', ofport: " + at.seat() + "}");
    driver.settle();
    driver.accept("patch router acme/edge {external_network: null}");
    long left = driver.machine.position().group();
    driver.accept("delete port bolt/vm");
    int acme = driver.saved("tenant acme").key();
    assertThat(driver.machine.departures(List.of(at.switchKey())))
        .isEqualTo(
            new Departures(
                left + 1, Map.of(at.switchKey(), Set.of(acme, driver.saved("tenant bolt").key()))));
    assertThat(driver.machine.leavers().of(driver.catalog(), left, List.of(acme), List.of()))
        .extracting(Switch::name)
        .containsExactly("hv-1");
  }

  @Test
  void aReleasedSeatDoesNotFreeAnEqualOfport() {
    driver = Driver.atLevel(FeatureLevel.MENDED).addTenants().addWayOut();
    String take =
        " {switch: 'hv-1', ofport: "
            + driver.saved("router acme/edge").bindings().getFirst().seat()
            + "}";
    driver.accept("patch port bolt/vm" + take);
    driver.accept("delete port bolt/vm");
    driver.accept("patch router acme/edge {external_network: null}");
    assertThat(driver.refuse("patch port acme/vm" + take)).startsWith("503");
  }
}
