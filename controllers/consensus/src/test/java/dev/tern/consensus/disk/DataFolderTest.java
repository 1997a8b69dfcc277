package dev.tern.consensus.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import dev.tern.consensus.gate.LogEnd;
import dev.tern.consensus.gate.Promises;
import dev.tern.consensus.net.PeerNames;
import dev.tern.node.Member;
import dev.tern.node.Pause;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataFolderTest {
  private static final int ENTRIES = 10;

  @TempDir Path root;
  private final Member member = new Member("a", UUID.randomUUID().toString(), 1000);
  private Path data;

  private DataFolder open(boolean alone) throws IOException {
    return new DataFolder(data, member, alone, 150);
  }

  private static LogEntry entry(long term, long index) {
    var entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(index, term));
    entry.setData(ByteBuffer.wrap(("entry " + index + " of term " + term).getBytes(UTF_8)));
    return entry;
  }

  private List<Path> segments() throws IOException {
    try (var files = Files.list(data.resolve("log"))) {
      return files.filter(file -> file.toString().endsWith(".log")).sorted().toList();
    }
  }

  private List<String> setAside() throws IOException {
    try (var files = Files.walk(data)) {
      return files
          .filter(file -> file.getParent().getFileName().toString().startsWith("damaged-"))
          .map(file -> file.getFileName().toString())
          .toList();
    }
  }

  private static void flip(Path file, int position) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[position] ^= 0x10;
    Files.write(file, bytes);
  }

  @BeforeEach
  void write() throws IOException {
    data = root.resolve("data");
    try (var folder = open(false)) {
      folder.keepNote();
      folder.saveVote(1, "b");
      for (int index = 1; index <= ENTRIES; index++) {
        folder.append(List.of(entry(1, index)));
      }
    }
    assertThat(segments()).hasSize(3);
  }

  @AfterEach
  void removeNote() throws IOException {
    Files.delete(NoteFile.pathOf(member));
  }

  @Test
  void keepsWhatWasWrittenAndTheNoteVouchesForIt() throws IOException {
    try (var folder = open(true)) {
      assertThat(folder.promises()).isEqualTo(new Promises(0, 1, "b", new LogEnd(1, ENTRIES)));
      assertThat(folder.noteAtStart().vouchesFor(folder.promises())).isTrue();
      assertThat(folder.log().read(6)).isEqualTo(entry(1, 6));
    }
  }

  @Test
  void aReplacedTailNeverComesBack() throws IOException {
    try (var folder = open(false)) {
      folder.keepNote();
      folder.dropAfter(2);
      folder.append(List.of(entry(2, 3)));
      assertThat(folder.log().read(4)).isNull();
    }
    try (var folder = open(true)) {
      assertThat(folder.promises().log()).isEqualTo(new LogEnd(2, 3));
      assertThat(folder.noteAtStart().vouchesFor(folder.promises())).isTrue();
    }
  }

  private static LogStorage storage(DataFolder folder) {
    return folder.storage(Assertions::fail).createLogStorage("", new RaftOptions());
  }

  @Test
  void entriesThatASnapshotTookStayPromised() throws IOException {
    try (var folder = open(false)) {
      storage(folder).truncatePrefix(ENTRIES + 1);
      folder.keepNote();
      assertThat(folder.promises().log()).isEqualTo(new LogEnd(1, ENTRIES));
    }
    try (var withoutTheSnapshot = open(false)) {
      assertThat(withoutTheSnapshot.noteAtStart().vouchesFor(withoutTheSnapshot.promises()))
          .isFalse();
    }
  }

  /** JRaft checks an index under its lock, reads without it, and stops if it finds nothing. */
  @Test
  void aReadThatASnapshotOvertakesStillFindsItsEntry() throws IOException {
    try (var folder = open(false)) {
      LogStorage storage = storage(folder);
      storage.truncatePrefix(6);
      assertThat(storage.getEntry(2)).isEqualTo(entry(1, 2));
      storage.truncatePrefix(ENTRIES + 1);
      assertThat(storage.getEntry(6)).isEqualTo(entry(1, 6));
      assertThat(storage.getEntry(2)).isNull();
    }
    assertThat(segments()).isEmpty();
  }

  @Test
  void aFlippedBitAnywhereLeavesATruePrefixThatIsNotVouchedFor() throws IOException {
    Path original = root.resolve("original");
    PathUtils.copyDirectory(data, original);
    for (Path segment : segments()) {
      for (int position = 0; position < Files.size(segment); position += 7) {
        flip(segment, position);
        try (var folder = open(false)) {
          long last = folder.promises().log().index();
          for (int index = 1; index <= last; index++) {
            assertThat(folder.log().read(index)).isEqualTo(entry(1, index));
          }
          assertThat(folder.noteAtStart().vouchesFor(folder.promises())).isEqualTo(last == ENTRIES);
          assertThat(last == ENTRIES || !setAside().isEmpty()).as("byte %d", position).isTrue();
          folder.append(List.of(entry(1, last + 1)));
        }
        open(true).close();
        PathUtils.deleteDirectory(data);
        PathUtils.copyDirectory(original, data);
      }
    }
  }

  /** The mark as it is while the next entry is being written. */
  private void markAt(long index) throws IOException {
    new EndMark(data.resolve("log"), new LogEnd(1, index), false, 0).close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"zeroed", "cut short", "deleted"})
  void aLogThatHasLostItsEndIsDamaged(String how) throws IOException {
    DataLossMarker.unmark(data);
    Files.delete(NoteFile.pathOf(member));
    Path last = segments().getLast();
    byte[] whole = Files.readAllBytes(last);
    byte[] kept = Arrays.copyOf(whole, 20 + 8 + ByteBuffer.wrap(whole).getInt(20));
    switch (how) {
      case "zeroed" -> Files.write(last, Arrays.copyOf(kept, whole.length));
      case "cut short" -> Files.write(last, kept);
      default -> Files.delete(last);
    }
    assertThatThrownBy(() -> open(true)).hasMessageContaining("once had entry 10");
    try (var folder = open(false)) {
      assertThat(folder.forgetful()).isTrue();
    }
    open(true).close();
  }

  /** The mark is among them, so the disk is an old copy, which must be proved like any other. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nothingVouchesForADiskThatHasDroppedItsLastWrites(boolean rebooted) throws IOException {
    DataLossMarker.unmark(data);
    if (rebooted) {
      Files.delete(NoteFile.pathOf(member));
    }
    Files.delete(segments().getLast());
    new EndMark(data.resolve("log"), new LogScan(data.resolve("log"), LogEnd.EMPTY).end, false, 0)
        .close();
    try (var folder = open(false)) {
      assertThat(folder.promises().log().index()).isBetween(1L, 9L);
      assertThat(folder.vouched()).isFalse();
      assertThat(folder.forgetful()).isEqualTo(!rebooted);
    }
  }

  @Test
  void aFlippedBitInTheLastRecordIsDamageInAFolderThatHasNoMark() throws IOException {
    Files.delete(data.resolve("log/end"));
    flip(segments().getLast(), 90);
    assertThatThrownBy(() -> open(true)).hasMessageContaining("entry 10 cannot be read");
  }

  @Test
  void aLogThatWasEmptiedOrCutOnPurposeIsNotDamaged() throws IOException {
    try (var folder = open(true)) {
      folder.dropAfter(3);
    }
    try (var folder = open(true)) {
      storage(folder).reset(20);
    }
    open(true).close();
  }

  /** A release that knows no mark has replaced the log's end by a shorter one of a later term. */
  @Test
  void aMarkThatWasLeftBehindOrDamagedSaysNothing() throws IOException {
    try (var folder = open(true)) {
      folder.saveVote(2, "b");
      folder.dropAfter(3);
      folder.append(List.of(entry(2, 4)));
    }
    markAt(ENTRIES);
    open(true).close();
    flip(data.resolve("log/end"), 10);
    open(true).close();
  }

  @Test
  void aTornLastRecordIsDroppedEvenWithoutPeers() throws IOException {
    markAt(ENTRIES - 1);
    Path last = segments().getLast();
    Files.write(last, Arrays.copyOf(Files.readAllBytes(last), 80));
    try (var folder = open(true)) {
      assertThat(folder.promises().log().index()).isEqualTo(ENTRIES - 1);
    }
    assertThat(setAside()).isEmpty();
  }

  @Test
  void aRecordThatLacksASectorIsTornToo() throws IOException {
    try (var folder = new DataFolder(data, member, true, 4096)) {
      LogEntry large = entry(1, ENTRIES + 1);
      large.setData(ByteBuffer.wrap("x".repeat(2000).getBytes(UTF_8)));
      folder.append(List.of(large));
    }
    markAt(ENTRIES);
    byte[] bytes = Files.readAllBytes(segments().getLast());
    Arrays.fill(bytes, 512, 1024, (byte) 0);
    Files.write(segments().getLast(), bytes);
    try (var folder = open(true)) {
      assertThat(folder.promises().log().index()).isEqualTo(ENTRIES);
    }
    assertThat(setAside()).isEmpty();
  }

  @Test
  void aRepairedFolderStaysForgetfulUntilItHasMadeUp() throws IOException {
    try (var folder = open(false)) {
      folder.madeUp();
    }
    flip(segments().get(1), 40);
    Files.delete(NoteFile.pathOf(member));
    open(false).close();
    try (var folder = open(false)) {
      assertThat(folder.forgetful()).isTrue();
      folder.madeUp();
    }
    try (var folder = open(false)) {
      assertThat(folder.forgetful()).isFalse();
    }
  }

  @Test
  void onAFullDiskACutKeepsTheSegmentsBlocks() throws Exception {
    assumeTrue(
        Shell.succeeds(root, "mkdir small && mount -t tmpfs -o size=256k tmpfs small"),
        "needs root");
    data = root.resolve("small/data");
    try {
      try (var folder = new DataFolder(data, member, false, 16 << 10)) {
        folder.saveVote(2, "b");
        folder.append(List.of(entry(1, 1), entry(1, 2), entry(1, 3), entry(1, 4)));
        folder.dropAfter(1);
        folder.append(List.of(entry(2, 2)));
      }
      assertThat(segments().getLast()).hasSize(16 << 10);
      try (var folder = new DataFolder(data, member, false, 16 << 10)) {
        assertThat(folder.promises().log()).isEqualTo(new LogEnd(2, 2));
      }
      assertThat(setAside()).isEmpty();
    } finally {
      Shell.run(root, "umount -l small");
    }
  }

  @Test
  void aSpareThatCouldNotBeMadeIsMadeWhenItIsNeeded() throws IOException {
    Files.delete(data.resolve("log/spare"));
    Path obstacle = Files.createDirectories(data.resolve("log/spare/obstacle"));
    try (var folder = open(false)) {
      Pause.sleep(Duration.ofMillis(100));
      PathUtils.deleteDirectory(obstacle.getParent());
      for (int index = ENTRIES + 1; index <= 2 * ENTRIES; index++) {
        folder.append(List.of(entry(1, index)));
      }
    }
    assertThat(segments()).hasSizeGreaterThan(3);
  }

  @Test
  void corruptionIsRefusedWithoutPeersAndKeptAsideWithThem() throws IOException {
    List<String> names = new ArrayList<>();
    segments().forEach(file -> names.add(file.getFileName().toString()));
    flip(segments().get(1), 40);
    assertThatThrownBy(() -> open(true)).hasMessageContaining("entry 5 cannot be read");
    assertThat(segments()).hasSize(3);
    open(false).close();
    assertThat(setAside()).containsExactlyInAnyOrderElementsOf(names.subList(1, 3));
  }

  @Test
  void aMissingSegmentCutsTheLog() throws IOException {
    Files.delete(segments().get(1));
    try (var folder = open(false)) {
      assertThat(folder.promises().log().index()).isEqualTo(4);
    }
  }

  @Test
  void aDamagedVoteEmptiesTheFolder() throws IOException {
    flip(data.resolve("vote"), 12);
    try (var folder = open(false)) {
      assertThat(folder.promises()).isEqualTo(Promises.NONE);
    }
    assertThat(setAside()).containsExactlyInAnyOrder("vote", "log", "snapshot");
  }

  @Test
  void aNewerFormatIsRefusedAndLeftAlone() throws IOException {
    ByteBuffer vote = ByteBuffer.wrap(Files.readAllBytes(data.resolve("vote"))).putInt(4, 2);
    int end = vote.limit() - 4;
    Files.write(
        data.resolve("vote"),
        vote.putInt(end, FileEnvelope.checksum(vote.array(), 0, end)).array());
    assertThatThrownBy(() -> open(false)).hasMessageContaining("has format 2");
    assertThat(setAside()).isEmpty();
  }

  @Test
  void anotherMembersFolderIsRefused() {
    assertThatThrownBy(() -> new DataFolder(data, new Member("z", "host", 1), false, 150))
        .hasMessageContaining("is the data folder of a, not of z");
  }

  @Test
  void aBackupIsSavedOnlyIfItIsWhole() throws IOException {
    var out = new ByteArrayOutputStream();
    SnapshotFile.write(
        out,
        new SnapshotFile.Header(7, false, 8, 0),
        image -> image.write("state".getBytes(UTF_8)));
    byte[] whole = out.toByteArray();
    Path file = root.resolve("backup");
    for (int position = 0; position < whole.length; position++) {
      byte[] flipped = whole.clone();
      flipped[position] ^= 1;
      for (byte[] bad : List.of(flipped, Arrays.copyOf(whole, position))) {
        assertThatThrownBy(() -> Backups.save(bad, file)).isInstanceOf(DamagedException.class);
      }
    }
    assertThat(file).doesNotExist();
    try (var image = Backups.save(whole, file).openImage()) {
      assertThat(image).hasContent("state");
    }
  }

  @Test
  void damageInASegmentThatTheSnapshotCoversLosesNothing() throws IOException {
    flip(segments().getFirst(), 40);
    assertThat(new LogScan(data.resolve("log"), new LogEnd(1, 3)).damage).isNotNull();
    var scan = new LogScan(data.resolve("log"), new LogEnd(1, 4));
    assertThat(scan.damage).isNull();
    assertThat(scan.end).isEqualTo(new LogEnd(1, ENTRIES));
    scan.repair();
    assertThat(segments()).hasSize(2);
  }

  @Test
  void aCandidatesTermIsSavedWithTheVoteOrElseAlone() throws IOException {
    try (var folder = open(false)) {
      var votes = folder.storage(Assertions::fail).createRaftMetaStorage("", new RaftOptions());
      folder.answeringCandidate(
          () -> {
            votes.setTermAndVotedFor(2, PeerId.emptyPeer());
            assertThat(folder.promises().term()).isOne();
            return votes.setVotedFor(PeerNames.id("c"));
          });
      assertThat(Vote.read(data.resolve(Vote.FILE))).isEqualTo(new Vote("a", 0, 2, "c"));
      folder.answeringCandidate(() -> votes.setTermAndVotedFor(3, PeerId.emptyPeer()));
      assertThat(Vote.read(data.resolve(Vote.FILE))).isEqualTo(new Vote("a", 0, 3, ""));
    }
  }
}
