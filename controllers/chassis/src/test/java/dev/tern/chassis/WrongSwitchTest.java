package dev.tern.chassis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.chassis.model.ModelSwitch;
import dev.tern.chassis.session.Version;
import dev.tern.confirm.log.AwaitedChange;
import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.openflow.Action;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.Rule;
import dev.tern.universal.InterfaceMap;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Edits by hand to switch 2, which chassis-0 drives. There are no routine audits to find them. */
class WrongSwitchTest {
  private static final EncodedRule STRAY = Rule.of(0, 9, Match.ANY, Action.output(1)).encode();

  enum Edit {
    FLUSH(test -> test.machine.replaceByHand(List.of())),
    RESTORE(test -> test.machine.replaceByHand(test.saved)),
    RESTORE_ON_TOP(test -> test.saved.forEach(test.machine::addByHand)),
    ADD(test -> test.machine.addByHand(STRAY)),
    ADD_BESIDE_THE_VERSION(
        test -> test.machine.addByHand(Rule.of(Version.TABLE, 0, Match.ANY).encode())),
    DELETE(test -> test.machine.deleteByHand(test.anyRule().encode())),
    MODIFY(test -> test.machine.addByHand(test.anyRule().withCookie(7).encode()));

    @SuppressWarnings("ImmutableEnumChecker")
    final Consumer<WrongSwitchTest> make;

    Edit(Consumer<WrongSwitchTest> make) {
      this.make = make;
    }
  }

  private Bed bed;
  private ModelSwitch machine;
  private List<EncodedRule> saved;

  @BeforeEach
  void plugIn() {
    bed = new Bed(3, 4, Map.of("chassis_audit_rules_per_second", 0L));
    machine = bed.machine(2);
    bed.plug(1, 2, 1);
    bed.plug(2, 4, 1);
    bed.converge();
    saved = machine.saveByHand();
    bed.plug(1, 2, 2);
    bed.converge();
    bed.world.run(ofSeconds(2));
  }

  private Rule anyRule() {
    return bed.plan().rulesOn(2).iterator().next().decode().orElseThrow();
  }

  private boolean right() {
    return machine.rules().equals(bed.plan().rulesOn(2))
        && machine.saveByHand().size() == machine.rules().size() + 1;
  }

  private void expectRepair(Edit edit, Duration within) {
    edit.make.accept(this);
    assertThat(right()).isFalse();
    assertThat(bed.world.runUntil(this::right, within)).isTrue();
    bed.converge();
  }

  @ParameterizedTest
  @EnumSource
  void anEditIsRepairedAtOnce(Edit edit) {
    expectRepair(edit, ofMillis(30));
  }

  @ParameterizedTest
  @EnumSource
  void anEditThatOnlyAPausedPrimaryHearsIsRepairedByTheStandby(Edit edit) {
    bed.hosts.get("chassis-0").pause();
    expectRepair(edit, ofMillis(200));
  }

  @ParameterizedTest
  @EnumSource
  void aMonitorThatWasStoppedInAPauseDoesNotDeafenTheNext(Edit edit) {
    bed.hosts.get("chassis-0").pause();
    bed.world.run(ofSeconds(1));
    machine.pauseMonitors();
    bed.start("chassis-0");
    bed.world.run(ofSeconds(3));
    assertThat(bed.served("chassis-1", false)).isZero();
    bed.hosts.get("chassis-0").kill();
    bed.world.run(ofSeconds(2));
    expectRepair(edit, ofMillis(30));
  }

  @ParameterizedTest
  @EnumSource(names = {"RESTORE_ON_TOP", "ADD_BESIDE_THE_VERSION"})
  void anEditAsTheSwitchChangesHandsHoldsUpNoChange(Edit edit) {
    bed.hosts.get("chassis-0").pause();
    edit.make.accept(this);
    assertThat(bed.install(bed.plug(1, 2, 3), 1)).isLessThan(ofMillis(200));
    assertThat(right()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, Version.TABLE})
  void aRuleThatNoDumpCanSpellGoesWithItsTable(int table) {
    machine.afterCommit(_ -> {}); // The first repair leaves it.
    machine.addMisspelledByHand(Rule.of(table, 9, Match.ANY).encode());
    assertThat(bed.world.runUntil(this::right, ofMillis(30))).isTrue();
    bed.converge();
  }

  /** The other replica is behind, and puts back a rule that a newer change removes. */
  @Test
  void aRepairThatCrossesAnotherReplicasIsCheckedAgain() {
    var before = bed.plan().rulesOn(2);
    machine.afterCommit(_ -> {});
    machine.reject(_ -> true);
    bed.unplug(2, 2);
    EncodedRule obsolete =
        before.stream()
            .filter(rule -> !bed.plan().rulesOn(2).contains(rule))
            .findFirst()
            .orElseThrow();
    machine.deleteByHand(obsolete);
    bed.world.run(ofSeconds(1));
    machine.reject(
        _ -> {
          machine.reject(_ -> false);
          machine.addInASwap(obsolete);
          return false;
        });
    bed.converge();
  }

  @Test
  void anEditThatTheDeadPrimaryHadFoundIsNotForgotten() {
    machine.reject(rule -> rule.table() != Version.TABLE);
    Edit.DELETE.make.accept(this);
    bed.world.run(ofMillis(100));
    bed.hosts.get("chassis-0").kill();
    machine.reject(_ -> false);
    assertThat(bed.world.runUntil(this::right, ofMillis(30))).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void anEditOfAnIdleSwitchThatThePrimaryCannotHearIsRepairedByTheStandby(Edit edit) {
    bed.world.cut("chassis-0", "machine-2");
    expectRepair(edit, ofSeconds(2));
  }

  @ParameterizedTest
  @EnumSource
  void anEditWithNoControllerIsRepairedBeforeAnyChangeIsCalledInstalled(Edit edit) {
    bed.hosts.get("chassis-0").kill();
    bed.hosts.get("chassis-1").kill();
    edit.make.accept(this);
    long group = bed.plug(1, 2, 3);
    bed.start("chassis-0");
    bed.start("chassis-1");
    bed.install(group, 1);
    assertThat(right()).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"ADD", "DELETE", "MODIFY"})
  void norIsAChangeThatComesAfterTheRestartCalledInstalledBeforeTheRepair(Edit edit) {
    for (boolean twinsMeet : List.of(true, false)) {
      bed = new Bed(3, 20, Map.of("chassis_audit_rules_per_second", 0L, "chassis_resyncs", 1L));
      machine = bed.machine(20);
      bed.plug(1, 20, 1);
      bed.converge();
      bed.editedByHand = true;
      bed.machines.forEach(each -> each.dumpsTake(ofMillis(200)));
      machine.host().delay(ofMillis(5)); // So its table is the last in line.
      bed.hosts.get("chassis-0").kill();
      bed.hosts.get("chassis-1").kill();
      edit.make.accept(this);
      bed.world.cut("chassis-0", twinsMeet ? "nobody" : "chassis-1");
      bed.start("chassis-0");
      bed.start("chassis-1");
      bed.until(() -> bed.ready("chassis-0") && bed.ready("chassis-1"));
      var rightWhenInstalled = new ArrayList<Boolean>();
      for (int port = 3; port < 43; port++) {
        var _ =
            bed.await(new AwaitedChange(bed.plug(2, 20, port), 2), ofSeconds(10))
                .thenAccept(it -> rightWhenInstalled.add(it.installed() && bed.holdsPrefix(20)));
        bed.world.run(ofMillis(20));
      }
      bed.converge();
      assertThat(rightWhenInstalled).hasSize(40).containsOnly(true);
    }
  }

  @Test
  void aVersionAheadOfAColdReplicaIsNoProofThatAnybodyWatches() {
    bed.hosts.get("chassis-1").kill();
    bed.hosts.get("chassis-0").kill();
    bed.world.cut("chassis-0", "machine-2");
    bed.start("chassis-0");
    bed.world.run(ofMillis(500));
    bed.hosts.get("chassis-0").pause();
    bed.world.cut("logical-0", "chassis-0");
    bed.world.cut("logical-1", "chassis-0");
    bed.start("chassis-1");
    long group = bed.plug(1, 2, 3);
    bed.until(() -> bed.versionOf(2) == group);
    bed.hosts.get("chassis-1").kill();
    Edit.DELETE.make.accept(this);
    bed.world.heal();
    bed.world.cut("logical-0", "chassis-0");
    bed.world.cut("logical-1", "chassis-0");
    bed.hosts.get("chassis-0").resume();
    bed.world.run(ofSeconds(2));
    bed.world.heal();
    bed.install(group, 1);
    assertThat(right()).isTrue();
  }

  @Test
  void anEditWhileBothReplicasAreCutOffIsFoundWhenEitherReturns() {
    for (int millis = 1500; millis < 6000; millis += 500) {
      for (String stays : List.of("chassis-0", "chassis-1", "nobody")) {
        for (boolean busy : List.of(true, false)) {
          plugIn();
          machine.afterCommit(_ -> {}); // A bundle sent before the edit arrives after it.
          for (int key = 1; key <= 4; key++) {
            bed.world.cut("chassis-0", "machine-" + key);
            bed.world.cut("chassis-1", "machine-" + key);
          }
          if (busy) {
            bed.plug(1, 2, 3);
          }
          bed.world.run(ofMillis(millis - 500));
          Edit.ADD.make.accept(this);
          bed.world.run(ofMillis(busy ? 500 : 2000));
          bed.world.heal();
          bed.world.cut(stays, "machine-2");
          assertThat(bed.world.runUntil(this::right, ofSeconds(2)))
              .as("%d ms, busy %s, %s stays cut off", millis, busy, stays)
              .isTrue();
        }
      }
    }
  }

  /** No bundle comes first, whose swap would fail on some of these. */
  @ParameterizedTest
  @EnumSource
  void anEditOfAnIdleSwitchThatNoReplicaCouldReachIsRepaired(Edit edit) {
    bed.world.cut("chassis-0", "machine-2");
    bed.world.cut("chassis-1", "machine-2");
    bed.world.run(ofSeconds(10));
    edit.make.accept(this);
    bed.world.run(ofSeconds(10));
    bed.world.heal();
    assertThat(bed.world.runUntil(this::right, ofSeconds(5))).isTrue();
  }

  /** The cut is short enough for the connections to survive it. */
  @Test
  void aStandbyThatWasCutOffTooReadsTheTableBeforeItWrites() {
    bed.world.cut("chassis-0", "machine-2");
    bed.world.cut("chassis-1", "machine-2");
    long group = bed.plug(1, 2, 3);
    bed.world.run(ofSeconds(1));
    Edit.ADD.make.accept(this);
    bed.world.run(ofSeconds(3));
    bed.world.heal();
    bed.world.cut("chassis-0", "machine-2");
    bed.install(group, 1);
    assertThat(right()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"FLUSH", "RESTART"})
  void anEmptySwitchIsReportedForAsLongAsThereIsNoLeader(String how) {
    long group = bed.group();
    bed.leaderAnswers = false;
    for (int round = 0; round < 2; round++) {
      if (how.equals("FLUSH")) {
        Edit.FLUSH.make.accept(this);
      } else {
        machine.restart();
      }
      bed.world.run(ofMillis(100));
      for (int look = 0; look < 400; look++) {
        assertThat(bed.status().lagging())
            .as("look %d", look)
            .extracting(LaggingSwitch::name)
            .contains("hv-2");
        if (how.equals("FLUSH")) {
          assertThat(bed.waitFor(group, 1, Duration.ZERO).installed())
              .as("look %d", look)
              .isFalse();
        }
        bed.world.run(ofMillis(7));
      }
      bed.hosts.get("chassis-0").pause();
      bed.world.run(ofMillis(500));
      bed.hosts.get("chassis-0").resume();
      bed.world.run(ofMillis(100));
    }
    bed.leaderAnswers = true;
    bed.converge();
  }

  @Test
  void aSwitchThatCannotBeRepairedHoldsBackWhatItOnceConfirmed() {
    long group = bed.group();
    machine.reject(rule -> rule.table() != Version.TABLE);
    Edit.DELETE.make.accept(this);
    bed.world.run(ofMillis(100));
    assertThat(bed.waitFor(group, 1, ofSeconds(1)).switches())
        .extracting(LaggingSwitch::name)
        .containsExactly("hv-2");
    assertThat(bed.status().lagging()).extracting(LaggingSwitch::name).containsExactly("hv-2");
    bed.install(bed.plug(2, 4, 2), 2);
    machine.reject(_ -> false);
    bed.install(group, 1);
    assertThat(right()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butNothingOfATenantThatCameLater(boolean dies) {
    long ofItsOwn = bed.group();
    long earlier = bed.plug(2, 4, 2);
    bed.install(earlier, 2);
    machine.reject(rule -> rule.table() != Version.TABLE);
    Edit.DELETE.make.accept(this);
    bed.world.run(ofMillis(100));
    if (dies) {
      machine.kill();
    }
    for (int visit = 0; visit < 2; visit++) {
      long coming = bed.plug(2, 2, 3);
      expectInstalledThroughout(earlier, 2);
      assertThat(bed.waitFor(coming, 2, Duration.ZERO).installed()).isFalse();
      assertThat(bed.waitFor(ofItsOwn, 1, Duration.ZERO).installed()).isFalse();
      bed.unplug(2, 3);
      expectInstalledThroughout(earlier, 2);
    }
    bed.plug(2, 2, 3);
    bed.world.run(ofSeconds(1));
    bed.hosts.get("chassis-0").kill();
    expectInstalledThroughout(earlier, 2);
    assertThat(bed.waitFor(ofItsOwn, 1, Duration.ZERO).installed()).isFalse();
  }

  private void expectInstalledThroughout(long group, int tenant) {
    for (int millis = 0; millis < 2000; millis += 5) {
      assertThat(bed.waitFor(group, tenant, Duration.ZERO).installed())
          .as("after %d ms", millis)
          .isTrue();
      bed.world.run(ofMillis(5));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTenantThatAnOldTableHadIsNoNewcomer(boolean confirmsItsReturn) {
    long earlier = bed.plug(2, 2, 3);
    bed.converge();
    saved = machine.saveByHand();
    bed.unplug(2, 3);
    bed.converge();
    if (confirmsItsReturn) {
      bed.install(bed.plug(2, 2, 4), 2);
    }
    machine.reject(rule -> rule.table() != Version.TABLE);
    (confirmsItsReturn ? Edit.FLUSH : Edit.RESTORE).make.accept(this);
    Edit.DELETE.make.accept(this); // So that no repair is without an addition.
    bed.world.run(ofMillis(100));
    bed.plug(2, 2, 5);
    bed.world.run(ofSeconds(1));
    assertThat(bed.waitFor(earlier, 2, Duration.ZERO).installed()).isFalse();
  }

  @Test
  void twinsThatTradeASwitchReadItOnceForEachGapAndFindEveryEdit() {
    bed.install(bed.plug(1, 2, 9), 1);
    bed.world.run(ofMillis(100));
    int dumps = machine.fullDumps();
    for (int round = 0; round < 3; round++) {
      bed.hosts.get("chassis-0").pause();
      bed.install(bed.plug(1, 2, 3 + round), 1);
      bed.world.run(ofMillis(200));
      bed.hosts.get("chassis-0").resume();
      bed.world.run(ofSeconds(3));
      assertThat(bed.served("chassis-1", false)).isZero();
    }
    assertThat(machine.fullDumps()).isEqualTo(dumps + 3);
    for (int wait : new int[] {0, 11}) {
      bed.world.run(ofSeconds(wait));
      bed.install(bed.plug(1, 2, 10 + wait), 1);
      bed.hosts.get("chassis-0").pause();
      expectRepair(Edit.MODIFY, ofMillis(200));
      expectRepair(Edit.FLUSH, ofMillis(30));
      bed.hosts.get("chassis-0").resume();
      bed.world.run(ofSeconds(3));
    }
  }

  @Test
  void inheritedTablesAreReadAtABoundedRateAndListedUntilThenWhileInstallsConfirm() {
    bed = new Bed(3, 600, Map.of("chassis_audit_rules_per_second", 0L));
    bed.cloud.liveSwitches().forEach(key -> bed.cloud.ports.put(new Cloud.Slot(key, 1), 1));
    bed.cloud.policies.put(1, 1000);
    bed.plug(2, 598, 2);
    bed.converge();
    bed.world.run(ofSeconds(2));
    int before = bed.machines.stream().mapToInt(ModelSwitch::fullDumps).sum();
    bed.hosts.get("chassis-0").kill();
    bed.world.run(ofMillis(1200));
    int read = bed.machines.stream().mapToInt(ModelSwitch::fullDumps).sum() - before;
    assertThat(read).isBetween(100, 250);
    assertThat(bed.status().lagging())
        .hasSizeGreaterThanOrEqualTo(300 - read)
        .allMatch(entry -> entry.reason().equals("its table is being checked"));
    assertThat(bed.install(bed.plug(2, 598, 3), 2)).isLessThan(ofMillis(15));
    bed.converge();
    assertThat(bed.machines.stream().mapToInt(ModelSwitch::fullDumps).sum())
        .isEqualTo(before + 300);
  }

  /** The standby has so much to read that it is still at it when it loses the switches again. */
  @ParameterizedTest
  @ValueSource(strings = {"HANDS_BACK", "DIES"})
  void anEditedTableThatWaitsForItsCheckStaysListedWhenItChangesHandsAgain(String standby) {
    bed = new Bed(3, 300, Map.of("chassis_audit_rules_per_second", 0L));
    List<Integer> keys = bed.cloud.liveSwitches().stream().filter(key -> key % 2 == 0).toList();
    keys.forEach(key -> bed.cloud.ports.put(new Cloud.Slot(key, 1), 1));
    bed.cloud.policies.put(1, 5000);
    bed.commit();
    bed.converge();
    bed.world.run(ofSeconds(2));
    bed.hosts.get("chassis-0").pause();
    keys.forEach(key -> bed.machine(key).addByHand(STRAY));
    bed.world.run(ofMillis(1500));
    if (standby.equals("HANDS_BACK")) {
      bed.hosts.get("chassis-0").resume();
    } else {
      bed.start("chassis-0");
    }
    for (int millis = 0; millis < 2500; millis += 50) {
      if (millis == 500 && standby.equals("DIES")) {
        bed.hosts.get("chassis-1").kill();
      }
      var listed = bed.status().laggingByKey();
      assertThat(keys)
          .filteredOn(key -> !listed.containsKey((int) key))
          .as("after %d ms", millis)
          .noneMatch(key -> bed.machine(key).holds(STRAY));
      bed.world.run(ofMillis(50));
    }
    assertThat(bed.served("chassis-0", true)).isEqualTo(keys.size());
  }

  @Test
  void theBundlesOfASecondTierAreNotTakenForEdits() {
    bed.startTier("resized", 3);
    bed.world.run(ofSeconds(2));
    int dumps = machine.fullDumps();
    for (int ofport = 3; ofport < 30; ofport++) {
      bed.install(bed.plug(1, 2, ofport), 1);
    }
    assertThat(machine.fullDumps()).isEqualTo(dumps);
  }

  @ParameterizedTest
  @EnumSource(names = {"FLUSH", "ADD"})
  void anEditIsLoggedAsRepairedThoughAChangeWasOnItsWay(Edit edit) {
    PrintStream original = System.err;
    var log = new ByteArrayOutputStream();
    System.setErr(new PrintStream(log, true, UTF_8));
    try {
      machine.afterCommit(_ -> {});
      machine.reject(rule -> rule.table() != Version.TABLE);
      bed.plug(1, 2, 3);
      bed.world.run(ofMillis(500));
      edit.make.accept(this);
      machine.reject(_ -> false);
      bed.converge();
    } finally {
      System.setErr(original);
    }
    assertThat(log.toString(UTF_8)).contains("repaired switch hv-2");
  }

  /** A driver that cannot ask for the commit point leaves the fill to its twin, and watches. */
  @Test
  void aTwinsFirstFillRaisesNoAlarmButAnEditDoes() {
    PrintStream original = System.err;
    var log = new ByteArrayOutputStream();
    System.setErr(new PrintStream(log, true, UTF_8));
    try {
      bed.world.cut("chassis-0", "input-0");
      for (int added = 0; added < 4; added++) {
        bed.cloud.register(bed.newMachine(), bed.group() + 1, 0);
      }
      bed.commit();
      bed.converge();
      bed.world.heal();
      bed.world.run(ofSeconds(15));
      assertThat(log.toString(UTF_8)).doesNotContain("something else");
      expectRepair(Edit.ADD, ofMillis(30));
      assertThat(log.toString(UTF_8)).contains("something else has written to switch hv-2");
    } finally {
      System.setErr(original);
    }
  }

  private void restartWithSealedRules() {
    machine.restart();
    machine.replaceByHand(saved);
    machine.addByHand(InterfaceMap.SEAL);
  }

  @Test
  void aReplicaThatIsBehindLeavesSavedRulesSealed() {
    saved = machine.saveByHand();
    List.of("logical-0", "logical-1").forEach(it -> bed.world.cut("chassis-1", it));
    long revocation = bed.unplug(2, 2);
    bed.install(revocation, 1);
    bed.hosts.get("chassis-0").kill();
    restartWithSealedRules();
    bed.world.run(ofSeconds(10));
    assertThat(machine.holds(InterfaceMap.SEAL)).isTrue();
    assertThat(bed.waitFor(revocation, 1, Duration.ZERO).installed()).isFalse();
    bed.world.heal();
    bed.converge();
  }

  @Test
  void aDriverThatHearsNoLeaderLeavesTheSealToItsTwin() {
    bed.world.cut("chassis-0", "input-0");
    restartWithSealedRules();
    bed.world.run(ofSeconds(2));
    assertThat(right()).isTrue();
    bed.install(bed.plug(1, 2, 3), 1);
    bed.world.heal();
    bed.converge();
  }
}
