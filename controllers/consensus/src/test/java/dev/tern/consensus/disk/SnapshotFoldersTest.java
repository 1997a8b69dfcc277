package dev.tern.consensus.disk;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import dev.tern.consensus.net.PeerNames;
import dev.tern.node.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One bit flips in each byte of a snapshot's list in turn. */
class SnapshotFoldersTest {
  private static final int INDEX_AT = 36;
  private static final SnapshotMeta META =
      SnapshotMeta.newBuilder()
          .setLastIncludedIndex(1100)
          .setLastIncludedTerm(3)
          .addPeers(PeerNames.id("a").toString())
          .build();

  @TempDir Path root;
  private final Member member = new Member("a", UUID.randomUUID().toString(), 1000);
  private DataFolder folder;
  private SnapshotFolders snapshots;
  private Path list;
  private byte[] sound;

  private void start() throws IOException {
    folder = new DataFolder(root, member, true, 150);
    snapshots = new SnapshotFolders(folder, new RaftOptions());
    snapshots.init(null);
  }

  @BeforeEach
  void write() throws IOException {
    start();
    folder.saveVote(3, "a");
    try (SnapshotWriter writer = requireNonNull(snapshots.create())) {
      var header = new SnapshotFile.Header(7, false, 8, 0).describing(META);
      SnapshotFile.create(Path.of(writer.getPath()), header, image -> image.write(1), null);
      writer.addFile(SnapshotFile.NAME);
      writer.saveMeta(META);
    }
    list = folder.snapshot(1100).resolve("__raft_snapshot_meta");
    sound = Files.readAllBytes(list);
  }

  @AfterEach
  void stop() throws IOException {
    folder.close();
    Files.delete(NoteFile.pathOf(member));
  }

  private void flip(int position) throws IOException {
    byte[] damaged = sound.clone();
    damaged[position] ^= (byte) (0x40 >> (position % 7));
    Files.write(list, damaged);
  }

  private void assertOffersTheTruth() throws IOException {
    try (SnapshotReader reader = requireNonNull(snapshots.open())) {
      assertThat(reader.load()).isEqualTo(META);
      assertThat(reader.listFiles()).containsExactly(SnapshotFile.NAME);
    }
  }

  @Test
  void aRunningMemberMendsIt() throws IOException {
    for (int position = 0; position < sound.length; position++) {
      flip(position);
      assertOffersTheTruth();
      assertThat(list).hasBinaryContent(sound);
    }
  }

  /** A leader opens its snapshot over and over while a member that needs it is down. */
  @Test
  void soItDoesIfTheBitFlipsInTheMiddleOfAnOffer() throws IOException {
    for (int round = 0; round < 200; round++) {
      var flipped = CompletableFuture.runAsync(() -> Uncheck.run(() -> flip(INDEX_AT)));
      while (!flipped.isDone()) {
        assertOffersTheTruth();
      }
      flipped.join();
      assertOffersTheTruth();
    }
  }

  @Test
  void aStartingMemberMendsItOrCallsItDamaged() throws IOException {
    for (int position = 0; position < sound.length; position++) {
      folder.close();
      flip(position);
      try {
        start();
      } catch (IOException e) {
        assertThat(e).hasMessageContaining("is damaged");
        continue;
      }
      assertOffersTheTruth();
    }
  }
}
