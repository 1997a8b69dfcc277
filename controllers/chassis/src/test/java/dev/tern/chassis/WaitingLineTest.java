package dev.tern.chassis;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.chassis.model.ModelSwitch;
import dev.tern.chassis.session.Version;
import dev.tern.universal.ChassisRecord;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each driver has one place. Tenant 1 is on all switches, and tenant 2 on the last alone. */
class WaitingLineTest {
  private static final int SWITCHES = 80;

  private final Bed bed = new Bed(1, SWITCHES, Map.of("chassis_bundles", 1L));

  @BeforeEach
  void plugIn() {
    bed.world.maxDelay(ofNanos(20_000));
    IntStream.rangeClosed(1, SWITCHES)
        .forEach(key -> bed.cloud.ports.put(new Cloud.Slot(key, 1), 1));
    bed.plug(2, SWITCHES, 2);
    bed.converge();
    bed.world.run(ofSeconds(2));
  }

  @Test
  void aNarrowChangePassesAWideOne() {
    long wide = bed.plug(1, 1, 2);
    bed.until(() -> holding(wide) > 0);
    long narrow = bed.plug(2, SWITCHES, 3);
    bed.until(() -> bed.versionOf(SWITCHES) == narrow);
    assertThat(holding(wide)).isLessThan(SWITCHES / 2);
    bed.converge();
  }

  @Test
  void aSmallChangePassesABulkyOneOnTheSwitchThatTheyShare() {
    IntStream.range(2, 302).forEach(ofport -> bed.cloud.ports.put(new Cloud.Slot(1, ofport), 1));
    long bulky = bed.commit();
    bed.until(() -> holding(bulky) > 0);
    bed.plug(1, 2, 2);
    long small = bed.plug(2, SWITCHES, 3);
    bed.until(() -> bed.versionOf(SWITCHES) == small);
    assertThat(holding(bulky)).isLessThan(SWITCHES / 2);
    bed.converge();
  }

  @Test
  void updatesMergeWhileASwitchWaits() {
    int commits = bed.commits;
    long first = bed.plug(1, 1, 2);
    bed.until(() -> holding(first) > 0);
    bed.install(bed.plug(1, 1, 3), 1);
    assertThat(bed.commits - commits).isLessThan(SWITCHES * 3 / 2);
  }

  @Test
  void silentSwitchesDoNotKeepTheirPlaces() {
    IntStream.rangeClosed(1, 8).forEach(key -> bed.machine(key).host().pause());
    long wide = bed.plug(1, 1, 2);
    bed.world.run(ofMillis(60));
    assertThat(holding(wide)).isEqualTo(SWITCHES - 8);
  }

  @Test
  void distantSwitchesShareAPlace() {
    bed.world.maxDelay(ofMillis(1));
    bed.machines.forEach(ModelSwitch::restart);
    bed.converge();
    bed.world.run(ofSeconds(2));
    Duration unmeasured = bed.install(bed.plug(1, 1, 2), 1);
    assertThat(bed.install(bed.plug(1, 1, 3), 1)).isLessThan(unmeasured.dividedBy(3));
  }

  @Test
  void aRejectedRuleInAnExtensionCostsOnlyItsOwnBundle() {
    List<Long> groups = twoBundlesInARow();
    int[] seen = {0};
    bed.machine(SWITCHES).reject(rule -> rule.table() == 1 && ++seen[0] > 1);
    bed.machine(SWITCHES).host().resume();
    bed.world.run(ofMillis(20));
    assertThat(seen[0]).isGreaterThan(1);
    assertThat(bed.versionOf(SWITCHES)).isEqualTo(groups.getFirst());
    bed.machine(SWITCHES).reject(_ -> false);
    bed.converge();
  }

  @Test
  void aFailedCommitTakesItsExtensionAlong() {
    var version = bed.machine(SWITCHES).version().rule();
    twoBundlesInARow();
    bed.machine(SWITCHES).deleteByHand(version);
    bed.machine(SWITCHES)
        .addByHand(
            new Version(Bed.CLUSTER, ChassisRecord.RULES_VERSION, bed.group() - 2, 0xbad, 1)
                .rule());
    int commits = bed.commits;
    bed.machine(SWITCHES).host().resume();
    bed.converge();
    assertThat(bed.commits - commits).as("only the resync").isEqualTo(1);
  }

  /** Pauses the last switch with one bundle sent, and the next waiting for that one's commit. */
  private List<Long> twoBundlesInARow() {
    bed.machine(SWITCHES).host().pause();
    long first = bed.plug(2, SWITCHES, 3);
    bed.world.run(ofMillis(2));
    long second = bed.plug(2, SWITCHES, 4);
    bed.world.run(ofMillis(2));
    return List.of(first, second);
  }

  private int holding(long group) {
    return (int)
        IntStream.rangeClosed(1, SWITCHES).filter(key -> bed.versionOf(key) >= group).count();
  }
}
