package dev.tern.input.history;

import static dev.tern.confirm.log.Chains.NO_MARK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.confirm.log.Chains;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PendingMarksTest {
  private static final long CLUSTER = 7;

  @TempDir Path folder;
  private Chains chains;
  private PendingMarks marks;
  private long head;

  @BeforeEach
  void restart() {
    chains = new Chains();
    marks = new PendingMarks(folder, chains::mark, Runnable::run);
  }

  /** A group's mark is its number. */
  private void apply(int groups, long installed) {
    for (int left = groups; left > 0; left--) {
      head++;
      chains.add(head, head);
      if (head % 1000 == 0 || left <= 2) {
        marks.keep(CLUSTER, Math.min(installed, head), head);
      }
    }
  }

  @Test
  void theyOutlastRestartsAndManyGroupsUntilEverySwitchHasConfirmedThem() {
    apply(20, 10);
    restart();
    apply(140_000, 0);
    for (int group : new int[] {11, 20, 21, 65_535, 65_536, 140_020}) {
      assertThat(marks.mark(CLUSTER, group)).isEqualTo(group);
    }
    apply(2, 140_000);
    assertThat(folder.toFile().list()).containsExactly("2");
    assertThat(marks.mark(CLUSTER, 140_001)).isEqualTo(140_001);
  }

  @Test
  void nothingIsWrittenWhileTheSwitchesKeepUp() {
    apply(5000, Long.MAX_VALUE);
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void oneThatIsDamagedOrOfAnotherClusterSaysNothing() throws IOException {
    apply(3, 0);
    byte[] bytes = Files.readAllBytes(folder.resolve("0"));
    bytes[2 * Long.BYTES] ^= 1;
    Files.write(folder.resolve("0"), bytes);
    assertThat(marks.mark(CLUSTER, 1)).isEqualTo(1);
    assertThat(marks.mark(CLUSTER + 1, 1)).isEqualTo(NO_MARK);
    assertThat(marks.mark(CLUSTER, 2)).isEqualTo(NO_MARK);
    assertThat(marks.mark(CLUSTER, 4)).isEqualTo(NO_MARK);
  }
}
