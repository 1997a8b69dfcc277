package dev.tern.chassis;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.chassis.model.ModelSwitch;
import dev.tern.chassis.session.Version;
import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.tier.Divergence;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas that know different things of switch 2, which chassis-0 drives at first. */
class WhoseWordCountsTest {
  private final Bed bed = new Bed(3, 4, Map.of());
  private final ModelSwitch machine = bed.machine(2);
  private long group;

  @BeforeEach
  void plugIn() {
    group = bed.plug(1, 2, 1);
    bed.converge();
    bed.world.run(ofSeconds(2));
  }

  private boolean installed() {
    return bed.waitFor(group, 1, Duration.ZERO).installed();
  }

  private void emptyForGood() {
    machine.reject(rule -> rule.table() != Version.TABLE);
    machine.replaceByHand(List.of());
    bed.world.run(ofMillis(200));
  }

  private void expectNotInstalledFor(Duration time) {
    for (long end = bed.world.nanoTime() + time.toNanos(); bed.world.nanoTime() < end; ) {
      assertThat(installed()).as("%d ms early", (end - bed.world.nanoTime()) / 1_000_000).isFalse();
      bed.world.run(ofMillis(3));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"nobody", "chassis-0", "chassis-0 chassis-1"})
  void aSwitchThatIsKnownToBeEmptyStaysSoWhileItIsSilent(String restarted) {
    emptyForGood();
    machine.host().pause();
    expectNotInstalledFor(ofSeconds(3));
    for (String name : restarted.split(" ", -1)) {
      if (bed.hosts.containsKey(name)) {
        bed.start(name);
      }
    }
    expectNotInstalledFor(ofSeconds(15));
    assertThat(bed.ask(bed.installs::settled).lagging()).contains(2);
    machine.reject(_ -> false);
    machine.host().resume();
    bed.converge();
    assertThat(installed()).isTrue();
  }

  @Test
  void aTenantsLeavingIsNotInstalledWhileAnOldTableIsBack() {
    var saved = machine.saveByHand();
    group = bed.unplug(2, 1);
    bed.converge();
    machine.reject(_ -> true);
    machine.replaceByHand(saved);
    bed.world.run(ofMillis(200));
    expectNotInstalledFor(ofMillis(500));
    machine.host().pause();
    expectNotInstalledFor(ofSeconds(10));
    machine.reject(_ -> false);
    machine.host().resume();
    bed.converge();
    assertThat(installed()).isTrue();
  }

  @Test
  void aReplicaThatLostAWrongSwitchYieldsToTheOneThatRepairedIt() {
    emptyForGood();
    bed.world.cut("chassis-0", "chassis-1");
    bed.world.cut("chassis-0", "machine-2");
    machine.reject(_ -> false);
    bed.install(bed.plug(1, 2, 2), 1);
    bed.world.run(ofSeconds(20));
    assertThat(installed()).isTrue();
  }

  @Test
  void aReplicaThatIsCutOffFromTheLogVetoesNothing() {
    List.of("logical-0", "logical-1", "chassis-1").forEach(it -> bed.world.cut("chassis-0", it));
    bed.install(bed.plug(1, 2, 2), 1);
    machine.restart();
    bed.world.run(ofSeconds(3));
    assertThat(bed.install(bed.plug(1, 2, 3), 1)).isLessThan(ofMillis(100));
    assertThat(bed.status().lagging()).isEmpty();
    assertThat(bed.ask(bed.installs::settled).lagging()).isEmpty();
  }

  @Test
  void aStandbyRepeatsWhatItsUnheardTwinHasFound() {
    bed.world.cut("chassis-0", "input-0");
    bed.world.run(ofSeconds(2));
    machine.reject(rule -> rule.table() != Version.TABLE);
    machine.deleteByHand(machine.rules().iterator().next());
    bed.world.run(ofMillis(200));
    assertThat(bed.status().lagging())
        .singleElement()
        .extracting(LaggingSwitch::reason)
        .asString()
        .startsWith("refused a bundle");
    expectNotInstalledFor(ofSeconds(2));
    machine.reject(_ -> false);
    bed.converge();
  }

  @Test
  void aSwitchThatIsAheadOfTheLogIsEvidenceThoughEveryControllerHasRestarted() {
    List<Divergence> told = new ArrayList<>();
    bed.installs.onDivergence(told::add);
    bed.hosts.get("chassis-0").kill();
    bed.hosts.get("chassis-1").kill();
    Version held = machine.version();
    machine.deleteByHand(held.rule());
    machine.addByHand(new Version(held.cluster(), held.rules(), 24, 5, held.created()).rule());
    bed.start("chassis-0");
    bed.start("chassis-1");
    bed.world.run(ofSeconds(1));
    assertThat(told).isNotEmpty().allMatch(each -> each.group() == 24);
    assertThat(bed.waitFor(bed.plug(1, 2, 2), 1, ofSeconds(3)).installed()).isFalse();
  }

  @Test
  void aNewTierIsNotReadyUntilItHasBeenAbleToReport() {
    bed.world.cut("resized-0", "input-0");
    bed.startTier("resized", 2);
    bed.world.run(ofSeconds(3));
    assertThat(bed.ready("resized-1")).isTrue();
    assertThat(bed.ready("resized-0")).isFalse();
    bed.world.heal();
    bed.until(() -> bed.ready("resized-0"));
  }
}
