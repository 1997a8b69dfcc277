package dev.tern.chassis;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.chassis.model.ModelSwitch;
import dev.tern.chassis.session.Version;
import dev.tern.node.sim.SimHost;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Tenant 1 is on switches 2 and 4, which chassis-0 serves in calm. Times are on the simulated
 * clock, so they test the protocol and not this machine.
 */
class TakeoverTest {
  private final Bed bed = new Bed(2, 4, Map.of());
  private final SimHost primary = bed.hosts.get("chassis-0");

  @BeforeEach
  void plugIn() {
    bed.plug(1, 2, 1);
    bed.plug(1, 4, 1);
    bed.converge();
    bed.world.run(ofSeconds(2));
    assertThat(bed.served("chassis-0", true)).isEqualTo(2);
    assertThat(bed.served("chassis-1", false)).isZero();
  }

  @Test
  void theStandbyTakesOverAtOnceWhenTheLinkCloses() {
    primary.kill();
    assertThat(bed.install(bed.plug(1, 2, 2), 1)).isLessThan(ofMillis(15));
  }

  @Test
  void theStandbyTakesOverFromAPausedPrimaryAndHandsBack() {
    primary.pause();
    assertThat(bed.install(bed.plug(1, 2, 2), 1)).isLessThan(ofMillis(110));
    primary.resume();
    expectHandBackWithoutDelay();
  }

  @Test
  void aChangeToOtherShardsDoesNotWaitForTheTakeover() {
    primary.pause();
    bed.world.run(ofMillis(20));
    for (int ofport = 1; ofport < 6; ofport++) {
      assertThat(bed.install(bed.plug(2, 1, ofport), 2)).isLessThan(ofMillis(15));
    }
  }

  @Test
  void theStandbyTakesOverFromAPrimaryThatGetsNoGroups() {
    bed.world.cut("logical-0", "chassis-0");
    bed.world.cut("logical-1", "chassis-0");
    assertThat(bed.install(bed.plug(1, 2, 2), 1)).isLessThan(ofMillis(110));
    bed.world.heal();
    expectHandBackWithoutDelay();
  }

  @Test
  void theStandbyTakesOnlyTheSwitchThatThePrimaryCannotReach() {
    bed.world.cut("chassis-0", "machine-2");
    assertThat(bed.install(bed.plug(1, 2, 2), 1)).isLessThan(ofMillis(130));
    bed.world.run(ofSeconds(10));
    assertThat(bed.served("chassis-1", false)).isEqualTo(1);
    assertThat(bed.status().lagging()).isEmpty();
    bed.world.heal();
    expectHandBackWithoutDelay();
  }

  @Test
  void neitherALargeBundleNorALateAnswerBeforeItMakesTheStandbyWaitLong() {
    bed.cloud.policies.put(1, 20_000);
    Duration calm = bed.install(bed.commit(), 1);
    bed.cloud.policies.put(1, 0);
    bed.install(bed.commit(), 1);
    bed.machine(2).host().pause();
    long late = bed.plug(1, 2, 2);
    bed.world.run(ofMillis(2500));
    bed.machine(2).host().resume();
    bed.install(late, 1);
    assertThat(bed.served("chassis-1", false)).isZero();

    bed.world.cut("chassis-0", "machine-2");
    bed.cloud.policies.put(1, 20_000);
    assertThat(bed.install(bed.commit(), 1)).isLessThan(calm.plusMillis(600));
  }

  @Test
  void aLargeBundleOnASlowSwitchIsSentOnce() {
    ModelSwitch machine = bed.machine(2);
    int[] adds = {0};
    machine.reject(_ -> ++adds[0] < 0);
    machine.host().cost(Duration.ofNanos(200_000));
    bed.cloud.policies.put(1, 20_000);
    assertThat(bed.install(bed.commit(), 1)).isGreaterThan(ofSeconds(3));
    assertThat(adds[0]).isLessThan(20_100);
    assertThat(bed.served("chassis-1", false)).isZero();
  }

  @Test
  void aFillThatWasLongOnItsWayDoesNotLandAfterALaterFillAndAFlush() {
    ModelSwitch machine = bed.machine(2);
    machine.replaceByHand(List.of());
    machine.reject(
        rule -> {
          if (rule.table() != Version.TABLE) {
            primary.pause();
            machine.reject(_ -> false);
          }
          return false;
        });
    bed.until(primary::paused);
    long newest = bed.plug(1, 2, 2);
    bed.install(newest, 1);
    bed.hosts.get("chassis-1").kill();
    machine.replaceByHand(List.of());
    primary.resume();
    bed.converge();
    assertThat(machine.failedCommits()).isOne();
  }

  @Test
  void aRestartedPrimaryGetsItsSwitchesBack() {
    bed.start("chassis-0");
    expectHandBackWithoutDelay();
  }

  private void expectHandBackWithoutDelay() {
    for (int round = 0; round < 150; round++) {
      bed.cloud.policies.put(1, round % 3 + 1);
      assertThat(bed.install(bed.commit(), 1)).isLessThan(ofMillis(25));
      bed.world.run(ofMillis(20));
    }
    assertThat(bed.served("chassis-0", true)).isEqualTo(2);
    assertThat(bed.served("chassis-1", false)).isZero();
  }

  @Test
  void restartingEveryControllerRewritesNoRule() {
    int writes = bed.ruleWrites;
    bed.commit();
    bed.start("chassis-0");
    bed.start("chassis-1");
    bed.converge();
    assertThat(bed.ruleWrites).isEqualTo(writes);
  }

  @Test
  void aSecondTierTakesOverFromTheFirstWithoutRewritingARule() {
    int writes = bed.ruleWrites;
    bed.startTier("resized", 3);
    bed.world.run(ofSeconds(2));
    assertThat(bed.ruleWrites).isEqualTo(writes);
    bed.install(bed.plug(1, 2, 2), 1);
    primary.kill();
    bed.hosts.get("chassis-1").kill();
    assertThat(bed.install(bed.plug(1, 2, 3), 1)).isLessThan(ofMillis(15));
  }

  @Test
  void aPausedPrimaryCannotCommitAGroupThatWasUndone() {
    ModelSwitch machine = stageAPortAndPause();
    bed.install(bed.unplug(2, 2), 1);
    expectNoChangeOnWaking(machine);
  }

  @Test
  void aColdReplicaFencesWhatAPausedPeerMayStillHold() {
    bed.hosts.get("chassis-1").kill();
    ModelSwitch machine = stageAPortAndPause();
    long undone = bed.unplug(2, 2);
    bed.world.run(ofMillis(50));
    bed.start("chassis-1");
    bed.install(undone, 1);
    expectNoChangeOnWaking(machine);
  }

  @Test
  void aPausedPrimaryCannotCommitAFirstFillOverTheStandbys() {
    ModelSwitch machine = bed.machine(2);
    bed.world.cut("chassis-1", "machine-2");
    machine.restart();
    pauseOnFirstAdd(machine);
    bed.until(primary::paused);
    bed.world.heal();
    bed.install(bed.unplug(2, 1), 1);
    expectNoChangeOnWaking(machine);
  }

  @Test
  void aBundleThatExpiresHalfwayIsNotCommitted() {
    bed.hosts.get("chassis-1").kill();
    ModelSwitch machine = bed.machine(2);
    machine.bundleIdleLimit(ofSeconds(1));
    bed.cloud.policies.put(1, 2000);
    pauseOnFirstAdd(machine);
    long group = bed.commit();
    bed.until(primary::paused);
    bed.world.run(ofSeconds(2));
    primary.resume();
    bed.install(group, 1);
    assertThat(machine.expiredBundles()).isEqualTo(1);
  }

  /** Leaves the primary paused with a bundle staged on switch 2, and its standby about to act. */
  private ModelSwitch stageAPortAndPause() {
    ModelSwitch machine = bed.machine(2);
    pauseOnFirstAdd(machine);
    bed.plug(1, 2, 2);
    bed.until(primary::paused);
    return machine;
  }

  private void pauseOnFirstAdd(ModelSwitch machine) {
    machine.reject(
        _ -> {
          primary.pause();
          machine.reject(_ -> false);
          return false;
        });
  }

  private void expectNoChangeOnWaking(ModelSwitch machine) {
    var installed = machine.rules();
    bed.world.afterEachStep(() -> assertThat(machine.rules()).isEqualTo(installed));
    primary.resume();
    bed.world.run(ofMillis(500));
  }

  @Test
  void aStaleControllerDoesNotFillARestartedSwitchWithAnOlderGroup() {
    bed.world.cut("logical-0", "chassis-0");
    bed.world.cut("logical-1", "chassis-0");
    long newest = bed.plug(1, 2, 2);
    bed.install(newest, 1);
    bed.hosts.get("chassis-1").kill();
    bed.machine(2).restart();
    bed.world.run(ofSeconds(3));
    assertThat(bed.versionOf(2)).isZero();
    bed.world.heal();
    bed.until(() -> bed.versionOf(2) == newest);
  }
}
