package dev.tern.consensus;

import static dev.tern.consensus.ListMachine.BREAK;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.core.NodeImpl;
import dev.tern.consensus.disk.DataFolder;
import dev.tern.consensus.disk.NoteFile;
import dev.tern.consensus.jraft.JRaftInternals;
import dev.tern.consensus.net.PeerLink;
import dev.tern.consensus.net.Peers;
import dev.tern.node.KnownBug;
import dev.tern.node.KnownBugs;
import dev.tern.node.Loop;
import dev.tern.node.Member;
import dev.tern.node.Member.Service;
import dev.tern.node.Pause;
import dev.tern.node.receipt.Receipt;
import dev.tern.node.receipt.ShownReceipts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junit.platform.commons.util.ReflectionUtils;

/** Real members that have gone back unawares, and one lower controller that knows better. */
class WitnessedTest {
  private static final String LOST = "has lost saved changes: the lower layers hold a receipt";
  private static final Map<String, Long> EAGER_SNAPSHOTS =
      Map.of("snapshot_after_bytes", 1024L, "log_segment_bytes", 1024L);

  @TempDir Path root;
  private Members members;

  @AfterEach
  void stop() throws IOException {
    members.close();
  }

  private void found(String... names) {
    members = new Members(root, Map.of(), names);
    members.startWitness("logical");
    members.found().save("a", "before");
    List.of(names).forEach(members::read);
  }

  private void copy(String... names) throws IOException {
    for (String name : names) {
      PathUtils.copyDirectory(members.data(name), root.resolve(name + "-old"));
    }
  }

  private void putBack(String name) throws IOException {
    members.wipe(name);
    Files.move(root.resolve(name + "-old"), members.data(name));
  }

  /** Only the witness knows of the change afterwards, and no member runs. */
  private void saveAndGoBack(String... names) throws IOException {
    members.save("a", "saved");
    members.awaitReceipt("a");
    members.losePower();
    for (String name : names) {
      putBack(name);
    }
  }

  /** Only a's disk has the change afterwards, and none runs. */
  private void rollBackWithMemory() throws IOException {
    found("a", "b", "c");
    members.stop("b", "c");
    Path note = NoteFile.pathOf(members.cluster.member("b"));
    byte[] memory = Files.readAllBytes(note);
    copy("b");
    members.start("b");
    members.save("a", "saved");
    members.awaitReceipt("a");
    members.stop("a", "b");
    putBack("b");
    Files.write(note, memory);
  }

  private void snapshotPast(long index) {
    DataFolder folder = members.part("a", "folder", DataFolder.class);
    members.await(
        "a snapshot past the entry",
        () -> {
          members.save("a", "x".repeat(500));
          return folder.promises().log().index() > index
              && Uncheck.get(() -> folder.entry(index)) == null;
        });
  }

  private void assertStopped(String... names) {
    for (String name : names) {
      members.awaitWaiting(name, LOST);
      assertThat(members.propose(name, "wrong").join()).isInstanceOf(Outcome.Refused.class);
      assertThat(members.log(name).readBarrier()).isCompletedExceptionally();
    }
  }

  @Test
  void nobodyLeadsUntilTheMemberWithTheChangeReturns() throws IOException {
    rollBackWithMemory();
    members.start("b", "c");
    assertStopped("b", "c");
    assertThat(members.log("c").status().waitingFor())
        .startsWith("bring back a,")
        .doesNotContain("trust");
    assertThat(members.machine("c").terms).as("terms that it has applied").hasValue(0);
    members.stopWitness("logical");
    members.start("a");
    members.save("c", "after");
    assertThat(members.read("b")).containsExactly("before", "saved", "after");
  }

  /** It runs before the others do, but is the last to stand. */
  @Test
  void withNoWitnessTheMemberWithTheChangeIsEnough() throws IOException {
    rollBackWithMemory();
    members.hideWitness();
    members.tune(Map.of("election_timeout_ms", 3000L));
    members.start("a");
    members.tune(Map.of("election_timeout_ms", 300L));
    members.start("b", "c");
    assertThat(members.read("b")).contains("saved");
  }

  /** It has rebooted, and so leads nobody without a witness. The one that comes knows nothing. */
  @Test
  void theMemberWithTheChangeIsWaitedForUntilItHasHeardAWitness() throws IOException {
    rollBackWithMemory();
    members.hideWitness();
    members.loseNote("a");
    members.start("a", "b", "c");
    Pause.sleep(Duration.ofSeconds(12));
    assertThat(members.machine("b").terms).as("terms that it has applied").hasValue(0);
    members.startWitness("chassis");
    assertThat(members.read("b")).contains("before", "saved");
  }

  /** The rebooted member looks for the witness in vain, and the others find one that is empty. */
  @Test
  void whatTheOthersHearFromAWitnessLetsItLead() throws IOException {
    rollBackWithMemory();
    members.stopWitness("logical");
    members.loseNote("a");
    members.start("a");
    members.hideWitness();
    members.startWitness("logical");
    members.start("b", "c");
    assertThat(members.read("b")).containsExactly("before", "saved");
  }

  /** The best of the old copies reaches no witness. */
  @Test
  void whatTheyHearCanAlsoRefuteIt() throws IOException {
    found("a", "b", "c");
    members.losePower();
    copy("a", "b", "c");
    members.start("a", "b", "c");
    saveAndGoBack("a", "b", "c");
    members.start("b", "c");
    members.hideWitness();
    members.start("a");
    members.await(
        "the receipt", () -> members.part("a", "receiptGuard", ReceiptGuard.class).refuted());
    assertStopped("a", "b", "c");
    assertThat(members.machine("a").terms).as("terms that it has applied").hasValue(0);
  }

  /** The thread that hears witnesses hangs, so the others' word is of no use to it. */
  @Test
  void butNotForGoodIfOnlyTheOthersReachOne() throws IOException {
    rollBackWithMemory();
    members.stopWitness("logical");
    members.loseNote("a");
    members.start("a");
    var freed = members.holdWitnessLinks();
    try {
      members.startWitness("logical");
      members.start("b", "c");
      members.save("b", "after");
    } finally {
      freed.complete(null);
    }
  }

  /** A thread of it hangs, so it counts as down. */
  @Test
  void aBetterLogThatCannotWinBlocksNoElectionForGood() throws IOException {
    rollBackWithMemory();
    members.hideWitness();
    members.start("a");
    var freed = members.holdWitnessLinks();
    try {
      members.start("b", "c");
      members.save("b", "after");
      assertThat(members.leader()).isNotEqualTo("a");
    } finally {
      freed.complete(null);
    }
  }

  @Test
  @KnownBug(value = "hung-member-delays-an-election", sometimes = true)
  void norForAsLongAsAChangeMayTake() throws IOException {
    rollBackWithMemory();
    members.hideWitness();
    members.start("a");
    var freed = members.holdWitnessLinks();
    try {
      long began = System.nanoTime();
      members.start("b", "c");
      members.save("b", "after");
      var took = Duration.ofNanos(System.nanoTime() - began);
      KnownBugs.demand(() -> assertThat(took).isLessThan(Duration.ofSeconds(10)));
    } finally {
      freed.complete(null);
    }
  }

  @Test
  void overNewLinksASilentMemberIsGivenTimeToShowItsLog() throws IOException {
    rollBackWithMemory();
    members.hideWitness();
    members.slowDown(1L << 30);
    members.hold(List.of("a"), List.of("b", "c"));
    members.start("a", "b", "c");
    members.await("a term", () -> members.machine("b").terms.get() > 0);
    long elected = System.nanoTime();
    PeerLink link = members.part("b", "peers", Peers.class).link("c");
    long linked =
        (long)
            ReflectionUtils.tryToReadFieldValue(PeerLink.class, "helloNanos", link)
                .toOptional()
                .orElseThrow();
    assertThat(Duration.ofNanos(elected - linked)).isGreaterThan(Duration.ofMillis(500));
  }

  @Test
  void aWitnessThatNeitherLogNorFileNamesCountsOnceItCalls() throws IOException {
    rollBackWithMemory();
    Member added = members.cluster.member("logical");
    members.hideWitness();
    members.callers = null;
    members.start("b", "c");
    members.callers = List.of(added);
    assertStopped("b", "c");
    assertThat(members.machine("c").terms).as("terms that it has applied").hasValue(0);
  }

  @Test
  void theOperatorMayGiveTheChangeUp() throws IOException {
    rollBackWithMemory();
    members.start("b", "c");
    assertStopped("b", "c");
    members.log("c").trustDisk().join();
    members.save("b", "after");
    assertThat(members.read("c")).containsExactly("before", BREAK, "after");
  }

  @Test
  void aLeaderThatWonUnwitnessedStopsAndOverwritesNobody() throws IOException {
    rollBackWithMemory();
    members.hideWitness();
    members.start("b", "c");
    members.read("b");
    // Its term must be later than any on a's disk.
    for (int round = 0; round < 4; round++) {
      String leader = members.leader();
      members.stop(leader);
      members.start(leader);
      members.read(leader);
    }
    members.showWitness();
    assertStopped("b", "c");
    members.start("a");
    assertStopped("a");

    members.losePower();
    members.wipe("b");
    members.wipe("c");
    members.start("a", "b", "c");
    members.vouchOnceAsked("b");
    assertThat(members.read("c")).containsExactly("before", "saved", BREAK);
  }

  /** Only one of the copies is long enough for its gate to open. */
  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void oldCopiesOfAllDisksElectNobody(String trusted) throws IOException {
    found("a", "b", "c");
    members.stop("b", "c");
    members.start("b");
    members.save("a", "longer");
    members.read("b");
    members.stop("b");
    copy("b");
    copy("c");
    members.start("b");
    members.save("a", "longest");
    members.stop("a", "b");
    copy("a");
    members.start("a", "b", "c");
    saveAndGoBack("a", "b", "c");
    members.start("a", "b", "c");
    assertStopped("a", "b", "c");
    assertThat(members.machine("a").terms).as("terms that it has applied").hasValue(0);
    members.log(trusted).trustDisk().join();
    assertThat(members.read("c")).containsExactly("before", "longer", "longest", BREAK);
  }

  /** The second time, the witness has a receipt of a later era than any disk. */
  @Test
  void theSameOldCopiesCanBeTrustedTwice() throws IOException {
    found("a", "b", "c");
    members.losePower();
    copy("a", "b", "c");
    members.start("a", "b", "c");
    for (int round = 0; round < 2; round++) {
      saveAndGoBack("a", "b", "c");
      copy("a", "b", "c");
      members.start("a", "b", "c");
      assertStopped("a", "b", "c");
      members.log("b").trustDisk().join();
      assertThat(members.read("a")).containsExactly("before", BREAK);
    }
  }

  /** Only a snapshot has the entry of the stopped member's receipt. */
  @Test
  void anOldReceiptRefutesNoSoundMember() {
    members = new Members(root, EAGER_SNAPSHOTS, "a", "b", "c");
    members.startWitness("logical");
    members.found().save("a", "before");
    members.awaitReceipt("a");
    long index = members.log("a").status().lastIndex();
    members.stop("a");
    for (String name : List.of("b", "c")) {
      DataFolder folder = members.part(name, "folder", DataFolder.class);
      members.await(
          "the entry to go",
          () -> {
            members.save("b", "x".repeat(500));
            return Uncheck.get(() -> folder.entry(index)) == null;
          });
    }
    members.stop("b", "c");
    members.start("b", "c");
    assertThat(members.read("b")).startsWith("before");
  }

  private void loseAChangeOfTheOnlyMember() throws IOException {
    found("a");
    members.stop("a");
    copy("a");
    members.start("a");
    saveAndGoBack("a");
  }

  @Test
  void anOldCopyOfTheOnlyDiskAnswersNobody() throws IOException {
    loseAChangeOfTheOnlyMember();
    members.start("a");
    members.await(
        "the evidence",
        () -> {
          assertThat(members.log("a").ready()).isFalse();
          return members.log("a").inDoubt()
              || String.valueOf(members.log("a").status().waitingFor()).contains(LOST);
        });
    assertStopped("a");
    members.log("a").trustDisk().join();
    assertThat(members.read("a")).containsExactly("before", BREAK);
  }

  /** It may have resumed from an image, and the follower may have what it lacks. */
  @Test
  void aLeaderSendsNothingOnANewLinkUntilItHasHeardTheWitnesses() throws Exception {
    found("a", "b", "c");
    String leader = members.leader();
    String follower = members.followers().getFirst();
    members.stop(follower);
    members.save(leader, "meanwhile");
    long index = members.log(leader).status().lastIndex();

    var freed = members.holdWitnessLinks();
    try {
      members.start(follower);
      members.await("the link", () -> members.log(follower).voters().size() == 3);
      Pause.sleep(Duration.ofMillis(500));
      assertThat(members.log(follower).status().lastIndex()).isLessThan(index);
    } finally {
      freed.complete(null);
    }
    assertThat(members.read(follower)).containsExactly("before", "meanwhile");
  }

  @Test
  void aChangeOfMembersIsAnsweredOnlyOnceAWitnessHasItsReceipt() throws Exception {
    members = new Members(root, Map.of("election_timeout_ms", 1000L), "a", "b");
    members.startWitness("logical");
    String leader = members.found().leader();
    var freed = members.holdWitnessLinks();
    CompletableFuture<Void> changed;
    try {
      changed = members.log(leader).changeMembers(Set.of(leader));
      members.await("one member", () -> members.log(leader).status().members().size() == 1);
      Pause.sleep(Duration.ofMillis(500));
      assertThat(changed).isNotDone();
    } finally {
      freed.complete(null);
    }
    changed.join();
  }

  /** One refuses each dial, and the other takes it and says nothing. */
  @Test
  void witnessesThatAreAwayBlockNoElection() throws IOException {
    members = new Members(root, Map.of(), "a", "b", "c");
    var at = members.cluster.endpoint(members.cluster.member("chassis"), Service.RECEIPTS);
    try (var _ = new ServerSocket(at.port(), 1000, InetAddress.getByName(at.host()))) {
      members.found().save("a", "before");
      members.stop(members.leader());
      members.save(members.leader(), "after");
    }
  }

  /** To a machine that resumes, what it saved after its image is just a receipt at a witness. */
  @ParameterizedTest
  @ValueSource(strings = {"a", "a b c"})
  void membersThatResumeWithTheirLinksAnswerNothingFromTheOldState(String names) {
    found(names.split(" "));
    members.running.keySet().forEach(members::awaitReceipt);
    var disk = members.part("a", "folder", DataFolder.class).promises();
    members.leaveWithWitness(
        Receipt.of(disk.cluster(), "a", names.equals("a"), disk.term(), 1000, 7, 1000));
    List<CompletableFuture<Void>> answers = new ArrayList<>();
    for (String name : members.running.keySet()) {
      answers.add(members.log(name).readBarrier());
      answers.add(members.log(name).witnessBarrier(false));
    }
    assertThat(answers).allMatch(answer -> answer.handle((_, failure) -> failure != null).join());
  }

  /** A witness that the followers reach long before the leader must keep what refutes them all. */
  @Test
  void aFollowerDoesNotCoverAReceiptThatItLacks() throws Exception {
    found("a", "b", "c");
    String follower = members.followers().getFirst();
    var disk = members.part(follower, "folder", DataFolder.class).promises();
    var lost = Receipt.of(disk.cluster(), follower, false, disk.term(), 1000, 7, 1000);
    ReceiptGuard receiptGuard = members.part(follower, "receiptGuard", ReceiptGuard.class);
    var mayGive = new AtomicBoolean();
    CompletableFuture.runAsync(
            () ->
                receiptGuard.weigh(
                    new ShownReceipts(List.of(lost), List.of(), true), () -> mayGive.set(true)),
            members.part(follower, "loop", Loop.class))
        .join();
    assertThat(mayGive).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSnapshotPastTheLostEntryHidesNothing(boolean inTheSameTerm) throws IOException {
    members = new Members(root, EAGER_SNAPSHOTS, "a");
    members.startWitness("logical");
    members.found().save("a", "before");
    members.stop("a");
    copy("a");
    members.start("a");
    for (int i = 0; i < 10; i++) {
      members.save("a", "lost");
    }
    members.awaitReceipt("a");
    long index = members.log("a").status().lastIndex();
    long term = members.log("a").status().term();
    members.losePower();
    putBack("a");
    members.hideWitness();
    members.startWitness("chassis"); // It has no receipt.
    members.start("a");
    members.read("a");
    assertThat(members.log("a").status().term()).isEqualTo(term);
    if (!inTheSameTerm) {
      members.stop("a");
      members.start("a");
    }
    snapshotPast(index);
    members.stop("a");
    Files.delete(members.data("a").resolve("digests")); // As if it had been sent the snapshot.
    members.showWitness();
    members.start("a");
    assertStopped("a");
  }

  /** No member of the copies gave a receipt for a lost change, but as the only voter. */
  @Test
  void oldCopiesFromBeforeAChangeOfMembersElectNobody() throws IOException {
    found("a", "b", "c");
    members.losePower();
    copy("a", "b", "c");
    members.start("a", "b", "c");
    members.awaitReady();
    members.log("a").changeMembers(Set.of("a")).join();
    members.read("a");
    saveAndGoBack("a", "b", "c");

    members.start("a", "b", "c");
    assertStopped("a", "b", "c");
  }

  /** A leader that resumes from an image goes on in its term, so only the digest differs. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1})
  void aSnapshotHidesNoEntryThatTheSameLeaderWroteTwice(long difference) throws IOException {
    members = new Members(root, EAGER_SNAPSHOTS, "a");
    members.found().save("a", "written again");
    DataFolder folder = members.part("a", "folder", DataFolder.class);
    // One that changes nothing, and so gets no receipt of its own.
    long before = folder.promises().log().index();
    members
        .part("a", "loop", Loop.class)
        .execute(members.fieldOf("a", Sequencer.class, "leadership", "sequencer")::appendEmpty);
    members.await("the entry", () -> folder.promises().log().index() > before);
    var disk = folder.promises();
    long index = disk.log().index();
    long content = Batch.digest(folder.entry(index).getData());
    snapshotPast(index);
    members.stop("a");
    members.startWitness("logical");
    members.leaveWithWitness(
        Receipt.of(disk.cluster(), "a", true, disk.term(), index, content ^ difference, 1));

    members.start("a");
    if (difference == 0) {
      assertThat(members.read("a")).startsWith("written again");
    } else {
      assertStopped("a");
    }
  }

  @Test
  void aSnapshotHidesNoEntryWhosePlaceAChangeOfMembersTook() throws IOException {
    members = new Members(root, EAGER_SNAPSHOTS, "a").found();
    members.describe("a", "b");
    members.start("b");
    members.log("a").changeMembers(Set.of("a", "b")).join();
    long index = JRaftInternals.membersIndex(members.part("a", "node", NodeImpl.class));
    DataFolder folder = members.part("a", "folder", DataFolder.class);
    long term = folder.entry(index).getId().getTerm();
    var lost = Receipt.of(folder.promises().cluster(), "a", true, term, index, 7, 1);
    members.log("a").changeMembers(Set.of("a")).join();
    snapshotPast(index);
    members.stop("a", "b");
    members.startWitness("logical");
    members.leaveWithWitness(lost);

    members.start("a");
    assertStopped("a");
  }

  @Test
  void aRemovedMemberThatWasAddedAgainRefutesACopyFromBetween() throws IOException {
    found("a");
    var disk = members.part("a", "folder", DataFolder.class).promises();
    members.losePower();
    try (var folder =
        new DataFolder(members.data("a"), members.cluster.member("a"), true, 1 << 20)) {
      folder.saveCertificates(Map.of("b", 1L));
    }
    members.leaveWithWitness(
        Receipt.of(disk.cluster(), "b", true, disk.term(), 1000, 7, 1000).withOpening(9));

    members.start("a");
    assertStopped("a");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a b c", "b c"})
  void aCopyWhoseMembersChangedUnwitnessedIsStillRefuted(String names) throws IOException {
    loseAChangeOfTheOnlyMember();
    members.hideWitness();
    members.startWitness("chassis"); // It has no receipt.
    members.start("a");
    members.describe("a", "b", "c");
    members.start("b", "c");
    members.read("a");
    members.log("a").changeMembers(Set.of(names.split(" "))).join();
    members.save("b", "unwitnessed");
    members.read("c");
    members.stop("a", "b", "c");

    members.showWitness();
    members.start(names.split(" "));
    assertStopped("b", "c");
  }

  @Test
  void aGrowthWithNoLaterChangeRefutesTheFoundersCopy() throws IOException {
    found("a");
    members.stop("a");
    copy("a");
    members.start("a");
    members.read("a");
    members.describe("a", "b");
    members.start("b");
    members.log("a").changeMembers(Set.of("a", "b")).join();
    members.losePower();
    putBack("a");

    members.describe("a");
    members.start("a");
    assertStopped("a");
  }

  @Test
  void aChangeThatOnlyASnapshotHasGetsAReceiptOnceAWitnessReturns() {
    members = new Members(root, Map.of(), "a").found();
    members.save("a", "unwitnessed");
    var written = new CompletableFuture<Boolean>();
    members.part("a", "node", NodeImpl.class).snapshot(status -> written.complete(status.isOk()));
    assertThat(written.join()).isTrue();
    members.stop("a");

    members.start("a");
    members.read("a");
    members.startWitness("logical");
    members.awaitReceipt("a");
  }
}
