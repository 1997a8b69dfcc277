package dev.tern.input.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.confirm.tier.InstallStatus;
import dev.tern.confirm.tier.InstallStatus.Reporter;
import dev.tern.input.clock.Duties;
import dev.tern.input.http.InputMetrics;
import dev.tern.node.Layers;
import dev.tern.node.map.ShardMap;
import dev.tern.node.sim.SimWorld;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import java.util.List;
import org.junit.jupiter.api.Test;

class RollCallTest {
  private static boolean superseded(Reporter... heard) {
    var file = Layers.file("a", "ab", "ab");
    return RollCall.superseded(
        ShardMap.of(file),
        new InstallStatus(
            0,
            List.of(heard),
            Int2ObjectMaps.emptyMap(),
            Int2LongMaps.EMPTY_MAP,
            Int2ObjectMaps.emptyMap(),
            List.of(),
            List.of(),
            null));
  }

  private static Reporter of(String node, int rules) {
    return new Reporter(node, 0, 2, true, false, 0, 0, 0, 0, rules, false, false);
  }

  @Test
  void theMapsTierIsSupersededOnceOnlyNodesOutsideItHaveTheNewestRules() {
    assertThat(superseded(of("chassis-0", 6), of("new", 7))).isTrue();
    assertThat(superseded(of("chassis-0", 7), of("retired", 6))).isFalse();
    assertThat(superseded(of("chassis-0", 7), of("resized", 7))).isFalse();
  }

  @Test
  void theGaugeOfFatalLossesHasNoValueUntilItIsMeasured() {
    InputMetrics.FATAL_LOSSES.clear();
    new RollCall(null, null, null, null, Runnable::run)
        .addTo(new Duties(new SimWorld(1).host("input").newLoop("installs")));
    assertThat(InputMetrics.FATAL_LOSSES.collect().getDataPoints()).isEmpty();
  }
}
