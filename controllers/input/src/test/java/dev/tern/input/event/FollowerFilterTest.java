package dev.tern.input.event;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.Driver;
import dev.tern.config.command.Command;
import dev.tern.config.command.UpPorts;
import dev.tern.config.schema.Access;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FollowerFilterTest {
  private final Driver driver = Driver.withTenants();

  @Test
  void onlyTheTwoSwitchesHearOfAPortThatStaysUpThroughItsMigration() {
    driver.accept("put port acme/p {subnet: 'web', switch: 'hv-1'}");
    driver.accept("patch port acme/p {migrating_to: 'hv-2'}");
    for (Port.Binding at : driver.saved("port acme/p").bindings()) {
      driver.apply(new Command.ReportUp(Map.of(at.switchKey(), IntSet.of(at.seat()))));
    }
    driver.accept("patch port acme/p {switch: 'hv-2'}");
    assertThat(toldTo(driver.key("switch hv-1"))).containsExactly(true, false);
    assertThat(toldTo(driver.key("switch hv-2"))).containsExactly(true);
    assertThat(toldTo(Resource.NO_KEY)).containsExactly(true);
  }

  private List<Boolean> toldTo(int switchKey) {
    var interest = new FollowerFilter(Access.OPERATOR, switchKey);
    return driver.machine.upPorts().since(0).stream()
        .filter(interest::wants)
        .map(UpPorts.Event::up)
        .toList();
  }
}
