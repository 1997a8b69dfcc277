package dev.tern.consensus.disk;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import dev.tern.consensus.gate.LogEnd;
import dev.tern.node.Member;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.io.function.IOFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Notices a missing sync. The folder is on a real ext4 over a loop device, and a copy of that
 * device has what a power loss would leave.
 */
class PowerLossTest {
  @TempDir Path root;
  private final Member member = new Member("a", UUID.randomUUID().toString(), 1000);
  private final Member rebooted = new Member("a", UUID.randomUUID().toString(), 1000);
  private DataFolder folder;

  @BeforeEach
  void mount() throws Exception {
    assumeTrue(
        Shell.succeeds(
            root,
            """
            mkdir disk after && truncate -s 16m image && mkfs.ext4 -q -b 4096 image &&
            mount -o loop,commit=600,noauto_da_alloc image disk"""),
        "needs root and a loop device");
    folder = new DataFolder(root.resolve("disk/data"), member, false, 1 << 16);
    folder.saveVote(1, "a");
    append(1);
  }

  @AfterEach
  void unmount() throws Exception {
    if (folder != null) {
      folder.close();
    }
    var _ = Shell.succeeds(root, "umount after; umount disk");
    Files.deleteIfExists(NoteFile.pathOf(member));
    Files.deleteIfExists(NoteFile.pathOf(rebooted));
  }

  @Test
  void aVoteIsKept() throws Exception {
    folder.saveVote(2, "b");
    assertThat(afterPowerLoss(data -> Vote.read(data.resolve(Vote.FILE))).term()).isEqualTo(2);
  }

  @Test
  void entriesAreKeptInAnOldSegmentAndInANewOne() throws Exception {
    for (long index = 2; index <= 5; index++) {
      append(index);
      assertThat(afterPowerLoss(this::lastEntry)).isEqualTo(index);
    }
  }

  @Test
  void droppedEntriesStayAway() throws Exception {
    for (long index = 2; index <= 5; index++) {
      append(index);
    }
    for (long kept : List.of(4L, 3L, 1L)) {
      folder.dropAfter(kept);
      assertThat(afterPowerLoss(this::lastEntry)).isEqualTo(kept);
    }
  }

  @Test
  void theMarkOfTheEndIsKept() throws Exception {
    for (long index = 2; index <= 5; index++) {
      append(index);
      LogEnd mark = afterPowerLoss(data -> EndMark.read(data.resolve(Recovery.LOG_FOLDER)).end());
      assertThat(mark).isEqualTo(new LogEnd(1, index));
    }
  }

  /** The power fails right after an append, and the disk loses that entry too. */
  @Test
  void aLogThatHasLostItsLastMomentIsDamaged() throws Exception {
    folder.madeUp();
    assertThat(afterPowerLoss(this::damaged)).isFalse();
    Shell.run(root, "mkdir earlier && cp disk/data/log/*.log earlier");
    append(2);
    boolean damaged =
        afterPowerLoss(
            data -> {
              PathUtils.copyDirectory(
                  root.resolve("earlier"), data.resolve(Recovery.LOG_FOLDER), REPLACE_EXISTING);
              return damaged(data);
            });
    assertThat(damaged).isTrue();
  }

  private boolean damaged(Path data) throws IOException {
    try (var opened = new DataFolder(data, rebooted, false, 1 << 16)) {
      return opened.forgetful();
    }
  }

  /** Three fill a segment. */
  private void append(long index) throws IOException {
    var entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(index, 1));
    entry.setData(ByteBuffer.allocate(30_000).putLong(0, index));
    folder.append(List.of(entry));
  }

  /** It is opened as a sole member's, which refuses any damage. */
  private long lastEntry(Path data) throws IOException {
    try (var opened = new DataFolder(data, rebooted, true, 1 << 16)) {
      return opened.log().end().index();
    }
  }

  private <T> T afterPowerLoss(IOFunction<Path, T> look) throws Exception {
    // A write in the background must not fall into the middle of the copy.
    Shell.run(root, "until cp image copy && cmp -s image copy; do :; done");
    Shell.run(root, "mount -o loop copy after");
    try {
      return look.apply(root.resolve("after/data"));
    } finally {
      Shell.run(root, "umount after && rm copy");
    }
  }
}
