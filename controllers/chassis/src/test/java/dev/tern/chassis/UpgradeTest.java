package dev.tern.chassis;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.chassis.model.ModelSwitch;
import dev.tern.chassis.session.Version;
import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.node.sim.SimHost;
import dev.tern.openflow.EncodedRule;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A tier with the next rules version starts beside the first. Tenant 1 is on every switch. */
class UpgradeTest {
  private static final int SWITCHES = 40;

  private final Bed bed = new Bed(4, SWITCHES, Map.of("chassis_resyncs", 1L));

  @BeforeEach
  void plugIn() {
    bed.cloud.liveSwitches().forEach(key -> bed.cloud.ports.put(new Cloud.Slot(key, 1), 1));
    bed.commit();
    bed.converge();
    bed.world.run(ofSeconds(2));
  }

  private long takenOver() {
    return bed.machines.stream().filter(UpgradeTest::takenOver).count();
  }

  private static boolean takenOver(ModelSwitch machine) {
    return machine.version().rules() > Bed.RULES;
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void changesAreInstalledWhileEachTierHoldsSomeOfTheSwitches(int nodes) {
    bed.startNewerTier("new", nodes);
    int halfway = 0;
    for (int round = 0; round < 200; round++) {
      bed.cloud.policies.put(1, round % 3 + 1);
      assertThat(bed.install(bed.commit(), 1)).isLessThan(ofMillis(300));
      halfway += takenOver() % SWITCHES == 0 ? 0 : 1;
    }
    assertThat(halfway).isPositive();
    assertThat(takenOver()).isEqualTo(SWITCHES);
    bed.world.run(ofSeconds(2));
    assertThat(bed.status().lagging()).isEmpty();
  }

  @Test
  void aSwitchThatRefusesTheNewRulesStaysWithTheOlderTier() {
    ModelSwitch machine = bed.machine(2);
    machine.reject(
        rule -> {
          Version version = Version.in(List.of(rule));
          return version != null && version.rules() > Bed.RULES;
        });
    bed.startNewerTier("new", 2);
    for (int round = 0; round < 300; round++) {
      bed.cloud.policies.put(1, round % 3 + 1);
      bed.install(bed.commit(), 1);
      bed.world.run(ofMillis(10));
    }
    assertThat(takenOver()).isEqualTo(SWITCHES - 1);
    assertThat(bed.status().lagging())
        .singleElement()
        .matches(entry -> entry.key() == 2 && entry.reason().startsWith("refused"));
  }

  @Test
  void aResyncThatChangesWaitForGoesBeforeTheRemainingTakeovers() {
    bed.startNewerTier("new", 2);
    bed.until(() -> takenOver() >= 8);
    ModelSwitch early =
        bed.machines.stream()
            .filter(each -> each.version().rules() > Bed.RULES)
            .findFirst()
            .orElseThrow();
    bed.hosts.get("chassis-0").kill();
    bed.hosts.get("chassis-1").kill();
    EncodedRule lost = early.rules().iterator().next();
    early.deleteByHand(lost);
    bed.until(() -> early.rules().contains(lost));
    assertThat(takenOver()).isLessThan(SWITCHES / 2);
  }

  /** As when twins trade a switch just after one of them has taken it over. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void aSwitchInLineThatAnotherReplicaTookOverDoesNotWaitForItsTurn(int seed) {
    // So patient that a paused switch keeps the only room for a takeover.
    var slow = new Bed(seed, SWITCHES, Map.of("chassis_resyncs", 2L, "chassis_takeover_ms", 5000L));
    slow.converge();
    slow.startNewerTier("new", 2);
    slow.until(() -> slow.machines.stream().filter(UpgradeTest::takenOver).count() >= 8);
    slow.machines.forEach(each -> each.host().pause());
    int key = 1;
    do { // A switch whose turn it is passes the room on to a paused one. No line has this order.
      key = key * 7 % (SWITCHES + 1);
      slow.machine(key).host().resume();
      slow.world.run(ofMillis(100));
    } while (takenOver(slow.machine(key)) && key != 1);
    ModelSwitch last = slow.machine(key);
    Version old = last.version();
    assertThat(old.rules()).isEqualTo(Bed.RULES);
    last.replaceByHand(
        Stream.concat(last.rules().stream(), Stream.of(old.withRules(Bed.NEXT_RULES).rule()))
            .toList());
    assertThat(slow.install(slow.plug(2, key, 1), 2)).isLessThan(ofMillis(1500));
  }

  @Test
  void anEditJustAfterASwitchIsTakenOverIsRepairedAtOnce() {
    ModelSwitch machine = bed.machine(2);
    bed.startNewerTier("new", 2);
    bed.until(() -> takenOver(machine));
    EncodedRule lost = machine.rules().iterator().next();
    machine.deleteByHand(lost);
    assertThat(bed.world.runUntil(() -> machine.rules().contains(lost), ofMillis(30))).isTrue();
  }

  @Test
  void anOlderControllerThatWakesCannotWrite() {
    SimHost old = bed.hosts.get("chassis-0");
    ModelSwitch machine = bed.machine(2);
    bed.hosts.get("chassis-1").kill();
    machine.reject(
        _ -> {
          old.pause();
          machine.reject(_ -> false);
          return false;
        });
    bed.plug(1, 2, 2);
    bed.until(old::paused);
    bed.startNewerTier("new", 2);
    bed.install(bed.unplug(2, 2), 1);
    bed.world.run(ofSeconds(1));
    int commits = bed.commits;
    old.resume();
    bed.world.run(ofSeconds(5));
    assertThat(bed.commits).isEqualTo(commits);
  }

  @Test
  void theOlderTierDoesNotTakeTheSwitchesBack() {
    bed.startNewerTier("new", 2);
    bed.until(() -> takenOver() == SWITCHES);
    bed.hosts.get("new-0").kill();
    bed.hosts.get("new-1").kill();
    assertThat(bed.waitFor(bed.plug(1, 2, 2), 1, ofSeconds(5)).installed()).isFalse();
    assertThat(bed.status().lagging())
        .hasSize(SWITCHES)
        .extracting(LaggingSwitch::reason)
        .containsOnly("holds the rules of a newer release");
  }
}
