package dev.tern.input;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.Limits;
import dev.tern.confirm.LaggingSwitch.Condition;
import dev.tern.input.ModelCluster.Job;
import dev.tern.input.ModelCluster.Sent;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionTest {
  private static final long SECOND = SECONDS.toNanos(1);

  private ModelCluster cluster = new ModelCluster(3);

  @Test
  void aCalmLoadNeverWaitsAndTheControllersSayNothing() {
    for (int ms = 0; ms < 3000; ms++) {
      for (int node = 0; node < 2; node++) {
        assertThat(cluster.send(node, Job.small("t" + ms % 500, ms % 50)).admitted).isTrue();
      }
      cluster.run(1);
    }
    assertThat(cluster.reports).isZero();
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
    cluster.run(8000); // The first burst is in the log before its cost is known.
    near.clear();
    cluster.run(10_000);
    assertThat(near).isNotEmpty().noneMatch(Sent::refused);
    assertThat(worst(near)).isLessThan(3 * SECOND);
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

  @Test
  void aControllerThatDiesWithTheBatonLosesIt() {
    cluster.send(0, Job.large("a", 1000, 0));
    cluster.run(3);
    cluster.dead = 0;
    Sent next = cluster.send(1, Job.large("b", 1000, 1));
    cluster.run(2500);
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
}
