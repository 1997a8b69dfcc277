package dev.tern.config.change;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.tern.config.Driver;
import dev.tern.config.RandomChanges;
import dev.tern.config.RandomChanges.Shape;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.field.Fields;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.parse.OperationParser;
import dev.tern.config.schema.Operation;
import dev.tern.config.schema.SecurityGroupSchema;
import dev.tern.model.Addresses;
import dev.tern.model.Kind;
import dev.tern.node.sim.Seeds;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class DryRunTest {
  static LongStream seeds() {
    return Seeds.of(4);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void foretellsEachResultAndLeavesNoTrace(long seed) {
    var changes = new RandomChanges(seed, Shape.SMALL);
    var random = new SplittableRandom(seed);
    Driver tried = new Driver();
    Driver untried = new Driver();
    List<byte[]> sent = new ArrayList<>();
    for (int step = 0; step < 400; step++) {
      List<Operation> ops = changes.next().ops();
      Result foretold;
      try {
        foretold = tried.dryRun(Caller.OPERATOR, ops).answer();
      } catch (Refusal refusal) {
        foretold = new Result.Refused(refusal.problem());
      }
      sent.add(new Command.Submit(Caller.OPERATOR, new Change(ops, "k" + step)).encode());
      long settled = tried.machine.position().group() - random.nextInt(3);
      List<byte[]> entry =
          List.of(
              sent.getLast(),
              sent.get(random.nextBoolean() ? step : random.nextInt(sent.size())),
              new Command.Settle(settled, List.of()).encode());
      List<Result> results = tried.machine.apply(step, entry).results();
      assertThat(results.getFirst()).isEqualTo(foretold);
      assertThat(results).isEqualTo(untried.machine.apply(step, entry).results());
    }
    assertThat(tried.image()).isEqualTo(untried.image());
  }

  @Test
  void oneThatFailsHalfwaySpoilsNothing() {
    Driver driver = Driver.withTenants();
    byte[] before = driver.image();
    List<Operation> ops =
        new ArrayList<>(OperationParser.change(Driver.body("put network acme/extra")));
    @SuppressWarnings("unchecked")
    var notARule = (List<Fields>) (List<?>) List.of("no parser makes this");
    ops.add(
        new Operation(
            Operation.Verb.PUT,
            new ResourceName(Kind.SECURITY_GROUP, "acme", "g"),
            Operation.ANY_REVISION,
            0,
            false,
            Fields.EMPTY.with(SecurityGroupSchema.RULES, notARule)));
    assertThatThrownBy(() -> driver.dryRun(Caller.OPERATOR, ops))
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.problem().status()).isEqualTo(500));
    assertThat(driver.image()).isEqualTo(before);
    assertThat(driver.dryRun(Caller.OPERATOR, ops.subList(0, 1)).records()).hasSize(1);
  }

  @Test
  void copiesNothingThatGrowsWithOtherTenants() {
    Driver driver = Driver.withTenants();
    driver.accept(
        IntStream.range(0, 10_000)
            .mapToObj(
                i ->
                    "put switch s%d {address: 'tcp:h:1', datapath_id: '%016x', tunnel_ip: '%s'}"
                        .formatted(i, i + 1_000, Addresses.ip(0xac200001 + i)))
            .toArray(String[]::new));
    driver.accept(
        "put tenant big",
        "put network big/n",
        "put subnet big/s {network: 'n', cidr: '10.0.0.0/16'}");
    for (String op :
        List.of("put port big/p%d {subnet: 's', switch: 's%d'}", "delete port big/p%d")) {
      driver.accept(
          IntStream.range(0, 10_000)
              .mapToObj(i -> op.formatted(i, i % 500))
              .toArray(String[]::new));
      var ops =
          OperationParser.change(Driver.body("put port acme/new {subnet: 'web', switch: 's1'}"));
      driver.dryRun(Caller.OPERATOR, ops);
      var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
      long before = threads.getCurrentThreadAllocatedBytes();
      driver.dryRun(Caller.OPERATOR, ops);
      assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(60_000);
    }
  }
}
