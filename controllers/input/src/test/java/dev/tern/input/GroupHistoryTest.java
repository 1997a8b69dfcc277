package dev.tern.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class GroupHistoryTest {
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
