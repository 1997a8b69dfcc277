package dev.tern.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Tuning;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JvmProfilesTest {
  @Test
  void theProfilesFollowTheSwitchesAndTheCores() {
    assertThat(profiles(20, null, 4)).containsExactly("controller", "few-switches");
    assertThat(profiles(51, null, 17)).containsExactly("controller", "few-cores");
    assertThat(profiles(51, null, 18)).containsExactly("controller");
    assertThat(profiles(0, null, 32)).containsExactly("controller");
  }

  @Test
  void theOperatorsChoiceGoesBeforeTheSize() {
    assertThat(profiles(20, false, 32)).containsExactly("controller");
    assertThat(profiles(4000, true, 32)).containsExactly("brief");
  }

  private static List<String> profiles(int switches, Boolean small, int cores) {
    return JvmProfiles.of(
        new ClusterSpec(
            switches,
            0,
            3,
            3,
            3,
            0,
            8400,
            false,
            false,
            null,
            false,
            small,
            Map.of(),
            Tuning.DEFAULTS),
        cores);
  }
}
