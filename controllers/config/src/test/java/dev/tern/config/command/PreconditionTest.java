package dev.tern.config.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.config.Driver;
import dev.tern.config.command.Precondition.Version;
import dev.tern.config.command.Precondition.Versions;
import dev.tern.config.field.Refusal;
import dev.tern.config.parse.OperationParser;
import java.util.List;
import org.junit.jupiter.api.Test;

class PreconditionTest {
  private final Driver driver = Driver.withTenants();

  private Command ifUnchanged(Caller caller, String op) {
    var version =
        new Version(
            driver.machine.position().cluster(),
            driver.get("network acme/net").get("revision").asLong());
    return new Command.Conditional(
        new Precondition(new Versions(false, List.of(version)), null),
        new Command.Submit(caller, new Change(OperationParser.change(Driver.body(op)), null)));
  }

  @Test
  void aVersionFromBeforeARestoreMatchesNothing() {
    Command command = ifUnchanged(Caller.OPERATOR, "put network acme/net");
    assertThat(Command.decode(command.encode())).isEqualTo(command);
    driver.machine.found(2);
    assertThat(Driver.refused(driver.apply(command))).startsWith("412");
    Driver.accepted(driver.apply(ifUnchanged(Caller.OPERATOR, "put network acme/net")));
  }

  @Test
  void showsNothingOfAnotherTenant() {
    Caller.Token bolt = Caller.Token.of("secret");
    driver.apply(new Command.IssueToken("bolt", bolt));
    for (String op : List.of("put network acme/net", "put network acme/none")) {
      assertThat(Driver.refused(driver.apply(ifUnchanged(bolt, op)))).startsWith("403");
    }
  }

  @Test
  void isNotProposedToMembersOfRelease020() {
    Command command = ifUnchanged(Caller.OPERATOR, "put network acme/net");
    assertThatThrownBy(() -> command.require(Driver.ofRelease020().machine.levels()))
        .isInstanceOf(Refusal.class);
  }
}
