package dev.tern.consensus.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import dev.tern.node.Member;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Power is lost in an append of several entries, and any of its pages have reached the disk. */
class TornAppendTest {
  private static final int PAGE = 4096;
  private static final int PAGES = 5;
  private static final int SAVED = 3;

  @TempDir Path root;
  private final Member member = new Member("a", UUID.randomUUID().toString(), 1000);
  private Path segment;
  private Path markFile;
  private byte[] before;
  private byte[] after;
  private byte[] markBefore;

  private DataFolder open(boolean alone) throws IOException {
    return new DataFolder(root, member, alone, PAGES * PAGE);
  }

  private static List<LogEntry> entries(int first, int last) {
    return IntStream.rangeClosed(first, last)
        .mapToObj(
            index -> {
              var entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
              entry.setId(new LogId(index, 1));
              entry.setData(ByteBuffer.wrap("%04d".formatted(index).repeat(250).getBytes(UTF_8)));
              return entry;
            })
        .toList();
  }

  @BeforeEach
  void write() throws IOException {
    try (var folder = open(true)) {
      folder.saveVote(1, "a");
      folder.append(entries(1, SAVED));
      folder.madeUp();
      segment = LogScan.files(root.resolve("log")).getLast();
      markFile = segment.resolveSibling(EndMark.FILE);
      before = Files.readAllBytes(segment);
      markBefore = Files.readAllBytes(markFile);
      folder.append(entries(SAVED + 1, 19));
      after = Files.readAllBytes(segment);
    }
  }

  @AfterEach
  void removeNote() throws IOException {
    Files.delete(NoteFile.pathOf(member));
  }

  /** Takes a bit for each page. */
  private void keepPages(int written) throws IOException {
    byte[] disk = before.clone();
    for (int page = 0; page < PAGES; page++) {
      if ((written >> page & 1) == 1) {
        System.arraycopy(after, page * PAGE, disk, page * PAGE, PAGE);
      }
    }
    Files.write(segment, disk);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noSubsetOfItsPagesIsDamage(boolean alone) throws IOException {
    for (int written = 0; written < 1 << PAGES; written++) {
      keepPages(written);
      Files.write(markFile, markBefore);
      try (var folder = open(alone)) {
        assertThat(folder.forgetful()).as("pages %d", written).isFalse();
        int last = (int) folder.promises().log().index();
        assertThat(last).isGreaterThanOrEqualTo(SAVED);
        for (LogEntry entry : entries(1, last)) {
          assertThat(folder.entry(entry.getId().getIndex())).isEqualTo(entry);
        }
      }
    }
  }

  @Test
  void anyMissingPageOfAnAcknowledgedAppendIsDamage() throws IOException {
    for (int written = 0; written < (1 << PAGES) - 1; written++) {
      keepPages(written);
      assertThatThrownBy(() -> open(true)).hasMessageContaining("is damaged");
    }
  }

  /** Release 0.5.0 acknowledged entries before its mark covered them. */
  @Test
  void aMarkThatIsOldOrMissingExcusesNoHole() throws IOException {
    keepPages(0b11110);
    Files.write(markFile, FileEnvelope.END.wrap(out -> out.writeLong(1).writeLong(SAVED)));
    assertThatThrownBy(() -> open(true)).hasMessageContaining("entry 4 cannot be read");
    Files.delete(markFile);
    assertThatThrownBy(() -> open(true)).hasMessageContaining("entry 4 cannot be read");
  }
}
