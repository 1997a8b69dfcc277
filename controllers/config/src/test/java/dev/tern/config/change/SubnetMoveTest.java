package dev.tern.config.change;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.Driver;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Problem.Code;
import dev.tern.config.parse.OperationParser;
import dev.tern.node.FeatureLevel;
import dev.tern.node.sim.Seeds;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A move on its own skips the drafts. Behind an empty patch it does not, and that is the oracle.
 */
class SubnetMoveTest {
  private static final int STEPS = 1500;

  private SplittableRandom random = new SplittableRandom(0);

  static LongStream seeds() {
    return Seeds.of(6);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void carryingPortsGivesWhatDraftingThemDoes(long seed) {
    random = new SplittableRandom(seed);
    Driver carried = (seed % 2 == 0 ? new Driver() : Driver.ofRelease020()).addTenants();
    carried.accept(
        "put network acme/n0",
        "put network acme/n1",
        "put router acme/r",
        "put security_group acme/g {rules: [{direction: 'ingress'}]}",
        "put subnet acme/web {network: 'n0', cidr: '10.0.0.0/27'}",
        "put subnet acme/db {network: 'n1', cidr: '10.0.0.32/27'}");
    Driver drafted = carried.copy();
    Set<Code> refusals = EnumSet.noneOf(Code.class);
    int moves = 0;
    for (int step = 0; step < STEPS; step++) {
      if (random.nextBoolean()) {
        Command command = other(step);
        assertThat(carried.apply(command)).isEqualTo(drafted.apply(command));
      } else {
        String subnet = "subnet acme/" + pick("web", "db");
        String move = pick("put ", "patch ", "patch ") + subnet + " " + destination();
        Result expected = lastOnly(drafted.apply(submit("patch " + subnet, move)));
        assertThat(carried.apply(submit(move))).as(move).isEqualTo(expected);
        if (expected instanceof Result.Refused(Problem problem)) {
          refusals.add(problem.code());
        } else {
          assertThat(carried.lastGroup.encoded())
              .containsExactlyElementsOf(drafted.lastGroup.encoded());
          moves++;
        }
      }
      assertThat(carried.image()).isEqualTo(drafted.image());
    }
    assertThat(moves).isGreaterThan(STEPS / 50);
    assertThat(refusals).contains(Code.CONFLICT, Code.NOT_FOUND, Code.TOO_LARGE);
  }

  @Test
  void aMoveCostsAFractionOfDraftingItsPorts() {
    Driver driver = Driver.withTenants();
    driver.accept("put network acme/far", "patch subnet acme/web {cidr: '10.0.0.0/16'}");
    driver.accept(
        IntStream.range(0, 5000)
            .mapToObj(i -> "put port acme/vm-" + i + " {subnet: 'web', switch: 'hv-1'}")
            .toArray(String[]::new));
    long drafted =
        allocated(driver, "patch subnet acme/web", "patch subnet acme/web {network: 'far'}");
    assertThat(allocated(driver, "patch subnet acme/web {network: 'net'}")).isLessThan(drafted / 3);
  }

  private static long allocated(Driver driver, String... ops) {
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    driver.accept(ops);
    return threads.getCurrentThreadAllocatedBytes() - before;
  }

  /** Few addresses and MACs, so that a wrong claim soon shows as a different answer. */
  private Command other(int step) {
    String port = " port acme/p" + random.nextInt(8);
    if (step == STEPS / 2) {
      return new Command.RaiseLevel(FeatureLevel.IDENTITY);
    }
    return switch (random.nextInt(12)) {
      case 0 -> new Command.LimitRules(random.nextInt(200, 3000));
      case 1 -> submit("patch switch hv-1 {ovsdb: 'tcp:h:6640'}");
      case 2, 3 -> submit("delete" + port);
      case 4, 5 -> submit("patch" + port + " {ip: '10.0.0." + random.nextInt(64) + "'}");
      case 6 -> submit("patch" + port + " {mac: '02:00:00:00:00:0" + random.nextInt(4) + "'}");
      default ->
          submit(
              "put%s {subnet: '%s', switch: %s, security_groups: [%s]}"
                  .formatted(
                      port, pick("web", "db"), pick("'hv-1'", "'hv-2'", "null"), pick("'g'", "")));
    };
  }

  private String destination() {
    List<String> fields = new ArrayList<>();
    fields.add("network: '" + pick("n0", "n0", "n1", "n1", "net", "missing") + "'");
    fields.add("cidr: '10.0.0." + pick("0/27", "32/27", "0/26", "16/28", "0/27", "32/27") + "'");
    if (random.nextInt(4) == 0) {
      fields.add("gateway_ip: " + pick("null", "'10.0.0." + random.nextInt(64) + "'"));
    }
    fields.add("router: " + pick("null", "null", "'r'"));
    return "{" + String.join(", ", fields) + "}";
  }

  private static Command submit(String... ops) {
    return new Command.Submit(
        Caller.OPERATOR, new Change(OperationParser.change(Driver.body(ops)), null));
  }

  /** A refusal of the second operation, as it would read of the only one. */
  private static Result lastOnly(Result result) {
    return result instanceof Result.Refused(Problem it) && it.op() == 1
        ? new Result.Refused(
            new Problem(it.code(), it.reason(), 0, it.subject(), it.field(), it.missing()))
        : result;
  }

  private String pick(String... options) {
    return options[random.nextInt(options.length)];
  }
}
