package dev.tern.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import dev.tern.node.Loop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real members that are replaced or added. */
class ReplacementTest {
  @TempDir Path root;
  private Members members;

  @BeforeEach
  void found() {
    members = new Members(root, Map.of(), "a", "b", "c").found();
    members.save("a", "before");
  }

  @AfterEach
  void stop() throws IOException {
    members.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMemberThatOnlyHungHasNoVoteWhenItWakes(boolean witnessLosesItsDisk) throws Exception {
    var woken = new CompletableFuture<Void>();
    members.part("b", "loop", Loop.class).execute(woken::join);
    var oldFile = members.cluster;
    Members.Running hung = members.disown("b");
    var newFile = members.cluster;
    try {
      members.start("b");
      members.awaitReady();
      members.stop("c");
      if (witnessLosesItsDisk) {
        members.wipe("c");
        members.start("c");
        members.awaitReady();
        members.stop("c");
      }
      members.save("a", "saved by the new one");
      members.stop("a", "b");
      members.cluster = oldFile;
      members.start("c");
      woken.complete(null);
      members.await(
          "the old process to drop out, or to elect",
          () ->
              members.log("c").ready()
                  || String.valueOf(hung.log().status().waitingFor()).contains("another process"));
      members.start("a");
      assertThat(members.read("c")).containsExactly("before", "saved by the new one");
      members.cluster = newFile;
      members.start("b");
      members.awaitReady();
      assertThat(hung.log().ready()).isFalse();
    } finally {
      woken.complete(null);
      hung.log().close();
      hung.host().close();
    }
  }

  /** As when an older release has filled an empty folder, and is then upgraded again. */
  @Test
  @KnownBug("upgrade-is-taken-for-a-second-process")
  void aWholeFolderWithoutLivesCarriesOn() throws IOException {
    members.stop("b");
    Files.delete(members.data("b").resolve("lives"));
    members.start("b");
    ReplicatedLog<Integer> log = members.log("b");
    members.await(
        "b to be judged",
        () -> log.ready() || String.valueOf(log.status().waitingFor()).contains("another process"));
    boolean carriedOn = log.ready();
    members.stop("b");
    members.start("b");
    assertThat(members.read("b")).containsExactly("before");
    KnownBugs.demand(() -> assertThat(carriedOn).isTrue());
  }

  @Test
  void theLeaderIsReplacedByAMachineThatDoesNotKnowIt() {
    String leader = members.leader();
    List<String> rest = members.followers();
    members.stop(rest.getFirst());
    members.describe(rest.getFirst(), rest.getLast(), "d");
    members.start(rest.getFirst(), "d");
    members.read(rest.getFirst());
    members.log(leader).changeMembers(Set.of(rest.getFirst(), rest.getLast(), "d")).join();
    assertThat(members.read("d")).containsExactly("before");
  }

  @Test
  void aChangeAtAPausedMemberDoesNotUndoALaterOne() throws Exception {
    String leader = members.leader();
    String paused = members.followers().getFirst();
    String other = members.followers().getLast();
    var woken = new CompletableFuture<Void>();
    members.read(paused);
    members.describe("a", "b", "c", "d");
    var change = members.log(paused).changeMembers(Set.of(leader, paused, "d"));
    members.part(paused, "loop", Loop.class).execute(woken::join);
    try {
      members.start("d");
      members.log(leader).changeMembers(Set.of(leader, other)).join();
    } finally {
      woken.complete(null);
    }
    assertThatThrownBy(change::join).hasMessageContaining("set otherwise meanwhile");
    assertThat(members.log(leader).status().members()).containsExactlyInAnyOrder(leader, other);
  }

  @Test
  void theClusterGrowsWithoutAMemberIfTheOthersFilesNameTheNewOnes() {
    members.stop("a", "b", "c");
    members.describe("a", "b", "c", "d", "e");
    members.start("a", "b", "d", "e");
    members.read("a");
    members.log("a").changeMembers(Set.of("a", "b", "c", "d", "e")).join();
    assertThat(members.read("e")).containsExactly("before");
  }

  @Test
  void theClusterDoesNotGrowBehindAMembersBack() throws IOException {
    members.stop("c");
    var oldFile = members.cluster;
    members.describe("a", "b", "c", "d", "e");
    var newFile = members.cluster;
    members.start("d", "e");
    members.read("a");
    Set<String> five = Set.of("a", "b", "c", "d", "e");
    assertThatThrownBy(members.log("a").changeMembers(five)::join)
        .hasMessageContaining("c is not running");
    assertThatThrownBy(members.log("a").changeMembers(Set.of("a", "b", "d", "e"))::join)
        .hasMessageContaining("c is not running");
    members.start("c");
    members.log("a").changeMembers(five).join();
    members.stop("c");
    members.save("a", "saved by five");
    members.read("d");
    members.read("e");
    members.losePower();
    members.wipe("a");
    members.wipe("b");
    members.cluster = oldFile;
    members.start("a", "b", "c");
    members.awaitWaiting("a", "until it hears from d");
    members.cluster = newFile;
    members.start("d", "e");
    assertThat(members.read("c")).containsExactly("before", "saved by five");
  }
}
