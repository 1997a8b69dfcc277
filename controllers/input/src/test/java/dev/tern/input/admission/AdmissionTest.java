package dev.tern.input.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.command.Cost;
import dev.tern.config.field.Limits;
import dev.tern.confirm.report.LaggingSwitch.Condition;
import dev.tern.input.admission.ModelCluster.Job;
import dev.tern.input.admission.ModelCluster.Sent;
import dev.tern.input.http.Deadlines;
import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import dev.tern.node.http.Response;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionTest {
  private static final long SECOND = SECONDS.toNanos(1);

  private ModelCluster cluster = new ModelCluster(3);
  private int sentInAll;

  @Test
  void aCalmLoadNeverWaits() {
    for (int ms = 0; ms < 3000; ms++) {
      for (int node = 0; node < 2; node++) {
        assertThat(cluster.send(node, Job.small("t" + ms % 500, ms % 50)).admitted).isTrue();
      }
      cluster.run(1);
    }
    assertThat(cluster.deferrals).isZero();
  }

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
  void aTenantWithMoreSharesIsSlowedLater() {
    cluster.shares.put("large", 8);
    List<Sent> large = new ArrayList<>();
    List<Sent> usual = new ArrayList<>();
    for (int ms = 0; ms < 6000; ms++) {
      large.add(cluster.send(ms % 3, Job.small("large", 0)));
      usual.add(cluster.send(ms % 3, Job.small("usual", 1)));
      cluster.run(1);
    }
    assertThat(large).allMatch(it -> it.admitted);
    assertThat(usual).filteredOn(it -> it.admitted).hasSizeLessThan(3000);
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

  @Test
  void aQueueThatStandsIsCutThoughItsClientsAreTooFewToOverflowIt() {
    cluster.changesSavedASecond = 2000;
    List<List<Sent>> clients =
        IntStream.range(0, 3000)
            .mapToObj(i -> cluster.keepSending(i % 3, Job.small("/t" + i % 100, i % 50)))
            .toList();
    cluster.run(4000);
    assertThat(clients.stream().flatMap(List::stream)).noneMatch(Sent::refused);
    cluster.run(2500);
    assertThat(clients.stream().flatMap(List::stream)).anyMatch(Sent::refused);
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

  @ParameterizedTest
  @CsvSource({"/t, 300", "t, 300", "t, 1000", "/t, 4000"})
  void atThreeTimesAnyCapacityNearlyAllOfItIsUsedAndRefusalsAreQuick(String payers, int capacity) {
    cluster.changesWrittenASecond = capacity;
    List<Sent> modest = cluster.keepSending(2, Job.small("modest", 0));
    List<Sent> load = new ArrayList<>();
    var random = new Random(capacity);
    for (int ms = 0; ms < 12_000; ms++) {
      while (load.size() < 3L * capacity * ms / 1000) {
        load.add(
            cluster.send(
                random.nextInt(3), Job.small(payers + random.nextInt(400), random.nextInt(50))));
      }
      cluster.run(1);
    }
    long end = cluster.ms;
    cluster.run(8000);
    List<Sent> steady = load.subList(load.size() / 2, load.size());
    assertThat(worst(load)).isLessThan(6 * SECOND);
    assertThat(worst(steady)).isLessThan(4 * SECOND);
    assertThat(worst(load.stream().filter(Sent::refused).toList())).isLessThan(SECOND);
    assertThat(load.stream().filter(sent -> sent.installed() && sent.endMs <= end).count())
        .isGreaterThan(12L * capacity * 95 / 100);
    assertThat(modest).noneMatch(Sent::refused);
  }

  /** Just after a flood there is room, but large changes wait for the bulk lane or a switch. */
  @ParameterizedTest
  @CsvSource({"50, 100", "50000, 1"})
  void inAnOverloadNoRefusalIsLateWhateverHoldsTheChangeUp(int rules, int switches) {
    cluster.changesWrittenASecond = 1000;
    cluster.bulkMs = switches > 1 ? 300 : 0;
    int[] reached = IntStream.range(100, 100 + switches).toArray();
    List<Sent> large = new ArrayList<>();
    for (int ms = 0; ms < 8000; ms++) {
      for (int node = 0; node < 3 && ms < 4000; node++) {
        cluster.send(node, Job.small("/t" + ms % 500, ms % 50));
      }
      if (ms >= 4000 && ms % 20 == 0) {
        large.add(cluster.send(ms % 3, new Job("/wide" + ms % 7, false, rules, reached, 0, true)));
      }
      cluster.run(1);
    }
    cluster.run(10_000);
    assertThat(large).allMatch(it -> it.refused() || it.installed()).anyMatch(Sent::installed);
    assertThat(worst(large.stream().filter(Sent::refused).toList()))
        .isLessThan(switches > 1 ? SECOND / 2 : SECOND);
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

  /** An overload that begins with a stall leaves a long queue, most of it a few tenants'. */
  @Test
  void changesThatWereToldToStayAreNotStarvedByTheFloodBehindThem() {
    cluster.changesWrittenASecond = 3000;
    cluster.reported = written -> cluster.ms < 1500 ? 0 : written;
    List<Sent> modest = cluster.keepSending(2, Job.small("modest", 0));
    List<Sent> operator = cluster.keepSending(1, Job.small("/modest", 0));
    List<Sent> load = new ArrayList<>();
    var random = new Random(1);
    for (int ms = 0; ms < 8000; ms++) {
      for (int i = 0; i < 9; i++) {
        int tenant = random.nextInt(random.nextBoolean() ? 2 : 30);
        load.add(cluster.send(i % 3, Job.small("/t" + tenant, random.nextInt(50))));
      }
      cluster.run(1);
    }
    cluster.run(8000);
    List<Sent> refused = load.stream().filter(Sent::refused).toList();
    assertThat(refused).hasSizeGreaterThan(load.size() / 2);
    assertThat(refused.stream().filter(sent -> sent.endMs - sent.startMs >= 1000).count()).isZero();
    assertThat(worst(load)).isLessThan(8 * SECOND);
    assertThat(modest).noneMatch(Sent::refused);
    assertThat(operator).noneMatch(Sent::refused);
  }

  /**
   * The layers report in steps, so that they seem to stall. The clients have too few connections to
   * overflow the queue.
   */
  @ParameterizedTest
  @CsvSource({
    "0, 2000, 300",
    "0, 2000, 1000",
    "0, 6000, 500",
    "3000, 6000, 100",
    "3000, 6000, 400"
  })
  void aFloodIsRefusedQuicklyFromTheOnsetOfASlowdown(int onsetMs, int speed, int stepMs) {
    long[] told = {0};
    cluster.reported =
        written -> told[0] = cluster.ms < onsetMs || cluster.ms % stepMs == 0 ? written : told[0];
    int[] open = new int[3];
    List<Sent> load = new ArrayList<>();
    for (int ms = 0; ms < onsetMs + 6000; ms++) {
      cluster.changesWrittenASecond = ms < onsetMs ? 1e9 : speed;
      for (int i = 0; i < 21; i++) {
        int node = i % 3;
        if (open[node] < 4998) {
          open[node]++;
          load.add(cluster.send(node, Job.small("/t" + load.size() % 100, ms % 50)));
          load.getLast().answered.thenRun(() -> open[node]--);
        }
      }
      cluster.run(1);
    }
    cluster.run(10_000);
    assertThat(worst(load.stream().filter(Sent::refused).toList())).isLessThan(SECOND);
    assertThat(worst(load)).isLessThan(10 * SECOND);
  }

  /** The load is no more than a stall would excuse. */
  @ParameterizedTest
  @CsvSource({"3900, 1000, 300", "3900, 1000, 500", "6000, 4000, 1"})
  void soIsALightFlood(int rate, int speed, int stepMs) {
    IntStream.range(0, 3).forEach(node -> cluster.node(node).switches(4000));
    long[] told = {0};
    cluster.reported =
        written -> told[0] = cluster.ms < 6000 || cluster.ms % stepMs == 0 ? written : told[0];
    var random = new Random(1);
    List<Sent> load = new ArrayList<>();
    for (int ms = 0; ms < 18_000; ms++) {
      cluster.changesWrittenASecond = ms < 6000 ? 1e9 : speed;
      while (load.size() < (long) rate * ms / 1000) {
        Job job = Job.small("/t" + (int) Math.pow(300, random.nextDouble()), ms % 50);
        load.add(cluster.send(load.size() % 3, job));
      }
      cluster.run(1);
    }
    cluster.run(10_000);
    assertThat(worst(load.stream().filter(Sent::refused).toList())).isLessThan(SECOND);
    assertThat(worst(load)).isLessThan(7 * SECOND);
  }

  @ParameterizedTest
  @CsvSource({"1.5, log", "3, log", "1.5, switches", "3, switches"})
  void aFloodsAcceptedChangesTakeUnderThreeSecondsFromItsOnset(double times, String slow) {
    int capacity = 6000;
    cluster.changesSavedASecond = slow.equals("log") ? capacity : 1e9;
    cluster.changesWrittenASecond = slow.equals("log") ? 1e9 : capacity;
    var _ = sendUnevenly(capacity / 4, 3000);
    List<Sent> load = sendUnevenly((int) (times * capacity), 10_000);
    assertThat(load.stream().filter(Sent::installed).count()).isGreaterThan(capacity * 98L / 10);
    var _ = sendUnevenly(capacity / 4, 4000);
    List<Sent> after = sendUnevenly(capacity / 4, 1000);
    cluster.run(100);
    assertThat(worst(load)).isLessThan(3 * SECOND);
    assertThat(worst(load.stream().filter(Sent::refused).toList())).isLessThan(SECOND);
    assertThat(after).allMatch(Sent::installed);
    assertThat(worst(after)).isLessThan(SECOND / 20);
  }

  /** The load is only a little over the capacity, so its queue would get through in time. */
  @ParameterizedTest
  @ValueSource(ints = {5000, 6000, 7000})
  void aFloodIsRefusedQuicklyThoughItsLateLayersStop(int stopsAtMs) {
    cluster.changesWrittenASecond = 12_000;
    List<Sent> load = new ArrayList<>(sendUnevenly(16_000, stopsAtMs));
    cluster.changesWrittenASecond = 0;
    load.addAll(sendUnevenly(16_000, 4500));
    cluster.changesWrittenASecond = 12_000;
    cluster.run(5000);
    assertThat(worst(load.stream().filter(Sent::refused).toList())).isLessThan(SECOND);
  }

  @Test
  void aHeavyLoadKeepsTheBoundWhenTheLayersSlowDownTwentyfold() {
    var _ = sendUnevenly(20_000, 3000);
    cluster.changesWrittenASecond = 1000;
    List<Sent> load = sendUnevenly(20_000, 5000);
    cluster.run(10_000);
    assertThat(worst(load)).isLessThan(6 * SECOND);
    assertThat(worst(load.stream().filter(Sent::refused).toList())).isLessThan(SECOND);
  }

  /** A cold log has come to speed, and its queue has become short enough to stay. */
  @Test
  void aQueueThatWasMovingIsRefusedQuicklyOnceTheLayersSlowDown() {
    cluster.changesSavedASecond = 1500;
    var random = new Random(1);
    List<List<Sent>> clients =
        IntStream.range(0, 5400)
            .mapToObj(i -> cluster.keepSending(i % 3, uneven(random), false))
            .toList();
    cluster.run(2000);
    cluster.changesSavedASecond = 9000;
    cluster.run(4000);
    cluster.changesWrittenASecond = 600;
    cluster.run(6000);
    List<Sent> refused =
        clients.stream()
            .flatMap(List::stream)
            .filter(it -> it.refused() && it.startMs > 4000)
            .toList();
    assertThat(worst(refused)).isLessThan(SECOND);
  }

  /** A cold cluster gains speed. Its worst backlog is of under two seconds. */
  @Test
  void aRefusedChangeKeepsItsAgeAtEveryController() {
    IntStream.range(0, 3).forEach(node -> cluster.node(node).switches(4000));
    var random = new Random(1);
    cluster.nextNode = _ -> random.nextInt(3);
    List<CompletableFuture<Long>> load = new ArrayList<>();
    for (int ms = 0; ms < 15_000; ms++) {
      cluster.changesSavedASecond = Math.min(14_000, 2500 + ms * 3 / 2);
      for (int i = 0; i < 10; i++) {
        load.add(cluster.insist(random.nextInt(3), uneven(random), "key-" + load.size()));
      }
      cluster.run(1);
    }
    cluster.run(10_000);
    assertThat(load.stream().mapToLong(CompletableFuture::resultNow).max().orElseThrow())
        .isLessThan(5000);
  }

  private static Job uneven(Random random) {
    return Job.small("/t" + (int) Math.pow(300, random.nextDouble()), random.nextInt(50));
  }

  /** To a cluster of 4,000 switches. */
  private List<Sent> sendUnevenly(int perSecond, int millis) {
    IntStream.range(0, 3).forEach(node -> cluster.node(node).switches(4000));
    var random = new Random(1);
    List<Sent> load = new ArrayList<>();
    for (long ms = 1; ms <= millis; ms++) {
      while (load.size() < perSecond * ms / 1000) {
        load.add(cluster.send(load.size() % 3, uneven(random)));
      }
      cluster.run(1);
    }
    return load;
  }

  @ParameterizedTest
  @CsvSource({"1000, 1e9, LOG, 253", "1e9, 1000, SWITCHES, 1328"})
  void theLimitNamesTheSlowStage(double saved, double written, Limit.Stage stage, long changes) {
    cluster.changesSavedASecond = saved;
    cluster.changesWrittenASecond = written;
    for (int i = 0; i < 3 * 10_000; i++) {
      cluster.send(i % 3, Job.small("/t" + i % 500, i % 50));
      cluster.run(i % 3 == 0 ? 1 : 0);
    }
    assertThat(cluster.node(0).limit().stage()).isEqualTo(stage);
    assertThat(cluster.node(0).limit().changes()).isBetween(changes - 20, changes + 20);
  }

  /** In the first case, clients that hear nothing send each change to every controller. */
  @ParameterizedTest
  @CsvSource({"40, 0, 2, 2000", "4000, 3000, 5, 900", "40, 3000, 7, 1200"})
  void aStallOnlyDelaysTheUsualLoad(int switches, int fromMs, int eachMs, int stallMs) {
    IntStream.range(0, 3).forEach(node -> cluster.node(node).switches(switches));
    List<Sent> load = new ArrayList<>();
    for (int ms = 0; ms < fromMs + 5000; ms++) {
      cluster.stallLog(ms == fromMs ? stallMs : 0);
      for (int i = 0; i < 3 * eachMs; i++) {
        load.add(cluster.send(i % 3, Job.small("/t" + load.size() % 100, ms % 50)));
      }
      cluster.run(1);
    }
    cluster.run(3000);
    assertThat(load.stream().filter(Sent::installed).count()).isEqualTo(load.size());
  }

  /** A controller under load took up to 0.3 s more to read the request and to answer it. */
  @Test
  void aChangeThatWaitsInVainIsRefusedInTimeForTheAnswerToArrive() {
    cluster.stallLog(20_000);
    List<Sent> load =
        IntStream.range(0, 1000).mapToObj(i -> cluster.send(0, Job.small("/t" + i, 0))).toList();
    cluster.run(6000);
    List<Sent> refused = load.stream().filter(Sent::refused).toList();
    assertThat(worst(refused)).isBetween(4 * SECOND, MILLISECONDS.toNanos(4500 - 300));
  }

  /** A layer that takes all that waits for it at once reports nothing until it is done. */
  @Test
  void progressInLongStepsIsNotMistakenForSpeed() {
    cluster.changesWrittenASecond = 800;
    long[] step = {0, 0};
    cluster.reported =
        written -> {
          if (written >= step[1]) {
            step[0] = step[1];
            step[1] = cluster.group;
          }
          return step[0];
        };
    List<Sent> load = new ArrayList<>();
    for (int i = 0; i < 30 * 2500; i++) {
      load.add(cluster.send(i % 3, Job.small("t" + i % 400, i % 50)));
      cluster.run(i % 5 < 2 ? 1 : 0);
    }
    cluster.run(10_000);
    List<Sent> steady = load.subList(load.size() / 3, load.size());
    assertThat(worst(load)).isLessThan(8 * SECOND);
    assertThat(worst(steady.stream().filter(Sent::refused).toList())).isLessThan(SECOND);
    assertThat(load.stream().filter(Sent::installed).count()).isGreaterThan(30 * 800 * 8 / 10);
  }

  /** As one does after a pause, or while its code is not compiled yet. */
  @ParameterizedTest
  @ValueSource(ints = {200, 500, 1500, 3000})
  void aControllerThatLongReadsLateTakesAllThatHasRoom(int unreadMs) {
    assertThat(Admission.screen(MILLISECONDS.toNanos(unreadMs))).isNull();
    cluster.run(5000);
    cluster.unreadMs = unreadMs;
    List<Sent> load = sendEachMs(3, 10_000);
    cluster.run(1000);
    assertThat(load).allMatch(Sent::installed);
  }

  @Test
  void aChangeWhoseTimeWasUpBeforeItWasReadIsRefusedUnparsed() {
    assertThat(Admission.screen(Deadlines.WAIT)).extracting(Response::status).isEqualTo(429);
  }

  @Test
  void theTimeUnreadCountsTowardsAFloodsRefusal() {
    cluster.changesSavedASecond = 1000;
    cluster.run(1000);
    cluster.unreadMs = 600;
    List<Sent> modest = cluster.keepSending(0, Job.small("modest", 0));
    List<Sent> refused = sendEachMs(9, 5000).stream().filter(Sent::refused).toList();
    assertThat(refused).hasSizeGreaterThan(35_000);
    assertThat(worst(refused)).isLessThan(SECOND);
    assertThat(modest).noneMatch(Sent::refused);
  }

  @Test
  void aFloodIsRefusedInTimeThoughTheThreadThatGivesTheTurnsHangs() {
    cluster.changesSavedASecond = 1000;
    var _ = sendEachMs(9, 3000);
    cluster.hung = 0;
    List<Sent> load = sendEachMs(9, 3000);
    cluster.run(1000);
    assertThat(load).allMatch(it -> it.refused() || it.admitted);
    assertThat(worst(load.stream().filter(Sent::refused).toList())).isLessThan(SECOND);
  }

  /** They take over three seconds, which would be an overload at any other time. */
  @Test
  void theClientsThatWaitedForAControllersStartAreNotRefused() {
    cluster.afterOutage = true;
    cluster.changesSavedASecond = 2500;
    List<Sent> load = new ArrayList<>(sendEachMs(60, 200));
    for (int ms = 0; ms < 6000; ms++) {
      cluster.changesSavedASecond = 2500 + ms;
      load.addAll(sendEachMs(2, 1));
    }
    cluster.run(3000);
    assertThat(load).allMatch(Sent::installed);
  }

  @Test
  void norAreTheyWhileTheLayersBelowAreStillStarting() {
    cluster.afterOutage = true;
    cluster.reported = written -> cluster.ms < 4500 ? 0 : written;
    List<Sent> load = new ArrayList<>(sendUnevenly(30_000, 200));
    load.addAll(sendUnevenly(2000, 6000));
    cluster.run(1000);
    assertThat(load).allMatch(Sent::installed);
  }

  @Test
  void norWhileTheBulkLaneIsLate() {
    cluster.afterOutage = true;
    cluster.bulkMs = 2000;
    cluster.send(1, new Job("/busy", false, 50, IntStream.range(100, 200).toArray(), 0, true));
    cluster.run(1000);
    List<Sent> burst =
        IntStream.range(0, 300).mapToObj(_ -> cluster.send(0, Job.small("/busy", 0))).toList();
    cluster.run(10_000);
    assertThat(burst).allMatch(Sent::installed);
  }

  /** The busy tenant's line is short when its first changes are judged. */
  @Test
  void inAFloodNoChangeWaitsLongForTheBulkLane() {
    var _ = sendUnevenly(20_000, 2000);
    cluster.bulkMs = 6000;
    cluster.send(1, new Job("/busy", false, 50, IntStream.range(100, 200).toArray(), 0, true));
    var _ = sendUnevenly(20_000, 1000);
    List<Sent> burst =
        IntStream.range(0, 100).mapToObj(_ -> cluster.send(0, Job.small("/busy", 0))).toList();
    var _ = sendUnevenly(20_000, 5000);
    assertThat(worst(burst.stream().filter(Sent::refused).toList())).isLessThan(SECOND);
  }

  /** A cold cluster has come to speed, and its clients have a backlog and 15,000 connections. */
  @Test
  void refusalsEndOnceAllThatWaitsGetsThroughInTime() {
    IntStream.range(0, 3).forEach(node -> cluster.node(node).switches(4000));
    cluster.changesSavedASecond = 5000;
    var random = new Random(1);
    List<List<Sent>> clients =
        IntStream.range(0, 15_000)
            .mapToObj(i -> cluster.keepSending(i % 3, uneven(random), false))
            .toList();
    cluster.run(3000);
    assertThat(clients.stream().flatMap(List::stream)).anyMatch(Sent::refused);
    cluster.changesSavedASecond = 20_000;
    cluster.run(11_000);
    assertThat(clients.stream().flatMap(List::stream).filter(it -> it.startMs > 7000))
        .noneMatch(Sent::refused);
  }

  /** Operators' changes for many tenants, at each controller in turn. */
  private List<Sent> sendEachMs(int changes, int millis) {
    List<Sent> load = new ArrayList<>();
    for (int ms = 0; ms < millis; ms++) {
      for (int i = 0; i < changes; i++, sentInAll++) {
        load.add(cluster.send(sentInAll % 3, Job.small("/t" + sentInAll % 400, sentInAll % 50)));
      }
      cluster.run(1);
    }
    return load;
  }

  @Test
  void theTimesAddUpToThePromise() {
    long failure = 2 * SECOND;
    assertThat(Deadlines.PROMISE).isEqualTo(10 * SECOND);
    assertThat(Deadlines.DEADLINE + failure).isLessThan(Deadlines.PROMISE);
    assertThat(Deadlines.WAIT + ClusterBacklog.UNSAVED + 2 * Deadlines.BACKLOG)
        .as("when a failure halves the speed")
        .isLessThan(Deadlines.PROMISE);
    assertThat(Deadlines.UNREAD + QueueSpeed.DRAINS_IN).isLessThan(Deadlines.WAIT);
    assertThat(Deadlines.VERDICT + Deadlines.ANSWER).isLessThan(SECOND);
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
  @CsvSource({"1e9, 1300", "1e9, 8000", "3000, 1e9"})
  void aFloodIsRefusedBeforeTheLogAndAModestTenantIsNot(
      double changesSavedASecond, double changesWrittenASecond) {
    cluster.changesSavedASecond = changesSavedASecond;
    cluster.changesWrittenASecond = changesWrittenASecond;
    List<Sent> modest = cluster.keepSending(2, Job.small("modest", 0));
    List<Sent> flood = new ArrayList<>();
    for (int i = 0; i < 20 * 20_000; i++) {
      flood.add(cluster.send(i % 2, Job.small("/t" + i % 300, i % 50)));
      cluster.run(i % 20 == 0 ? 1 : 0);
    }
    cluster.run(10_000);

    assertThat(flood).allMatch(sent -> sent.installed() || (sent.refused() && !sent.admitted));
    assertThat(worst(flood)).isLessThan(10 * SECOND);
    assertThat(worst(flood.stream().filter(Sent::refused).toList())).isLessThan(SECOND);
    assertThat(flood.stream().filter(Sent::installed).count())
        .isGreaterThan((long) (15 * Math.min(changesSavedASecond, changesWrittenASecond)));
    assertThat(modest).noneMatch(Sent::refused);
  }

  @ParameterizedTest
  @ValueSource(strings = {"heavy", "/heavy"})
  void theHeaviestPayersRevocationsPassAFlood(String heavy) {
    cluster.changesWrittenASecond = 1000;
    List<Sent> revocations = new ArrayList<>();
    List<Sent> others = new ArrayList<>();
    for (int ms = 0; ms < 10_000; ms++) {
      others.add(cluster.send(0, Job.small(heavy, 0)));
      for (int node = 0; node < 3; node++) {
        cluster.send(node, Job.small("/t" + ms % 500, ms % 50));
      }
      if (ms > 3000 && ms % 1500 == 0) {
        revocations.add(cluster.send(0, Job.small(heavy, 0), true));
      }
      cluster.run(1);
    }
    cluster.run(5000);
    assertThat(others.stream().filter(Sent::refused).count()).isGreaterThan(9000);
    assertThat(revocations).allMatch(Sent::installed);
  }

  @Test
  void aFloodThatTheLayersBearWithADelayIsSoonTakenWhole() {
    var past = new ArrayDeque<>(Collections.nCopies(400, 0L));
    cluster.reported =
        written -> {
          past.add(written);
          return past.remove();
        };
    List<Sent> flood = new ArrayList<>();
    for (int i = 1; i <= 4 * 20_000; i++) {
      flood.add(cluster.send(i % 3, Job.small("/t" + i % 300, i % 50)));
      cluster.run(i % 20 == 0 ? 1 : 0);
    }
    cluster.run(1000);
    assertThat(flood.stream().skip(3 * 20_000).filter(Sent::installed).count()).isEqualTo(20_000);
  }

  @Test
  void aFloodOfRevocationsKeepsNobodyElseOut() {
    cluster.changesWrittenASecond = 1000;
    List<Sent> modest = cluster.keepSending(0, Job.small("/modest", 0));
    for (int i = 0; i < 24_000; i++) {
      cluster.send(0, Job.small("/t" + i % 10, i % 50), true);
      cluster.run(i % 3 == 0 ? 1 : 0);
    }
    assertThat(modest).hasSizeGreaterThan(3).noneMatch(Sent::refused);
  }

  @Test
  void aBurstWaitsForTheLogAndIsNotRefused() {
    cluster.changesSavedASecond = 2500;
    List<Sent> burst = new ArrayList<>();
    for (int i = 0; i < 5000; i++) {
      burst.add(cluster.send(0, Job.small("/t" + i % 300, i % 50)));
      cluster.run(i % 20 == 0 ? 1 : 0);
    }
    cluster.run(3000);
    assertThat(burst).allMatch(Sent::installed);
  }

  /** Half of the load is three tenants'. The first four seconds leave a backlog of three. */
  @Test
  void aRefusedChangeKeepsItsPlaceSoThatNoneIsRefusedAgainAndAgain() {
    List<CompletableFuture<Long>> load = new ArrayList<>();
    var random = new Random(1);
    for (int ms = 0; ms < 25_000; ms++) {
      cluster.changesSavedASecond = ms < 4000 ? 500 : 2300;
      for (int i = 0; i < 2; i++) {
        Job job = Job.small("/t" + random.nextInt(i == 0 ? 3 : 300), ms % 50);
        load.add(cluster.insist(random.nextInt(3), job, "key-" + load.size()));
      }
      cluster.run(1);
    }
    cluster.run(5000);
    assertThat(load.stream().mapToLong(took -> took.getNow(Long.MAX_VALUE)).max().orElseThrow())
        .isLessThan(10_000);
  }

  /**
   * As on a cold cluster. The backlog is of three seconds, and of twenty for the heaviest payer.
   */
  @Test
  void aBacklogThatCanBeWorkedOffInTimeIsNotLeftToTheHeaviestPayerAlone() {
    List<CompletableFuture<Long>> load = new ArrayList<>();
    List<Sent> modest = cluster.keepSending(2, Job.small("/modest", 0));
    var random = new Random(1);
    for (int ms = 0; ms < 30_000; ms++) {
      cluster.changesSavedASecond = ms < 6000 ? 1000 : 2250;
      for (int i = 0; i < 2; i++) {
        Job job = Job.small("/t" + (int) Math.pow(300, random.nextDouble()), ms % 50);
        load.add(cluster.insist(random.nextInt(3), job, "key-" + load.size()));
      }
      cluster.run(1);
    }
    cluster.run(10_000);
    assertThat(load.stream().mapToLong(took -> took.getNow(Long.MAX_VALUE)).max().orElseThrow())
        .isLessThan(10_000);
    assertThat(modest).noneMatch(Sent::refused);
  }

  @Test
  void aLargeClusterTakesABurstFromRestThoughItsLayersAnswerLate() {
    IntStream.range(0, 3).forEach(node -> cluster.node(node).switches(4000));
    var past = new ArrayDeque<>(Collections.nCopies(600, 0L));
    cluster.reported =
        written -> {
          past.add(written);
          return past.remove();
        };
    List<Sent> burst = new ArrayList<>();
    for (int i = 1; i <= 3 * 10_000; i++) {
      burst.add(cluster.send(i % 3, Job.small("/t" + i % 300, i % 50)));
      cluster.run(i % 10 == 0 ? 1 : 0);
    }
    cluster.run(1000);
    assertThat(burst.stream().filter(Sent::installed).count()).isEqualTo(burst.size());
  }

  @ParameterizedTest
  @ValueSource(ints = {600, 1000})
  void itKeepsTheBoundThoughItIsFarSlowerThanItsSize(int speed) {
    IntStream.range(0, 3).forEach(node -> cluster.node(node).switches(15_000));
    assertThat(worstOfAFlood(_ -> speed)).isLessThan(8000);
  }

  @Test
  void aControllerThatAppliesLateTakesThatForNoOverload() {
    List<Sent> load = new ArrayList<>();
    for (int ms = 0; ms < 9000; ms++) {
      cluster.trailsMs = Math.clamp((ms - 3000) / 3, 0, 900);
      for (int i = 0; i < Math.min(21, ms / 100); i++) {
        load.add(cluster.send(i % 3, Job.small("/t" + load.size() % 300, load.size() % 50)));
      }
      cluster.run(1);
    }
    cluster.run(1000);
    assertThat(load.stream().filter(Sent::refused).count()).isZero();
    assertThat(worst(load)).isLessThan(SECOND / 10);
  }

  @Test
  void aControllerThatHearsNoChassisControllerGoesByTheOthers() {
    cluster.deaf = 0;
    List<Sent> load = new ArrayList<>();
    for (int i = 0; i < 4 * 10_000; i++) {
      load.add(cluster.send(0, Job.small("/t" + i % 300, i % 50)));
      cluster.run(i % 4 == 0 ? 1 : 0);
    }
    assertThat(load).allMatch(sent -> sent.admitted);
  }

  private long worst(List<Sent> sent) {
    return sent.stream()
        .mapToLong(
            each -> MILLISECONDS.toNanos((each.endMs < 0 ? cluster.ms : each.endMs) - each.startMs))
        .max()
        .orElseThrow();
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

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aControllerWhoseLinksBelowHaveClosedAdmitsNoMoreThanTheyWrite(int cutOff) {
    cluster.changesWrittenASecond = 1000;
    cluster.send(0, Job.small("first", 0));
    cluster.run(1000);
    cluster.cutOff = cutOff;
    cluster.run(5000);
    List<Sent> load = new ArrayList<>();
    for (int ms = 0; ms < 20_000; ms++) {
      for (int i = 0; i < 3; i++) {
        load.add(cluster.send(cutOff, Job.small("/t" + ms % 500, ms % 50)));
      }
      cluster.run(1);
    }
    cluster.run(10_000);
    assertThat(load)
        .allMatch(it -> it.refused() || (it.installed() && it.endMs - it.startMs < 10_000));
    assertThat(load.stream().filter(Sent::installed)).hasSizeGreaterThan(15_000);
  }

  @Test
  void theOlderTheWorkBelowTheLessAChangeMayWait() {
    cluster.reported = _ -> 0;
    for (int ms = 0; ms < 200; ms++) {
      cluster.send(0, Job.small("/t" + ms, 0));
      cluster.run(1);
    }
    cluster.run(4800);
    Sent late = cluster.send(0, Job.small("/late", 0));
    cluster.run(1500);
    cluster.reported = written -> written;
    cluster.run(500);
    assertThat(late.refused()).as("it had waited 1.5 s, with 6.5 s of work below").isTrue();
  }

  @Test
  void oneQuickSecondInAFloodLetsInNoMoreThanCanBeWritten() {
    var backlog = new ClusterBacklog(128, 0);
    for (int tenth = 1; tenth <= 90; tenth++) {
      long drained = tenth <= 80 ? 50 : 500;
      backlog.add(tenth, drained, tenth * SECOND / 10);
      backlog.heard(tenth);
      backlog.update(2000, false, false, tenth * SECOND / 10);
    }
    IntStream.range(0, 4000).forEach(_ -> backlog.add(91, 1, 9 * SECOND));
    assertThat(backlog.room(0, 1, false)).as("behind 8 s of work at the usual speed").isNegative();
  }

  @ParameterizedTest
  @ValueSource(ints = {9000, 9430, 10_000, 10_720, 11_580})
  void whatIsAcceptedIsInstalledInTimeThoughTheLayersSlowDownUnderAFlood(int fromMs) {
    assertThat(worstOfAFlood(ms -> ms < fromMs ? 1000 : 150)).isLessThanOrEqualTo(10_000);
  }

  @Test
  @KnownBug("sudden-slowdown-passes-the-bound")
  void soItIsWhenTheySlowDownTwentyfold() {
    long worst = worstOfAFlood(ms -> ms < 10_000 ? 1000 : 50);
    KnownBugs.demand(() -> assertThat(worst).isLessThanOrEqualTo(10_000));
  }

  @Test
  void soItIsWhenTheInputControllersHardlyRun() {
    cluster.changesSavedASecond = 60;
    assertThat(worstOfAFlood(_ -> 1000)).isLessThanOrEqualTo(10_000);
  }

  /** Over a hundred changes may always be on their way to the log, however slow it is. */
  @Test
  @KnownBug("starved-cores-pass-the-bound")
  void soItIsWhenTheyRunEvenLess() {
    cluster.changesSavedASecond = 25;
    long worst = worstOfAFlood(_ -> 1000);
    KnownBugs.demand(() -> assertThat(worst).isLessThanOrEqualTo(10_000));
  }

  @Test
  @KnownBug("changes-miss-the-bound-after-outages")
  void theClientsOfALongOutageAreAllServedInTime() {
    cluster.changesSavedASecond = 400;
    List<CompletableFuture<Long>> load =
        IntStream.range(0, 5000)
            .mapToObj(i -> cluster.insist(i, Job.small("/t" + i % 300, i % 50), "key-" + i))
            .toList();
    cluster.run(20_000);
    long worst = load.stream().mapToLong(CompletableFuture::resultNow).max().orElseThrow();
    KnownBugs.demand(() -> assertThat(worst).isLessThanOrEqualTo(10_000));
  }

  /** In milliseconds, of 3,000 changes a second, given how many are written at each moment. */
  private long worstOfAFlood(IntUnaryOperator speed) {
    List<Sent> load = new ArrayList<>();
    for (int ms = 0; ms < 20_000; ms++) {
      cluster.changesWrittenASecond = speed.applyAsInt(ms);
      for (int node = 0; node < 3; node++) {
        load.add(cluster.send(node, Job.small("/t" + ms % 500, ms % 50)));
      }
      cluster.run(1);
    }
    cluster.run(40_000);
    assertThat(load).allMatch(it -> it.refused() || it.installed());
    return load.stream().mapToLong(it -> it.endMs - it.startMs).max().orElseThrow();
  }
}
