package dev.tern.input.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.Driver;
import dev.tern.config.command.Caller;
import dev.tern.node.FeatureLevel;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeScopeTest {
  private static ChangeScope of(boolean effective, Integer... tenants) {
    return new ChangeScope(9, List.of(tenants), List.of(), 9, effective);
  }

  @Test
  void aGroupWaitsForAllThatEachOfItsChangesDoes() {
    ChangeScope repeat = of(false, 3);
    ChangeScope revoking = of(true, 4).takingAway();
    assertThat(
            ChangeScope.ofGroup(9, List.of(of(true, 1), repeat, revoking, of(true), of(true, 2))))
        .containsExactlyInAnyOrder(of(true, 1, 2), repeat, revoking, of(true));
  }

  @ParameterizedTest
  @ValueSource(ints = {FeatureLevel.REGION, FeatureLevel.SOUND})
  void aRetryIsKnownToTakeAccessAwayAlsoDuringAnUpgrade(int level) {
    Driver driver = Driver.atLevel(level).addTenants();
    var history = new GroupHistory(1 << 20, () -> 0);
    history.restart(driver.accept("put port acme/a {subnet: 'web', switch: 'hv-1'}").group());
    for (boolean enabled : new boolean[] {false, true}) {
      String op = "patch port acme/a {enabled: " + enabled + "}";
      Driver.accepted(driver.send(Caller.OPERATOR, "key-" + enabled, op));
      history.add(driver.lastGroup);
      var retry = Driver.accepted(driver.send(Caller.OPERATOR, "key-" + enabled, op));
      assertThat(retry.revokes()).isEqualTo(!enabled && level >= FeatureLevel.SOUND);
      assertThat(ChangeScope.awaitedFor(retry, driver.machine.levels(), history).takesAway())
          .isNotEqualTo(enabled);
    }
  }
}
