package dev.tern.chassis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.chassis.model.ModelSwitch;
import dev.tern.confirm.tier.InstallStatus.Reporter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What input controllers refuse changes by: the oldest update that waits for its turn. */
class OverloadSignalTest {
  private static final int SWITCHES = 10;

  private final Bed bed = new Bed(1, SWITCHES, Map.of());

  @Test
  void itFallsBehindWhenMostSwitchesAreSlowThoughAllIsComputed() {
    assertThat(groupsBehindAfter(SWITCHES, machine -> machine.host().pause())).isEqualTo(SWITCHES);
  }

  @Test
  void aFewSlowSwitchesDoNotHoldItBack() {
    assertThat(groupsBehindAfter(4, machine -> machine.host().pause())).isZero();
  }

  /**
   * Each of them looks well for a moment after every answer, and at any moment one of them does.
   */
  @Test
  void switchesThatAnswerLateDoNotHoldItBack() {
    var many = new Bed(1, 100, Map.of());
    for (int key = 1; key <= 100; key++) {
      many.cloud.ports.put(new Cloud.Slot(key, 1), 1);
    }
    many.commit();
    many.converge();
    many.world.run(Duration.ofSeconds(2));
    for (int i = 0; i < 20; i++) {
      many.machines.get(i).host().delay(Duration.ofMillis(300 + 10 * i));
    }
    for (int step = 0; step < 100; step++) {
      many.cloud.policies.put(1, 1 + step % 3);
      long group = many.commit();
      many.world.run(Duration.ofMillis(50));
      long written =
          many.status().reporters().stream().mapToLong(Reporter::written).max().orElse(0);
      assertThat(group - written).as("at step %d", step).isLessThanOrEqualTo(4);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aPausedSwitchThatIsAloneInItsShardDoesNotHoldItBack(int switches) {
    var few = new Bed(1, switches, Map.of());
    few.converge();
    few.machine(switches == 3 ? 2 : 1).host().pause();
    long group = few.plug(1, switches == 3 ? 2 : 1, 1);
    few.world.run(Duration.ofSeconds(1));
    assertThat(few.status().reporters()).allMatch(reporter -> reporter.written() == group);
  }

  @Test
  void switchesThatHangHoldItBackOnlyBrieflyHoweverManyTheyAre() {
    var _ = groupsBehindAfter(SWITCHES - 2, machine -> machine.host().pause());
    bed.world.run(Duration.ofMillis(600));
    for (int look = 0; look < 200; look++) {
      assertThat(bed.status().reporters()).anyMatch(it -> it.written() == bed.group());
      bed.world.run(Duration.ofMillis(100));
    }
  }

  @Test
  void deadSwitchesDoNotHoldItBack() {
    assertThat(groupsBehindAfter(SWITCHES, ModelSwitch::kill)).isZero();
  }

  @Test
  void refusingSwitchesDoNotHoldItBack() {
    assertThat(groupsBehindAfter(SWITCHES, machine -> machine.reject(_ -> true))).isZero();
  }

  @Test
  void itWaitsForAMinorityOfSwitchesThatStandInLine() {
    var busy = new Bed(1, 400, Map.of("chassis_bundles", 1L));
    for (int key = 1; key <= 100; key++) {
      busy.cloud.ports.put(new Cloud.Slot(key, 1), 1);
    }
    busy.commit();
    busy.converge();
    busy.world.run(Duration.ofSeconds(2));
    busy.machines.forEach(machine -> machine.host().delay(Duration.ofMillis(10)));
    busy.cloud.policies.put(1, 3);
    long group = busy.commit();
    busy.world.run(Duration.ofMillis(30));
    busy.commit();
    busy.world.run(Duration.ofMillis(30));
    assertThat(busy.machines.subList(0, 100)).anyMatch(each -> each.version().group() < group);
    assertThat(busy.status().reporters()).allMatch(reporter -> reporter.written() < group);
  }

  @Test
  void aNodeWhoseOnlySenderGivesNothingIsCutOffOnceItsTwinHasLongBeenAhead() {
    bed.converge();
    bed.starve("logical-0");
    bed.world.cut("logical-1", "chassis-0");
    bed.world.run(Duration.ofSeconds(10));
    assertThat(cutOff()).as("while nothing is saved").isEmpty();
    bed.commit();
    bed.world.run(Duration.ofMillis(1500));
    assertThat(cutOff()).isEmpty();
    bed.world.run(Duration.ofSeconds(1));
    assertThat(cutOff()).containsExactly("chassis-0");
    assertThat(bed.ready("chassis-0")).isFalse();
    bed.world.heal();
    bed.until(() -> bed.ready("chassis-0"));
    bed.world.run(Duration.ofMillis(200));
    assertThat(cutOff()).isEmpty();
  }

  @Test
  void soIsOneWhoseTwinsAreAllCutOffInTheSameWay() {
    bed.hosts.get("chassis-0").kill();
    bed.hosts.get("chassis-1").kill();
    bed.startTier("wide", 20);
    bed.converge();
    bed.world.run(Duration.ofSeconds(2));
    bed.starve("logical-0");
    List<String> cut = IntStream.range(1, 20).mapToObj(i -> "wide-" + i).toList();
    cut.forEach(name -> bed.world.cut("logical-1", name));
    bed.world.run(Duration.ofSeconds(10));
    bed.commit();
    bed.world.run(Duration.ofSeconds(4));
    assertThat(cutOff()).containsExactlyInAnyOrderElementsOf(cut);
  }

  @Test
  void aLogicalLayerThatStandsStillForAllCutsNobodyOff() {
    bed.converge();
    bed.starve("logical-0");
    bed.hosts.get("logical-1").kill();
    bed.commit();
    bed.world.run(Duration.ofSeconds(10));
    assertThat(cutOff()).isEmpty();
  }

  @Test
  void aNodeWhoseOnlySenderIsSlowStillCounts() {
    bed.converge();
    bed.world.cut("logical-1", "chassis-0");
    bed.world.run(Duration.ofSeconds(10));
    bed.hosts.get("logical-0").delay(Duration.ofMillis(500));
    for (int step = 0; step < 50; step++) {
      long group = bed.commit();
      bed.world.run(Duration.ofMillis(100));
      assertThat(cutOff()).isEmpty();
      assertThat(bed.status().reporters()).anyMatch(each -> each.head() < group);
    }
  }

  /** A sender whose every step is slow stands in for the line. */
  @Test
  void aNodeThatGetsOneLongGroupOverANarrowLineStillCounts() {
    bed.converge();
    bed.world.cut("logical-1", "chassis-0");
    bed.world.run(Duration.ofSeconds(10));
    bed.hosts.get("logical-0").cost(Duration.ofMillis(50));
    bed.cloud.ports.put(new Cloud.Slot(1, 9), 77);
    bed.cloud.policies.put(77, 20_000);
    long group = bed.commit();
    for (int step = 0; step < 35; step++) {
      bed.world.run(Duration.ofMillis(100));
      assertThat(cutOff()).isEmpty();
    }
    assertThat(bed.status().reporters()).anyMatch(each -> each.head() < group);
    assertThat(bed.status().reporters()).anyMatch(each -> each.head() == group);
  }

  private List<String> cutOff() {
    return bed.status().reporters().stream()
        .filter(Reporter::cutOff)
        .map(Reporter::node)
        .distinct()
        .toList();
  }

  private long groupsBehindAfter(int faulty, Consumer<ModelSwitch> fault) {
    for (int key = 1; key <= SWITCHES; key++) {
      bed.plug(1, key, 1);
    }
    bed.converge();
    bed.machines.subList(0, faulty).forEach(fault);
    for (int key = 1; key <= SWITCHES; key++) {
      bed.plug(1, key, 2);
    }
    bed.world.run(Duration.ofSeconds(1));
    return bed.group()
        - bed.status().reporters().stream().mapToLong(Reporter::written).max().orElseThrow();
  }
}
