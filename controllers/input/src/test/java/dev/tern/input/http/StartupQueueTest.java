package dev.tern.input.http;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.sim.SimWorld;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StartupQueueTest {
  private final SimWorld world = new SimWorld(1);
  private final List<String> fates = new ArrayList<>();
  private boolean ready;
  private boolean loaded;
  private int looks;
  private final StartupQueue startupQueue =
      new StartupQueue(
          world.host("a").newLoop("installs"),
          () -> ready,
          answer -> {
            looks++;
            answer.accept(loaded);
          });

  private void knock(int times, int thenMillis) {
    for (int i = 0; i < times; i++) {
      var letIn = startupQueue.knock();
      if (letIn == null) {
        fates.add("at once");
      } else {
        letIn.thenAccept(yes -> fates.add(yes ? "let in" : "refused"));
      }
    }
    world.run(ofMillis(thenMillis));
  }

  private void flood() {
    knock(1000, 100);
    assertThat(fates).hasSize(500).containsOnly("at once");
    fates.clear();
  }

  @Test
  void aUsualLoadNeverWaitsAndNorDoesAFloodOnceTheLogWasReady() {
    for (int i = 0; i < 100; i++) {
      knock(70, 100);
    }
    ready = true;
    knock(1, 0);
    ready = false;
    knock(5000, 0);
    assertThat(fates).hasSize(12_001).containsOnly("at once");
    assertThat(looks).isZero();
  }

  @Test
  void onlyAControllerForWhichManyChangesWaitedServesAnOutageAndOnlyForTenSeconds() {
    knock(100, 100);
    assertThat(startupQueue.afterOutage()).isFalse();
    knock(1, 100);
    ready = true;
    knock(1, 9000);
    assertThat(startupQueue.afterOutage()).isTrue();
    knock(1, 1000);
    assertThat(startupQueue.afterOutage()).isFalse();
  }

  @Test
  void aFloodWaitsForTheLogAndThenForTheLowerLayers() {
    flood();
    ready = true;
    knock(1, 500);
    assertThat(fates).isEmpty();
    loaded = true;
    knock(0, 20);
    assertThat(fates).hasSize(501).containsOnly("let in");
    assertThat(startupQueue.knock()).isNull();
  }

  @Test
  void whatHasWaitedTwoSecondsIsRefusedAndAFloodThatEndsLeavesNothingBehind() {
    flood();
    knock(0, 2000);
    assertThat(fates).hasSize(500).containsOnly("refused");
    int before = looks;
    knock(1, 1000);
    assertThat(fates).endsWith("at once");
    assertThat(looks).isEqualTo(before);
  }

  @Test
  void lowerLayersThatNeverLoadAreAwaitedForSevenSeconds() {
    flood();
    ready = true;
    for (int i = 0; i < 69; i++) {
      knock(1, 100);
    }
    assertThat(fates).containsOnly("refused");
    knock(1, 200);
    assertThat(fates).hasSize(570).endsWith("let in");
    assertThat(startupQueue.knock()).isNull();
  }
}
