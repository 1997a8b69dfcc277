package dev.tern.chassis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.chassis.model.ModelSwitch;
import dev.tern.chassis.session.Version;
import dev.tern.confirm.log.AwaitedChange;
import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.report.SwitchRules;
import dev.tern.confirm.tier.Settled;
import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import dev.tern.node.Shards;
import dev.tern.openflow.Action;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.Rule;
import dev.tern.universal.ChassisRecord;
import dev.tern.universal.ChassisRecord.SwitchPut;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One switch's life, with both replicas well. Tenant 1 is on switches 1 and 2, tenant 2 on 4. */
class InstallTest {
  private static final EncodedRule STRAY = Rule.of(0, 9, Match.ANY, Action.output(1)).encode();

  private final Bed bed = new Bed(1, 4, Map.of());

  @BeforeEach
  void plugIn() {
    bed.plug(1, 1, 1);
    bed.plug(1, 2, 1);
    bed.plug(2, 4, 1);
    bed.converge();
    bed.world.run(ofSeconds(2));
  }

  @Test
  void onlyAffectedSwitchesAreWrittenAndOnlyWithTheDifference() {
    int commits = bed.commits;
    int writes = bed.ruleWrites;
    bed.install(bed.plug(1, 2, 2), 1);
    bed.world.run(ofSeconds(1));
    assertThat(bed.commits - commits).isEqualTo(2);
    assertThat(bed.ruleWrites - writes).as("two located rules and a local one").isEqualTo(3);
  }

  @Test
  void aSlowSwitchGetsItsGroupsMerged() {
    bed.machine(2).host().pause();
    for (int ofport = 2; ofport < 22; ofport++) {
      bed.plug(1, 1, ofport);
      bed.world.run(ofMillis(2));
    }
    int commits = bed.commits;
    bed.machine(2).host().resume();
    bed.install(bed.group(), 1);
    assertThat(bed.commits - commits).isLessThanOrEqualTo(3);
  }

  @Test
  void aWaitHangsOnlyOnADeadSwitchThatCarriesItsTenant() {
    bed.machine(2).kill();
    long affecting = bed.plug(1, 1, 2);
    bed.install(bed.plug(2, 4, 2), 2);
    assertThat(bed.waitFor(affecting, 1, ofSeconds(1)).switches())
        .extracting(LaggingSwitch::name)
        .containsExactly("hv-2");

    long leaving = bed.unplug(2, 1);
    bed.install(bed.plug(1, 1, 3), 1);
    assertThat(bed.waitFor(leaving, 1, ofSeconds(1)).installed()).isFalse();
    assertThat(bed.status().installed()).isEqualTo(affecting - 1);
    assertThat(bed.<Settled>ask(bed.installs::settled))
        .isEqualTo(new Settled(bed.group(), List.of(2), Map.of(2, affecting - 1), Shards.NONE));

    bed.machine(2).restart();
    bed.install(leaving, 1);
  }

  @Test
  void registeringASwitchDoesNotWaitForADeadOneInTheSameGroup() {
    ModelSwitch dead = bed.newMachine();
    dead.kill();
    bed.cloud.register(dead, bed.group() + 1, 0);
    int live = bed.cloud.register(bed.newMachine(), bed.group() + 1, 0);
    var answer =
        bed.await(new AwaitedChange(bed.commit(), new int[0], new int[] {live}), ofSeconds(5));
    bed.until(answer::isDone);
    assertThat(answer.join().installed()).isTrue();
  }

  @Test
  void aSwitchThatOutlastsTheHistoryGetsTheDifferenceFromADump() {
    bed.machine(2).host().pause();
    bed.plug(1, 1, 2);
    bed.world.run(ofSeconds(20));
    int writes = bed.ruleWrites;
    bed.machine(2).host().resume();
    bed.converge();
    assertThat(bed.ruleWrites - writes).isEqualTo(1);
  }

  @Test
  void aRestartedSwitchIsFilledOnlyOnceTheLeaderHasAnswered() {
    bed.leaderAnswers = false;
    bed.machine(1).restart();
    bed.world.run(ofSeconds(3));
    assertThat(bed.machine(1).rules()).isEmpty();
    assertThat(onlyLagging().reason()).contains("commit point");
    bed.leaderAnswers = true;
    bed.converge();
  }

  /** The logical node that is left is behind, as during a replay of the log. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatHasJustLoadedWritesNoGroupBelowTheCommitPoint(boolean loadsThePutBackGroup) {
    var saved = bed.machine(1).saveByHand();
    if (loadsThePutBackGroup) {
      bed.pinSnapshots();
    }
    bed.plug(7, 1, 71);
    bed.converge();
    bed.starve("logical-1");
    long held = bed.plug(7, 1, 72);
    bed.until(() -> bed.machine(1).version().group() == held);
    List.of("logical-0", "chassis-0", "chassis-1").forEach(name -> bed.hosts.get(name).kill());
    bed.machine(1).replaceByHand(saved);
    int commits = bed.commits;

    bed.start("chassis-0");
    bed.start("chassis-1");
    bed.until(() -> bed.ready("chassis-0"));
    bed.world.run(ofSeconds(8));

    assertThat(bed.commits).isEqualTo(commits);
  }

  /**
   * The logical node that is left has the group that is put back, or the next. The bed checks that
   * no bundle has an older group than the switch has held.
   */
  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "true,true"})
  void norWhileNoLeaderAnswers(boolean loadsThePutBackGroup, boolean leaderAnswers) {
    var saved = bed.machine(1).saveByHand();
    if (!loadsThePutBackGroup) {
      bed.plug(7, 1, 71);
      bed.converge();
    }
    bed.starve("logical-1");
    long held = bed.plug(7, 1, 72);
    bed.until(() -> bed.machine(1).version().group() == held);
    List.of("logical-0", "chassis-0", "chassis-1").forEach(name -> bed.hosts.get(name).kill());
    bed.machine(1).replaceByHand(saved);
    bed.machine(1).addByHand(STRAY);
    bed.leaderAnswers = leaderAnswers;
    int commits = bed.commits;

    bed.start("chassis-0");
    bed.start("chassis-1");
    bed.until(() -> bed.ready("chassis-0"));
    bed.world.run(ofSeconds(60));

    assertThat(bed.commits).isEqualTo(commits);
  }

  /** To the nodes, this looks just like the table that was put back. */
  @ParameterizedTest
  @CsvSource({"chassis-0 chassis-1,false", "chassis-0 chassis-1,true", "chassis-1,true"})
  void withoutALeaderNodesThatHaveJustLoadedReportAnEdit(String nodes, boolean editedFirst) {
    bed.leaderAnswers = false;
    List.of("chassis-0", "chassis-1").forEach(name -> bed.hosts.get(name).kill());
    Runnable edit = () -> bed.machine(1).addByHand(STRAY);
    if (editedFirst) {
      edit.run();
    }
    List.of(nodes.split(" ")).forEach(bed::start);
    bed.until(() -> bed.ready("chassis-1"));
    if (!editedFirst) {
      bed.world.run(ofSeconds(10));
      edit.run();
    }
    bed.world.run(ofSeconds(2));
    assertThat(onlyLagging().reason()).contains("edited", "commit point");

    bed.leaderAnswers = true;
    bed.converge();
  }

  @Test
  void withoutALeaderTheTwinOfANodeThatHasJustLoadedRepairs() {
    bed.leaderAnswers = false;
    bed.start("chassis-0");
    bed.until(() -> bed.ready("chassis-0"));
    bed.world.run(ofSeconds(10));
    bed.machine(1).addByHand(STRAY);
    bed.world.run(ofSeconds(2));
    assertThat(bed.machine(1).rules()).isEqualTo(bed.plan().rulesOn(1));
  }

  @Test
  void aStandbyThatIsBehindWritesNoOlderGroupOverATableThatWasPutBack() {
    var saved = bed.machine(1).saveByHand();
    bed.world.cut("chassis-1", "logical-0");
    bed.world.cut("chassis-0", "logical-1");
    bed.plug(7, 1, 71);
    bed.converge();
    bed.world.run(ofSeconds(5));
    bed.starve("logical-1");
    long held = bed.plug(7, 1, 72);
    bed.until(() -> bed.machine(1).version().group() == held);
    List.of("logical-0", "chassis-0").forEach(name -> bed.hosts.get(name).kill());
    bed.machine(1).replaceByHand(saved);
    bed.world.run(ofSeconds(10));
  }

  /** The table is put back to just where the standby is, and its next group is not the last. */
  private void putBackToTheStandbysGroup(boolean twinReports) {
    bed.world.cut("chassis-1", "logical-0");
    bed.world.cut("chassis-0", "logical-1");
    bed.plug(7, 1, 71);
    bed.converge();
    bed.world.run(ofSeconds(5));
    var saved = bed.machine(1).saveByHand();
    bed.hosts.get("logical-1").pause();
    if (!twinReports) {
      bed.world.cutOneWay("chassis-0", "chassis-1");
    }
    bed.plug(7, 1, 72);
    bed.starve("logical-1");
    long held = bed.plug(7, 1, 73);
    bed.until(() -> bed.machine(1).version().group() == held);
    bed.world.run(ofMillis(20));
    List.of("logical-0", "chassis-0").forEach(name -> bed.hosts.get(name).kill());
    bed.machine(1).replaceByHand(saved);
    bed.hosts.get("logical-1").resume();
  }

  @Test
  void norOneThatIsOlderThanItsTwinHasReported() {
    putBackToTheStandbysGroup(true);
    bed.world.run(ofSeconds(10));
  }

  @Test
  @KnownBug("standby-writes-over-a-put-back-table")
  void norOneThatIsOlderThanItsTwinHadYetToReport() {
    putBackToTheStandbysGroup(false);
    KnownBugs.demand(() -> bed.world.run(ofSeconds(10)));
  }

  @Test
  void aStandbyThatWakesAloneConfirmsNothingOnATableThatWasEditedMeanwhile() {
    bed.plug(7, 1, 71);
    bed.converge();
    bed.world.run(ofSeconds(5));
    bed.hosts.get("chassis-0").pause();
    bed.world.run(ofMillis(50));
    bed.hosts.get("chassis-1").kill();
    bed.editedByHand = true;
    bed.machine(1).addByHand(STRAY);
    bed.machine(1).dumpsTake(ofMillis(200));
    long group = bed.plug(7, 1, 72);
    bed.world.run(ofSeconds(3));
    bed.hosts.get("chassis-0").resume();
    bed.install(group, 7);
    assertThat(bed.machine(1).rules()).isEqualTo(bed.plan().rulesOn(1));
  }

  @Test
  void aRefusedBundleLeavesTheTableAndIsRetriedWithBackoff() {
    var before = bed.machine(1).rules();
    int[] attempts = {0};
    bed.machine(1).reject(rule -> rule.table() == 1 && ++attempts[0] > 0);
    bed.plug(1, 1, 2);
    bed.world.run(ofSeconds(10));
    assertThat(bed.machine(1).rules()).isEqualTo(before);
    assertThat(onlyLagging().reason()).startsWith("refused a bundle: bad action");
    assertThat(attempts[0]).isBetween(5, 10);
    bed.machine(1).reject(_ -> false);
    bed.converge();
  }

  @Test
  void theAuditRepairsEditsByHand() {
    bed.machine(1).addByHand(STRAY);
    bed.machine(2).deleteByHand(bed.plan().rulesOn(2).iterator().next());
    bed.machine(3).deleteByHand(bed.machine(3).version().rule());
    int writes = bed.ruleWrites;
    var log = new ByteArrayOutputStream();
    PrintStream stderr = System.err;
    System.setErr(new PrintStream(log, true, UTF_8));
    try {
      bed.world.run(ofSeconds(15));
    } finally {
      System.setErr(stderr);
    }
    bed.converge();
    assertThat(bed.ruleWrites - writes).isEqualTo(2);
    assertThat(log.toString(UTF_8))
        .contains(
            "an audit repaired switch %s: 1 deleted and 0 written, such as %s"
                .formatted(bed.cloud.switches.get(1).name(), STRAY),
            "an audit repaired switch %s: 0 deleted and 1 written"
                .formatted(bed.cloud.switches.get(2).name()));
    assertThat(bed.machine(3).version()).isNotNull();
  }

  @Test
  void aSwitchWithAnotherDatapathIdIsNotWritten() {
    ModelSwitch machine = bed.newMachine();
    bed.cloud.switches.put(9, new SwitchPut(9, "typo", machine.address(), 0xbad, 9, 0, false));
    bed.commit();
    bed.world.run(ofSeconds(2));
    assertThat(machine.version()).isNull();
    assertThat(onlyLagging().reason()).contains("is 0000000000000005, not 0000000000000bad");
  }

  @Test
  void anotherClustersSwitchIsLeftAloneUntilThatClusterIsAdopted() {
    ModelSwitch machine = bed.newMachine();
    machine.addByHand(STRAY);
    machine.addByHand(new Version(0xf0, ChassisRecord.RULES_VERSION, 900, 7, 1).rule());
    int key = bed.cloud.register(machine, bed.group() + 1, 0xf1);
    bed.commit();
    bed.world.run(ofSeconds(15));
    assertThat(machine.rules()).containsExactly(STRAY);
    assertThat(onlyLagging().foreignCluster()).isEqualTo(0xf0);
    assertThat(bed.status().installed()).isLessThan(bed.group());

    bed.cloud.adopt(key, 0xf0);
    bed.commit();
    bed.converge();
    assertThat(machine.version().cluster()).isEqualTo(Bed.CLUSTER);
  }

  @Test
  void aDeletedSwitchIsEmptiedKeepsAVersionAndCanBeRegisteredAgain() {
    ModelSwitch machine = bed.machine(1);
    bed.cloud.delete(1);
    long deleted = bed.commit();
    bed.converge();
    assertThat(machine.rules()).isEmpty();
    assertThat(machine.version().group()).isEqualTo(deleted);

    int key = bed.cloud.register(machine, deleted + 1, 0);
    bed.plug(2, key, 1);
    bed.converge();
    assertThat(machine.version().created()).isEqualTo(deleted + 1);
  }

  @Test
  void aDeletedSwitchThatIsDeadDoesNotHoldBackTheStatus() {
    bed.machine(1).kill();
    bed.cloud.delete(1);
    assertThat(bed.waitFor(bed.commit(), 1, ofSeconds(1)).installed()).isFalse();
    assertThat(bed.status().installed()).isEqualTo(bed.group());
    assertThat(onlyLagging().reason()).startsWith("deleted, but not connected");
  }

  @Test
  void theRulesOfASwitchCanBeAskedFor() {
    Optional<SwitchRules> found = bed.ask(answer -> bed.installs.rules(2, bed.group(), answer));
    assertThat(found.orElseThrow().rules())
        .containsExactlyInAnyOrderElementsOf(
            bed.plan().rulesOn(2).stream().map(EncodedRule::toString).toList());
    assertThat(bed.<Optional<SwitchRules>>ask(answer -> bed.installs.rules(77, 0, answer)))
        .isEmpty();
  }

  private LaggingSwitch onlyLagging() {
    var lagging = bed.status().lagging();
    assertThat(lagging).hasSize(1);
    return lagging.getFirst();
  }
}
