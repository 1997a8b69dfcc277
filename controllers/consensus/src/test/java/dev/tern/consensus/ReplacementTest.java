package dev.tern.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.core.NodeImpl;
import dev.tern.consensus.disk.DataFolder;
import dev.tern.consensus.gate.MemberLives;
import dev.tern.consensus.net.LogDoubt;
import dev.tern.consensus.net.Peers;
import dev.tern.consensus.net.PendingVoters;
import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import dev.tern.node.Loop;
import dev.tern.node.Pause;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  /** The one that serves is needed for a majority, and the other could get no proof. */
  @Test
  void aSecondProcessDoesNotPutOutOneThatAnswers() {
    members.stop("c");
    Members.Running serving = members.disown("b");
    try {
      members.start("b");
      Pause.sleep(Duration.ofSeconds(1)); // It dials at once, and again and again.
      members.save("a", "after");
      assertThat(String.valueOf(serving.log().status().waitingFor()))
          .doesNotContain("another process");
    } finally {
      serving.log().close();
      serving.host().close();
    }
    members.start("c");
    assertThat(members.read("b")).containsExactly("before", "after");
  }

  /** The peer meets the second process first, since the one that serves is held up meanwhile. */
  @ParameterizedTest
  @CsvSource({
    "false, false, false",
    "true, false, false",
    "true, true, false",
    "true, false, true"
  })
  void aSecondProcessDoesNotGetInByAPeerThatRestartsOrWakes(
      boolean restarts, boolean upgraded, boolean copied) throws IOException {
    if (upgraded) {
      members.stop("a", "b", "c");
      for (String name : List.of("a", "b", "c")) {
        Files.delete(members.data(name).resolve("lives"));
      }
      members.start("a", "b", "c");
      members.awaitReady();
    }
    var woken = new CompletableFuture<Void>();
    Loop first = members.part("b", "loop", Loop.class);
    members.stop("c");
    Path folder = members.data("b");
    var oldFile = members.cluster;
    Members.Running serving = members.disown("b");
    try {
      if (copied) {
        copyFolder(folder, members.data("b"));
      }
      members.start("b");
      if (copied) {
        members.cluster = oldFile;
      }
      Loop peer = members.part("a", "loop", Loop.class);
      if (restarts) {
        members.stop("a");
        first.execute(woken::join);
        members.start("a");
      } else {
        var firstHangs = new CompletableFuture<Void>();
        peer.execute(firstHangs::join);
        Pause.sleep(Duration.ofMillis(3900));
        first.execute(
            () -> {
              firstHangs.completeOnTimeout(null, 100, TimeUnit.MILLISECONDS);
              woken.join();
            });
        CompletableFuture.runAsync(() -> {}, peer).join();
      }
      Pause.sleep(Duration.ofMillis(300));
      woken.complete(null);
      members.await(
          "the first process to serve, or to drop out",
          () -> members.log("a").ready() || droppedOut(serving.log()));
      assertThat(droppedOut(serving.log())).isFalse();
      members.save("a", "after");
    } finally {
      woken.complete(null);
      serving.log().close();
      serving.host().close();
    }
  }

  /** It has rebooted, and has met b's old machine while it heard nobody else. */
  @Test
  void aSecondProcessDoesNotGetInByAPeerThatLacksProof() throws IOException {
    members.stop("a", "b", "c");
    members.loseNote("c");
    letCMeetARivalOfB();
    // So that no stall of a busy machine passes for a silence.
    members.tune(Map.of("election_timeout_ms", 1000L));
    members.start("a", "b");
    members.awaitReady();
    members.start("c");
    Pause.sleep(Duration.ofSeconds(1)); // It dials at once, and again and again.
    assertThat(droppedOut(members.log("b"))).isFalse();
    members.save("b", "after");
  }

  /** The cluster file still lists it, and it links to a before b does. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aSecondProcessDoesNotGetInByARemovedMember(boolean rebooted, boolean peerIsEmpty)
      throws IOException {
    members.stop("c");
    members.await(
        "c to be removed",
        () ->
            members
                .log(members.leader())
                .changeMembers(Set.of("a", "b"))
                .handle((_, failure) -> failure == null)
                .join());
    letCMeetARivalOfB();
    members.stop("a", "b");
    if (rebooted) {
      members.loseNote("c");
    }
    if (peerIsEmpty) {
      members.wipe("a");
    }
    // Each waits ten timeouts for a name's holder, so b turns an empty a away for longer.
    members.tune(Map.of("election_timeout_ms", 3000L));
    members.start("b");
    members.tune(Map.of("election_timeout_ms", 300L));
    var woken = new CompletableFuture<Void>();
    members.part("b", "loop", Loop.class).execute(woken::join);
    try {
      members.start("a", "c");
      Pause.sleep(Duration.ofMillis(500)); // It dials at once, and again and again.
    } finally {
      woken.complete(null);
    }
    Pause.sleep(Duration.ofSeconds(4));
    assertThat(droppedOut(members.log("b"))).isFalse();
    assertThat(members.fieldOf("a", MemberLives.class, "gateRunner", "lives").of("b"))
        .isEqualTo(members.fieldOf("b", MemberLives.class, "gateRunner", "lives").of("b"));
  }

  /** To the last disk, the others' former lives are then the later ones. */
  @Test
  void emptyMembersWhoseClocksAreBehindHearTheLastDisk() throws IOException {
    members.read("c");
    members.losePower();
    members.wipe("a");
    members.wipe("b");
    try (var folder =
        new DataFolder(members.data("c"), members.cluster.member("c"), false, 1 << 20)) {
      var lives = new HashMap<>(folder.livesAtStart());
      List.of("a", "b").forEach(name -> lives.merge(name, 1L << 50, Long::sum));
      folder.saveLives(lives);
    }
    members.start("a", "b");
    members.await("a link", () -> members.part("a", "peers", Peers.class).link("b") != null);
    members.start("c");
    members.vouchOnceAsked("c");
    assertThat(members.read("a")).startsWith("before");
  }

  private void letCMeetARivalOfB() throws IOException {
    try (var folder =
        new DataFolder(members.data("c"), members.cluster.member("c"), false, 1 << 20)) {
      Map<String, Long> lives = new HashMap<>(folder.livesAtStart());
      lives.put("b", Long.MAX_VALUE / 2);
      folder.saveLives(lives);
    }
  }

  private static boolean droppedOut(ReplicatedLog<?> log) {
    return String.valueOf(log.status().waitingFor()).contains("another process");
  }

  /** As when an older release has filled an empty folder, and is then upgraded again. */
  @Test
  void aWholeFolderWithoutLivesCarriesOnOnceItHasProof() throws IOException {
    members.stop("b", "c");
    Files.delete(members.data("b").resolve("lives"));
    members.start("b");
    ReplicatedLog<Integer> log = members.log("b");
    members.await(
        "b to be judged",
        () -> droppedOut(log) || String.valueOf(log.status().waitingFor()).contains("from c"));
    assertThat(droppedOut(log)).isFalse();
    members.start("c");
    assertThat(members.read("b")).containsExactly("before");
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

  /** The two that stay are no majority of four, and the other two do not list each other. */
  @Test
  void aLossOfPowerInTheMiddleOfAReplacementIsOutlasted() throws IOException {
    String leader = members.leader();
    String staying = members.followers().getFirst();
    var oldFile = members.cluster;
    members.describe(leader, staying, "d");
    members.start("d");
    members.log(leader).changeMembers(Set.of("a", "b", "c", "d")).join();
    List.of("a", "b", "c", "d").forEach(members::read);
    members.losePower();
    members.start("d");
    members.cluster = oldFile;
    members.start("a", "b", "c");
    members.awaitReady();
    assertThat(members.read("d")).containsExactly("before");
  }

  /** The one that leaves was down, and the newcomer had saved no entry yet. */
  @Test
  void theEndsOfAReplacementMeetThoughNeitherDiskNamesTheOther() throws IOException {
    String leader = members.leader();
    String staying = members.followers().getFirst();
    String leaving = members.followers().getLast();
    members.read(leaving);
    Path copy = root.resolve("copy");
    copyFolder(members.data(leaving), copy);
    var oldFile = members.cluster;
    members.describe(leader, staying, "d");
    members.start("d");
    members.log(leader).changeMembers(Set.of("a", "b", "c", "d")).join();
    members.read(staying);
    members.losePower();
    members.wipe("d");
    members.wipe(leaving);
    Files.move(copy, members.data(leaving));
    members.start("d");
    members.cluster = oldFile;
    members.start("a", "b", "c");
    members.awaitReady();
    assertThat(members.read(leaving)).containsExactly("before");
    assertThat(members.read("d")).containsExactly("before");
  }

  @Test
  void replacingMostMembersAtOnceIsRefusedAndOneAtATimeWorks() {
    String kept = members.leader();
    String second = members.followers().getFirst();
    members.describe(kept, "d", "e");
    members.start("d", "e");
    assertThatThrownBy(members.log(kept).changeMembers(Set.of(kept, "d", "e"))::join)
        .hasMessageContaining("one member at a time");
    members.stop("d");
    members.describe(kept, second, "d");
    members.start("d");
    members.log(kept).changeMembers(Set.of(kept, second, "d")).join();
    members.log(kept).changeMembers(Set.of(kept, "d", "e")).join();
    assertThat(members.read("e")).containsExactly("before");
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

  /** The later change finds nothing to do, so the log shows no sign of it. */
  @Test
  void aChangeAtAPausedMemberDoesNotFollowOneThatKeptTheMembers() throws Exception {
    String leader = members.leader();
    String paused = members.followers().getFirst();
    var woken = new CompletableFuture<Void>();
    members.read(paused);
    members.describe("a", "b", "c", "d");
    var change = members.log(paused).changeMembers(Set.of(leader, paused, "d"));
    members.part(paused, "loop", Loop.class).execute(woken::join);
    try {
      Pause.sleep(Duration.ofMillis(3500));
      members.start("d");
      members.log(leader).changeMembers(Set.of("a", "b", "c")).join();
    } finally {
      woken.complete(null);
    }
    assertThatThrownBy(change::join).hasMessageContaining("was paused");
    assertThat(members.log(leader).status().members()).containsExactly("a", "b", "c");
  }

  @Test
  void aChangeGoesOnAtTheNextLeaderIfItsLeaderHangs() throws Exception {
    String leader = members.leader();
    List<String> rest = members.followers();
    members.describe("a", "b", "c", "d");
    members.start("d");
    members.read(rest.getFirst());
    var woken = new CompletableFuture<Void>();
    members.part(leader, "loop", Loop.class).execute(woken::join);
    try {
      members
          .log(rest.getFirst())
          .changeMembers(Set.of(rest.getFirst(), rest.getLast(), "d"))
          .get(60, TimeUnit.SECONDS);
    } finally {
      woken.complete(null);
    }
    assertThat(members.read("d")).containsExactly("before");
  }

  @Test
  void aGrowthWaitsForAMemberThatRestarts() {
    String leader = members.leader();
    String crashed = members.followers().getFirst();
    var oldFile = members.cluster;
    members.describe("a", "b", "c", "d");
    members.start("d");
    members.stop(crashed);
    var change = members.log(leader).changeMembers(Set.of("a", "b", "c", "d"));
    Pause.sleep(Duration.ofSeconds(4)); // Longer than a newcomer is waited for.
    members.cluster = oldFile;
    members.start(crashed);
    change.join();
    assertThat(members.read("d")).containsExactly("before");
  }

  @Test
  void aChangeEndsOnceItsCallerMayNoLongerMakeIt() {
    members.describe("a", "b", "c", "d");
    var revoked = new AtomicBoolean();
    var asked = new CompletableFuture<Void>();
    var change =
        members
            .log("a")
            .changeMembers(
                Set.of("a", "b", "d"),
                () -> {
                  if (revoked.get()) {
                    throw new IllegalStateException("revoked");
                  }
                  asked.complete(null);
                });
    CompletableFuture.anyOf(asked, change).join();
    revoked.set(true);
    assertThatThrownBy(change::join).hasMessageContaining("revoked");
    members.start("d");
    members.log("a").changeMembers(Set.of("a", "b", "c", "d")).join();
  }

  private boolean hasSay(String at, String peer) {
    Peers peers = members.part(at, "peers", Peers.class);
    return CompletableFuture.supplyAsync(
            () -> peers.knows(peer, List.of()), members.part(at, "loop", Loop.class))
        .join();
  }

  /** Every cluster file still lists it, and its links stay up. */
  @Test
  void aRemovedMemberLosesItsSayUntilItIsAddedAgain() throws IOException {
    members.log("a").changeMembers(Set.of("a", "b")).join();
    members.await("c to lose its say", () -> !hasSay("a", "c") && !hasSay("b", "c"));
    Peers removed = members.part("c", "peers", Peers.class);
    members.part("c", "loop", Loop.class).execute(() -> removed.raise(new LogDoubt(0, "c's word")));
    members.save("a", "without c");
    assertThat(members.read("b")).containsExactly("before", "without c");

    members.stop("c");
    members.wipe("c");
    members.loseNote("c");
    members.start("c");
    members.log("a").changeMembers(Set.of("a", "b", "c")).join();
    assertThat(members.read("c")).containsExactly("before", "without c");
  }

  @Test
  void aMemberRemembersItsVotersCertificatesAcrossARestart() {
    Peers peers = members.part("a", "peers", Peers.class);
    members.part("a", "loop", Loop.class).execute(() -> peers.certificates.recall(Map.of("c", 7L)));
    members.await("the file", () -> Files.exists(members.data("a").resolve("certificates")));
    members.stop("a");
    members.start("a");
    assertThat(members.part("a", "peers", Peers.class).certificates.seen()).containsEntry("c", 7L);
  }

  /** One member's disk is put back to the moment at which the leader took the step. */
  @Test
  void aMemberThatFailsAsTheClusterGrowsDoesNotForgetTheNewOne() throws IOException {
    String leader = members.leader();
    String wiped = members.followers().getFirst();
    String failed = members.followers().getLast();
    var oldFile = members.cluster;
    members.describe("a", "b", "c", "d");
    var newFile = members.cluster;
    members.start("d");
    members.read(failed);
    Path copy = root.resolve("copy");
    Runnable beforeEachStep = copyingBeforeTheStep(leader, failed, copy);
    members.log(leader).changeMembers(Set.of("a", "b", "c", "d"), beforeEachStep).join();
    members.stop(failed);
    members.save(leader, "saved by four");
    members.losePower();
    for (String name : List.of(leader, wiped, failed)) {
      members.wipe(name);
    }
    Files.move(copy, members.data(failed));

    members.cluster = oldFile;
    members.start("a", "b", "c");
    members.awaitWaiting(wiped, "until it hears from d");
    members.cluster = newFile;
    members.start("d");
    assertThat(members.read(failed)).containsExactly("before", "saved by four");
  }

  /** One member has saved the name, and was down when the others saw the growth given up. */
  @Test
  void aNewcomerThatOnlyAnEarlierTermAwaitsDoesNotHoldUpAStart() throws IOException {
    members.read("c");
    long term = members.log("c").status().term();
    members.stop("c");
    try (var folder =
        new DataFolder(members.data("c"), members.cluster.member("c"), false, 1 << 20)) {
      folder.saveGrowth(new PendingVoters(term, List.of("d")));
    }
    members.stop("a", "b");
    members.start("a", "b");
    members.save("a", "in a later term");
    members.losePower();
    members.start("a", "b", "c");
    assertThat(members.read("c")).containsExactly("before", "in a later term");
  }

  /** One follower saves the name, and is down while the newcomer is added and removed. */
  @Test
  void aNewcomerThatWasRemovedAgainDoesNotHoldUpAStart() throws IOException {
    String leader = members.leader();
    String absent = members.followers().getFirst();
    var oldFile = members.cluster;
    members.describe("a", "b", "c", "d");
    members.start("d");
    members.read(absent);
    Path copy = root.resolve("copy");
    members
        .log(leader)
        .changeMembers(Set.of("a", "b", "c", "d"), copyingBeforeTheStep(leader, absent, copy))
        .join();
    members.stop(absent);
    members.log(leader).changeMembers(Set.of("a", "b", "c")).join();
    members.save(leader, "without d");
    members.followers().stream().filter(name -> !name.equals("d")).forEach(members::read);
    members.losePower();
    members.wipe(absent);
    Files.move(copy, members.data(absent));
    members.cluster = oldFile;
    members.start("a", "b", "c");
    assertThat(members.read(absent)).containsExactly("before", "without d");
  }

  /**
   * The power fails between the saving of the name and the step, and the newcomer never returns.
   */
  @Test
  @KnownBug("power-loss-in-a-growth-awaits-the-newcomer")
  void aNewcomerThatNeverVotedDoesNotHoldUpAStart() throws IOException {
    long term = members.log(members.leader()).status().term();
    members.losePower();
    for (String name : List.of("a", "b", "c")) {
      try (var folder =
          new DataFolder(members.data(name), members.cluster.member(name), false, 1 << 20)) {
        folder.saveGrowth(new PendingVoters(term, List.of("d")));
      }
    }
    members.start("a", "b", "c");
    ReplicatedLog<Integer> log = members.log("a");
    members.await(
        "a to serve, or to wait for d alone",
        () -> log.ready() || String.valueOf(log.status().waitingFor()).endsWith("hears from d"));
    boolean served = log.ready();
    members.describe("a", "b", "c", "d");
    members.start("d");
    assertThat(members.read("a")).containsExactly("before");
    KnownBugs.demand(() -> assertThat(served).isTrue());
  }

  /**
   * The last copy is of the moment at which the leader takes the step that adds a fourth member.
   */
  private Runnable copyingBeforeTheStep(String leader, String member, Path copy) {
    NodeImpl node = members.part(leader, "node", NodeImpl.class);
    return () -> {
      if (node.getCurrentConf().size() == 3) {
        copyFolder(members.data(member), copy);
      }
    };
  }

  /** Starts again if a file is replaced meanwhile. */
  private void copyFolder(Path from, Path to) {
    members.await(
        "a copy of " + from,
        () -> {
          try {
            PathUtils.cleanDirectory(Files.createDirectories(to));
            PathUtils.copyDirectory(from, to);
            return true;
          } catch (IOException _) {
            return false;
          }
        });
  }

  /** The newcomer is dropped from the cluster files, and never comes back. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nobodyWaitsForANewcomerThatWasGivenUpOrRemoved(boolean joined) throws IOException {
    String leader = members.leader();
    var oldFile = members.cluster;
    members.describe("a", "b", "c", "d");
    members.start("d");
    Path saved = members.data(leader).resolve("growth");
    Runnable beforeEachStep =
        () -> {
          if (!joined && Files.exists(saved)) {
            throw new IllegalStateException("the caller has left");
          }
        };
    var change = members.log(leader).changeMembers(Set.of("a", "b", "c", "d"), beforeEachStep);
    assertThat(change.handle((_, failure) -> failure == null).join()).isEqualTo(joined);
    for (String name : List.of("a", "b", "c")) {
      members.await(
          name + " to save the name", () -> Files.exists(members.data(name).resolve("growth")));
      DataFolder folder = members.part(name, "folder", DataFolder.class);
      members.await(name + " to see the outcome", () -> folder.growth().equals(PendingVoters.NONE));
    }
    members.log(leader).changeMembers(Set.of("a", "b", "c")).join();
    List.of("a", "b", "c").forEach(members::read);
    members.losePower();
    members.cluster = oldFile;
    members.start("a", "b", "c");
    assertThat(members.read("c")).containsExactly("before");
  }

  @Test
  void theClusterGrowsWithoutAMemberIfTheOthersFilesNameTheNewOnes() throws IOException {
    members.stop("a", "b", "c");
    var oldFile = members.cluster;
    members.describe("a", "b", "c", "d", "e");
    var newFile = members.cluster;
    members.start("a", "b", "d", "e");
    members.read("a");
    members.log("a").changeMembers(Set.of("a", "b", "c", "d", "e")).join();
    assertThat(members.read("e")).containsExactly("before");
    members.save("a", "saved by five");
    members.read("d");
    members.losePower();
    members.wipe("a");
    members.wipe("b");
    members.cluster = oldFile;
    members.start("c");
    members.cluster = newFile;
    members.start("a", "b");
    members.awaitWaiting("c", "until it hears from d and e");
    members.start("d", "e");
    assertThat(members.read("c")).containsExactly("before", "saved by five");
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

  /** The cluster files of c and d lack each other, and b's log is the shortest. */
  @Test
  void threeOfFourElectInTheMiddleOfAReplacement() {
    var oldFile = members.cluster;
    members.describe("a", "b", "d");
    members.start("d");
    members.await(
        "a leader that d knows",
        () -> {
          if (members.leader().equals("c")) {
            members.stop("c");
            members.read("a");
            members.cluster = oldFile;
            members.start("c");
          }
          members.read("c");
          return members
              .log("a")
              .changeMembers(Set.of("a", "b", "c", "d"))
              .handle((_, e) -> e == null)
              .join();
        });
    members.stop("b");
    members.save("a", "without b");
    members.stop("a");

    members.start("b");
    assertThat(members.read("b")).containsExactly("before", "without b");
  }
}
