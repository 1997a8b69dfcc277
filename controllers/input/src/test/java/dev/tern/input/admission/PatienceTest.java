package dev.tern.input.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.input.admission.ModelCluster.Job;
import dev.tern.input.admission.ModelCluster.Sent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Stalls, bursts and starts delay changes, and refuse none that can be in time. */
class PatienceTest extends AdmissionStory {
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

  /** Its 5,000 a second reach the two controllers that are left in several copies. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void soItDoesInARegionThatLosesOrRegainsAZone(boolean election) {
    IntStream.range(0, 3).forEach(node -> cluster.node(node).switches(15_000));
    List<Sent> load = new ArrayList<>(sendEachMs(5, 3000));
    int stallMs = election ? 1200 : 3000;
    long held = cluster.group;
    cluster.stallLog(election ? stallMs : 0);
    cluster.reported = written -> cluster.ms < 3000 + stallMs ? held : written;
    for (int i = 0; i < 14 * stallMs; i++) {
      load.add(cluster.send(i % 2, Job.small("/t" + i % 400, i % 50)));
      cluster.run(i % 14 == 0 ? 1 : 0);
    }
    load.addAll(sendEachMs(5, 3000));
    cluster.run(1000);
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
}
