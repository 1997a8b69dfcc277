package dev.tern.chassis;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SpreadTest {
  @Test
  void everySurvivorInheritsAnEqualShareAndFinishesTheChangeUnderWay() {
    var bed = new Bed(1, 24, Map.of());
    bed.hosts.get("chassis-0").kill();
    bed.hosts.get("chassis-1").kill();
    bed.startTier("four", 4);
    for (int key = 1; key <= 24; key++) {
      bed.plug(1, key, 1);
    }
    bed.converge();
    bed.world.run(Duration.ofSeconds(5));
    assertThat(bed.served("four-0", true)).isEqualTo(6);

    // It dies before it hears of this change, which its twins have computed.
    bed.hosts.get("four-0").pause();
    long group = bed.plug(1, 1, 2);
    bed.world.run(Duration.ofMillis(15));
    bed.hosts.get("four-0").kill();
    bed.install(group, 1);
    bed.converge();
    bed.world.run(Duration.ofSeconds(1));
    for (String survivor : List.of("four-1", "four-2", "four-3")) {
      assertThat(bed.served(survivor, true)).isEqualTo(6);
      assertThat(bed.served(survivor, false)).isEqualTo(2);
    }
  }
}
