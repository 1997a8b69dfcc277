package dev.tern.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.confirm.tier.InstallStatus.Reporter;
import dev.tern.input.admission.ChassisProgress;
import dev.tern.input.admission.ModelCluster;
import dev.tern.input.admission.ModelCluster.Job;
import dev.tern.input.admission.ModelCluster.Sent;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Troubles that are not overload refuse nothing of an ordinary load. */
class OrdinaryLoadTest {
  private final ModelCluster cluster = new ModelCluster(3);
  private final List<Sent> load = new ArrayList<>();
  private String prefix = "/t";

  /** While there is no leader, clients try every controller, so each gets the whole load. */
  @ParameterizedTest
  @CsvSource({"/t, 300", "/t, 600", "/t, 1400", "t, 300", "t, 600", "t, 1400"})
  void anElectionRefusesNothingThoughAFloodCameBefore(String payers, int electionMs) {
    cluster.changesSavedASecond = 3000;
    send(15_000, 1, 3000);
    assertThat(refused()).isPositive();
    prefix = payers;
    send(700, 1, 15_000);
    load.clear();

    cluster.stallLog(electionMs);
    send(2100, 1, electionMs);
    send(700, 1, 3000);
    assertAllInstalled();
  }

  @Test
  void aFloodIsStillRefusedQuicklyDuringAndAfterAnElection() {
    cluster.changesSavedASecond = 3000;
    cluster.stallLog(1400);
    send(15_000, 1, 10_000);
    cluster.run(10_000);
    assertThat(refused()).isGreaterThan(load.size() / 2);
    assertThat(load)
        .allMatch(
            sent ->
                sent.endMs >= 0 && sent.endMs - sent.startMs < (sent.refused() ? 1000 : 10_000));
  }

  @ParameterizedTest
  @ValueSource(strings = {"/t", "t"})
  void coldShardsAndATierThatIsCatchingUpRefuseNothing(String payers) {
    prefix = payers;
    var cold = new Reporter("cold", 1, 2, false, false, 0, 0);
    var catchingUp = new Reporter("new", 0, 3, true, false, 5, 0);
    send(2000, 3, 2000);
    cluster.reported = written -> progress(replica(0, written), cold);
    send(2000, 3, 10_000);
    cluster.reported = _ -> progress(cold);
    send(2000, 3, 10_000);
    cluster.reported = written -> progress(replica(0, written), replica(1, written), catchingUp);
    send(2000, 3, 10_000);
    assertAllInstalled();
  }

  /** They slow down until they take two seconds, and report twice a second. */
  @ParameterizedTest
  @ValueSource(strings = {"/t", "t"})
  void layersThatTakeSecondsButKeepUpRefuseNothing(String payers) {
    prefix = payers;
    List<Long> byMs = new ArrayList<>();
    cluster.reported =
        written -> {
          int now = byMs.size();
          byMs.add(written);
          return byMs.get(Math.max(0, now - now % 500 - Math.min(now / 4, 1500)));
        };
    send(2000, 3, 30_000);
    assertAllInstalled();
  }

  private static Reporter replica(int shard, long written) {
    return new Reporter("chassis", shard, 2, true, false, written, 0);
  }

  private static long progress(Reporter... reporters) {
    return new ChassisProgress(List.of(reporters)).atWork().drained(0);
  }

  /** One tenant sends a twentieth of the changes. */
  private void send(int perSecond, int controllers, int millis) {
    int i = 0;
    for (int ms = 1; ms <= millis; ms++) {
      for (; i < (long) ms * perSecond / 1000; i++) {
        String payer = prefix + (i % 20 == 0 ? 0 : i % 997);
        load.add(cluster.send(i % controllers, Job.small(payer, i % 50)));
      }
      cluster.run(1);
    }
  }

  private long refused() {
    return load.stream().filter(Sent::refused).count();
  }

  private void assertAllInstalled() {
    cluster.run(1000);
    assertThat(refused()).isZero();
    assertThat(load.stream().filter(Sent::installed).count()).isEqualTo(load.size());
  }
}
