package dev.tern.chassis;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.chassis.model.ModelSwitch;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Tenant 1 is large, and shares switch 2, which chassis-0 drives, with tenant 2. */
class LargeTenantTest {
  private static final Map<String, Long> NO_AUDITS = Map.of("chassis_audit_rules_per_second", 0L);

  private Bed bed;
  private ModelSwitch machine;

  private void start(int entries, Map<String, Long> tuning) {
    bed = new Bed(1, 2, tuning);
    machine = bed.machine(2);
    bed.cloud.setEntries(1, 0, entries, 1);
    bed.cloud.setEntries(2, 0, 10, 2);
    bed.plug(1, 2, 1);
    bed.plug(2, 2, 2);
    bed.converge();
    bed.world.run(ofSeconds(2));
  }

  @Test
  void itLeavesASwitchByAFewDeletionsInOneBundle() {
    start(3000, NO_AUDITS);
    int commits = bed.commits;
    int writes = bed.ruleWrites;
    bed.install(bed.unplug(2, 1), 1);
    assertThat(bed.commits - commits).isEqualTo(1);
    assertThat(bed.ruleWrites - writes).isLessThan(10);
    bed.converge();
  }

  @Test
  void masksStandForItsEarlierChangesInTheBundle() {
    start(3000, NO_AUDITS);
    holdUpBundles();
    int writes = bed.ruleWrites;
    bed.cloud.setEntries(1, 2000, 2000, 2);
    bed.commit();
    long group = bed.unplug(2, 1);
    bed.world.run(ofMillis(10));
    machine.host().resume();
    bed.install(group, 1);
    assertThat(bed.ruleWrites - writes).isLessThan(10);
    bed.converge();
  }

  @Test
  void noMaskTakesTheRulesOfATenantThatIsBackByTheEndOfTheBundle() {
    start(3000, NO_AUDITS);
    holdUpBundles();
    bed.unplug(2, 1);
    bed.cloud.setEntries(1, 50, 3000, 0);
    long group = bed.plug(1, 2, 1);
    bed.world.run(ofMillis(10));
    machine.host().resume();
    bed.install(group, 1);
    bed.converge();
  }

  private void holdUpBundles() {
    machine.host().pause();
    bed.plug(2, 2, 3);
    bed.world.run(ofMillis(10));
  }
}
