package dev.tern.input.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.config.ConfigMachine;
import dev.tern.confirm.tier.InstallStatus.Reporter;
import dev.tern.input.Groups;
import dev.tern.input.admission.ChassisProgress;
import dev.tern.input.http.ApiException;
import dev.tern.stream.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GroupHistoryTest {
  @Test
  void anOldTierThatKeepsUpDoesNotHideTheAgeOfANewerOnesBacklog() {
    var groups = new Groups(1 << 20, () -> 0);
    groups.add("a");
    groups.add("b");
    var older = new Reporter("old", 0, 1, true, false, 2, 2, 2, 2, 4, false, false);
    var newer = new Reporter("new", 0, 1, true, false, 1, 1, 1, 1, 5, false, false);
    var both = new ChassisProgress(List.of(older, newer));
    assertThat(both.ageNanos(groups.history, 99)).isZero();
    assertThat(both.newerRelease().ageNanos(groups.history, 99)).isEqualTo(99);
    assertThat(new ChassisProgress(List.of(newer)).newerRelease().ageNanos(groups.history, 99))
        .isZero();
  }

  @Test
  void theGroupsBeforeASnapshotOutlastARestartForAsLongAsACursorWaits(@TempDir Path dir)
      throws IOException {
    var now = new AtomicLong();
    var groups = new Groups(1 << 20, now::get);
    var recent =
        new RecentGroups(dir, groups.history, new ConfigMachine()::upPorts, () -> 1L << 40);
    for (int group = 1; group <= 8; group++) {
      now.addAndGet(TimeUnit.SECONDS.toNanos(20));
      groups.add("t" + group);
      recent.capture(1).run();
    }
    var history = new GroupHistory(1 << 20, now::get);
    var restarted = new RecentGroups(dir, history, new ConfigMachine()::upPorts, () -> 1L << 40);
    restarted.restart(new Position(1, 7, 0), 0);
    assertThat(history.after(0))
        .flatMap(GroupHistory.Entry::changes)
        .map(Groups::tenantOf)
        .containsExactly("t5", "t6", "t7");

    Files.write(dir.resolve("%020d-1".formatted(6)), new byte[] {1}, StandardOpenOption.APPEND);
    restarted.restart(new Position(1, 8, 0), 0);
    assertThat(history.after(0)).map(GroupHistory.Entry::group).containsExactly(7L, 8L);
    restarted.restart(new Position(2, 8, 0), 0);
    assertThat(history.after(0)).isEmpty();
    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void keepsTheNewestGroupsWithinItsBoundAndSaysWhenOneIsGone() {
    var groups = new Groups(300_000);
    for (int group = 1; group <= 10_000; group++) {
      groups.add("a" + group, "b" + group);
    }
    GroupHistory history = groups.history;
    long oldest = history.oldest();
    assertThat(oldest).isBetween(6000L, 8500L);
    assertThat(history.from(oldest, Long.MAX_VALUE, Long.MAX_VALUE))
        .hasSize((int) (10_001 - oldest))
        .allSatisfy(
            entry ->
                assertThat(entry.changes())
                    .map(Groups::tenantOf)
                    .containsExactly("a" + entry.group(), "b" + entry.group()));
    assertThat(history.from(oldest, 5, 1)).hasSize(1);
    assertThat(history.find(oldest - 1)).isNull();
    assertThatThrownBy(() -> history.from(oldest - 1, 1, 1))
        .isInstanceOfSatisfying(
            ApiException.class, gone -> assertThat(gone.response().status()).isEqualTo(410));
  }
}
