package dev.tern.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.consensus.disk.Backups;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicatedLogTest {
  private static final Map<String, Long> SMALL_FILES =
      Map.of("snapshot_after_bytes", 4096L, "log_segment_bytes", 2048L);
  private static final Map<String, Long> SINGLE_CHANGES =
      Map.of("snapshot_after_bytes", 200_000L, "max_group_changes", 1L);

  @TempDir Path root;
  private Members members;

  private void found(String... names) {
    members = new Members(root, SMALL_FILES, names).found();
  }

  @AfterEach
  void stop() throws IOException {
    members.close();
  }

  /** Proposes at every running member without pause, and checks each outcome at the end. */
  private final class Load {
    private final AtomicBoolean stopped = new AtomicBoolean();
    private final Map<String, Outcome<Integer>> outcomes = new ConcurrentHashMap<>();
    private final CompletableFuture<Void> done =
        CompletableFuture.runAsync(this::run, Thread.ofPlatform()::start);

    private void run() {
      for (int round = 0; !stopped.get(); round++) {
        List<CompletableFuture<?>> sent = new ArrayList<>();
        for (var member : members.running.entrySet()) {
          String command = member.getKey() + round;
          var outcome = new CompletableFuture<Outcome<Integer>>();
          member.getValue().log().propose(command.getBytes(UTF_8), outcome::complete);
          sent.add(outcome.thenAccept(result -> outcomes.put(command, result)));
        }
        sent.forEach(CompletableFuture::join);
      }
    }

    private long applied() {
      return outcomes.values().stream().filter(Outcome.Applied.class::isInstance).count();
    }

    void awaitProgress() {
      long target = applied() + 100;
      members.await("progress", () -> applied() >= target);
    }

    void finishAndCheck() {
      awaitProgress();
      stopped.set(true);
      done.join();
      List<String> log = members.read(members.leader());
      assertThat(log).doesNotHaveDuplicates();
      Set<String> inLog = Set.copyOf(log);
      outcomes.forEach(
          (command, outcome) -> {
            switch (outcome) {
              case Outcome.Applied<Integer>(var at) -> assertThat(log.get(at)).isEqualTo(command);
              case Outcome.Refused<Integer> _ -> assertThat(inLog.contains(command)).isFalse();
              case Outcome.Unknown<Integer> _ -> {}
            }
          });
      members.running.keySet().forEach(name -> assertThat(members.read(name)).isEqualTo(log));
    }
  }

  @Test
  void outcomesAreTrueThroughLeaderChanges() {
    found("a", "b", "c");
    var load = new Load();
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
  void aReadSeesWhatAnotherMemberAcknowledged() {
    found("a", "b", "c");
    for (int i = 0; i < 50; i++) {
      members.save("abc".substring(i % 3, i % 3 + 1), "change " + i);
      assertThat(members.read("bca".substring(i % 3, i % 3 + 1))).endsWith("change " + i);
    }
  }

  @Test
  void anEmptyMemberCatchesUpFromASnapshotAndTheLogIsCompacted() throws IOException {
    found("a", "b", "c");
    var load = new Load();
    Path firstSegment = Path.of("log", "00000000000000000001.log");
    members.await(
        "compaction",
        () ->
            members.running.keySet().stream()
                .noneMatch(name -> Files.exists(members.data(name).resolve(firstSegment))));
    members.stop("c");
    members.wipe("c");
    members.start("c");
    members.awaitReady();
    assertThat(members.running.get("c").machine().restores()).isPositive();
    long end = members.log("c").status().lastIndex();
    members.await(
        "the end of the snapshot that was sent",
        () ->
            files("c", "snapshot")
                .map(folder -> folder.getName().replaceAll("\\D", ""))
                .allMatch(index -> index.isEmpty() || Long.parseLong(index) > end));
    load.finishAndCheck();
  }

  @Test
  void aMemberIsSentOnlyThePartsOfASnapshotThatItLacks() throws IOException {
    found("a", "b", "c");
    var load = new Load();
    members.await("a first part", () -> firstPart("c") != null);
    members.stop("c");
    Path kept = Files.createLink(root.resolve("kept"), requireNonNull(firstPart("c")));
    long end = members.log("a").status().lastIndex();
    members.await("compaction", () -> logStart("a") > end + 1 && logStart("b") > end + 1);
    members.start("c");
    load.finishAndCheck();
    members.stop("c");
    assertThat(Files.isSameFile(kept, requireNonNull(firstPart("c")))).isTrue();
  }

  @Test
  void aCopyOfASnapshotThatLosesItsLeaderBeginsAgain() throws IOException {
    found("a", "b", "c");
    var load = new Load();
    members.stop("c");
    members.wipe("c");
    members.await("compaction", () -> logStart("a") > 500 && logStart("b") > 500);
    load.finishAndCheck();
    members.slowDown(200_000);
    members.stop("a", "b");
    members.start("a", "b", "c");
    members.await("a copy under way", () -> files("c", "snapshot/temp").count() > 5);
    String leader = members.leader();
    members.stop(leader);
    members.start(leader);
    assertThat(members.read("c")).isEqualTo(members.read("a"));
  }

  /** Asked for a snapshot with nothing new in it, JRaft drops the whole log instead. */
  @Test
  void aMemberWhoseSnapshotsHaveTakenItsWholeLogKnowsWhereThatEnded() {
    members = new Members(root, SINGLE_CHANGES, "a", "b", "c").found();
    String leader = members.leader();
    emptyTheLogOf(leader);
    LogStatus status = members.log(leader).status();
    assertThat(status.lastIndex()).isEqualTo(status.appliedIndex());
  }

  /** The first change begins a snapshot, which has the second too, and that begins another. */
  private void emptyTheLogOf(String name) {
    String leader = members.leader();
    members.running.get(name).machine().slow = true;
    var _ = members.propose(leader, "first");
    members.save(leader, "second");
    members.await("an empty log", () -> logStart(name) == 0);
    members.running.get(name).machine().slow = false;
  }

  /** The leader offers it entries or a snapshot that are older than what it has applied. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMemberWhoseAnswersWereLostIsServedAgain(boolean bySnapshot) throws IOException {
    members = new Members(root, SINGLE_CHANGES, "a", "b", "c");
    members.slowDown(Long.MAX_VALUE);
    String leader = members.found().leader();
    String unheard = members.followers().getFirst();
    members.hold(List.of(unheard), List.of("a", "b", "c"));
    emptyTheLogOf(bySnapshot ? leader : unheard);
    members.save(leader, "third");
    LockSupport.parkNanos(6_000_000_000L);
    members.heal();
    members.save(leader, "fourth");
    assertThat(members.read(unheard)).containsExactly("first", "second", "third", "fourth");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLeaderWritesItsSnapshotAnewIfItSentADamagedOne(boolean missing) throws IOException {
    found("a", "b", "c");
    String leader = members.leader();
    String behind = members.followers().getFirst();
    members.stop(behind);
    saveUntil(leader, () -> logStart(leader) > 100);
    damageFirstPart(leader, missing);
    members.start(behind);
    assertThat(members.read(behind)).isEqualTo(members.read(leader));
  }

  @Test
  void aMemberIsSentAPartThatWentBadOnItsOwnDisk() throws IOException {
    members = new Members(root, SMALL_FILES, "a", "b", "c");
    members.slowDown(Long.MAX_VALUE);
    String leader = members.found().leader();
    String behind = members.followers().getFirst();
    saveUntil(leader, () -> firstPart(behind) != null);
    members.hold(List.of("a", "b", "c"), List.of(behind));
    long end = members.log(leader).status().lastIndex();
    saveUntil(leader, () -> logStart(leader) > end + 100);
    damageFirstPart(behind, false);
    members.heal();
    assertThat(members.read(behind)).isEqualTo(members.read(leader));
    assertThat(members.running.get(behind).machine().restores()).isPositive();
  }

  private void saveUntil(String name, BooleanSupplier condition) {
    members.await(
        "enough changes",
        () -> {
          members.save(name, "more");
          return condition.getAsBoolean();
        });
  }

  /** Waits first, so that no snapshot is on its way. */
  private void damageFirstPart(String name, boolean missing) throws IOException {
    LockSupport.parkNanos(500_000_000);
    Path part = requireNonNull(firstPart(name));
    if (missing) {
      Files.delete(part);
    } else {
      Files.write(part, new byte[] {1}, StandardOpenOption.WRITE);
    }
  }

  private @Nullable Path firstPart(String name) {
    return files(name, "snapshot")
        .filter(folder -> folder.getName().startsWith("snapshot_"))
        .map(
            folder ->
                folder.toPath().resolve("part-%016x".formatted(ListMachine.COMMANDS_PER_PART)))
        .filter(Files::exists)
        .findAny()
        .orElse(null);
  }

  private long logStart(String name) {
    return files(name, "log")
        .filter(file -> file.getName().endsWith(".log"))
        .mapToLong(file -> Long.parseLong(file.getName().replace(".log", "")))
        .min()
        .orElse(0);
  }

  private Stream<File> files(String name, String folder) {
    return Stream.ofNullable(members.data(name).resolve(folder).toFile().listFiles())
        .flatMap(Stream::of);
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
    assertThat(members.read("b")).containsExactly("before", "after");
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
    assertThatThrownBy(() -> members.start("a")).hasMessageContaining("as the only member");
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
            refused -> assertThat(refused.refusal().kind()).isEqualTo(Refusal.Kind.OVERLOADED));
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
    var load = new Load();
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
    // The leader's own disk may trail an entry that the followers committed.
    long first =
        rest.stream().mapToLong(name -> members.log(name).status().lastIndex()).max().orElseThrow()
            + 1;
    var _ = members.log(leader).changeMembers(Set.copyOf(rest));
    awaitEntry(rest, first);
    LockSupport.parkNanos(50_000_000);
    members.hold(others, List.of(leader, reader));
    turn.complete(null);
    awaitEntry(rest, first + 1);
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

  private void awaitEntry(List<String> names, long index) {
    members.await(
        "entry " + index,
        () -> names.stream().allMatch(name -> members.log(name).status().lastIndex() >= index));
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
    assertThat(members.read("c")).containsExactly("kept", "new");
    assertThat(members.running.get("c").machine().cluster()).isEqualTo(newId).isNotEqualTo(oldId);

    members.stop("c");
    members.wipe("c");
    Files.move(oldFolder, members.data("c"));
    members.start("c");
    members.awaitWaiting("c", "another cluster");
    members.save("a", "newer");
    assertThat(members.read("b")).containsExactly("kept", "new", "newer");
  }
}
