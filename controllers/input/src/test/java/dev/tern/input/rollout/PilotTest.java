package dev.tern.input.rollout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.config.field.Refusal;
import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.report.LaggingSwitch.Condition;
import dev.tern.confirm.report.LaggingSwitch.Contact;
import dev.tern.confirm.tier.Release;
import dev.tern.input.http.ApiException;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.Switch;
import dev.tern.node.map.Rollout;
import dev.tern.node.map.Rollout.Phase;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Sixty switches, twenty in each of three zones, between tiers that do at once as they are told.
 */
class PilotTest {
  private static final long SECOND = 1_000_000_000L;
  private static final int SETTLE = 10;
  private static final int OLD = Rollout.FIRST_RULES;
  private static final int NEW = OLD + 1;

  private final List<Switch> switches = new ArrayList<>();
  private final List<ExternalNetwork> networks = new ArrayList<>();
  private final Map<Integer, Integer> held = new HashMap<>();
  private final Set<Integer> running = new TreeSet<>(Set.of(OLD, NEW));
  private final Set<Integer> refusing = new HashSet<>();
  private final Set<Integer> stuck = new HashSet<>();
  private final Set<Integer> away = new HashSet<>();
  private final Set<Integer> dark = new HashSet<>();
  private final Map<Integer, String> troubles = new HashMap<>();
  private final List<Set<Integer>> waves = new ArrayList<>();

  /** The releases that only this member does not hear. */
  private final Set<Integer> missed = new HashSet<>();

  /** The switches that only the new tier has lost. */
  private final Set<Integer> stranded = new HashSet<>();

  private boolean othersAnswer = true;

  /** Only the pilot has changes saved. */
  private long group;

  /** The last group that the new tier hears of. */
  private long deafAfter = Long.MAX_VALUE;

  private int mapped = OLD;
  private Pilot pilot = new Pilot(SETTLE * SECOND);
  private Rollout rollout;
  private long now;

  PilotTest() {
    IntStream.range(0, 60).forEach(this::register);
  }

  private void register(int key) {
    switches.add(new Switch(key, "hv-" + key, 0, null, key, 0, 0, 0, false, null, "z" + key / 20));
    held.put(key, mapped);
  }

  private void gateways(Integer... keys) {
    networks.add(
        new ExternalNetwork(
            networks.size(),
            "out",
            0,
            null,
            0,
            null,
            0,
            List.of(keys),
            List.of(),
            null,
            List.of(),
            null,
            "out",
            0));
  }

  private void beginOnRelease070() {
    mapped = OLD - 1;
    held.replaceAll((_, _) -> mapped);
    running.remove(OLD);
    running.add(mapped);
  }

  private Release release(int rules) {
    var entries = new Int2ObjectOpenHashMap<LaggingSwitch>();
    held.forEach(
        (key, theirs) -> {
          boolean refuses =
              refusing.contains(key) && rollout != null && rollout.rulesFor(key) == rules;
          String reason = refuses ? LaggingSwitch.REFUSED + "bad field" : LaggingSwitch.OLDER_RULES;
          if (rules == NEW && stranded.contains(key)) {
            entries.put(
                (int) key,
                new LaggingSwitch(
                    key,
                    "",
                    "not connected",
                    List.of(),
                    0,
                    false,
                    false,
                    List.of(),
                    Condition.DOUBTFUL,
                    Contact.LOST,
                    0,
                    0));
          } else if (theirs != rules) {
            entries.put(
                (int) key,
                new LaggingSwitch(
                    key, "", reason, List.of(), 0, false, true, List.of(), Condition.MENDING));
          }
        });
    long head = rules == NEW ? Math.min(group, deafAfter) : group;
    return new Release(rules, Set.of("of-" + rules), true, true, head == group, head, entries);
  }

  private Scene scene() {
    List<Release> all = running.stream().map(this::release).toList();
    Set<Integer> fit = new HashSet<>(running);
    fit.removeIf(rules -> !Soundness.fit(release(rules), rollout, all));
    List<Word> words =
        othersAnswer ? List.of(new Word(running, fit, null, false, null)) : List.of();
    return new Scene(
        group,
        all.stream().filter(it -> !missed.contains(it.rules())).toList(),
        new Poll(3, words, words),
        ("of-" + mapped)::equals,
        switches,
        networks,
        away,
        troubles,
        key -> dark.contains(key) ? 0 : 1);
  }

  private void run(double seconds) {
    for (long end = now + (long) (seconds * SECOND); now < end; now += SECOND / 5) {
      Rollout before = rollout;
      if (Pilot.atRest(rollout, scene().releases())) {
        pilot.forget();
      } else {
        rollout = pilot.review(rollout, scene(), now);
        group += pilot.wantsGroup(scene()) ? 1 : 0;
      }
      if (rollout != null
          && rollout.phase() == Phase.FORWARD
          && rollout.wave().number() > (before == null ? 0 : before.wave().number())) {
        waves.add(rollout.wave().switches());
      }
      held.replaceAll((key, rules) -> moves(key) ? rollout.rulesFor(key) : rules);
    }
  }

  private boolean moves(int key) {
    return rollout != null
        && rollout.rulesFor(key) >= OLD
        && running.contains(rollout.rulesFor(key))
        && !refusing.contains(key)
        && !stuck.contains(key)
        && !(stranded.contains(key) && rollout.rulesFor(key) == NEW)
        && !away.contains(key);
  }

  private long onNewRules() {
    return held.values().stream().filter(rules -> rules == NEW).count();
  }

  @Test
  void aFewGoFirstThenTheRestOfTheirZoneThenEachOtherZone() {
    run(SETTLE);
    assertThat(onNewRules()).isEqualTo(5);
    assertThat(RolloutStatus.of(rollout, scene()).summary()).contains("wave 1 of 4", "5 of 60");
    assertThat(RolloutStatus.brief(rollout, scene()).unfinished()).hasSize(60);
    run(4 * SETTLE);
    assertThat(waves).extracting(Set::size).containsExactly(5, 15, 20, 20);
    assertThat(waves.get(1)).allMatch(key -> key < 20);
    assertThat(rollout.phase()).isEqualTo(Phase.DONE);
    assertThat(RolloutStatus.brief(rollout, scene()).unfinished()).isEmpty();
  }

  @Test
  void theFirstWaveTakesSwitchesThatAreWellAndHaveGuests() {
    IntStream.range(0, 30).forEach(dark::add);
    troubles.put(30, "does not answer");
    gateways(31, 59);
    run(2);
    assertThat(waves).containsExactly(Set.of(32, 33, 34, 35, 36));
  }

  @Test
  void gatewaysNeverGoTogether() {
    gateways(0, 1, 2, 20);
    gateways(2, 3);
    run(10 * SETTLE);
    assertThat(rollout.phase()).isEqualTo(Phase.DONE);
    for (ExternalNetwork network : networks) {
      assertThat(waves)
          .allMatch(wave -> network.switches().stream().filter(wave::contains).count() <= 1);
    }
  }

  @Test
  void aSwitchThatIsAddedMeanwhileGetsAWave() {
    run(3 * SETTLE);
    register(60);
    run(3 * SETTLE);
    assertThat(waves.getLast()).containsExactly(60);
  }

  @Test
  void aWaveWaitsForEachSwitchThatCanBeReachedAndForNoOther() {
    stuck.add(10);
    away.add(11);
    troubles.put(11, "does not answer");
    run(10 * SETTLE);
    assertThat(RolloutStatus.of(rollout, scene()).summary()).contains("wave 2", "waits for hv-10.");
    stuck.clear();
    run(4 * SETTLE);
    assertThat(rollout.phase()).isEqualTo(Phase.DONE);
  }

  @Test
  void oneRefusalTakesAllWavesBackAndTheyStayBack() {
    refusing.add(25);
    run(10 * SETTLE);
    assertThat(waves).hasSize(3);
    assertThat(rollout.reason()).isEqualTo("hv-25 refused a bundle: bad field");
    assertThat(onNewRules()).isZero();
    assertThat(RolloutStatus.brief(rollout, scene()).unfinished()).hasSize(60);

    refusing.clear();
    rollout = Pilot.next(rollout, null, scene());
    run(5 * SETTLE);
    assertThat(onNewRules()).isEqualTo(60);
  }

  @Test
  void portsThatGoDownMakeAWaveUnsound() {
    run(SETTLE - 1);
    dark.add(0);
    run(3);
    assertThat(rollout.reason()).isEqualTo("hv-0 has no port up any more");
  }

  @Test
  void inALargeWaveItTakesATenthOrOneGateway() {
    gateways(45, 5);
    run(2.5 * SETTLE);
    troubles.put(21, "does not answer");
    run(SETTLE);
    assertThat(rollout.wave().number()).isEqualTo(4);
    troubles.put(45, "is down as a gateway");
    run(3);
    assertThat(rollout.reason()).isEqualTo("the gateway hv-45 is down as a gateway");
  }

  @Test
  void briefTroubleOnlyStartsTheSettlingAgain() {
    run(SETTLE - 1);
    troubles.put(0, "does not answer");
    run(1);
    troubles.clear();
    run(SETTLE - 1);
    assertThat(waves).hasSize(1);
    run(2);
    assertThat(waves).hasSize(2);
  }

  @Test
  void anotherMemberGoesOnFromTheLastStep() {
    run(1.5 * SETTLE);
    pilot = new Pilot(SETTLE * SECOND);
    run(SETTLE - 1);
    assertThat(waves).hasSize(2);
    run(3 * SETTLE);
    assertThat(waves).extracting(Set::size).containsExactly(5, 15, 20, 20);
  }

  @Test
  void nextSkipsOneWaitHoweverOftenItIsSentButNoGateway() {
    gateways(10, 11);
    stuck.add(10);
    run(2);
    for (int i = 0; i < 3; i++) {
      rollout = Pilot.next(rollout, 1, scene());
      run(0.4);
    }
    assertThat(rollout.wave().number()).isEqualTo(2);
    rollout = Pilot.next(rollout, 2, scene());
    run(SETTLE);
    assertThat(waves).hasSize(2);
    stuck.clear();
    run(1);
    assertThat(waves).hasSize(3);
  }

  @Test
  void theWayBackIsOpenUntilTheNewTierIsInTheMap() {
    run(5 * SETTLE);
    assertThat(Pilot.back(rollout, scene()).phase()).isEqualTo(Phase.BACK);
    mapped = NEW;
    assertThatThrownBy(() -> Pilot.back(rollout, scene())).isInstanceOf(Refusal.class);
    running.remove(OLD);
    assertThat(Pilot.atRest(rollout, scene().releases())).isTrue();
  }

  @Test
  void aNewTierThatDiesLosesItsSwitches() {
    run(1.5 * SETTLE);
    running.remove(NEW);
    run(4);
    assertThat(rollout.phase()).isEqualTo(Phase.FORWARD);
    run(2);
    assertThat(rollout.phase()).isEqualTo(Phase.BACK);
    assertThat(onNewRules()).isZero();
  }

  @Test
  void anOldTierThatIsStoppedEarlyLeavesNoSwitchUnserved() {
    run(2);
    running.remove(OLD);
    run(4);
    assertThat(onNewRules()).isEqualTo(5);
    run(2);
    assertThat(onNewRules()).isEqualTo(60);
  }

  @Test
  void rulesThatHaveGoneBackDoNotComeAgainByThemselvesButLaterOnesDo() {
    run(2);
    rollout = Pilot.back(rollout, scene());
    run(1);
    running.remove(OLD);
    run(5 * SETTLE);
    assertThat(onNewRules()).isZero();
    running.addAll(Set.of(OLD, NEW + 1));
    run(5 * SETTLE);
    assertThat(held.values()).containsOnly(NEW + 1);
  }

  @Test
  void aClusterThatIsStartedAsAnotherReleaseTakesItsSwitchesAtOnce() {
    running.remove(OLD);
    mapped = NEW;
    run(0.2);
    assertThat(onNewRules()).isEqualTo(60);
  }

  @Test
  void aTierOfAnOlderReleaseThatIsStartedByMistakeGetsNoSwitch() {
    mapped = NEW;
    held.replaceAll((_, _) -> NEW);
    for (int second = 0; second < SETTLE; second++) {
      run(1);
      assertThat(onNewRules()).isEqualTo(60);
    }
  }

  @Test
  void aRepeatedRequestToBeginAgainDoesNotHurryTheFirstWave() {
    run(2);
    rollout = Pilot.back(rollout, scene());
    int shown = RolloutStatus.of(rollout, scene()).wave();
    for (int i = 0; i < 3; i++) {
      rollout = Pilot.next(rollout, shown, scene());
      run(1);
    }
    assertThat(onNewRules()).isEqualTo(5);
  }

  @Test
  void besideRelease070ItHaltsInsteadOfGoingBack() {
    beginOnRelease070();
    refusing.add(10);
    run(10 * SETTLE);
    assertThat(rollout.phase()).isEqualTo(Phase.HALTED);
    assertThat(onNewRules()).isEqualTo(19);
    rollout = Pilot.next(rollout, null, scene());
    run(3 * SETTLE);
    assertThat(onNewRules()).isEqualTo(59);
  }

  @Test
  void aRolloutThatNobodyRemembersWaitsForAnOperatorAndThenGoesOnFromWhatTheSwitchesHold() {
    beginOnRelease070();
    run(1.5 * SETTLE);
    rollout = null;
    pilot = new Pilot(SETTLE * SECOND);
    run(5 * SETTLE);
    assertThat(rollout.phase()).isEqualTo(Phase.HALTED);
    assertThat(onNewRules()).isEqualTo(20);
    rollout = Pilot.next(rollout, null, scene());
    assertThat(rollout.moved()).hasSize(24).containsAll(waves.get(1));
  }

  @Test
  void aTierThatOnlyThisMemberMissesIsNotGone() {
    run(2);
    missed.add(OLD);
    run(SETTLE - 2);
    assertThat(onNewRules()).isEqualTo(5);
    missed.clear();
    missed.add(NEW);
    run(5 * SETTLE);
    assertThat(rollout.phase()).isEqualTo(Phase.FORWARD);
  }

  @Test
  void noRolloutIsSkippedSinceThisMemberMissesTheOldTier() {
    missed.add(OLD);
    run(5 * SETTLE);
    assertThat(rollout).isNull();
  }

  @Test
  void noTierIsGoneWhileMostMembersAreSilent() {
    run(2);
    running.remove(OLD);
    othersAnswer = false;
    run(SETTLE - 2);
    assertThat(onNewRules()).isEqualTo(5);
  }

  @Test
  void aNewTierThatHearsNoGroupPassesNoWaveOfAQuietCluster() {
    run(2);
    deafAfter = group;
    run(2 * SETTLE);
    assertThat(waves).hasSize(1);
    assertThat(rollout.phase()).isEqualTo(Phase.BACK);
  }

  @Test
  void aNewTierThatStopsHearingGroupsAfterTheLastWaveLosesItsSwitches() {
    run(5 * SETTLE);
    deafAfter = group++;
    run(6);
    assertThat(onNewRules()).isZero();
  }

  @Test
  void oneThatOnlyTrailsKeepsThem() {
    run(5 * SETTLE);
    for (int second = 0; second < 20; second++) {
      deafAfter = group++;
      run(1);
    }
    assertThat(onNewRules()).isEqualTo(60);
  }

  @Test
  void oneSwitchThatOnlyTheOldTierReachesTakesAllWavesBack() {
    run(2 * SETTLE - 1);
    stranded.add(19);
    run(6);
    assertThat(waves).hasSize(2);
    assertThat(rollout.reason()).isEqualTo("the new tier cannot reach hv-19");
  }

  @Test
  void switchesThatTheNewTierRedialsInTurnStopNothing() {
    run(3.5 * SETTLE);
    for (int key = 0; key < 10; key++) {
      stranded.add(key);
      run(2);
      stranded.clear();
    }
    assertThat(rollout.phase()).isEqualTo(Phase.DONE);
  }

  @Test
  void besideRelease070ANewTierThatDiesHaltsTheWaves() {
    beginOnRelease070();
    run(2);
    running.remove(NEW);
    run(6);
    running.add(NEW);
    run(5 * SETTLE);
    assertThat(rollout.phase()).isEqualTo(Phase.HALTED);
    assertThat(onNewRules()).isEqualTo(5);
  }

  @Test
  void aHaltOutlastsTheOldTierAndItsMap() {
    beginOnRelease070();
    run(2);
    rollout = Pilot.back(rollout, scene());
    running.remove(mapped);
    mapped = NEW;
    run(5 * SETTLE);
    assertThat(onNewRules()).isEqualTo(5);
    rollout = Pilot.next(rollout, null, scene());
    run(7);
    assertThat(onNewRules()).isEqualTo(60);
  }

  @Test
  void aRepeatedHaltOutranksAnEarlierWordToGoOn() {
    beginOnRelease070();
    run(2);
    rollout = Pilot.back(rollout, scene());
    Rollout unheard = Pilot.next(rollout, null, scene());
    assertThat(Pilot.back(rollout, scene()).newerThan(unheard)).isTrue();
  }

  @Test
  void aMemberThatMissesTheOldTierBeginsAgainWithTheFirstWave() {
    run(2);
    rollout = Pilot.back(rollout, scene());
    missed.add(OLD);
    rollout = Pilot.next(rollout, null, scene());
    run(SETTLE - 1);
    assertThat(onNewRules()).isEqualTo(5);
    run(5 * SETTLE);
    assertThatThrownBy(() -> Pilot.back(rollout, scene())).isInstanceOf(ApiException.class);
  }

  @Test
  void noWavePassesWhileNoSwitchAnswers() {
    Runnable allGoAway =
        () -> {
          away.addAll(held.keySet());
          away.forEach(key -> troubles.put(key, "does not answer"));
        };
    allGoAway.run();
    run(5 * SETTLE);
    assertThat(waves).isEmpty();
    away.clear();
    troubles.clear();
    run(SETTLE + 1.2);
    allGoAway.run();
    run(5 * SETTLE);
    assertThat(rollout.phase()).isNotEqualTo(Phase.DONE);
    assertThat(waves).hasSizeLessThan(3);
  }
}
