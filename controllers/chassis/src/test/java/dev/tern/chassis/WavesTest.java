package dev.tern.chassis;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.chassis.model.ModelSwitch;
import dev.tern.confirm.Installs;
import dev.tern.confirm.log.AppliedLog;
import dev.tern.confirm.log.AwaitedChange;
import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.tier.Pending;
import dev.tern.confirm.tier.Release;
import dev.tern.node.Endpoint;
import dev.tern.node.Loop;
import dev.tern.node.map.Rollout;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two tiers with different rules share the switches as a rollout says. Tenant 1 is on all. */
class WavesTest {
  private static final int SWITCHES = 12;
  private static final Set<Integer> FIRST = Set.of(2, 3);

  /** With no audits, a tier learns only from its monitor that it has lost an idle switch. */
  private final Bed bed = new Bed(4, SWITCHES, Map.of("chassis_audit_period_ms", 86_400_000L));

  private final Rollout begun = Rollout.begin(null, 0, Bed.RULES, Bed.NEXT_RULES);
  private final Rollout inFirstWave = Bed.wave(begun, FIRST);
  private final Rollout back = inFirstWave.stop("");

  @BeforeEach
  void plugIn() {
    bed.cloud.liveSwitches().forEach(key -> bed.cloud.ports.put(new Cloud.Slot(key, 1), 1));
    bed.commit();
    bed.converge();
    bed.world.run(ofSeconds(2));
  }

  private Set<Integer> onNewRules() {
    return bed.cloud.liveSwitches().stream()
        .filter(key -> bed.versionOf(key) > 0 && bed.machine(key).version().rules() != Bed.RULES)
        .collect(Collectors.toSet());
  }

  private void firstWave(int nodes) {
    bed.startNewerTierInWaves("new", nodes);
    bed.order(inFirstWave);
    bed.world.run(ofSeconds(3));
    assertThat(onNewRules()).isEqualTo(FIRST);
  }

  private void changeFor(int rounds) {
    for (int round = 0; round < rounds; round++) {
      bed.cloud.policies.put(1, round % 3 + 1);
      assertThat(bed.install(bed.commit(), 1)).isLessThan(ofMillis(300));
      bed.world.run(ofMillis(10));
    }
  }

  /** As its replicas load, meet and hand switches to each other. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 5, 8, 13, 21, 34, 55})
  void aNewTierNeverPassesForHoldingASwitchThatHasTheOldRules(int delayMillis) {
    bed.startNewerTierInWaves("new", 2);
    bed.hosts.get("new-1").pause();
    for (int step = 0; step < 2000; step++) {
      if (step == 10 * delayMillis) {
        bed.hosts.get("new-1").resume();
      }
      bed.order(inFirstWave);
      bed.world.run(ofMillis(1));
      Release newest = bed.<List<Release>>ask(bed.installs::releases).getLast();
      if (newest.rules() != Bed.RULES) {
        assertThat(bed.cloud.liveSwitches().stream().filter(newest::holds))
            .isSubsetOf(onNewRules());
      }
    }
  }

  @Test
  void aNewTierTakesNothingUntilItIsTold() {
    bed.startNewerTierInWaves("new", 2);
    changeFor(300);
    assertThat(onNewRules()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void changesAreInstalledOnBothKindsOfSwitchAndNoneLags(int nodes) {
    firstWave(nodes);
    changeFor(300);
    assertThat(onNewRules()).isEqualTo(FIRST);
    bed.converge();
    assertThat(bed.ask(bed.installs::settled).lagging()).isEmpty();

    List<Release> heard = bed.ask(bed.installs::releases);
    for (int key : bed.cloud.liveSwitches()) {
      assertThat(heard.getLast().holds(key)).isEqualTo(FIRST.contains(key));
      assertThat(heard.getFirst().holds(key)).isEqualTo(!FIRST.contains(key));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOldTierDoesNotVouchForAChangeThatAltersOnlyTheNewRules(boolean done) {
    firstWave(2);
    if (done) {
      bed.order(inFirstWave.done());
      bed.converge();
    }
    List.of("new-0", "new-1").forEach(node -> bed.hosts.get(node).pause());
    bed.cloud.novelty++;
    long group = bed.commit();
    assertThat(bed.waitFor(group, 1, ofSeconds(5)).installed()).isFalse();
    assertThat(bed.installs.installedThrough()).isLessThan(group);
    assertThat(bed.ask(bed.installs::settled))
        .matches(it -> it.group() < group || it.away().own(2));

    bed.hosts.get("chassis-0").kill();
    assertThat(bed.waitFor(group, 1, ofSeconds(1)).installed()).isFalse();
    bed.hosts.values().forEach(host -> host.resume());
    bed.install(group, 1);
    assertThat(FIRST).allMatch(key -> bed.versionOf(key) == group);
  }

  @Test
  void norForOneSwitchOfTheWaveThatHangs() {
    firstWave(2);
    bed.machine(2).host().pause();
    bed.cloud.novelty++;
    assertThat(bed.waitFor(bed.commit(), 1, ofSeconds(5)).switches())
        .extracting(LaggingSwitch::key)
        .containsExactly(2);
  }

  @Test
  void aTierThatIsAwayLeavesOnlyItsOwnSwitchesInDoubt() {
    firstWave(2);
    List.of("new-0", "new-1").forEach(node -> bed.hosts.get(node).kill());
    var change = new AwaitedChange(bed.plug(2, 5, 2), 2);
    bed.world.run(ofSeconds(4));
    Pending left = bed.ask(answer -> bed.installs.askButForAbsent(change, answer));
    assertThat(left.switches()).isEmpty();
    assertThat(bed.cloud.liveSwitches().stream().filter(left::undecided))
        .containsExactlyInAnyOrderElementsOf(FIRST);
  }

  @Test
  void aNewTierWithFewSwitchesDoesNotHideThatTheOldOneIsBehind() {
    firstWave(2);
    changeFor(1);
    bed.hosts.get("chassis-0").pause();
    bed.hosts.get("chassis-1").pause();
    long group = bed.plug(1, 2, 2);
    bed.world.run(ofMillis(500));
    assertThat(bed.versionOf(2)).isEqualTo(group);
    assertThat(bed.status().reporters()).isNotEmpty().allMatch(each -> each.written() < group);
  }

  @Test
  void idleSwitchesGoBackAtTheirGroupInOneBundleEach() {
    firstWave(2);
    int commits = bed.commits;
    bed.order(back);
    assertThat(bed.world.runUntil(() -> onNewRules().isEmpty(), ofMillis(500))).isTrue();
    bed.converge();
    assertThat(bed.commits - commits).isEqualTo(FIRST.size());
  }

  @Test
  void aTierThatHearsOfEachStepLateTakesNoSwitchBackMeanwhile() {
    bed.startNewerTierInWaves("new", 2);
    bed.order(begun);
    bed.world.run(ofSeconds(2));
    int commits = bed.commits;
    orderLate(inFirstWave, "chassis");
    assertThat(onNewRules()).isEqualTo(FIRST);
    orderLate(back, "new");
    assertThat(onNewRules()).isEmpty();
    assertThat(bed.commits - commits).isEqualTo(2 * FIRST.size());
  }

  private void orderLate(Rollout rollout, String layer) {
    List.of("-0", "-1").forEach(node -> bed.world.cutOneWay("input-0", layer + node));
    bed.order(rollout);
    bed.world.run(ofMillis(500));
    bed.world.heal();
    bed.world.run(ofSeconds(3));
  }

  @Test
  void busySwitchesGoBackAndForwardAgain() {
    firstWave(2);
    bed.order(back);
    changeFor(100);
    assertThat(onNewRules()).isEmpty();
    bed.order(Rollout.begin(back, 0, Bed.RULES, Bed.NEXT_RULES).done());
    changeFor(100);
    assertThat(onNewRules()).hasSize(SWITCHES);
  }

  @Test
  void theWayBackNeedsNothingOfTheNewTier() {
    firstWave(2);
    bed.hosts.get("new-0").kill();
    bed.hosts.get("new-1").kill();
    long group = bed.plug(1, 2, 2);
    bed.order(back);
    assertThat(bed.install(group, 1)).isLessThan(ofSeconds(1));
    assertThat(onNewRules()).isEmpty();
  }

  @Test
  void aSwitchThatRestartsIsFilledWithTheRulesOfItsWave() {
    firstWave(2);
    bed.hosts.get("chassis-0").pause();
    bed.hosts.get("chassis-1").pause();
    bed.machines.forEach(ModelSwitch::restart);
    bed.world.run(ofSeconds(5));
    assertThat(onNewRules()).isEqualTo(FIRST);
    bed.hosts.values().forEach(host -> host.resume());
    bed.converge();
    assertThat(onNewRules()).isEqualTo(FIRST);
  }

  /** The two tiers' last swaps fall differently with each delay. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 5, 8, 13, 21})
  void aTierThatMissedTheOrderToGoBackSoonStopsTakingSwitches(int delayMillis) {
    firstWave(2);
    bed.world.maxDelay(ofMillis(delayMillis).plusNanos(100_000));
    List.of("new-0", "new-1").forEach(node -> bed.world.cutOneWay("input-0", node));
    bed.order(back);
    bed.world.run(ofSeconds(3));
    int commits = bed.commits;
    bed.world.run(ofSeconds(5));
    assertThat(onNewRules()).isEmpty();
    assertThat(bed.commits).isEqualTo(commits);
  }

  @Test
  void aRefusalIsReportedAndIsForgottenWhenTheWaveGoesBack() {
    bed.machine(2).reject(rule -> rule.table() == Plan.NEXT_RELEASES_TABLE);
    bed.startNewerTierInWaves("new", 2);
    bed.order(inFirstWave);
    changeFor(200);
    assertThat(reasonOfNewTier(2)).startsWith(LaggingSwitch.REFUSED);
    bed.order(back);
    changeFor(100);
    assertThat(reasonOfNewTier(2)).isEqualTo(LaggingSwitch.OLDER_RULES);
    bed.converge();
  }

  private String reasonOfNewTier(int key) {
    return bed.<List<Release>>ask(bed.installs::releases).getLast().entries().get(key).reason();
  }

  /** The node says it once, when they link, which may be before anybody there asks. */
  @Test
  void anInputControllerKeepsTheRolloutThatAChassisNodePassesOn() {
    firstWave(2);
    bed.inputHost.kill();
    Loop loop = bed.world.host("input-0").newLoop("confirm");
    var restarted = new Installs(loop, () -> AppliedLog.NOTHING, _ -> {});
    bed.world.cutOneWay("input-0", "new-0");
    restarted.start(new Endpoint("input-0", 1002, false));
    bed.world.run(ofSeconds(10));
    bed.world.heal();
    bed.until(() -> restarted.releases.taken() != null);
    assertThat(restarted.releases.taken()).isEqualTo(inFirstWave);
  }
}
