package dev.tern.input.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.confirm.log.InstalledChanges;
import dev.tern.confirm.log.InstalledSpan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class InstallDatesTest {
  private static final int GROUPS = 3000;

  @Test
  void aChangeHasTheDateOfItsFirstRecordAlsoAtAMemberThatHasRestartedOrDroppedOlderGroups() {
    var random = new Random(1);
    var recorded = new InstalledChanges();
    var running = new InstallDates();
    var restarted = new InstallDates();
    Map<ChangeScope, Long> claimed = new HashMap<>();
    long[] passed = new long[GROUPS + 1];
    for (long index = 1; index <= 3 * GROUPS; index++) {
      long newest = 1 + (index - 1) / 3;
      var plain =
          new ChangeScope(
              Math.max(1, newest - random.nextInt(50)), List.of(random.nextInt(3)), List.of());
      ChangeScope change = random.nextBoolean() ? plain : plain.takingAway();
      long through = Math.max(0, newest - 20 - random.nextInt(500));
      for (long group = through; group > recorded.through(); group--) {
        passed[(int) group] = index;
      }
      claimed.putIfAbsent(plain, index);
      claimed.putIfAbsent(change, index);
      recorded.add(through, InstalledSpan.of(change.awaited()), InstalledChanges.SHARED_SPANS);
      running.add(index, through, InstalledSpan.of(change.awaited()), newest);
      running.reached(index);
      running.dropBefore(Math.max(1, newest - GROUPS / 2));
      if (index % 100 == 0) {
        restarted.recall(running.extractAfter(restarted.now()), index);
        restarted.reached(index);
      }
    }
    for (int group = GROUPS / 2; group <= GROUPS; group++) {
      var plain = new ChangeScope(group, List.of(1), List.of());
      for (ChangeScope change : List.of(plain, plain.takingAway())) {
        long date =
            Math.min(
                claimed.getOrDefault(change, InstallDates.NONE),
                passed[group] == 0 ? InstallDates.NONE : passed[group]);
        assertThat(List.of(running.of(change), restarted.of(change))).containsOnly(date);
        if (date != InstallDates.NONE) {
          assertThat(recorded.covers(change.awaited())).isTrue();
          assertThat(running.groupsDated(date - 1, date).applyAsLong(group)).isEqualTo(group);
        }
      }
    }
  }
}
