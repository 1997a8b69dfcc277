package dev.tern.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster of one member moves to another machine. */
class SoleMemberTest {
  @TempDir Path root;

  @Test
  void itNamesItsHeirToTheLowerLayersForAWhileBeforeItLeaves() throws IOException {
    try (var members = new Members(root, Map.of(), "a").found()) {
      members.save("a", "before");
      members.describe("a", "b");
      members.start("b");
      Set<String> named = ConcurrentHashMap.newKeySet();
      var log = members.log("a");
      long start = System.nanoTime();
      log.changeMembers(Set.of("b"), () -> log.voters().forEach(each -> named.add(each.name())))
          .join();
      assertThat(Duration.ofNanos(System.nanoTime() - start))
          .isGreaterThanOrEqualTo(Duration.ofSeconds(2));
      assertThat(named).contains("b");
      members.stop("a");
      assertThat(members.read("b")).containsExactly("before");
    }
  }

  /** A start with a cluster file that lists more members cuts the log, and only then is refused. */
  @Test
  void aLogThatWasCutAtDamageBeginsANewHistory() throws IOException {
    try (var members = new Members(root, Map.of(), "a").found()) {
      members.save("a", "kept");
      members.save("a", "damaged");
      members.losePower();
      members.damage("a", "damaged");
      members.describe("a", "b", "c");
      assertThatThrownBy(() -> members.start("a")).hasMessageContaining("the only member");
      members.describe("a");
      members.start("a");
      assertThat(members.read("a")).containsExactly("kept", ListMachine.BREAK);
    }
  }
}
