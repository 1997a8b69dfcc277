package dev.tern.consensus;

import static dev.tern.consensus.ListMachine.BREAK;
import static dev.tern.consensus.ListMachine.RAISE;
import static dev.tern.consensus.ListMachine.TOO_LOW;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.consensus.disk.NoteFile;
import dev.tern.node.Pause;
import dev.tern.node.receipt.Receipt;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real members whose history is in doubt, or cannot start at once. */
class NewHistoriesTest {
  @TempDir Path root;
  private Members members;

  @AfterEach
  void stop() throws IOException {
    members.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "a b c"})
  void aDoubtStopsEveryMemberUntilTheOperatorStartsANewHistory(String list) {
    String[] names = list.split(" ");
    members = new Members(root, Map.of(), names).found();
    members.save("a", "before");
    long era = members.log("a").era();
    members.log("a").doubt(era, "a confused replica", false);
    members.log("a").doubt(era, "a switch knows more", true);
    for (String name : names) {
      members.awaitWaiting(name, "has lost saved changes: a switch knows more");
      assertThat(members.propose(name, "in doubt").join()).isInstanceOf(Outcome.Refused.class);
      assertThat(members.log(name).readBarrier()).isCompletedExceptionally();
    }
    members.stop(names);
    members.start(names);
    for (String name : names) {
      members.awaitWaiting(name, "a switch knows more");
    }
    members.log(names[names.length - 1]).trustDisk().join();
    members.save("a", "after");
    members.log("a").doubt(era, "news that comes late", true);
    members.log("a").trustDisk().join();
    assertThat(members.read("a")).containsExactly("before", BREAK, "after");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLogInDoubtDoesNotReplaceTheOneThatHasTheLostChanges(boolean rebooted) throws IOException {
    members = new Members(root, Map.of(), "a", "b", "c").found();
    members.save("a", "before");
    members.read("b");
    members.stop("b", "c");
    Path note = NoteFile.pathOf(members.cluster.member("b"));
    byte[] memory = Files.readAllBytes(note);
    PathUtils.copyDirectory(members.data("b"), root.resolve("old"));
    members.start("b");
    members.save("a", "lost");
    long lostIn = members.log("a").status().term();
    members.stop("a", "b");
    members.wipe("b");
    Files.move(root.resolve("old"), members.data("b"));
    Files.write(note, memory);
    members.start("b", "c");
    // A new leader's entries then have a later term than any on a's disk.
    while (members.log(members.leader()).status().term() <= lostIn) {
      String leader = members.leader();
      members.stop(leader);
      members.start(leader);
    }
    members.read("b");
    members.log("b").doubt(0, "a switch knows more", true);
    members.awaitWaiting("c", "a switch knows more");
    if (rebooted) {
      members.loseNote("a");
    }
    members.start("a");
    members.awaitWaiting("a", "a switch knows more");
    Pause.sleep(Duration.ofSeconds(1));

    members.losePower();
    members.wipe("b");
    members.wipe("c");
    members.start("a", "b", "c");
    members.vouchOnceAsked("c");
    assertThat(members.read("c")).containsExactly("before", "lost", BREAK);
  }

  @Test
  void afterAGeneralRebootOneWitnessIsEnough() throws IOException {
    members = new Members(root, Map.of(), "a", "b", "c").found();
    members.save("a", "before");
    members.losePower();
    members.start("a", "b", "c");
    members.awaitReady();
    members.running.values().forEach(each -> each.log().doubt(0, "a switch knows more", false));
    members.awaitWaiting("b", "a switch knows more");
  }

  @Test
  void aNewHistoryClearsTheGroupsInReceiptsAlsoOfAnEarlierCluster() {
    long lost = 9_000_000_000L;
    members = new Members(root, Map.of(), "a");
    members.startWitness("logical");
    members.leaveWithWitness(Receipt.of(7, "earlier", false, 1, 1, 0, lost));
    members.found().save("a", "before");
    members.awaitReceipt("a");
    members.log("a").doubt(members.log("a").era(), "a switch knows more", true);
    members.vouchOnceAsked("a");

    assertThat(members.read("a")).containsExactly("before", BREAK);
    assertThat(members.machine("a").openedPast).isEqualTo(lost);
  }

  @Test
  void aHistoryThatMustRaiseTheLevelFirstIsFollowedByAnother() throws IOException {
    members = new Members(root, Map.of(), "a", "b", "c").found();
    members.save("a", TOO_LOW);
    members.read("c");
    members.losePower();
    members.wipe("a");
    members.wipe("b");
    members.start("a", "b", "c");
    members.vouchOnceAsked("a");
    assertThat(members.read("a")).containsExactly(TOO_LOW, RAISE, BREAK);
    members.save("b", "after");
    members.losePower();
    members.start("a", "b", "c");
    assertThat(members.read("c")).containsExactly(TOO_LOW, RAISE, BREAK, "after");
  }
}
