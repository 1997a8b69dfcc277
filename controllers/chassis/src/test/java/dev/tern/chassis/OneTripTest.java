package dev.tern.chassis;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.chassis.model.ModelSwitch;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When a bundle goes without its barrier. The bed checks every table that a commit leaves. */
class OneTripTest {
  private final Bed bed = new Bed(1, 2, Map.of());
  private final ModelSwitch machine = bed.machine(1);

  @BeforeEach
  void plugTwoPorts() {
    bed.cloud.policies.clear();
    bed.commit();
    bed.converge();
    bed.hosts.get("chassis-1").kill();
    machine.restart();
    bed.world.run(ofSeconds(2));
    bed.converge();
    bed.install(bed.plug(1, 1, 1), 1);
    bed.install(bed.plug(1, 2, 1), 1);
  }

  private int barriersFor(long group) {
    int before = machine.barriers();
    bed.install(group, 1);
    return machine.barriers() - before;
  }

  private long policies(int count) {
    bed.cloud.policies.put(1, count);
    return bed.commit();
  }

  @Test
  void onlyTheFirstRuleOfAShapeTakesABarrier() {
    assertThat(barriersFor(bed.plug(1, 1, 2))).isZero();
    assertThat(barriersFor(policies(1))).isOne();
    assertThat(barriersFor(policies(900))).isZero();
    assertThat(barriersFor(policies(0))).isZero();
  }

  @Test
  void aRejectedShapeNeverCommits() {
    var before = machine.rules();
    machine.reject(rule -> rule.table() == 3);
    bed.cloud.policies.put(1, 1);
    bed.plug(1, 1, 2);
    bed.world.run(ofSeconds(3));
    assertThat(machine.rules()).isEqualTo(before);
  }

  @Test
  void aSwitchThatRejectsAnAcceptedShapeIsNotConfirmedButRepaired() {
    int[] commits = {0};
    machine.afterCommit(_ -> commits[0]++);
    machine.beFickle();
    machine.reject(rule -> rule.table() == 1);
    long group = bed.plug(1, 1, 2);
    assertThat(bed.waitFor(group, 1, ofSeconds(3)).installed()).isFalse();
    bed.plug(1, 1, 3);
    bed.world.run(ofSeconds(3));
    assertThat(commits[0]).isOne();
    machine.reject(_ -> false);
    bed.converge();
  }

  @Test
  void aRestartedSwitchHasAcceptedNothing() {
    bed.install(policies(1), 1);
    bed.install(policies(0), 1);
    machine.restart();
    bed.converge();
    bed.install(bed.plug(1, 1, 2), 1);
    assertThat(barriersFor(policies(1))).isOne();
  }

  private int echoesWhenAnAnswerTakes(int millis) {
    int before = machine.echoes();
    machine.host().pause();
    long group = policies(bed.cloud.policies.getOrDefault(1, 0) + 1);
    bed.world.run(ofMillis(millis));
    machine.host().resume();
    bed.install(group, 1);
    bed.world.run(ofMillis(5));
    return machine.echoes() - before;
  }

  @Test
  void aLateAnswerIsFollowedUpUnlessTheSwitchIsAlwaysThatLate() {
    assertThat(echoesWhenAnAnswerTakes(0)).isZero();
    assertThat(echoesWhenAnAnswerTakes(40)).isBetween(1, 3);
    for (int i = 0; i < 10; i++) {
      echoesWhenAnAnswerTakes(40);
    }
    assertThat(echoesWhenAnAnswerTakes(40)).isZero();
  }

  @Test
  void aBundleThatExpiresAtAnyMessageIsSentAgain() {
    for (int adds = 1; adds <= 11; adds++) {
      machine.stallAfter(adds);
      bed.install(bed.plug(1, 1, 1 + adds), 1);
      assertThat(machine.expiredBundles()).isEqualTo(adds);
    }
  }
}
