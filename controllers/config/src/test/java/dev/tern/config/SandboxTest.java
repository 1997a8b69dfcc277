package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.config.RandomChanges.Shape;
import dev.tern.model.Kind;
import dev.tern.node.sim.Seeds;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SandboxTest {
  static LongStream seeds() {
    return Seeds.of(4);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void followsALogWithRefusalsAndRetriesAndForetellsEachResult(long seed) {
    var changes = new RandomChanges(seed, Shape.SMALL);
    var random = new SplittableRandom(seed);
    ConfigMachine live = new Driver().machine;
    var sandbox = new Sandbox(live.capture());
    List<byte[]> sent = new ArrayList<>();
    for (int step = 0; step < 400; step++) {
      List<Operation> ops = changes.next().ops();
      Result foretold;
      try {
        foretold = sandbox.dryRun(Caller.OPERATOR, ops, null).answer();
      } catch (Refusal refusal) {
        foretold = new Result.Refused(refusal.problem());
      }
      sent.add(new Command.Submit(Caller.OPERATOR, new Change(ops, "k" + step)).encode());
      List<byte[]> entry =
          List.of(
              sent.getLast(),
              sent.get(random.nextBoolean() ? step : random.nextInt(sent.size())),
              new Command.Settle(live.position().group() - random.nextInt(3), List.of()).encode());
      ConfigMachine.Applied applied = live.apply(step, entry);
      assertThat(applied.results().getFirst()).isEqualTo(foretold);
      sandbox.follow(Sandbox.Step.of(step, entry, applied, live.position()));
      assertThat(sandbox.sound()).isTrue();
    }
  }

  @Test
  void aDryRunThatFailsHalfwaySpoilsOnlyTheCopy() {
    Driver driver = Driver.withTenants();
    byte[] before = driver.image();
    var sandbox = new Sandbox(driver.machine.capture());
    List<Operation> ops =
        new ArrayList<>(OperationParser.change(Driver.body("put network acme/extra")));
    @SuppressWarnings("unchecked")
    var notARule = (List<Fields>) (List<?>) List.of("no parser makes this");
    ops.add(
        new Operation(
            Operation.Verb.PUT,
            new ResourceName(Kind.SECURITY_GROUP, "acme", "g"),
            Operation.ANY_REVISION,
            false,
            Fields.EMPTY.with(SecurityGroupSchema.RULES, notARule)));
    assertThatThrownBy(() -> sandbox.dryRun(Caller.OPERATOR, ops, null))
        .isInstanceOf(ClassCastException.class);
    assertThat(driver.image()).isEqualTo(before);
    assertThat(sandbox.sound()).isFalse();
  }

  @Test
  void noticesAMissedEntry() {
    Driver driver = Driver.withTenants();
    var sandbox = new Sandbox(driver.machine.capture());
    driver.accept("put tenant other");
    sandbox.follow(new Sandbox.Step(0, List.of(), driver.machine.position()));
    assertThat(sandbox.sound()).isFalse();
  }
}
