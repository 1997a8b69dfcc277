package dev.tern.consensus;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.Replicator;
import com.alipay.sofa.jraft.util.ThreadId;
import dev.tern.consensus.net.PeerNames;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real members that fall behind the leader's log, and the snapshots that bring them back. */
class SnapshotTransferTest {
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

  @Test
  void anEmptyMemberCatchesUpFromASnapshotAndTheLogIsCompacted() throws IOException {
    found("a", "b", "c");
    var load = new Load(members);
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
    var load = new Load(members);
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
    var load = new Load(members);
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

  /** JRaft does just this when the follower's refusal of earlier entries comes late. */
  @Test
  void anOfferThatTheLeaderHasDroppedIsMadeAgain() throws Exception {
    found("a", "b", "c");
    members.stop("c");
    members.wipe("c");
    for (int i = 0; i < 100; i++) {
      members.save("a", i + "x".repeat(300));
    }
    saveUntil("a", () -> logStart("a") > 100 && logStart("b") > 100);
    members.slowDown(200_000);
    members.stop("a", "b");
    members.start("a", "b", "c");
    members.await("a copy under way", () -> files("c", "snapshot/temp").findAny().isPresent());
    NodeImpl leader = members.part(members.leader(), "node", NodeImpl.class);
    var group = (ReplicatorGroup) field(leader, "replicatorGroup");
    ThreadId lock = group.getReplicator(PeerNames.id("c"));
    Method drop = Replicator.class.getDeclaredMethod("resetInflights");
    drop.setAccessible(true);
    Object replicator = lock == null ? null : lock.lock(); // Null after a change of leaders.
    if (replicator != null) {
      if (field(replicator, "state") == Replicator.State.Snapshot) {
        drop.invoke(replicator);
      }
      lock.unlock();
    }
    members.save("a", "after");
    assertThat(members.read("c")).isEqualTo(members.read("a"));
  }

  private static Object field(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }

  /** The five minutes that JRaft allows are cut to 5 s here, and the copy takes longer. */
  @Test
  void aCopyThatGoesOnIsNotGivenUp() throws Exception {
    found("a", "b", "c");
    members.stop("c");
    members.wipe("c");
    for (int i = 0; i < 600; i++) {
      members.save("a", i + "x".repeat(300));
    }
    saveUntil("a", () -> logStart("a") > 600 && logStart("b") > 600);
    members.slowDown(150_000);
    members.stop("a", "b");
    members.start("a", "b");
    for (String name : List.of("a", "b")) {
      members.part(name, "node", NodeImpl.class).getOptions().setRpcInstallSnapshotTimeout(5000);
    }
    members.start("c");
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

  /** The bytes are a length, and the start of the snapshot's index. */
  @ParameterizedTest
  @ValueSource(ints = {0, 36})
  void aLeaderSendsNoDamagedListOfItsSnapshot(int position) throws IOException {
    found("a", "b", "c");
    String leader = members.leader();
    String behind = members.followers().getFirst();
    members.stop(behind);
    saveUntil(leader, () -> logStart(leader) > 100);
    settleSnapshots(leader);
    Path list = requireNonNull(firstPart(leader)).resolveSibling("__raft_snapshot_meta");
    byte[] bytes = Files.readAllBytes(list);
    bytes[position] ^= 1;
    Files.write(list, bytes);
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

  /** Afterwards none is being written, and the log so far makes none due, even for an offer. */
  private void settleSnapshots(String name) {
    SnapshotSchedule schedule = members.fieldOf(name, SnapshotSchedule.class, "offers", "schedule");
    long longAgo = System.nanoTime() - TimeUnit.HOURS.toNanos(1);
    schedule.loaded(0, longAgo);
    members.await("the snapshot's end", () -> !schedule.nearlyWritten(longAgo));
  }

  private void damageFirstPart(String name, boolean missing) throws IOException {
    settleSnapshots(name);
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
}
