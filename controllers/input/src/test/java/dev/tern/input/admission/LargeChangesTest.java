package dev.tern.input.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.command.Cost;
import dev.tern.config.field.Limits;
import dev.tern.confirm.report.LaggingSwitch.Condition;
import dev.tern.input.admission.ModelCluster.Job;
import dev.tern.input.admission.ModelCluster.Sent;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes that wait for a switch, for a budget or for the bulk lane. */
class LargeChangesTest extends AdmissionStory {
  @Test
  void aWideTenantsBurstWaitsBeforeTheLogAndOthersPassIt() {
    cluster.changesWrittenASecond = 2000;
    var port = new Job("/wide", false, 2, IntStream.range(0, Cost.WIDE).toArray(), 0, true);
    cluster.send(0, port);
    cluster.run(100);
    List<List<Sent>> burst =
        IntStream.range(0, 256).mapToObj(i -> cluster.keepSending(i % 3, port, false)).toList();
    List<Sent> other = cluster.keepSending(1, Job.small("other", 0));
    cluster.run(3000);
    assertThat(other).hasSizeGreaterThan(10).allMatch(it -> it.endMs - it.startMs < 250);
    assertThat(burst.stream().flatMap(List::stream))
        .noneMatch(Sent::refused)
        .filteredOn(Sent::installed)
        .hasSizeGreaterThan(5500);
  }

  @Test
  void largeChangesOnDifferentSwitchesAreInstalledTogether() {
    List<Sent> moves =
        IntStream.range(0, 10)
            .mapToObj(i -> cluster.send(i % 3, Job.large("t" + i, 100_000, i)))
            .toList();
    cluster.run(2000);
    assertThat(moves).allMatch(Sent::installed);
  }

  @Test
  void largeChangesTogetherAreHeldToTheLimitOnOne() {
    int switches = (int) (Limits.RULES_PER_CHANGE / 100_000 * 2 / 3);
    Sent first = cluster.send(0, Job.large("a", 100_000, IntStream.range(0, switches).toArray()));
    cluster.run(100);
    Sent second =
        cluster.send(1, Job.large("b", 100_000, IntStream.range(switches, 2 * switches).toArray()));
    Sent revocation = cluster.send(2, Job.large("c", 200, 1000));
    cluster.run(500);
    assertThat(List.of(first.admitted, second.admitted, revocation.installed()))
        .containsExactly(true, false, true);
    cluster.run(2000);
    assertThat(second.installed()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "-1, 950"})
  void aDeferredChangeGetsItsTurnAtAControllerThatIsBehind(int unready, int deferralsLateMs) {
    cluster.send(0, Job.large("a", 100_000, 0));
    cluster.run(100);
    cluster.unready = unready;
    cluster.deferralsLateMs = deferralsLateMs;
    Sent second = cluster.send(1, Job.large("b", 100_000, 0));
    cluster.run(5000);
    assertThat(cluster.deferrals).isPositive();
    assertThat(second.installed()).isTrue();
  }

  /** Two of the four share a controller, and controller 0 is always served first. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void equalTenantsGetEqualSharesOfASwitchAndABystanderWaitsForOneChange(int controllers) {
    cluster = new ModelCluster(controllers);
    List<List<Sent>> heavy =
        IntStream.range(0, 4)
            .mapToObj(i -> cluster.keepSending(i % 3, Job.large("t" + i, 60_000, 0)))
            .toList();
    List<Sent> near = cluster.keepSending(1, Job.small("near", 0));
    List<Sent> far = cluster.keepSending(2, Job.small("far", 1));
    cluster.run(60_000);

    var shares =
        heavy.stream()
            .mapToLong(sent -> sent.stream().filter(Sent::installed).count())
            .summaryStatistics();
    assertThat(shares.getMin()).isGreaterThan(15).isGreaterThan(shares.getMax() * 3 / 4);
    assertThat(heavy).allMatch(sent -> sent.stream().noneMatch(Sent::refused));
    assertThat(worst(near)).isLessThan(SECOND);
    assertThat(worst(far)).isLessThan(SECOND / 10);
  }

  @Test
  void clientsThatHangUpAndRetryGetThroughAndHoldNobodyUp() {
    List<Sent> patient = cluster.keepSending(0, Job.large("patient", 1000, 2));
    cluster.run(1000);
    var hurried =
        IntStream.range(0, 40)
            .mapToObj(i -> cluster.hurry(i, Job.large("t" + i, 1000, i % 2), 300))
            .toList();
    cluster.run(6000);

    assertThat(hurried).allMatch(CompletableFuture::isDone);
    assertThat(patient).noneMatch(Sent::refused);
  }

  /** They leave just as their turns come. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5})
  void turnsThatGoUnusedCountAgainstTheirTenant(int patienceMs) {
    List<Sent> patient = cluster.keepSending(0, Job.large("patient", 1000, 2));
    cluster.run(1000);
    for (int i = 0; i < 15_000; i++) {
      Sent sent = cluster.send(i % 3, Job.large("hasty", 1000, 0));
      cluster.later(patienceMs, () -> sent.over.complete(true));
      cluster.run(1);
    }

    assertThat(patient).noneMatch(Sent::refused);
  }

  @Test
  void aTenantWithManySmallChangesStillGetsALargeOneThrough() {
    IntStream.range(0, 8).forEach(i -> cluster.keepSending(i % 3, Job.large("t" + i, 100_000, 0)));
    IntStream.range(0, 8).forEach(i -> cluster.keepSending(i % 3, Job.small("/wide", 1)));
    cluster.run(20_000);
    Sent move = cluster.send(2, Job.large("/wide", 1000, 0, 1));
    cluster.run(2000);
    assertThat(move.installed()).isTrue();
  }

  @Test
  void eightyTenantsCannotFillOneSwitch() {
    IntStream.range(0, 80).forEach(i -> cluster.keepSending(i % 3, Job.large("t" + i, 120_000, 0)));
    List<Sent> near = cluster.keepSending(1, Job.small("near", 0));
    cluster.run(20_000);
    assertThat(near).noneMatch(Sent::refused);
    assertThat(worst(near)).isLessThan(2 * SECOND);
  }

  @Test
  void norCanTheirSmallChanges() {
    for (int i = 0; i < 80 * 4; i++) {
      cluster.keepSending(i % 3, new Job("t" + i % 80, false, 1500, new int[] {0}, 0, true), false);
    }
    List<Sent> near = cluster.keepSending(1, Job.small("near", 0));
    cluster.run(18_000);
    assertThat(near).isNotEmpty().noneMatch(Sent::refused);
    assertThat(worst(near)).isLessThan(3 * SECOND);
  }

  @ParameterizedTest
  @CsvSource({"100, 1, 80", "100, 4, 20000", "25, 4, 80"})
  void norCanChangesOfAFewRules(int rules, int eachMs, int tenants) {
    cluster.rulesPerMs = 25;
    List<Sent> far = cluster.keepSending(2, Job.small("far", 1));
    List<Sent> load = new ArrayList<>();
    for (int i = 0; i < 5000 * eachMs; i++) {
      load.add(
          cluster.send(i % 3, new Job("/t" + i % tenants, false, rules, new int[] {0}, 0, true)));
      cluster.run(i % eachMs == 0 ? 1 : 0);
    }
    cluster.run(20_000);
    assertThat(load).allMatch(it -> it.refused() || it.installed());
    assertThat(worst(load)).isLessThan(8 * SECOND);
    assertThat(load.stream().filter(Sent::installed)).hasSizeGreaterThan(5000 * 25 / rules);
    assertThat(far).noneMatch(Sent::refused);
    assertThat(worst(far)).isLessThan(SECOND / 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 15})
  void newcomersCannotOverfillASwitchAndLearnWhenToReturn(int rulesPerMs) {
    cluster.rulesPerMs = rulesPerMs;
    List<Sent> near = cluster.keepSending(1, Job.small("near", 0));
    List<Sent> far = cluster.keepSending(2, new Job("far", false, 1900, new int[] {1}, 0, true));
    List<Sent> bindings = new ArrayList<>();
    for (int i = 0; i < 3000; i++) {
      bindings.add(cluster.send(i % 3, new Job("/t" + i, false, 1900, new int[] {0}, 0, true)));
      cluster.run(i < 1200 ? 0 : 10);
    }
    cluster.run(10_000);
    assertThat(bindings).allMatch(sent -> sent.installed() || sent.refused());
    assertThat(worst(bindings)).isLessThan(8 * SECOND);
    assertThat(bindings.stream().filter(Sent::installed).count())
        .isGreaterThan(18_000L * rulesPerMs / 1900);
    List<Sent> refused = bindings.stream().skip(2000).filter(Sent::refused).toList();
    assertThat(refused).allMatch(sent -> sent.retryAfterMs > 1000);
    assertThat(refused.stream().filter(sent -> sent.endMs - sent.startMs > 1000).count())
        .isLessThan(refused.size() / 10);
    assertThat(worst(near)).isLessThan(SECOND * 50 / rulesPerMs);
    assertThat(worst(far)).isLessThan(SECOND / 4);
  }

  /** A controller can have room all along, as when another one refuses the rest of a flood. */
  @ParameterizedTest
  @CsvSource({"/wide, 1, true", "/wide, 40, false", "wide, 1, false"})
  void anOperatorsFloodThatWaitsForTheBulkLaneIsAnOverload(String payer, int eachMs, boolean is) {
    cluster.bulkMs = 5000;
    for (String tenant : List.of(payer, "/other")) {
      cluster.send(1, new Job(tenant, false, 50, IntStream.range(100, 200).toArray(), 0, true));
    }
    cluster.run(1000);
    List<Sent> load = new ArrayList<>();
    List<Sent> other = new ArrayList<>();
    for (int ms = 0; ms < 8000; ms++) {
      if (ms % eachMs == 0) {
        load.add(cluster.send(0, Job.small(payer, 0)));
      }
      if (ms % 100 == 0) {
        other.add(cluster.send(0, Job.small("/other", 1)));
      }
      cluster.run(1);
    }
    cluster.run(10_000);
    if (is) {
      assertThat(worst(load.stream().filter(Sent::refused).toList())).isLessThan(SECOND);
      assertThat(worst(other.stream().filter(Sent::refused).toList())).isLessThan(SECOND);
    } else {
      assertThat(other.stream().filter(Sent::refused))
          .as("others wait as long as they may")
          .isNotEmpty()
          .allMatch(sent -> sent.endMs - sent.startMs > 4000);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"other", "/other"})
  void suchAFloodLeavesAnotherTenantsChangeItsWait(String other) {
    cluster.bulkMs = 1500;
    for (String tenant : List.of("/busy", other)) {
      cluster.send(1, new Job(tenant, false, 50, IntStream.range(100, 200).toArray(), 0, true));
    }
    cluster.run(1000);
    List<Sent> burst =
        IntStream.range(0, 300).mapToObj(_ -> cluster.send(0, Job.small("/busy", 0))).toList();
    Sent lone = cluster.send(0, Job.small(other, 1));
    cluster.run(10_000);
    assertThat(worst(burst.stream().filter(Sent::refused).toList())).isLessThan(SECOND);
    assertThat(lone.refused()).isFalse();
    assertThat(lone.endMs - lone.startMs).as("it did wait for the lane").isGreaterThan(1000);
  }

  /** In the second case the estimate sees nothing of the work. */
  @ParameterizedTest
  @CsvSource({"500, 300000", "30, 0"})
  void changesThatOnlyRebuildRulesDoNotMakeAnothersLate(int eachMs, long rebuilt) {
    cluster.bulkMs = eachMs;
    cluster.rebuilder = "busy";
    cluster.rebuilt = rebuilt;
    List<Sent> modest = cluster.keepSending(1, Job.small("modest", 0));
    List<Sent> busy = cluster.keepSending(0, Job.small("busy", 0), false);
    cluster.run(40_000);
    assertThat(modest)
        .noneMatch(Sent::refused)
        .allMatch(it -> (it.installed() ? it.endMs : cluster.ms) - it.startMs < 5000);
    assertThat(busy.stream().filter(Sent::installed).count()).isGreaterThan(20_000 / eachMs);
  }

  @Test
  void longChangesThatFailCostOthersOnlyTheTimeThatTheyTake() {
    var failing = new Job("empty", true, 0, new int[0], 200, false);
    List<Sent> failed = cluster.keepSending(0, failing);
    cluster.keepSending(1, failing);
    cluster.run(5000);
    failed.clear();
    List<Sent> revocations = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      revocations.add(cluster.send(i % 3, Job.large("victim", 200, 1, 2, 3)));
      cluster.run(1030);
    }
    assertThat(revocations).allMatch(Sent::installed);
    assertThat(worst(revocations)).isLessThan(SECOND / 2);
    assertThat(failed).as("of 100 that the apply thread had time for").hasSizeBetween(2, 25);
  }

  @Test
  void aWideChangeIsNotStarvedByOthersThatFillItsSwitchesInTurn() {
    cluster.keepSending(0, Job.large("a", 100_000, 0));
    cluster.run(500);
    cluster.keepSending(0, Job.large("b", 100_000, 1));
    cluster.run(2000);
    Sent wide = cluster.send(0, Job.large("wide", 1000, 0, 1));
    cluster.run(5000);
    assertThat(wide.installed()).isTrue();
  }

  @Test
  void aClientThatHangsUpIsNotServed() {
    cluster.send(0, Job.large("a", 100_000, 0));
    cluster.run(100);
    Sent left = cluster.send(0, Job.large("b", 100_000, 0));
    cluster.run(100);
    left.over.complete(false);
    cluster.run(2000);
    assertThat(left.admitted).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void anotherControllerGivesTheTurnsWhenOneDiesAndItsTurnLapses(int dies) {
    cluster.send(0, Job.large("a", 50_000, 0));
    cluster.run(30);
    cluster.send(dies, Job.large("b", 50_000, 0));
    cluster.run(30);
    cluster.dead = dies;
    Sent next = cluster.send((dies + 1) % 3, Job.large("c", 1000, 0));
    cluster.run(1500);
    assertThat(next.installed()).isTrue();
  }

  @Test
  void aSwitchWhoseTableIsBeingCheckedStaysFull() {
    cluster.liveCondition = Condition.MENDING;
    cluster.send(0, Job.large("a", 100_000, 0));
    cluster.run(100);
    Sent next = cluster.send(1, Job.large("b", 100_000, 0));
    cluster.run(700);
    assertThat(next.admitted).isFalse();
    cluster.run(2000);
    assertThat(next.installed()).isTrue();
  }

  @Test
  void aDeadSwitchIsNeverFull() {
    cluster.deadSwitch = 0;
    List<Sent> moves =
        IntStream.range(0, 5)
            .mapToObj(i -> cluster.send(i % 3, Job.large("t" + i, 100_000, 0)))
            .toList();
    cluster.run(1000);
    assertThat(moves).allMatch(sent -> sent.admitted);
  }

  @ParameterizedTest
  @ValueSource(strings = {"wide", "/wide"})
  void largePartsCannotPileUpBeforeABystander(String payer) {
    cluster.bulkMs = 300;
    var wide = new Job(payer, false, 50, IntStream.range(0, 100).toArray(), 50, true);
    List<List<Sent>> flood =
        IntStream.range(0, 3).mapToObj(node -> cluster.keepSending(node, wide, false)).toList();
    List<Sent> near = cluster.keepSending(1, Job.small("near", 1));
    cluster.run(60_000);
    assertThat(near).noneMatch(Sent::refused);
    assertThat(near).allMatch(it -> (it.endMs < 0 ? cluster.ms : it.endMs) - it.startMs < 7000);
    assertThat(flood.stream().flatMap(List::stream).filter(Sent::installed))
        .hasSizeGreaterThan(150);
  }
}
