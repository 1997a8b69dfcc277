package dev.tern.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class TakeoverTest {
  @Test
  void aSecondAttemptMustWriteTheSwitchesThatTheFirstDidNot() {
    String status =
        """
        {"lagging_switches": [
          {"name": "refusing", "reason": "refused a bundle: table full"},
          {"name": "old", "reason": "holds the rules of an older release"},
          {"name": "unreached", "reason": "not connected: refused"},
          {"name": "away", "reason": "not connected: refused"},
          {"name": "foreign", "reason": "holds the rules of cluster 17"},
          {"name": "filled", "reason": "its agent is not running"}]}
        """;
    Set<String> awake = Set.of("refusing", "old", "unreached", "foreign", "filled");
    assertThat(Takeover.excusedAgain(JsonMapper.shared().readTree(status), awake))
        .containsExactlyInAnyOrder("away", "foreign", "filled");
  }
}
