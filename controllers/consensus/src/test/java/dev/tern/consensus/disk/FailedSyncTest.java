package dev.tern.consensus.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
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
    var _ = Shell.succeeds(root, "umount disk; umount -l under");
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
      Shell.run(
          root,
          "sync -f disk && fallocate --dig-holes under/image && ! cat /dev/zero >under/filler");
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
