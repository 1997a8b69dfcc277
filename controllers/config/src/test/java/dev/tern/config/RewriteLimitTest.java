package dev.tern.config;

import static dev.tern.config.Driver.accepted;
import static dev.tern.config.Driver.refused;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.config.command.Caller;
import dev.tern.config.command.Command;
import dev.tern.config.command.Group;
import dev.tern.config.command.Result;
import dev.tern.config.field.Limits;
import dev.tern.config.parse.OperationParser;
import dev.tern.model.Kind;
import dev.tern.node.FeatureLevel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Most tests are at level 6, whose logs must replay to the same refusals. */
class RewriteLimitTest {
  private static final String TOO_MANY = "413 the change counts as rewriting ";
  private static final String TO_OTHER_RANGE = "patch subnet %s/s {cidr: '10.9.0.0/16'}";
  private static final String DELETE = "delete tenant %s {cascade: true}";

  private Driver driver = Driver.atLevel(FeatureLevel.MENDED);

  @BeforeEach
  void switches() {
    addSwitches(0, 1000);
  }

  private void addSwitches(int from, int to) {
    driver.accept(
        each(
            from,
            to,
            i ->
                "put switch hv-%d {address: 'tcp:h:1', datapath_id: '%016x', tunnel_ip: '172.16.%d.%d'}"
                    .formatted(i, i + 1, i / 250, i % 250 + 1)));
  }

  @Test
  void aChangeAtTheLimitIsSavedAndOneRuleMoreIsNot() {
    driver.accept(tenant("t", 100));
    // On each of 100 switches an address rule for each port and the subnet's 5, out and in; and
    // each port's own 4. Each of those distinct rules counts 30 more.
    long rules = 100 * 2 * (100 + 5) + 100 * 2 * 4 + 30 * 2 * (105 + 400);
    limit(rules - 1);
    byte[] before = driver.image();
    assertThat(driver.refuse(TO_OTHER_RANGE.formatted("t")))
        .startsWith(TOO_MANY + "52100 rules, and the limit is 52099; split it")
        .endsWith("first move or delete its ports, some at a time");
    assertThat(driver.image()).isEqualTo(before);
    limit(rules);
    driver.accept(TO_OTHER_RANGE.formatted("t"));
  }

  @Test
  void fiveThousandPortsOnAThousandSwitchesCanBeMadeMovedAndReplacedWhole() {
    limit(Limits.RULES_PER_CHANGE);
    driver.accept(tenant("t", 5000));
    driver.accept(TO_OTHER_RANGE.formatted("t"));
    driver.accept("patch subnet t/s {network: 'other'}");
    driver.accept(join(each(0, 5000, "delete port t/p%d"::formatted), ports("t", 5000, 10_000)));
    driver.accept(DELETE.formatted("t"));
    driver.accept(tenant("u", 10_000));
  }

  @Test
  void theTenantsOfAChangeAddUp() {
    limit(Limits.RULES_PER_CHANGE);
    List<String> names = List.of("a", "b", "c");
    assertThat(driver.refuse(join(tenant("a", 5000), tenant("b", 5000), tenant("c", 5000))))
        .startsWith(TOO_MANY);
    names.forEach(name -> driver.accept(tenant(name, 5000)));
    for (String op : List.of(TO_OTHER_RANGE, DELETE)) {
      assertThat(driver.refuse(names.stream().map(op::formatted).toArray(String[]::new)))
          .startsWith(TOO_MANY);
    }
    driver.accept(DELETE.formatted("a"), DELETE.formatted("b"));
  }

  @Test
  void theLargestTenantCanStillBeEditedMovedAndDeleted() {
    limit(Long.MAX_VALUE);
    driver.accept(tenant("t", 19_000));
    limit(Limits.RULES_PER_CHANGE);
    driver.accept(ports("t", 19_000, 20_000));
    driver.accept(ports("t", 0, 20_000));
    driver.accept("patch port t/p1 {switch: 'hv-7'}", "patch port t/p2 {enabled: false}");
    driver.accept("patch switch hv-3 {tunnel_ip: '172.17.0.1'}");
    assertThat(driver.refuse(TO_OTHER_RANGE.formatted("t"))).startsWith(TOO_MANY);
    assertThat(driver.refuse(DELETE.formatted("t"))).startsWith(TOO_MANY);

    driver.accept("put subnet t/next {network: 'other', cidr: '10.9.0.0/16'}");
    for (int from = 0; from < 20_000; from += 5000) {
      driver.accept(each(from, from + 5000, "patch port t/p%d {subnet: 'next'}"::formatted));
    }
    driver.accept(each(0, 10_000, "delete port t/p%d"::formatted));
    driver.accept(DELETE.formatted("t"));
  }

  @Test
  void fromLevel7ATenantGrowsTo128000PortsAndGoesInOneChange() {
    driver.accept(tenant("t", 4000));
    driver.accept("put subnet t/big {network: 'net', cidr: '10.128.0.0/14'}");
    driver.accept(inBig(4000, 12_000));
    driver.accept(inBig(12_000, 20_000));
    assertThat(driver.refuse(inBig(20_000, 20_001))).endsWith("the limit is 20000");

    driver.apply(new Command.RaiseLevel(FeatureLevel.REGION));
    for (int from = 20_000; from < 128_000; from += 18_000) {
      driver.accept(inBig(from, from + 18_000));
    }
    assertThat(driver.refuse(inBig(128_000, 128_001))).endsWith("the limit is 128000");
    driver.accept(TO_OTHER_RANGE.formatted("t"));
    driver.accept("patch subnet t/s {network: 'other'}");
    assertThat(driver.refuse("patch subnet t/big {dns_domain: 'example.org'}"))
        .startsWith(TOO_MANY);
    driver.accept(DELETE.formatted("t"));
    assertThat(driver.machine.count(Kind.PORT)).isZero();
  }

  @Test
  void fromLevel7CopiesCountAThirdAndASwitchThatIsLeftCountsNothing() {
    driver.apply(new Command.RaiseLevel(FeatureLevel.REGION));
    driver.accept(tenant("t", 100));
    limit(0);
    assertThat(driver.refuse(TO_OTHER_RANGE.formatted("t")))
        .startsWith(TOO_MANY + (100 * 2 * 105 / 3 + 100 * 2 * 4 + 30 * 2 * (105 + 400)));
    assertThat(driver.refuse(each(0, 100, "delete port t/p%d"::formatted)))
        .startsWith(TOO_MANY + (100 * 4 + 30 * (205 + 400)));
    driver.accept(DELETE.formatted("t"));
  }

  @Test
  void fromLevel7AClusterOfMoreSwitchesTakesAsManyMoreCopies() {
    driver.apply(new Command.RaiseLevel(FeatureLevel.REGION));
    addSwitches(1000, 5000);
    driver.accept(tenant("t", 0));
    driver.accept("put subnet t/big {network: 'net', cidr: '10.128.0.0/14'}");
    String port = "put port t/p%d {subnet: '%s', switch: 'hv-%d'}";
    driver.accept(each(0, 4000, i -> port.formatted(i, "s", i)));
    driver.accept(each(4000, 8000, i -> port.formatted(i, "big", i % 5000)));
    driver.accept(each(8000, 12_000, i -> port.formatted(i, "big", i % 5000)));
    driver.accept("patch subnet t/s {network: 'other'}");
    assertThat(driver.refuse("patch subnet t/big {network: 'other'}")).startsWith(TOO_MANY);
    addSwitches(5000, 15_000);
    driver.accept("patch subnet t/big {network: 'other'}");
  }

  private static String[] inBig(int from, int to) {
    return Stream.of(ports("t", from, to))
        .map(op -> op.replace("'s'", "'big'"))
        .toArray(String[]::new);
  }

  @Test
  void manyPortsOnFewSwitchesAreTooMuchToo() {
    limit(Limits.RULES_PER_CHANGE);
    List<String> names = List.of("a", "b", "c", "d");
    for (String name : names) {
      driver.accept(tenant(name, 0));
      driver.accept(
          each(
              0,
              20_000,
              i -> "put port %s/p%d {subnet: 's', switch: 'hv-%d'}".formatted(name, i, i % 10)));
    }
    String[] moves = names.stream().map(TO_OTHER_RANGE::formatted).toArray(String[]::new);
    assertThat(driver.refuse(moves)).startsWith(TOO_MANY);
    driver.accept(moves[0], moves[1], moves[2]);
  }

  @Test
  void aChangeToOneResourceIsNeverRefused() {
    driver.accept(tenant("t", 3));
    limit(0);
    assertThat(driver.refuse(DELETE.formatted("t"))).startsWith(TOO_MANY);
    IntStream.range(0, 3).forEach(i -> driver.accept("delete port t/p" + i));
    driver.accept(DELETE.formatted("t"));
  }

  @Test
  void securityGroupRulesCountWhenTheyGoButNotWhenTheyStay() {
    String rules =
        IntStream.rangeClosed(1, 1000)
            .mapToObj("{direction: 'ingress', protocol: 'tcp', port_min: %d}"::formatted)
            .collect(joining(", ", "{rules: [", "]}"));
    limit(Limits.RULES_PER_CHANGE);
    for (String name : List.of("a", "b", "c", "d")) {
      driver.accept(join(tenant(name, 1000), "put security_group " + name + "/g " + rules));
    }
    assertThat(
            driver.refuse(
                Stream.of("a", "b", "c", "d").map(DELETE::formatted).toArray(String[]::new)))
        .startsWith(TOO_MANY);
    driver.accept(Stream.of("a", "b").map(TO_OTHER_RANGE::formatted).toArray(String[]::new));
    driver.accept(DELETE.formatted("a"));
  }

  @Test
  void aTenantIsNotToldTheCountAndARetryAndADryRunAreRefusedAlike() {
    driver.accept(tenant("t", 100));
    var token = new Caller.Token(1, 2);
    driver.apply(new Command.IssueToken("t", token));
    limit(1000);
    String move = TO_OTHER_RANGE.formatted("t");
    String refusal = refused(driver.send(token, "key", move));
    assertThat(refusal)
        .startsWith("413 the change would rewrite too many rules")
        .doesNotContainPattern("\\d{4}");
    assertThatThrownBy(() -> driver.dryRun(token, OperationParser.change(Driver.body(move))))
        .hasMessage(refusal.substring("413 ".length()));
    limit(Limits.RULES_PER_CHANGE);
    assertThat(refused(driver.send(token, "key", move))).isEqualTo(refusal);
  }

  @Test
  void whatWasSavedBeforeTheLimitReplaysAndIsStillAnswered() {
    driver = Driver.ofRelease020();
    switches();
    List<Group> groups = new ArrayList<>(List.of(driver.lastGroup));
    driver.accept(tenant("t", 12_000));
    groups.add(driver.lastGroup);
    String move = TO_OTHER_RANGE.formatted("t");
    long moved = accepted(driver.send(Caller.OPERATOR, "key", move)).group();
    groups.add(driver.lastGroup);
    driver.reload();
    assertThat(driver.machine.rulesPerChange()).isNull();

    limit(Limits.RULES_PER_CHANGE);
    driver.reload();
    assertThat(accepted(driver.send(Caller.OPERATOR, "key", move)).group()).isEqualTo(moved);
    assertThat(driver.refuse(DELETE.formatted("t"))).startsWith(TOO_MANY);

    var checker = new ConfigMachine();
    checker.takeId(1);
    groups.forEach(group -> checker.replay(group.changes()));
    assertThat(checker.position()).isEqualTo(driver.machine.position());
  }

  private void limit(long rules) {
    assertThat(driver.apply(new Command.LimitRules(rules))).isEqualTo(new Result.Done());
  }

  private static String[] tenant(String name, int ports) {
    String[] head = {
      "put tenant " + name,
      "put network " + name + "/net",
      "put network " + name + "/other",
      "put subnet " + name + "/s {network: 'net', cidr: '10.0.0.0/16'}",
      "put security_group " + name + "/g {rules: []}"
    };
    return join(head, ports(name, 0, ports));
  }

  private static String[] ports(String tenant, int from, int to) {
    return each(
        from,
        to,
        i ->
            "put port %s/p%d {subnet: 's', switch: 'hv-%d', security_groups: ['g']}"
                .formatted(tenant, i, i % 1000));
  }

  private static String[] each(int from, int to, IntFunction<String> op) {
    return IntStream.range(from, to).mapToObj(op).toArray(String[]::new);
  }

  private static String[] join(String[] first, String last) {
    return join(first, new String[] {last});
  }

  private static String[] join(String[]... parts) {
    return Stream.of(parts).flatMap(Stream::of).toArray(String[]::new);
  }
}
