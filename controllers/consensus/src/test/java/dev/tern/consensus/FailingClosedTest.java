package dev.tern.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.ClusterFile;
import dev.tern.node.Pause;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Members that may lack saved changes serve nobody on their own say. */
class FailingClosedTest {
  private static final List<String> FIRST = List.of("a", "b", "c");
  static final String UNWITNESSED = "until a logical or chassis controller has answered";

  @TempDir Path root;
  private Members members;

  @BeforeEach
  void found() {
    members = new Members(root, Map.of(), "a", "b", "c");
    members.startWitness("logical");
    members.found().save("a", "before");
    FIRST.forEach(members::read);
  }

  @AfterEach
  void stop() throws IOException {
    members.close();
  }

  private void assertRefused(String reason) {
    FIRST.forEach(name -> members.awaitWaiting(name, reason));
    Pause.sleep(Duration.ofSeconds(3)); // Longer than a hearing and an election.
    for (String name : FIRST) {
      assertThat(members.log(name).status().waitingFor()).contains(reason);
      assertThat(members.log(name).leads()).isFalse();
      assertThat(members.propose(name, "wrong").join()).isInstanceOf(Outcome.Refused.class);
    }
  }

  @Test
  void removedMachinesBeginNoHistory() throws IOException {
    ClusterFile old = members.cluster;
    members.stop("a");
    members.describe("b", "c", "d", "e", "f");
    members.start("d", "e", "f");
    members.read("b");
    members.log("b").changeMembers(Set.of("b", "c", "d")).join();
    members.read("d");
    members.log("d").changeMembers(Set.of("c", "d", "e")).join();
    members.read("d");
    members.log("d").changeMembers(Set.of("d", "e", "f")).join();
    members.stop("b", "c");
    members.save("d", "after");
    members.awaitReceipt("d");
    members.wipe("b");
    members.wipe("c");
    for (String name : FIRST) {
      members.loseNote(name);
    }
    members.cluster = old;
    members.start("a", "b", "c");
    assertRefused("most input controllers have lost their data");
    members.save("d", "later");
    assertThat(members.read("e")).containsExactly("before", "after", "later");
  }

  @Test
  void oldCopiesWaitForAWitnessThatIsOutOfReach() throws IOException {
    members.stop("a", "b", "c");
    for (String name : FIRST) {
      PathUtils.copyDirectory(members.data(name), root.resolve(name + "-old"));
    }
    members.start("a", "b", "c");
    members.save("a", "saved");
    members.awaitReceipt("a");
    members.losePower();
    for (String name : FIRST) {
      members.wipe(name);
      Files.move(root.resolve(name + "-old"), members.data(name));
    }
    members.hideWitness();
    members.start("a", "b", "c");
    assertRefused(UNWITNESSED);
    members.stop("a", "b", "c");
    members.start("a", "b", "c");
    assertRefused(UNWITNESSED);
    members.showWitness();
    members.awaitWaiting("a", "has lost saved changes");
  }

  @Test
  void afterARebootTheyAskTheKnownWitnessesThoughNoOtherCalls() throws IOException {
    members.stop("a", "b", "c");
    for (String name : FIRST) {
      members.loseNote(name);
    }
    members.callers = null;
    members.start("a", "b", "c");
    Pause.sleep(Duration.ofSeconds(1)); // They link meanwhile, and so postpone their hearings.
    members.callers = List.of();
    assertThat(members.read("a")).containsExactly("before");
  }

  @Test
  void aLeaderServesForAWitness() throws IOException {
    members.stopWitness("logical");
    members.stop("c");
    members.loseNote("c");
    members.start("c");
    members.read("c");
    members.stop("a", "c");
    members.start("c");
    members.save("c", "after");
    assertThat(members.read("b")).containsExactly("before", "after");
  }

  @Test
  void wholeDisksGoOnOnceAWitnessAnswers() throws IOException {
    members.losePower();
    members.hideWitness();
    members.start("a", "b", "c");
    FIRST.forEach(name -> members.awaitWaiting(name, UNWITNESSED));
    members.showWitness();
    members.save("a", "after");
    assertThat(members.read("b")).containsExactly("before", "after");
  }
}
