package dev.tern.config.numbers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.config.ConfigMachine;
import dev.tern.config.Driver;
import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.config.parse.OperationParser;
import dev.tern.model.Kind;
import dev.tern.model.Network;
import dev.tern.node.FeatureLevel;
import java.util.Collections;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What can be made while hv-1 confirms nothing. */
class AbsentSwitchTest {
  private static final String ON_IT = "put port %s {subnet: 'web', switch: 'hv-1'%s}";

  private Driver driver = Driver.withTenants();

  private void settleTheRest() {
    driver.settle(driver.key("switch hv-1"));
  }

  private void passChanges(int count) {
    var idle =
        new Command.Submit(
            Caller.OPERATOR,
            new Change(OperationParser.change(Driver.body("patch tenant acme")), null));
    var _ = driver.machine.apply(0, Collections.nCopies(count, idle.encode()));
  }

  @Test
  void anOfportThatNoRuleWentByPassesOnAtOnce() {
    driver.accept(
        ON_IT.formatted("acme/a", ", ofport: 1"), ON_IT.formatted("acme/b", ", ofport: 2"));
    driver.accept("delete port acme/a");
    passChanges(ReleasedOfports.LONG_REST);
    settleTheRest();
    driver.accept(ON_IT.formatted("bolt/a", ""));
    driver.accept("delete port acme/b", ON_IT.formatted("bolt/b", ", ofport: 2"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatRulesWentByStillWaits(boolean labelledMeanwhile) {
    driver = Driver.ofRelease020().addTenants();
    driver.accept(ON_IT.formatted("acme/old", ", ofport: 40000"));
    driver.apply(new Command.RaiseLevel(FeatureLevel.TOP));
    if (labelledMeanwhile) {
      driver.accept("patch switch hv-1 {ovsdb: 'tcp:h:6640'}");
    }
    driver.accept("delete port acme/old");
    settleTheRest();
    String take = ON_IT.formatted("bolt/new", ", ofport: 40000");
    var refused = (Result.Refused) driver.send(Caller.OPERATOR, null, take);
    assertThat(refused.problem().status()).isEqualTo(503);
    assertThat(refused.problem().awaited()).isEqualTo(driver.key("switch hv-1"));
    driver.settle();
    driver.accept(take);
  }

  @Test
  void theSeatsOfLongLivedPortsArePassedOverAndAReplayAgrees() {
    driver.accept(
        IntStream.range(0, 40)
            .mapToObj(i -> ON_IT.formatted("acme/old" + i, ""))
            .toArray(String[]::new));
    churn("acme", Seats.COUNT - 1_000, () -> driver.settle());

    ConfigMachine replay = driver.copy().machine;
    Runnable compare =
        () ->
            assertThat(replay.replay(driver.lastGroup.changes()).group().records())
                .isEqualTo(driver.lastGroup.records());

    driver.accept(
        IntStream.range(0, 40).mapToObj(i -> "delete port acme/old" + i).toArray(String[]::new));
    compare.run();
    driver.reload();
    churn(
        "bolt",
        Seats.COUNT / 2,
        () -> {
          compare.run();
          settleTheRest();
        });
  }

  /** Uses up nearly so many seats. */
  private void churn(String tenant, int seats, Runnable afterEach) {
    String[] replace =
        IntStream.range(0, 200)
            .mapToObj(i -> tenant + "/p" + i)
            .flatMap(
                name ->
                    Stream.of(
                        ON_IT.formatted(name, ""),
                        "delete port " + name,
                        ON_IT.formatted(name, "")))
            .toArray(String[]::new);
    for (int used = 200; used <= seats; used += 200) {
      driver.accept(replace);
      afterEach.run();
    }
  }

  @Test
  void soAreTheKeysOfLongLivedNetworks() {
    var numbers = new Numbers();
    numbers.gaveOut(Kind.NETWORK, 100);
    numbers.release(new Network(1, 102, "old", 1), 7, FeatureLevel.TOP);
    for (int expected : new int[] {101, 103}) {
      int key = numbers.copy().nextKey(Kind.ROUTER, numbers.lastKey(Kind.ROUTER), _ -> false);
      assertThat(key).isEqualTo(expected);
      numbers.gaveOut(Kind.ROUTER, key);
    }
    assertThat(numbers.freedKeys.isEmpty()).isTrue();
    assertThatThrownBy(() -> numbers.nextKey(Kind.NETWORK, 101, _ -> false))
        .as("a whole round later")
        .hasMessageContaining("has not caught up");
  }

  @Test
  void aKeyThatRestsIsStillGivenOutLast() {
    assertThat(new KeySpace(8).next(0, key -> key != 2, key -> key == 2)).isEqualTo(2);
  }
}
