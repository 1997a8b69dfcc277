package dev.tern.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.Tuning;
import java.util.ArrayList;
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

  @Test
  void anOptionCanBringBackTheOptimizingCompiler() throws Exception {
    var command = new ArrayList<>(List.of(ProcessHandle.current().info().command().orElseThrow()));
    for (String profile : profiles(20, null, 4)) {
      command.add(
          "@%s/packaging/release/jvm/%s.options"
              .formatted(System.getProperty("tern.root"), profile));
    }
    command.addAll(List.of("-XX:TieredStopAtLevel=4", "-version"));
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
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
