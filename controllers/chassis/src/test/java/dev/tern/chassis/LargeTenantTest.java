package dev.tern.chassis;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.chassis.model.ModelSwitch;
import dev.tern.chassis.session.Version;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.MatchField;
import dev.tern.openflow.Rule;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Tenant 1 is large, and shares switch 2, which chassis-0 drives, with tenant 2. */
class LargeTenantTest {
  private static final Map<String, Long> NO_AUDITS = Map.of("chassis_audit_rules_per_second", 0L);

  private Bed bed;
  private ModelSwitch machine;

  private void start(int entries, Map<String, Long> tuning) {
    bed = new Bed(1, 2, tuning);
    machine = bed.machine(2);
    bed.cloud.setEntries(1, 0, entries, 1);
    bed.cloud.setEntries(2, 0, 10, 2);
    bed.plug(1, 2, 1);
    bed.plug(2, 2, 2);
    bed.converge();
    bed.world.run(ofSeconds(2));
  }

  @Test
  void itLeavesASwitchByAFewDeletionsInOneBundle() {
    start(3000, NO_AUDITS);
    int commits = bed.commits;
    int writes = bed.ruleWrites;
    bed.install(bed.unplug(2, 1), 1);
    assertThat(bed.commits - commits).isEqualTo(1);
    assertThat(bed.ruleWrites - writes).isLessThan(10);
    bed.converge();
  }

  @Test
  void masksStandForItsEarlierChangesInTheBundle() {
    start(3000, NO_AUDITS);
    holdUpBundles();
    int writes = bed.ruleWrites;
    bed.cloud.setEntries(1, 2000, 2000, 2);
    bed.commit();
    long group = bed.unplug(2, 1);
    bed.world.run(ofMillis(10));
    machine.host().resume();
    bed.install(group, 1);
    assertThat(bed.ruleWrites - writes).isLessThan(10);
    bed.converge();
  }

  @Test
  void noMaskTakesTheRulesOfATenantThatIsBackByTheEndOfTheBundle() {
    start(3000, NO_AUDITS);
    holdUpBundles();
    bed.unplug(2, 1);
    bed.cloud.setEntries(1, 50, 3000, 0);
    long group = bed.plug(1, 2, 1);
    bed.world.run(ofMillis(10));
    machine.host().resume();
    bed.install(group, 1);
    bed.converge();
  }

  @Test
  void aSwitchThatWasAwayLosesItByMaskToo() {
    start(3000, NO_AUDITS);
    holdUpBundles();
    bed.world.run(ofSeconds(10));
    int writes = bed.ruleWrites;
    bed.unplug(2, 1);
    bed.world.run(ofSeconds(20));
    machine.host().resume();
    bed.converge();
    assertThat(bed.ruleWrites - writes).isLessThan(10);
  }

  @Test
  void afterATakeoverItsTableIsReadInPortionsWithBundlesBetween() {
    start(33_000, NO_AUDITS);
    machine.afterCommit(_ -> {}); // Too slow at this size. The end is judged.
    machine.dumpsTake(ofMillis(200));
    int dumps = machine.fullDumps();
    bed.hosts.get("chassis-0").kill();
    for (int read = 1; read <= 4; read++) {
      int asked = dumps + read;
      bed.until(() -> machine.fullDumps() == asked);
      assertThat(read < 4 || !bed.status().lagging().isEmpty()).as("listed to the last").isTrue();
      long group = bed.plug(2, 2, 2 + read);
      bed.until(() -> bed.versionOf(2) == group);
      assertThat(machine.fullDumps()).isEqualTo(asked);
    }
    bed.until(() -> bed.status().lagging().isEmpty());
    assertThat(machine.fullDumps() - dumps).isEqualTo(4);
    assertThat(machine.longestDump()).isLessThan(9000);
    bed.converge();
  }

  @Test
  void aStallWhileItGrowsCostsNoReadingThoughItsBundlesOverflowTheMonitors() {
    start(2100, NO_AUDITS);
    machine.afterCommit(_ -> {}); // Too slow at this size. The end is judged.
    int dumps = machine.fullDumps();
    var served = new HashSet<Integer>();
    for (int change = 0; change < 70; change++) {
      bed.cloud.setEntries(1, 0, 1100, 2 + change);
      bed.commit();
      if (change == 1) {
        bed.world.cut("logical-0", "chassis-0");
        bed.world.cut("logical-1", "chassis-0");
      } else if (change == 6) {
        bed.world.heal();
      }
      bed.world.run(ofMillis(30));
      served.add(bed.served("chassis-1", false));
    }
    bed.world.run(ofSeconds(2));
    bed.converge();
    assertThat(served).contains(1);
    assertThat(bed.served("chassis-1", false)).isZero();
    assertThat(machine.fullDumps()).isEqualTo(dumps);
  }

  @Test
  void aMonitorThatOverflowedBeforeTheTwinsBeganSparesNoReading() {
    start(66_000, NO_AUDITS);
    bed.startTier("other", 1);
    bed.world.run(ofSeconds(2));
    bed.hosts.get("chassis-0").pause();
    bed.cloud.setEntries(1, 0, 2100, 2);
    long group = bed.commit();
    bed.until(() -> bed.versionOf(2) == group);
    bed.hosts.get("other-0").kill();
    int dumps = machine.fullDumps();
    bed.world.run(ofMillis(200));
    assertThat(bed.served("chassis-1", false)).isOne();
    bed.hosts.get("chassis-0").resume();
    bed.world.run(ofSeconds(3));
    assertThat(machine.fullDumps() - dumps).isGreaterThanOrEqualTo(8);
  }

  @Test
  void anEditThatNobodyHeardIsFoundInAnyPortion() {
    start(17_000, NO_AUDITS);
    EncodedRule entry = bed.plan().tenant(1).rules().getLast().on(2);
    List<Runnable> edits =
        List.of(
            () -> machine.deleteByHand(entry),
            () -> machine.addByHand(Rule.of(9, 9, Match.ANY).withCookie(-2).encode()),
            () -> machine.addByHand(Rule.of(9, 9, Match.ANY).withCookie(1).encode()),
            () -> machine.addByHand(Rule.of(Version.TABLE, 9, Match.ANY).encode()));
    for (Runnable edit : edits) {
      int commits = bed.commits;
      bed.hosts.get("chassis-0").kill();
      edit.run();
      bed.until(() -> bed.commits > commits); // The bed judges its table.
      assertThat(machine.saveByHand()).hasSize(machine.rules().size() + 1);
      bed.start("chassis-0");
      bed.world.run(ofSeconds(3));
    }
  }

  /** Drivers divide a node's rate of checks, so many of them stand in for many giant tables. */
  @Test
  void anEditThatNobodyHeardIsRepairedInTimeWithASmallShareOfTheChecks() {
    assertThat(repairAfterATakeover(2)).isLessThan(ofSeconds(2));
    assertThat(repairAfterATakeover(200)).isLessThan(ofSeconds(10));
  }

  private Duration repairAfterATakeover(long drivers) {
    start(33_000, Map.of("chassis_drivers", drivers));
    int commits = bed.commits;
    long began = bed.world.nanoTime();
    bed.hosts.get("chassis-0").kill();
    machine.addByHand(Rule.of(9, 9, Match.ANY).withCookie(-2).encode());
    bed.until(() -> bed.commits > commits); // The bed judges its table.
    return Duration.ofNanos(bed.world.nanoTime() - began);
  }

  @Test
  void aFillIsNotReadBackJustBecauseItDeletesAnotherReservation() {
    start(3000, NO_AUDITS);
    machine.restart();
    machine.addByHand(Rule.of(Version.TABLE, 1, Match.ANY.with(MatchField.XREG0, 7)).encode());
    bed.converge();
    assertThat(machine.longestDump()).isLessThan(10);
    assertThat(machine.saveByHand()).hasSize(machine.rules().size() + 1);
  }

  @Test
  void aLateDeletionIsNotTradedForAReadingOfAllThatItDeletes() {
    start(101_000, NO_AUDITS);
    int dumps = machine.fullDumps();
    holdUpBundles();
    bed.unplug(2, 1);
    bed.world.run(ofMillis(400));
    long group = bed.plug(2, 2, 4);
    bed.world.run(ofMillis(10));
    machine.host().resume();
    bed.install(group, 2);
    assertThat(machine.fullDumps()).isEqualTo(dumps);
  }

  private void holdUpBundles() {
    machine.host().pause();
    bed.plug(2, 2, 3);
    bed.world.run(ofMillis(10));
  }
}
