package dev.tern.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.node.ClusterFile;
import dev.tern.node.Pause;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster has grown from one member, whose machine is put back from an image of before. */
class OldFounderTest {
  @TempDir Path root;
  private Members members;
  private ClusterFile newFile;

  @BeforeEach
  void growAndPutBack() throws IOException {
    members = new Members(root, Map.of(), "a").found();
    members.startWitness("logical");
    members.save("a", "before");
    members.stop("a");
    PathUtils.copyDirectory(members.data("a"), root.resolve("image"));
    members.start("a");
    members.describe("a", "b", "c");
    newFile = members.cluster;
    members.start("b", "c");
    members.read("a");
    members.log("a").changeMembers(Set.of("a", "b", "c")).join();
    members.stop("a");
    members.save("b", "after");
    members.awaitReceipt("b");
    members.wipe("a");
    members.loseNote("a");
    Files.move(root.resolve("image"), members.data("a"));
    members.describe("a");
  }

  @AfterEach
  void stop() throws IOException {
    members.close();
  }

  @Test
  void itDoesNotStartWhileAnotherMemberReachesIt() {
    assertThatThrownBy(() -> members.start("a")).hasMessageContaining("has a later log");
    assertThat(members.read("c")).containsExactly("before", "after");
  }

  @Test
  void aDoubtAboutItsLogDoesNotStopTheOthers() {
    members.stopWitness("logical");
    members.stop("b", "c");
    members.startWitness("logical");
    members.start("a");
    members.read("a");
    assertThat(members.log("a").voters()).as("for the lower layers to dial").isEmpty();
    members.log("a").doubt(0, "a switch knows more", true);
    members.awaitWaiting("a", "a switch knows more");
    members.cluster = newFile;
    members.start("b");
    Pause.sleep(Duration.ofMillis(500));
    members.stop("a");
    members.start("c");
    assertThat(members.log("b").inDoubt()).isFalse();
    assertThat(members.read("b")).containsExactly("before", "after");
  }

  @Test
  void itAnswersNobodyWhileAWitnessRuns() {
    members.stop("b", "c");
    members.start("a");
    members.await(
        "the evidence",
        () -> {
          assertThat(members.propose("a", "alone").join()).isInstanceOf(Outcome.Refused.class);
          return String.valueOf(members.log("a").status().waitingFor()).contains("a receipt from");
        });
    members.stop("a");
    members.cluster = newFile;
    members.start("b", "c");
    assertThat(members.read("b")).containsExactly("before", "after");
  }

  @Test
  void itAnswersNobodyIfAWitnessHasRestartedWithTheNewFile() {
    members.stopWitness("logical");
    members.stop("b", "c");
    members.cluster = newFile;
    members.startWitness("logical");
    members.awaitWitness();
    members.describe("a");
    for (int start = 0; start < 2; start++) {
      members.start("a");
      members.await(
          "the evidence",
          () -> {
            assertThat(members.propose("a", "alone").join()).isInstanceOf(Outcome.Refused.class);
            return String.valueOf(members.log("a").status().waitingFor()).contains("files name b");
          });
      members.stop("a");
    }
  }

  @Test
  void itSavesNothingWhileTheOthersAreAway() {
    members.stopWitness("logical");
    members.stop("b", "c");
    for (int start = 0; start < 2; start++) {
      members.start("a");
      members.awaitWaiting("a", FailingClosedTest.UNWITNESSED);
      Pause.sleep(Duration.ofSeconds(3)); // Longer than a hearing.
      assertThat(members.propose("a", "alone").join()).isInstanceOf(Outcome.Refused.class);
      assertThat(members.log("a").readBarrier()).isCompletedExceptionally();
      members.stop("a");
    }
  }
}
