package dev.tern.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.ClusterFile;
import dev.tern.node.Member;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeEntriesTest {
  private static final String TEXT =
      """
      { // "logical": [ é, }
        "format": 1, "operator_token_sha256": "",
        "inputs": [{"name": "i", "host": "h", "port": 10}],
        "logical": [
          {"name": "a", "host": "h", "port": 20} /* old, slow */ , // in rack 1, too
          {"host": "h", "port": 30, "name": "b"},
          {"name": "c", "host": "h", "port": 40}, // the last
        ],
        "chassis": [{"name": "x", "host": "h", "port": 50}]
      }
      """;

  private static ClusterFile read(String text) {
    return ClusterFile.reader().readValue(text);
  }

  @Test
  void addingAndRemovingANodeLeavesTheTextAsItWas() {
    var node = new Member("d", "h", 60, "east");
    for (Role role : List.of(Role.LOGICAL, Role.CHASSIS)) {
      String added = new NodeEntries(TEXT, role).with(node);
      assertThat(role == Role.LOGICAL ? read(added).logical() : read(added).chassis())
          .endsWith(node);
      assertThat(new NodeEntries(added, role).without("d")).isEqualTo(TEXT);
    }
  }

  @Test
  void anyNodeCanGoAndAllCommentsStay() {
    for (String name : List.of("a", "b", "c")) {
      String text = new NodeEntries(TEXT, Role.LOGICAL).without(name);
      assertThat(read(text).logical()).map(Member::name).hasSize(2).doesNotContain(name);
      assertThat(text).contains("/* old, slow */", "// in rack 1, too", "// the last");
    }
  }
}
