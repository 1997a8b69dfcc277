package dev.tern.config;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.command.Command;
import dev.tern.config.store.RuleEstimate;
import dev.tern.node.FeatureLevel;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Each balancer has 64 members on one switch, and puts 4,160 rules on that alone. */
class RulesOnASwitchTest {
  private Driver driver = Driver.atLevel(FeatureLevel.STEADY).addTenants();
  private boolean dualStack;

  @Test
  void aSwitchsOwnRulesCountTowardsItsLimit() {
    addBalancers("a", "hv-1", 64);
    addBalancers("b", "hv-1", 28);
    addBalancers("c", "hv-2", 1);
    driver.reload();
    assertThat(driver.refuse(balancer("b28", "b", 28)))
        .startsWith("413")
        .contains("more than 400000 rules on a switch");
    assertThat(driver.refuse(balancer("c0", "b", 28))).as("by its members").startsWith("413");
    driver.accept(balancer("c1", "c", 1));
  }

  @Test
  void aTenantThatIsAboveItCanBeEditedAndMovedButCannotGrow() {
    driver = Driver.atLevel(FeatureLevel.SOUND).addTenants();
    addBalancers("a", "hv-1", 64);
    addBalancers("b", "hv-1", 40);
    addBalancers("c", "hv-2", 1);
    driver.apply(new Command.RaiseLevel(FeatureLevel.STEADY));
    assertThat(driver.refuse(balancer("b40", "b", 40))).startsWith("413");
    driver.accept("patch port acme/a0 {description: 'edited'}");
    driver.accept("patch port acme/c0 {migrating_to: 'hv-1'}");
    driver.accept("patch port acme/c0 {switch: 'hv-1'}");
    driver.accept("delete load_balancer acme/b0");
  }

  @Test
  void aMemberMigratesThoughItsTenantIsAtItsLimitOfDistinctRules() {
    for (String set : List.of("a", "b", "c", "d", "e")) {
      addBalancers(set, null, 64);
    }
    addBalancers("f", null, 26);
    driver.accept("patch port acme/a0 {switch: 'hv-1'}");
    assertThat(driver.refuse(balancer("f26", "f", 26))).contains("distinct rules");
    int tenant = driver.key("tenant acme");
    long before = RuleEstimate.of(driver.catalog().resourcesOf(tenant)).perSwitchAtRest();
    driver.accept("patch port acme/a0 {migrating_to: 'hv-2'}");
    driver.accept("patch port acme/a1 {description: 'meanwhile'}");
    driver.accept("patch port acme/a0 {switch: 'hv-2'}");
    assertThat(RuleEstimate.of(driver.catalog().resourcesOf(tenant)).perSwitchAtRest())
        .isEqualTo(before);
  }

  /** In IPv4 alone, 92 of them fit. With IPv6, each puts 4,416 rules on the switch. */
  @Test
  void aBalancersRulesForIpv6CountFromLevel9() {
    dualStack = true;
    addBalancers("a", "hv-1", 64);
    addBalancers("b", "hv-1", 23);
    assertThat(driver.refuse(balancer("b23", "b", 23)))
        .contains("more than 400000 rules on a switch");
  }

  @Test
  void aBalancersRulesForIpv6CountAsDistinctOnlyFromLevel9() {
    dualStack = true;
    driver = Driver.atLevel(FeatureLevel.SOUND).addTenants();
    for (String set : List.of("a", "b", "c", "d", "e")) {
      addBalancers(set, null, 64);
    }
    addBalancers("f", null, 20);
    driver.apply(new Command.RaiseLevel(FeatureLevel.STEADY));
    assertThat(driver.refuse(balancer("f20", "f", 20))).contains("too many rules");
    driver.accept("delete load_balancer acme/f0");
  }

  /** The frozen estimate of these groups is just the limit. */
  @Test
  void theRuleThatLoadsAPrefixCountsFromLevel9() {
    String[] groups = each(400, i -> group("g" + i, i == 0 ? 995 : 1000));
    assertThat(driver.refuse(groups)).startsWith("413").contains("too many rules");

    driver = Driver.atLevel(FeatureLevel.SOUND).addTenants();
    driver.accept(groups);
    driver.apply(new Command.RaiseLevel(FeatureLevel.STEADY));
    driver.accept("patch security_group acme/g1 {description: 'edited'}");
    driver.accept(group("g1", 999));
    assertThat(driver.refuse(group("g1", 1000))).startsWith("413");
  }

  private static String group(String name, int rules) {
    return "put security_group acme/%s {rules: %s}"
        .formatted(name, list(rules, _ -> "{direction: 'ingress', remote_cidr: '192.0.2.0/24'}"));
  }

  private void addBalancers(String set, @Nullable String on, int count) {
    String place = on == null ? "" : ", switch: '" + on + "'";
    driver.accept(
        "put subnet acme/%s {network: 'net', cidr: '10.%d.0.0/24'%s}"
            .formatted(
                set, (int) set.charAt(0), dualStack ? ", cidr6: 'fd0%s::/64'".formatted(set) : ""));
    driver.accept("put port acme/vip-%s {subnet: '%<s'}".formatted(set));
    driver.accept(
        each(64, i -> "put port acme/%s%d {subnet: '%s'%s}".formatted(set, i, set, place)));
    driver.accept(each(count, i -> balancer(set + i, set, i)));
  }

  private static String balancer(String name, String set, int number) {
    return "put load_balancer acme/%s {port: 'vip-%s', members: %s, listeners: %s}"
        .formatted(
            name,
            set,
            list(64, i -> "'" + set + i + "'"),
            list(16, i -> "{protocol: 'tcp', port: %d}".formatted(1000 + 16 * number + i)));
  }

  private static String[] each(int count, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).toArray(String[]::new);
  }

  private static String list(int count, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(joining(", ", "[", "]"));
  }
}
