package dev.tern.consensus.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.impl.core.DefaultRaftClientService;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.alipay.sofa.jraft.util.Endpoint;
import dev.tern.consensus.jraft.CorrectedReplies;
import dev.tern.consensus.jraft.LinkRpcFactory;
import dev.tern.node.Member;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A real ext4 whose device fails: a loop device over a sparse file, in a file system that the test
 * fills up. Mounting it again forgets the page cache, as a reboot does.
 */
class FailedSyncTest {
  @TempDir Path root;
  private final Member member = new Member("a", UUID.randomUUID().toString(), 1000);

  @BeforeEach
  void mount() throws Exception {
    assumeTrue(
        Shell.succeeds(
            root,
            """
            mkdir under disk && mount -t tmpfs -o size=24m tmpfs under && truncate -s 16m under/image &&
            mkfs.ext4 -q -b 4096 -O ^has_journal under/image && mount -o loop under/image disk"""),
        "needs root and a loop device");
  }

  @AfterEach
  void unmount() throws Exception {
    var _ = Shell.succeeds(root, "umount -l disk; umount -l under");
    Files.deleteIfExists(NoteFile.pathOf(member));
  }

  @Test
  void whatARestartedMemberServesIsOnItsDisk() throws Exception {
    try (var folder = open()) {
      folder.keepNote();
      folder.saveVote(1, "a");
      folder.append(entry(1));
    }
    try (var folder = open()) {
      failTheDevice();
      assertThatThrownBy(() -> folder.append(entry(2))).isInstanceOf(IOException.class);
      Shell.run(root, "rm under/filler");
    }
    long last;
    try (var restarted = open()) {
      last = restarted.log().end().index() + 1;
      restarted.append(entry(last));
    }

    Shell.run(root, "umount disk && mount -o loop under/image disk");

    try (var rebooted = open()) {
      assertThat(rebooted.log().end().index()).isEqualTo(last);
      for (long index = 1; index <= last; index++) {
        assertThat(rebooted.log().read(index).getData())
            .isEqualTo(entry(index).getFirst().getData());
      }
    }
  }

  /** Every sync fails here, so this does not show which of them refused the copy. */
  @Test
  void aFetchedSnapshotThatDidNotReachTheDeviceIsNotTaken() throws Exception {
    SnapshotCopierOptions options = copying();
    RaftOptions raft = options.getRaftOptions();
    var own = new LocalSnapshotStorage(root.resolve("disk/own").toString(), "", raft);
    own.init(null);
    try (SnapshotReader offered = leadersSnapshot(raft)) {
      String uri = offered.generateURIForCopy();
      failTheDevice();
      var failing = SnapshotFetch.begin(own, uri, options, new SnapshotFetch.Shortfall());
      failing.join();
      assertThat(failing.getRaftError()).isEqualTo(RaftError.EIO);
      assertThat(own.open()).isNull();

      var elsewhere = new LocalSnapshotStorage(root.resolve("well").toString(), "", raft);
      elsewhere.init(null);
      var sound = SnapshotFetch.begin(elsewhere, uri, options, new SnapshotFetch.Shortfall());
      sound.join();
      assertThat(sound.isOk()).as("%s", sound).isTrue();
    } finally {
      options.getRaftClientService().shutdown();
    }
  }

  /** JRaft stops a member whose copy ends with EIO. */
  @Test
  void aCopyThatOnlyFoundNoRoomMayBeTriedAgain() throws Exception {
    SnapshotCopierOptions options = copying();
    Shell.run(
        root,
        """
        mkdir small && mount -t tmpfs -o size=1m tmpfs small &&
        touch small/lock && fallocate -l 896K small/reserve""");
    try (SnapshotReader offered = leadersSnapshot(options.getRaftOptions())) {
      var own =
          new LocalSnapshotStorage(
              root.resolve("small/own").toString(), "", options.getRaftOptions());
      own.init(null);
      String uri = offered.generateURIForCopy();
      var cramped = SnapshotFetch.begin(own, uri, options, new SnapshotFetch.Shortfall());
      cramped.join();
      assertThat(cramped.getRaftError()).isEqualTo(RaftError.EAGAIN);
      assertThat(own.open()).isNull();

      var again = SnapshotFetch.begin(own, uri, options, new SnapshotFetch.Shortfall());
      again.join();
      assertThat(again.isOk()).as("%s", again).isTrue();
    } finally {
      options.getRaftClientService().shutdown();
      Shell.run(root, "umount -l small");
    }
  }

  @Test
  void butNotBeforeThereIsMoreRoom() throws Exception {
    SnapshotCopierOptions options = copying();
    Shell.run(
        root,
        """
        mkdir small && mount -t tmpfs -o size=8m tmpfs small &&
        touch small/lock && fallocate -l 4K small/reserve && fallocate -l 7936K small/filler""");
    try (SnapshotReader offered = leadersSnapshot(options.getRaftOptions())) {
      var own =
          new LocalSnapshotStorage(
              root.resolve("small/own").toString(), "", options.getRaftOptions());
      own.init(null);
      String uri = offered.generateURIForCopy();
      var shortfall = new SnapshotFetch.Shortfall();
      Shell.run(root, "fallocate -l 128K small/more");
      var cramped = SnapshotFetch.begin(own, uri, options, shortfall);
      cramped.join();
      assertThat(cramped.getRaftError()).isEqualTo(RaftError.EAGAIN);

      var again = SnapshotFetch.begin(own, uri, options, shortfall);
      Thread.sleep(1000);
      Shell.run(root, "rm small/filler");
      again.join();
      assertThat(again.isOk()).as("%s", again).isTrue();
    } finally {
      options.getRaftClientService().shutdown();
      Shell.run(root, "umount -l small");
    }
  }

  @Test
  void aCopyFindsInodesInTheReserve() throws Exception {
    SnapshotCopierOptions options = copying();
    Shell.run(
        root,
        "mkdir small && mount -t tmpfs -o size=8m,nr_inodes=200 tmpfs small && touch small/lock small/reserve");
    try (SnapshotReader offered = leadersSnapshot(options.getRaftOptions())) {
      Blanks.refill(root.resolve("small"), 1024);
      var own =
          new LocalSnapshotStorage(
              root.resolve("small/own").toString(), "", options.getRaftOptions()) {
            @Override
            public SnapshotWriter create() {
              SnapshotWriter writer = super.create();
              for (int n = 0; Inodes.of(root.resolve("small")).free() > 0; n++) {
                assertThat(root.resolve("small/filler-" + n).toFile().mkdir()).isTrue();
              }
              return writer;
            }
          };
      own.init(null);
      var copy =
          SnapshotFetch.begin(
              own, offered.generateURIForCopy(), options, new SnapshotFetch.Shortfall());
      copy.join();
      assertThat(copy.getRaftError()).isNotEqualTo(RaftError.EIO);
      assertThat(Blanks.missingInodes(root.resolve("small"))).isPositive();
    } finally {
      options.getRaftClientService().shutdown();
      Shell.run(root, "umount -l small");
    }
  }

  private static SnapshotCopierOptions copying() {
    NodeOptions node =
        new LinkRpcFactory.Options(
            (_, request, _, callback) ->
                Thread.startVirtualThread(
                    () ->
                        callback.complete(
                            request instanceof GetFileRequest get
                                ? CorrectedReplies.readFile(get, CorrectedReplies.closure(_ -> {}))
                                : null,
                            null)));
    var client =
        new DefaultRaftClientService(null, null) {
          @Override
          public boolean connect(Endpoint leader) {
            return true;
          }

          @Override
          public boolean checkConnection(Endpoint leader, boolean createIfAbsent) {
            return true;
          }
        };
    client.init(node);
    return new SnapshotCopierOptions("tern", client, null, node.getRaftOptions(), node);
  }

  private SnapshotReader leadersSnapshot(RaftOptions options) throws IOException {
    var storage = new LocalSnapshotStorage(root.resolve("leader").toString(), "", options);
    storage.init(null);
    storage.setServerAddr(new Endpoint("b", 1));
    var meta = SnapshotMeta.newBuilder().setLastIncludedIndex(5).setLastIncludedTerm(1).build();
    try (SnapshotWriter writer = storage.create()) {
      var header = new SnapshotFile.Header(7, false, 8, 0).describing(meta);
      byte[] image = new byte[256 << 10];
      Arrays.fill(image, (byte) 1);
      SnapshotFile.create(Path.of(writer.getPath()), header, out -> out.write(image), null);
      writer.addFile(SnapshotFile.NAME);
      writer.saveMeta(meta);
    }
    return storage.open();
  }

  private void failTheDevice() throws Exception {
    Shell.run(
        root, "sync -f disk && fallocate --dig-holes under/image && ! cat /dev/zero >under/filler");
  }

  private DataFolder open() throws IOException {
    return new DataFolder(root.resolve("disk/data"), member, false, 1 << 20);
  }

  /** Long enough to have pages that no neighbour shares. */
  private static List<LogEntry> entry(long index) {
    byte[] data = new byte[32 << 10];
    Arrays.fill(data, (byte) index);
    var entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(index, 1));
    entry.setData(ByteBuffer.wrap(data));
    return List.of(entry);
  }
}
