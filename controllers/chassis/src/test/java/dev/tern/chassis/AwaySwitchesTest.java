package dev.tern.chassis;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.confirm.log.AwaitedChange;
import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.tier.Pending;
import dev.tern.confirm.tier.Presence;
import dev.tern.confirm.tier.Shortfalls;
import dev.tern.node.Endpoint;
import dev.tern.node.sim.SimHost;
import dev.tern.universal.ChassisRecord.SwitchPut;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is said of changes while switches stay away. Tenant 1 is on switches 1 to 3. */
class AwaySwitchesTest {
  private final Bed bed = new Bed(1, 4, Map.of());

  @BeforeEach
  void plugIn() {
    for (int key = 1; key <= 3; key++) {
      bed.plug(1, key, 1);
    }
    bed.converge();
    bed.world.run(ofSeconds(2));
  }

  private Pending reachable(long group, Duration timeout) {
    CompletableFuture<Pending> answer =
        bed.await(new AwaitedChange(group, 1).onReachable(), timeout);
    bed.until(answer::isDone);
    return answer.join();
  }

  private void expectReachedBut(int away, int ofport, Duration within) {
    long began = bed.world.nanoTime();
    long group = bed.plug(1, 1, ofport);
    Pending pending = reachable(group, ofSeconds(10));
    assertThat(Duration.ofNanos(bed.world.nanoTime() - began)).isLessThan(within);
    assertThat(pending.reached()).isTrue();
    assertThat(pending.installed()).isFalse();
    assertThat(pending.switches()).extracting(LaggingSwitch::key).containsExactly(away);
    assertThat(bed.versionOf(1)).isEqualTo(group);
    assertThat(bed.versionOf(3)).isEqualTo(group);
  }

  private void killControllers() {
    bed.hosts.get("chassis-0").kill();
    bed.hosts.get("chassis-1").kill();
    bed.world.run(ofMillis(50));
  }

  private void restartControllers() {
    killControllers();
    bed.start("chassis-0");
    bed.start("chassis-1");
    bed.world.run(ofSeconds(1));
  }

  @Test
  void withEverySwitchThereReachedIsInstalled() {
    assertThat(reachable(bed.plug(1, 1, 2), ofSeconds(1)).installed()).isTrue();
  }

  @Test
  void aDeadSwitchIsNotWaitedFor() {
    bed.machine(2).kill();
    expectReachedBut(2, 2, ofMillis(200));
    expectReachedBut(2, 3, ofMillis(20));
    bed.machine(2).restart();
    bed.converge();
    assertThat(reachable(bed.plug(1, 1, 4), ofSeconds(1)).installed()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "chassis-0", "chassis-1"})
  void aSilentSwitchIsWaitedForOnce(String silentToo) {
    bed.machine(2).host().pause();
    if (!silentToo.isEmpty()) {
      bed.hosts.get(silentToo).pause();
    }
    expectReachedBut(2, 2, ofSeconds(2));
    for (int ofport = 3; ofport < 100; ofport++) {
      bed.world.run(ofMillis(200));
      expectReachedBut(2, ofport, ofMillis(100));
    }
  }

  @Test
  void switchesThatFallSilentTogetherAreOutOfReachTogetherThoughFewWereBeingWritten() {
    var wide = new Bed(1, 120, Map.of());
    for (int key = 1; key <= 120; key++) {
      wide.cloud.ports.put(new Cloud.Slot(key, 1), key <= 32 ? 1 : 2);
    }
    wide.commit();
    wide.converge();
    wide.world.run(ofSeconds(2));
    wide.cloud.policies.put(2, 1);
    wide.install(wide.commit(), 2);
    wide.machines.subList(0, 60).forEach(machine -> machine.host().pause());
    wide.cloud.policies.put(1, 1);
    wide.commit();
    wide.world.run(ofMillis(1500));
    wide.cloud.policies.put(2, 2);
    var answer = wide.await(new AwaitedChange(wide.commit(), 2).onReachable(), ofMillis(50));
    wide.until(answer::isDone);
    assertThat(answer.join().reached()).isTrue();
    assertThat(answer.join().switches()).hasSize(28);
  }

  @Test
  void aControllerThatIsShortOfTimeGivesASwitchUpJustAsSoon() {
    bed.machine(2).host().pause();
    var answer = bed.await(new AwaitedChange(bed.plug(1, 1, 2), 1).onReachable(), ofSeconds(10));
    long began = bed.world.nanoTime();
    while (!answer.isDone()) {
      bed.hosts.get("chassis-0").pause();
      bed.world.run(ofMillis(25));
      bed.hosts.get("chassis-0").resume();
      bed.world.run(ofMillis(5));
    }
    assertThat(answer.join().reached()).isTrue();
    assertThat(Duration.ofNanos(bed.world.nanoTime() - began))
        .isBetween(ofMillis(1200), ofMillis(1700));
  }

  @Test
  void theTimeInWhichControllersStoodStillIsHeldAgainstNoSwitch() {
    bed.machine(2).host().pause();
    var answer = bed.await(new AwaitedChange(bed.plug(1, 1, 2), 1).onReachable(), ofSeconds(10));
    bed.world.run(ofMillis(400));
    List.of("chassis-0", "chassis-1").forEach(name -> bed.hosts.get(name).pause());
    bed.world.run(ofSeconds(2));
    List.of("chassis-0", "chassis-1").forEach(name -> bed.hosts.get(name).resume());
    bed.world.run(ofMillis(500));
    bed.machine(2).host().resume();
    bed.until(answer::isDone);
    assertThat(answer.join().installed()).isTrue();
  }

  @Test
  void aReplicaWithoutItsTwinIsBelievedOnlyWhileAMajorityHearsNoOther() {
    var elsewhere = new AtomicReference<>(Optional.of(Set.of("chassis-0", "chassis-1")));
    bed.installs.absences.inquireBy(answer -> answer.accept(elsewhere.get()));
    bed.machine(2).kill();
    expectReachedBut(2, 2, ofMillis(200));
    bed.hosts.get("chassis-1").kill();
    assertThat(reachable(bed.plug(1, 1, 3), ofSeconds(5)).reached()).isFalse();
    elsewhere.set(Optional.empty());
    assertThat(reachable(bed.plug(1, 1, 4), ofSeconds(5)).reached()).isFalse();
    elsewhere.set(Optional.of(Set.of("chassis-0")));
    expectReachedBut(2, 5, ofMillis(300));
    bed.installs.absences.inquireBy(_ -> {});
    bed.world.run(ofSeconds(3));
    assertThat(reachable(bed.plug(1, 1, 6), ofSeconds(5)).reached()).isFalse();
  }

  @Test
  void aSwitchThatIsSlowOrRefusesIsWaitedFor() {
    bed.machine(2).host().delay(ofMillis(400));
    assertThat(reachable(bed.plug(1, 1, 2), ofSeconds(10)).installed()).isTrue();
    bed.machine(2).reject(_ -> true);
    assertThat(reachable(bed.plug(1, 1, 3), ofSeconds(10)).reached()).isFalse();
  }

  @Test
  void aSwitchForWhichNobodySpeaksIsNotKnownToBeAway() {
    bed.machine(2).kill();
    long group = bed.plug(1, 1, 2);
    assertThat(reachable(group, ofSeconds(1)).reached()).isTrue();
    bed.hosts.get("chassis-0").pause();
    bed.hosts.get("chassis-1").pause();
    bed.world.run(ofSeconds(2));
    assertThat(reachable(group, ofSeconds(5)).reached()).isFalse();
    killControllers();
    assertThat(reachable(bed.plug(1, 1, 3), ofSeconds(5)).reached()).isFalse();
  }

  @Test
  void whatWasInstalledStaysSoThoughItsTenantHasSinceComeToASwitchThatIsAway() {
    bed.machine(4).host().pause();
    long first = bed.plug(2, 4, 1);
    long installed = bed.plug(1, 1, 2);
    bed.install(installed, 1);
    long lacked = bed.plug(1, 4, 2);
    bed.world.run(ofSeconds(1));

    killControllers();
    assertThat(bed.waitFor(installed, 1, ZERO).installed()).isTrue();
    assertThat(bed.status().shortfalls().confirmedThrough(1)).isEqualTo(lacked);
    for (int round = 0; round < 40; round++) {
      restartControllers();
      assertThat(bed.waitFor(installed, 1, ZERO).installed()).isTrue();
      assertThat(bed.waitFor(lacked, 1, ZERO).installed()).isFalse();
      Shortfalls shortfalls = bed.status().shortfalls();
      assertThat(shortfalls.lacksFrom(4)).isEqualTo(first);
      bed.plug(3, 1, 3 + round);
      bed.world.run(ofMillis(100));
    }
    bed.machine(4).host().resume();
    bed.converge();
    assertThat(bed.status().shortfalls().recollection().isEmpty()).isTrue();
  }

  @Test
  void whatASwitchConfirmedBeforeItDiedStaysInstalledUntilItIsFoundEmpty() {
    bed.machine(4).kill();
    bed.plug(2, 4, 1);
    long installed = bed.plug(1, 1, 2);
    bed.install(installed, 1);
    bed.machine(2).kill();
    restartControllers();
    assertThat(bed.waitFor(installed, 1, ZERO).installed()).isTrue();

    bed.leaderAnswers = false;
    bed.machine(2).restart();
    bed.world.run(ofSeconds(2));
    assertThat(bed.waitFor(installed, 1, ZERO).installed()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"chassis-0", "chassis-1"})
  void aReplicaThatIsCutOffDoesNotShortenItsTwinsPatience(String cut) {
    bed.world.cut(cut, "machine-2");
    bed.world.run(ofSeconds(20));
    assertThat(bed.status().presence(2)).isEqualTo(Presence.REACHED);
    bed.machine(2).host().pause();
    bed.world.after(ofMillis(900), bed.machine(2).host()::resume);
    assertThat(reachable(bed.plug(1, 1, 2), ofSeconds(10)).installed()).isTrue();
    bed.machine(2).host().pause();
    expectReachedBut(2, 3, ofSeconds(2));
  }

  @Test
  void aStalledReplicaHasNoSayOnASwitchThatItHasNotHeardOf() {
    bed.world.cut("chassis-1", "logical-0");
    bed.world.cut("chassis-1", "logical-1");
    bed.cloud.register(bed.newMachine(), bed.group() + 1, 0);
    bed.commit();
    bed.install(bed.plug(1, 5, 1), 1);
    bed.world.run(ofSeconds(2));
    bed.machine(5).kill();
    expectReachedBut(5, 2, ofSeconds(1));
    assertThat(bed.status().presence(5)).isEqualTo(Presence.AWAY);
    assertThat(bed.status().lagging()).extracting(LaggingSwitch::key).containsExactly(5);
  }

  @Test
  void aSwitchThatOnlyANewTierMissesIsReached() {
    bed.world.cut("resized-0", "machine-2");
    bed.world.cut("resized-1", "machine-2");
    bed.startTier("resized", 2);
    bed.world.run(ofSeconds(20));
    assertThat(bed.status().presence(2)).isEqualTo(Presence.REACHED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200, 400, 600, 800})
  void anIdleSwitchThatHangsIsAwayInTimeForAFailover(int phaseMillis) {
    bed.world.run(ofMillis(phaseMillis));
    bed.machine(2).host().pause();
    bed.world.run(ofMillis(2400));
    assertThat(bed.status().presence(2)).isEqualTo(Presence.AWAY);
  }

  /** Nothing is closed or refused: the packets just go nowhere. */
  @ParameterizedTest
  @ValueSource(strings = {"", "chassis-0", "chassis-1"})
  void soIsOneWhoseMachineVanishes(String vanishesToo) {
    for (int phaseMillis = 0; phaseMillis < 1000; phaseMillis += 200) {
      bed.world.run(ofMillis(phaseMillis));
      bed.world.cut("chassis-0", "machine-2");
      bed.world.cut("chassis-1", "machine-2");
      Optional.ofNullable(bed.hosts.get(vanishesToo)).ifPresent(SimHost::pause);
      bed.world.run(ofMillis(2400));
      assertThat(bed.status().presence(2)).isEqualTo(Presence.AWAY);
      bed.world.heal();
      Optional.ofNullable(bed.hosts.get(vanishesToo)).ifPresent(SimHost::resume);
      bed.world.run(ofSeconds(15));
      assertThat(bed.status().presence(2)).isEqualTo(Presence.REACHED);
    }
  }

  /** Its machine takes the new connections, so no dial fails. */
  @Test
  void andOneThatRestartsAtOnceAndHangs() {
    bed.machine(2).restart();
    bed.world.run(ofMillis(20));
    bed.machine(2).host().pause();
    bed.world.run(ofMillis(2400));
    assertThat(bed.status().presence(2)).isEqualTo(Presence.AWAY);
  }

  @Test
  void aReplicaCountsTheSwitchesThatOnlyItsTwinReaches() {
    bed.world.cut("chassis-0", "machine-2");
    bed.world.cut("chassis-1", "machine-4");
    bed.machine(1).kill();
    bed.world.run(ofSeconds(20));
    assertThat(List.of(bed.missed("chassis-0"), bed.missed("chassis-1"))).containsExactly(1, 1);
    bed.world.heal();
    bed.until(() -> bed.missed("chassis-0") + bed.missed("chassis-1") == 0);
  }

  @Test
  void aStalledReplicaHasNoSayOnASwitchThatHasMoved() {
    bed.world.cut("chassis-1", "logical-0");
    bed.world.cut("chassis-1", "logical-1");
    var nowhere = new Endpoint("nowhere", 6653, false);
    bed.cloud.switches.put(2, new SwitchPut(2, "hv-2", nowhere, 2, 1, 0, false));
    bed.commit();
    bed.world.run(ofSeconds(20));
    assertThat(bed.status().presence(2)).isEqualTo(Presence.AWAY);
  }
}
