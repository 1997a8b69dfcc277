package dev.tern.chassis;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.chassis.model.ModelSwitch;
import dev.tern.chassis.session.Version;
import dev.tern.confirm.log.Chains;
import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.tier.Divergence;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Restarted chassis controllers meet a switch whose group the log has by now, or has otherwise. */
class LostHistoryTest {
  private static final long OTHER_CHAIN = 0x5eed;

  private final Bed bed = new Bed(1, 1, Map.of());
  private final ModelSwitch machine = bed.machine(1);
  private final List<Divergence> told = new ArrayList<>();
  private Version held;

  @BeforeEach
  void stopWithTheSwitchBehind() {
    bed.converge();
    bed.install(bed.plug(1, 1, 1), 1);
    held = machine.version();
    assertThat(held.mark()).isNotEqualTo(Chains.NO_MARK);
    bed.installs.onDivergence(told::add);
    bed.hosts.get("chassis-0").kill();
    bed.hosts.get("chassis-1").kill();
    bed.plug(1, 1, 2);
    bed.world.run(ofSeconds(1));
  }

  private void restart() {
    bed.start("chassis-0");
    bed.start("chassis-1");
    bed.world.run(ofSeconds(3));
  }

  @Test
  void itKeepsItsRulesAndBothReplicasSaySoUntilANewHistory() {
    bed.installs.applied(held.group(), OTHER_CHAIN);
    restart();
    assertThat(machine.version()).isEqualTo(held);
    assertThat(told).extracting(Divergence::replica).contains("chassis-0", "chassis-1");
    assertThat(bed.status().lagging())
        .singleElement()
        .extracting(LaggingSwitch::reason)
        .asString()
        .contains("the log may have lost");

    bed.installs.applied(held.group() + (1 << 16), 1); // The group's chain is forgotten.
    assertThat(bed.waitFor(bed.group(), 1, ofSeconds(3)).installed()).isFalse();
    assertThat(machine.version()).isEqualTo(held);

    bed.installs.historyBeganAt(() -> held.group() + 1);
    bed.converge();
  }

  @Test
  void anInputControllerInDoubtThatHasForgottenTheChainClearsNothing() {
    bed.installs.doubtWhile(() -> true);
    restart();
    assertThat(machine.version()).isEqualTo(held);
    bed.installs.doubtWhile(() -> false);
    bed.converge();
  }

  @Test
  void oneOfThisHistoryIsBroughtUpToDate() {
    bed.installs.applied(held.group(), Integer.toUnsignedLong(held.mark()));
    restart();
    bed.converge();
    assertThat(told).isEmpty();
  }

  @Test
  void aCookieThatWasSetByHandIsNoEvidence() {
    bed.installs.applied(held.group(), OTHER_CHAIN);
    machine.addByHand(held.rule().decode().orElseThrow().withCookie(0x1234_5678_9abcL).encode());
    restart();
    bed.converge();
    assertThat(told).isEmpty();
  }
}
