package dev.tern.input.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.input.rollout.RolloutStatus.Unfinished;
import dev.tern.input.status.SwitchListing.Lagging;
import dev.tern.model.Resource;
import dev.tern.model.Switch;
import dev.tern.model.SwitchAddress;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ZoneStatusTest {
  @Test
  void itTellsSwitchesOfWhichNothingIsKnownFromThoseThatLag() {
    var address = new SwitchAddress(false, "h", 1);
    Stream<Resource> switches =
        Stream.of("well", "late", "unheard")
            .map(name -> new Switch(1, name, 1, address, 1, 1, 1, 0, false, null, "east"));
    var lagging =
        List.of(
            new Lagging("late", 1L, "", false, null, null, null, false, false, null),
            Lagging.inRollout("well", new Unfinished("old", "")),
            Lagging.unknown("unheard", 1L, "", null));
    assertThat(ZoneStatus.of(Stream.empty(), switches, lagging))
        .containsExactly(new ZoneStatus("east", 0, 0, 3, 2, 1));
  }
}
