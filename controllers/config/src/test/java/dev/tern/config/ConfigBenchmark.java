package dev.tern.config;

import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.field.Limits;
import dev.tern.config.field.Problem;
import dev.tern.config.parse.OperationParser;
import dev.tern.config.schema.Access;
import dev.tern.model.Addresses;
import dev.tern.model.Kind;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Times the state machine alone, at 4,000 switches, 3,000 tenants and 60,000 ports. Its name keeps
 * it out of the test suite: {@code tools/mvn -pl controllers/config -am test
 * -Dtest=ConfigBenchmark}.
 */
class ConfigBenchmark {
  private static final int SWITCHES = 4_000;
  private static final int TENANTS = 3_000;
  private static final int PORTS = 60_000;

  private final Driver driver = new Driver();
  private final SplittableRandom random = new SplittableRandom(1);

  @BeforeEach
  void fill() {
    driver.apply(new Command.LimitRules(Limits.RULES_PER_CHANGE));
    driver.accept(
        ops(
            SWITCHES,
            i ->
                "put switch hv-%d {address: 'tcp:h:1', datapath_id: '%016x', tunnel_ip: '%s'}"
                    .formatted(i, i, Addresses.ip(0xac100001 + i))));
    IntStream.range(0, TENANTS).forEach(i -> addTenant("t" + i));
    IntStream.range(0, PORTS).forEach(i -> driver.accept(putPort("t" + i % TENANTS, i)));
  }

  /** A tenant of 100,000 ports on 1,000 switches, of which 4,000 are in the subnet that moves. */
  @Test
  void largeTenant() {
    churn(0, 100_000);
    for (int round = 0; round < 3; round++) {
      addTenant("wide");
      driver.accept(
          "put router wide/r",
          "put network wide/other",
          "put subnet wide/big {network: 'n', cidr: '10.128.0.0/14', router: 'r'}");
      time("4,000 new ports", ops(4_000, i -> putPort("wide", i)));
      for (int from = 4_000; from < 100_000; from += 16_000) {
        int first = from;
        time("16,000 more", ops(16_000, i -> putPort("wide", first + i).replace("'s'", "'big'")));
      }
      Runnable move =
          () ->
              driver.accept(
                  "patch port wide/p%d {switch: 'hv-%d'}"
                      .formatted(random.nextInt(100_000), random.nextInt(1_000)));
      repeat("100 moves of a port", move, () -> {});
      repeat("the same, each after a read", move, driver::catalog);
      repeat(
          "the same, each after listing 100 ports",
          move,
          () -> {
            var ports = driver.catalog().list(Access.OPERATOR, Kind.PORT, "wide", "p5");
            IntStream.range(0, 100).forEach(_ -> ports.next());
          });
      time("edit the group", "patch security_group wide/g {add_rules: [{direction: 'egress'}]}");
      time("describe the large subnet", "patch subnet wide/big {description: 'x'}");
      time("give it a name server", "patch subnet wide/big {dns_servers: ['10.0.0.9']}");
      time("set the MTU", "patch network wide/n {mtu: 1400}");
      time("set a quota", "patch tenant wide {quota: {ports: 110000}}");
      time("a switch joins", "put port wide/new {subnet: 's', switch: 'hv-2000'}");
      time("move a subnet of 4,000 ports", "patch subnet wide/s {cidr: '10.9.0.0/16'}");
      time("move it to another network", "patch subnet wide/s {network: 'other'}");
      long start = cpuNanos();
      var _ = driver.refuse("patch subnet wide/big {cidr: '10.64.0.0/14'}");
      print("refuse to move the large subnet", start);
      time("delete the tenant", "delete tenant wide {cascade: true}");
    }
  }

  private static void repeat(String what, Runnable change, Runnable read) {
    long start = cpuNanos();
    for (int i = 0; i < 100; i++) {
      read.run();
      change.run();
    }
    print(what, start);
  }

  @Test
  void report() throws IOException {
    for (int round = 0; round < 4; round++) {
      churn(round, 300_000);
    }
    for (int round = 0; round < 5; round++) {
      addTenant("wide");
      time("10,000 new ports in one change", ops(10_000, i -> putPort("wide", i)));
      time("delete 5,000 of them", ops(5_000, i -> "delete port wide/p" + i));
      time("move a subnet of 5,000 ports", "patch subnet wide/s {cidr: '10.9.0.0/16'}");
      time("delete a tenant of 5,000 ports", "delete tenant wide {cascade: true}");
      long start = cpuNanos();
      driver.machine.capture();
      print("capture", start);
    }
    long start = cpuNanos();
    byte[] image = driver.image();
    print(
        "encode "
            + image.length / 1_000_000
            + " MB, of which answers "
            + driver.machine.rememberedBytes() / 1_000_000,
        start);
    start = cpuNanos();
    driver.machine.load(new ByteArrayInputStream(image));
    print("load", start);
  }

  /** Keyed one-operation changes, four to an entry, with a settle every 500. */
  private void churn(int round, int count) {
    List<byte[]> commands = new ArrayList<>();
    while (commands.size() < count) {
      int port = random.nextInt(PORTS);
      String name = "t" + port % TENANTS + "/p" + port;
      for (String op :
          List.of(
              "patch port " + name + " {switch: 'hv-" + random.nextInt(SWITCHES) + "'}",
              "delete port " + name,
              putPort("t" + port % TENANTS, port))) {
        commands.add(command(round + "-" + commands.size(), op));
      }
    }
    long worst = 0;
    long start = cpuNanos();
    for (int i = 0; i < count; i += 4) {
      long before = cpuNanos();
      driver
          .machine
          .apply(driver.now += 2, commands.subList(i, i + 4))
          .results()
          .forEach(ConfigBenchmark::requireAccepted);
      if (i % 500 == 0) {
        driver.settle();
      }
      worst = Math.max(worst, cpuNanos() - before);
    }
    System.out.printf(
        "%,.0f changes/s, slowest entry %.1f ms%n",
        count * 1e9 / (double) (cpuNanos() - start), worst / 1e6);
  }

  private void time(String what, String... ops) {
    byte[] command = command(what + driver.machine.position().group(), ops);
    long start = cpuNanos();
    requireAccepted(driver.machine.apply(driver.now, List.of(command)).results().getFirst());
    print(what, start);
    driver.settle();
  }

  private void addTenant(String name) {
    driver.accept(
        "put tenant " + name,
        "put network " + name + "/n",
        "put subnet " + name + "/s {network: 'n', cidr: '10.0.0.0/16'}",
        "put security_group " + name + "/g {rules: [{direction: 'ingress', remote_group: 'g'}]}");
  }

  private String putPort(String tenant, int index) {
    return "put port "
        + tenant
        + "/p"
        + index
        + " {subnet: 's', security_groups: ['g'], switch: 'hv-"
        + random.nextInt(tenant.equals("wide") ? 1_000 : SWITCHES)
        + "'}";
  }

  private static byte[] command(String key, String... ops) {
    return new Command.Submit(
            Caller.OPERATOR, new Change(OperationParser.change(Driver.body(ops)), key))
        .encode();
  }

  private static String[] ops(int count, IntFunction<String> op) {
    return IntStream.range(0, count).mapToObj(op).toArray(String[]::new);
  }

  private static void requireAccepted(Result result) {
    if (result instanceof Result.Refused(Problem problem)) {
      throw new AssertionError(problem.detail());
    }
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static void print(String what, long startNanos) {
    System.out.printf("%-45s %8.1f ms%n", what, (cpuNanos() - startNanos) / 1e6);
  }
}
