package dev.tern.input.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.input.admission.ModelCluster.Job;
import dev.tern.input.http.Deadlines;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdmissionTest extends AdmissionStory {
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
}
