package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.field.Fields;
import dev.tern.config.parse.OperationParser;
import dev.tern.config.schema.Operation;
import dev.tern.model.Addresses;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A change's work grows with its size, and not with its size times that of what it touches. Each of
 * these took from several seconds to many minutes while it did. They count the thread's own time,
 * so a busy machine does not matter.
 */
class WorkOfAChangeTest {
  private static final Duration MOST = Duration.ofSeconds(3);

  private final Driver driver = Driver.withTenants();

  private static String[] ops(int count, IntFunction<String> each) {
    return IntStream.range(0, count).mapToObj(each).toArray(String[]::new);
  }

  private static String list(int count, IntFunction<String> each) {
    return String.join(",", ops(count, each));
  }

  private static String[] both(String[] first, String[] second) {
    return Stream.concat(Stream.of(first), Stream.of(second)).toArray(String[]::new);
  }

  private Result quickly(String... ops) {
    var command =
        new Command.Submit(
            Caller.OPERATOR, new Change(OperationParser.change(Driver.body(ops)), null));
    long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    Result result = driver.apply(command);
    Duration took =
        Duration.ofNanos(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start);
    assertThat(took).isLessThan(MOST);
    return result;
  }

  /** They all have one hash, as records and as fields. */
  private static String alikeRule(int i) {
    return "{direction: 'ingress', protocol: 'tcp', port_min: %d, port_max: %d}"
        .formatted(1 + i, 40_000 - 31 * i);
  }

  @Test
  void patchesThatPileUpLabels() {
    Result result =
        quickly(
            ops(
                6_000,
                i ->
                    "patch network acme/net {labels: {"
                        + list(28, k -> "k" + i + "_" + k + ": ''")
                        + "}}"));
    assertThat(Driver.refused(result)).startsWith("413");
  }

  @Test
  void providerPortsBesideManySwitchesThatOweTheirReleases() {
    int switches = 3_000;
    driver.accept(
        ops(
            switches,
            i ->
                "put switch s%d {datapath_id: '%016x', tunnel_ip: '172.17.%d.%d', address: 'tcp:h:1%1$04d'}"
                    .formatted(i, 0x1000 + i, i / 200, 1 + i % 200)));
    driver.accept(
        "put external_network lab {cidr: '10.128.0.0/16', cidr6: '2001:db8::/64', switches: ['hv-1']}",
        "put network acme/lan {external_network: 'lab'}",
        "put subnet acme/lan {network: 'lan', cidr: '10.128.0.0/16', cidr6: '2001:db8::/64'}");
    driver.accept(ops(switches, "put port acme/p%d {subnet: 'lan', switch: 's%1$d'}"::formatted));
    driver.accept(ops(switches, "delete port acme/p%d"::formatted));

    Driver.accepted(quickly(ops(8_000, "put port acme/n%d {subnet: 'lan'}"::formatted)));
  }

  @Test
  void editsOfAFullGroup() {
    driver.accept(
        "put security_group acme/big {rules: [" + list(1_000, WorkOfAChangeTest::alikeRule) + "]}");
    Driver.accepted(
        quickly(
            ops(
                20_000,
                i ->
                    "patch security_group acme/big {remove_rules: [%1$s], add_rules: [%1$s]}"
                        .formatted(alikeRule(i % 1_000)))));
    assertThat(driver.get("security_group acme/big").get("rules")).hasSize(1_000);
  }

  @Test
  void deletingALargeTenantOverAndOver() {
    String rules = list(1_000, i -> "{direction: 'ingress', protocol: 'tcp', port_min: " + i + "}");
    driver.accept(ops(100, i -> "put security_group acme/big" + i + " {rules: [" + rules + "]}"));
    Driver.accepted(
        quickly(
            ops(
                3_800,
                i -> i % 2 == 0 ? "delete tenant acme {cascade: true}" : "put tenant acme")));
  }

  @Test
  void allocatingInAPoolThatIsNearlyFull() {
    driver.accept("put external_network public {cidr: '100.64.0.0/16', switches: ['hv-1']}");
    for (int tenant = 0; tenant < 5; tenant++) {
      int t = tenant;
      driver.accept("put tenant t" + t);
      driver.accept(
          ops(
              10_000,
              i ->
                  "put floating_ip t%d/f%d {external_network: 'public', ip: '%s'}"
                      .formatted(t, i, Addresses.ip(0x6440_0002 + 10_000 * t + i))));
    }
    Driver.accepted(
        quickly(ops(10_000, i -> "put floating_ip acme/f" + i + " {external_network: 'public'}")));
  }

  @Test
  void registeringManySwitchesAgainWhileReleasesAreUnsettled() {
    String[] switches =
        ops(
            4_000,
            i ->
                "put switch s%d {address: 'tcp:s%d:1', datapath_id: '%016x', tunnel_ip: '%s'}"
                    .formatted(i, i, 100 + i, Addresses.ip(0xac11_0001 + i)));
    driver.accept(switches);
    driver.accept("patch subnet acme/web {cidr: '10.0.0.0/16'}");
    for (int round = 0; round < 20; round++) {
      driver.accept(
          ops(1_000, i -> "put port acme/p" + i + " {subnet: 'web', switch: 's" + i % 10 + "'}"));
      driver.accept(ops(1_000, i -> "delete port acme/p" + i));
    }
    Driver.accepted(quickly(both(ops(4_000, i -> "delete switch s" + i), switches)));
  }

  @Test
  void shortOperationsOnTheLargeGroupsOfManyTenants() {
    String rules = list(1_000, i -> "{direction: 'ingress', protocol: 'tcp', port_min: " + i + "}");
    Fields full =
        OperationParser.change(Driver.body("put security_group t/g {rules: [" + rules + "]}"))
            .getFirst()
            .fields();
    driver.apply(new Command.LimitRules(Long.MAX_VALUE));
    for (int tenant = 0; tenant < 5; tenant++) {
      String name = "t" + tenant;
      driver.accept("put tenant " + name);
      List<Operation> puts =
          OperationParser.change(
              Driver.body(ops(201, i -> "put security_group " + name + "/g" + i)));
      Driver.accepted(
          driver.submit(
              Caller.OPERATOR,
              new Change(puts.stream().map(op -> op.withFields(full)).toList(), null)));
    }
    IntFunction<String> patch =
        i -> "patch security_group t" + i % 5 + "/g" + i / 5 + " {description: 'x'}";
    assertThat(Driver.refused(quickly(ops(1_001, patch)))).startsWith("413");
    driver.accept(ops(1_000, patch));
  }
}
