package dev.tern.daemon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.tern.node.ClusterFile;
import dev.tern.node.Member;
import dev.tern.node.Tunable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterOptionTest {
  private static final String EDITED =
      """
      {
        "format": 1,
        "operator_token_sha256": "00",
        "plaintext": false,
        "inputs": [
          {"name": "input-0", "host": "ctl1", "port": 8400}, // rack 1
        ],
        "logical": [{"name": "logical-0", "host": "ctl2", "port": 8400}],
        "chassis": [{"name": "chassis-0", "host": "ctl3", "port": 8400}],
        "tuning": {"tenant_rate": 50},
      }
      """;

  @TempDir Path dir;

  private ClusterFile read(String text) throws IOException {
    var option = new ClusterOption();
    option.file = Files.writeString(dir.resolve("deployment.json"), text);
    return option.read();
  }

  @Test
  void readsAFileAsPeopleEditAndSaveIt() throws IOException {
    ClusterFile cluster = read("\uFEFF" + EDITED.replace("\n", "\r\n"));
    assertThat(cluster.inputs()).containsExactly(new Member("input-0", "ctl1", 8400));
    assertThat(cluster.tuning().get(Tunable.TENANT_RATE)).isEqualTo(50);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          tenant_rate | tenant_rat               | deployment.json: tuning has no "tenant_rat"
          50          | 0.5                      | deployment.json:10:
          plaintext   | plain_text               | "plain_text" is not a field here; did you mean "plaintext"?
          false       | false, "plaintext": true | deployment.json:4: Duplicate
          ctl2        | ctl 2                    | logical-0 needs a host
          "ctl2"      | ""                       | logical-0 needs a host
          input-0     | input/0                  | the name "input/0" must be
          // rack 1   | null                     | a node needs a name
          """)
  void namesTheMistake(String right, String wrong, String message) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> read(EDITED.replace(right, wrong)))
        .withMessageContaining(message);
  }
}
