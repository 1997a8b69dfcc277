package dev.tern.config.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.tern.config.Driver;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import dev.tern.config.parse.OperationParser;
import dev.tern.config.schema.Access;
import dev.tern.config.schema.Operation;
import dev.tern.config.schema.PortSchema;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnforeseenExceptionTest {
  /** It fails when the port is built, after the store has lost one resource and gained another. */
  private static Change broken() {
    List<Operation> ops =
        new ArrayList<>(
            OperationParser.change(
                Driver.body(
                    "put network acme/other",
                    "delete subnet bolt/web",
                    "put port acme/web-1 {subnet: 'web'}")));
    ops.set(
        2,
        ops.get(2)
            .withFields(
                ops.get(2)
                    .fields()
                    .with(
                        PortSchema.SECURITY_GROUPS,
                        new AbstractList<>() {

                          @Override
                          public int size() {
                            return 1;
                          }

                          @Override
                          public String get(int index) {
                            throw new IllegalStateException("a fault that nobody foresaw");
                          }
                        })));
    return new Change(ops, null);
  }

  @Test
  void itCostsOneChangeAndLeavesNoTrace() {
    Driver driver = Driver.withTenants();
    Driver spared = driver.copy();
    Result result = driver.machine.replay(List.of(broken())).results().getFirst();
    assertThat(Driver.refused(result)).startsWith("500").doesNotContain("foresaw");
    assertThat(
            Driver.refused(
                new Result.Refused(
                    catchThrowableOfType(
                            Refusal.class, () -> driver.dryRun(Caller.OPERATOR, broken().ops()))
                        .problem())))
        .startsWith("500");
    spared.machine.replay(
        List.of(new Change(OperationParser.change(Driver.body("delete tenant nobody")), null)));
    assertThat(driver.image()).isEqualTo(spared.image());
    String next = "put port bolt/web-1 {subnet: 'web', switch: 'hv-1'}";
    assertThat(driver.accept(next)).isEqualTo(spared.accept(next));
  }

  @Test
  void itLeavesTheKeyUnused() {
    var answers = new Answers();
    var key = Answers.Key.of(Access.OPERATOR, "key", 1);
    answers.answer(
        Access.OPERATOR,
        key,
        List.of(),
        _ -> new Result.Refused(new Refusal(Problem.Code.INTERNAL, "failed").problem()));
    assertThat(answers.answer(Access.OPERATOR, key, List.of(), _ -> new Result.Done()))
        .isEqualTo(new Result.Done());
  }
}
