package dev.tern.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.core.NodeImpl;
import dev.tern.consensus.disk.Backups;
import dev.tern.consensus.jraft.JRaftInternals;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicatedLogTest {
  private static final Map<String, Long> SMALL_FILES =
      Map.of("snapshot_after_bytes", 4096L, "log_segment_bytes", 2048L);

  @TempDir Path root;
  private Members members;

  private void found(String... names) {
    members = new Members(root, SMALL_FILES, names).found();
  }

  @AfterEach
  void stop() throws IOException {
    members.close();
  }

  @Test
  void outcomesAreTrueThroughLeaderChanges() {
    found("a", "b", "c");
    var load = new Load(members);
    for (int i = 0; i < 3; i++) {
      load.awaitProgress();
      String leader = members.leader();
      members.stop(leader);
      load.awaitProgress();
      members.start(leader);
      members.awaitReady();
    }
    load.finishAndCheck();
  }

  @Test
  void theMachineIsToldOfEachNewLeadersClock() {
    found("a", "b", "c");
    String leader = members.leader();
    String other = leader.equals("a") ? "b" : "a";
    members.save(other, "before");
    int terms = members.machine(other).terms.get();
    members.stop(leader);
    while (!members.read(other).contains("after")) {
      members.save(other, "after");
    }
    assertThat(members.machine(other).terms.get()).isGreaterThan(terms);
  }

  @Test
  void aMembersNoteReachesTheOthersAndIsNoNewerThanItsStop() {
    found("a", "b", "c");
    long began = System.nanoTime();
    members.log("b").tellMembers(() -> new byte[] {7, 8});
    for (String other : members.others("b")) {
      members.await("the note", () -> members.log(other).noteOf("b", began).isPresent());
      assertThat(members.log(other).noteOf("b", began)).hasValue(new byte[] {7, 8});
    }
    assertThat(members.log("b").noteOf("a", began)).isEmpty();
    members.stop("b");
    long stopped = System.nanoTime();
    members.log("c").tellMembers(() -> new byte[] {9});
    members.await("a later note", () -> members.log("a").noteOf("c", stopped).isPresent());
    assertThat(members.log("a").noteOf("b", stopped)).isEmpty();
  }

  @Test
  void aReadSeesWhatAnotherMemberAcknowledged() {
    found("a", "b", "c");
    for (int i = 0; i < 50; i++) {
      members.save("abc".substring(i % 3, i % 3 + 1), "change " + i);
      assertThat(members.read("bca".substring(i % 3, i % 3 + 1))).endsWith("change " + i);
    }
  }

  @Test
  void withoutAMajorityChangesAreRefusedAndOneRestartIsEnough() {
    found("a", "b", "c");
    members.save("a", "before");
    members.stop("b", "c");
    members.awaitWaiting("a", "cannot reach a majority");
    assertThat(members.propose("a", "during").join()).isInstanceOf(Outcome.Refused.class);
    assertThat(members.log("a").readBarrier()).isCompletedExceptionally();
    members.start("b");
    members.save("b", "after");
    assertThat(members.read("a")).containsExactly("before", "after");
  }

  @Test
  void aRebootedMemberWaitsForTheAbsentOneOrTheOperator() throws IOException {
    found("a", "b", "c");
    members.save("a", "before");
    members.stop("b", "c");
    members.loseNote("b");
    members.start("b");
    members.awaitWaiting("b", "cannot tell whether its disk is old until it hears from c");
    members.awaitWaiting("a", "no leader");
    members.log("b").trustDisk().join();
    members.save("a", "after");
    assertThat(members.read("b")).containsExactly("before", ListMachine.BREAK, "after");
  }

  @Test
  void trustingAMemberThatHasALeaderIsRefused() {
    found("a", "b", "c");
    members.save("a", "before");
    assertThatThrownBy(members.log("b").trustDisk()::join).hasMessageContaining("is not waiting");
    members.save("a", "after");
    assertThat(members.read("b")).containsExactly("before", "after");
  }

  @Test
  void trustedMembersElectTheBestDiskAndNotTheirOwn() throws IOException {
    found("a", "b", "c");
    members.save("a", "first");
    members.read("b");
    members.stop("b");
    Path old = root.resolve("old");
    PathUtils.copyDirectory(members.data("b"), old);
    members.start("b");
    members.save("a", "kept");
    members.read("a");
    members.stop("a");
    members.save("b", "lost");
    members.stop("b", "c");
    members.wipe("b");
    members.wipe("c");
    PathUtils.copyDirectory(old, members.data("b"));
    members.start("a", "b", "c");
    for (String name : List.of("b", "c")) {
      members.awaitWaiting(name, "trust-disk");
    }
    members.log("b").trustDisk().join();
    members.log("c").trustDisk().join();
    members.save("c", "after");
    assertThat(members.read("b"))
        .startsWith("first", "kept", ListMachine.BREAK)
        .endsWith("after")
        .doesNotContain("lost");
  }

  @Test
  void lostMachinesStartOneNewHistoryWhichSnapshotsKeep() throws IOException {
    found("a", "b", "c");
    members.save("a", "before");
    members.stop("a", "b", "c");
    for (String name : List.of("b", "c")) {
      members.wipe(name);
      members.loseNote(name);
    }
    members.start("a", "b", "c");
    members.vouchOnceAsked("b");
    for (int i = 0; i < 100; i++) {
      members.save("b", i + "x".repeat(200));
    }
    List<String> saved = members.read("c");
    assertThat(saved).startsWith("before", ListMachine.BREAK).containsOnlyOnce(ListMachine.BREAK);
    members.stop("a", "b", "c");
    members.start("a", "b", "c");
    assertThat(members.read("a")).isEqualTo(saved);
  }

  @Test
  void allMembersRebootAtOnce() throws IOException {
    found("a", "b", "c");
    members.stop("c");
    members.save("a", "only on a and b");
    members.stop("a", "b");
    members.wipe("b");
    for (String name : List.of("b", "c", "a")) {
      members.loseNote(name);
      members.start(name);
    }
    assertThat(members.read("c")).containsExactly("only on a and b");
  }

  @Test
  void fiveMembersRideOutARebootWhileOneIsDown() throws IOException {
    found("a", "b", "c", "d", "e");
    members.save("a", "before");
    members.stop("d", "e");
    members.wipe("d");
    members.loseNote("d");
    members.start("d");
    assertThat(members.read("d")).containsExactly("before");
  }

  @Test
  void emptyFoldersFoundNothingUnlessTold() {
    members = new Members(root, SMALL_FILES, "a", "b", "c");
    members.start("a", "b", "c");
    members.awaitWaiting("a", "--found");
    members.stop("b");
    assertThat(members.log("a").status().term()).isZero();
    members.start("b", true);
    members.save("c", "first");
    assertThat(members.running.get("c").machine().cluster()).isNotZero();
  }

  @Test
  void aSoleMemberNeedsFoundAndResumes() {
    members = new Members(root, SMALL_FILES, "a");
    assertThatThrownBy(() -> members.start("a")).hasMessageContaining("--found");
    members.found().save("a", "first");
    members.stop("a");
    members.start("a");
    assertThat(members.read("a")).containsExactly("first");
  }

  @Test
  void aSoleMemberWithAnOldDiskDoesNotLead() throws IOException {
    found("a");
    members.stop("a");
    Path old = root.resolve("old");
    PathUtils.copyDirectory(members.data("a"), old);
    members.start("a");
    members.save("a", "newer");
    members.stop("a");
    members.wipe("a");
    PathUtils.copyDirectory(old, members.data("a"));
    assertThatThrownBy(() -> members.start("a")).hasMessageContaining("is older than");
    members.loseNote("a");
    members.describe("a", "b", "c");
    assertThatThrownBy(() -> members.start("a"))
        .hasMessageContainingAll("as the only member", "if the others were removed, take them out");
    members.describe("a");
    members.start("a");
    members.vouchOnceAsked("a");
    assertThat(members.read("a")).containsExactly(ListMachine.BREAK);
  }

  @Test
  void overloadIsRefusedAtOnceAndWhatWasAdmittedIsApplied() {
    members = new Members(root, Map.of("max_pending_changes", 3L), "a").found();
    List<CompletableFuture<Outcome<Integer>>> outcomes = new ArrayList<>();
    // Nothing is applied while this task has the turn.
    CompletableFuture.runAsync(
            () -> List.of("1", "2", "3", "4").forEach(n -> outcomes.add(members.propose("a", n))),
            members.log("a").applyThread())
        .join();
    assertThat(outcomes.removeLast().getNow(null))
        .isInstanceOfSatisfying(
            Outcome.Refused.class,
            refused -> assertThat(refused.refusal().kind()).isEqualTo(Rejection.Kind.OVERLOADED));
    outcomes.forEach(CompletableFuture::join);
    assertThat(members.read("a")).containsExactly("1", "2", "3");
  }

  @Test
  void theLargestCommandCrossesTheLinks() {
    members = new Members(root, Map.of("snapshot_after_bytes", 1L << 30), "a", "b", "c").found();
    String largest = "x".repeat(ReplicatedLog.MAX_COMMAND_BYTES);
    assertThat(members.propose("a", largest + "x").join()).isInstanceOf(Outcome.Refused.class);
    members.save(members.followers().getFirst(), largest);
    assertThat(members.read("c").getFirst().length()).isEqualTo(largest.length());
  }

  /** It takes longer than a link may be silent. {@code -Dtern.line.bits=N} sends the largest. */
  @Test
  void anEntryCrossesSlowLinks() throws IOException {
    Long bits = Long.getLong("tern.line.bits");
    members = new Members(root, Map.of("snapshot_after_bytes", 1L << 30), "a", "b", "c");
    members.slowDown(bits == null ? 2_000_000 : bits);
    String large = "x".repeat(bits == null ? 1 << 20 : ReplicatedLog.MAX_COMMAND_BYTES);
    members.found().save(members.leader(), large);
    members.await(
        "every member to have it",
        () ->
            members.running.values().stream()
                .allMatch(each -> each.machine().commands().contains(large)));
  }

  @Test
  void membersAreReplacedAndAddedUnderLoad() {
    found("a", "b", "c");
    var load = new Load(members);
    members.stop("c");
    assertThatThrownBy(() -> changeMembers("a", "b", "d")).hasMessageContaining("d is not running");
    members.describe("a", "b", "d");
    members.start("d");
    changeMembers("a", "b", "d");
    members.describe("a", "b", "d", "e", "f");
    members.start("e", "f");
    changeMembers("a", "b", "d", "e", "f");
    members.awaitReady();
    members.stop("a", "b");
    load.awaitProgress();
    assertThat(members.log("f").status().members()).containsExactly("a", "b", "d", "e", "f");
    load.finishAndCheck();
  }

  private void changeMembers(String... names) {
    members.save("a", "before " + String.join("", names) + members.running.size());
    members.log("a").changeMembers(Set.of(names)).join();
  }

  @Test
  void theLeaderCanRemoveItself() {
    found("a", "b", "c");
    String leader = members.leader();
    List<String> rest = members.followers();
    members.log(leader).changeMembers(Set.copyOf(rest)).join();
    members.awaitWaiting(leader, "is not one of the cluster's members");
    members.save(rest.getFirst(), "after");
    assertThat(members.log(rest.getFirst()).status().members()).isEqualTo(rest);
  }

  /** JRaft counts the leader towards a read's majority even when it is no longer a member. */
  @Test
  void aLeaderThatIsRemovingItselfConfirmsNoRead() throws IOException {
    members = new Members(root, Map.of("election_timeout_ms", 500L), "a", "b", "c", "d");
    members.slowDown(Long.MAX_VALUE);
    String leader = members.found().leader();
    List<String> rest = members.followers();
    String reader = rest.getFirst();
    List<String> others = rest.subList(1, 3);

    // The leader cannot go from the change's first entry to its second while this has the turn.
    var turn = new CompletableFuture<Void>();
    var taken = new CompletableFuture<Void>();
    members
        .log(leader)
        .applyThread()
        .execute(
            () -> {
              taken.complete(null);
              turn.join();
            });
    taken.join();
    members.save(reader, "old");
    var _ = members.log(leader).changeMembers(Set.copyOf(rest));
    members.await(
        "the first entry",
        () ->
            members.running.keySet().stream()
                .noneMatch(name -> JRaftInternals.formerMembers(node(name)).isEmpty()));
    long first = JRaftInternals.membersIndex(node(leader));
    members.await("its commit", () -> JRaftInternals.committedIndex(node(leader)) >= first);
    members.hold(others, List.of(leader, reader));
    turn.complete(null);
    // An empty batch may come between the two.
    members.await(
        "the second entry",
        () -> rest.stream().allMatch(name -> JRaftInternals.formerMembers(node(name)).isEmpty()));
    members.hold(List.of(leader, reader), others);

    members.save(others.getFirst(), "new");
    assertThat(members.read(others.getFirst())).containsExactly("old", "new");
    CompletableFuture<List<String>> seen =
        members
            .log(reader)
            .readBarrier()
            .thenApply(_ -> members.running.get(reader).machine().commands());
    LockSupport.parkNanos(200_000_000);
    members.heal();
    assertThat(seen.exceptionally(_ -> members.read(reader)).join()).containsExactly("old", "new");
  }

  private NodeImpl node(String name) {
    return members.part(name, "node", NodeImpl.class);
  }

  @Test
  void aBackupMakesANewClusterThatIgnoresTheOld() throws IOException {
    found("a", "b", "c");
    members.save("a", "kept");
    members.read("b");
    Path backup = root.resolve("backup");
    try (var out = Files.newOutputStream(backup)) {
      members.log("b").backUp().join().writeTo(out);
    }
    members.save("a", "after the backup");
    long oldId = members.running.get("a").machine().cluster();
    members.stop("a", "b", "c");
    assertThatThrownBy(() -> Backups.restore(backup, members.cluster, "b", members.data("b")))
        .hasMessageContaining("is not empty");
    members.wipe("a");
    members.wipe("b");
    Path oldFolder = Files.move(members.data("c"), root.resolve("old"));
    long newId = Backups.restore(backup, members.cluster, "b", members.data("b"));
    members.start("a", "b", "c");
    members.save("a", "new");
    assertThat(members.read("c")).containsExactly("kept", ListMachine.BREAK, "new");
    assertThat(members.running.get("c").machine().cluster()).isEqualTo(newId).isNotEqualTo(oldId);

    members.stop("c");
    members.wipe("c");
    Files.move(oldFolder, members.data("c"));
    members.start("c");
    members.awaitWaiting("c", "another cluster");
    members.save("a", "newer");
    assertThat(members.read("b")).containsExactly("kept", ListMachine.BREAK, "new", "newer");
  }
}
