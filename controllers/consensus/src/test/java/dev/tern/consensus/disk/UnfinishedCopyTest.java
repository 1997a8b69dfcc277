package dev.tern.consensus.disk;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import dev.tern.consensus.gate.LogEnd;
import dev.tern.consensus.net.PeerNames;
import dev.tern.node.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An empty folder has got the first entry from the leader of term 5. It names no other member. */
class UnfinishedCopyTest {
  @TempDir Path data;
  private final Member member = new Member("a", UUID.randomUUID().toString(), 1000);

  @BeforeEach
  void copyTheFirstEntry() throws IOException {
    try (var folder = open(false)) {
      folder.saveVote(5, "");
      folder.append(members(1, 1, "a"));
    }
  }

  @AfterEach
  void removeNote() throws IOException {
    Files.delete(NoteFile.pathOf(member));
  }

  private DataFolder open(boolean alone) throws IOException {
    return new DataFolder(data, member, alone, 1000);
  }

  private static List<LogEntry> members(long term, long index, String... names) {
    var entry = new LogEntry(EntryType.ENTRY_TYPE_CONFIGURATION);
    entry.setId(new LogId(index, term));
    entry.setPeers(Stream.of(names).map(PeerNames::id).toList());
    return List.of(entry);
  }

  private LogEnd endAtStart(boolean alone) throws IOException {
    try (var folder = open(alone)) {
      return folder.promises().log();
    }
  }

  @Test
  void itIsSetAside() throws IOException {
    try (var folder = open(false)) {
      assertThat(folder.promises().log()).isEqualTo(LogEnd.EMPTY);
      assertThat(folder.forgetful()).isTrue();
    }
    try (var files = Files.walk(data)) {
      assertThat(files).anyMatch(file -> file.toString().matches(".*/damaged-.*\\.log"));
    }
  }

  @Test
  void itStaysIfTheClusterFileNamesNobodyToCopyFrom() throws IOException {
    assertThat(endAtStart(true)).isEqualTo(new LogEnd(1, 1));
  }

  @Test
  void itStaysWhileItEndsAfterAGrowth() throws IOException {
    try (var folder = open(true)) {
      folder.append(members(1, 2, "a", "b"));
    }
    try (var folder = open(false)) {
      assertThat(folder.promises().log()).isEqualTo(new LogEnd(1, 2));
      folder.append(members(2, 3, "a"));
    }
    assertThat(endAtStart(false)).isEqualTo(LogEnd.EMPTY);
  }

  @Test
  void itStaysForGoodOnceALeaderMayHaveCountedIt() throws IOException {
    try (var folder = open(true)) {
      folder.append(members(5, 2, "a"));
      folder.saveVote(6, "a");
    }
    assertThat(endAtStart(false)).isEqualTo(new LogEnd(5, 2));
  }

  /** The leader sends the entry again, and it is acknowledged with no append. */
  @Test
  void soItDoesIfThatAppendNeverReachedTheMark() throws IOException {
    try (var folder = open(true)) {
      folder.log().append(members(5, 2, "a"));
    }
    try (var folder = open(false)) {
      folder.saveVote(6, "a");
    }
    assertThat(endAtStart(false)).isEqualTo(new LogEnd(5, 2));
  }
}
