package dev.tern.chassis;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.chassis.model.ModelSwitch;
import dev.tern.confirm.log.AwaitedChange;
import dev.tern.node.sim.Seeds;
import dev.tern.node.sim.SimHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Twins under steady changes: a replica steps in only if it would do better. */
class BusyTwinsTest {
  @Test
  void loadAloneCausesNoTakeover() {
    Seeds.play(
        3,
        seed -> {
          var story = new Story(seed, 400, 40);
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
          var story = new Story(seed, 400, 40);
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
          var story = new Story(seed, 40, 4);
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
          var story = new Story(seed, 40, 4);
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
          var story = new Story(seed, 40, 4);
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
          var story = new Story(seed, 40, 4);
          story.bed.machines.subList(0, 10).forEach(each -> each.host().delay(ofMillis(25)));
          story.play(ofSeconds(5), ofMillis(20));
          story.expectEachToServeItsOwn();
          assertThat(story.overtaken()).isZero();
        });
  }

  @Test
  void twinsThatAreOnlyFarFromEachOtherOrEverythingStayAsTheyAre() {
    var story = new Story(1, 40, 4);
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
          var story = new Story(seed, 40, 4);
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

  private static Duration jitter(Random random) {
    return ofMillis(random.nextInt(12) == 0 ? random.nextInt(20, 100) : random.nextInt(1, 5));
  }

  private static final class Story {
    final Bed bed;
    final SimHost slow;
    final SimHost other;
    private final int tenants;
    private final int dumpsBefore;
    private int overtakenBefore;

    Story(long seed, int switches, int tenants) {
      this.tenants = tenants;
      bed = new Bed(seed, switches, Map.of("chassis_audit_rules_per_second", 0L));
      slow = bed.hosts.get("chassis-0");
      other = bed.hosts.get("chassis-1");
      for (int key = 1; key <= switches; key++) {
        bed.cloud.ports.put(new Cloud.Slot(key, 1), 1 + key / 2 % tenants);
      }
      bed.commit();
      bed.converge();
      bed.world.run(ofSeconds(3));
      dumpsBefore = bed.machines.stream().mapToInt(ModelSwitch::fullDumps).sum();
      overtakenBefore = overtaken();
    }

    int dumps() {
      return bed.machines.stream().mapToInt(ModelSwitch::fullDumps).sum() - dumpsBefore;
    }

    int overtaken() {
      return bed.machines.stream().mapToInt(ModelSwitch::failedCommits).sum() - overtakenBefore;
    }

    /** Changes a few tenants in each group, and returns the install times in order of length. */
    List<Duration> play(Duration time, Duration gap) {
      var times = new ArrayList<Duration>();
      long groups = time.dividedBy(gap);
      for (int sent = 0; sent < groups; sent++) {
        int[] changed = bed.world.random().ints(tenants / 4, 1, tenants + 1).distinct().toArray();
        for (int tenant : changed) {
          bed.cloud.policies.merge(tenant, 1, (was, _) -> was % 3 + 1);
        }
        long began = bed.world.nanoTime();
        var _ =
            bed.await(new AwaitedChange(bed.commit(), changed, new int[0]), ofSeconds(10))
                .thenRun(() -> times.add(ofNanos(bed.world.nanoTime() - began)));
        bed.world.run(gap);
      }
      bed.until(() -> times.size() == groups);
      return times.stream().sorted().toList();
    }

    void expectReliefWithin(Duration time) {
      play(time, ofMillis(20));
      overtakenBefore += overtaken();
      assertThat(play(ofSeconds(5), ofMillis(20)).getLast()).isLessThan(ofMillis(25));
      assertThat(overtaken()).isZero();
    }

    void expectHandBack() {
      play(ofSeconds(3), ofMillis(20));
      expectEachToServeItsOwn();
      assertThat(dumps()).isZero();
    }

    void expectEachToServeItsOwn() {
      assertThat(bed.served("chassis-0", false) + bed.served("chassis-1", false)).isZero();
    }
  }
}
