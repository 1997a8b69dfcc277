package dev.tern.input.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.change.GuestSight;
import dev.tern.model.Switch;
import dev.tern.model.SwitchAddress;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A chassis controller is heard for the switch, which was registered in group 5. */
class ForeignSwitchesTest {
  private static Switch adoptedFrom(long cluster) {
    return new Switch(
        1, "hv", 1, new SwitchAddress(false, "h", 1), 1, 1, 5, cluster, false, null, null);
  }

  @Test
  void aChangeWaitsForWordThatASavedAdoptionIsDone() {
    var heard = new ForeignSwitches(Map.of(1, 7L), _ -> true, _ -> true, 200);
    assertThat(heard.guestsOf(adoptedFrom(0), true, 100)).isEqualTo(GuestSight.UNADOPTED);
    assertThat(heard.guestsOf(adoptedFrom(7), true, 100)).isEqualTo(GuestSight.UNHEARD);
  }

  @Test
  void onlyARestoredSwitchMustHaveBeenLookedAt() {
    var heard = new ForeignSwitches(Map.of(), _ -> true, _ -> false, 0);
    assertThat(heard.guestsOf(adoptedFrom(0), true, 100)).isEqualTo(GuestSight.UNHEARD);
    assertThat(heard.guestsOf(adoptedFrom(0), true, 0)).isEqualTo(GuestSight.SEEN);
  }
}
