package dev.tern.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.command.Caller;
import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.field.Problem;
import dev.tern.config.numbers.Seats;
import dev.tern.model.Port.Binding;
import dev.tern.node.FeatureLevel;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Short-lived tenants use up one switch's seats and ofports. */
class NumberReuseTest {
  private static final int PORTS = 2_000;

  private Driver driver = Driver.withTenants();

  @Test
  void aSwitchNeverRunsOutOfNumbersThatFormerTenantsHad() {
    for (int made = 0; made < 2 * Binding.LAST_OFPORT; made += PORTS) {
      Driver.accepted(comeAndGo());
      driver.settle();
    }
  }

  @Test
  void aSeatIsReusedOnlyOnceTheSwitchHasLetItGo() {
    useUpTheSeats();
    assertThat(refusal()).isEqualTo(Problem.Code.UNSETTLED);
    driver.settle();
    Driver.accepted(comeAndGo());
  }

  @Test
  void anOlderLogStillRunsOut() {
    driver = Driver.ofRelease020().addTenants();
    driver.apply(new Command.RaiseLevel(FeatureLevel.IDENTITY));
    useUpTheSeats();
    driver.settle();
    assertThat(refusal()).isEqualTo(Problem.Code.EXHAUSTED);
  }

  /** Each of acme's ports would take along a number that bolt has only just released there. */
  @Test
  void aChangeThatMovesManyPortsWaitsForNoSwitch() {
    driver.accept(forty("put port acme/p%d {subnet: 'web', switch: 'hv-1'}"));
    driver.accept(forty("put port bolt/p%d {subnet: 'web', switch: 'hv-2'}"));
    driver.accept(forty("delete port bolt/p%d"));
    Driver.accepted(
        driver.send(Caller.OPERATOR, null, forty("patch port acme/p%d {switch: 'hv-2'}")));
  }

  private static String[] forty(String line) {
    return IntStream.range(0, 40)
        .mapToObj(i -> line.replace("%d", Integer.toString(i)))
        .toArray(String[]::new);
  }

  private void useUpTheSeats() {
    for (int made = PORTS; made < Seats.COUNT; made += PORTS) {
      Driver.accepted(comeAndGo());
    }
  }

  private Problem.Code refusal() {
    return ((Result.Refused) comeAndGo()).problem().code();
  }

  private Result comeAndGo() {
    driver.accept(
        "put tenant job",
        "put network job/net",
        "put subnet job/web {network: 'net', cidr: '10.0.0.0/16'}");
    String[] ports =
        IntStream.range(0, PORTS)
            .mapToObj(i -> "put port job/p" + i + " {subnet: 'web', switch: 'hv-1'}")
            .toArray(String[]::new);
    Result result = driver.send(Caller.OPERATOR, null, ports);
    driver.accept("delete tenant job {cascade: true}");
    return result;
  }
}
