package dev.tern.input.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.input.admission.ModelCluster.Job;
import dev.tern.input.admission.ModelCluster.Sent;
import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is accepted is installed in time, though the cluster slows down. */
class SlowdownsTest extends AdmissionStory {
  @Test
  void aHeavyLoadKeepsTheBoundWhenTheLayersSlowDownTwentyfold() {
    var _ = sendUnevenly(20_000, 3000);
    cluster.changesWrittenASecond = 1000;
    List<Sent> load = sendUnevenly(20_000, 5000);
    cluster.run(10_000);
    assertThat(worst(load)).isLessThan(6 * SECOND);
    assertThat(worst(load.stream().filter(Sent::refused).toList())).isLessThan(SECOND);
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

  @ParameterizedTest
  @ValueSource(ints = {600, 1000})
  void itKeepsTheBoundThoughItIsFarSlowerThanItsSize(int speed) {
    IntStream.range(0, 3).forEach(node -> cluster.node(node).switches(15_000));
    assertThat(worstOfAFlood(_ -> speed)).isLessThan(8000);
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

  /**
   * Cold code goes from a tenth of its speed to all in 20 s. In order, none would wait over 8 s.
   */
  @Test
  @KnownBug("cold-cluster-passes-the-bound")
  void soAreThoseOfAFreshClusterThatIsOfferedNearlyItsCapacity() {
    List<CompletableFuture<Long>> load = new ArrayList<>();
    for (int ms = 0; ms < 40_000; ms++) {
      cluster.changesSavedASecond = Math.min(1100, 110 + ms * 0.05);
      load.add(cluster.insist(ms, Job.small("/t" + ms % 300, ms % 50), "key-" + ms));
      cluster.run(1);
    }
    cluster.run(30_000);
    long worst = load.stream().mapToLong(CompletableFuture::resultNow).max().orElseThrow();
    KnownBugs.demand(() -> assertThat(worst).isLessThanOrEqualTo(10_000));
  }

  /** The flood's client sends each change until it is saved, as the others do. */
  @Test
  void aModestPayerThatHasFallenTenSecondsBehindAFloodKeepsItsTurns() {
    cluster.changesSavedASecond = 400;
    var random = new Random(1);
    List<CompletableFuture<Long>> modest = new ArrayList<>();
    for (int ms = 0; ms < 40_000; ms++) {
      boolean floods = ms % 10 < 7;
      Job job = Job.small(floods ? "/flood" : "/t" + random.nextInt(100), ms % 50);
      CompletableFuture<Long> took = cluster.insist(ms, job, "key-" + ms);
      if (!floods) {
        modest.add(took);
      }
      cluster.run(1);
    }
    cluster.run(40_000);
    assertThat(modest.stream().mapToLong(took -> took.getNow(Long.MAX_VALUE)).max().orElseThrow())
        .isLessThan(20_000);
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
