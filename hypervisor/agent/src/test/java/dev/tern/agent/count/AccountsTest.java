package dev.tern.agent.count;

import static dev.tern.agent.count.Accounts.KEPT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.openflow.FlowCommand;
import dev.tern.openflow.Match;
import dev.tern.openflow.Rule;
import dev.tern.universal.Question;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AccountsTest {
  private final Account account = new Account(true, 0, "vm", null);
  private final List<FlowCommand> edits = new ArrayList<>();
  private final Accounts accounts = new Accounts((command, _) -> edits.add(command));

  @Test
  void anEarlierAgentsRuleIsLeftAloneUntilItHasNotBeenNeededForAnHour() {
    accounts.tableHas(List.of(account.rule(), Rule.of(Question.QUIET, 0, Match.ANY).encode()), 0);
    accounts.keep(Stream.of(account), 5 * KEPT_MILLIS);
    accounts.keep(Stream.of(), 6 * KEPT_MILLIS);
    assertThat(edits).isEmpty();

    accounts.keep(Stream.of(), 6 * KEPT_MILLIS + 1);
    accounts.keep(Stream.of(account), 7 * KEPT_MILLIS);
    assertThat(edits).containsExactly(FlowCommand.DELETE_STRICT, FlowCommand.ADD);
  }
}
