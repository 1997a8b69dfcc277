package dev.tern.config;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A tenant has 1,000 ports on two of three switches, and a group of 700 ranges on one of them. */
class CostTest {
  private final Driver driver = new Driver();
  private final Sizes sizes = new Sizes(driver.machine);

  @BeforeEach
  void fill() {
    for (int i = 0; i < 3; i++) {
      driver.accept(
          "put switch hv-%d {address: 'tcp:h:1', datapath_id: '%016x', tunnel_ip: '172.16.0.%d'}"
              .formatted(i, i + 1, i + 1));
    }
    for (String tenant : List.of("big", "small")) {
      driver.accept(
          "put tenant " + tenant,
          "put network " + tenant + "/net",
          "put subnet " + tenant + "/s {network: 'net', cidr: '10.0.0.0/16'}");
    }
    driver.accept(
        IntStream.range(0, 1000)
            .mapToObj(i -> "put port big/p%d {subnet: 's', switch: 'hv-%d'}".formatted(i, i % 2))
            .toArray(String[]::new));
    sizes.restart();
  }

  @Test
  void aMoveIsLaidOnItsTenantsSwitches() {
    Cost move = cost("patch subnet big/s {cidr: '10.1.0.0/16'}");
    assertThat(move.bySwitch().values()).containsExactly(2010L, 2010L);
    assertThat(cost("patch port big/p0 {enabled: false}").bySwitch()).isEmpty();
    assertThat(cost("patch port big/p0 {switch: 'hv-2'}").bySwitch()).hasSize(1);
  }

  @Test
  void takingOneRuleFromALargeGroupIsLittleForItsSwitches() {
    driver.accept(group(700));
    assertThat(cost("patch port big/p0 {security_groups: ['g']}").bySwitch().values())
        .singleElement()
        .matches(rules -> rules > 10_000);
    assertThat(cost(group(699)).bySwitch()).isEmpty();
    assertThat(cost(group(0)).bySwitch()).hasSize(1);
  }

  @Test
  void aRefusalWritesNothingAndARetryIsNotCharged() {
    assertThat(cost("delete port big/missing")).isEqualTo(Cost.ofRefusal("/big"));
    String move = "patch subnet big/s {cidr: '10.1.0.0/16'}";
    assertThat(costs(move, "key").getFirst()).isNotNull();
    assertThat(costs(move, "key").getFirst()).isNull();
  }

  @Test
  void onlyAChangeThatCanRewriteMuchIsLarge() {
    assertThat(isLarge("patch subnet big/s {cidr: '10.1.0.0/16'}")).isTrue();
    assertThat(isLarge("delete tenant big {cascade: true}")).isTrue();
    assertThat(isLarge("patch switch hv-0 {tunnel_ip: '172.17.0.1'}")).isTrue();
    assertThat(isLarge("patch switch hv-2 {tunnel_ip: '172.17.0.1'}")).isFalse();
    assertThat(isLarge("patch subnet small/s {cidr: '10.1.0.0/16'}")).isFalse();
    assertThat(isLarge("put network big/new")).isFalse();
    assertThat(isLarge("delete network big/net")).isTrue();
    driver.accept(
        "put subnet big/few {network: 'net', cidr: '10.2.0.0/24'}",
        "put port big/one {subnet: 'few'}");
    assertThat(isLarge("patch subnet big/few {cidr: '10.3.0.0/24'}")).isFalse();
    assertThat(isLarge("patch port big/p0 {enabled: false}")).isFalse();

    cost(group(700)).answer().tenants().forEach(sizes::measure);
    assertThat(isLarge("patch port big/p0 {enabled: false}")).isTrue();
    cost("delete tenant big {cascade: true}").answer().tenants().forEach(sizes::measure);
    assertThat(sizes.mayBeLarge(ops("put tenant big"), 0)).isFalse();
  }

  private boolean isLarge(String op) {
    return sizes.mayBeLarge(ops(op), 0) && sizes.scope(ops(op), 0) != null;
  }

  private static String group(int ranges) {
    return IntStream.range(0, ranges)
        .mapToObj(
            i ->
                "{direction: 'ingress', protocol: 'tcp', port_min: %d, port_max: 40000}"
                    .formatted(i + 1))
        .collect(joining(", ", "put security_group big/g {rules: [", "]}"));
  }

  private static List<Operation> ops(String op) {
    return OperationParser.change(Driver.body(op));
  }

  private Cost cost(String op) {
    return costs(op, null).getFirst();
  }

  private List<Cost> costs(String op, String key) {
    List<Cost> costs = new ArrayList<>();
    var command = new Command.Submit(Caller.OPERATOR, new Change(ops(op), key));
    driver.machine.apply(0, List.of(command.encode()), costs::add);
    return costs;
  }
}
