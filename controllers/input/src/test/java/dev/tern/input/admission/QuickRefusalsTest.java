package dev.tern.input.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.input.admission.ModelCluster.Job;
import dev.tern.input.admission.ModelCluster.Sent;
import dev.tern.input.http.Deadlines;
import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import dev.tern.node.http.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In an overload, a refusal comes within a second. */
class QuickRefusalsTest extends AdmissionStory {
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
    assertThat(slowestRefusal(load)).isLessThan(SECOND);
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
    assertThat(slowestRefusal(load)).isLessThan(SECOND);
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
    assertThat(slowestRefusal(load)).isLessThan(SECOND);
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
    assertThat(slowestRefusal(load)).isLessThan(SECOND);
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
    assertThat(slowestRefusal(load)).isLessThan(SECOND);
  }

  /** The layers were on time while the log was the limit, and its queue would have been too. */
  @ParameterizedTest
  @ValueSource(ints = {2000, 4000, 6000})
  void norDoesAQueueForTheLogStayForLayersThatThenStop(int stopsAtMs) {
    cluster.changesSavedASecond = 13_000;
    List<Sent> load = new ArrayList<>(sendUnevenly(16_000, stopsAtMs));
    cluster.changesWrittenASecond = 0;
    load.addAll(sendUnevenly(16_000, 4500));
    assertThat(slowestRefusal(load)).isLessThan(SECOND);
  }

  /** The load is no more than the cluster is built for, and its queue is short at times. */
  @ParameterizedTest
  @ValueSource(ints = {7500, 8150, 9000})
  void onceAnOverloadHasBegunNothingStays(int slowsAtMs) {
    cluster.changesSavedASecond = 4000;
    List<Sent> load = new ArrayList<>(sendUnevenly(6000, slowsAtMs));
    cluster.changesWrittenASecond = 400;
    load.addAll(sendUnevenly(6000, 4500));
    assertThat(slowestRefusal(load)).isLessThan(SECOND);
  }

  /** Another controller writes the budgets, and has room. */
  @Test
  void inAnOverloadNoChangeWaitsLongForABudget() {
    cluster.rulesPerMs = 10;
    cluster.changesSavedASecond = 2000;
    List<Sent> large = new ArrayList<>();
    for (int ms = 0; ms < 10_000; ms++) {
      for (int i = 0; i < 20; i++) {
        cluster.send(0, Job.small("/t" + (20 * ms + i) % 400, 1 + ms % 400));
      }
      if (ms > 2000 && ms % 500 == 0) {
        large.add(cluster.send(0, Job.large("large" + ms, 30_000, 0)));
      }
      cluster.run(1);
    }
    assertThat(large).anyMatch(Sent::installed);
    assertThat(slowestRefusal(large)).isLessThan(SECOND);
  }

  /**
   * The switches fill up, so the log defers changes that have waited for it already. The clients
   * have 15,000 connections.
   */
  @ParameterizedTest
  @CsvSource({"11000, 1, 5", "60000, 1, 5", "11000, 22, 110", "60000, 22, 110"})
  void norDoesOneThatHasWaitedForTheLogFirst(int savedASecond, int oneIn, int rules) {
    List<Sent> refused = refusedAsTheSwitchesFill(savedASecond, oneIn, rules);
    assertThat(refused.stream().filter(it -> it.endMs - it.startMs >= 1000).count())
        .isLessThanOrEqualTo(refused.size() / 500);
    assertThat(refused).allMatch(it -> it.endMs - it.startMs < 4500);
    assertThat(refused).hasSizeGreaterThan(1000);
  }

  @Test
  @KnownBug("deferred-change-is-refused-late")
  void norDoTheLastFewOfThose() {
    List<Sent> refused = refusedAsTheSwitchesFill(11_000, 1, 5);
    KnownBugs.demand(() -> assertThat(worst(refused)).isLessThan(SECOND));
  }

  private List<Sent> refusedAsTheSwitchesFill(int savedASecond, int oneIn, int rules) {
    cluster.changesSavedASecond = savedASecond;
    var random = new Random(1);
    int[] open = new int[3];
    List<Sent> load = new ArrayList<>();
    for (int i = 0; i < 18 * 8000; i++) {
      cluster.rulesPerMs = cluster.ms < 3000 ? 120 : 25;
      int node = i % 3;
      if (open[node] < 5000) {
        open[node]++;
        String payer = "/t" + (int) Math.pow(30, random.nextDouble());
        int written = i % oneIn == 0 ? rules : 0;
        load.add(cluster.send(node, new Job(payer, false, written, new int[] {0, 1}, 0, true)));
        load.getLast().answered.thenRun(() -> open[node]--);
      }
      cluster.run(i % 18 == 0 ? 1 : 0);
    }
    cluster.run(5000);
    return load.stream().filter(Sent::refused).toList();
  }

  @Test
  void anOverloadAfterAStartIsRefusedQuicklyOnceOneChangeHasWaitedInVain() {
    cluster.afterOutage = true;
    cluster.changesSavedASecond = 500;
    var _ = sendEachMs(3, 4500);
    List<Sent> load = sendEachMs(3, 5000);
    assertThat(slowestRefusal(load)).isLessThan(SECOND);
  }

  private long slowestRefusal(List<Sent> load) {
    return worst(load.stream().filter(Sent::refused).toList());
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
    assertThat(slowestRefusal(load)).isLessThan(SECOND);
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
}
