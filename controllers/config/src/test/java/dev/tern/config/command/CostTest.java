package dev.tern.config.command;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.Driver;
import dev.tern.config.field.ResourceName;
import dev.tern.config.parse.OperationParser;
import dev.tern.config.schema.Operation;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A tenant has 1,000 ports on two of three switches, and a group of 700 ranges on one of them. */
class CostTest {
  private final Driver driver = new Driver();
  private long ticket;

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
    allow(0, false, Map.of());
  }

  @Test
  void aMoveIsLaidOnItsTenantsSwitches() {
    Cost move = cost("patch subnet big/s {cidr: '10.1.0.0/16'}");
    assertThat(move.footprint().bySwitch().values()).containsExactly(2010L, 2010L);
    assertThat(cost("patch port big/p0 {enabled: false}").footprint()).isNull();
    assertThat(cost("patch port big/p0 {switch: 'hv-2'}").footprint().bySwitch()).hasSize(1);
  }

  @Test
  void aSwitchOwesATenthOfTheRulesThatItDeletesByMask() {
    driver.accept(
        IntStream.range(1000, 5000)
            .mapToObj("put port big/p%d {subnet: 's', switch: 'hv-0'}"::formatted)
            .toArray(String[]::new));
    ticket = Command.Resubmit.AT_ONCE;
    int third = switchKey("hv-2");
    assertThat(cost("patch port big/p0 {switch: 'hv-2'}").footprint().bySwitch().get(third))
        .isBetween(10_000L, 10_100L);
    assertThat(cost("delete port big/p0").footprint().bySwitch().get(third))
        .isBetween(1000L, 1100L);
  }

  @Test
  void takingOneRuleFromALargeGroupIsLittleForItsSwitches() {
    driver.accept(group(700));
    assertThat(cost("patch port big/p0 {security_groups: ['g']}").footprint().bySwitch().values())
        .singleElement()
        .matches(rules -> rules > 10_000);
    assertThat(cost(group(699)).footprint()).isNull();
    assertThat(cost(group(0)).footprint().bySwitch()).hasSize(1);
  }

  @Test
  void aSubnetsReadersCountAsRebuilt() {
    driver.accept("put router big/a", "put router big/b", "patch subnet big/s {router: 'a'}");
    assertThat(cost("patch subnet big/s {router: 'b'}").rebuilt()).isGreaterThan(10_000);
    assertThat(cost("patch subnet big/s {labels: {a: 'b'}}").rebuilt()).isZero();
  }

  @Test
  void aPortInAFewLongBalancersMakesALargeChange() {
    var members = IntStream.range(0, 64).mapToObj("'p%d'"::formatted).toList();
    driver.accept("put port big/vip {subnet: 's'}");
    ticket = Command.Resubmit.AT_ONCE;
    for (int first : List.of(100, 200)) {
      var listeners =
          IntStream.range(first, first + 16)
              .mapToObj("{protocol: 'tcp', port: %d}"::formatted)
              .toList();
      var _ =
          cost(
              "put load_balancer big/b%d {port: 'vip', members: %s, listeners: %s}"
                  .formatted(first, members, listeners));
    }
    assertThat(cost("patch port big/p0 {labels: {a: 'b'}}").footprint().resources())
        .isGreaterThan(100);
  }

  @Test
  void aSampleOfSmallChangesStandsForThemAll() {
    int account = FewRules.accountOf(switchKey("hv-1"));
    List<Footprint> counted =
        IntStream.range(0, 640)
            .mapToObj(i -> cost("put port big/q%d {subnet: 's', switch: 'hv-0'}".formatted(i)))
            .map(Cost::footprint)
            .filter(Objects::nonNull)
            .toList();
    assertThat(counted).hasSizeLessThan(30).noneMatch(Footprint::large);
    assertThat(counted.stream().mapToLong(it -> it.bySwitch().get(account)).sum())
        .as("each port has two rules on its tenant's other switch")
        .isBetween(1100L, 1500L);
  }

  @Test
  void smallChangesWaitOnlyForASwitchThatOwesManyOfTheirKind() {
    allow(0, false, Map.of(switchKey("hv-1"), 100_000L));
    assertThat(deferred("patch port big/p0 {enabled: false}")).isFalse();
    allow(0, false, Map.of(FewRules.accountOf(switchKey("hv-1")), 25_000L));
    assertThat(deferred("patch port big/p2 {enabled: false}")).isTrue();
    assertThat(deferred("put port small/p {subnet: 's', switch: 'hv-0'}")).isFalse();
    assertThat(deferred("put port small/q {subnet: 's', switch: 'hv-1'}")).isTrue();
  }

  @Test
  void manyPartsOfAFewRulesMakeALargeChange() {
    List<String> names = IntStream.range(0, 10).mapToObj(i -> "g" + i).toList();
    names.forEach(name -> driver.accept(group(2).replace("big/g", "big/" + name)));
    String all = names.stream().collect(joining("', '", "['", "']"));
    assertThat(cost("patch port big/p0 {security_groups: " + all + "}").footprint().rules())
        .isGreaterThan(500);
  }

  @Test
  void aRefusalWritesNothingAndARetryIsNotCharged() {
    assertThat(cost("delete port big/missing").rules()).isZero();
    String move = "patch subnet big/s {cidr: '10.1.0.0/16'}";
    assertThat(costs(move, "key").getFirst()).isNotNull();
    assertThat(costs(move, "key").getFirst()).isNull();
  }

  @Test
  void whileOthersQueueOnlyAChangeThatReachesMuchIsDeferred() {
    driver.accept(
        "put subnet big/few {network: 'net', cidr: '10.2.0.0/24'}",
        "put port big/one {subnet: 'few'}");
    allow(0, true, Map.of());
    assertThat(deferred("patch subnet big/s {cidr: '10.1.0.0/16'}")).isTrue();
    assertThat(deferred("delete tenant big {cascade: true}")).isTrue();
    assertThat(deferred("patch switch hv-0 {tunnel_ip: '172.17.0.1'}")).isTrue();
    assertThat(deferred("patch switch hv-2 {tunnel_ip: '172.17.0.3'}")).isFalse();
    assertThat(deferred("patch subnet small/s {cidr: '10.1.0.0/16'}")).isFalse();
    assertThat(deferred("put network big/new")).isFalse();
    assertThat(deferred("patch subnet big/few {cidr: '10.3.0.0/24'}")).isFalse();
    assertThat(deferred(group(700))).isFalse();
    assertThat(deferred("patch port big/p0 {enabled: false}")).isFalse();
    allow(0, true, Map.of(switchKey("hv-0"), 25_000L));
    ticket = Command.Resubmit.AT_ONCE;
    assertThat(deferred("patch subnet big/s {cidr: '10.1.0.0/16'}")).isFalse();
  }

  @Test
  void aFullSwitchDefersOnlyWhatWritesMuchToItAndADeferralLeavesNothing() {
    driver.accept(group(700));
    allow(0, false, Map.of(switchKey("hv-0"), 25_000L));
    var before = driver.machine.capture().resources();
    String join = "patch port big/p0 {security_groups: ['g']}";
    var deferral = (Result.Deferred) costs(join, "key").getFirst().result();
    assertThat(driver.machine.capture().resources()).isEqualTo(before);
    assertThat(deferred("patch port big/p1 {security_groups: ['g']}")).isFalse();
    assertThat(deferred("patch port big/p2 {enabled: false}")).isFalse();
    allow(deferral.ticket(), false, Map.of());
    ticket = deferral.ticket();
    assertThat(costs(join, "key").getFirst().result()).isInstanceOf(Result.Accepted.class);
    assertThat(costs(join, "key").getFirst()).as("a retry of the key").isNull();
  }

  @Test
  void whatABudgetHasNotSeenStillCountsAlsoAfterASnapshot() throws IOException {
    driver.accept(group(1000));
    String join = "patch port big/p0 {security_groups: ['g']}";
    String leave = "patch port big/p0 {security_groups: []}";
    driver.accept(join);
    allow(Long.MAX_VALUE, false, Map.of());
    long number = cost(leave).footprint().number();
    allow(number - 1, false, Map.of(switchKey("hv-0"), 24_000L));
    var image = new ByteArrayOutputStream();
    driver.machine.capture().writeTo(image);
    driver.machine.load(new ByteArrayInputStream(image.toByteArray()));
    assertThat(cost(join).result()).isEqualTo(new Result.Deferred(number + 1));
    allow(number, false, Map.of(switchKey("hv-0"), 24_000L));
    assertThat(deferred(join)).isFalse();
  }

  private int switchKey(String name) {
    return driver.machine.resource(Caller.OPERATOR, ResourceName.ofSwitch(name)).key();
  }

  private void allow(long seen, boolean queueing, Map<Integer, Long> owed) {
    var notice = new Budget.Notice("a", false, 0, List.of());
    driver.apply(
        new Command.Allow(
            new Budget(
                seen,
                2000,
                25_000,
                new Int2LongOpenHashMap(owed),
                0,
                1 << 30,
                queueing,
                IntSet.of(),
                notice)));
  }

  private boolean deferred(String op) {
    return cost(op).result() instanceof Result.Deferred;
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
    Command command = new Command.Submit(Caller.OPERATOR, new Change(ops(op), key));
    command = ticket == 0 ? command : new Command.Resubmit(ticket, command);
    driver.machine.apply(0, List.of(command.encode()), costs::add);
    return costs;
  }
}
