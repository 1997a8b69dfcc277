package dev.tern.input.waits;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.ConfigMachine;
import dev.tern.config.Driver;
import dev.tern.config.command.Result;
import dev.tern.confirm.Installs;
import dev.tern.consensus.Outcome;
import dev.tern.consensus.ReplicatedLog;
import dev.tern.input.history.ChangeScope;
import dev.tern.input.replica.Configuration;
import dev.tern.node.Endpoint;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Loop;
import dev.tern.node.sim.SimWorld;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class InstallRecorderTest {
  private final SimWorld world = new SimWorld(1);
  private int tries;

  @SuppressWarnings("unchecked")
  private ReplicatedLog<Result> logThatSavesNothing() {
    return (ReplicatedLog<Result>)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ReplicatedLog.class},
            (_, _, arguments) -> {
              tries++;
              ((Consumer<Outcome<Result>>) arguments[2]).accept(new Outcome.Unknown<>("cut off"));
              return null;
            });
  }

  private CompletableFuture<Boolean> claim(long groupsAhead) {
    Driver driver = Driver.atLevel(FeatureLevel.STEADY);
    Result.Accepted change = driver.accept("put tenant acme");
    ConfigMachine machine = driver.machine;
    Loop loop = world.host("input").newLoop("installs");
    var installs = new Installs(loop, machine::appliedLog, _ -> {});
    installs.start(new Endpoint("input", 1, false));
    var recorder =
        new InstallRecorder(
            installs,
            new Configuration(machine, logThatSavesNothing()),
            loop,
            _ -> new CompletableFuture<>());
    var saved =
        recorder.record(
            new ChangeScope(
                change.group() + groupsAhead, List.of(driver.key("tenant acme")), List.of()),
            () -> tries >= 3);
    world.run(ofMillis(200));
    return saved;
  }

  @Test
  void aGroupThatIsYetToComeIsNotClaimed() {
    assertThat(claim(1)).isCompletedWithValue(false);
    assertThat(tries).isZero();
  }

  @Test
  void aClaimIsTriedAgainOnlyUntilItsWaitGivesUp() {
    assertThat(claim(0)).isCompletedWithValue(false);
    assertThat(tries).isEqualTo(3);
  }
}
