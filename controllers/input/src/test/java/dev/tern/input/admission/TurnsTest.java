package dev.tern.input.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.input.admission.ModelCluster.Job;
import dev.tern.input.admission.ModelCluster.Sent;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Who goes first when there is no room for all. */
class TurnsTest extends AdmissionStory {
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
  void aFloodOfRevocationsKeepsNobodyElseOut() {
    cluster.changesWrittenASecond = 1000;
    List<Sent> modest = cluster.keepSending(0, Job.small("/modest", 0));
    for (int i = 0; i < 24_000; i++) {
      cluster.send(0, Job.small("/t" + i % 10, i % 50), true);
      cluster.run(i % 3 == 0 ? 1 : 0);
    }
    assertThat(modest).hasSizeGreaterThan(3).noneMatch(Sent::refused);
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
}
