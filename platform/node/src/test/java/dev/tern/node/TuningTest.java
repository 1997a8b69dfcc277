package dev.tern.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TuningTest {
  @Test
  void refusesAnUnknownNameAndANumberOutOfRange() {
    assertThatThrownBy(() -> new Tuning(Map.of("tenant_rat", 5L)))
        .hasMessage("tuning has no \"tenant_rat\"; did you mean \"tenant_rate\"?");
    assertThatThrownBy(() -> new Tuning(Map.of("chassis_drivers", 0L)))
        .hasMessage("tuning.chassis_drivers must be from 1 to 256, not 0");
  }

  @Test
  void aNumberInTheFileWinsOverAnyDefault() {
    var tuning = new Tuning(Map.of("chassis_report_us", 10L));
    assertThat(tuning.getAtLeastByDefault(Tunable.CHASSIS_REPORT_US, 4000)).isEqualTo(10);
    assertThat(Tuning.DEFAULTS.getAtLeastByDefault(Tunable.CHASSIS_REPORT_US, 4000))
        .isEqualTo(4000);
  }

  @Test
  void theReferencePageListsEachOnceAsDeclared() throws IOException {
    List<List<String>> rows =
        Files.readAllLines(Path.of(System.getProperty("tern.root"), "docs/tuning.md")).stream()
            .filter(line -> line.startsWith("| `"))
            .map(line -> List.of(line.substring(2).replace("`", "").split(" \\| ", -1)))
            .toList();
    assertThat(rows.stream().map(row -> Tunable.named(row.getFirst())))
        .containsExactlyInAnyOrder(Tunable.values());
    for (List<String> row : rows) {
      Tunable tunable = Tunable.named(row.getFirst());
      assertThat(row.get(2)).as("%s", tunable).isEqualTo(tunable.least + " to " + tunable.most);
      // A default that depends on the machine or the cluster is given in words.
      if (row.get(1).matches("\\d+")) {
        assertThat(Long.parseLong(row.get(1))).as("%s", tunable).isEqualTo(tunable.byDefault);
      }
    }
  }
}
