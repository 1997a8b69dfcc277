package dev.tern.chassis;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.sim.Seeds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Twins under steady changes: a replica steps in only if it would do better. */
class BusyTwinsTest {
  @Test
  void loadAloneCausesNoTakeover() {
    Seeds.play(
        3,
        seed -> {
          var story = new TwinStory(seed, 400, 40);
          story.slow.cost(ofNanos(500_000));
          story.other.cost(ofNanos(500_000));
          Duration worst = story.play(ofSeconds(8), ofMillis(50)).getLast();
          assertThat(worst).as("it is overloaded").isGreaterThan(ofMillis(250));
          assertThat(worst).isLessThan(ofSeconds(5));
          assertThat(story.overtaken()).isZero();
          assertThat(story.dumps()).isZero();
        });
  }

  @Test
  void aBusySurvivorReadsFewTablesAndStarvesNoSwitch() {
    Seeds.play(
        6,
        seed -> {
          var story = new TwinStory(seed, 400, 40);
          story.other.cost(ofNanos(500_000));
          story.bed.world.after(ofSeconds(1), story.slow::pause);
          story.bed.world.after(ofSeconds(3), story.slow::resume);
          Duration worst = story.play(ofSeconds(6), ofMillis(50)).getLast();
          assertThat(worst).isLessThan(ofSeconds(3));
          assertThat(story.dumps())
              .as("about one for each switch that it takes, and two for each of its own")
              .isLessThanOrEqualTo(650);
          assertThat(story.bed.served("chassis-0", true)).isEqualTo(200);
          assertThat(story.bed.served("chassis-1", false)).isZero();
        });
  }

  @Test
  void aSwitchWhoseRoundTripRisesToASecondIsStillServedInTime() {
    Seeds.play(
        3,
        seed -> {
          var story = new TwinStory(seed, 40, 4);
          story.bed.world.after(
              ofSeconds(1), () -> story.bed.machine(1).host().delay(ofSeconds(1)));
          Duration worst = story.play(ofSeconds(20), ofMillis(50)).getLast();
          assertThat(worst).isBetween(ofSeconds(1), ofSeconds(7));
        });
  }

  @Test
  void theReplicaWithTheQuickerPathTakesOverAndKeepsIt() {
    Seeds.play(
        5,
        seed -> {
          var story = new TwinStory(seed, 40, 4);
          story.slow.delay(ofMillis(25));
          story.expectReliefWithin(ofMillis(300));
          story.slow.delay(Duration.ZERO);
          story.expectHandBack();
        });
  }

  @Test
  void aReplicaThatStuttersIsRelieved() {
    Seeds.play(
        5,
        seed -> {
          var story = new TwinStory(seed, 40, 4);
          for (int at = 0; at < 5500; at += 80) {
            story.bed.world.after(ofMillis(at), story.slow::pause);
            story.bed.world.after(ofMillis(at + 40), story.slow::resume);
          }
          story.expectReliefWithin(ofMillis(400));
          story.expectHandBack();
        });
  }

  @Test
  void slowSwitchesChangeNoHands() {
    Seeds.play(
        5,
        seed -> {
          var story = new TwinStory(seed, 40, 4);
          story.bed.machines.subList(0, 10).forEach(each -> each.host().delay(ofMillis(25)));
          story.play(ofSeconds(5), ofMillis(20));
          story.expectEachToServeItsOwn();
          assertThat(story.overtaken()).isZero();
        });
  }

  @Test
  void twinsThatAreOnlyFarFromEachOtherOrEverythingStayAsTheyAre() {
    var story = new TwinStory(1, 40, 4);
    for (int ms = 1; ms <= 30; ms++) {
      story.slow.delay(ofMillis(ms));
      story.other.delay(ofMillis(ms));
      story.play(ofMillis(100), ofMillis(20));
      story.expectEachToServeItsOwn();
    }
    assertThat(story.overtaken()).isZero();
  }

  /** A tenth of the round trips take over 50 ms, and some over 100, on every path. */
  @Test
  void jitterChangesNoHands() {
    Seeds.play(
        3,
        seed -> {
          var story = new TwinStory(seed, 40, 4);
          var hosts = new ArrayList<>(story.bed.hosts.values());
          story.bed.machines.forEach(machine -> hosts.add(machine.host()));
          for (int at = 0; at < 13_000; at += 20) {
            story.bed.world.after(
                ofMillis(at),
                () -> hosts.forEach(host -> host.delay(jitter(story.bed.world.random()))));
          }
          story.play(ofSeconds(5), ofMillis(50));
          int overtaken = story.overtaken();
          int dumps = story.dumps();
          for (int look = 0; look < 16; look++) {
            story.play(ofMillis(250), ofMillis(50));
            story.expectEachToServeItsOwn();
          }
          assertThat(story.overtaken()).isEqualTo(overtaken);
          assertThat(story.dumps()).isEqualTo(dumps);
        });
  }

  @Test
  void stallsThatKeepOutlastingThePatienceLengthenIt() {
    var story = new TwinStory(1, 8, 4);
    int dumps = 0;
    for (int stall = 0; stall < 6; stall++) {
      dumps = stall == 3 ? story.dumps() : dumps;
      story.bed.world.cut("chassis-0", "chassis-1");
      story.bed.world.after(ofMillis(100), story.bed.world::heal);
      story.play(ofSeconds(2), ofMillis(50));
    }
    story.expectEachToServeItsOwn();
    assertThat(story.dumps()).isEqualTo(dumps);
  }

  private static Duration jitter(Random random) {
    return ofMillis(random.nextInt(12) == 0 ? random.nextInt(20, 100) : random.nextInt(1, 5));
  }
}
